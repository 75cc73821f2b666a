package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.createBatchAt;
import static io.tidemark.kafka.Requests.produceBatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** librdkafka can send a batch before its failed predecessor, and reports both as delivered if that batch succeeds. */
@ExtendWith(SharedCluster.class)
class ReorderedBatchTest {
  private TestCluster cluster;
  private String log;
  private WireClient client;
  private long producerId;
  private long timestamp;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(0);
    client = cluster.connectTo(1);
    Requests.identifyClient(client, "confluent-kafka-python");
    producerId = allocateProducerId(client);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void failsTheRetriedSecondBatchOfAnUnknownProducerAndAcceptsTheNextEpoch() {
    assertThat(sendBatch(0, 1, "second")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(0, 1, "second")).isEqualTo(Errors.INVALID_RECORD);
    assertThat(cluster.getEndOffset(log)).isZero();

    assertThat(sendBatch(1, 0, "first")).isEqualTo(Errors.NONE);
  }

  @Test
  void beginsAnEpochOnlyWithARetry() {
    assertThat(sendBatch(0, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(sendBatch(1, 0, "b")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(sendBatch(1, 1, "c")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.getEndOffset(log)).isEqualTo(1);

    assertThat(sendBatch(1, 0, "b")).isEqualTo(Errors.NONE);
    assertThat(sendBatch(1, 1, "c")).isEqualTo(Errors.NONE);
    assertThat(sendBatch(1, 2, "d")).isEqualTo(Errors.NONE);
    assertThat(cluster.getEndOffset(log)).isEqualTo(4);
  }

  @Test
  void failsThePredecessorsOfSequenceZeroBeforeItSucceeds() {
    assertThat(sendBatch(1, Integer.MAX_VALUE, "b")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(1, 0, "c")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

    assertThat(sendBatch(1, Integer.MAX_VALUE - 1, "a")).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendBatch(1, Integer.MAX_VALUE, "b")).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendBatch(1, 0, "c")).isEqualTo(Errors.NONE);
    assertThat(cluster.getEndOffset(log)).isEqualTo(1);
  }

  @Test
  void requiresNoRetryIfThePreviousEpochEndedOnThisConnection() {
    assertThat(sendBatch(1, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(sendBatch(3, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(sendBatch(3, 1, "x".repeat(2 << 20))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(sendBatch(4, 0, "b")).isEqualTo(Errors.NONE);

    assertThat(sendBatch(5, 0, "c")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void acceptsALaterRetryIfTheEpochBeganOnAnotherConnection() throws IOException {
    assertThat(sendBatch(1, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    try (WireClient other = cluster.connectTo(1)) {
      assertThat(produceBatch(other, log, createBatchAt(timestamp, producerId, 1, 0, "a")).errorCode()).isZero();
    }

    assertThat(sendBatch(1, 1, "b")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(sendBatch(1, 1, "b")).isEqualTo(Errors.NONE);
  }

  private Errors sendBatch(int epoch, int sequence, String value) {
    return Errors
        .forCode(produceBatch(client, log, createBatchAt(++timestamp, producerId, epoch, sequence, value)).errorCode());
  }
}
