package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.createJoin;
import static io.tidemark.kafka.Requests.joinGroup;
import static io.tidemark.kafka.Requests.sendHeartbeat;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static io.tidemark.kafka.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group whose members the coordinator has lost gives no partition away while one of them is within a batch. */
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
  void doesNotWaitForAMemberThatHasClosedItsConnection() throws IOException {
    cluster.getAdmin().rewindConsumer(log, GROUP, 0);
    waitUntil(() -> sendHeartbeat(slow, GROUP, slowMember) == Errors.UNKNOWN_MEMBER_ID);
    slow.close();

    assertThat(joinGroup(fast, GROUP, log).members()).hasSize(1);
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
    fast.close();
    slow.close();
    cluster.stopNode(1);
    cluster.startNode(1);
    cluster.appendRecords(log, 1);
    connectClients();
  }

  private void connectClients() {
    fast = cluster.connectTo(cluster.findCoordinator());
    slow = cluster.connectTo(cluster.findCoordinator());
  }
}
