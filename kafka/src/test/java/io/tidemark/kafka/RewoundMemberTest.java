package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.joinGroup;
import static io.tidemark.kafka.Requests.sendHeartbeat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.protocol.model.ConsumerInfo;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** librdkafka joins again in the background, so the commit of a record from before a rewind has the new generation. */
@ExtendWith(SharedCluster.class)
class RewoundMemberTest {
  private TestCluster cluster;
  private String log;
  private String group;
  private WireClient client;
  private JoinGroupResponseData member;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(10);
    group = "readers-of-" + log;
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void refusesAnOffsetFromBeforeTheRewindUntilResumed() {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(List.of(commit(9), commit(8), commit(10))).containsOnly(Errors.POLICY_VIOLATION);
    assertThat(cluster.getAdmin().listConsumers(log).getFirst())
        .returns(0L, ConsumerInfo::checkpointOffset).returns(true, ConsumerInfo::awaitsResume);

    cluster.getAdmin().resumeConsumer(log, group);
    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsAMemberThatHasCommittedLessThanBefore() {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(List.of(commit(9), commit(1), commit(10)))
        .containsExactly(Errors.POLICY_VIOLATION, Errors.NONE, Errors.NONE);
  }

  @Test
  void takesNoLowerOffsetAsEvidenceAfterASecondRewind() {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();
    rewindAndRejoin();

    assertThat(commit(5)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void refusesALostMemberOnANewConnection() throws IOException {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();
    client.close();
    cluster.getAdmin().rewindConsumer(log, group, 0);
    try (WireClient prober = cluster.connectTo(1)) {
      TestCluster.waitUntil(() -> sendHeartbeat(prober, group, member) == Errors.UNKNOWN_MEMBER_ID);
    }
    joinAs("librdkafka");

    assertThat(commit(9)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void acceptsTheSuccessorOfAMemberThatHasLeft() throws IOException {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    client.call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()), 1);
    client.close();
    cluster.getAdmin().rewindConsumer(log, group, 0);
    joinAs("librdkafka");

    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsTheFirstMemberOfAGroupThatNoCoordinatorHasLost() {
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 8));
    cluster.getAdmin().rewindConsumer(log, group, 0);
    joinAs("librdkafka");

    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsAJavaMemberWhichJoinsOnlyInAPoll() {
    joinAs("apache-kafka-java");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  /** The retry of kafkajs's commitOffsets() can follow a rejoin, and equals an automatic commit after a replay. */
  @Test
  void expectedToFailRefusesAnOldOffsetOfKafkajs() {
    client = cluster.connectTo(1);
    JoinGroupRequestData join = Requests.createJoin(group, "", log);
    byte[] subscription = join.protocols().iterator().next().metadata();
    join.protocols()
        .add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("RoundRobinAssigner")
            .setMetadata(subscription));
    member = client.call(join);
    cluster.getAdmin().rewindConsumer(log, group, 0);
    TestCluster.waitUntil(() -> sendHeartbeat(client, group, member) == Errors.UNKNOWN_MEMBER_ID);
    member = client.call(join);
    client.call(Requests.createSync(group, member));

    Errors error = commit(9);
    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(Errors.NONE)).isInstanceOf(AssertionError.class);
  }

  private void joinAs(String softwareName) {
    client = cluster.connectTo(1);
    Requests.identifyClient(client, softwareName);
    member = joinGroup(client, group, log);
  }

  private void rewindAndRejoin() {
    cluster.getAdmin().rewindConsumer(log, group, 0);
    TestCluster.waitUntil(() -> sendHeartbeat(client, group, member) == Errors.UNKNOWN_MEMBER_ID);
    member = joinGroup(client, group, log);
  }

  private Errors commit(long offset) {
    return commitOffset(client, group, member, log, offset);
  }
}
