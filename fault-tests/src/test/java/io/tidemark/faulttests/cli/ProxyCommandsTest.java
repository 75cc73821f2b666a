package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.cluster.LocalProxy;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("long")
class ProxyCommandsTest {
  private final TestCluster cluster =
      new TestCluster("--nodes 3 --read-proxies 1 --base-port " + TestCluster.findBasePort());
  private final LocalProxy proxy = cluster.getLocalCluster().getProxies().getFirst();
  private final String address = proxy.loadConfig().address().toString();

  ProxyCommandsTest() throws IOException {
    cluster.createLog("orders", 3);
  }

  @AfterEach
  void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  void readerFindsProxyOnItsHostAndOutlivesIt() throws IOException {
    JsonNode status = cluster.runCommand("cluster status --proxies --json").expectObject();
    assertThat(status.get("address").asString()).isEqualTo(address);
    assertThat(status.get("pid").asLong()).isEqualTo(proxy.findProcess().orElseThrow().pid());
    assertThat(cluster.runCommand("read orders --json --proxy " + address).expectObjects()).hasSize(3);
    Process reader = cluster.startCommand("read orders --follow --limit 4 --values-only");
    assertThat(reader.inputReader().readLine()).isEqualTo("record-0");
    while (cluster.runCommand("proxy list --json").expectObject().get("reader_count").asInt() != 1) {
      assertThat(reader.isAlive()).isTrue();
    }
    assertThat(cluster.runCommand("read tidemark.metadata --json --proxy " + address).expectError("INVALID_ARGUMENT")
        .toString()).contains("does not serve the metadata log");
    assertThat(cluster
        .runCommand("read orders --json --timeout 1s --proxy " + proxy.loadConfig().httpAddress().orElseThrow())
        .expectError("UNREACHABLE").toString()).contains("http-address");

    proxy.kill();
    appendLine("next");

    assertThat(reader.inputReader().lines()).containsExactly("record-1", "record-2", "next");
    cluster.runCommand("read orders --json --timeout 1s --proxy " + address).expectError("UNREACHABLE");
  }

  @Test
  void environmentDoesNotReplaceTheBootstrapOfTheFile(@TempDir Path otherCluster) throws IOException {
    proxy.kill();
    ProcessBuilder builder = cluster.buildProcess("proxy --json --config", proxy.getConfigFile());
    builder.environment().put("TIDEMARK_CLUSTER", otherCluster.toString());
    Process process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try {
      assertThat(process.inputReader().readLine()).contains(address);
      assertThat(cluster.runCommand("read orders --json --proxy " + address).expectObjects()).hasSize(3);
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }

  @Test
  void servesNoCachedRecordOfDiscardedHistory(@TempDir Path backups) throws IOException {
    restartNodes(node -> DirectoryTrees.copy(node.loadConfig().dataDirectory(), backups.resolve(node.getName())));
    appendLine("discarded");
    LogReader reader = cluster.getClient().openReader("orders", ReadOptions.fromEnd().follow(true).proxy(address));
    appendLine("cached");
    assertThat(reader.poll(TestCluster.TIMEOUT).size()).isOne();

    proxy.pause();
    restartNodes(node -> {
      DirectoryTrees.delete(node.loadConfig().dataDirectory());
      DirectoryTrees.copy(backups.resolve(node.getName()), node.loadConfig().dataDirectory());
    });
    appendLine("new-3\nnew-4\nnew-5");
    proxy.resume();

    assertThat(cluster.runCommand("read orders --values-only --proxy " + address).expectSuccess().lines())
        .containsExactly("record-0", "record-1", "record-2", "new-3", "new-4", "new-5");
    assertThatThrownBy(() -> reader.poll(TestCluster.TIMEOUT)).isInstanceOfSatisfying(TidemarkException.class,
        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.HISTORY_DIVERGED));
  }

  private void appendLine(String line) throws IOException {
    cluster.runCommand((line + "\n").getBytes(StandardCharsets.UTF_8), "append orders").expectSuccess();
  }

  private void restartNodes(ThrowingConsumer<LocalNode> whileStopped) throws IOException {
    List<LocalNode> nodes = cluster.getLocalCluster().getNodes();
    for (LocalNode node : nodes) {
      node.stop();
    }
    nodes.forEach(whileStopped);
    for (LocalNode node : nodes) {
      node.start(TestCluster.TIMEOUT);
    }
  }
}
