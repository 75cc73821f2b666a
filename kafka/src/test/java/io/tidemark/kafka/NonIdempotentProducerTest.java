package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.produceBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.metrics.KafkaRefusal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class NonIdempotentProducerTest {
  private TestCluster cluster;
  private String log;
  private WireClient client;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(0);
    client = cluster.connectTo(1);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "librdkafka", "sarama", ""})
  void holdsTheProducerWithARetriableErrorUntilTheLogAllowsIt(String softwareName) {
    if (!softwareName.isEmpty()) {
      Requests.identifyClient(client, softwareName);
    }
    long previousCount = cluster.countRefusals(KafkaRefusal.NON_IDEMPOTENT);
    MemoryRecords batch = createBatch(-1, -1, -1, "a");

    var response = produceBatch(client, log, batch);

    assertThat(Errors.forCode(response.errorCode()).exception()).isInstanceOf(RetriableException.class);
    assertThat(response.errorMessage()).contains("enable.idempotence=true",
        "tidemark log update " + log + " --set allow-non-idempotent=true");
    assertThat(cluster.countRefusals(KafkaRefusal.NON_IDEMPOTENT)).isEqualTo(previousCount + 1);
    assertThat(cluster.getEndOffset(log)).isZero();
    cluster.getAdmin().updateSettings(log, Map.of("allow-non-idempotent", "true"));
    assertThat(sendBatch(batch)).isEqualTo(Errors.NONE);
    assertThat(cluster.getEndOffset(log)).isOne();
  }

  @Test
  void refusesABatchPermanentlyIfNoSettingWouldAdmitIt() {
    ByteBuffer damaged = createBatch(-1, -1, -1, "a").buffer();
    damaged.put(damaged.limit() - 2, (byte) 'b');

    assertThat(sendBatch(MemoryRecords.readableRecords(damaged))).isEqualTo(Errors.INVALID_RECORD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"connector-producer-shop-0", "connector-dlq-producer-exporter-0"})
  void storesTheRecordsOfConnectAlsoAfterARefusedOne(String clientId) {
    cluster.getAdmin().updateSettings(log, Map.of("max-record-bytes", "1KiB"));
    client.setClientId(clientId);

    assertThat(sendBatch(createBatch(-1, -1, -1, "a"))).isEqualTo(Errors.NONE);
    assertThat(sendBatch(createBatch(-1, -1, -1, "x".repeat(2_000)))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(sendBatch(createBatch(-1, -1, -1, "b"))).isEqualTo(Errors.NONE);
    assertThat(cluster.getEndOffset(log)).isEqualTo(2);
  }

  private Errors sendBatch(MemoryRecords batch) {
    return Errors.forCode(produceBatch(client, log, batch).errorCode());
  }
}
