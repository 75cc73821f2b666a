package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class EmptyProduceTest {
  private static final int SARAMA_VERSION = 3;

  /** After a success, kafkajs would send none of the records to this node. */
  @Test
  void answersARequestWithoutTopicsUnlessItMayBeOfKafkajs(TestCluster cluster) throws IOException {
    var request = new ProduceRequestData().setAcks((short) -1);
    try (WireClient client = cluster.connectTo(1)) {
      client.sendUnanswered(request);

      assertThat(client.<ProduceResponseData>call(request, SARAMA_VERSION).responses()).isEmpty();
    }
  }
}
