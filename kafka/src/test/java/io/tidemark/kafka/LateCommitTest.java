package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.fetchCommitted;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ConsumerRegistration;
import java.io.IOException;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit may arrive after its client has timed out and continued on another connection. */
@ExtendWith(SharedCluster.class)
class LateCommitTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoesTheCommitOfAnotherConnectionOnlyOnARetry(boolean isMember, TestCluster cluster) throws IOException {
    String log = cluster.createLog(10);
    String group = "readers-of-" + log;
    try (WireClient earlier = cluster.connectTo(1); WireClient later = cluster.connectTo(1)) {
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

  /** A known issue: only the default client id shows that a tool repeats a commit after a retriable error. */
  @Test
  void expectedToFailAppliesTheMoveOfAnyToolOnlyOnARetry(TestCluster cluster) throws IOException {
    String log = cluster.createLog(10);
    String group = "readers-of-" + log;
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 1));
    try (WireClient tool = cluster.connectTo(1)) {
      Errors error = commitOffset(tool, group, null, log, 9);

      assertThatThrownBy(() -> assertThat(error).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS))
          .isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void appliesTheMoveOfAnAdminClientOnlyOnARetry(TestCluster cluster) throws IOException {
    String log = cluster.createLog(10);
    String group = "readers-of-" + log;
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 1));
    try (WireClient tool = cluster.connectTo(1)) {
      tool.setClientId("adminclient-1");
      assertThat(commitOffset(tool, group, null, log, 9)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      assertThat(fetchCommitted(tool, group, log).committedOffset()).isEqualTo(1);

      repeatUntil(() -> commitOffset(tool, group, null, log, 9), Errors.NONE::equals);
      assertThat(fetchCommitted(tool, group, log).committedOffset()).isEqualTo(9);
    }
  }
}
