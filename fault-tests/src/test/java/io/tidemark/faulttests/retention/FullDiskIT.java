package io.tidemark.faulttests.retention;

import static io.tidemark.faulttests.retention.RetentionCluster.generateBytes;
import static io.tidemark.faulttests.retention.RetentionCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.ReplicaStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Retention with default node settings on real ext4 file systems of 256 MiB. Mounting them needs root. */
@Timeout(300)
@EnabledIfSystemProperty(named = "tidemark.loopMounts", matches = "true")
class FullDiskIT {
  private static final int MIB = 1 << 20;
  private static final long DISK_BYTES = 256 * MIB;

  private LoopMountedCluster mounted;
  private RetentionCluster cluster;
  private TidemarkAdmin admin;

  @BeforeEach
  void startClusterOnSmallDisks(@TempDir Path directory) throws Exception {
    mounted = new LoopMountedCluster(directory);
    cluster = mounted.cluster;
    admin = cluster.admin;
    mounted.startNodes(DISK_BYTES);
  }

  @AfterEach
  void removeCluster() throws Exception {
    mounted.removeCluster();
  }

  @Test
  void logWithDefaultSettingsTakesThreeTimesTheDiskWithoutRefusal() {
    admin.createLog("orders");
    long endOffset = 0;
    for (int round = 0; round < 12; round++) {
      endOffset = cluster.appendBytes("orders", DISK_BYTES / 4);
      cluster.client.getSnapshots().publishSnapshot("orders", endOffset, "default", generateBytes(MIB));
    }
    assertThat(admin.listDecisions("orders")).extracting(Decision::type).containsOnly(Decision.Type.FLOOR_ADVANCE);
    admin.registerConsumer("orders", ConsumerRegistration.fromFloor("replay"));
    assertThat(cluster.verifyRecords("orders", ReadOptions.fromCheckpoint("replay"))).isEqualTo(endOffset);
  }

  @Test
  void fullLogStillElectsCheckpointsSnapshotsEvictsCutsAndRestarts() throws Exception {
    admin.createLog("orders");
    admin.registerConsumer("orders", ConsumerRegistration.fromOffset("audit", 0));
    admin.registerConsumer("orders", ConsumerRegistration.fromOffset("balances", 0));
    assertThat(catchThrowableOfType(TidemarkException.class, () -> cluster.appendBytes("orders", DISK_BYTES)).getCode())
        .isEqualTo(ErrorCode.DISK_FULL);
    long endOffset = admin.getOffsets("orders").endOffset();
    assertThat(endOffset * RetentionCluster.RECORD_BYTES)
        .isGreaterThan(mounted.getFileStore().getTotalSpace() * 85 / 100);

    cluster.findLeader("orders").kill();
    admin.checkpointConsumer("orders", "balances", endOffset);
    for (LocalNode node : cluster.getNodes()) {
      node.kill();
    }
    cluster.startNodes();
    cluster.client.getSnapshots().publishSnapshot("orders", endOffset, "default", generateBytes(6 * MIB));
    for (LocalNode node : cluster.getNodes()) {
      cluster.waitUntilActive("orders", node);
    }
    assertThat(cluster.verifyRecords("orders", ReadOptions.fromCheckpoint("audit"))).isEqualTo(endOffset);

    cluster.findLeader("orders").kill();
    admin.evictConsumer("orders", "audit", "retired");
    long finalOffset = cluster.appendBytes("orders", 100 * MIB);
    cluster.startNodes();
    for (LocalNode node : cluster.getNodes()) {
      cluster.waitUntilActive("orders", node);
    }
    assertThat(cluster.verifyRecords("orders", ReadOptions.fromCheckpoint("balances"))).isEqualTo(finalOffset);
  }

  @Test
  void unrelatedFileFailsOnlyOneReplicaUntilSpaceReturns() throws Exception {
    admin.createLog("orders", Map.of("snapshot-policy", "position"));
    cluster.appendBytes("orders", 10 * MIB);
    LocalNode leader = cluster.findLeader("orders");
    Path unrelated = leader.getStatus().dataDirectory().resolve("unrelated");
    assertThatThrownBy(() -> fillDisk(unrelated)).isInstanceOf(IOException.class);

    long endOffset = cluster.appendBytes("orders", 30 * MIB);
    waitUntil("the replica reports its failure", () -> cluster.findReplicaStatus("orders", leader)
        .filter(status -> status.state() == ReplicaStatus.State.FAILED).isPresent());

    Files.delete(unrelated);
    cluster.waitUntilActive("orders", leader);
    assertThat(cluster.verifyRecords("orders", ReadOptions.fromOffset(0).node(leader.getNodeId())))
        .isEqualTo(endOffset);
    assertThat(admin.listDecisions("orders")).isEmpty();
  }

  private static void fillDisk(Path file) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      for (long position = 0; position < DISK_BYTES; position += 4096) {
        output.write(new byte[4096]);
      }
    }
  }
}
