package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class OversizedBatchTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void asksOnlyKafkaClientsToSplitABatchOfSmallRecords(String codec, TestCluster cluster) throws IOException {
    String log = cluster.createLog(0);
    try (WireClient javaClient = cluster.connectTo(1); WireClient otherClient = cluster.connectTo(1)) {
      Requests.identifyAsJavaClient(javaClient);
      Requests.identifyClient(otherClient, "librdkafka");
      MemoryRecords batch = MemoryRecords.withIdempotentRecords(Compression.of(codec).build(),
          Requests.allocateProducerId(javaClient), (short) 0, 0,
          Stream.generate(() -> new SimpleRecord(1, new byte[100_000])).limit(190).toArray(SimpleRecord[]::new));

      assertThat(Requests.produceBatch(javaClient, log, batch).errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
      assertThat(Requests.produceBatch(otherClient, log, batch).errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
    }
    assertThat(cluster.getEndOffset(log)).isZero();
  }

  /** Streams' producer has its own rules for permanent errors. */
  @ParameterizedTest
  @ValueSource(strings = {"exporter", "counter-StreamThread-1-producer"})
  void failsOnlyTheOversizedRecordOfABatch(String clientId, TestCluster cluster) {
    String log = cluster.createLog(0, Map.of("max-record-bytes", "1KiB"));
    List<Future<RecordMetadata>> results = new ArrayList<>();
    try (var producer = createProducer(cluster, Map.of("client.id", clientId))) {
      IntStream.range(0, 9).forEach(
          index -> results.add(producer.send(new ProducerRecord<>(log, new byte[index == 4 ? 2_000 : 10 + index]))));
    }

    assertThat(results.remove(4)).failsWithin(TIMEOUT).withThrowableThat()
        .withCauseInstanceOf(RecordTooLargeException.class);
    assertStoredInOrder(results);
    assertThat(cluster.getEndOffset(log)).isEqualTo(8);
  }

  @Test
  void storesEveryRecordOfABatchThatExceedsTheLimitWhenDecompressed(TestCluster cluster) {
    String log = cluster.createLog(0);
    List<Future<RecordMetadata>> results = new ArrayList<>();
    try (var producer = createProducer(cluster, Map.of("compression.type", "zstd", "batch.size", 24 << 20))) {
      IntStream.range(0, 200).forEach(_ -> results.add(producer.send(new ProducerRecord<>(log, new byte[100_000]))));
    }

    assertStoredInOrder(results);
    assertThat(cluster.getEndOffset(log)).isEqualTo(200);
  }

  private static void assertStoredInOrder(List<Future<RecordMetadata>> results) {
    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index)).succeedsWithin(TIMEOUT).extracting(RecordMetadata::offset).isEqualTo((long) index);
    }
  }

  /** The producer sends its records as one batch when it is closed. */
  private static KafkaProducer<byte[], byte[]> createProducer(TestCluster cluster, Map<String, Object> extraSettings) {
    Map<String, Object> settings = new HashMap<>(extraSettings);
    settings.putAll(Map.of("bootstrap.servers", cluster.getKafkaAddress(1).toString(), "linger.ms", 60_000));
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }
}
