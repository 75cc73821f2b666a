package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.createHeartbeat;
import static io.tidemark.kafka.Requests.createJoin;
import static io.tidemark.kafka.Requests.joinGroup;
import static io.tidemark.kafka.Requests.sendHeartbeat;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static io.tidemark.kafka.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group whose members the coordinator has lost gives no partition away while one of them is within a batch. */
@Tag("long")
class ReplacedGroupTest {
  private static final String GROUP = "indexer";

  private TestCluster cluster;
  private String log;
  private WireClient fast;
  private WireClient slow;
  private JoinGroupResponseData fastMember;
  private JoinGroupResponseData slowMember;

  @BeforeEach
  void joinTwoMembers(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    log = cluster.createLog(3);
    connectClients();
    fastMember = joinGroup(fast, GROUP, log);
    slow.send(createJoin(GROUP, "", log));
    waitUntil(() -> sendHeartbeat(fast, GROUP, fastMember) == Errors.REBALANCE_IN_PROGRESS);
    fastMember = fast.call(createJoin(GROUP, fastMember.memberId(), log));
    slowMember = slow.receive();
  }

  @AfterEach
  void stopCluster() throws IOException {
    fast.close();
    slow.close();
    cluster.close();
  }

  @Test
  void waitsForEachMemberOfThePreviousCoordinatorAndRaisesTheGeneration() throws IOException {
    restartNode();
    assertThat(sendHeartbeat(fast, GROUP, fastMember)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    checkThatTheJoinWaits(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void waitsForEachMemberAfterARewind() {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    waitUntil(() -> sendHeartbeat(fast, GROUP, fastMember) == Errors.UNKNOWN_MEMBER_ID);

    checkThatTheJoinWaits(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void waitsForAMemberThatHasLostItsConnectionAlsoIfANewLibrdkafkaClientWithItsHostAndIdJoins() throws IOException {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    reconnectSlowClientAsJava();
    waitUntil(() -> sendHeartbeat(slow, GROUP, slowMember) == Errors.ILLEGAL_GENERATION);
    leaveGroup(fast, fastMember);
    slow.close();
    fast.close();
    connectClients();
    Requests.identifyClient(fast, "librdkafka");

    fast.send(createJoin(GROUP, "", log).setSessionTimeoutMs(1_000));
    waitForSessionTimeout();

    assertThat(describeGroup().groupState()).isEqualTo("PreparingRebalance");
  }

  @Test
  void waitsForAMemberThatHasLostItsConnectionOnlyForItsPollInterval() throws IOException {
    reconnectSlowClientAsJava();
    JoinGroupResponseData lost = slow.call(createJoin("other", "", log).setRebalanceTimeoutMs(500));
    slow.call(Requests.createSync("other", lost));
    cluster.getAdmin().rewindConsumer(log, "other", 0);
    waitUntil(() -> sendHeartbeat(slow, "other", lost) != Errors.NONE);
    slow.close();

    assertThat(joinGroup(fast, "other", log).members()).hasSize(1);
  }

  /**
   * As in {@code close()} with automatic commits. A known issue: a client that commits within a batch, and then loses
   * its connection, sends the same.
   */
  @Test
  void doesNotWaitForAMemberThatClosesItsConnectionAfterARefusedCommit() throws IOException {
    restartNode();
    leaveGroup(fast, fastMember);
    reconnectSlowClientAsJava();
    assertThat(Requests.commitOffset(slow, GROUP, slowMember, log, 1)).isEqualTo(Errors.ILLEGAL_GENERATION);
    slow.close();

    assertThat(joinGroup(fast, GROUP, log).members()).hasSize(1);
  }

  /** kafka-clients sends no heartbeat after error 22, but keeps its member id. */
  @Test
  void waitsForAJavaMemberThatThePreviousCoordinatorHasToldToJoin() throws IOException {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    waitUntil(() -> sendHeartbeat(fast, GROUP, fastMember) == Errors.UNKNOWN_MEMBER_ID);
    leaveGroup(fast, fastMember);
    try (WireClient java = cluster.connectTo(1)) {
      Requests.identifyAsJavaClient(java);
      assertThat(sendHeartbeat(java, GROUP, slowMember)).isEqualTo(Errors.ILLEGAL_GENERATION);
    }
    restartNode();
    Requests.identifyClient(fast, "librdkafka");

    fast.send(createJoin(GROUP, "", log).setSessionTimeoutMs(1_000));
    waitForSessionTimeout();
    assertThat(describeGroup().groupState()).isEqualTo("PreparingRebalance");
    assertThat(slow.<JoinGroupResponseData>call(createJoin(GROUP, slowMember.memberId(), log)).errorCode())
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    slow.send(createJoin(GROUP, "", log));

    assertThat(fast.<JoinGroupResponseData>receive().members()).hasSize(2);
  }

  /** Neither member sends a heartbeat after error 25, and neither has a member id with which to join. */
  @Test
  void waitsForAMemberThatThePreviousCoordinatorHasToldToJoin() throws IOException {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    waitUntil(() -> sendHeartbeat(slow, GROUP, slowMember) == Errors.UNKNOWN_MEMBER_ID);
    assertThat(sendHeartbeat(fast, GROUP, fastMember)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    restartNode();

    fast.send(createJoin(GROUP, "", log).setSessionTimeoutMs(1_000));
    waitForSessionTimeout();
    assertThat(describeGroup().groupState()).isEqualTo("PreparingRebalance");
    slow.send(createJoin(GROUP, "", log));
    assertThat(fast.<JoinGroupResponseData>receive().members()).hasSize(2);
  }

  @Test
  void recognizesALibrdkafkaMemberOnANewConnectionByItsEarlierRequests() throws IOException {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    waitUntil(() -> sendHeartbeat(slow, GROUP, slowMember) == Errors.UNKNOWN_MEMBER_ID);
    leaveGroup(fast, fastMember);
    restartNode();
    Requests.identifyClient(slow, "librdkafka");
    IntStream.range(0, 3).forEach(_ -> describeGroup());

    assertThat(joinGroup(slow, GROUP, log).members()).hasSize(1);
  }

  /**
   * A cooperative member of kafka-clients drops its member id when a join is refused. A known issue: a new client with
   * its host and client id sends the same.
   */
  @Test
  void recognizesAJavaMemberWithoutMemberIdOnANewConnection() throws IOException {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    waitUntil(() -> sendHeartbeat(slow, GROUP, slowMember) == Errors.UNKNOWN_MEMBER_ID);
    leaveGroup(fast, fastMember);
    restartNode();
    Requests.identifyAsJavaClient(slow);

    assertThat(joinGroup(slow, GROUP, log).members()).hasSize(1);
  }

  /** A known issue: such a client's join on a new connection equals that of a new one with its host and client id. */
  @Test
  void expectedToFailWaitsForAMemberThatNamesNoSoftwareIfANewClientWithItsHostAndIdJoins() throws IOException {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    waitUntil(() -> sendHeartbeat(slow, GROUP, slowMember) == Errors.UNKNOWN_MEMBER_ID);
    leaveGroup(fast, fastMember);
    restartNode();

    assertThat(joinGroup(fast, GROUP, log).members()).hasSize(1);
  }

  /** A known issue: the member may be in a batch, but a client that ends sends the same. */
  @Test
  void expectedToFailWaitsForAMemberOtherThanKafkaClientsThatHasClosedItsConnection() throws IOException {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    waitUntil(() -> sendHeartbeat(slow, GROUP, slowMember) == Errors.UNKNOWN_MEMBER_ID);
    slow.close();

    assertThat(joinGroup(fast, GROUP, log).members()).hasSize(1);
  }

  @Test
  void waitsForAMemberThatHasNotFoundTheNextCoordinator() throws IOException {
    restartNode();
    assertThat(fast.<JoinGroupResponseData>call(createJoin(GROUP, fastMember.memberId(), log)).errorCode())
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());

    fast.send(createJoin(GROUP, "", log).setSessionTimeoutMs(1_000));
    waitForSessionTimeout();
    assertThat(describeGroup().groupState()).isEqualTo("PreparingRebalance");
    leaveGroup(slow, slowMember);
    assertThat(fast.<JoinGroupResponseData>receive().members()).hasSize(1);
  }

  @Test
  void doesNotWaitForMembersThatHaveLeftAndRaisesTheGeneration() throws IOException {
    leaveGroup(fast, fastMember);
    leaveGroup(slow, slowMember);
    restartNode();

    assertThat(joinGroup(fast, GROUP, log).generationId()).isGreaterThan(slowMember.generationId());
  }

  @Test
  void waitsForASilentMemberOnlyForItsSessionTimeout() throws IOException {
    fast.call(createJoin("other", "", log).setSessionTimeoutMs(1_000));
    restartNode();

    assertThat(joinGroup(fast, "other", log).members()).hasSize(1);
  }

  @Test
  void replacesAStaticMemberOfThePreviousCoordinatorAndKeepsItFenced() throws IOException {
    JoinGroupRequestData join = createJoin("static", "", log).setGroupInstanceId("instance-1");
    JoinGroupResponseData replaced = slow.call(join);
    restartNode();
    JoinGroupResponseData successor = fast.call(join);
    assertThat(successor.members()).hasSize(1);
    restartNode();

    assertThat(slow.<HeartbeatResponseData>call(createHeartbeat("static", replaced).setGroupInstanceId("instance-1"))
        .errorCode()).isEqualTo(Errors.FENCED_INSTANCE_ID.code());
    assertThat(slow.<JoinGroupResponseData>call(join.duplicate().setMemberId(replaced.memberId())).errorCode())
        .isEqualTo(Errors.FENCED_INSTANCE_ID.code());
    assertThat(sendHeartbeat(fast, "static", successor)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** Returns once the coordinator has expired a member of another group, whose session timeout is 1 s. */
  private void waitForSessionTimeout() throws IOException {
    repeatUntil(this::describeGroup, group -> !group.members().isEmpty());
    try (WireClient probe = cluster.connectTo(1)) {
      probe.call(createJoin("probe", "", log).setSessionTimeoutMs(1_000));
      assertThat(joinGroup(probe, "probe", log).members()).hasSize(1);
    }
  }

  private static void leaveGroup(WireClient client, JoinGroupResponseData member) {
    client.call(new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(member.memberId()), 1);
  }

  private void checkThatTheJoinWaits(Errors heartbeatError) {
    fast.send(createJoin(GROUP, "", log));
    assertThat(repeatUntil(this::describeGroup, group -> !group.members().isEmpty()).groupState())
        .isEqualTo("PreparingRebalance");
    assertThat(sendHeartbeat(slow, GROUP, slowMember)).isEqualTo(heartbeatError);
    assertThat(describeGroup().groupState()).isEqualTo("PreparingRebalance");

    slow.send(createJoin(GROUP, "", log));
    JoinGroupResponseData leader = fast.receive();
    assertThat(leader.generationId()).isGreaterThan(slowMember.generationId());
    assertThat(leader.members()).hasSize(2);
  }

  private DescribeGroupsResponseData.DescribedGroup describeGroup() {
    return slow.<DescribeGroupsResponseData>call(new DescribeGroupsRequestData().setGroups(List.of(GROUP))).groups()
        .getFirst();
  }

  private void restartNode() throws IOException {
    cluster.stopNode(1);
    fast.close();
    slow.close();
    cluster.startNode(1);
    cluster.appendRecords(log, 1);
    connectClients();
  }

  private void reconnectSlowClientAsJava() throws IOException {
    slow.close();
    slow = cluster.connectTo(1);
    Requests.identifyAsJavaClient(slow);
  }

  private void connectClients() {
    fast = cluster.connectTo(cluster.findCoordinator());
    slow = cluster.connectTo(cluster.findCoordinator());
  }
}
