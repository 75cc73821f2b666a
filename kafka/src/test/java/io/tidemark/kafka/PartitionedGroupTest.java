package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.protocol.model.RecordFilter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A group that one partition shows holds the floor of every partition of its topic. */
@ExtendWith(SharedCluster.class)
@Tag("long")
class PartitionedGroupTest {
  @Test
  void commitToOnePartitionHoldsThePartitionsThatRefuseTheGroup(TestCluster cluster) throws IOException {
    TidemarkAdmin admin = cluster.getAdmin();
    admin.createPartitionedLog("declared", 3, Map.of("snapshot-policy", "position", "max-bytes", "16MiB"));
    List<String> cutPartitions = List.of("declared:0", "declared:2");
    for (String partition : cutPartitions) {
      cluster.appendRecords(partition, 1);
      assertThat(admin.trimLog(partition).floorOffset()).isOne();
      cluster.appendRecords(partition, 1);
    }
    try (WireClient client = cluster.connectTo(1)) {
      OffsetCommitRequestData commit = Requests.createCommit("billing", "declared", 0);
      commit.topics().getFirst().partitions().getFirst().setPartitionIndex(1);
      OffsetCommitResponseData response = client.call(commit);
      assertThat(response.topics().getFirst().partitions().getFirst().errorCode()).isZero();
    }
    assertThat(cutPartitions).allSatisfy(partition -> assertThat(admin.trimLog(partition).floorOffset()).isOne());

    admin.unregisterConsumer("declared", "billing");
    assertThat(cutPartitions).allSatisfy(partition -> assertThat(admin.trimLog(partition).floorOffset()).isEqualTo(2));
    admin.deleteLog("declared");
  }

  @Test
  void refusesAGroupWithTheNameOfAFilteredConsumer(TestCluster cluster) throws IOException {
    String logName = cluster.createLog(1);
    long epoch = cluster.getAdmin().registerConsumer(logName,
        ConsumerRegistration.fromFloor("filtered").withFilter(RecordFilter.ALL.withKey(new byte[1]))).epoch();

    try (WireClient client = cluster.connectTo(cluster.findCoordinator())) {
      assertThat(Errors.forCode(Requests.joinGroup(client, "filtered", logName).errorCode()))
          .isEqualTo(Errors.POLICY_VIOLATION);
    }
    assertThat(cluster.getAdmin().listConsumers(logName).getFirst().epoch()).isEqualTo(epoch);
  }

  @Test
  void listsAShardedConsumerAsOneGroup(TestCluster cluster) throws IOException {
    cluster.getAdmin().registerConsumer(cluster.createLog(0),
        ConsumerRegistration.fromFloor("sharded").withShardCount(2));

    try (WireClient client = cluster.connectTo(1)) {
      assertThat(client.<ListGroupsResponseData>call(new ListGroupsRequestData()).groups())
          .extracting(ListGroupsResponseData.ListedGroup::groupId).filteredOn(id -> id.startsWith("sharded"))
          .containsExactly("sharded");
    }
  }
}
