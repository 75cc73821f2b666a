package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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
}
