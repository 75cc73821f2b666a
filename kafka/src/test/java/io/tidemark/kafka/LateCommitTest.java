package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.fetchCommitted;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ConsumerRegistration;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit may arrive after its client has timed out and continued on another connection. */
@ExtendWith(SharedCluster.class)
@Tag("long")
class LateCommitTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoesTheCommitOfAnotherConnectionOnlyOnARetry(boolean isMember, TestCluster cluster) throws IOException {
    String log = cluster.createLog(10);
    String group = "readers-of-" + log;
    try (WireClient earlier = cluster.connectTo(1); WireClient later = cluster.connectTo(1)) {
      Requests.identifyAsJavaClient(earlier);
      JoinGroupResponseData member = isMember ? Requests.joinGroup(earlier, group, log) : null;
      assertThat(commitOffset(earlier, group, member, log, 2)).isEqualTo(Errors.NONE);
      assertThat(commitOffset(later, group, member, log, 8)).isEqualTo(Errors.NONE);

      assertThat(commitOffset(earlier, group, member, log, 4)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      assertThat(cluster.getAdmin().listConsumers(log).getFirst().checkpointOffset()).isEqualTo(8);
      assertThat(commitOffset(later, group, member, log, 9)).isEqualTo(Errors.NONE);

      repeatUntil(() -> commitOffset(earlier, group, member, log, 4), Errors.NONE::equals);
      assertThat(fetchCommitted(earlier, group, log).committedOffset()).isEqualTo(4);
    }
  }

  /** librdkafka's admin client and Java's {@code commitAsync()} do not retry. */
  @ParameterizedTest
  @ValueSource(strings = {"librdkafka", "apache-kafka-java"})
  void rewindsWithTheFirstCommitOfAConnection(String software, TestCluster cluster) throws IOException {
    String log = cluster.createLog(10);
    String group = "readers-of-" + log;
    try (WireClient earlier = cluster.connectTo(1); WireClient later = cluster.connectTo(1)) {
      Requests.identifyClient(later, software);
      assertThat(commitOffset(earlier, group, null, log, 8)).isEqualTo(Errors.NONE);

      assertThat(commitOffset(later, group, null, log, 2)).isEqualTo(Errors.NONE);
      assertThat(fetchCommitted(later, group, log).committedOffset()).isEqualTo(2);
    }
  }

  /** Each move of a tool is deferred, so half of them take far longer than the close does. */
  @Test
  void dropsThePipelinedCommitsOfAClosedConnection(TestCluster cluster) throws IOException {
    int commitCount = 100;
    String log = cluster.createLog(commitCount);
    String group = "readers-of-" + log;
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 0));
    try (WireClient tool = cluster.connectTo(1)) {
      tool.setClientId("adminclient-1");
      assertThat(commitOffset(tool, group, null, log, 1)).isEqualTo(Errors.NONE);
      for (int offset = 2; offset <= commitCount; offset++) {
        var partition = new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(offset);
        tool.send(new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(
            new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(log).setPartitions(List.of(partition)))));
      }
      tool.shutdownOutput();
      tool.readUntilClosed();
    }
    assertThat(cluster.getAdmin().listConsumers(log).getFirst().checkpointOffset()).isLessThan(commitCount / 2);
  }

  /** A known issue: if the close of its connection is delayed too, librdkafka's late commit looks like a rewind. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expectedToFailIgnoresALateCommitOnAnOpenConnection(boolean isMember, TestCluster cluster) throws IOException {
    String log = cluster.createLog(10);
    String group = "readers-of-" + log;
    try (WireClient earlier = cluster.connectTo(1); WireClient later = cluster.connectTo(1)) {
      Requests.identifyClient(earlier, "librdkafka");
      JoinGroupResponseData member = isMember ? Requests.joinGroup(earlier, group, log) : null;
      assertThat(commitOffset(earlier, group, member, log, 2)).isEqualTo(Errors.NONE);
      assertThat(commitOffset(later, group, member, log, 8)).isEqualTo(Errors.NONE);

      commitOffset(earlier, group, member, log, 4);
      long checkpointOffset = fetchCommitted(later, group, log).committedOffset();
      assertThatThrownBy(() -> assertThat(checkpointOffset).isEqualTo(8)).isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void appliesTheMoveOfAnAdminClientOnlyOnARetry(TestCluster cluster) throws IOException {
    String log = cluster.createLog(10);
    String group = "readers-of-" + log;
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 1));
    try (WireClient tool = cluster.connectTo(1)) {
      Requests.identifyAsJavaClient(tool);
      tool.setClientId("adminclient-1");
      assertThat(commitOffset(tool, group, null, log, 9)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      assertThat(fetchCommitted(tool, group, log).committedOffset()).isEqualTo(1);

      repeatUntil(() -> commitOffset(tool, group, null, log, 9), Errors.NONE::equals);
      assertThat(fetchCommitted(tool, group, log).committedOffset()).isEqualTo(9);
    }
  }
}
