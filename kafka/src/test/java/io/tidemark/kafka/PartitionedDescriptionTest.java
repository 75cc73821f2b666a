package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.SnapshotInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class PartitionedDescriptionTest {
  @Test
  void namesTheFloorAndSnapshotOfEachPartition(TestCluster cluster) throws IOException {
    cluster.getAdmin().createPartitionedLog("described", 2, Map.of("max-bytes", "16MiB"));
    cluster.appendRecords("described:0", 8);
    cluster.appendRecords("described:1", 8);
    SnapshotInfo first = cluster.trimLog("described:0", 8);
    SnapshotInfo second = cluster.trimLog("described:1", 2);

    try (WireClient client = cluster.connectTo(1)) {
      DescribeConfigsResponseData response = client.call(new DescribeConfigsRequestData().setResources(List.of(
          new DescribeConfigsRequestData.DescribeConfigsResource().setResourceType((byte) 2)
              .setResourceName("described"))));

      assertThat(response.results().getFirst().configs()).extracting(entry -> entry.name() + "=" + entry.value())
          .contains("tidemark.partition.1.floor.offset=2",
              "tidemark.partition.0.snapshot=id:" + first.snapshotId() + " offset:8 kind:default",
              "tidemark.partition.1.snapshot=id:" + second.snapshotId() + " offset:2 kind:default")
          .noneMatch(entry -> entry.startsWith("tidemark.snapshot=") || entry.startsWith("tidemark.floor.offset="));
    }
    cluster.getAdmin().deleteLog("described");
  }
}
