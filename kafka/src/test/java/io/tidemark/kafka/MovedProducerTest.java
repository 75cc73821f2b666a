package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client with acks=0 moves to the leader while its former broker forwards a batch. */
@Tag("long")
class MovedProducerTest {
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(5);
  private static final String DELAYED_VALUE = "1-delayed-in-transit";

  private final CompletableFuture<Boolean> delayStart = new CompletableFuture<>();
  private final CompletableFuture<Boolean> delayEnd = new CompletableFuture<>();

  /** A known issue: nothing links the two connections. */
  @Test
  void expectedToFailStoresTheForwardedBatchFirst(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory, 3, Map.of("leader-balance-interval", "off"), ClientOptions.DEFAULTS);
        var relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      // A node's Kafka port follows its own.
      int leaderPort = cluster.getKafkaAddress(3).port() - 1;
      Thread.ofVirtual().start(() -> runRelay(relay, leaderPort));
      String log = cluster.createLog(0);
      cluster.restartNode(1, Map.of("peer-addresses", "3@127.0.0.1:" + relay.getLocalPort()));
      cluster.moveLeader("tidemark.metadata", 2);
      cluster.moveLeader(log, 3);
      try (WireClient former = cluster.connectTo(1); WireClient current = cluster.connectTo(3)) {
        long expiryNanos = System.nanoTime() + BATCH_TIMEOUT.toNanos();
        former.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, DELAYED_VALUE)));
        TestCluster.waitUntil(delayStart::isDone);

        current.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, "2-later")));
        allocateProducerId(current); // Its response follows the completion of the batch.
        delayEnd.complete(true);
        boolean isStalled = expiryNanos - System.nanoTime() < BATCH_TIMEOUT.toNanos() * 4 / 5;
        TestCluster.waitUntil(() -> cluster.getEndOffset(log) == 2 || System.nanoTime() - expiryNanos > 0);

        // Only a stalled machine lets the delayed batch expire.
        assertThat(readValues(cluster, current, log)).startsWith("2-later");
        assertThat(cluster.getEndOffset(log) == 2 || isStalled).isTrue();
      } finally {
        delayEnd.complete(true);
      }
    }
  }

  private static List<String> readValues(TestCluster cluster, WireClient client, String log) {
    List<String> values = new ArrayList<>();
    while (values.size() < cluster.getEndOffset(log)) {
      ((MemoryRecords) Requests.fetchRecords(client, log, values.size()).records()).records()
          .forEach(record -> values.add(Utils.utf8(record.value())));
    }
    return values;
  }

  private void runRelay(ServerSocket relay, int targetPort) {
    try {
      while (true) {
        Socket source = relay.accept();
        Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        Thread.ofVirtual().start(() -> copyBytes(source, target));
        Thread.ofVirtual().start(() -> copyBytes(target, source));
      }
    } catch (IOException _) {
      // The test has closed the relay.
    }
  }

  private void copyBytes(Socket source, Socket target) {
    try (source; target) {
      byte[] buffer = new byte[1 << 16];
      for (int length = source.getInputStream().read(buffer); length > 0;) {
        if (new String(buffer, 0, length, StandardCharsets.ISO_8859_1).contains(DELAYED_VALUE)) {
          delayStart.complete(true);
          delayEnd.join();
        }
        target.getOutputStream().write(buffer, 0, length);
        length = source.getInputStream().read(buffer);
      }
    } catch (IOException _) {
      // A node has closed its connection.
    }
  }
}
