package io.tidemark.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.LogProblem;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.runtime.WarmUpControl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WarmUpReadinessTest {
  private static final class FakeWarmUp implements WarmUpControl {
    volatile boolean running;

    @Override
    public void countRecords(int recordCount) {}

    @Override
    public boolean isRunning() {
      return running;
    }
  }

  @Test
  void nodeIsNotReadyDuringWarmUp(@TempDir Path directory) throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    var warmUp = new FakeWarmUp();
    try (NodeProcess _ = NodeProcess.start(config, warmUp);
        TidemarkClient client = TidemarkClient.connect(config.listenAddress().toString())) {
      client.getAdmin().createLog("orders");
      ClusterAdmin admin = client.getClusterAdmin();

      warmUp.running = true;
      assertThat(admin.checkReadiness(1)).contains(new LogProblem("orders", "node 1 is warming up"));

      warmUp.running = false;
      assertThat(admin.checkReadiness(1)).isEmpty();
      assertThat(admin.checkReadiness(2)).containsExactly(new LogProblem("", "node 2 does not answer"));
    }
  }

  @Test
  void idleNodeIsNotReadyWhileItsDiskProbeFails(@TempDir Path directory) throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    try (NodeProcess _ = NodeProcess.start(config, new FakeWarmUp());
        TidemarkClient client = TidemarkClient.connect(config.listenAddress().toString())) {
      client.getAdmin().createLog("orders");
      Files.createDirectory(config.dataDirectory().resolve("disk-probe"));

      assertThat(client.getClusterAdmin().checkReadiness(1))
          .anyMatch(problem -> problem.problem().startsWith("node 1 completes no flush"));
    }
  }
}
