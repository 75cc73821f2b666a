package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeFileRetryTest {
  @Test
  void storesCatalogOnceFullDiskHasRoomAgain() {
    SimulatedCluster cluster = SimulatedCluster.builder().seed(1).start();
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedFileSystem disk = cluster.getNode(5).getFileSystem();
    Path file = disk.listFiles().stream().filter(path -> path.endsWith("catalog")).findAny().orElseThrow();
    int oldHash = disk.readDurable(file).orElseThrow().hashCode();
    disk.setCapacityBytes(0);
    cluster.awaitResult(cluster.getClient().getAsyncClient()
        .callAnyNode(new NodeRequest.SetNodeState(4, NodeState.DRAINED, "tester"), Duration.ofSeconds(5)));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(disk.readDurable(file).orElseThrow().hashCode()).isEqualTo(oldHash);
    long catalogOffset = cluster.getNode(5).getCatalogOffset();

    disk.setCapacityBytes(1 << 30);
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(cluster.getNode(5).getCatalogOffset()).as("no change has prompted a write").isEqualTo(catalogOffset);
    assertThat(disk.readDurable(file).orElseThrow().hashCode()).isNotEqualTo(oldHash);
  }

  /** The sizes make different writes of the creation fail. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 300, 1000, 5000, 20_000})
  void voterFoundsALogOnceItsFullDiskHasRoomAgain(int freeBytes) {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).seed(1).start();
    cluster.awaitConvergence(cluster.createLog("first", Map.of("max-bytes", "8MiB")).logId());
    cluster.getNode(3).kill();
    cluster.runFor(Duration.ofSeconds(5));
    SimulatedFileSystem disk = cluster.getNode(2).getFileSystem();
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    CompletableFuture<Response.LogLocation> creation =
        cluster.getClient().getAsyncClient().createLog("second", Map.of("max-bytes", "8MiB"), Duration.ofSeconds(30));
    cluster.runFor(Duration.ofSeconds(4));

    disk.setCapacityBytes(1 << 30);

    cluster.awaitLeader(cluster.awaitResult(creation).logId());
  }

  @Test
  void budgetGrowsOnceOtherFilesHaveLeftTheDisks() {
    SimulatedCluster cluster =
        SimulatedCluster.builder().nodeCount(3).seed(1).nodeSetting("disk-capacity", "0").start();
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.getFileSystem().setCapacityBytes(32 << 20);
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(10));
    long logId = cluster.createLog("orders", Map.of()).logId();
    LongSupplier getBudgetBytes =
        () -> cluster.awaitLeader(logId).findReplica(logId).orElseThrow().getRetention().getBudgetBytes();
    assertThat(getBudgetBytes.getAsLong()).isLessThan(32 << 20);

    cluster.getNodes().forEach(node -> node.getFileSystem().setCapacityBytes(256 << 20));
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(getBudgetBytes.getAsLong()).isBetween(200L << 20, 256L << 20);
  }
}
