package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogReader;
import io.tidemark.client.PartitionBatch;
import io.tidemark.client.PartitionedReader;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.ShardedConsumer;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Of six nodes, 1 to 5 hold the metadata log and partition 0, and 2 to 6 hold partition 1. */
@Tag("long")
class UnavailablePartitionIT {
  private static final List<Integer> FIRST_MAJORITY = List.of(1, 2, 3);
  private static final List<Integer> SECOND_MAJORITY = List.of(4, 5, 6);

  private static TestCluster cluster;
  private static TidemarkClient client;
  private static TidemarkClient shortTimeoutClient;
  private static TidemarkAdmin admin;

  private List<Integer> pausedIds = List.of();

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster("--nodes 6 --racks 6 --read-proxies 1 --footprint small --set rebalance-delay=off "
        + "--base-port " + TestCluster.findBasePort());
    client = cluster.getClient();
    admin = client.getAdmin();
    shortTimeoutClient = TidemarkClient.connect(cluster.getLocalCluster().getBootstrap(),
        ClientOptions.builder().requestTimeout(Duration.ofSeconds(4)).build());
    admin.createPartitionedLog("orders", 2, Map.of("max-bytes", "16MiB", "snapshot-policy", "position"));
    moveLog("orders:0", List.of(1, 2, 3, 4, 5));
    moveLog("orders:1", List.of(2, 3, 4, 5, 6));
    List.of("orders:0", "orders:1").forEach(name -> client.openSession(name).append(null, new byte[1]).join());
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    shortTimeoutClient.close();
    cluster.close();
  }

  @AfterEach
  void resumeNodes() throws IOException {
    for (int nodeId : pausedIds) {
      cluster.getLocalCluster().getNode(nodeId).resume();
    }
    pausedIds = List.of();
    List.of("orders:0", "orders:1").forEach(UnavailablePartitionIT::waitUntilAvailable);
  }

  @Test
  void instancesReadTheOtherPartitionsAndRemovalWithATokenCanBeRepeated() throws IOException {
    List.of("indexer", "exporter", "retired", "resumed", "printed")
        .forEach(name -> admin.registerConsumer("orders", ConsumerRegistration.fromFloor(name)));
    ReadOptions resumedOptions = ReadOptions.fromCheckpoint("resumed");
    PositionToken token = admin.getPositionToken("orders", "retired");
    String state = suspendAfterAllRecords(resumedOptions);
    pauseNodes(SECOND_MAJORITY);

    ShardedConsumer resumed = client.joinConsumer("orders", resumedOptions, state, null);
    assertThat(resumed.listShards()).containsExactly(0);
    assertThat(resumed.listUncommittedShards()).containsExactly(1);
    assertThatThrownBy(resumed::checkpoint).hasMessageContaining("'orders:1' did not answer");
    String deferredState = resumed.suspend(Long.MAX_VALUE);

    try (ShardedConsumer consumer = client.joinConsumer("orders", "indexer");
        PartitionedReader reader = openConsumer("exporter")) {
      assertThat(reader.poll(TestCluster.TIMEOUT)).map(PartitionBatch::partition).contains(0);
      assertThatThrownBy(() -> reader.getNextOffset(1)).isInstanceOf(TidemarkException.class);
      assertThat(readWithCommit("printed")).extracting(line -> line.has("error")).containsExactly(false, true);
      assertThat(consumer.poll(TestCluster.TIMEOUT)).hasSize(1);
      assertThat(consumer.getPartition()).isZero();
      assertThatThrownBy(() -> shortTimeoutClient.getAdmin(token).unregisterConsumer("orders", "retired"))
          .isInstanceOf(TidemarkException.class);
      resumeNodes();
      waitUntil(() -> !consumer.poll(Duration.ofSeconds(1)).isEmpty() && consumer.getPartition() == 1);
      assertThat(reader.poll(TestCluster.TIMEOUT)).map(PartitionBatch::partition).contains(1);
    }

    waitUntil(() -> {
      try (ShardedConsumer consumer = client.joinConsumer("orders", resumedOptions, deferredState, null)) {
        return consumer.listShards().contains(1);
      }
    });
    assertThat(admin.listConsumers("orders:1")).filteredOn(consumer -> consumer.name().equals("resumed"))
        .extracting(ConsumerInfo::checkpointOffset).containsExactly(1L);
    client.getAdmin(token).unregisterConsumer("orders", "retired");
    assertThat(admin.listConsumers("orders:1")).extracting(ConsumerInfo::name).doesNotContain("retired");
  }

  @Test
  void proxyNeedsNoMetadataLogButAConsumerAndAnEvictionNeedPartitionZero() throws IOException {
    admin.registerConsumer("orders", ConsumerRegistration.fromFloor("billing"));
    String proxy = cluster.getLocalCluster().getProxies().getFirst().loadConfig().address().toString();
    pauseNodes(FIRST_MAJORITY);

    try (LogReader reader = client.openReader("orders:1", ReadOptions.fromFloor().proxy(proxy))) {
      assertThat(reader.poll(TestCluster.TIMEOUT)).hasSize(1);
    }
    // Two instances that each lacked another partition would fence each other.
    assertThatThrownBy(
        () -> shortTimeoutClient.openPartitionedConsumer("orders", ReadOptions.fromCheckpoint("billing").follow(true)))
        .isInstanceOf(TidemarkException.class);
    // The consumer's declaration would arrive later, and hold the floor again.
    assertThatThrownBy(() -> shortTimeoutClient.getAdmin().evictConsumer("orders:1", "billing", "test"))
        .isInstanceOf(TidemarkException.class);
  }

  @Test
  void readOfAllPartitionsOpensWithoutPartitionZeroUnlessItsStartMoves() throws IOException {
    pauseNodes(FIRST_MAJORITY);

    try (PartitionedReader reader = repeatRequest(
        () -> shortTimeoutClient.openPartitionedReader("orders", ReadOptions.fromOffset(0).follow(true)))) {
      assertThat(reader.poll(TestCluster.TIMEOUT)).map(PartitionBatch::partition).contains(1);
      for (ReadOptions start : List.of(ReadOptions.fromEnd(), ReadOptions.fromFloor())) {
        assertThatThrownBy(() -> shortTimeoutClient.openPartitionedReader("orders", start.follow(true)))
            .isInstanceOf(TidemarkException.class);
      }
      resumeNodes();
      assertThat(reader.poll(TestCluster.TIMEOUT)).map(PartitionBatch::partition).contains(0);
    }
  }

  @Test
  void checkpointWaitsOnlyOnceForAPartitionWithoutAMajority() throws IOException {
    admin.registerConsumer("orders", ConsumerRegistration.fromFloor("running"));
    try (ShardedConsumer consumer = repeatRequest(() -> shortTimeoutClient.joinConsumer("orders", "running"))) {
      assertThat(consumer.poll(TestCluster.TIMEOUT)).hasSize(1);
      assertThat(consumer.poll(TestCluster.TIMEOUT)).hasSize(1);
      pauseNodes(SECOND_MAJORITY);
      waitUntilAvailable("orders:0");

      assertThatThrownBy(consumer::checkpoint).isInstanceOf(TidemarkException.class);
      assertThatThrownBy(consumer::checkpoint).hasMessageContaining("has accepted no checkpoint since its outage");

      resumeNodes();
      waitUntil(() -> consumer.checkpointAsync().handle((count, error) -> error == null).join());
    }
    assertThat(List.of("orders:0", "orders:1")).allMatch(name -> admin.listConsumers(name).stream()
        .anyMatch(consumer -> consumer.name().equals("running") && consumer.checkpointOffset() == 1));
  }

  private static String suspendAfterAllRecords(ReadOptions options) {
    ShardedConsumer consumer = client.joinConsumer("orders", options);
    assertThat(consumer.poll(TestCluster.TIMEOUT)).hasSize(1);
    assertThat(consumer.poll(TestCluster.TIMEOUT)).hasSize(1);
    return consumer.suspend(Long.MAX_VALUE);
  }

  private static PartitionedReader openConsumer(String name) {
    return repeatRequest(
        () -> shortTimeoutClient.openPartitionedConsumer("orders", ReadOptions.fromCheckpoint(name).follow(true)));
  }

  /** Waits for an election that a pause has caused, which would otherwise count against the next short timeout. */
  private static void waitUntilAvailable(String logName) {
    repeatRequest(() -> shortTimeoutClient.getAdmin().listConsumers(logName));
  }

  /** Repeats {@code request} while an available partition misses the short timeout. */
  private static <T> T repeatRequest(Supplier<T> request) {
    for (long startNanos = System.nanoTime();;) {
      try {
        return request.get();
      } catch (TidemarkException e) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).as(e.getMessage()).isLessThan(TestCluster.TIMEOUT);
      }
    }
  }

  /** Repeats the command while it prints only an error, since partition 0 may miss the short timeout. */
  private static List<JsonNode> readWithCommit(String name) throws IOException {
    for (long startNanos = System.nanoTime();;) {
      List<JsonNode> lines =
          cluster.runCommand("read orders --commit=on-write --timeout 4s --json --consumer " + name).parseLines();
      if (lines.size() > 1 || System.nanoTime() - startNanos > TestCluster.TIMEOUT.toNanos()) {
        return lines;
      }
    }
  }

  private void pauseNodes(List<Integer> nodeIds) throws IOException {
    pausedIds = nodeIds;
    for (int nodeId : nodeIds) {
      cluster.getLocalCluster().getNode(nodeId).pause();
    }
  }

  private static void moveLog(String name, List<Integer> voters) {
    ClusterAdmin clusterAdmin = client.getClusterAdmin();
    clusterAdmin.moveLog(name, voters);
    waitUntil(() -> clusterAdmin.locateLog(name).replicas().stream().map(NodeInfo::nodeId).sorted().toList()
        .equals(voters));
  }

  /** Each evaluation of {@code condition} is a blocking request. */
  private static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TestCluster.TIMEOUT);
    }
  }
}
