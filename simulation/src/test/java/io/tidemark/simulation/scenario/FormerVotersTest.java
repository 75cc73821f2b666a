package io.tidemark.simulation.scenario;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormerVotersTest extends MoveScenario {
  @Test
  void electsNoLeaderAmongFormerVotersThatWereAllRestored() {
    List<SimulatedNode> metadataVoters = cluster.getMembers(LogDescriptor.METADATA_LOG_ID);
    List<SimulatedNode> former = selectVoters(metadataVoters);
    moveLog(former);
    List<SimulatedFileSystem.Image> oldDisks = former.stream().map(node -> node.getFileSystem().copyImage()).toList();
    moveLog(metadataVoters);
    runUntil("the removal of the files",
        () -> former.stream().allMatch(node -> metadataVoters.contains(node) || !node.storesReplica(logId)));

    for (int index = 0; index < former.size(); index++) {
      SimulatedNode restored = former.get(index);
      restored.restoreDisk(oldDisks.get(index));
      cluster.getNodes().stream().filter(node -> !former.contains(node))
          .forEach(node -> cluster.getNetwork().cutLink(node.getNodeId(), restored.getNodeId()));
    }
    former.forEach(this::startNode);

    assertNoneIsElected(former.toArray(SimulatedNode[]::new));
  }

  /** Returns the four nodes that are not {@code avoided} and one that is, at most two per rack. */
  private List<SimulatedNode> selectVoters(List<SimulatedNode> avoided) {
    List<SimulatedNode> others = cluster.getNodes().stream().sorted(Comparator.comparing(avoided::contains)).toList();
    return others.stream().filter(node -> others.subList(0, others.indexOf(node)).stream()
        .filter(earlier -> shareRack(earlier, node)).count() < 2).limit(5).toList();
  }

  private void moveLog(List<SimulatedNode> voters) {
    startMove(voters);
    cluster.awaitMoves(client);
    cluster.awaitConvergence(logId);
  }
}
