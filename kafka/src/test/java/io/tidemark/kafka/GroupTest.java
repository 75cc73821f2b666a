package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.createHeartbeat;
import static io.tidemark.kafka.Requests.createJoin;
import static io.tidemark.kafka.Requests.createOffsetFetch;
import static io.tidemark.kafka.Requests.createSync;
import static io.tidemark.kafka.Requests.fetchCommitted;
import static io.tidemark.kafka.Requests.joinGroup;
import static io.tidemark.kafka.Requests.sendHeartbeat;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static io.tidemark.kafka.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.metrics.KafkaRefusal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class GroupTest {
  private TestCluster cluster;
  private String log;
  private String group;
  private WireClient client;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(10);
    group = "readers-of-" + log;
    client = cluster.connectTo(1);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void holdsTheFloorFromTheFirstJoin() {
    JoinGroupResponseData member = joinGroup(client, group, log);
    assertThat(fetchCommitted(client, group, log).committedOffset()).isZero();
    cluster.getClient().getSnapshots().publishSnapshot(log, 8, "default", new byte[1]);
    assertThat(cluster.getAdmin().trimLog(log).floorOffset()).isZero();

    assertThat(commitOffset(client, group, member, log, 3)).isEqualTo(Errors.NONE);
    assertThat(cluster.getAdmin().trimLog(log).floorOffset()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void registersOnEveryPartition(boolean isMember) {
    String topic = log + "-partitioned";
    cluster.getAdmin().createPartitionedLog(topic, 3, Map.of("max-bytes", "4MiB"));
    assertThat(commitOffset(client, group, isMember ? joinGroup(client, group, topic) : null, topic, 0))
        .isEqualTo(Errors.NONE);

    assertThat(cluster.getAdmin().listConsumers(topic + ":2")).extracting(ConsumerInfo::name).containsExactly(group);
  }

  @Test
  void permitsNoCutOfACompactedTopic() {
    String topic = cluster.createLog(2, Map.of("snapshot-policy", "none"));
    assertThat(commitOffset(client, group, null, topic, 2)).isEqualTo(Errors.NONE);

    assertThatThrownBy(() -> cluster.trimLog(topic, 1)).hasMessageContaining("keeps every record");
    assertThat(cluster.getAdmin().trimLog(topic).floorOffset()).isZero();
  }

  @Test
  void registersNothingIfAnotherLogRefusesTheJoin() {
    String cutLog = cluster.createLog(2);
    cluster.trimLog(cutLog, 1);
    JoinGroupRequestData request = createJoin(group, "", log);
    request.protocols().iterator().next().setMetadata(Utils.toArray(
        ConsumerProtocol.serializeSubscription(new ConsumerPartitionAssignor.Subscription(List.of(log, cutLog)))));

    assertThat(client.<JoinGroupResponseData>call(request).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
    assertThat(cluster.getAdmin().listConsumers(log)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "reader", "tool"})
  void returnsTheMetadataOfTheLastCommit(String sender) throws IOException {
    cluster.getClient().getSnapshots().publishSnapshot(log, 8, "default", new byte[1]);
    JoinGroupResponseData member = sender.equals("member") ? joinGroup(client, group, log) : null;
    if (sender.equals("tool")) {
      reconnectAsTool();
    }
    for (var commit : List.of(Map.entry(3, "first"), Map.entry(3, "größe"), Map.entry(5, "m".repeat(4096)),
        Map.entry(2, "back"), Map.entry(2, ""))) {
      assertThat(commitOffset(client, group, member, log, commit.getKey(), commit.getValue())).isEqualTo(Errors.NONE);
      assertThat(fetchCommitted(client, group, log).metadata()).isEqualTo(commit.getValue());
    }
    assertThat(commitOffset(client, group, member, log, 9, "m".repeat(4097)))
        .isEqualTo(Errors.OFFSET_METADATA_TOO_LARGE);
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(2);
  }

  @Test
  void fencesANewGroupAtOffsetZeroAfterAnOperatorsCheckpoint() {
    JoinGroupResponseData member = joinGroup(client, group, log);
    assertThat(commitOffset(client, group, member, log, 0)).isEqualTo(Errors.NONE);
    cluster.getAdmin().checkpointConsumer(log, group, 8);

    assertThat(commitOffset(client, group, member, log, 9)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(8);
  }

  @Test
  void readsTheCheckpointOfARecreatedLogOnTheSameConnection() {
    assertThat(fetchCommitted(client, group, log).committedOffset()).isZero();
    cluster.getAdmin().deleteLog(log);
    cluster.getAdmin().createLog(log, Map.of("max-bytes", "1MiB"), 0);
    cluster.appendRecords(log, 5);
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 5));

    assertThat(repeatUntil(() -> fetchCommitted(client, group, log), committed -> committed.errorCode() == 0)
        .committedOffset()).isEqualTo(5);
  }

  @Test
  void returnsTheCheckpointOfAnEvictedGroupToATool() throws IOException {
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 2));
    cluster.getAdmin().evictConsumer(log, group, "test");
    reconnectAsTool();

    var committed = fetchCommitted(client, group, log);
    assertThat(committed.errorCode()).isZero();
    assertThat(committed.committedOffset()).isEqualTo(2);
  }

  @Test
  void refusesANewGroupAfterACutUntilItIsRegistered() {
    SnapshotInfo snapshot = cluster.trimLog(log, 5);
    assertThat(joinGroup(client, group, log).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
    assertThat(client.<OffsetFetchResponseData>call(createOffsetFetch(group, log)).errorCode())
        .isEqualTo(Errors.POLICY_VIOLATION.code());

    assertThat(commitOffset(client, group, null, log, 5)).isEqualTo(Errors.NONE);
    cluster.getAdmin().checkpointConsumer(log, group, 6);
    assertThat(joinGroup(client, group, log).errorCode()).isZero();
    var committed = fetchCommitted(client, group, log);
    assertThat(committed.committedOffset()).isEqualTo(6);
    assertThat(committed.metadata()).isEqualTo("snapshot id:" + snapshot.snapshotId() + " offset:5 kind:default");
  }

  @Test
  void refusesAConsoleConsumersFirstCommitIfACutFollowedItsJoin() {
    group = "console-consumer-1";
    JoinGroupResponseData member = joinGroup(client, group, log);
    cluster.trimLog(log, 5);

    assertThat(commitOffset(client, group, member, log, 10)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(sendHeartbeat(client, group, member)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(joinGroup(client, group, log).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
    assertThat(cluster.getAdmin().listConsumers(log)).isEmpty();
  }

  @Test
  void startsAGroupAtZeroOnALogThatDoesNotExistYet() {
    var committed = fetchCommitted(client, group, "absent");
    assertThat(committed.errorCode()).isZero();
    assertThat(committed.committedOffset()).isZero();
  }

  @Test
  void refusesEveryCommitWithoutAGenerationAfterARewindUntilResumed() throws IOException {
    assertThat(commitOffset(client, group, null, log, 8)).isEqualTo(Errors.NONE);
    cluster.getAdmin().rewindConsumer(log, group, 1);
    assertThat(cluster.getAdmin().explainRetention(log).nextAction()).contains("consumer resume " + log + " " + group);
    reconnectAsTool();
    assertThat(commitOffset(client, group, null, log, 9)).isEqualTo(Errors.POLICY_VIOLATION);
    reconnect();
    assertThat(commitOffset(client, group, null, log, 9)).isEqualTo(Errors.POLICY_VIOLATION);
    for (long offset : List.of(1L, 9L, 0L)) {
      assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(1);
      assertThat(commitOffset(client, group, null, log, offset)).isEqualTo(Errors.POLICY_VIOLATION);
    }

    cluster.getAdmin().resumeConsumer(log, group);
    assertThat(cluster.getAdmin().explainRetention(log).nextAction()).doesNotContain("resume");
    for (long offset : List.of(6L, 3L, 4L)) {
      reconnect();
      assertThat(commitOffset(client, group, null, log, offset)).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void acceptsEveryResetOfAToolAndFencesTheReaderAfterEach() throws IOException {
    assertThat(commitOffset(client, group, null, log, 8)).isEqualTo(Errors.NONE);
    for (long offset : List.of(3L, 3L, 5L)) {
      reconnectAsTool();
      assertThat(commitOffset(client, group, null, log, offset)).isEqualTo(Errors.NONE);
      reconnect();
      assertThat(commitOffset(client, group, null, log, 9)).isEqualTo(Errors.POLICY_VIOLATION);
    }
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(5);
  }

  @Test
  void keepsANonMemberFromUndoingAnOperatorsCheckpoint() throws IOException {
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 0));
    assertThat(fetchCommitted(client, group, log).committedOffset()).isZero();
    cluster.getAdmin().checkpointConsumer(log, group, 8);

    assertThat(commitOffset(client, group, null, log, 7)).isEqualTo(Errors.POLICY_VIOLATION);
    reconnect();
    assertThat(commitOffset(client, group, null, log, 7)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(commitOffset(client, group, null, log, 9)).isEqualTo(Errors.NONE);
  }

  @Test
  void letsANonMemberCommitAlternatelyOnTwoConnections() throws IOException {
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 0));
    long registeredEpoch = cluster.getAdmin().listConsumers(log).getFirst().epoch();
    assertThat(fetchCommitted(client, group, log).committedOffset()).isZero();
    try (WireClient other = cluster.connectTo(1)) {
      for (long offset = 1; offset <= 4; offset++) {
        assertThat(commitOffset(offset % 2 == 0 ? client : other, group, null, log, offset)).isEqualTo(Errors.NONE);
      }
    }
    assertThat(cluster.getAdmin().listConsumers(log).getFirst().epoch()).as("the epoch, which fences a native instance")
        .isGreaterThan(registeredEpoch);
  }

  @Test
  void keepsAReplacedNonMemberFencedWhenItRepeatsTheCheckpoint() throws IOException {
    assertThat(commitOffset(client, group, null, log, 5)).isEqualTo(Errors.NONE);
    try (WireClient successor = cluster.connectTo(1)) {
      JoinGroupResponseData member = joinGroup(successor, group, log);
      successor.call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()), 0);
    }

    assertThat(commitOffset(client, group, null, log, 5)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(commitOffset(client, group, null, log, 9)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void makesANewMemberThatClaimsPartitionsGiveThemUp() {
    JoinGroupRequestData request = createJoin(group, "", log);
    request.protocols().iterator().next().setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(
        new ConsumerPartitionAssignor.Subscription(List.of(log), null, List.of(new TopicPartition(log, 0))))));
    JoinGroupResponseData refusal = client.call(request);
    assertThat(refusal.errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());

    JoinGroupResponseData member = client.call(createJoin(group, refusal.memberId(), log));
    assertThat(member.members()).extracting(it -> it.memberId()).containsExactly(member.memberId());
  }

  @Test
  void stopsAnEvictedGroupAndKeepsItsCheckpoint() {
    JoinGroupResponseData member = joinGroup(client, group, log);
    commitOffset(client, group, member, log, 2);
    cluster.getAdmin().evictConsumer(log, group, "test");
    cluster.trimLog(log, 5);

    assertThat(repeatUntil(() -> sendHeartbeat(client, group, member), error -> error != Errors.NONE))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(joinGroup(client, group, log).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
    assertThat(commitOffset(client, group, null, log, 7)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(2);
    assertThat(fetchCommitted(client, group, log).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());

    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 5));
    assertThat(joinGroup(client, group, log).errorCode()).isZero();
  }

  @Test
  void refusesAndCountsCommitsOutsideTheLog() {
    cluster.trimLog(log, 5);
    long previousCount = cluster.countRefusals(KafkaRefusal.OFFSET_COMMIT);
    for (boolean isRegistered : List.of(false, true)) {
      for (long offset : List.of(-1L, -2L, 4L, 11L)) {
        assertThat(commitOffset(client, group, null, log, offset)).as("offset %d, registered: %s", offset, isRegistered)
            .isEqualTo(Errors.POLICY_VIOLATION);
      }
      assertThat(commitOffset(client, group, null, log, 7)).isEqualTo(Errors.NONE);
    }
    assertThat(cluster.countRefusals(KafkaRefusal.OFFSET_COMMIT)).isEqualTo(previousCount + 8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesMembersWhoseLogWasCreatedAgain(boolean hasResolvedNewLog) throws IOException {
    JoinGroupResponseData member = joinGroup(client, group, log);
    cluster.getAdmin().unregisterConsumer(log, group);
    cluster.getAdmin().deleteLog(log);
    cluster.getAdmin().createLog(log, Map.of("max-bytes", "1MiB"), 0);
    if (hasResolvedNewLog) {
      reconnect();
    }

    assertThat(commitOffset(client, group, member, log, 0)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void letsAMemberCommitBackwardButNotUndoAnOperatorsRewind() {
    JoinGroupResponseData member = joinGroup(client, group, log);
    for (long offset : List.of(8L, 4L, 9L)) {
      assertThat(commitOffset(client, group, member, log, offset)).isEqualTo(Errors.NONE);
      assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(offset);
    }
    cluster.getAdmin().rewindConsumer(log, group, 1);
    assertThat(commitOffset(client, group, member, log, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(1);
  }

  @Test
  void refusesANonMembersCommitOnTheSameConnectionAfterARewindUntilResumed() {
    for (long offset : List.of(8L, 4L, 9L)) {
      assertThat(commitOffset(client, group, null, log, offset)).isEqualTo(Errors.NONE);
    }
    cluster.getAdmin().rewindConsumer(log, group, 1);
    for (long offset : List.of(10L, 10L, 0L)) {
      assertThat(commitOffset(client, group, null, log, offset)).isEqualTo(Errors.POLICY_VIOLATION);
    }
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(1);
    cluster.getAdmin().resumeConsumer(log, group);
    assertThat(commitOffset(client, group, null, log, 2)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesANonMembersFirstCommitIfARewindFollowedItsOffsetFetch() {
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 5));
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(5);
    cluster.getAdmin().rewindConsumer(log, group, 1);
    cluster.getAdmin().resumeConsumer(log, group);
    assertThat(commitOffset(client, group, null, log, 7)).isEqualTo(Errors.POLICY_VIOLATION);

    assertThat(commitOffset(client, group, null, log, 1)).as("a commit of the checkpoint").isEqualTo(Errors.NONE);
    assertThat(commitOffset(client, group, null, log, 2)).isEqualTo(Errors.NONE);
  }

  @Test
  void fencesANonMemberAfterAToolResetsTheOffset() throws IOException {
    assertThat(commitOffset(client, group, null, log, 8)).isEqualTo(Errors.NONE);
    try (WireClient tool = cluster.connectTo(1)) {
      assertThat(commitOffset(tool, group, null, log, 3)).isEqualTo(Errors.NONE);
    }
    assertThat(commitOffset(client, group, null, log, 9)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(3);
  }

  @Test
  void fencesTheCommitsOfAnEarlierGenerationAndOfOutsiders() throws IOException {
    JoinGroupResponseData first = joinGroup(client, group, log);
    assertThat(commitOffset(client, group, null, log, 1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    try (WireClient standby = cluster.connectTo(1)) {
      standby.send(createJoin(group, "", log));
      waitUntil(() -> sendHeartbeat(client, group, first) == Errors.REBALANCE_IN_PROGRESS);
      assertThat(commitOffset(client, group, first, log, 2)).isEqualTo(Errors.NONE);
      JoinGroupResponseData leader = client.call(createJoin(group, first.memberId(), log));
      JoinGroupResponseData follower = standby.receive();
      assertThat(leader.members()).hasSize(2);

      standby.send(createSync(group, follower));
      assertThat(commitOffset(client, group, leader, log, 3)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
      client.call(createSync(group, leader));
      assertThat(standby.<SyncGroupResponseData>receive().assignment()).isEqualTo(Utils.utf8(follower.memberId()));
      assertThat(commitOffset(client, group, first, log, 4)).isEqualTo(Errors.ILLEGAL_GENERATION);
    }
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(2);
  }

  @Test
  void replacesAMemberThatStopsItsHeartbeats() {
    JoinGroupResponseData silent = client.call(createJoin(group, "", log).setSessionTimeoutMs(1_000));
    JoinGroupResponseData successor = joinGroup(client, group, log);
    assertThat(successor.members()).extracting(it -> it.memberId()).containsExactly(successor.memberId());
    assertThat(commitOffset(client, group, silent, log, 5)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void fencesTheEarlierHolderOfAnInstanceId() {
    JoinGroupResponseData earlier = client.call(createJoin(group, "", log).setGroupInstanceId("instance"));
    JoinGroupResponseData later = client.call(createJoin(group, "", log).setGroupInstanceId("instance"));
    assertThat(later.members()).hasSize(1);
    assertThat(client.<HeartbeatResponseData>call(createHeartbeat(group, earlier).setGroupInstanceId("instance"))
        .errorCode()).isEqualTo(Errors.FENCED_INSTANCE_ID.code());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "provisional"})
  void doesNotFenceAStaticMemberThatHasDiscardedItsMemberId(String memberId) {
    JoinGroupResponseData member = client.call(createJoin(group, "", log).setGroupInstanceId("instance"));
    client.call(createSync(group, member));
    OffsetCommitResponseData response = client.call(Requests.createCommit(group, log, 5).setMemberId(memberId)
        .setGenerationIdOrMemberEpoch(member.generationId()).setGroupInstanceId("instance"));

    assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
  }

  @Test
  void removesMembersThatStartedAtZeroIfAJoinFindsARegistration() {
    group = "console-consumer-2";
    JoinGroupResponseData member = joinGroup(client, group, log);
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 8));

    assertThat(client.<JoinGroupResponseData>call(createJoin(group, member.memberId(), log)).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(commitOffset(client, group, member, log, 3)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(joinGroup(client, group, log).errorCode()).isZero();
    assertThat(fetchCommitted(client, group, log).committedOffset()).isEqualTo(8);
  }

  @Test
  void namesTheRuleForAnInvalidGroupId() {
    FindCoordinatorResponseData response = client.call(new FindCoordinatorRequestData().setKey(""));
    assertThat(response.errorCode()).isEqualTo(Errors.INVALID_GROUP_ID.code());
    assertThat(response.errorMessage()).contains("'' is invalid");
  }

  @Test
  void givesEachGroupIdThatIsNoConsumerNameAConsumerOfItsOwn() {
    List<String> groupIds = List.of("billing::worker", "a b", "a_20b", "_internal", "größe");
    List<String> longIds = List.of("#".repeat(300), "#".repeat(301));
    for (String groupId : Stream.concat(groupIds.stream(), longIds.stream()).toList()) {
      assertThat(client.<FindCoordinatorResponseData>call(new FindCoordinatorRequestData().setKey(groupId)).errorCode())
          .isZero();
      assertThat(fetchCommitted(client, groupId, log).committedOffset()).isZero();
      assertThat(commitOffset(client, groupId, joinGroup(client, groupId, log), log, 3)).isEqualTo(Errors.NONE);
      assertThat(fetchCommitted(client, groupId, log).committedOffset()).isEqualTo(3);
    }
    assertThat(client.<ListGroupsResponseData>call(new ListGroupsRequestData()).groups()).extracting(it -> it.groupId())
        .containsAll(groupIds);
  }

  @Test
  void refusesALateCommitOnAnUnsubscribedLogThatANativeInstanceReads() {
    JoinGroupResponseData member = joinGroup(client, group, log);
    assertThat(fetchCommitted(client, group, log).committedOffset()).isZero();
    assertThat(commitOffset(client, group, member, log, 3)).isEqualTo(Errors.NONE);
    member = client.call(Requests.createJoin(group, member.memberId(), cluster.createLog(0)));
    client.call(Requests.createSync(group, member));
    assertThat(commitOffset(client, group, member, log, 4)).isEqualTo(Errors.NONE);
    member = client.call(Requests.createJoin(group, member.memberId(), "absent"));
    client.call(Requests.createSync(group, member));

    try (var _ = cluster.getClient().openConsumer(log, group)) {
      assertThat(commitOffset(client, group, member, log, 8)).isEqualTo(Errors.POLICY_VIOLATION);
      assertThat(cluster.getAdmin().listConsumers(log).getFirst().checkpointOffset()).isEqualTo(4);
    }
  }

  @Test
  void admitsAMemberWhoseTopicCanNameNoLog() {
    assertThat(joinGroup(client, group, "-absent").errorCode()).isZero();
  }

  @Test
  void readsALogWhoseNameBeginsWithAnUnderscore() {
    cluster.getAdmin().createLog("_schemas", Map.of("max-bytes", "1MiB"));
    cluster.appendRecords("_schemas", 1);
    assertThat(commitOffset(client, group, joinGroup(client, group, "_schemas"), "_schemas", 1)).isEqualTo(Errors.NONE);
  }

  private void reconnect() throws IOException {
    client.close();
    client = cluster.connectTo(1);
  }

  /** kafka-consumer-groups describes a group before it reads or resets its offsets. */
  private void reconnectAsTool() throws IOException {
    reconnect();
    client.call(new DescribeGroupsRequestData().setGroups(List.of(group)));
  }
}
