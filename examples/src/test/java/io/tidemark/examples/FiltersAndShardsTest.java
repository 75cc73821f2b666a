package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ConsumerEvictedException;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogConsumer;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.NewRecord;
import io.tidemark.client.Projection;
import io.tidemark.client.ProjectionOptions;
import io.tidemark.client.ProjectionRunner;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.ShardedConsumer;
import io.tidemark.client.ShardedProjectionRunner;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.protocol.record.Compression;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks docs/guide/filters-and-shards.md against real nodes. */
@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class FiltersAndShardsTest {
  private static final int RECORD_COUNT = 3000;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  private final TidemarkClient client;
  private final TidemarkAdmin admin;
  private final String logName;
  private final String httpUrl;

  FiltersAndShardsTest(TestCluster cluster) {
    client = cluster.client;
    admin = cluster.admin;
    httpUrl = cluster.httpUrl;
    logName = cluster.createLog();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "GZIP"})
  void sendsOnlyTheMatchingRecordsFromEveryStart(Compression compression) {
    try (TidemarkClient writer = TidemarkClient.connect(List.of(admin.resolveLog(logName).replicas().get(0).address()),
        ClientOptions.builder().compression(compression).build())) {
      appendRecords(writer, logName);
    }
    RecordFilter filter = RecordFilter.ALL.withKey(encode("key-7"));
    for (long start : List.of(0L, 7L, 8L, 1500L, 2957L, 2958L)) {
      assertThat(readOffsets(ReadOptions.fromOffset(start).filter(filter)))
          .isEqualTo(listOffsets(offset -> offset >= start && offset % 50 == 7));
    }
    assertThat(readOffsets(ReadOptions.fromFloor()
        .filter(RecordFilter.ALL.withKeyPrefix(encode("key-4")).withHeader("type", encode("type-1")))))
        .isEqualTo(listOffsets(offset -> (offset % 50 == 4 || offset % 50 >= 40) && offset % 3 == 1));
    assertThat(IntStream.range(0, 3).mapToObj(shard -> RecordFilter.ALL.withShard(shard, 3))
        .flatMap(shard -> readOffsets(ReadOptions.fromFloor().filter(shard)).stream()).sorted().toList())
        .isEqualTo(listOffsets(offset -> true));
  }

  @Test
  void advancesTheCheckpointOfAConsumerWithoutMatches() {
    appendRecords(client, logName);
    admin.registerConsumer(logName,
        ConsumerRegistration.fromFloor("exporter").withFilter(RecordFilter.ALL.withKey(encode("absent"))));
    try (LogConsumer consumer = client.openConsumer(logName, ReadOptions.fromCheckpoint("exporter"))) {
      while (!consumer.isAtEnd()) {
        RecordBatch batch = consumer.poll(TestCluster.TIMEOUT);
        assertThat(batch).isEmpty();
        consumer.checkpoint(batch.nextOffset());
      }
    }
    assertThat(admin.listConsumers(logName).get(0).checkpointOffset()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void readOfAShardedConsumerSkipsNoRecordOfAnEvictedShard() {
    admin.updateSettings(logName, Map.of("snapshot-policy", "position"));
    appendRecords(client, logName);
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("indexer").withShardCount(2));
    admin.checkpointConsumer(logName, "indexer:1", RECORD_COUNT);
    admin.evictConsumer(logName, "indexer:0", "test");
    assertThat(readOffsets(ReadOptions.fromCheckpoint("indexer"))).hasSize(RECORD_COUNT);

    admin.trimLog(logName);

    int leaderId = admin.getLogStatus(logName).leaderId();
    assertThatThrownBy(() -> readOffsets(ReadOptions.fromCheckpoint("indexer").node(leaderId)))
        .isInstanceOf(ConsumerEvictedException.class);
  }

  @Test
  void instanceKeepsReadingWhileAFullLogRefusesItsCheckpoints() throws Exception {
    admin.updateSettings(logName, Map.of("snapshot-policy", "position", "max-bytes", "4MiB"));
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("audit"));
    appendLargeRecords(100);
    admin.registerConsumer(logName, ConsumerRegistration.fromEnd("indexer").withShardCount(1));
    String state;
    try (ShardedConsumer consumer = client.joinConsumer(logName, "indexer")) {
      assertThatThrownBy(() -> appendLargeRecords(500)).hasMessageContaining("refuses appends");
      assertThat(consumer.poll(TestCluster.TIMEOUT)).isNotEmpty();
      assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(index -> admin.registerConsumer(logName,
          ConsumerRegistration.fromEnd("filler-" + index).withOwner("x".repeat(2000)))))
          .hasMessageContaining("accepts only commands that can free space");

      assertThatThrownBy(consumer::checkpoint).hasMessageContaining("accepts only commands that can free space");

      assertThat(getCheckpointOffset("indexer:0")).isEqualTo(100);
      state = consumer.suspend(Long.MAX_VALUE);
    }
    HttpResponse<String> refusal = postJoin("{\"instance\":\"" + state + "\",\"leave\":true}");
    assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(507);
    // A resumption waits for the leader, which would assign a released shard to this other instance.
    String otherState = client.joinConsumer(logName, "indexer").suspend(Long.MAX_VALUE);
    client.joinConsumer(logName, ReadOptions.fromCheckpoint("indexer"), otherState, null).suspend(Long.MAX_VALUE);
    assertThat(postJoin("{\"instance\":\"" + state + "\",\"limit\":1}").body())
        .contains("\"uncommitted_shards\":[0]", "\"shards\":[0]");
    try (ShardedConsumer consumer = client.joinConsumer(logName, ReadOptions.fromCheckpoint("indexer"), state, null)) {
      admin.unregisterConsumer(logName, "audit");
      TestCluster.waitUntil("the checkpoint is repeated",
          () -> consumer.checkpointAsync().handle((count, error) -> error == null).join());
      assertThat(getCheckpointOffset("indexer:0")).isGreaterThan(100);
    }
  }

  private HttpResponse<String> postJoin(String body) throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(HttpRequest.newBuilder(URI.create(httpUrl + "/logs/" + logName + "/consumers/indexer/join"))
          .header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void resumedInstanceGetsAnOpenedShardWhileEachLeaderLastsLessThanALease() throws Exception {
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("indexer").withShardCount(1));
    client.openConsumer(logName, "indexer:0").close();
    String state = "";
    boolean hasShard = false;
    for (int requestCount = 0; !hasShard; requestCount++) {
      assertThat(requestCount).isLessThan(40);
      if (requestCount % 3 == 0) {
        int leaderId = admin.getLogStatus(logName).leaderId();
        admin.transferLeadership(logName, leaderId % 3 + 1);
      }
      ShardedConsumer consumer = client.joinConsumer(logName, ReadOptions.fromCheckpoint("indexer"), state, null);
      consumer.poll(Duration.ofSeconds(1));
      hasShard = !consumer.listShards().isEmpty();
      state = consumer.suspend(Long.MAX_VALUE);
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void evictedProjectionPublishesItsOnlyStateWhenItStops(int shardCount) throws Exception {
    admin.updateSettings(logName, Map.of("snapshot-policy", "position"));
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("counter").withShardCount(shardCount));
    appendLargeRecords(1);
    var options =
        ProjectionOptions.of(logName, "counter", "counts").withEvictable(true).withSnapshotInterval(Duration.ofDays(1));
    var applying = new CompletableFuture<Boolean>();
    var cut = new CompletableFuture<Boolean>();
    Projection projection = new OffsetSum() {
      @Override
      public void applyRecord(LogRecord record) {
        applying.complete(true);
        cut.join();
      }
    };
    var plain = new ProjectionRunner(client, options, projection);
    var sharded = new ShardedProjectionRunner(client, options, shard -> projection);
    Runnable stop = shardCount == 0 ? plain::stop : sharded::stop;
    CompletableFuture<Void> run =
        CompletableFuture.runAsync(shardCount == 0 ? plain::run : sharded::run, task -> new Thread(task).start());
    try {
      TestCluster.waitUntil("the record", applying::isDone);
      admin.evictConsumer(logName, "counter", "test");
      assertThat(admin.trimLog(logName).floorOffset()).isOne();
    } finally {
      stop.run();
      cut.complete(true);
    }
    run.join();

    assertThat(listStoredOffsets()).containsExactly(1L);
  }

  private List<Long> listStoredOffsets() {
    return client.getSnapshots().listSnapshots(logName).stream()
        .filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED).map(SnapshotInfo::offset).toList();
  }

  private void appendLargeRecords(int recordCount) {
    try (AppendSession session = client.openSession(logName)) {
      IntStream.range(0, recordCount).forEach(index -> session.append(null, new byte[10_000]));
    }
  }

  private long getCheckpointOffset(String name) {
    return admin.listConsumers(logName).stream().filter(consumer -> consumer.name().equals(name)).findFirst()
        .orElseThrow().checkpointOffset();
  }

  @Test
  void refusesACheckpointOfAReadWithAnotherFilterThanTheConsumers() {
    appendRecords(client, logName);
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("exporter"));
    ReadOptions options = ReadOptions.fromCheckpoint("exporter").filter(RecordFilter.ALL.withKey(encode("key-7")));
    try (LogReader reader = client.openReader(logName, options)) {
      long nextOffset = reader.poll(TestCluster.TIMEOUT).nextOffset();
      assertThatThrownBy(
          () -> client.getAdmin(reader.getPositionToken()).checkpointConsumer(logName, "exporter", nextOffset))
          .hasMessageContaining("names no consumer");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "4, 0", "2, 2"})
  void movesShardsToAnotherInstanceAndBackWithUncheckpointedRecords(int partitionCount, int shardCount)
      throws Exception {
    String name = partitionCount == 0 ? logName : logName + "-partitioned";
    List<String> partitionNames = partitionCount == 0 ? List.of(name)
        : IntStream.range(0, partitionCount).mapToObj(index -> Partitions.formatName(name, index)).toList();
    if (partitionCount > 0) {
      admin.createPartitionedLog(name, partitionCount, Map.of());
    }
    admin.registerConsumer(name, ConsumerRegistration.fromFloor("indexer").withShardCount(shardCount));
    List<String> processed = new ArrayList<>();
    try (ShardedConsumer first = client.joinConsumer(name, "indexer")) {
      IntSupplier pollFirst = () -> {
        first.poll(POLL_TIMEOUT).forEach(record -> processed.add(first.getPartition() + "/" + record.offset()));
        first.checkpoint();
        return first.listShards().size();
      };
      TestCluster.waitUntil("all shards", () -> pollFirst.getAsInt() == 4);
      try (ShardedConsumer second = client.joinConsumer(name, "indexer")) {
        TestCluster.waitUntil("the handover", () -> pollFirst.getAsInt() == 2);
        partitionNames.forEach(partition -> appendRecords(client, partition));
        TestCluster.waitUntil("records for both",
            () -> pollFirst.getAsInt() == 2 && !processed.isEmpty() && !second.poll(POLL_TIMEOUT).isEmpty());
        assertThat(second.listShards()).doesNotContainAnyElementsOf(first.listShards());
      }
      TestCluster.waitUntil("all records",
          () -> pollFirst.getAsInt() == 4 && processed.size() >= RECORD_COUNT * partitionNames.size());
    }
    assertThat(processed).doesNotHaveDuplicates();
    admin.unregisterConsumer(name, "indexer");
    assertThat(admin.listConsumers(partitionNames.get(0))).isEmpty();
  }

  @Test
  void sharesTheKeyShardsOfOnePartitionThatIsJoinedByItsName() throws Exception {
    admin.createPartitionedLog(logName + "-partitioned", 2, Map.of());
    String name = Partitions.formatName(logName + "-partitioned", 1);
    admin.registerConsumer(name, ConsumerRegistration.fromFloor("indexer").withShardCount(2));
    appendRecords(client, name);
    List<Long> offsets = new ArrayList<>();
    try (ShardedConsumer consumer = client.joinConsumer(name, "indexer")) {
      TestCluster.waitUntil("all records", () -> {
        consumer.poll(POLL_TIMEOUT).forEach(record -> offsets.add(record.offset()));
        return offsets.size() >= RECORD_COUNT;
      });
      assertThat(consumer.getPartition()).isOne();
      consumer.checkpoint();
    }
    assertThat(offsets.stream().sorted().toList()).isEqualTo(listOffsets(offset -> true));
    assertThat(admin.listConsumers(name)).hasSize(2).allMatch(shard -> shard.checkpointOffset() == RECORD_COUNT);
  }

  @Test
  void completesARegistrationOnPartitionsOnlyWithTheSameFilter() {
    String name = logName + "-partitioned";
    admin.createPartitionedLog(name, 2, Map.of());
    var registration = new ConsumerRegistration("exporter", 0, false, "refunds", "");
    RecordFilter filter = RecordFilter.ALL.withKey(encode("key-7"));
    admin.registerConsumer(Partitions.formatName(name, 0), registration.withFilter(filter));

    assertThatThrownBy(() -> admin.registerConsumer(name, registration.withFilter(filter.withShard(0, 2))))
        .hasMessageContaining("for [key 'key-7']");
    admin.registerConsumer(name, registration.withFilter(filter));

    assertThat(admin.listConsumers(Partitions.formatName(name, 1))).extracting(ConsumerInfo::filter)
        .containsExactly(filter);
  }

  @Test
  void stopsAnInstanceThatOutlivesItsShardCount() throws Exception {
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("indexer").withShardCount(2));
    try (ShardedConsumer consumer = client.joinConsumer(logName, "indexer")) {
      TestCluster.waitUntil("all shards",
          () -> consumer.poll(POLL_TIMEOUT).isEmpty() && consumer.listShards().size() == 2);
      admin.unregisterConsumer(logName, "indexer");
      admin.registerConsumer(logName, ConsumerRegistration.fromFloor("indexer").withShardCount(4));
      appendRecords(client, logName);

      assertThatThrownBy(() -> TestCluster.waitUntil("a refusal", () -> {
        consumer.poll(POLL_TIMEOUT);
        consumer.checkpoint();
        return admin.listConsumers(logName).get(0).checkpointOffset() > 0;
      })).isInstanceOf(TidemarkException.class).hasMessageContaining("shard 0/4");
    }
    assertThat(admin.listConsumers(logName)).allMatch(shard -> shard.checkpointOffset() == 0);
  }

  @Test
  void restoresEachShardOfAProjectionFromItsOwnSnapshot() throws Exception {
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("counter").withShardCount(3));
    var options = ProjectionOptions.of(logName, "counter", "counts").withSnapshotInterval(Duration.ZERO);
    for (long endOffset : List.of((long) RECORD_COUNT, 2L * RECORD_COUNT)) {
      Map<Integer, OffsetSum> sums = new ConcurrentHashMap<>();
      var runner = new ShardedProjectionRunner(client, options, shard -> {
        OffsetSum sum = new OffsetSum();
        sums.put(shard, sum);
        return sum;
      });
      CompletableFuture<Void> run = CompletableFuture.runAsync(runner::run, task -> new Thread(task).start());
      appendRecords(client, logName);
      TestCluster.waitUntil("the cut", () -> run.isDone() || admin.trimLog(logName).floorOffset() == endOffset);
      runner.stop();
      run.join();
      assertThat(sums.values().stream().mapToLong(sum -> sum.value).sum())
          .isEqualTo(LongStream.range(0, endOffset).sum());
    }
  }

  private static class OffsetSum implements Projection {
    long value;

    @Override
    public void applyRecord(LogRecord record) {
      value += record.offset();
    }

    @Override
    public void writeSnapshot(OutputStream output) throws IOException {
      new DataOutputStream(output).writeLong(value);
    }

    @Override
    public void restoreSnapshot(long offset, InputStream input) throws IOException {
      value = new DataInputStream(input).readLong();
    }
  }

  private static void appendRecords(TidemarkClient writer, String name) {
    Random random = new Random(1);
    try (AppendSession session = writer.openSession(name)) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        byte[] value = new byte[500];
        random.nextBytes(value);
        session.append(NewRecord.of(encode("key-" + index % 50), Arrays.copyOf(value, 1000)).withHeader("type",
            encode("type-" + index % 3)));
      }
    }
  }

  /** Also checks that the replica has removed the other records. */
  private List<Long> readOffsets(ReadOptions options) {
    List<Long> offsets = new ArrayList<>();
    long receivedBytes = 0;
    try (LogReader reader = client.openReader(logName, options)) {
      while (!reader.isAtEnd()) {
        RecordBatch batch = reader.poll(TestCluster.TIMEOUT);
        batch.forEach(record -> offsets.add(record.offset()));
        receivedBytes += batch.getSizeBytes();
      }
    }
    assertThat(receivedBytes).isLessThan(1100L * (offsets.size() + 1));
    return offsets;
  }

  private static List<Long> listOffsets(LongPredicate isExpected) {
    return LongStream.range(0, RECORD_COUNT).filter(isExpected).boxed().toList();
  }

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
