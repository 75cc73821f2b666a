package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createBatchAt;
import static io.tidemark.kafka.Requests.createProduce;
import static io.tidemark.kafka.Requests.getPartition;
import static io.tidemark.kafka.Requests.produceBatch;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.server.metrics.KafkaRefusal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class ProduceTest {
  private static final int MAX_PRODUCER_COUNT = 4096;

  private TestCluster cluster;
  private String log;
  private WireClient client;
  private long producerId;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(0);
    client = cluster.connectTo(1);
    producerId = allocateProducerId(client);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void storesAndAnswersPipelinedBatchesInOrder() {
    int batchCount = 300;
    for (int sequence = 0; sequence < batchCount; sequence++) {
      client.send(createProduce(log, createBatch(producerId, 0, sequence, "value")));
    }
    for (long offset = 0; offset < batchCount; offset++) {
      assertThat(getPartition(client.<ProduceResponseData>receive()).baseOffset()).isEqualTo(offset);
    }
  }

  @Test
  void answersAReencodedRetryWithTheOriginalOffset() {
    for (int attempt = 0; attempt < 2; attempt++) {
      for (int batch = 0; batch < 5; batch++) {
        assertThat(produceBatch(client, log, createBatch(producerId, 0, 2 * batch, "a" + batch, "b")).baseOffset())
            .isEqualTo(2 * batch);
      }
    }
    assertThat(cluster.getEndOffset(log)).isEqualTo(10);
  }

  @Test
  void refusesASequenceThatIsReusedForOtherRecords() {
    expectError(createBatch(producerId, 0, 0, "first"), Errors.NONE, null);
    expectError(createBatch(producerId, 0, 0, "other"), Errors.INVALID_RECORD, "reused sequence 0");
    assertThat(cluster.getEndOffset(log)).isEqualTo(1);
  }

  @Test
  void answersASequenceGapWithARetriableError() {
    expectError(createBatch(producerId, 0, 1, "b"), Errors.NOT_ENOUGH_REPLICAS, "must continue at sequence 0");
    expectError(createBatch(producerId, 0, 0, "a"), Errors.NONE, null);
    expectError(createBatch(producerId, 0, 2, "c"), Errors.NOT_ENOUGH_REPLICAS, "must continue at sequence 1");
    assertThat(cluster.getEndOffset(log)).isEqualTo(1);
  }

  @Test
  void fencesANewEpochThatMayRepeatStoredRecords() throws IOException {
    expectError(createBatchAt(10, producerId, 0, 0, "a", "b"), Errors.NONE, null);
    reconnect();
    expectError(createBatchAt(10, producerId, 1, 0, "a", "b"), Errors.PRODUCER_FENCED, "Create a new producer");
    expectError(createBatchAt(10, producerId, 2, 0, "b", "c"), Errors.PRODUCER_FENCED, "Create a new producer");
    assertThat(cluster.getEndOffset(log)).isEqualTo(2);
  }

  @Test
  void acceptsANewEpochOfStreamsWhichRepeatsItsRecordsOnPurpose() throws IOException {
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.NONE, null);
    reconnect();
    client.setClientId("copier-1234-StreamThread-1-producer");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(produceBatch(client, log, createBatchAt(10, producerId, 1, 0, "a")).baseOffset()).isEqualTo(1);
    }
    expectError(createBatchAt(10, producerId, 0, 1, "b"), Errors.UNKNOWN_SERVER_ERROR, "Create a new producer");
    assertThat(cluster.getEndOffset(log)).isEqualTo(2);
  }

  @Test
  void acceptsANewEpochWithNewerRecordsAndFencesThePreviousOne() throws IOException {
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.NONE, null);
    reconnect();
    expectError(createBatchAt(12, producerId, 1, 1, "c"), Errors.NOT_ENOUGH_REPLICAS, "must continue at sequence 0");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(produceBatch(client, log, createBatchAt(11, producerId, 1, 0, "b")).baseOffset()).isEqualTo(1);
    }
    expectError(createBatchAt(11, producerId, 0, 1, "b"), Errors.PRODUCER_FENCED, "epoch");
    assertThat(cluster.getEndOffset(log)).isEqualTo(2);
  }

  @Test
  void acceptsANewEpochOnTheConnectionThatAcknowledgedAllBatches() throws IOException {
    reconnect();
    Requests.identifyAsJavaClient(client);
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.NONE, null);
    expectError(createBatchAt(10, producerId, 0, 1, "x".repeat(2 << 20)), Errors.MESSAGE_TOO_LARGE, null);
    expectError(createBatchAt(10, producerId, 1, 0, "a"), Errors.NONE, null);
    assertThat(cluster.getEndOffset(log)).isEqualTo(2);

    log = cluster.createLog(0);
    expectError(createBatchAt(10, producerId, 1, 0, "a"), Errors.NONE, null);
  }

  @Test
  void fencesANewEpochThatRepeatsRecordsOnTheSameConnection() {
    for (int sequence = 0; sequence < 3; sequence++) {
      expectError(createBatchAt(10 + sequence, producerId, 0, sequence, "a"), Errors.NONE, null);
    }
    for (long timestamp : List.of(11L, 12L, 12L)) {
      expectError(createBatchAt(timestamp, producerId, 1, 0, "a"), Errors.PRODUCER_FENCED, "Create a new producer");
    }
    expectError(createBatchAt(13, producerId, 0, 3, "x".repeat(2 << 20)), Errors.MESSAGE_TOO_LARGE, null);
    expectError(createBatchAt(12, producerId, 1, 0, "a"), Errors.PRODUCER_FENCED, "Create a new producer");
    assertThat(cluster.getEndOffset(log)).isEqualTo(3);
  }

  @Test
  void fencesANewEpochThatMayRepeatABatchOfAnotherConnection() throws IOException {
    expectError(createBatchAt(100, producerId, 0, 0, "a"), Errors.NONE, null);
    reconnect();
    expectError(createBatchAt(50, producerId, 0, 1, "b"), Errors.NONE, null);
    expectError(createBatchAt(100, producerId, 0, 2, "c"), Errors.NONE, null);
    expectError(createBatchAt(100, producerId, 1, 0, "a"), Errors.PRODUCER_FENCED, "Create a new producer");

    expectError(createBatchAt(101, producerId, 0, 3, "d"), Errors.NONE, null);
    expectError(createBatchAt(101, producerId, 1, 0, "e"), Errors.NONE, null);
    assertThat(cluster.getEndOffset(log)).isEqualTo(5);
  }

  @Test
  void acceptsANewEpochOfKafkaClientsWithoutARefusalInThisLog() throws IOException {
    reconnect();
    Requests.identifyAsJavaClient(client);
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.NONE, null);
    expectError(createBatchAt(10, producerId, 1, 0, "a"), Errors.NONE, null);
    assertThat(cluster.getEndOffset(log)).isEqualTo(2);
  }

  @Test
  void acceptsANewEpochWhoseFirstRecordDiffersFromTheStoredOnes() {
    for (int sequence = 0; sequence < 14; sequence += 2) {
      expectError(createBatchAt(10, producerId, 0, sequence, "a" + sequence, "b" + sequence), Errors.NONE, null);
    }
    client.send(createProduce(log, createBatchAt(10, producerId, 1, 0, "c")));
    client.send(createProduce(log, createBatchAt(10, producerId, 1, 1, "d")));
    assertThat(getPartition(client.<ProduceResponseData>receive()).baseOffset()).isEqualTo(14);
    assertThat(getPartition(client.<ProduceResponseData>receive()).baseOffset()).isEqualTo(15);
  }

  @Test
  void fencesANewEpochThatRepeatsARecordWithTheTimestampOfARefusedBatch() {
    expectError(createBatchAt(10, producerId, 0, 0, "a", "b"), Errors.NONE, null);
    expectError(createBatchAt(10, producerId, 0, 2, "c"), Errors.NONE, null);
    expectError(createBatchAt(10, producerId, 0, 3, "x".repeat(2 << 20)), Errors.MESSAGE_TOO_LARGE, null);
    expectError(createBatchAt(10, producerId, 1, 0, "b", "c"), Errors.PRODUCER_FENCED, "Create a new producer");
    expectError(createBatchAt(10, producerId, 2, 0, "c"), Errors.PRODUCER_FENCED, "Create a new producer");
    expectError(createBatchAt(10, producerId, 3, 0, "d"), Errors.NONE, null);
    assertThat(cluster.getEndOffset(log)).isEqualTo(4);
  }

  @Test
  void acceptsTheEarliestRetriedSequenceOfAProducerThatTheLogDoesNotKnow() {
    expectError(createBatch(producerId, 0, 7, "a"), Errors.NOT_ENOUGH_REPLICAS, "must continue at sequence 0");
    for (int attempt = 0; attempt < 2; attempt++) {
      expectError(createBatch(producerId, 0, 8, "b"), Errors.NOT_ENOUGH_REPLICAS, "must continue at sequence 0");
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(produceBatch(client, log, createBatch(producerId, 0, 7, "a")).baseOffset()).isZero();
      assertThat(produceBatch(client, log, createBatch(producerId, 0, 8, "b")).baseOffset()).isEqualTo(1);
    }
  }

  @Test
  void failsAnOvertakenFirstBatchInsteadOfCallingItADuplicate() throws IOException {
    reconnect();
    Requests.identifyAsJavaClient(client);
    expectError(createBatch(producerId, 0, 1, "b"), Errors.NOT_ENOUGH_REPLICAS, null);
    IntStream.rangeClosed(1, 6)
        .forEach(sequence -> expectError(createBatch(producerId, 0, sequence, "b"), Errors.NONE, null));
    expectError(createBatch(producerId, 0, 0, "a"), Errors.INVALID_RECORD, "sequence 0 is not stored");
    expectError(createBatch(producerId, 0, 1, "b"), Errors.DUPLICATE_SEQUENCE_NUMBER, null);
  }

  @Test
  void comparesOlderEventTimesByContentOnANewConnection() throws IOException {
    IntStream.range(0, 7).forEach(
        sequence -> expectError(createBatchAt(100 - sequence, producerId, 0, sequence, "a"), Errors.NONE, null));
    reconnect();
    expectError(createBatchAt(98, producerId, 1, 0, "a"), Errors.PRODUCER_FENCED, null);
    expectError(createBatchAt(50, producerId, 2, 0, "a"), Errors.NONE, null);
    assertThat(cluster.getEndOffset(log)).isEqualTo(8);
  }

  @Test
  void comparesANewEpochOfKafkaClientsWithTheBatchesOfItsPreviousConnection() throws IOException {
    expectError(createBatchAt(100, producerId, 0, 0, "a"), Errors.NONE, null);
    reconnect();
    Requests.identifyAsJavaClient(client);
    IntStream.range(1, 8).forEach(
        sequence -> expectError(createBatchAt(100 - sequence, producerId, 0, sequence, "a"), Errors.NONE, null));
    expectError(createBatchAt(100, producerId, 1, 0, "a"), Errors.PRODUCER_FENCED, null);
    expectError(createBatchAt(50, producerId, 1, 0, "a"), Errors.NONE, null);
  }

  @Test
  void sendsNoFatalErrorForARetryOfAForgottenLibrdkafkaProducer() throws IOException {
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.NONE, null);
    expireProducers();
    reconnect();
    Requests.identifyClient(client, "librdkafka");
    expectError(createBatchAt(11, producerId, 0, 1, "b"), Errors.UNKNOWN_PRODUCER_ID, null);
    expectError(createBatchAt(11, producerId, 0, 1, "b"), Errors.INVALID_RECORD, "has forgotten");
    expectError(createBatchAt(12, producerId, 1, 0, "c"), Errors.NONE, null);
  }

  @Test
  void failsARetryWhosePredecessorsAreMissing() throws IOException {
    reconnect();
    Requests.identifyAsJavaClient(client);
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.NONE, null);
    expectError(createBatchAt(12, producerId, 0, 2, "c"), Errors.NOT_ENOUGH_REPLICAS, "must continue at sequence 1");
    expectError(createBatchAt(12, producerId, 0, 2, "c"), Errors.INVALID_RECORD, "before sequence 2 are missing");
    expectError(createBatchAt(13, producerId, 1, 0, "d"), Errors.NONE, null);
  }

  @Test
  void storesTheBatchesOfAnExpiredAcksZeroProducer() {
    client.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, "first")));
    TestCluster.waitUntil(() -> cluster.getEndOffset(log) == 1);
    expireProducers();
    IntStream.range(0, 20)
        .forEach(_ -> client.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, "a", "b"))));
    allocateProducerId(client); // Its response follows the completion of all earlier requests.
    assertThat(cluster.getEndOffset(log)).isEqualTo(41 + MAX_PRODUCER_COUNT);
  }

  @Test
  void answersARetryThatIsOlderThanTheWindowAsADuplicate() throws IOException {
    reconnect();
    Requests.identifyAsJavaClient(client);
    IntStream.range(0, 7).forEach(sequence -> produceBatch(client, log, createBatch(producerId, 0, sequence, "a")));
    expectError(createBatch(producerId, 0, 1, "a"), Errors.DUPLICATE_SEQUENCE_NUMBER, null);
    expectError(createBatch(producerId, 0, 1, "a", "a"), Errors.INVALID_RECORD, null);
    assertThat(cluster.getEndOffset(log)).isEqualTo(7);
  }

  @Test
  void letsAnExpiredProducerContinueWithNewerRecordsInANewEpoch() {
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.NONE, null);
    expireProducers();
    expectError(createBatchAt(10, producerId, 1, 0, "a"), Errors.PRODUCER_FENCED, "has expired");
    expectError(createBatchAt(11, producerId, 0, 1, "b"), Errors.UNKNOWN_PRODUCER_ID, "has expired");
    expectError(createBatchAt(11, producerId, 1, 0, "b"), Errors.NONE, null);
    assertThat(cluster.getEndOffset(log)).isEqualTo(2 + MAX_PRODUCER_COUNT);
  }

  @Test
  void fencesAnExpiredProducerInsteadOfStoringItsRetry() {
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.NONE, null);
    expireProducers();
    expectError(createBatchAt(10, producerId, 0, 0, "a"), Errors.PRODUCER_FENCED, "has expired");
    // kafkajs gives a retry new timestamps, and fails on this error.
    expectError(createBatchAt(11, producerId, 0, 0, "a"), Errors.UNKNOWN_PRODUCER_ID, "has expired");
    assertThat(cluster.getEndOffset(log)).isEqualTo(1 + MAX_PRODUCER_COUNT);
  }

  @Test
  void refusesANonIdempotentProducerUnlessTheLogAllowsIt() {
    MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, Utils.utf8("a")));
    expectError(batch, Errors.NOT_ENOUGH_REPLICAS, "enable.idempotence=true");

    cluster.getAdmin().updateSettings(log, Map.of("allow-non-idempotent", "true"));
    expectError(batch, Errors.NONE, null);
    assertThat(
        getPartition(client.<ProduceResponseData>call(createProduce(log, batch).setAcks((short) 1))).baseOffset())
        .isEqualTo(1);
    assertThat(cluster.getEndOffset(log)).isEqualTo(2);
  }

  @Test
  void storesTheBatchesOfAcksZeroInOrderAlsoAfterTheClientHasClosed() throws IOException {
    List<String> values = IntStream.range(0, 300).mapToObj(index -> "value-" + index).toList();
    values.forEach(value -> client.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, value))));
    client.shutdownOutput();
    assertThat(client.readUntilClosed()).isEmpty();
    repeatUntil(() -> cluster.getEndOffset(log), endOffset -> endOffset >= values.size());

    List<String> storedValues = new ArrayList<>();
    try (LogReader reader = cluster.getClient().openReader(log, ReadOptions.fromOffset(0))) {
      TestCluster.waitUntil(() -> {
        reader.poll(Duration.ofMillis(10)).forEach(record -> storedValues.add(Utils.utf8(record.value())));
        return storedValues.size() >= values.size();
      });
    }
    assertThat(storedValues).isEqualTo(values);
  }

  @Test
  void closesTheConnectionAndCountsARefusalOfAcksZero() throws IOException {
    long previousCount = cluster.countRefusals(KafkaRefusal.ACKS_ZERO);
    client.sendWithoutResponse(createProduce(log, createBatch(-1, -1, -1, "x".repeat(2 << 20))));
    assertThat(client.isClosedByServer()).isTrue();
    assertThat(cluster.countRefusals(KafkaRefusal.ACKS_ZERO)).isEqualTo(previousCount + 1);
    assertThat(cluster.getEndOffset(log)).isZero();
  }

  @Test
  void refusesTransactions() {
    FindCoordinatorResponseData lookup = client.call(new FindCoordinatorRequestData().setKey("t").setKeyType((byte) 1));
    assertThat(lookup.errorMessage()).contains("remove transactional.id");
    InitProducerIdResponseData init = client.call(new InitProducerIdRequestData().setTransactionalId("t"));
    assertThat(init.errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
    ProduceResponseData produced = client
        .call(createProduce(log, createBatch(producerId, 0, 0, "a")).setTransactionalId("t"));
    assertThat(getPartition(produced).errorMessage()).contains("remove transactional.id");
    assertThat(cluster.getEndOffset(log)).isZero();
  }

  @Test
  void refusesMalformedBatches() {
    Map<String, Consumer<ByteBuffer>> damages = new LinkedHashMap<>();
    damages.put("magic", batch -> batch.put(16, (byte) 1));
    damages.put("length", batch -> batch.putInt(8, batch.getInt(8) - 1));
    damages.put("last offset delta", batch -> batch.putInt(23, 5));
    damages.put("low record count", batch -> batch.putInt(57, 1).putInt(23, 0));
    damages.put("no records", batch -> batch.putInt(57, 0).putInt(23, -1));
    damages.put("offset delta", batch -> batch.put(64, (byte) 10));
    damages.put("negative sequence", batch -> batch.putInt(53, -2));
    damages.put("gzip bit without gzip", batch -> batch.putShort(21, (short) 1));
    for (int bit : List.of(0x08, 0x10, 0x20, 0x40)) {
      damages.put("attribute " + bit, batch -> batch.putShort(21, (short) bit));
    }
    damages.forEach((name, damage) -> {
      ByteBuffer batch = createBatch(producerId, 0, 0, "a", "b").buffer().slice();
      damage.accept(batch);
      CRC32C crc = new CRC32C();
      crc.update(batch.slice(21, batch.limit() - 21));
      batch.putInt(17, (int) crc.getValue());
      assertThat(produceBatch(client, log, MemoryRecords.readableRecords(batch)).errorCode()).as(name)
          .isEqualTo(Errors.INVALID_RECORD.code());
    });
    ByteBuffer valid = createBatch(producerId, 0, 0, "a").buffer();
    ByteBuffer twoBatches = ByteBuffer.allocate(2 * valid.remaining()).put(valid.duplicate()).put(valid.duplicate());
    expectError(MemoryRecords.readableRecords(twoBatches.flip()), Errors.INVALID_RECORD, "expected one record batch");
    expectError(MemoryRecords.readableRecords(valid.put(valid.limit() - 2, (byte) 'b')), Errors.INVALID_RECORD,
        "checksum");
    expectError(MemoryRecords.EMPTY, Errors.INVALID_RECORD, "size 0");
    assertThat(cluster.getEndOffset(log)).isZero();
  }

  @Test
  void limitsTheSizeOfDecompressedRecords() {
    IntFunction<MemoryRecords> createZeros = size -> MemoryRecords.withIdempotentRecords(Compression.zstd().build(),
        producerId, (short) 0, 0, new SimpleRecord(1, new byte[size]));
    expectError(createZeros.apply(2 << 20), Errors.MESSAGE_TOO_LARGE, "max-record-bytes");
    expectError(createZeros.apply(18 << 20), Errors.MESSAGE_TOO_LARGE, "bytes when decompressed");
    assertThat(cluster.getEndOffset(log)).isZero();
  }

  @Test
  void answersAFullLogWithARetriableErrorAndResumesTheSession() {
    log = cluster.createLog(0, Map.of("max-bytes", "1MiB"));
    String value = "x".repeat(50_000);
    AtomicInteger sequence = new AtomicInteger();
    var refusal = repeatUntil(() -> {
      var response = produceBatch(client, log, createBatch(producerId, 0, sequence.get(), value));
      sequence.addAndGet(response.errorCode() == 0 ? 1 : 0);
      return response;
    }, _ -> cluster.getAdmin().explainRetention(log).refusingAppends());
    assertThat(refusal.errorCode()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
    expectError(createBatch(producerId, 0, sequence.get(), value), Errors.NOT_ENOUGH_REPLICAS, log);

    cluster.getAdmin().updateSettings(log, Map.of("max-bytes", "8MiB"));
    assertThat(repeatUntil(() -> produceBatch(client, log, createBatch(producerId, 0, sequence.get(), value)),
        response -> response.errorCode() != Errors.NOT_ENOUGH_REPLICAS.code()).baseOffset()).isEqualTo(sequence.get());
  }

  private void expireProducers() {
    for (int start = 0; start < MAX_PRODUCER_COUNT; start += 256) {
      LongStream.range(start, start + 256)
          .forEach(index -> client.send(createProduce(log, createBatch((1L << 50) + index, 0, 0, "other"))));
      IntStream.range(0, 256).forEach(_ -> client.receive());
    }
  }

  private void reconnect() throws IOException {
    client.close();
    client = cluster.connectTo(1);
  }

  private void expectError(MemoryRecords batch, Errors expected, @Nullable String expectedText) {
    var response = produceBatch(client, log, batch);
    assertThat(Errors.forCode(response.errorCode())).as(response.errorMessage()).isEqualTo(expected);
    if (expectedText != null) {
      assertThat(response.errorMessage()).contains(expectedText);
    }
  }
}
