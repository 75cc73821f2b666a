package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A client that appends to many logs sends each node one request per round. */
class AppendGroupTest {
  private static final int NODE_COUNT = 3;
  private static final int LOG_COUNT = 12;
  private static final Duration APPEND_INTERVAL = ofMillis(10);

  private SimulatedCluster cluster;
  private List<Response.LogLocation> logs;
  private List<Producer> producers;

  @Test
  void sendsOneRequestPerNode() {
    startLoad(FormatVersion.CURRENT);
    long startCount = cluster.getNetwork().getAppendGroupCount();

    appendToEachLog(10);

    assertThat(cluster.getNetwork().getAppendGroupCount() - startCount).isEqualTo(10 * NODE_COUNT);
  }

  @Test
  void sendsNoGroupBeforeFormat3() {
    startLoad(FormatVersion.V2);

    appendToEachLog(10);

    assertThat(cluster.getNetwork().getAppendGroupCount()).isZero();
  }

  @Test
  void logWithoutMajorityDelaysNoOtherPartOfItsGroup() {
    startLoad(FormatVersion.CURRENT);
    MessageRule rule = cluster.getNetwork().addRule(frame -> frame.message() instanceof PeerMessage.Consensus envelope
        && envelope.logId() == logs.getFirst().logId());

    List<CompletableFuture<Long>> offsets = producers.stream().map(Producer::startAppend).toList();
    cluster.runFor(Scenario.NORMAL_LATENCY);

    assertThat(offsets.getFirst()).isNotDone();
    assertThat(offsets.subList(1, LOG_COUNT)).allMatch(CompletableFuture::isDone);
    rule.remove();
  }

  @Test
  void storesEachRecordOnceAfterANodeIsKilledWithUnansweredGroups() {
    startLoad(FormatVersion.CURRENT);
    producers.forEach(Producer::startAppend);
    long startCount = cluster.getNetwork().getAppendGroupCount();
    cluster.runUntil("the groups", () -> cluster.getNetwork().getAppendGroupCount() > startCount, ofSeconds(1));
    cluster.runFor(ofMillis(1));

    cluster.getNode(1).kill();

    appendToEachLog(10);
  }

  @AfterEach
  void verifyRecords() {
    for (int index = 0; index < LOG_COUNT; index++) {
      producers.get(index).awaitAcknowledgements();
      producers.get(index).verifyAcknowledgedRecords(cluster.getCommittedLog(logs.get(index).logId()).listRecords(), 0);
    }
    cluster.stopAndCheckLeaks();
  }

  /** Returns once the client sends in rounds. */
  private void startLoad(int formatVersion) {
    cluster = SimulatedCluster.builder().nodeCount(NODE_COUNT).formatVersion(formatVersion).start();
    logs = IntStream.range(0, LOG_COUNT)
        .mapToObj(index -> cluster.createLog("log-" + index, Map.of("max-bytes", "4MiB"))).toList();
    producers = logs.stream().map(log -> new Producer(cluster, cluster.getClient(), log)).toList();
    appendToEachLog(25);
  }

  private void appendToEachLog(int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      producers.forEach(Producer::startAppend);
      cluster.runFor(APPEND_INTERVAL);
    }
  }
}
