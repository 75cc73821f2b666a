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

/** A node leaves no witness behind that is unused or outdated. */
@Timeout(60)
class WitnessFileTest {
  @TempDir
  Path directory;

  @Test
  void removesTheWitnessOfADeletedLog() throws IOException, InterruptedException {
    try (TestNode node = new TestNode(TestNode.formatCluster(directory));
        TidemarkClient client = node.connectClient()) {
      Path witnessFile = getWitnessFile(client.getAdmin().createLog("orders").logId());
      assertThat(witnessFile).exists();

      client.getAdmin().deleteLog("orders");

      while (Files.exists(witnessFile)) {
        Thread.sleep(10);
      }
      assertThat(getWitnessFile(LogDescriptor.METADATA_LOG_ID)).exists();
    }
  }

  @Test
  void stopsWhenAWitnessCanBeNeitherOpenedNorDeleted() throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    Path witnessFile = getWitnessFile(LogDescriptor.METADATA_LOG_ID);
    Files.createDirectories(witnessFile.resolve("entry"));

    assertThatThrownBy(() -> {
      try (TestNode node = new TestNode(config)) {
        node.getFatalError().get();
      }
    }).cause().hasMessageContainingAll(witnessFile.toString(), "neither opened");
  }

  private Path getWitnessFile(long logId) {
    return directory.resolve("witness/cluster-test/node-1-log-" + logId);
  }
}
