package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String CLEAN_FILE = """
      cluster-id=ledger
      node-id=2
      nodes=1@rack-a@127.0.0.1:7400,2@rack-b@127.0.0.1:7403
      data-directory=data
      """;

  @TempDir
  Path directory;

  @Test
  void appliesDefaultsAndResolvesPathsAgainstTheFile() throws IOException {
    NodeConfig config = loadText(CLEAN_FILE);

    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.listenAddress()).isEqualTo(new Address("127.0.0.1", 7403));
    assertThat(config.getOwnNode().rack()).isEqualTo("rack-b");
    assertThat(config.electionTimeout()).isEqualTo(Duration.ofMillis(300));
    assertThat(config.trustDisksAfter()).isEmpty();
    assertThat(config.insecure()).isFalse();
  }

  @Test
  void ignoresLineEndingsByteOrderMarkKeyCaseAndSpaces() throws IOException {
    String savedFile = "\uFEFFCluster-ID = ledger \r\n\r\n  NODE-ID\t=2\r\n# comment\r\n"
        + "nodes= 2 @ rack-b @ 127.0.0.1:7403 , 1@rack-a@127.0.0.1:7400,\r\ndata-directory=data  ";

    assertThat(loadText(savedFile)).isEqualTo(loadText(CLEAN_FILE));
  }

  @Test
  void dialsPeersAtTheirOverriddenAddresses() throws IOException {
    NodeConfig config = loadText(CLEAN_FILE + "peer-addresses=1@127.0.0.1:9001");

    assertThat(config.nodes()).extracting(node -> config.getDialAddress(node).port()).containsExactly(9001, 7403);
  }

  @Test
  void listensBeyondLoopbackOnlyIfInsecure() throws IOException {
    assertThatIllegalArgumentException().isThrownBy(() -> loadText(CLEAN_FILE + "listen-address=0.0.0.0:7403"))
        .withMessageContaining("--insecure");

    assertThat(NodeConfig.load(directory.resolve("node.properties"), Map.of("insecure", "true")).listenAddress())
        .isEqualTo(new Address("0.0.0.0", 7403));
  }

  @Test
  void refusesTwoListenersOnOneAddress() {
    assertThatIllegalArgumentException().isThrownBy(() -> loadText(CLEAN_FILE + "kafka-address=127.0.0.1:7403"))
        .withMessageContaining("its own port");
  }

  @Test
  void readsWhatItWrote() throws IOException {
    Path file = directory.resolve("written.properties");
    Map<String, String> settings = Map.of("nodes", "1@a@[::1]:7400", "data-directory", "/données/a\\:b=c");
    ConfigFile.writeSettings(file, settings);

    assertThat(ConfigFile.readSettings(file)).isEqualTo(settings);
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
      Node-Id=1                       | node-id is set twice, to '2' and to '1'
      election_timout=1s              | the most similar setting is 'election-timeout'
      max-bytes=1GiB                  | tidemark log create LOG --set max-bytes=VALUE
      election-timeout=300            | invalid election-timeout='300'
      election-timeout=60ms           | at least twice heartbeat-interval=50ms
      event-loops=0                   | not an integer in [1, 256]
      direct-io=yes                   | expected 'true' or 'false'
      disk-capacity=4                 | expected at least 1.0 MiB
      witness-directory=x/../data/w   | is under data-directory
      witness-directory=/run/w # note | trailing comment
      seeds=127.0.0.1:9003            | set exactly one of 'nodes'
      rack=rack-z                     | takes its rack and address from 'nodes'
      peer-addresses=127.0.0.1:9003   | not of the form ID@HOST:PORT
      """)
  void namesTheCauseOfAnInvalidSetting(String line, String expectedMessage) {
    assertThatIllegalArgumentException().isThrownBy(() -> loadText(CLEAN_FILE + line))
        .withMessageContainingAll("node.properties", expectedMessage);
  }

  @Test
  void namesAMissingSetting() {
    assertThatIllegalArgumentException().isThrownBy(() -> NodeConfig.parse(Map.of("cluster-id", "ledger")))
        .withMessage("the required setting node-id is missing");
  }

  private NodeConfig loadText(String text) throws IOException {
    return NodeConfig.load(Files.writeString(directory.resolve("node.properties"), text));
  }
}
