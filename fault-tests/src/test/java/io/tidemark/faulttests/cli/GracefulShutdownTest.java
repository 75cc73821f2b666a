package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class GracefulShutdownTest {
  private static final String LOG_NAME = "handover-0";
  private static final int READER_COUNT = 10;

  @Test
  void sigtermHandsOverEveryLeadershipAndReadersContinue(TestCluster cluster) throws IOException {
    TidemarkAdmin admin = cluster.getClient().getAdmin();
    List<String> logNames = IntStream.range(0, 3).mapToObj(index -> "handover-" + index).toList();
    admin.createLogs(logNames, Map.of("max-bytes", "1MiB"));
    int nodeId = admin.getLogStatus(LOG_NAME).leaderId();
    logNames.forEach(logName -> admin.transferLeadership(logName, nodeId));
    LocalNode node = cluster.getLocalCluster().getNode(nodeId);
    List<LogReader> readers = new ArrayList<>();
    try (AppendSession session = cluster.getClient().openSession(LOG_NAME)) {
      for (int index = 0; index < READER_COUNT; index++) {
        readers.add(cluster.getClient().openReader(LOG_NAME, ReadOptions.fromOffset(0).follow(true)));
      }
      int previousLength = Files.readString(node.getLogFile()).length();
      node.stop();

      assertThat(Files.readString(node.getLogFile()).substring(previousLength))
          .containsPattern("log " + LOG_NAME + ": TRANSFER_STARTED: .* shutting down")
          .containsSubsequence("log " + LOG_NAME + ": FOLLOWING", "node " + nodeId + " stopped")
          .doesNotContain("STEPPED_DOWN: the replica is stopping");
      assertThat(session.append(null, new byte[1]).join()).isZero();
      assertThat(readers).allSatisfy(reader -> assertThat(reader.poll(TestCluster.TIMEOUT).nextOffset()).isOne());
    } finally {
      readers.forEach(LogReader::close);
      node.start(TestCluster.TIMEOUT);
      logNames.forEach(admin::deleteLog);
    }
  }
}
