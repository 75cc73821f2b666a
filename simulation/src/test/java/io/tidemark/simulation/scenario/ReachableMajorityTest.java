package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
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

  /** A known issue: arriving bytes do not extend the time that a leader allows for a commit. */
  @Test
  void expectedToFailKeepsLeaderWhileOneFrameTakesSixSeconds() {
    producer.appendRecord();
    filter.holdMessagesFrom(nodeA, ConsensusMessage.FromLeader.class);
    producer.startAppend();

    for (int step = 0; step < 120; step++) {
      followers.forEach(node -> node.reportFrameProgress(logId, nodeA.getNodeId()));
      cluster.runFor(ofMillis(50));
    }
    boolean isStillLeader = isLeader(nodeA);

    assertThatThrownBy(() -> assertThat(isStillLeader).isTrue()).isInstanceOf(AssertionError.class);
  }

  /** A known issue: no follower replaces a leader whose messages are late but regular. */
  @Test
  void expectedToFailReplacesLeaderWhoseMessagesAreDelayed() {
    producer.appendRecord();
    Queue<MessageRule> delayedMessages = new ArrayDeque<>();

    // The delay grows to 250 ms in steps of 50 ms, and then lasts for about 20 s.
    for (int step = 0; step < 400; step++) {
      MessageRule messages = filter.holdMessagesFrom(nodeA, ConsensusMessage.FromLeader.class);
      producer.startAppend();
      cluster.runFor(ofMillis(50));
      messages.remove();
      delayedMessages.add(messages);
      if (delayedMessages.size() > Math.min(5, step / 4)) {
        delayedMessages.remove().deliverMessages();
      }
    }
    boolean isStillLeader = isLeader(nodeA);

    assertThatThrownBy(() -> assertThat(isStillLeader).isFalse()).isInstanceOf(AssertionError.class);
  }
}
