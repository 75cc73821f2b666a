package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real processes with the default {@code marker-directory}. Deleting the durability markers has the effect of a reboot.
 */
@Tag("long")
class RestoredDisksTest {
  @Test
  void reusesNoOffsetAfterMajorityIsRestoredAndRebooted(@TempDir Path directory) throws IOException {
    Path witnessDirectory = directory.resolve("witness");
    try (var cluster = new TestCluster(
        "--nodes 3 --base-port " + TestCluster.findBasePort() + " --set witness-directory=" + witnessDirectory)) {
      LocalCluster nodes = cluster.getLocalCluster();
      List<LocalNode> majority = nodes.getNodes().subList(0, 2);
      cluster.createLog("orders", 1);
      cluster.runCommand("node wait-ready 1").expectSuccess();
      cluster.runCommand("node wait-ready 2").expectSuccess();
      nodes.stop();
      for (LocalNode node : majority) {
        DirectoryTrees.copy(node.loadConfig().dataDirectory(), directory.resolve("backup-" + node.getNodeId()));
        node.start(TestCluster.TIMEOUT);
      }
      cluster.runCommand("acknowledged\n".getBytes(StandardCharsets.UTF_8), "append orders").expectSuccess();
      nodes.stop();

      DirectoryTrees.delete(witnessDirectory);
      for (LocalNode node : majority) {
        DirectoryTrees.delete(node.loadConfig().dataDirectory());
        DirectoryTrees.copy(directory.resolve("backup-" + node.getNodeId()), node.loadConfig().dataDirectory());
      }
      for (LocalNode node : nodes.getNodes()) {
        node.start(TestCluster.TIMEOUT);
      }

      CommandResult result =
          cluster.runCommand("next\n".getBytes(StandardCharsets.UTF_8), "append orders --timeout 3s");
      assertThat(result.exitStatus()).isOne();
      for (LocalNode node : majority) {
        assertThat(node.getLogFile()).content().contains("log orders: RECOVERING: the witness or marker shows");
      }
    }
  }
}
