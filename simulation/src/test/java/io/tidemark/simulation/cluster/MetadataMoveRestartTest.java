package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.Membership;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All nodes lose power after the metadata log has gained a voter, and no stored catalog has that move. */
class MetadataMoveRestartTest extends ControllerScenario {
  private static final int NEW_VOTER_ID = 6;
  private static final List<Integer> INITIAL_VOTER_IDS = List.of(1, 2, 3, 4, 5);
  private static final List<Integer> TARGET_VOTER_IDS = List.of(1, 2, 3, 4, NEW_VOTER_ID);

  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, true, true", "false, false, false"})
  void electsLeaderAfterNewVoterLosesReplica(boolean isJoint, boolean isFounder, boolean isErased) {
    startCluster(isFounder ? 6 : 5, Map.of());
    SimulatedNode newVoter = isFounder ? cluster.getNode(NEW_VOTER_ID) : addNode("new-rack", "1GiB");
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedFileSystem.Image diskBeforeMove = newVoter.getFileSystem().copyImage();
    losePowerDuringMove(isJoint);

    if (isErased) {
      newVoter.eraseDisk();
    } else {
      newVoter.restoreDisk(diskBeforeMove);
    }
    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.awaitLeader(METADATA_LOG_ID);
    cluster.awaitMoves(cluster.getClient());
    cluster.awaitConvergence(METADATA_LOG_ID);
    assertThat(cluster.getCommittedLog(METADATA_LOG_ID).getMembership().voters()).isEqualTo(TARGET_VOTER_IDS);
    assertThat(newVoter.isActive(METADATA_LOG_ID)).isTrue();
  }

  /** Cuts the power once an initial voter has flushed the joint membership, or the final one. */
  private void losePowerDuringMove(boolean isJoint) {
    assertThat(cluster.getCommittedLog(METADATA_LOG_ID).getMembership().voters()).isEqualTo(INITIAL_VOTER_IDS);
    // The maintenance executor writes the catalog file.
    INITIAL_VOTER_IDS.forEach(nodeId -> cluster.getNode(nodeId).stallMaintenance());
    callAnyNode(new NodeRequest.ChangeReplicas(METADATA_LOG_ID, TARGET_VOTER_IDS, List.of(), List.of(), "operator"));
    cluster.runUntil("a durable membership with joint=" + isJoint,
        () -> INITIAL_VOTER_IDS.stream().anyMatch(nodeId -> hasDurableMembership(cluster.getNode(nodeId), isJoint)),
        TIMEOUT);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::resumeDisk);
  }

  private static boolean hasDurableMembership(SimulatedNode node, boolean isJoint) {
    return node.findReplica(METADATA_LOG_ID).filter(replica -> {
      Membership membership = replica.getRaft().getMembership();
      return membership.joint() == isJoint && membership.getRole(NEW_VOTER_ID) == Membership.Role.VOTER
          && replica.getStatus().durableIndex() >= membership.index();
    }).isPresent();
  }
}
