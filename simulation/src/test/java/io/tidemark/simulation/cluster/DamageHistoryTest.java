package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.Response;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Damage excuses the loss of entries only for the logs that it can affect. */
class DamageHistoryTest {
  @Test
  void damagedSharedSegmentExcusesOnlyLogsWithRecordsInIt() {
    SimulatedCluster cluster =
        SimulatedCluster.builder().nodeCount(3).seed(1).nodeSetting("shared-flush", "always").start();
    Response.LogLocation earlier = cluster.createLog("earlier", Map.of());
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(earlier, ""));
    IntStream.range(0, 5).forEach(_ -> cluster.awaitResult(session.append("value")));
    cluster.awaitConvergence(earlier.logId());
    SimulatedNode node = cluster.getNode(1);
    Path file =
        node.getFileSystem().listFiles().stream().filter(path -> path.endsWith("0.shared")).findAny().orElseThrow();

    node.damageFile(file, FileDamage.BLOCK_ZEROED);
    node.start();
    Response.LogLocation later = cluster.createLog("later", Map.of());
    cluster.awaitConvergence(later.logId());

    assertThat(node.getLastEntryLossNanos(earlier.logId())).isPositive();
    assertThat(node.getLastEntryLossNanos(later.logId())).isEqualTo(-1);
  }
}
