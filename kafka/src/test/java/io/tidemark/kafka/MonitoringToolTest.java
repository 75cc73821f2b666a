package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.fetchCommitted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.ConsumerRegistration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class MonitoringToolTest {
  @Test
  void showsNoOffsetOnALogThatTheDescribedGroupDoesNotRead(TestCluster cluster) throws IOException {
    String readLog = cluster.createLog(3);
    String cutLog = cluster.createLog(3);
    cluster.trimLog(cutLog, 2);
    String group = "exported-" + readLog;
    cluster.getAdmin().registerConsumer(readLog, ConsumerRegistration.fromOffset(group, 1));
    try (WireClient exporter = cluster.connectTo(1)) {
      assertThat(describeGroup(exporter, group).groupState()).isEqualTo("Empty");

      assertThat(fetchCommitted(exporter, group, readLog).committedOffset()).isOne();
      assertThat(List.of(cluster.createLog(3), cutLog, "absent")).map(log -> fetchCommitted(exporter, group, log))
          .extracting(result -> Errors.forCode(result.errorCode()), result -> result.committedOffset())
          .containsOnly(tuple(Errors.NONE, -1L));
    }
  }

  @Test
  void startsANewGroupAtTheFirstRecordAlthoughItsClientHasLookedForIt(TestCluster cluster) throws IOException {
    String log = cluster.createLog(3);
    try (WireClient reader = cluster.connectTo(1)) {
      assertThat(describeGroup(reader, "new-" + log).groupState()).isEqualTo("Dead");

      assertThat(fetchCommitted(reader, "new-" + log, log).committedOffset()).isZero();
    }
  }

  @Test
  @Tag("long")
  void limitsTheOutageOfALogToItsOwnGroups(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory, 6, Map.of("rebalance-delay", "off", "leader-balance-interval", "off"),
        ClientOptions.DEFAULTS)) {
      String healthyLog = cluster.createLog(3);
      String stoppedLog = cluster.createLog(3);
      cluster.moveLog(healthyLog, List.of(1, 2, 3, 4, 5));
      cluster.moveLog(stoppedLog, List.of(2, 3, 4, 5, 6));
      cluster.moveLeader("tidemark.metadata", 1);
      cluster.getAdmin().registerConsumer(healthyLog, ConsumerRegistration.fromOffset("billing", 1));
      cluster.getAdmin().registerConsumer(stoppedLog, ConsumerRegistration.fromOffset("search", 1));
      try (WireClient tool = cluster.connectTo(1)) {
        assertThat(describeSetting(tool, healthyLog, "min.insync.replicas")).isEqualTo("3");
        List.of(4, 5, 6).forEach(cluster::stopNode);

        TestCluster.repeatUntil(() -> tool.<ListGroupsResponseData>call(new ListGroupsRequestData()),
            listed -> listed.errorCode() == 0 && listed.groups().size() == 2);
        assertThat(describeGroup(tool, "billing").groupState()).isEqualTo("Empty");
        OffsetFetchResponseData offsets = fetchAllOffsets(tool, "billing");
        assertThat(offsets.errorCode()).isZero();
        assertThat(offsets.topics()).extracting(it -> it.name(), it -> it.partitions().getFirst().committedOffset())
            .containsExactly(tuple(healthyLog, 1L));
        assertThat(fetchAllOffsets(tool, "search").errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
      }
    }
  }

  private static DescribeGroupsResponseData.DescribedGroup describeGroup(WireClient client, String group) {
    return TestCluster.repeatUntil(() -> client
        .<DescribeGroupsResponseData>call(new DescribeGroupsRequestData().setGroups(List.of(group))).groups()
        .getFirst(),
        described -> described.errorCode() == 0);
  }

  private static OffsetFetchResponseData fetchAllOffsets(WireClient client, String group) {
    return client.call(new OffsetFetchRequestData().setGroupId(group).setTopics(null));
  }

  private static String describeSetting(WireClient client, String log, String key) {
    var resource = new DescribeConfigsRequestData.DescribeConfigsResource().setResourceType((byte) 2)
        .setResourceName(log).setConfigurationKeys(List.of(key));
    return client.<DescribeConfigsResponseData>call(new DescribeConfigsRequestData().setResources(List.of(resource)))
        .results().getFirst().configs().getFirst().value();
  }
}
