package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node C has run on a second host, and returns to the first, whose disk and durability marker match each other. */
class SupersededRunTest extends Scenario {
  private SimulatedFileSystem.Image firstDisk;
  private Map<Long, DurabilityMarkerStore> firstDurabilityMarkers;

  @BeforeEach
  void rejoinOnSecondHost() {
    firstDurabilityMarkers = nodeC.replaceDurabilityMarkers(Map.of());
    firstDisk = nodeC.getFileSystem().copyImage();
    nodeC.eraseDisk();
    startNode(nodeC);
    cluster.awaitConvergence(logId);
  }

  @Test
  void electsNoStaleCandidateWithVoteOfSupersededRun() {
    filter.isolateNodes(nodeD, nodeE);
    producer.appendRecord();
    filter.isolateNodes(nodeA, nodeB);
    List.of(nodeD, nodeE).forEach(this::restartNode);

    returnToFirstHost();

    assertNoneIsElected(nodeC, nodeD, nodeE);
  }

  /** Nodes D and E vote in the election that activates the replacement, but receive no entry of that term. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsNoStaleCandidateAfterUnanimousElectionActivatedReplacement(boolean isSupersededRunCandidate) {
    nodeC.kill();
    firstDurabilityMarkers = nodeC.replaceDurabilityMarkers(Map.of());
    firstDisk = nodeC.getFileSystem().copyImage();
    nodeC.eraseDisk();
    List.of(nodeA, nodeB).forEach(SimulatedNode::losePower);
    List.of(nodeD, nodeE).forEach(node -> filter.holdMessagesTo(node, ConsensusMessage.FromLeader.class));
    filter.allowCampaignsOnlyBy(nodeA);
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::start);
    producer.appendRecord();
    List.of(nodeA, nodeB, nodeC, nodeD, nodeE).forEach(SimulatedNode::kill);
    filter.removeAllRules();
    filter.allowCampaignsOnlyBy(isSupersededRunCandidate ? nodeC : nodeD);
    List.of(nodeD, nodeE).forEach(this::startNode);

    returnToFirstHost();

    assertNoneIsElected(nodeC, nodeD, nodeE);
  }

  @Test
  void doesNotCountSupersededRunTowardCommit() {
    filter.isolateNodes(nodeD, nodeE);
    filter.allowCampaignsOnlyBy(nodeA);
    returnToFirstHost();

    CompletableFuture<Long> append = producer.startAppend();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(append).isNotDone();
  }

  /** In the marker's term, the disk may also lack the marker's vote. In a later term, only the activation differs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsDurabilityMarkerOfAnotherActivationWhosePositionDiskHolds(boolean hasLaterTerm) {
    if (hasLaterTerm) {
      transferLeadership(nodeB);
      cluster.awaitConvergence(logId);
    }
    filter.holdMessagesTo(nodeC, ConsensusMessage.FromLeader.class);

    nodeC.replaceDurabilityMarkers(firstDurabilityMarkers);
    startNode(nodeC);

    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.RECOVERING);
  }

  private void returnToFirstHost() {
    nodeC.replaceDurabilityMarkers(firstDurabilityMarkers);
    nodeC.restoreDisk(firstDisk);
    startNode(nodeC);
  }
}
