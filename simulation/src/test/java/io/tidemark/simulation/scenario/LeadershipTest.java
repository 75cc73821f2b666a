package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeadershipTest extends Scenario {
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void keepsTermWhenLinkBetweenLeaderAndFollowerIsCut(boolean toFollower, boolean toLeader) {
    long term = getStatus(nodeA).term();
    if (toFollower) {
      cluster.getNetwork().cutLink(nodeA.getNodeId(), nodeE.getNodeId());
    }
    if (toLeader) {
      cluster.getNetwork().cutLink(nodeE.getNodeId(), nodeA.getNodeId());
    }

    // In an idle log the follower stays as current as the others, so only their contact with the leader stops it.
    cluster.runFor(OBSERVATION_TIME);
    producer.appendFor(ofSeconds(1));
    removeFaults();
    producer.appendFor(ofSeconds(1));

    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(getStatus(node).term()).isEqualTo(term));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesLeaderThatCanOnlySendOrOnlyReceive(boolean canSend) {
    for (SimulatedNode follower : List.of(nodeB, nodeC, nodeD, nodeE)) {
      cluster.getNetwork().cutLink((canSend ? follower : nodeA).getNodeId(), (canSend ? nodeA : follower).getNodeId());
    }

    producer.appendFor(OBSERVATION_TIME);
    SimulatedNode leader = cluster.awaitLeader(logId);
    long term = getStatus(leader).term();
    producer.appendFor(OBSERVATION_TIME);

    assertThat(producer.awaitAcknowledgements()).isLessThan(OBSERVATION_TIME);
    assertThat(leader).isNotSameAs(nodeA);
    assertThat(getStatus(leader).term()).isEqualTo(term);
  }

  @Test
  void backsOffPreVotesWithoutDelayingElectionWhenVoterReturns() {
    nodeE.kill();
    producer.appendFor(ofMillis(100));
    producer.awaitAcknowledgements();
    nodeC.kill();
    nodeD.kill();
    filter.isolateNodes(nodeA);
    cluster.runFor(OBSERVATION_TIME);
    filter.removePartition();
    MessageRule requests = filter.holdMessages(ConsensusMessage.PreVoteRequest.class,
        frame -> frame.senderId() == nodeA.getNodeId() && frame.receiverId() == nodeB.getNodeId());
    cluster.runFor(OBSERVATION_TIME);
    int requestCount = requests.getMatchCount();
    assertThat(requestCount).isBetween(3, 8);

    // Node A has just begun a round, and only node A can win: node B's requests are dropped, and node E is behind.
    filter.holdMessagesFrom(nodeB, ConsensusMessage.PreVoteRequest.class);
    runUntil("the next round", () -> requests.getMatchCount() > requestCount);
    requests.deliverMessages();
    startNode(nodeE);

    cluster.runUntil("the election of node A", () -> isLeader(nodeA), ofMillis(250));
  }

  @Test
  void failsNoAppendDuringLeadershipTransfers() {
    for (SimulatedNode target : List.of(nodeB, nodeC, nodeD, nodeE, nodeA)) {
      producer.appendFor(ofMillis(100));
      sendRequest(cluster.awaitLeader(logId), new ReplicaRequest.TransferLeadership(logId, target.getNodeId()));
      producer.appendFor(ofMillis(100));
      assertThat(isLeader(target)).isTrue();
    }

    assertThat(producer.awaitAcknowledgements()).isLessThan(ofMillis(100));
    assertThat(readRecords(nodeA, 0)).hasSize(100);
  }

  @Test
  void clientAsksOnlySuccessorAfterTransfer() {
    producer.appendFor(ofMillis(300));
    Set<Integer> probedNodeIds = new HashSet<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof ReplicaRequest.DescribeReplica) {
        probedNodeIds.add(frame.receiverId());
      }
    });

    sendRequest(nodeA, new ReplicaRequest.TransferLeadership(logId, nodeC.getNodeId()));
    producer.appendFor(ofMillis(200));

    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    assertThat(probedNodeIds).containsExactly(nodeC.getNodeId());
  }

  @Test
  void busyClientOpensNoConnectionDuringTransfer() {
    Set<Long> connectionIds = new HashSet<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.senderId() > cluster.getNodes().size()) {
        connectionIds.add(frame.connectionId());
      }
    });
    producer.appendFor(ofSeconds(12));
    Set<Long> expectedIds = Set.copyOf(connectionIds);

    transferLeadership(nodeC);
    producer.appendFor(ofMillis(200));

    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    assertThat(connectionIds).isEqualTo(expectedIds);
  }

  @Test
  void resumesAppendsWhenTargetOfTransferDies() {
    filter.holdMessagesTo(nodeB, ConsensusMessage.TimeoutNow.class);
    callNode(nodeA, new ReplicaRequest.TransferLeadership(logId, nodeB.getNodeId()));
    nodeB.kill();

    producer.appendFor(ofSeconds(1));

    assertThat(producer.awaitAcknowledgements()).isLessThan(ofSeconds(1));
    assertThat(isLeader(nodeA)).isTrue();
  }
}
