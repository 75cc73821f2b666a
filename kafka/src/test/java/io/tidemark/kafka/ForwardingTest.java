package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createProduce;
import static io.tidemark.kafka.Requests.getPartition;
import static io.tidemark.kafka.Requests.produceBatch;
import static io.tidemark.kafka.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.protocol.FormatVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that reach a node other than the leader of their log. */
@Tag("long")
class ForwardingTest {
  private static final int NODE_COUNT = 3;
  private static final Map<String, String> SETTINGS = Map.of("leader-balance-interval", "off");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = startNodes(directory, NODE_COUNT);
  }

  private static TestCluster startNodes(Path directory, int nodeCount) throws IOException {
    return new TestCluster(directory, nodeCount, SETTINGS, ClientOptions.builder().build());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void storesAcksZeroBatchesOnceAndInOrderAcrossATransfer() throws IOException {
    String log = cluster.createLog(0);
    int leaderId = cluster.findLeader(log);
    List<String> sentValues = new ArrayList<>();
    try (WireClient client = cluster.connectTo(leaderId)) {
      Requests.identifyClient(client, "librdkafka");
      CompletableFuture<Void> transfer =
          CompletableFuture.runAsync(() -> moveLeader(log, leaderId % NODE_COUNT + 1));
      for (int laterCount = 0; laterCount < 20; laterCount += transfer.isDone() ? 1 : 0) {
        sentValues.add("value-" + sentValues.size());
        client.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, sentValues.getLast())));
        if (sentValues.size() % 50 == 0) {
          allocateProducerId(client); // Its response follows the completion of all earlier requests.
        }
      }
      transfer.join();
      allocateProducerId(client);
    }
    assertThat(cluster.getEndOffset(log)).isEqualTo(sentValues.size());
    List<String> storedValues = new ArrayList<>();
    try (LogReader reader = cluster.getClient().openReader(log, ReadOptions.fromOffset(0))) {
      waitUntil(() -> {
        reader.poll(Duration.ofMillis(10)).forEach(record -> storedValues.add(Utils.utf8(record.value())));
        return storedValues.size() >= sentValues.size();
      });
    }
    assertThat(storedValues).isEqualTo(sentValues);
  }

  @Test
  void namesOneBrokerOnlyToAClientWithoutASoftwareName() throws IOException {
    String first = cluster.createLog(0);
    String second = cluster.createLog(0);
    moveLeader(first, 1);
    moveLeader(second, 2);
    try (WireClient unnamed = cluster.connectTo(1); WireClient named = cluster.connectTo(1)) {
      Requests.identifyAsJavaClient(named);
      waitUntil(() -> listLeaderIds(named, first, second).equals(List.of(1, 2)));
      assertThat(listLeaderIds(unnamed, first, second)).isIn(List.of(1, 1), List.of(2, 2));
      // kafkajs asks for all topics when it connects, and sends by that answer if its next Metadata request fails.
      MetadataResponseData allTopics = unnamed.call(new MetadataRequestData().setTopics(null));
      assertThat(allTopics.topics().find(first).partitions().getFirst().leaderId())
          .isEqualTo(allTopics.topics().find(second).partitions().getFirst().leaderId());
      long producerId = allocateProducerId(unnamed);
      assertThat(produceBatch(named, second, createBatch(producerId, 0, 0, "a")).errorCode())
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
      assertThat(produceBatch(unnamed, second, createBatch(producerId, 0, 0, "a")).errorCode()).isZero();
    }
  }

  @Test
  void spreadsClientsWithoutASoftwareNameAndNamesEachTheSameBrokerOnAnyNode() throws IOException {
    String first = cluster.createLog(0);
    String second = cluster.createLog(0);
    moveLeader(first, 1);
    moveLeader(second, 2);
    Set<Integer> brokerIds = new HashSet<>();
    try (WireClient client = cluster.connectTo(1); WireClient otherConnection = cluster.connectTo(3)) {
      for (int index = 0; index < 32; index++) {
        client.setClientId("service-" + index);
        otherConnection.setClientId("service-" + index);
        List<Integer> leaderIds = listLeaderIds(client, first, second);
        brokerIds.addAll(leaderIds);
        waitUntil(() -> listLeaderIds(client, first, second).equals(listLeaderIds(otherConnection, second, first)));
      }
    }
    assertThat(brokerIds).contains(1, 2);
  }

  @Test
  void repeatsThePartitionsBatchOfAClientWithoutASoftwareNameDuringAnElection(@TempDir Path directory)
      throws IOException {
    try (TestCluster failing = startNodes(directory, NODE_COUNT)) {
      failing.getAdmin().createPartitionedLog("events", 2, Map.of("max-bytes", "16MiB"));
      int leaderId = failing.findLeader("events:0");
      try (WireClient client = failing.connectTo(leaderId % NODE_COUNT + 1)) {
        long producerId = allocateProducerId(client);
        IntFunction<Short> sendBatch = sequence -> getPartition(client
            .<ProduceResponseData>call(createProduce("events", createBatch(producerId, 0, sequence, "a")), 3))
            .errorCode();
        waitUntil(() -> sendBatch.apply(0) == 0);
        // Without a majority, no retry succeeds.
        List.of(leaderId, (leaderId + 1) % NODE_COUNT + 1).forEach(failing::stopNode);
        long startNanos = System.nanoTime();
        assertThat(sendBatch.apply(1)).isNotZero();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));
      }
    }
  }

  @Test
  void dropsTheAcksZeroBatchThatHasWaitedForAStalledNode(@TempDir Path directory) throws Exception {
    try (TestCluster stalling = startNodes(directory, 1); WireClient client = stalling.connectTo(1)) {
      String log = stalling.createLog(0);
      client.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, "early")));
      allocateProducerId(client);
      var stall = new CompletableFuture<Boolean>();
      var stallStart = new CompletableFuture<Long>();
      stalling.getListener(1).cluster().getEventLoop().execute(() -> {
        stallStart.complete(System.nanoTime());
        stall.join();
      });
      try {
        waitUntil(() -> System.nanoTime() - stallStart.join() > Duration.ofSeconds(1).toNanos());
        client.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, "late")).setTimeoutMs(1_000));
      } finally {
        stall.complete(true);
      }

      assertThat(client.isClosedByServer()).isTrue();
      assertThat(stalling.getEndOffset(log)).isOne();
    }
  }

  @Test
  void namesItselfAsTheOnlyBrokerDuringAnUpgrade(@TempDir Path directory) throws IOException {
    try (
        var upgrading =
            new TestCluster(directory, NODE_COUNT, SETTINGS, ClientOptions.builder().build(), FormatVersion.V2);
        WireClient unnamed = upgrading.connectTo(1)) {
      String first = upgrading.createLog(0);
      String second = upgrading.createLog(0);
      moveLeader(upgrading, first, 3);
      moveLeader(upgrading, second, 2);

      waitUntil(() -> listLeaderIds(unnamed, first, second).equals(List.of(1, 1)));
      long producerId = allocateProducerId(unnamed);
      TestCluster.repeatUntil(() -> produceBatch(unnamed, second, createBatch(producerId, 0, 0, "a")),
          response -> response.errorCode() == 0);
      assertThat(Requests.listOffsetsOf(Requests.fetchRecords(unnamed, second, 0))).containsExactly(0L);
    }
  }

  @Test
  void servesALogWithoutALocalReplica(@TempDir Path directory) throws IOException {
    try (TestCluster large = startNodes(directory, 6)) {
      String log = large.createLog(0);
      long logId = large.getAdmin().getLogStatus(log).logId();
      int spareId = TestCluster.repeatUntil(() -> IntStream.rangeClosed(1, 6)
          .filter(id -> !large.getListener(id).cluster().holdsReplica(logId)).toArray(), ids -> ids.length == 1)[0];
      checkAppendsAndReads(large.connectTo(spareId), log);

      int formerId = large.findLeader(log);
      int successorId = IntStream.rangeClosed(1, 6).filter(id -> id != spareId && id != formerId).min().orElseThrow();
      moveLeader(large, log, successorId);
      try (WireClient client = large.connectTo(spareId)) {
        assertThat(produceBatch(client, log, createBatch(allocateProducerId(client), 0, 0, "a")).errorCode()).isZero();
      }
    }
  }

  @Test
  void failsAForwardedFetchWhoseReplicasAreGone(@TempDir Path directory) throws IOException {
    try (TestCluster large = startNodes(directory, 6)) {
      String log = large.createLog(1);
      long logId = large.getAdmin().getLogStatus(log).logId();
      int spareId = TestCluster.repeatUntil(() -> IntStream.rangeClosed(1, 6)
          .filter(id -> !large.getListener(id).cluster().holdsReplica(logId)).toArray(), ids -> ids.length == 1)[0];
      try (WireClient client = large.connectTo(spareId)) {
        waitUntil(() -> !Requests.listOffsetsOf(Requests.fetchRecords(client, log, 0)).isEmpty());
        IntStream.rangeClosed(1, 6).filter(id -> id != spareId).forEach(large::stopNode);

        assertThat(Requests.fetchRecords(client, log, 1).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
      }
    }
  }

  private static void checkAppendsAndReads(WireClient client, String log) throws IOException {
    int batchCount = 100;
    String value = "x".repeat(120_000);
    try (client) {
      long producerId = allocateProducerId(client);
      IntStream.range(0, batchCount)
          .forEach(sequence -> client.send(createProduce(log, createBatch(producerId, 0, sequence, value))));
      for (long offset = 0; offset < batchCount; offset++) {
        assertThat(getPartition(client.<ProduceResponseData>receive()).baseOffset()).isEqualTo(offset);
      }
      assertThat(Requests.findOffset(client, log, Requests.LATEST).offset()).isEqualTo(batchCount);
      assertThat(Requests.findOffset(client, log, 1).offset()).isZero();
      for (long offset = 0; offset < batchCount;) {
        List<Long> offsets = Requests.listOffsetsOf(Requests.fetchRecords(client, log, offset));
        assertThat(offsets).startsWith(offset);
        offset += offsets.size();
      }
    }
  }

  @Test
  void omitsAStoppedReplicaFromTheInSyncSetBeforeItsNodeIsFoundDown() throws IOException {
    String log = cluster.createLog(0);
    int leaderId = cluster.findCoordinator();
    moveLeader(log, leaderId);
    int followerId = leaderId % NODE_COUNT + 1;
    try (WireClient client = cluster.connectTo(leaderId)) {
      cluster.stopNode(followerId);
      try {
        cluster.appendRecords(log, 1);
        assertThat(describePartitions(client, log).getFirst().isrNodes()).contains(leaderId).doesNotContain(followerId);
      } finally {
        cluster.startNode(followerId);
      }
      waitUntil(() -> describePartitions(client, log).getFirst().isrNodes().size() == NODE_COUNT);
    }
  }

  @Test
  void refusesAnEpochOfLibrdkafkaThatSpansAChangeOfLeader() throws IOException {
    String log = cluster.createLog(0);
    moveLeader(log, 1);
    try (WireClient former = cluster.connectTo(1); WireClient current = cluster.connectTo(2)) {
      long producerId = allocateProducerId(former);
      assertThat(produceBatch(former, log, Requests.createBatchAt(10, producerId, 0, 0, "a")).errorCode()).isZero();
      moveLeader(log, 2);
      Requests.identifyClient(current, "librdkafka");
      for (long id : List.of(producerId, allocateProducerId(former))) {
        for (int attempt = 0; attempt < 2; attempt++) {
          assertThat(produceBatch(current, log, Requests.createBatchAt(12, id, 1, 0, "c")).errorCode())
              .isEqualTo(Errors.INVALID_RECORD.code());
        }
        assertThat(produceBatch(current, log, Requests.createBatchAt(11, id, 2, 0, "b")).errorCode()).isZero();
      }
    }
    assertThat(cluster.getEndOffset(log)).isEqualTo(3);
  }

  private static void moveLeader(String log, int nodeId) {
    moveLeader(cluster, log, nodeId);
  }

  private static void moveLeader(TestCluster target, String log, int nodeId) {
    try (WireClient client = target.connectTo(nodeId)) {
      waitUntil(() -> Requests.findOffset(client, log, Requests.LATEST).errorCode() == 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    target.getAdmin().transferLeadership(log, nodeId);
    waitUntil(() -> target.findLeader(log) == nodeId);
  }

  private static List<Integer> listLeaderIds(WireClient client, String... logs) {
    return describePartitions(client, logs).stream().map(partition -> partition.leaderId()).toList();
  }

  private static List<MetadataResponseData.MetadataResponsePartition> describePartitions(WireClient client,
      String... logs) {
    MetadataResponseData response = client.call(new MetadataRequestData().setTopics(
        Arrays.stream(logs).map(log -> new MetadataRequestData.MetadataRequestTopic().setName(log)).toList()));
    return Arrays.stream(logs).map(log -> response.topics().find(log).partitions().getFirst()).toList();
  }
}
