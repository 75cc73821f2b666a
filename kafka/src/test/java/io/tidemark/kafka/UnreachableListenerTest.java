package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class UnreachableListenerTest {
  /** A known issue: a client that cannot reach the leader only repeats Metadata, and is sent there again. */
  @Test
  void expectedToFailNamesAnotherBrokerIfTheLeadersKafkaAddressDoesNotAnswer(@TempDir Path directory)
      throws IOException {
    try (var cluster = new TestCluster(directory, 3, Map.of("leader-balance-interval", "off"), ClientOptions.DEFAULTS);
        var silentListener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String log = cluster.createLog(0);
      cluster.restartNode(3, Map.of("kafka-listen-address", cluster.getKafkaAddress(3).toString(), "kafka-address",
          "127.0.0.1:" + silentListener.getLocalPort()));
      cluster.moveLeader(log, 3);
      var request = new MetadataRequestData()
          .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(log)));

      try (WireClient client = cluster.connectTo(1)) {
        Requests.identifyAsJavaClient(client);
        for (int attempt = 0; attempt < 20; attempt++) {
          MetadataResponseData response = TestCluster.repeatUntil(() -> client.call(request),
              found -> found.topics().find(log).partitions().getFirst().leaderId() == 3
                  && found.brokers().find(3) != null
                  && found.brokers().find(3).port() == silentListener.getLocalPort());
          assertThat(response.topics().find(log).errorCode()).isZero();
        }
      }
    }
  }
}
