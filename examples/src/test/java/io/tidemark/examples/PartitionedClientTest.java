package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendException;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PartitionBatch;
import io.tidemark.client.PartitionOffset;
import io.tidemark.client.PartitionTasks;
import io.tidemark.client.PartitionedReader;
import io.tidemark.client.PartitionedSession;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client's operations over all partitions of a log. */
@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class PartitionedClientTest {
  private static final int PARTITION_COUNT = 4;
  private static final Map<String, String> SETTINGS = Map.of("max-bytes", "16MiB");

  private final TestCluster cluster;

  PartitionedClientTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void keepsTheOrderOfEachPartitionWithSmallBuffers() {
    cluster.admin.createPartitionedLog("ordered", PARTITION_COUNT, SETTINGS);
    ClientOptions options =
        ClientOptions.builder().appendBufferBytes(64 << 10).batchBytes(16 << 10).readWindowBytes(1 << 10).build();
    Map<Integer, List<String>> expected = new TreeMap<>();
    try (TidemarkClient client = TidemarkClient.connect(cluster.bootstrap, options)) {
      PartitionedSession session = client.openPartitionedSession("ordered");
      Map<PartitionOffset, CompletableFuture<PartitionOffset>> results = new HashMap<>();
      for (int index = 0; index < 2000; index++) {
        byte[] key = encodeText("key-" + index);
        int partition = Partitions.computePartition(key, PARTITION_COUNT);
        List<String> keys = expected.computeIfAbsent(partition, unused -> new ArrayList<>());
        results.put(new PartitionOffset(partition, keys.size()), session.append(key, new byte[100]));
        keys.add("key-" + index);
        Arrays.fill(key, (byte) 0);
      }
      session.flush();

      results.forEach((position, result) -> assertThat(result).isCompletedWithValue(position));
      assertThat(readKeys(client.openPartitionedReader("ordered", ReadOptions.fromFloor()))).isEqualTo(expected);
    }
  }

  @Test
  void fencesANamedSessionOnEveryPartition() {
    cluster.admin.createPartitionedLog("named", PARTITION_COUNT, SETTINGS);
    PartitionedSession previous = cluster.client.openPartitionedSession("named", "outbox");
    previous.append(1, NewRecord.of(null, null)).join();

    try (PartitionedSession next = cluster.client.openPartitionedSession("named", "outbox")) {
      assertThat(List.of(next.isStored(0, null), next.isStored(1, null))).containsExactly(false, true);
    }
    previous.append(2, NewRecord.of(null, null));
    assertThatThrownBy(previous::close).isInstanceOfSatisfying(AppendException.class,
        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.SESSION_FENCED));
  }

  @Test
  void exactlyOneOfTwoConcurrentOpeningsHoldsANamedSession() {
    cluster.admin.createPartitionedLog("raced", PARTITION_COUNT, SETTINGS);
    try (TidemarkClient other = TidemarkClient.connect(cluster.bootstrap)) {
      for (int round = 0; round < 30; round++) {
        String name = "outbox-" + round;
        List<Optional<PartitionedSession>> sessions = PartitionTasks.runAll(2,
            index -> openUnlessFenced(index == 0 ? cluster.client : other, "raced", name));

        assertThat(sessions.stream().flatMap(Optional::stream).map(PartitionedClientTest::countWritablePartitions)
            .filter(count -> count > 0).toList()).containsExactly((long) PARTITION_COUNT);
      }
    }
  }

  private static Optional<PartitionedSession> openUnlessFenced(TidemarkClient client, String logName, String name) {
    try {
      return Optional.of(client.openPartitionedSession(logName, name));
    } catch (TidemarkException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.SESSION_FENCED);
      return Optional.empty();
    }
  }

  private static long countWritablePartitions(PartitionedSession session) {
    List<CompletableFuture<PartitionOffset>> appends = IntStream.range(0, PARTITION_COUNT)
        .mapToObj(number -> session.append(number, NewRecord.of(null, null))).toList();
    try {
      session.close();
    } catch (AppendException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.SESSION_FENCED);
    }
    return appends.stream().filter(append -> append.handle((offset, error) -> error == null).join()).count();
  }

  @Test
  void completesARegistrationAndCheckpointsEachPartition() {
    cluster.admin.createPartitionedLog("consumed", PARTITION_COUNT, SETTINGS);
    cluster.admin.registerConsumer("consumed:0", ConsumerRegistration.fromFloor("billing"));
    cluster.admin.registerConsumer("consumed", ConsumerRegistration.fromFloor("billing"));
    cluster.appendValues("consumed:3", List.of("a", "b"));

    try (PartitionedReader reader =
        cluster.client.openPartitionedConsumer("consumed", ReadOptions.fromCheckpoint("billing"))) {
      PartitionBatch batch = reader.poll(TestCluster.TIMEOUT).orElseThrow();
      reader.checkpoint(batch.partition(), batch.records().nextOffset());
    }
    assertThat(PartitionTasks.runAll(PARTITION_COUNT,
        partition -> cluster.admin.listConsumers("consumed:" + partition).get(0).checkpointOffset()))
        .containsExactly(0L, 0L, 0L, 2L);
    assertThatThrownBy(() -> cluster.admin.registerConsumer("consumed", ConsumerRegistration.fromFloor("billing")))
        .hasMessageContaining("already registered on every partition");
    cluster.admin.unregisterConsumer("consumed", "billing");
    cluster.admin.deleteLog("consumed");
    assertThat(cluster.admin.listLogs()).noneMatch(log -> log.name().startsWith("consumed"));
  }

  @Test
  void unregistersAConsumerForWhichADeletionWaits() {
    Response.LogLocation first = cluster.admin.createPartitionedLog("deleting", 3, SETTINGS);
    cluster.admin.registerConsumer("deleting:2", ConsumerRegistration.fromFloor("billing"));
    commitCommand(first, new PolicyCommand.MarkDeleted());
    assertThatCode(() -> cluster.admin.unregisterConsumer("deleting", "billing")).doesNotThrowAnyException();
  }

  @Test
  void refusesARegistrationThatOnePartitionHasWithOtherOptions() {
    cluster.admin.createPartitionedLog("mixed", 2, SETTINGS);
    ConsumerRegistration registration = ConsumerRegistration.fromFloor("billing");
    cluster.admin.registerConsumer("mixed:1", registration.withEvictable(true));

    assertThatThrownBy(() -> cluster.admin.registerConsumer("mixed", registration))
        .hasMessageContaining("on partition 'mixed:1' with evictable=true");
    assertThat(cluster.admin.listConsumers("mixed:0")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, 4", "2, 0", "0, 2"})
  void refusesARegistrationWithOtherShardsThanAnEvictedPartitionHas(int evictedCount, int shardCount) {
    String name = "resharded-" + evictedCount + "-" + shardCount;
    ConsumerRegistration registration = ConsumerRegistration.fromFloor("billing");
    cluster.admin.createPartitionedLog(name, 2, Map.of("max-bytes", "2MiB"));
    cluster.admin.registerConsumer(name + ":1", registration.withShardCount(evictedCount));
    cluster.admin.evictConsumer(name + ":1", "billing", "test");

    assertThatThrownBy(() -> cluster.admin.registerConsumer(name, registration.withShardCount(shardCount)))
        .hasMessageContaining("is evicted on partition");
    assertThat(cluster.admin.listConsumers(name + ":0")).isEmpty();
  }

  @Test
  void refusedRegistrationDeclaresNoConsumer() {
    cluster.admin.createPartitionedLog("undeclared", 2, Map.of("max-bytes", "2MiB", "snapshot-policy", "position"));
    ConsumerRegistration registration = ConsumerRegistration.fromFloor("billing");
    List.of("undeclared:0", "undeclared:1").forEach(name -> cluster.admin.registerConsumer(name, registration));
    assertThatThrownBy(() -> cluster.admin.registerConsumer("undeclared", registration))
        .hasMessageContaining("already registered on every partition");

    cluster.admin.unregisterConsumer("undeclared:1", "billing");
    cluster.appendValues("undeclared:1", List.of("a"));

    assertThat(cluster.admin.trimLog("undeclared:1").floorOffset()).isOne();
  }

  @Test
  void reportsAnExistingConsumerAfterItsFirstOffsetIsCut() {
    cluster.admin.createPartitionedLog("advanced", 2, Map.of("max-bytes", "16MiB", "snapshot-policy", "position"));
    ConsumerRegistration registration = ConsumerRegistration.fromOffset("billing", 0);
    cluster.admin.registerConsumer("advanced", registration);
    cluster.appendValues("advanced:1", List.of("a"));
    cluster.admin.checkpointConsumer("advanced:1", "billing", 1);
    assertThat(cluster.admin.trimLog("advanced:1").floorOffset()).isEqualTo(1);

    assertThatThrownBy(() -> cluster.admin.registerConsumer("advanced", registration))
        .hasMessageContaining("already registered on every partition");
  }

  @Test
  void changesNoSnapshotPolicyWhileOnePartitionHasASnapshot() {
    cluster.admin.createPartitionedLog("uncompacted", 2, SETTINGS);
    cluster.client.getSnapshots().publishSnapshot("uncompacted:1", 0, "search", new byte[1]);

    assertThatThrownBy(() -> cluster.admin.updateSettings("uncompacted", Map.of("snapshot-policy", "none")))
        .hasMessageContaining("'uncompacted:1' has a snapshot");
    assertThat(cluster.admin.getSettings("uncompacted").settings().toMap())
        .containsEntry("snapshot-policy", "required");
  }

  @Test
  void completesAnInterruptedChangeOfSettingsWithItsPositionToken() {
    Response.LogLocation first = cluster.admin.createPartitionedLog("interrupted", 2, SETTINGS);
    TidemarkAdmin conditional = cluster.client.getAdmin(cluster.admin.getPositionToken("interrupted"));
    Map<String, String> changes = Map.of("max-record-bytes", "10");
    commitCommand(first, new PolicyCommand.UpdateSettings(changes));

    assertThatThrownBy(() -> conditional.updateSettings("interrupted", Map.of("max-record-bytes", "20")))
        .hasMessageContaining("updated after the position token");
    conditional.updateSettings("interrupted", changes);

    assertThat(cluster.admin.getSettings("interrupted:1").settings().maxRecordBytes()).isEqualTo(10);
  }

  @Test
  void removalChangesNoPartitionUnlessItsPositionTokenIsCurrent() {
    cluster.admin.createPartitionedLog("removed", 2, SETTINGS);
    cluster.admin.registerConsumer("removed", ConsumerRegistration.fromFloor("billing"));
    PositionToken staleToken = cluster.admin.getPositionToken("removed", "billing");
    cluster.client.openConsumer("removed:0", "billing").close();
    assertThatThrownBy(() -> cluster.client.getAdmin(staleToken).unregisterConsumer("removed", "billing"))
        .hasMessageContaining("opened or registered again in partition 'removed:0'");
    assertThat(cluster.admin.listConsumers("removed:1")).hasSize(1);

    cluster.client.getAdmin(cluster.admin.getPositionToken("removed", "billing")).unregisterConsumer("removed",
        "billing");

    assertThat(List.of("removed:0", "removed:1")).allMatch(name -> cluster.admin.listConsumers(name).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void removalWithATokenOfPartitionZeroSparesARewindOfAnother(int shardCount) {
    String name = "rewound-" + shardCount;
    cluster.admin.createPartitionedLog(name, 2, SETTINGS);
    cluster.appendValues(name + ":1", List.of("payment"));
    cluster.admin.registerConsumer(name, ConsumerRegistration.fromEnd("billing").withShardCount(shardCount));
    TidemarkAdmin conditional = cluster.client.getAdmin(cluster.admin.getPositionToken(name + ":0", "billing"));
    cluster.admin.rewindConsumer(name + ":1", "billing", 0);

    assertThatThrownBy(() -> conditional.unregisterConsumer(name, "billing")).hasMessageContaining("was rewound");
    assertThat(List.of(name + ":0", name + ":1")).noneMatch(found -> cluster.admin.listConsumers(found).isEmpty());

    cluster.client.getAdmin(cluster.admin.getPositionToken(name, "billing")).unregisterConsumer(name, "billing");
    assertThat(List.of(name + ":0", name + ":1")).allMatch(found -> cluster.admin.listConsumers(found).isEmpty());
  }

  @Test
  void removalWithATokenOfTheWholeLogSparesAnOpeningButCompletesAnInterruption() {
    cluster.admin.createPartitionedLog("opened", 3, SETTINGS);
    cluster.admin.registerConsumer("opened", ConsumerRegistration.fromFloor("billing"));
    String staleToken = cluster.admin.getPositionToken("opened", "billing").toString();
    cluster.client.openConsumer("opened:1", "billing").close();

    assertThatThrownBy(
        () -> cluster.client.getAdmin(PositionToken.parse(staleToken)).unregisterConsumer("opened", "billing"))
        .hasMessageContaining("opened or registered again");

    PositionToken token = cluster.admin.getPositionToken("opened", "billing");
    cluster.admin.unregisterConsumer("opened:2", "billing");
    cluster.client.getAdmin(token).unregisterConsumer("opened", "billing");
    assertThat(List.of("opened:0", "opened:1")).allMatch(name -> cluster.admin.listConsumers(name).isEmpty());
  }

  @Test
  void removalWithATokenOfPartitionZeroSparesAnOpeningOfAnother() {
    cluster.admin.createPartitionedLog("unnoticed", 2, SETTINGS);
    cluster.admin.registerConsumer("unnoticed", ConsumerRegistration.fromFloor("billing"));
    TidemarkAdmin conditional = cluster.client.getAdmin(cluster.admin.getPositionToken("unnoticed:0", "billing"));
    cluster.client.openConsumer("unnoticed:1", "billing").close();

    assertThatThrownBy(() -> conditional.unregisterConsumer("unnoticed", "billing"))
        .hasMessageContaining("in partition 'unnoticed:1'");
    assertThat(List.of("unnoticed:0", "unnoticed:1")).noneMatch(name -> cluster.admin.listConsumers(name).isEmpty());
  }

  @Test
  void registrationUndoesEvictionsOnlyWithATokenThatNamesOne() {
    ConsumerRegistration registration = ConsumerRegistration.fromEnd("indexer");
    cluster.admin.createPartitionedLog("evicted", 2, SETTINGS);
    cluster.admin.registerConsumer("evicted", registration);
    List<PositionToken> earlierTokens =
        List.of(PositionToken.of(OptionalLong.empty(), 0), cluster.admin.getPositionToken("evicted", "indexer"));
    cluster.admin.evictConsumer("evicted:1", "indexer", "test");

    assertThat(earlierTokens).allSatisfy(
        token -> assertThatThrownBy(() -> cluster.client.getAdmin(token).registerConsumer("evicted", registration))
            .hasMessageStartingWith("consumer 'indexer' is evicted"));
    assertThat(cluster.admin.listConsumers("evicted:1").get(0).state()).isEqualTo(ConsumerInfo.State.EVICTED);

    cluster.client.getAdmin(cluster.admin.getPositionToken("evicted", "indexer")).registerConsumer("evicted",
        registration);
    assertThat(List.of("evicted:0", "evicted:1"))
        .allMatch(name -> cluster.admin.listConsumers(name).get(0).state() == ConsumerInfo.State.REGISTERED);
  }

  @Test
  void registrationSparesAnEvictionThatFollowedThatOfPartitionZeroAndTheToken() {
    TidemarkAdmin conditional = createConditionalAdmin("overtaken", List.of(0));
    cluster.admin.evictConsumer("overtaken:1", "billing", "test");

    assertThatThrownBy(() -> conditional.registerConsumer("overtaken", ConsumerRegistration.fromEnd("billing")))
        .hasMessageContaining("is evicted");
  }

  @Test
  void interruptedRegistrationCompletesWithItsToken() {
    TidemarkAdmin conditional = createConditionalAdmin("resumed", List.of(1, 2));
    cluster.admin.registerConsumer("resumed:2", ConsumerRegistration.fromEnd("billing"));
    List.of("resumed:0", "resumed:2").forEach(name -> cluster.client.openConsumer(name, "billing").close());

    conditional.registerConsumer("resumed", ConsumerRegistration.fromEnd("billing"));

    assertThat(cluster.admin.listConsumers("resumed:1").get(0).state()).isEqualTo(ConsumerInfo.State.REGISTERED);
  }

  @Test
  void repeatedRegistrationSparesASecondEviction() {
    TidemarkAdmin conditional = createConditionalAdmin("twice", List.of(1, 2));
    cluster.admin.registerConsumer("twice:2", ConsumerRegistration.fromEnd("billing"));
    cluster.admin.evictConsumer("twice:2", "billing", "test");

    assertThatThrownBy(() -> conditional.registerConsumer("twice", ConsumerRegistration.fromEnd("billing")))
        .hasMessageContaining("is evicted in partition 'twice:2'");
    assertThat(cluster.admin.listConsumers("twice:1").get(0).state()).isEqualTo(ConsumerInfo.State.EVICTED);
  }

  @Test
  void repeatedRegistrationSparesALaterEvictionInPartitionZero() {
    TidemarkAdmin conditional = createConditionalAdmin("delayed", List.of(1));
    conditional.registerConsumer("delayed", ConsumerRegistration.fromEnd("billing"));
    cluster.admin.evictConsumer("delayed:0", "billing", "test");

    assertThatThrownBy(() -> conditional.registerConsumer("delayed", ConsumerRegistration.fromEnd("billing")))
        .hasMessageContaining("is evicted in partition 'delayed:0'");
  }

  @Test
  void registrationWithATokenCompletesOneEvictedShardOfALaterPartition() {
    ConsumerRegistration registration = ConsumerRegistration.fromFloor("billing").withShardCount(2);
    cluster.admin.createPartitionedLog("shard", 2, SETTINGS);
    cluster.admin.registerConsumer("shard", registration);
    cluster.admin.evictConsumer("shard:1", "billing:1", "test");

    cluster.client.getAdmin(cluster.admin.getPositionToken("shard", "billing")).registerConsumer("shard", registration);

    assertThat(cluster.admin.listConsumers("shard:1")).hasSize(2)
        .allMatch(shard -> shard.state() == ConsumerInfo.State.REGISTERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedRemovalSparesALaterOpening(boolean hasDigests) {
    String name = "repeated-" + hasDigests;
    TidemarkAdmin conditional = createConditionalAdmin(name, hasDigests ? List.of(2) : List.of());
    cluster.admin.unregisterConsumer(name + ":2", "billing");
    cluster.client.openConsumer(name + ":1", "billing").close();

    assertThatThrownBy(() -> conditional.unregisterConsumer(name, "billing"))
        .hasMessageContaining("in partition '" + name + ":1'");
    assertThat(cluster.admin.listConsumers(name + ":1")).hasSize(1);
  }

  @Test
  void removalCompletesAfterAnEvictionAndWithoutPartitionZero() {
    TidemarkAdmin conditional = createConditionalAdmin("rest", List.of(2));
    cluster.admin.evictConsumer("rest:1", "billing", "test");
    cluster.admin.unregisterConsumer("rest:0", "billing");

    conditional.unregisterConsumer("rest", "billing");

    assertThat(List.of("rest:1", "rest:2")).allMatch(name -> cluster.admin.listConsumers(name).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"AAAAA", "AAAAAAA", "AAAAAAAAA"})
  void refusesATokenWithIncompleteDigests(String digests) {
    assertThatThrownBy(() -> PositionToken.parse("1-0000000000000001-1-0-p" + digests))
        .hasMessageContaining("is not a position token");
  }

  /** Creates a log of three partitions with the consumer {@code billing}, and takes the token of the whole log. */
  private TidemarkAdmin createConditionalAdmin(String name, List<Integer> evictedPartitions) {
    cluster.admin.createPartitionedLog(name, 3, SETTINGS);
    cluster.admin.registerConsumer(name, ConsumerRegistration.fromFloor("billing"));
    evictedPartitions.forEach(index -> cluster.admin.evictConsumer(name + ":" + index, "billing", "test"));
    return cluster.client.getAdmin(PositionToken.parse(cluster.admin.getPositionToken(name, "billing").toString()));
  }

  @Test
  void readNamesThePartitionOfAMisplacedToken() {
    cluster.admin.createPartitionedLog("misplaced", 2, SETTINGS);
    ReadOptions options = ReadOptions.fromFloor().positionToken(cluster.admin.getPositionToken("misplaced"));

    assertThatThrownBy(() -> cluster.client.openPartitionedReader("misplaced", options))
        .hasMessageContaining("token is that of partition 'misplaced:0'");
  }

  @Test
  void refusesMoreShardsThanInstancesCanShare() {
    cluster.admin.createPartitionedLog("oversharded", 17, Map.of("max-bytes", "2MiB"));

    assertThatThrownBy(() -> cluster.admin.registerConsumer("oversharded",
        ConsumerRegistration.fromFloor("billing").withShardCount(1024))).hasMessageContaining("use at most 963");
    cluster.admin.deleteLog("oversharded");
  }

  private static void commitCommand(Response.LogLocation partition, Command command) {
    try (Network network = NettyNetwork.create("partition", 1);
        AsyncClient client = new AsyncClient(network, network.getEventLoops().get(0),
            List.of(partition.replicas().get(0).address()), ClientOptions.DEFAULTS, new SplittableRandom())) {
      client.commitCommand(partition, command, TestCluster.TIMEOUT).join();
    }
  }

  @Test
  void changesTheSettingsOfAllPartitions() {
    cluster.admin.createPartitionedLog("configured", PARTITION_COUNT, SETTINGS);
    cluster.admin.updateSettings("configured", Map.of("max-record-bytes", "10"));

    assertThat(cluster.admin.getSettings("configured:3").settings().maxRecordBytes()).isEqualTo(10);
    assertThatThrownBy(() -> cluster.admin.updateSettings("configured:3", SETTINGS))
        .hasMessageContaining("has the settings of its log");
    assertThatThrownBy(() -> cluster.client.openSession("configured")).hasMessageContaining("has 4 partition(s)");
  }

  private static Map<Integer, List<String>> readKeys(PartitionedReader reader) {
    Map<Integer, List<String>> keys = new TreeMap<>();
    while (!reader.isAtEnd()) {
      PartitionBatch batch = reader.poll(TestCluster.TIMEOUT).orElseThrow();
      batch.records().forEach(record -> keys.computeIfAbsent(batch.partition(), unused -> new ArrayList<>())
          .add(new String(record.key(), StandardCharsets.UTF_8)));
    }
    return keys;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
