package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Slow voters. Once two voters are lost, every election and every commit needs the three others. */
class OverloadTest extends Scenario {
  @Test
  void winsCampaignWhoseVotesArriveAfterElectionTimeout() {
    long term = getStatus(nodeA).term();
    filter.allowCampaignsOnlyBy(nodeC);
    MessageRule votes = filter.holdMessagesFrom(nodeE, ConsensusMessage.Vote.class);
    nodeB.kill();
    nodeA.kill();
    runUntil("the vote of node E", () -> votes.getMatchCount() > 0);
    MessageRule laterMessages = filter.holdMessagesFrom(nodeE, ConsensusMessage.class);
    cluster.runFor(ofSeconds(1));

    for (MessageRule rule : List.of(votes, laterMessages)) {
      rule.remove();
      rule.deliverMessages();
    }

    assertThat(getStatus(cluster.awaitLeader(logId)).term()).isEqualTo(term + 1);
  }

  @Test
  void startsNoFurtherCampaignWhileVoteWaitsForDisk() {
    long term = getStatus(nodeA).term();
    nodeE.stallDisk();
    nodeB.kill();
    nodeA.kill();
    cluster.runFor(OBSERVATION_TIME);

    nodeE.resumeDisk();

    assertThat(getStatus(cluster.awaitLeader(logId)).term()).isEqualTo(term + 1);
  }

  @Test
  void keepsLeaderWhileOneOfItsLastTwoFollowersIsSlow() {
    long term = getStatus(nodeA).term();
    pauseTwoFollowers();

    nodeC.pause();
    producer.appendFor(ofSeconds(2));
    nodeC.resume();

    producer.awaitAcknowledgements();
    assertThat(getStatus(nodeA).term()).isEqualTo(term);
  }

  @Test
  void keepsLeaderThatWasTooSlowToSendHeartbeats() {
    long term = getStatus(nodeA).term();
    // The followers do not campaign, as when they sleep or are slow themselves.
    filter.allowCampaignsOnlyBy(nodeA);
    producer.appendFor(ofSeconds(1));

    nodeA.slowDownEventLoops(ofMillis(700));
    producer.appendFor(ofSeconds(2));
    nodeA.slowDownEventLoops(ofMillis(0));

    producer.awaitAcknowledgements();
    assertThat(getStatus(nodeA).term()).isEqualTo(term);
  }

  @Test
  void replacesLeaderThatCannotReceiveWhenLostVotersReturn() {
    pauseTwoFollowers();

    for (SimulatedNode follower : List.of(nodeB, nodeC, nodeD, nodeE)) {
      cluster.getNetwork().cutLink(follower.getNodeId(), nodeA.getNodeId());
      follower.resume();
    }
    producer.appendFor(ofMillis(2_500));

    assertThat(isLeader(nodeA)).isFalse();
    assertThat(cluster.awaitLeader(logId)).isNotSameAs(nodeA);
  }

  @Test
  void stepsDownAfterShortTimeoutWhenOtherVotersCanElectSuccessor() {
    producer.appendFor(ofSeconds(1));

    filter.isolateNodes(nodeA, nodeB);
    producer.appendFor(ofMillis(700));

    assertThat(isLeader(nodeA)).isFalse();
  }

  private void pauseTwoFollowers() {
    nodeD.pause();
    nodeE.pause();
    producer.appendFor(ofSeconds(2));
  }
}
