package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class RefusedRegistrationTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void firstCommitOutsideALaterPartitionHoldsNoFloor(long offset, TestCluster cluster) throws IOException {
    String topic = "refused-at-" + offset;
    cluster.getAdmin().createPartitionedLog(topic, 2, Map.of("snapshot-policy", "position", "max-bytes", "16MiB"));
    cluster.appendRecords(topic + ":0", 2);
    cluster.appendRecords(topic + ":1", 2);
    assertThat(cluster.getAdmin().trimLog(topic + ":1").floorOffset()).isEqualTo(2);

    try (WireClient client = cluster.connectTo(1)) {
      OffsetCommitRequestData commit = Requests.createCommit("billing", topic, offset);
      commit.topics().getFirst().partitions().getFirst().setPartitionIndex(1);
      assertThat(client.<OffsetCommitResponseData>call(commit).topics().getFirst().partitions().getFirst().errorCode())
          .isEqualTo(Errors.POLICY_VIOLATION.code());
    }

    assertThat(cluster.getAdmin().trimLog(topic + ":0").floorOffset()).isEqualTo(2);
    cluster.getAdmin().deleteLog(topic);
  }
}
