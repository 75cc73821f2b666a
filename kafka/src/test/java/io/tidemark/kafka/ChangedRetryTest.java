package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createProduce;
import static io.tidemark.kafka.Requests.getPartition;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.metrics.KafkaRefusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries that differ from their first attempt: kafkajs moves records to other partitions, and Sarama regroups. */
@ExtendWith(SharedCluster.class)
class ChangedRetryTest {
  private static final int SARAMA_VERSION = 3;

  private TestCluster cluster;
  private WireClient client;
  private long producerId;

  @BeforeEach
  void connect(TestCluster sharedCluster) {
    cluster = sharedCluster;
    client = cluster.connectTo(1);
    producerId = allocateProducerId(client);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void refusesAKeylessRecordInAnotherPartitionUntilTheRotationReturns() throws IOException {
    String topic = createTopic("rotated");
    storeRecord(topic, 0, 0, "a");
    reconnect();

    assertThat(sendRecord(topic, 1, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(sendRecord(topic, 2, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    storeRecord(topic, 0, 0, "a");
    storeRecord(topic, 1, 0, "b");
    assertThat(listEndOffsets(topic)).containsExactly(1L, 1L, 0L);
  }

  @Test
  void refusesAKeylessRecordInAnotherPartitionAfterTheProducerHasExpired() throws IOException {
    String topic = createTopic("forgotten");
    storeRecord(topic, 0, 0, "a");
    try (WireClient other = cluster.connectTo(1)) {
      Requests.identifyAsJavaClient(other);
      for (long firstId = 1L << 50; firstId < (1L << 50) + 4096; firstId += 256) {
        for (int index = 0; index < 256; index++) {
          other.send(createProduce(topic, createBatch(firstId + index, 0, 0, "other")));
        }
        IntStream.range(0, 256).forEach(_ -> other.receive());
      }
    }
    reconnect();

    assertThat(sendRecord(topic, 1, 0, "a")).isNotEqualTo(Errors.NONE);
    assertThat(listEndOffsets(topic)).containsExactly(4097L, 0L, 0L);
  }

  @Test
  void refusesARetryThatFollowsATimeoutOnTheSameConnection() {
    String topic = createTopic("overlapped");
    storeRecord(topic, 2, 0, "first");
    client.sendTogether(createRequest(topic, 0, 0, "a"), createRequest(topic, 1, 0, "a"));
    client.receive();

    assertThat(getPartition(client.<ProduceResponseData>receive()).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(cluster.getEndOffset(topic + ":1")).isZero();
  }

  @Test
  void takesNoRequestAsAcknowledgedThatHasWaitedBehindAnother() throws IOException {
    String topic = createTopic("abandoned");
    storeRecord(topic, 2, 0, "first");
    try (WireClient other = cluster.connectTo(1)) {
      repeatUntil(() -> getPartition(other.<ProduceResponseData>call(createRequest(topic, 0, 0, "a"))),
          response -> response.errorCode() == 0);
    }
    client.sendTogether(createRequest(topic, 0, 0, "a"), createRequest(topic, 0, 0, "a"));
    client.receive();
    client.receive();

    assertThat(sendRecord(topic, 1, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesARetryOnAnEarlierConnection() throws IOException {
    String topic = createTopic("returned");
    storeRecord(topic, 1, 0, "first");
    WireClient earlier = client;
    client = cluster.connectTo(1);
    storeRecord(topic, 1, 1, "second");
    storeRecord(topic, 0, 0, "a");
    client.close();
    client = earlier;

    assertThat(sendRecord(topic, 1, 2, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesARetryThatAddsAKeylessRecordToAStoredBatch() throws IOException {
    String topic = createTopic("mixed");
    var keyed = new SimpleRecord(Utils.utf8("key"), Utils.utf8("a"));
    Function<SimpleRecord[], Errors> send = records -> Errors.forCode(Requests.produceBatch(client, topic,
        MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, (short) 0, 0, records)).errorCode());
    repeatUntil(() -> send.apply(new SimpleRecord[]{keyed}), Errors.NONE::equals);
    reconnect();

    assertThat(send.apply(new SimpleRecord[]{keyed, new SimpleRecord(Utils.utf8("b"))}))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void storesEqualRecordsOnceTheSequenceShowsThatTheEarlierOneWasAcknowledged() throws IOException {
    String topic = createTopic("repeated");
    storeRecord(topic, 0, 0, "a");
    reconnect();

    storeRecord(topic, 0, 1, "a");
    storeRecord(topic, 1, 0, "a");
    assertThat(listEndOffsets(topic)).containsExactly(2L, 1L, 0L);
  }

  @Test
  void refusesARetryAfterAResponseThatArrivedTooLate() {
    String topic = createTopic("late");
    assertThat(sendRecordAt(10_000, topic, 0, 0, "a")).isEqualTo(Errors.NONE);

    assertThat(sendRecordAt(12_300, topic, 1, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(listLedPartitions(topic)).containsExactly(0);
    assertThat(sendRecordAt(12_600, topic, 0, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(listLedPartitions(topic)).containsExactly(0, 1, 2);
    assertThat(listEndOffsets(topic)).containsExactly(1L, 0L, 0L);
  }

  /** The shortest default backoff follows a request timeout of 1 ms. */
  @Test
  void refusesARetryAfterAShortRequestTimeout() {
    String topic = createTopic("short-timeout");
    assertThat(sendRecordAt(10_000, topic, 0, 0, "a")).isEqualTo(Errors.NONE);

    assertThat(sendRecordAt(10_241, topic, 1, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(listEndOffsets(topic)).containsExactly(1L, 0L, 0L);
  }

  /** A known issue: with both a short timeout and a short initialRetryTime, a retry equals a prompt new send. */
  @Test
  void expectedToFailRefusesARetryAfterAShortBackoff() {
    String topic = createTopic("short-backoff");
    assertThat(sendRecordAt(10_000, topic, 0, 0, "a")).isEqualTo(Errors.NONE);

    assertThat(sendRecordAt(10_150, topic, 1, 0, "a")).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesARetryWhoseFirstAttemptWasCut() throws IOException {
    String topic = createTopic("trimmed");
    assertThat(sendRecordAt(10_000, topic, 1, 0, "a")).isEqualTo(Errors.NONE);
    cluster.trimLog(topic + ":1", 1);
    reconnect();

    assertThat(sendRecordAt(20_000, topic, 2, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    var regrouped = createRequest(topic, 1, Requests.createBatchAt(20_100, producerId, 0, 0, "a", "b"));
    assertThat(getPartition(client.<ProduceResponseData>call(regrouped)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(sendRecordAt(20_300, topic, 1, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(listEndOffsets(topic)).containsExactly(0L, 1L, 0L);
  }

  @Test
  void refusesARetryWhoseFirstBatchHasALaterEventTime() {
    String topic = createTopic("dated");
    assertThat(sendRecordPair(topic, 1, 10, 2, 11)).isEqualTo(Errors.NONE);

    assertThat(sendRecordPair(topic, 2, 10, 0, 11)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(listEndOffsets(topic)).containsExactly(0L, 1L, 1L);
  }

  @Test
  void refusesARetryWithOneEventTimeThatIsAheadOfTheFirstAttempt() {
    String topic = createTopic("ahead");
    assertThat(sendRecordPair(topic, 1, 10_000, 2, 10_200)).isEqualTo(Errors.NONE);

    assertThat(sendRecordPair(topic, 2, 13_000, 0, 10_200)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(listEndOffsets(topic)).containsExactly(0L, 1L, 1L);
  }

  @Test
  void refusesARetryThatContinuesAfterACutBatchWithAFutureEventTime() throws IOException {
    String topic = createTopic("scheduled");
    assertThat(sendRecordAt(15_000, topic, 1, 0, "scheduled")).isEqualTo(Errors.NONE);
    assertThat(sendRecordAt(10_000, topic, 0, 0, "a")).isEqualTo(Errors.NONE);
    cluster.trimLog(topic + ":1", 1);
    reconnect();

    assertThat(sendRecordAt(20_000, topic, 1, 1, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesARetryWhoseCutAttemptHasAnEarlierEventTimeThanAnotherSend() throws IOException {
    String topic = createTopic("unordered");
    assertThat(sendRecordAt(15_000, topic, 1, 0, "other")).isEqualTo(Errors.NONE);
    assertThat(sendRecordAt(10_000, topic, 0, 0, "a")).isEqualTo(Errors.NONE);
    cluster.trimLog(topic + ":0", 1);
    reconnect();
    var regrouped = createRequest(topic, 2, Requests.createBatchAt(10_000, producerId, 0, 0, "a", "b"));
    client.call(regrouped);
    listLedPartitions(topic);

    assertThat(getPartition(client.<ProduceResponseData>call(regrouped)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  /** With a client's clock far behind, only the order of the appends reveals the event time. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "86400000, false", "86400000, true"})
  void refusesARegroupedRetryOfACutAttemptAfterASendWithAFutureEventTime(long clockLagMillis, boolean isOtherCut)
      throws IOException {
    String topic = createTopic("cut-after-scheduled-" + clockLagMillis + "-" + isOtherCut);
    long sendTime = System.currentTimeMillis() - clockLagMillis;
    assertThat(sendRecordAt(sendTime + 3_600_000, topic, 1, 0, "scheduled")).isEqualTo(Errors.NONE);
    long appendTime = System.currentTimeMillis();
    repeatUntil(System::currentTimeMillis, now -> now > appendTime + 10);
    assertThat(sendRecordAt(sendTime, topic, 0, 0, "a")).isEqualTo(Errors.NONE);
    cluster.trimLog(topic + ":0", 1);
    if (isOtherCut) {
      cluster.trimLog(topic + ":1", 1);
    }
    reconnect();

    var regrouped = createRequest(topic, 1, Requests.createBatchAt(sendTime + 3_601_000, producerId, 0, 1, "a", "b"));

    assertThat(getPartition(client.<ProduceResponseData>call(regrouped)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(sendRecordAt(sendTime + 3_602_000, topic, 0, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(listEndOffsets(topic)).containsExactly(1L, 1L, 0L);
    cluster.getAdmin().deleteLog(topic);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void storesANewSendAtOnceIfALaterSendFollowsTheCutOne(long clockOffsetMillis) throws IOException {
    String topic = createTopic("cut-before-other" + clockOffsetMillis);
    long sendTime = System.currentTimeMillis() + clockOffsetMillis;
    assertThat(sendRecordAt(sendTime, topic, 0, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(sendRecordAt(sendTime + 5, topic, 1, 0, "b")).isEqualTo(Errors.NONE);
    cluster.trimLog(topic + ":0", 1);
    reconnect();

    assertThat(sendRecordAt(sendTime + 1_000, topic, 2, 0, "c")).isEqualTo(Errors.NONE);
    cluster.getAdmin().deleteLog(topic);
  }

  /** A known issue: the first assignment returns only after a rotation, which takes one retry per partition. */
  @Test
  void expectedToFailAcceptsAnEarlyRetryOfAPartlyStoredSend() throws IOException {
    String topic = "partly-stored";
    cluster.getAdmin().createPartitionedLog(topic, 7, Map.of("max-bytes", "16MiB"));
    // Record b, for partition 1, has failed.
    storeRecord(topic, 0, 0, "a");
    reconnect();

    for (int counter = 2; counter < 14; counter += 2) {
      assertThat(sendRecordPair(topic, counter % 7, Long.MAX_VALUE, (counter + 1) % 7, Long.MAX_VALUE))
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
    assertThat(sendRecordPair(topic, 0, Long.MAX_VALUE, 1, Long.MAX_VALUE)).isEqualTo(Errors.NONE);
    cluster.getAdmin().deleteLog(topic);
  }

  @Test
  void settlesAllCutBatchesOfASendByOneSequence() throws IOException {
    String topic = createTopic("expired");
    for (int index = 0; index < 3; index++) {
      assertThat(sendRecordAt(10_000, topic, index, 0, "old-" + index)).isEqualTo(Errors.NONE);
      cluster.trimLog(topic + ":" + index, 1);
    }
    reconnect();

    assertThat(sendRecordAt(20_000, topic, 0, 1, "new")).isEqualTo(Errors.NONE);
  }

  @Test
  void probesOnlyTheLatestOfManyEqualRecords() throws IOException {
    String topic = createTopic("probed");
    for (int index = 0; index < 3; index++) {
      assertThat(sendRecordAt(10_000 + index, topic, index, 0, "a")).isEqualTo(Errors.NONE);
    }
    reconnect();

    assertThat(sendRecordAt(20_000, topic, 0, 1, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(listLedPartitions(topic)).containsExactly(2);
    assertThat(sendRecordAt(20_300, topic, 2, 1, "a")).isEqualTo(Errors.NONE);
    assertThat(listEndOffsets(topic)).containsExactly(1L, 1L, 2L);
  }

  @Test
  void storesAnEqualRecordWhosePartitionDoesNotChange() {
    String topic = createTopic("fixed");
    assertThat(sendRecordAt(10_000, topic, 0, 0, "a")).isEqualTo(Errors.NONE);

    assertThat(IntStream.range(0, 3).mapToObj(attempt -> sendRecordAt(20_000 + attempt, topic, 1, 0, "a")))
        .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NOT_LEADER_OR_FOLLOWER, Errors.NONE);
  }

  @Test
  void fencesAnAttemptThatArrivesAfterItsRetryOnAnotherConnection() throws IOException {
    String topic = createTopic("fenced");
    assertThat(sendRecordAt(10_000, topic, 2, 0, "first")).isEqualTo(Errors.NONE);
    WireClient earlier = client;
    client = cluster.connectTo(1);
    assertThat(sendRecordAt(12_400, topic, 1, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(sendRecordAt(12_500, topic, 1, 1, "b")).isEqualTo(Errors.NONE);
    client.close();
    client = earlier;

    assertThat(sendRecordAt(10_100, topic, 0, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(listEndOffsets(topic)).containsExactly(0L, 2L, 1L);
  }

  @Test
  void storesAnOlderRecordOnceItsClientHasAskedForMetadata() throws IOException {
    String topic = createTopic("older");
    assertThat(sendRecordAt(20_000, topic, 0, 0, "a")).isEqualTo(Errors.NONE);
    reconnect();

    assertThat(sendRecordAt(10_000, topic, 1, 0, "b")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    listLedPartitions(topic);
    assertThat(sendRecordAt(10_000, topic, 2, 0, "b")).isEqualTo(Errors.NONE);
  }

  @Test
  void storesOnlyTheNewRecordsOfARegroupedRetry() {
    String log = cluster.createLog(0);
    assertThat(sendAsSarama(log, 0, "a", "b")).isEqualTo(Errors.NONE);
    assertThat(sendAsSarama(log, 2, "c")).isEqualTo(Errors.NONE);

    assertThat(sendAsSarama(log, 0, "a")).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(sendAsSarama(log, 1, "b", "other", "d")).isEqualTo(Errors.INVALID_RECORD);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(sendAsSarama(log, 1, "b", "c", "d", "e")).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
      assertThat(sendAsSarama(log, 6, "g")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }
    assertThat(sendAsSarama(log, 5, "f")).isEqualTo(Errors.NONE);

    List<String> values = new ArrayList<>();
    while (values.size() < cluster.getEndOffset(log)) {
      ((MemoryRecords) Requests.fetchRecords(client, log, values.size()).records()).records()
          .forEach(record -> values.add(Utils.utf8(record.value())));
    }
    assertThat(values).containsExactly("a", "b", "c", "d", "e", "f");
  }

  @ParameterizedTest
  @CsvSource({"'', 5", "'', 7", "sarama, 8"})
  void completesARegroupedRetryWithoutKeysWhicheverClientSendsIt(String softwareName, int version) throws IOException {
    String topic = createTopic("regrouped-" + version);
    for (List<String> values : List.of(List.of("a", "b"), List.of("a", "b", "c"))) {
      reconnect();
      if (!softwareName.isEmpty()) {
        Requests.identifyClient(client, softwareName);
      }
      ProduceResponseData response =
          client.call(createRequest(topic, 1, createBatch(producerId, 0, 0, values.toArray(String[]::new))), version);
      assertThat(Errors.forCode(getPartition(response).errorCode()))
          .isEqualTo(values.size() == 2 ? Errors.NONE : Errors.DUPLICATE_SEQUENCE_NUMBER);
    }
    assertThat(listEndOffsets(topic)).containsExactly(0L, 3L, 0L);
  }

  @Test
  void takesNoRetryForRegroupedIfItsStoredRecordIsInAnotherPartitionToo() throws IOException {
    String topic = createTopic("extended-and-moved");
    storeRecord(topic, 1, 0, "a");
    reconnect();
    ProduceRequestData request = createRequest(topic, 1, createBatch(producerId, 0, 0, "a", "b"));
    var topicData = request.topicData().iterator().next();
    topicData.setPartitionData(List.of(topicData.partitionData().getFirst(),
        new ProduceRequestData.PartitionProduceData().setIndex(2).setRecords(createBatch(producerId, 0, 0, "a"))));

    assertThat(getPartition(client.<ProduceResponseData>call(request)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(listEndOffsets(topic)).containsExactly(0L, 1L, 0L);
  }

  /** A known issue: Sarama stays failed after a record that it has given up, and its error is that of an outage. */
  @Test
  void countsTheGapsOfSaramaAsRefusals() {
    String log = cluster.createLog(0);
    assertThat(sendAsSarama(log, 0, "a")).isEqualTo(Errors.NONE);
    long refusalCount = cluster.countRefusals(KafkaRefusal.PRODUCE);

    assertThat(sendAsSarama(log, 2, "c")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.countRefusals(KafkaRefusal.PRODUCE)).isGreaterThan(refusalCount);
  }

  @Test
  void confirmsNoBatchOfSaramaByItsSequenceAlone() {
    String log = cluster.createLog(0);
    for (int sequence = 0; sequence < 10; sequence++) {
      assertThat(sendAsSarama(log, sequence, "value-" + sequence)).isEqualTo(Errors.NONE);
    }

    assertThat(sendAsSarama(log, 0, "marker", "new")).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendAsSarama(log, 10, "next")).isEqualTo(Errors.NONE);
  }

  @Test
  void storesTheRecordsThatARetryOfSaramaAddsToACutBatch() {
    String log = cluster.createLog(0);
    assertThat(sendAsSarama(log, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(sendAsSarama(log, 1, "b", "c")).isEqualTo(Errors.NONE);
    cluster.trimLog(log, 3);

    assertThat(sendAsSarama(log, 1, "b", "other", "d")).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendAsSarama(log, 1, "b", "c", "d")).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(sendAsSarama(log, 4, "e")).isEqualTo(Errors.NONE);
    assertThat(cluster.getEndOffset(log)).isEqualTo(5);
  }

  /** A known issue: only a hash of the whole batch outlasts the cut, and Sarama's sequences prove nothing. */
  @Test
  void expectedToFailAcceptsARetryOfSaramaThatDividesACutBatch() {
    String log = cluster.createLog(0);
    assertThat(sendAsSarama(log, 0, "a", "b")).isEqualTo(Errors.NONE);
    cluster.trimLog(log, 2);

    assertThat(sendAsSarama(log, 0, "a")).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendAsSarama(log, 1, "b", "c")).isEqualTo(Errors.INVALID_RECORD);
  }

  private String createTopic(String name) {
    cluster.getAdmin().createPartitionedLog(name, 3, Map.of("max-bytes", "16MiB"));
    repeatUntil(() -> listLedPartitions(name), indexes -> indexes.size() == 3);
    return name;
  }

  private void reconnect() throws IOException {
    client.close();
    client = cluster.connectTo(1);
  }

  private List<Long> listEndOffsets(String topic) {
    return IntStream.range(0, 3).mapToObj(index -> cluster.getEndOffset(topic + ":" + index)).toList();
  }

  private ProduceRequestData createRequest(String topic, int partitionIndex, int sequence, String value) {
    return createRequest(topic, partitionIndex, createBatch(producerId, 0, sequence, value));
  }

  private static ProduceRequestData createRequest(String topic, int partitionIndex, MemoryRecords batch) {
    ProduceRequestData request = createProduce(topic, batch);
    request.topicData().iterator().next().partitionData().getFirst().setIndex(partitionIndex);
    return request;
  }

  private Errors sendRecord(String topic, int partitionIndex, int sequence, String value) {
    ProduceResponseData response = client.call(createRequest(topic, partitionIndex, sequence, value));
    return Errors.forCode(getPartition(response).errorCode());
  }

  private Errors sendRecordAt(long timestamp, String topic, int partitionIndex, int sequence, String value) {
    ProduceResponseData response = client
        .call(createRequest(topic, partitionIndex, Requests.createBatchAt(timestamp, producerId, 0, sequence, value)));
    return Errors.forCode(getPartition(response).errorCode());
  }

  /** Sends two records with event times, in the order of their partitions. */
  private Errors sendRecordPair(String topic, int firstIndex, long firstTimestamp, int secondIndex,
      long secondTimestamp) {
    ProduceRequestData request =
        createRequest(topic, firstIndex, Requests.createBatchAt(firstTimestamp, producerId, 0, 0, "a"));
    var topicData = request.topicData().iterator().next();
    var first = topicData.partitionData().getFirst();
    var second = new ProduceRequestData.PartitionProduceData().setIndex(secondIndex)
        .setRecords(Requests.createBatchAt(secondTimestamp, producerId, 0, 0, "b"));
    topicData.setPartitionData(secondIndex < firstIndex ? List.of(second, first) : List.of(first, second));
    return Errors.forCode(getPartition(client.<ProduceResponseData>call(request)).errorCode());
  }

  private List<Integer> listLedPartitions(String topic) {
    MetadataResponseData response = client.call(
        new MetadataRequestData().setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic))));
    return response.topics().find(topic).partitions().stream().filter(partition -> partition.leaderId() >= 0)
        .map(MetadataResponseData.MetadataResponsePartition::partitionIndex).toList();
  }

  private void storeRecord(String topic, int partitionIndex, int sequence, String value) {
    repeatUntil(() -> sendRecord(topic, partitionIndex, sequence, value), Errors.NONE::equals);
  }

  private Errors sendAsSarama(String log, int sequence, String... values) {
    ProduceResponseData response =
        client.call(createProduce(log, createBatch(producerId, 0, sequence, values)), SARAMA_VERSION);
    return Errors.forCode(getPartition(response).errorCode());
  }
}
