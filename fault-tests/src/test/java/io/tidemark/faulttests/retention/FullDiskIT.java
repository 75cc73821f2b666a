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
import io.tidemark.protocol.model.ReplicaStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  private final List<Path> mountPoints = new ArrayList<>();
  private RetentionCluster cluster;
  private TidemarkAdmin admin;

  @BeforeEach
  void startClusterOnSmallDisks(@TempDir Path directory) throws Exception {
    // 0 is the node's own default. A local cluster would set a share of the file system under the mount points.
    cluster = new RetentionCluster(directory.resolve("cluster"), Map.of("disk-capacity", "0"));
    admin = cluster.admin;
    for (LocalNode node : cluster.getNodes()) {
      Path dataDirectory = node.getStatus().dataDirectory();
      Path formatted = Files.move(dataDirectory, directory.resolve("formatted-" + node.getNodeId()));
      Path image = directory.resolve("disk-" + node.getNodeId());
      try (RandomAccessFile file = new RandomAccessFile(image.toFile(), "rw")) {
        file.setLength(DISK_BYTES);
      }
      runCommand("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-d", formatted.toString(), image.toString());
      runCommand("mount", "-o", "loop", image.toString(), Files.createDirectory(dataDirectory).toString());
      mountPoints.add(dataDirectory);
    }
    cluster.startNodes();
  }

  @AfterEach
  void removeCluster() throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      node.kill();
    }
    for (Path mountPoint : mountPoints) {
      // The threads of a killed process may still be closing its files.
      runCommand("umount", "--lazy", mountPoint.toString());
    }
    cluster.close();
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
        .isGreaterThan(Files.getFileStore(mountPoints.getFirst()).getTotalSpace() * 85 / 100);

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

  private static void runCommand(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("%s: %s", String.join(" ", command), output).isZero();
  }
}
