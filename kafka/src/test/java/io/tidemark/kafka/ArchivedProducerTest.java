package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.produceBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ArchivedProducerTest {
  @Test
  void storesAKeylessRecordOfKafkajsWhileItsLastBatchIsInAnUnavailableArchive(@TempDir Path directory)
      throws IOException {
    Path store = Files.createDirectory(directory.resolve("store"));
    String uri = "file://" + store;
    try (var cluster = new TestCluster(directory, 1, Map.of("archive-roots", uri), ClientOptions.DEFAULTS)) {
      cluster.getAdmin().createPartitionedLog("events", 2, Map.of("archive-uri", uri, "archive-interval", "1s",
          "max-bytes", "32MiB", "retain-bytes", "64KiB", "segment-bytes", "32KiB"));
      long producerId;
      try (WireClient client = cluster.connectTo(1);
          AppendSession session = cluster.getClient().openSession("events:0")) {
        producerId = Requests.allocateProducerId(client);
        sendUntilStored(client, producerId, 0, "first");
        TestCluster.waitUntil(() -> {
          session.append(null, new byte[4 << 10]).join();
          return cluster.getAdmin().getLogStatus("events:0").getLocalFloorOffset() > 0;
        });
      }
      cluster.stopNode(1);
      Files.move(store, directory.resolve("unmounted"));
      cluster.startNode(1);

      try (WireClient client = cluster.connectTo(1)) {
        assertThat(sendUntilStored(client, producerId, 1, "second")).isEqualTo(cluster.getEndOffset("events:0") - 1);
      }
    }
  }

  private static long sendUntilStored(WireClient client, long producerId, int sequence, String value) {
    return TestCluster.repeatUntil(() -> produceBatch(client, "events", createBatch(producerId, 0, sequence, value)),
        response -> response.errorCode() == 0).baseOffset();
  }
}
