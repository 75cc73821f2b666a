package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.FileDamage;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replica restarts without its files while its node stays up, so no peer transition wakes the sleeping leader. */
class ReplicaRestartTest extends MoveScenario {
  /** A founder that shares its rack with another, so that it and the four spares are placed 2-2-1. */
  private final SimulatedNode keptVoter = founders.stream()
      .filter(node -> founders.stream().anyMatch(other -> other != node && shareRack(node, other))).findFirst()
      .orElseThrow();

  ReplicaRestartTest() {
    startMove(Stream.concat(Stream.of(keptVoter), spares.stream()).toList());
    cluster.awaitMoves(client);
    if (cluster.awaitLeader(logId) != spares.getFirst()) {
      transferLeadership(spares.getFirst());
    }
    deleteExistingEntries();
    producer.appendSegments(6);
    cluster.awaitConvergence(logId);
  }

  @Test
  void wakesLeaderWhenAllOtherInitialVotersHaveLeft() {
    assertRejoinsAfterDiscardingFiles(keptVoter);
  }

  @Test
  void wakesLeaderWhenInitialMembershipForbidsCampaign() {
    assertRejoinsAfterDiscardingFiles(spares.getLast());
  }

  private void assertRejoinsAfterDiscardingFiles(SimulatedNode node) {
    long term = getStatus(spares.getFirst()).term();
    node.kill();
    for (String suffix : List.of(".segment", ".checkpoint")) {
      node.getFileSystem().listFiles().stream()
          .filter(file -> file.startsWith(node.getReplicaPath(logId)) && file.toString().endsWith(suffix)).sorted()
          .toList().reversed().stream().skip(2)
          .forEach(file -> node.damageFile(file, FileDamage.DELETED));
    }
    // The replica discards its files once a peer has answered its query for the floor.
    MessageRule floorQueries = cluster.getNetwork().addRule(frame -> frame.senderId() == node.getNodeId()
        && frame.message() instanceof LogRequest.Inspect inspect && inspect.logId() == logId);
    startNode(node);
    cluster.runFor(OBSERVATION_TIME);
    floorQueries.remove();
    runUntil("the restart without state", () -> getStatus(node).state() == ReplicaStatus.State.LOST);

    cluster.runUntil("the rejoin", () -> node.isActive(logId), OBSERVATION_TIME);

    assertThat(getStatus(node).term()).isEqualTo(term);
  }
}
