package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A replica is copied anew on a node whose {@code disk-capacity} is far below its file system's. */
@Tag("long")
class DiscardedSpaceTest extends Scenario {
  private static final long CAPACITY_BYTES = 80 << 20;

  DiscardedSpaceTest() {
    super(SimulatedCluster.builder().nodeSetting("disk-capacity", Long.toString(CAPACITY_BYTES)));
  }

  @Test
  void oldFilesAndTheirNewCopyStayWithinTheCapacity() {
    updateSettings(Map.of("segment-bytes", "1MiB"));
    for (int count = 0; count < 96; count++) {
      cluster.awaitResult(producer.startAppend(512 << 10));
    }
    cluster.awaitConvergence(logId);
    SimulatedFileSystem fileSystem = nodeB.getFileSystem();
    SimulatedFileSystem.Image backup = fileSystem.copyImage();
    nodeB.losePower();
    nodeB.start();
    cluster.awaitConvergence(logId);
    nodeB.restoreDisk(backup);
    cluster.getNodes().stream().filter(sender -> sender != nodeB).forEach(sender -> cluster.getNetwork()
        .getBandwidthLimits().limitLink(sender.getNodeId(), nodeB.getNodeId(), 4_000_000));

    nodeB.start();
    runUntil("an empty replica",
        () -> nodeB.findReplica(logId).filter(replica -> replica.getRaft().isLost()).isPresent());

    runUntil("the activation", () -> {
      assertThat(fileSystem.getUsedBytes()).isLessThan(CAPACITY_BYTES);
      return nodeB.isActive(logId);
    });
  }
}
