package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log whose majority is reachable keeps its leader, or gets one that its clients reach. */
@Tag("long")
class ReachableMajorityTest extends Scenario {
  private final List<SimulatedNode> followers = List.of(nodeB, nodeC, nodeD, nodeE);

  @Test
  void keepsLeaderWhileItsMessagesWaitBehindLargeFrame() {
    producer.appendRecord();
    long term = getStatus(nodeA).term();
    MessageRule messages = filter.holdMessagesFrom(nodeA, ConsensusMessage.FromLeader.class);
    CompletableFuture<Long> append = producer.startAppend();

    transmitFrame(ofSeconds(2));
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

  @ParameterizedTest
  @ValueSource(ints = {6, 25})
  void keepsLeaderWhileOneFrameArrivesForLong(int frameSeconds) {
    producer.appendRecord();
    long term = getStatus(nodeA).term();
    filter.holdMessagesFrom(nodeA, ConsensusMessage.FromLeader.class);
    producer.startAppend();

    transmitFrame(ofSeconds(frameSeconds));

    assertThat(isLeader(nodeA)).isTrue();
    assertThat(getStatus(nodeA).term()).isEqualTo(term);
  }

  @Test
  void replacesLeaderWhoseMessagesAreMissingBetweenLargeFrames() {
    producer.appendRecord();
    long term = getStatus(nodeA).term();
    filter.holdMessagesFrom(nodeA, ConsensusMessage.FromLeader.class);
    producer.startAppend();

    for (int frameIndex = 0; frameIndex < 18; frameIndex++) {
      transmitFrame(ofSeconds(1));
    }

    assertThat(getStatus(nodeB).term()).isGreaterThan(term);
  }

  @Test
  void replacesLeaderWhoseOutputIsDelayedAndDoesNotBalanceBackToIt() {
    cluster.getNetwork().delayOutput(nodeA.getNodeId(), ofMillis(250));

    appendFor(ofSeconds(20));

    assertThat(isLeader(nodeA)).isFalse();
    SimulatedNode leader = cluster.awaitLeader(logId);
    assertThat(callNode(leader, new ReplicaRequest.TransferLeadership(logId, nodeA.getNodeId(), 0, true)))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.message()).contains("much later"));
    SimulatedNode fast = leader == nodeB ? nodeC : nodeB;
    assertThat(callNode(leader, new ReplicaRequest.TransferLeadership(logId, fast.getNodeId(), 0, true)))
        .isEqualTo(Response.DONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1500})
  void replacesLeaderWhoseDelayExceedsTheTransferTimeout(int delayMillis) {
    // A sudden delay of this size would end the leadership through the election timeout.
    for (int millis = 100; millis <= delayMillis; millis += 100) {
      cluster.getNetwork().delayOutput(nodeA.getNodeId(), ofMillis(millis));
      appendFor(ofMillis(200));
    }
    assertThat(isLeader(nodeA)).isTrue();

    appendFor(ofSeconds(15));

    assertThat(cluster.awaitLeader(logId)).isNotSameAs(nodeA);
  }

  @Test
  void slowLeaderSkipsDrainedVoter() {
    cluster.awaitResult(cluster.getClient().getAsyncClient()
        .callAnyNode(new NodeRequest.SetNodeState(nodeB.getNodeId(), NodeState.DRAINED, "operator"), TIMEOUT));
    long term = getStatus(nodeA).term();
    cluster.getNetwork().delayOutput(nodeA.getNodeId(), ofMillis(250));

    appendFor(ofSeconds(20));

    assertThat(getStatus(cluster.awaitLeader(logId)).term()).isEqualTo(term + 1);
    assertThat(isLeader(nodeB)).isFalse();
  }

  @Test
  void unreachableLeaderSkipsDrainedVoters() {
    List.of(nodeB, nodeC).forEach(node -> cluster.awaitResult(client.getAsyncClient()
        .callAnyNode(new NodeRequest.SetNodeState(node.getNodeId(), NodeState.DRAINED, "operator"), TIMEOUT)));
    cluster.awaitConvergence(LogDescriptor.METADATA_LOG_ID);
    List<Integer> targetIds = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.findConsensusBody(logId, ConsensusMessage.TimeoutNow.class).isPresent()) {
        targetIds.add(frame.receiverId());
      }
    });

    for (int round = 0; round < 12 && isLeader(nodeA); round++) {
      followers.forEach(node -> sendRequest(node, new ReplicaRequest.DescribeReplica(logId, 0, 0, nodeA.getNodeId())));
      cluster.runFor(ofMillis(500));
    }

    assertThat(targetIds).isNotEmpty().doesNotContain(nodeB.getNodeId(), nodeC.getNodeId());
  }

  @Test
  void keepsLeaderWhenAllLinksAreSlow() {
    long term = getStatus(nodeA).term();
    cluster.getNodes().forEach(node -> cluster.getNetwork().delayOutput(node.getNodeId(), ofMillis(100)));

    appendFor(ofSeconds(20));

    assertThat(getStatus(nodeA).term()).isEqualTo(term);
  }

  @Test
  void servesProducerThatReachesOnlyFollowersWhileAnotherAppends() {
    SimulatedClient remote = cluster.createClient(ClientOptions.builder());
    Producer remoteProducer = new Producer(cluster, remote, log);
    remoteProducer.appendRecord();
    cluster.getNetwork().cutLink(remote.getHostId(), nodeA.getNodeId());
    CompletableFuture<Long> append = remoteProducer.startAppend();

    appendFor(ofSeconds(8));
    assertThat(append).isCompleted();

    var session = remote.getAsyncClient().openSession(log, "named", TIMEOUT);
    appendFor(ofSeconds(1));
    assertThat(session).isCompleted();
    assertThat(isLeader(nodeA)).isTrue();
  }

  private void transmitFrame(Duration duration) {
    for (long ageMillis = 0; ageMillis < duration.toMillis(); ageMillis += 50) {
      for (SimulatedNode node : followers) {
        node.reportFrameProgress(logId, nodeA.getNodeId(), ofMillis(ageMillis).toNanos());
        cluster.getNetwork().confirmFrameProgress(nodeA.getNodeId(), node.getNodeId());
      }
      cluster.runFor(ofMillis(50));
    }
  }

  private void appendFor(Duration duration) {
    for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += 100) {
      producer.startAppend();
      cluster.runFor(ofMillis(100));
    }
  }
}
