package io.tidemark.bench.cluster;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeProbeTest {
  @Test
  void refusesAnOccupiedKafkaPort() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      int port = listener.getLocalPort();
      NodeConfig config = NodeConfig.parse(Map.of("cluster-id", "test", "node-id", "1", "data-directory", "data",
          "nodes", "1@rack-a@127.0.0.2:" + port, "kafka-address", "127.0.0.1:" + port));

      assertThatIOException().isThrownBy(() -> NodeProbe.requireFreePorts(config))
          .withMessageContaining("cannot listen on 127.0.0.1:" + port);
    }
  }
}
