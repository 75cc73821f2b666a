package io.tidemark.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LostRange;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of three disks, which are beyond the fault model, and the operator's recovery from them. */
@Tag("long")
class LostMajorityTest extends Scenario {
  private final List<SimulatedNode> majority = List.of(nodeA, nodeB, nodeC);

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "restore", "reboot"})
  void electsNoLeaderWhenDurabilityMarkersShowThatMajorityWasRolledBack(String laterFault) {
    Map<SimulatedNode, SimulatedFileSystem.Image> oldDisks = copyDisks();
    filter.isolateNodes(nodeD, nodeE);
    producer.appendRecord();
    Map<SimulatedNode, SimulatedFileSystem.Image> currentDisks = copyDisks();
    filter.isolateGroups(cluster.getNodes().stream().map(List::of).toList());
    restoreDisks(oldDisks);
    cluster.runFor(ofSeconds(1));
    if (laterFault.equals("restore")) {
      restoreDisks(oldDisks);
    } else if (laterFault.equals("reboot")) {
      majority.forEach(SimulatedNode::losePower);
    }

    removeFaults();

    assertNoneIsElected(nodeA, nodeB, nodeC, nodeD, nodeE);
    assertThat(getStatus(nodeA).waitingFor()).contains("tidemark log trust-disks orders");
    restoreDisks(currentDisks);
  }

  @Test
  void electsNoLeaderWhenMarkersShowThatRebootedMajorityWasRolledBack() {
    Map<SimulatedNode, SimulatedFileSystem.Image> oldDisks = copyDisks();
    filter.isolateNodes(nodeD, nodeE);
    producer.appendRecord();
    cluster.runFor(ofSeconds(2));
    majority.forEach(SimulatedNode::losePower);
    Map<SimulatedNode, SimulatedFileSystem.Image> currentDisks = copyDisks();
    restoreDisks(oldDisks);

    removeFaults();

    assertNoneIsElected(nodeA, nodeB, nodeC, nodeD, nodeE);
    restoreDisks(currentDisks);
  }

  @ParameterizedTest
  @CsvSource({"0, ACTIVE", "10, RECOVERING"})
  void appliesTrustOnlyBeforeItsDeadline(int pauseSeconds, ReplicaStatus.State expectedState) {
    filter.isolateNodes(nodeC);
    nodeC.losePower();
    startNode(nodeC);
    cluster.getNetwork().resetConnections(client.getHostId(), nodeC.getNodeId());
    cluster.runFor(OBSERVATION_TIME);
    var report = (StatusResponse.ReplicaReport) callNode(nodeC, new ReplicaRequest.DescribeReplica(logId));
    nodeC.pause();
    var _ = sendRequest(nodeC,
        new ReplicaRequest.TrustDisk(logId, "alice", "the host lost power").withDeadline(report,
            Duration.ofSeconds(5)));
    cluster.runFor(Duration.ofSeconds(pauseSeconds));

    nodeC.resume();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(getStatus(nodeC).state()).isEqualTo(expectedState);
  }

  @Test
  void keepsTrustedDiskUnmarkedWhenKilledDuringActivation() {
    producer.appendRecord();
    cluster.awaitConvergence(logId);
    filter.isolateNodes(nodeA);
    nodeA.eraseDisk();
    startNode(nodeA);
    List.of(nodeB, nodeC).forEach(SimulatedNode::kill);
    cluster.runFor(OBSERVATION_TIME);
    filter.removeAllRules();
    cluster.runFor(OBSERVATION_TIME);
    var _ = sendRequest(nodeA, new ReplicaRequest.TrustDisk(logId, "alice", "two nodes are gone"));
    runUntil("the end of the fault in the hard state", () -> !getRaft(nodeA).isLost());
    long operationCount = nodeA.getFileSystem().getOperationCount();
    runUntil("the write of the hard state", () -> nodeA.getFileSystem().getOperationCount() > operationCount);

    restartNode(nodeA);

    boolean isMarked = getRaft(nodeA).isRolledBack() && !getRaft(nodeA).isLost();
    assertThat(isMarked).isFalse();
  }

  @Test
  void recoversByItselfWhenIntactVoterHoldsWhatRolledBackMajorityHad() {
    Map<SimulatedNode, SimulatedFileSystem.Image> oldDisks = copyDisks();
    producer.appendRecord();
    cluster.awaitConvergence(logId);

    restoreDisks(oldDisks);

    assertThat(cluster.awaitResult(producer.startAppend())).isEqualTo(1);
  }

  @Test
  void trustedOldCopiesElectOnlyMostCompleteReachableVoter() {
    Map<SimulatedNode, SimulatedFileSystem.Image> oldDisks = copyDisks();
    producer.appendRecord();
    cluster.awaitConvergence(logId);
    nodeE.kill();
    nodeD.losePower();
    restoreDisks(oldDisks);
    MessageRule preVotes = filter.holdMessagesFrom(nodeD, ConsensusMessage.PreVoteRequest.class);
    startNode(nodeD);
    cluster.runFor(OBSERVATION_TIME);

    majority.forEach(this::trustDisk);

    assertNoneIsElected(nodeA, nodeB, nodeC);
    preVotes.remove();
    long offset = cluster.awaitResult(producer.startAppend());
    assertThat(nodeD.findReplica(logId).orElseThrow().getRetention().getLostRanges().ranges())
        .singleElement().returns(1L, LostRange::fromOffset).returns(offset, LostRange::toOffset);
  }

  @Test
  void trustsNoDiskWhileReachableVoterHasNotReadItsOwn() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    majority.forEach(this::startNode);
    nodeD.start();
    nodeD.stallMaintenance();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(trustDisk(nodeA)).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.message()).contains("node " + nodeD.getNodeId() + " may hold more"));
    assertThat(getStatus(nodeA).state()).isEqualTo(ReplicaStatus.State.RECOVERING);
  }

  @Test
  void recordsTrustOfReplicaThatCannotSendItsDecision() {
    nodeD.kill();
    majority.forEach(SimulatedNode::losePower);
    majority.forEach(this::startNode);
    cluster.runFor(OBSERVATION_TIME);
    MessageRule decisions = cluster.getNetwork().addRule(frame -> frame.message() instanceof LogRequest.Control control
        && control.command() instanceof PolicyCommand.RecordTrustedDisk);

    List.of(nodeA, nodeB).forEach(this::trustDisk);
    producer.appendRecord();

    assertThat(getCommittedLog().getDecisions()).extracting(Decision::type)
        .containsExactlyInAnyOrder(Decision.Type.DISK_TRUSTED, Decision.Type.DISK_TRUSTED, Decision.Type.POLICY_CHANGE);
    decisions.remove();
  }

  @Test
  void advisesNoTrustWhileActiveMajorityAnswers() {
    filter.holdMessagesTo(nodeC, ConsensusMessage.FromLeader.class);
    nodeC.losePower();
    startNode(nodeC);
    assertThat(getStatus(nodeC).waitingFor()).doesNotContain("trust-disks");

    cluster.runFor(OBSERVATION_TIME);

    assertThat(getStatus(nodeC).waitingFor()).contains("waiting for a leader").doesNotContain("trust-disks");
  }

  private Response trustDisk(SimulatedNode node) {
    // A connection from before a power loss would lose the request.
    cluster.getNetwork().resetConnections(client.getHostId(), node.getNodeId());
    cluster.runFor(ofSeconds(1));
    return callNode(node, new ReplicaRequest.TrustDisk(logId, "alice", "three disks failed"));
  }

  private Map<SimulatedNode, SimulatedFileSystem.Image> copyDisks() {
    return majority.stream().collect(Collectors.toMap(node -> node, node -> node.getFileSystem().copyImage()));
  }

  private void restoreDisks(Map<SimulatedNode, SimulatedFileSystem.Image> disks) {
    majority.forEach(node -> node.restoreDisk(disks.get(node)));
    majority.forEach(this::startNode);
  }
}
