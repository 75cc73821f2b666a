package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBarrierTest extends Scenario {
  @Test
  void reportsNoShorterLogWhileNewLeaderLacksCommitPoint() {
    MessageRule commitNotices = filter.holdMessagesFrom(nodeA, ConsensusMessage.Heartbeat.class);
    producer.appendRecord();
    assertThat(getStatus(nodeA).visibleOffset()).isOne();
    List<SimulatedNode> remainingNodes = List.of(nodeB, nodeC, nodeD, nodeE);
    runUntil("the record on every disk",
        () -> remainingNodes.stream().allMatch(n -> getStatus(n).durableOffset() == 1));
    nodeA.kill();
    commitNotices.remove();
    MessageRule replication = filter.holdMessages(ConsensusMessage.AppendEntries.class, _ -> true);
    electLeader(nodeB);
    assertThat(getStatus(nodeB).commitOffset()).isZero();

    List<CompletableFuture<Response>> queries = remainingNodes.stream().map(this::queryOffsets).toList();
    cluster.runFor(ofMillis(200));

    assertThat(queries).noneMatch(CompletableFuture::isDone);
    replication.remove();
    assertThat(queries.stream().map(cluster::awaitResult)).containsOnly(new Response.Offsets(0, 1));
  }

  @Test
  void confirmsNoReadOnDeposedLeaderWithDelayedHeartbeatReplies() {
    long sessionId = openSession();
    cluster.awaitConvergence(logId);
    // A late handover starts the election before the old leader's quorum check expires.
    MessageRule handover = filter.holdMessagesTo(nodeB, ConsensusMessage.TimeoutNow.class);
    callNode(nodeA, new ReplicaRequest.TransferLeadership(logId, nodeB.getNodeId()));
    runUntil("the handover", () -> handover.getMatchCount() == 1);
    MessageRule replies = filter.holdMessagesTo(nodeA, ConsensusMessage.Progress.class);
    queryOffsets(nodeA);
    cluster.runFor(ofMillis(60));
    assertThat(replies.getMatchCount()).isGreaterThanOrEqualTo(4);
    filter.isolateNodes(nodeA);
    nodeA.pause();
    handover.deliverMessages();
    electLeader(nodeB);
    assertThat(cluster.awaitResult(sendBatch(nodeB, sessionId, 0, 100))).isEqualTo(new SessionResponse.Appended(0));
    nodeA.resume();

    CompletableFuture<Response> retry = queryOffsets(nodeA);
    for (int step = 0; step < 2; step++) {
      cluster.runFor(ofMillis(60));
      assertThat(isLeader(nodeA)).isTrue();
      replies.deliverMessages();
    }

    assertThat(cluster.awaitResult(retry)).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE));
  }

  @Test
  void makesReadWaitUntilLaggingFollowerHasCaughtUp() {
    MessageRule replication = filter.holdMessagesTo(nodeE, ConsensusMessage.AppendEntries.class);
    producer.appendRecord();

    CompletableFuture<Response> query = queryOffsets(nodeE);
    cluster.runFor(ofMillis(200));

    assertThat(query).isNotDone();
    replication.remove();
    assertThat(cluster.awaitResult(query)).isEqualTo(new Response.Offsets(0, 1));
  }

  @Test
  void hidesRecordThatIsDurableOnlyOnMinority() {
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::stallDisk);
    producer.startAppend();
    runUntil("the record on one disk", () -> getStatus(nodeE).durableOffset() == 1);

    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(readRecords(node, 0)).isEmpty());
  }

  private CompletableFuture<Response> queryOffsets(SimulatedNode node) {
    return sendRequest(node, new LogRequest.Inspect(logId, new Query.GetOffsets()));
  }
}
