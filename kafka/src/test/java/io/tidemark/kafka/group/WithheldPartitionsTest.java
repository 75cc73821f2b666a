package io.tidemark.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class WithheldPartitionsTest {
  @Test
  void withholdsFromAnUnknownAssignorWithoutUserData() {
    assertThat(WithheldPartitions.isSupportedBy(createJoin(0))).isTrue();
  }

  /** A known issue: such a group waits while any of its partitions has no majority. */
  @Test
  void expectedToFailWithholdsFromAnAssignorWithUserData() {
    assertThat(WithheldPartitions.isSupportedBy(createJoin(1))).isFalse();
  }

  private static JoinRequest createJoin(int userDataBytes) {
    byte[] subscription = Utils.toArray(ConsumerProtocol.serializeSubscription(
        new ConsumerPartitionAssignor.Subscription(List.of("orders"), ByteBuffer.allocate(userDataBytes))));
    return new JoinRequest("billing", 6000, 6000, "", null, "client", JoinRequest.CONSUMER_PROTOCOL,
        Map.of("stream", subscription), List.of("orders"), false, 5, 1);
  }
}
