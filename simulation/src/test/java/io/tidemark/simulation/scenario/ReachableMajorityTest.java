package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A log whose majority is reachable keeps its leader, or gets one that its clients reach. */
class ReachableMajorityTest extends Scenario {
  private final List<SimulatedNode> followers = List.of(nodeB, nodeC, nodeD, nodeE);

  @Test
  void keepsLeaderWhileItsMessagesWaitBehindLargeFrame() {
    producer.appendRecord();
    long term = getStatus(nodeA).term();
    MessageRule messages = filter.holdMessagesFrom(nodeA, ConsensusMessage.FromLeader.class);
    CompletableFuture<Long> append = producer.startAppend();

    for (int step = 0; step < 40; step++) {
      followers.forEach(node -> node.reportFrameProgress(logId, nodeA.getNodeId()));
      cluster.runFor(ofMillis(50));
    }
    messages.remove();

    assertThat(cluster.awaitResult(append)).isEqualTo(1);
    assertThat(getStatus(nodeA).term()).isEqualTo(term);
  }

  @Test
  void keepsUnanimouslyElectedLeaderWhileItsVotersCatchUp() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    filter.holdMessages(ConsensusMessage.AppendEntries.class, _ -> true);
    cluster.getNodes().forEach(SimulatedNode::start);
    runUntil("a leader", () -> cluster.findLeader(logId).isPresent());
    SimulatedNode leader = cluster.findLeader(logId).orElseThrow();
    long term = getStatus(leader).term();

    cluster.runFor(ofSeconds(4));

    assertThat(isLeader(leader)).isTrue();
    assertThat(getStatus(leader).term()).isEqualTo(term);
  }

  @Test
  void movesLeadershipWhenClientsReachOnlyFollowers() {
    producer.appendRecord();
    cluster.getNetwork().cutLink(client.getHostId(), nodeA.getNodeId());
    cluster.getNetwork().cutLink(nodeA.getNodeId(), client.getHostId());

    assertThat(cluster.awaitResult(producer.startAppend())).isEqualTo(1);
  }
}
