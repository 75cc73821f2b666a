package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code node ok-to-stop} approves a stop if a majority of the other voters is active, current and not silent. */
class FollowerLinksTest extends Scenario {
  /** A known issue: only the leader reports its links. */
  @Test
  void expectedToFailReportsShowThatOnlyTheLeaderConnectsTheFollowers() {
    for (SimulatedNode first : List.of(nodeB, nodeC)) {
      for (SimulatedNode second : List.of(nodeD, nodeE)) {
        cluster.getNetwork().cutLink(first.getNodeId(), second.getNodeId());
        cluster.getNetwork().cutLink(second.getNodeId(), first.getNodeId());
      }
    }
    producer.appendRecord();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(cluster.getMembers(logId)).allSatisfy(node -> {
      ReplicaStatus status =
          ((StatusResponse.ReplicaReport) callNode(node, new ReplicaRequest.DescribeReplica(logId))).status();
      assertThat(status.state()).isEqualTo(ReplicaStatus.State.ACTIVE);
      assertThat(status.leaderId()).isEqualTo(nodeA.getNodeId());
      assertThat(status.durableIndex()).isEqualTo(getCommittedLog().getCommitIndex());
      assertThat(status.waitingFor()).isEmpty();
      assertThat(status.silentFollowerIds()).isEmpty();
    });
    nodeA.kill();
    assertNoneIsElected(nodeB, nodeC, nodeD, nodeE);
  }
}
