package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.createBatchAt;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A permanent error makes kafka-clients renumber its unanswered batches, and any new epoch of Streams is accepted. */
@ExtendWith(SharedCluster.class)
class StreamsProducerTest {
  private String log;
  private WireClient client;
  private long producerId;

  @BeforeEach
  void connect(TestCluster cluster) {
    log = cluster.createLog(0);
    client = cluster.connectTo(1);
    Requests.identifyAsJavaClient(client);
    client.setClientId("copier-1234-StreamThread-1-producer");
    producerId = Requests.allocateProducerId(client);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void sendsAPermanentErrorOnlyForARetryWhichFollowsTheAnswersOfEarlierBatches() {
    assertThat(sendBatch(0, "a")).isEqualTo(Errors.NONE);
    String oversizedValue = "x".repeat(2 << 20);

    assertThat(sendBatch(1, oversizedValue)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(0, "a")).isEqualTo(Errors.NONE);
    assertThat(sendBatch(1, oversizedValue)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void endsTheProducerIfBatchesAfterTheRefusedOneMayBeStored() {
    assertThat(sendBatch(0, "a")).isEqualTo(Errors.NONE);
    assertThat(sendBatch(1, "b")).isEqualTo(Errors.NONE);

    assertThat(sendBatch(0, "other")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(0, "other")).isEqualTo(Errors.CLUSTER_AUTHORIZATION_FAILED);
  }

  private Errors sendBatch(int sequence, String value) {
    MemoryRecords batch = createBatchAt(10, producerId, 0, sequence, value);
    return Errors.forCode(Requests.produceBatch(client, log, batch).errorCode());
  }
}
