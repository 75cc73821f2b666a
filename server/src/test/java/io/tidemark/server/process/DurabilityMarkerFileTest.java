package io.tidemark.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.TidemarkClient;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node leaves no durability marker behind that is unused or outdated. */
@Timeout(60)
class DurabilityMarkerFileTest {
  @TempDir
  Path directory;

  @Test
  void removesTheDurabilityMarkerOfADeletedLog() throws IOException, InterruptedException {
    try (TestNode node = new TestNode(TestNode.formatCluster(directory));
        TidemarkClient client = node.connectClient()) {
      Path durabilityMarkerFile = getDurabilityMarkerFile(client.getAdmin().createLog("orders").logId());
      assertThat(durabilityMarkerFile).exists();

      client.getAdmin().deleteLog("orders");

      while (Files.exists(durabilityMarkerFile)) {
        Thread.sleep(10);
      }
      assertThat(getDurabilityMarkerFile(LogDescriptor.METADATA_LOG_ID)).exists();
    }
  }

  @Test
  void stopsWhenADurabilityMarkerCanBeNeitherOpenedNorDeleted() throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    Path durabilityMarkerFile = getDurabilityMarkerFile(LogDescriptor.METADATA_LOG_ID);
    Files.createDirectories(durabilityMarkerFile.resolve("entry"));

    assertThatThrownBy(() -> {
      try (TestNode node = new TestNode(config)) {
        node.getFatalError().get();
      }
    }).cause().hasMessageContainingAll(durabilityMarkerFile.toString(), "neither opened");
  }

  private Path getDurabilityMarkerFile(long logId) {
    return directory.resolve("witness/cluster-test/node-1-log-" + logId);
  }
}
