package io.tidemark.server.replica;

import io.netty.buffer.Unpooled;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.retention.RetentionExplainer;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.metrics.HistoryPoints;
import io.tidemark.server.metrics.ReplicaSample;
import io.tidemark.server.peer.PeerHealth;
import io.tidemark.server.retention.RetentionService;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Describes a log from its leader's own state, without a barrier, a message or a timer. */
record LeaderSampler(long logId, RaftReplica raft, RetentionService retention, PeerHealth peers) {

  Optional<ReplicaSample.LeaderView> takeSample() {
    Leader leader = raft.getLeader();
    if (leader == null || !leader.isReady()) {
      return Optional.empty();
    }
    List<Integer> voters = raft.getMembership().voters();
    // The clock of an idle log stands still, so its followers stay responsive until their nodes are found down.
    long followerCount = leader.getFollowers().stream().filter(follower -> voters.contains(follower.nodeId())
        && follower.active() && follower.responsive() && peers.isUp(follower.nodeId())
        && !follower.diskHung()).count();
    boolean isHealthyVoter = raft.getState() == ReplicaStatus.State.ACTIVE && voters.contains(raft.getLeaderId())
        && !raft.isDiskHung();
    return Optional.of(new ReplicaSample.LeaderView(voters.size(), (int) followerCount + (isHealthyVoter ? 1 : 0),
        ((RetentionResponse.Explanation) runQuery(new Query.ExplainRetention())).explanation(),
        ((ConsumerResponse.ConsumerList) runQuery(new Query.ListConsumers())).consumers()));
  }

  RetentionResponse.Usage describeUsage() {
    return (RetentionResponse.Usage) runQuery(new Query.GetUsage());
  }

  Optional<List<HistoryPoint.ReplicaLag>> takeReplicaLags() {
    return retention.getLagTracker().takeLags(raft);
  }

  /** Returns the part of the records from {@code fromOffset} to {@code toOffset} that is within an age. */
  double computeRecentFraction(long fromOffset, long toOffset, long maxAgeMillis) {
    RetentionExplainer explainer = retention.createExplainer();
    long low = fromOffset;
    for (long high = toOffset; low < high;) {
      long middle = (low + high) >>> 1;
      if (explainer.estimateLagMillis(middle) <= maxAgeMillis) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low == fromOffset ? 1
        : (double) countRecords(low, toOffset) / Math.max(1, countRecords(fromOffset, toOffset));
  }

  long countRecords(long fromOffset, long toOffset) {
    return retention.createExplainer().countRecords(fromOffset, toOffset);
  }

  /** Returns the consumers that are furthest behind. Every replica knows them. */
  List<HistoryPoint.ConsumerLag> listConsumerLags() {
    return HistoryPoints.selectConsumers(retention.createExplainer().streamConsumerLags());
  }

  /** Only for queries that are answered from memory. */
  private Response runQuery(Query query) {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    retention.handleRequest(new LogRequest.Inspect(logId, query), Unpooled.EMPTY_BUFFER,
        (response, _) -> answer.complete(response));
    return answer.resultNow();
  }
}
