package io.tidemark.kafka;

import static io.tidemark.kafka.TestCluster.repeatUntil;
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

/** A client that is told one broker for all its logs needs one that reaches every leader. */
@Tag("long")
class CutLinkTest {
  @Test
  void namesTheThirdNodeIfTwoLeadersCannotReachEachOther(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory, 3, Map.of("leader-balance-interval", "off"), ClientOptions.DEFAULTS);
        var silentPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      List<String> logs = List.of(cluster.createLog(1), cluster.createLog(1));
      cluster.moveLeader("tidemark.metadata", 3);
      cluster.restartNode(1, Map.of("peer-addresses", "2@127.0.0.1:" + silentPeer.getLocalPort()));
      cluster.restartNode(2, Map.of("peer-addresses", "1@127.0.0.1:" + silentPeer.getLocalPort()));
      logs.forEach(log -> cluster.moveLeader(log, 3));
      cluster.moveLeader(logs.get(0), 1);
      cluster.moveLeader(logs.get(1), 2);
      logs.forEach(log -> cluster.appendRecords(log, 1));

      var request = new MetadataRequestData().setTopics(
          logs.stream().map(log -> new MetadataRequestData.MetadataRequestTopic().setName(log)).toList());
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        try (WireClient client = cluster.connectTo(nodeId)) {
          repeatUntil(() -> client.<MetadataResponseData>call(request).topics().stream()
              .map(topic -> topic.partitions().getFirst().leaderId()).toList(), List.of(3, 3)::equals);
        }
      }
      try (WireClient client = cluster.connectTo(3)) {
        long producerId = Requests.allocateProducerId(client);
        for (String log : logs) {
          assertThat(repeatUntil(() -> Requests.produceBatch(client, log, Requests.createBatch(producerId, 0, 0, "a")),
              response -> response.errorCode() == 0).baseOffset()).isEqualTo(2);
        }
      }
    }
  }
}
