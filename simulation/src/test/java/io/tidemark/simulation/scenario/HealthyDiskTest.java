package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.fault.ReleaseUpgrade;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Power losses, stalls and upgrades leave traces that the checks for restored disks must not act on. */
class HealthyDiskTest extends Scenario {
  HealthyDiskTest() {
    super(SimulatedCluster.builder().formatVersion(FormatVersion.V1));
    producer.appendRecord();
    cluster.awaitConvergence(logId);
  }

  @Test
  void keepsReplicaThatRebootsAfterUpgradeWithPowerLoss() {
    ReleaseUpgrade.upgradeNode(nodeA, FormatVersion.V1);
    electAfterPowerLoss(nodeD);
    cluster.awaitConvergence(logId);
    removeFaults();
    transferLeadership(nodeA);
    cluster.awaitConvergence(logId);
    ReleaseUpgrade.upgradeNode(nodeB, FormatVersion.V1);

    nodeB.losePower();

    assertActivatesWithoutDiscard(nodeB);
  }

  /** Node B stores no activation of node A, which is older than the last history, and then needs a checkpoint. */
  @Test
  void keepsReplicaThatLacksTheActivationOfALeaderFromAnEarlierHistory() {
    ReleaseUpgrade.upgradeNode(nodeA, FormatVersion.V1);
    electAfterPowerLoss(nodeD);
    cluster.awaitConvergence(logId);
    List<SimulatedNode> rebooted = List.of(nodeB, nodeC, nodeD, nodeE);
    rebooted.forEach(SimulatedNode::losePower);
    restartNode(nodeA);
    rebooted.forEach(SimulatedNode::start);
    electLeader(nodeD);
    cluster.awaitConvergence(logId);
    removeFaults();
    ReleaseUpgrade.upgradeNode(nodeB, FormatVersion.V1);
    nodeB.losePower();
    transferLeadership(nodeA);
    deleteExistingEntries();
    // The deleted entries also have to leave the leader's cache.
    cluster.runFor(OBSERVATION_TIME);

    assertActivatesWithoutDiscard(nodeB);
  }

  @Test
  void electsLeaderDespiteUncommittedTimelineStarts() {
    leaveUncommittedTimelineStarts();

    losePowerAndRestartAll();

    assertThat(producer.appendRecord()).isOne();
  }

  @Test
  void blamesNoRestoreWhileVoterIsDown() {
    leaveUncommittedTimelineStarts();
    List<SimulatedNode> started = List.of(nodeA, nodeB, nodeC, nodeD);

    cluster.getNodes().forEach(SimulatedNode::losePower);
    filter.removeAllRules();
    started.forEach(this::startNode);
    cluster.runFor(OBSERVATION_TIME.multipliedBy(3));

    assertThat(started).map(node -> getStatus(node).waitingFor())
        .allSatisfy(reason -> assertThat(reason).isNotEmpty().doesNotContain("another history"));
  }

  /** To node A, the uncommitted rejoin looks like an activation by the election that started the history. */
  @Test
  void keepsReplicaThatAloneKnowsRejoinOfLeadersReplacement() {
    losePowerAndRestartAll();
    cluster.awaitConvergence(logId);
    List<SimulatedNode> rebooted = List.of(nodeA, nodeB, nodeD, nodeE);
    rebooted.forEach(SimulatedNode::losePower);
    restartNode(nodeC);
    rebooted.forEach(SimulatedNode::start);
    electLeader(nodeA);
    producer.appendRecord();
    cluster.awaitConvergence(logId);
    cluster.awaitConvergence(LogDescriptor.METADATA_LOG_ID);
    leaveUncommittedRejoinOfReplacement();
    electLeader(nodeC);
    producer.appendRecord();

    startNode(nodeA);

    runUntil("the activation or a discard", () -> nodeA.isActive(logId)
        || nodeA.findReplica(logId).filter(replica -> replica.getRaft().isLost()).isPresent());
    assertThat(nodeA.isActive(logId)).isTrue();
    producer.appendRecord();
    cluster.awaitConvergence(logId);
  }

  /** Only node A stores the rejoin of node C's second host, and loses power. Node C returns to its first host. */
  private void leaveUncommittedRejoinOfReplacement() {
    long lastIndex = getRaft(nodeA).getTail().getIndex();
    nodeC.kill();
    var firstDurabilityMarkers = nodeC.replaceDurabilityMarkers(Map.of());
    var firstDisk = nodeC.getFileSystem().copyImage();
    nodeC.eraseDisk();
    nodeC.start();
    runUntil("the rejoin entry",
        () -> getRaft(nodeA).getTail().getIndex() > lastIndex);
    filter.isolateNodes(nodeA);
    // The restart drops the messages in flight, and the durability markers keep these nodes active.
    List.of(nodeB, nodeC, nodeD, nodeE).forEach(SimulatedNode::kill);
    cluster.runFor(NORMAL_LATENCY);
    nodeA.losePower();
    nodeC.replaceDurabilityMarkers(firstDurabilityMarkers);
    nodeC.restoreDisk(firstDisk);
    filter.removeAllRules();
    List.of(nodeB, nodeC, nodeD, nodeE).forEach(SimulatedNode::start);
  }

  /** Only node A stores the first entry of a range of terms, and only node B that of the next term. */
  private void leaveUncommittedTimelineStarts() {
    electAfterPowerLoss(nodeA);
    long firstTerm = getRaft(nodeA).getTerm();
    List<SimulatedNode> stalled = List.of(nodeC, nodeD, nodeE);
    stalled.forEach(SimulatedNode::stallDisk);
    runUntil("a second campaign", () -> stalled.stream().allMatch(node -> getRaft(node).getTerm() > firstTerm));
    filter.holdMessages(ConsensusMessage.AppendEntries.class, _ -> true);
    stalled.forEach(SimulatedNode::resumeDisk);
    runUntil("the second election of node A", () -> isLeader(nodeA));
    filter.isolateNodes(nodeA);
    filter.allowCampaignsOnlyBy(nodeB);
    runUntil("the election of node B", () -> isLeader(nodeB));
    cluster.runFor(NORMAL_LATENCY);
  }

  private void assertActivatesWithoutDiscard(SimulatedNode node) {
    startNode(node);
    runUntil("the activation", () -> {
      node.findReplica(logId).ifPresent(replica -> assertThat(replica.getRaft().isLost()).as("lost").isFalse());
      return node.isActive(logId);
    });
  }

  private void electAfterPowerLoss(SimulatedNode candidate) {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    electLeader(candidate);
  }
}
