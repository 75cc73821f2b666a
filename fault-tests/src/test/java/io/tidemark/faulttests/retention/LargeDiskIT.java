package io.tidemark.faulttests.retention;

import static io.tidemark.faulttests.retention.RetentionCluster.generateBytes;
import static io.tidemark.faulttests.retention.RetentionCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import java.nio.file.FileStore;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Retention with default settings on real ext4 file systems of 4 TB, whose images take about 2 GB in all. */
@Timeout(300)
@EnabledIfSystemProperty(named = "tidemark.loopMounts", matches = "true")
class LargeDiskIT {
  private static final long MIB = 1 << 20;
  private static final long DISK_BYTES = 4_000_000_000_000L;

  @Test
  void logsDivideTheDiskTakeOnlyWhatTheyStoreAndFreeItWhenDeleted(@TempDir Path directory) throws Exception {
    LoopMountedCluster mounted = new LoopMountedCluster(directory);
    try {
      mounted.startNodes(DISK_BYTES);
      RetentionCluster cluster = mounted.cluster;
      TidemarkAdmin admin = cluster.admin;
      FileStore disk = mounted.getFileStore();
      long initialFreeBytes = disk.getUsableSpace();
      admin.createLog("orders");
      assertThat(admin.getSettings("orders").budgetBytes()).isBetween(DISK_BYTES * 94 / 100, initialFreeBytes);
      admin.createLog("fixed", Map.of("max-bytes", "1TiB"));
      assertThat(admin.getSettings("fixed").budgetBytes()).isEqualTo(1L << 40);
      assertThat(admin.getSettings("orders").budgetBytes()).isBetween(DISK_BYTES / 2, initialFreeBytes - (1L << 40));

      long endOffset = cluster.appendBytes("orders", 150 * MIB);
      assertThat(initialFreeBytes - disk.getUsableSpace()).isBetween(150 * MIB, 300 * MIB);
      for (LocalNode node : cluster.getNodes()) {
        node.kill();
      }
      cluster.startNodes();
      assertThat(cluster.verifyRecords("orders", ReadOptions.fromOffset(0))).isEqualTo(endOffset);
      assertThat(admin.listDecisions("orders")).isEmpty();

      cluster.client.getSnapshots().publishSnapshot("orders", endOffset, "default", generateBytes(1 << 20));
      assertThat(admin.trimLog("orders").floorOffset()).isEqualTo(endOffset);
      cluster.deleteLogs();
      waitUntil("the space is free again", () -> initialFreeBytes - disk.getUsableSpace() < 16 * MIB);
    } finally {
      mounted.removeCluster();
    }
  }
}
