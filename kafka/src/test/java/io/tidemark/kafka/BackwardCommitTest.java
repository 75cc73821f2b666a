package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.createJoin;
import static io.tidemark.kafka.Requests.joinGroup;
import static io.tidemark.kafka.Requests.sendHeartbeat;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static io.tidemark.kafka.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** librdkafka joins again while its application holds a record, whose commit then has the new generation. */
@ExtendWith(SharedCluster.class)
class BackwardCommitTest {
  private TestCluster cluster;
  private String log;
  private String group;
  private WireClient client;
  private WireClient other;

  @BeforeEach
  void connect(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(10);
    group = "readers-of-" + log;
    client = connectAsLibrdkafka();
    other = connectAsLibrdkafka();
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
    other.close();
  }

  @Test
  void keepsAnOperatorsCheckpointUntilTheRemovedMemberHasCommittedIt() {
    JoinGroupResponseData removed = joinGroup(client, group, log);
    cluster.getAdmin().checkpointConsumer(log, group, 8);
    waitUntil(() -> sendHeartbeat(client, group, removed) == Errors.UNKNOWN_MEMBER_ID);
    JoinGroupResponseData member = joinGroup(client, group, log);

    assertThat(commit(client, member, 1)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(commit(client, member, 2)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(getCheckpoint()).isEqualTo(8);
    assertThat(commit(client, member, 8)).isEqualTo(Errors.NONE);
    assertThat(commit(client, member, 2)).isEqualTo(Errors.NONE);
    assertThat(getCheckpoint()).isEqualTo(2);
  }

  @Test
  void letsTheNewSuccessorOfALostMemberSeekBack() throws IOException {
    JoinGroupResponseData lost = other.call(createJoin(group, "", log).setSessionTimeoutMs(1_000));
    other.call(Requests.createSync(group, lost));
    assertThat(commit(other, lost, 8)).isEqualTo(Errors.NONE);
    other.close();

    assertThat(commit(client, joinGroup(client, group, log), 1)).isEqualTo(Errors.NONE);
    assertThat(getCheckpoint()).isOne();
  }

  /** A change of coordinator looks the same, and must not stop an application that seeks back. */
  @Test
  void letsALibrdkafkaMemberSeekBackOnANewConnection() throws IOException {
    JoinGroupResponseData removed = joinGroup(other, group, log);
    cluster.getAdmin().checkpointConsumer(log, group, 8);
    waitUntil(() -> sendHeartbeat(other, group, removed) == Errors.UNKNOWN_MEMBER_ID);
    other.close();
    // The correlation id of the join then shows that the client is not a new one.
    for (int requestCount = 0; requestCount < 10; requestCount++) {
      Requests.identifyClient(client, "librdkafka");
    }

    assertThat(commit(client, joinGroup(client, group, log), 1)).isEqualTo(Errors.NONE);
  }

  @Test
  void letsTheOwnerCommitItsRecordsAfterALateCommitOfTheFormerOwner() {
    JoinGroupResponseData removed = joinGroup(client, group, log);
    cluster.getAdmin().checkpointConsumer(log, group, 2);
    waitUntil(() -> sendHeartbeat(client, group, removed) == Errors.UNKNOWN_MEMBER_ID);
    JoinGroupResponseData first = joinGroup(client, group, log);
    other.send(createJoin(group, "", log));
    waitUntil(() -> sendHeartbeat(client, group, first) == Errors.REBALANCE_IN_PROGRESS);
    JoinGroupResponseData owner = client.call(createJoin(group, first.memberId(), log));
    JoinGroupResponseData formerOwner = other.receive();
    client.call(Requests.createSync(group, owner)
        .setAssignments(List.of(createAssignment(owner, true), createAssignment(formerOwner, false))));
    assertThat(commit(other, formerOwner, 8)).isEqualTo(Errors.NONE);

    assertThat(List.of(commit(client, owner, 1), commit(client, owner, 3)))
        .containsExactly(Errors.POLICY_VIOLATION, Errors.NONE);
  }

  /** A known issue: on a new connection, the commit of an old record equals a seek. */
  @Test
  void expectedToFailKeepsAnOperatorsCheckpointIfTheRemovedMemberReconnects() throws IOException {
    try (WireClient earlier = cluster.connectTo(1)) {
      JoinGroupResponseData removed = joinGroup(earlier, group, log);
      cluster.getAdmin().checkpointConsumer(log, group, 8);
      waitUntil(() -> sendHeartbeat(earlier, group, removed) == Errors.UNKNOWN_MEMBER_ID);
    }

    try (WireClient later = cluster.connectTo(1)) {
      assertThat(commit(later, joinGroup(later, group, log), 1)).isEqualTo(Errors.NONE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsOnlyTheMemberThatHasThePartitionUndoAnotherMembersCommit(boolean keepsPartition) {
    JoinGroupResponseData first = joinGroup(client, group, log);
    other.send(createJoin(group, "", log));
    waitUntil(() -> sendHeartbeat(client, group, first) == Errors.REBALANCE_IN_PROGRESS);
    JoinGroupResponseData leader = client.call(createJoin(group, first.memberId(), log));
    JoinGroupResponseData follower = other.receive();
    client.call(Requests.createSync(group, leader).setAssignments(
        List.of(createAssignment(leader, keepsPartition), createAssignment(follower, !keepsPartition))));
    assertThat(commit(other, follower, 8)).isEqualTo(Errors.NONE);

    assertThat(commit(client, leader, 1)).isEqualTo(keepsPartition ? Errors.NONE : Errors.POLICY_VIOLATION);
    assertThat(getCheckpoint()).isEqualTo(keepsPartition ? 1 : 8);
  }

  private SyncGroupRequestData.SyncGroupRequestAssignment createAssignment(JoinGroupResponseData member,
      boolean hasPartition) {
    var assignment =
        new ConsumerPartitionAssignor.Assignment(hasPartition ? List.of(new TopicPartition(log, 0)) : List.of());
    return new SyncGroupRequestData.SyncGroupRequestAssignment().setMemberId(member.memberId())
        .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(assignment)));
  }

  private WireClient connectAsLibrdkafka() {
    WireClient connected = cluster.connectTo(1);
    Requests.identifyClient(connected, "librdkafka");
    return connected;
  }

  private Errors commit(WireClient sender, JoinGroupResponseData member, long offset) {
    return repeatUntil(() -> commitOffset(sender, group, member, log, offset),
        error -> error != Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  private long getCheckpoint() {
    return cluster.getAdmin().listConsumers(log).getFirst().checkpointOffset();
  }
}
