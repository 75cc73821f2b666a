package io.tidemark.kafka.access;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the replicas that Metadata lists as in sync: those that serve reads, and have received what the leader had
 * committed shortly before. A quorum has no such set, so the replicas are asked. Thread-safe.
 */
final class InSyncReplicas {
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);
  private static final long MAX_LAG_NANOS = Duration.ofMillis(100).toNanos();
  private static final long CACHE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Key(long logId, int leaderId) {}

  private final AsyncClient client;
  private final Brokers brokers;
  private final Map<Key, CompletableFuture<Set<Integer>>> cachedResults = new ConcurrentHashMap<>();

  InSyncReplicas(AsyncClient client, Brokers brokers) {
    this.client = client;
    this.brokers = brokers;
  }

  /** The result always contains {@code leaderId}, the node that clients are told to be the leader. */
  CompletableFuture<Set<Integer>> findNodeIds(Response.LogLocation location, int leaderId) {
    return cachedResults.computeIfAbsent(new Key(location.logId(), leaderId), key -> probeLog(location, leaderId)
        .whenComplete((_, _) -> client.getEventLoop().schedule(CACHE_NANOS, () -> cachedResults.remove(key))));
  }

  static boolean isInSync(ReplicaStatus replica, ReplicaStatus leader) {
    return isServing(replica)
        && replica.lastPosition().filter(last -> last.endOffset() >= leader.commitOffset()).isPresent();
  }

  private static boolean isServing(ReplicaStatus replica) {
    return (replica.state() == ReplicaStatus.State.ACTIVE || replica.state() == ReplicaStatus.State.READ_REPLICA)
        && replica.leaderId() != 0 && replica.waitingFor().isEmpty();
  }

  private CompletableFuture<Set<Integer>> probeLog(Response.LogLocation location, int leaderId) {
    Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
    nodeIds.add(leaderId);
    CompletableFuture<Optional<ReplicaStatus>> leaderStatus = location.replicas().stream()
        .filter(node -> node.nodeId() == leaderId).findFirst().map(node -> probeReplica(location.logId(), node))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
    return leaderStatus.thenCompose(leader -> {
      List<NodeInfo> followers = location.replicas().stream().filter(node -> node.nodeId() != leaderId
          && !brokers.isDown(node.nodeId())
          && leader.filter(status -> status.silentFollowerIds().contains(node.nodeId())).isEmpty()).toList();
      // If only this node cannot reach the leader, the other replicas still follow it.
      return Futures.mapAll(followers, node -> leader.map(status -> checkFollower(location.logId(), node, status))
          .orElseGet(() -> probeReplica(location.logId(), node).thenApply(follower -> node.nodeId() != brokers.ownId()
              && follower.filter(status -> isServing(status) && status.leaderId() == leaderId).isPresent()))
          .thenApply(isInSync -> isInSync && nodeIds.add(node.nodeId())));
    }).thenApply(_ -> nodeIds);
  }

  private CompletableFuture<Boolean> checkFollower(long logId, NodeInfo node, ReplicaStatus leader) {
    return probeReplica(logId, node).thenCompose(first -> {
      if (first.filter(status -> isServing(status) && !isInSync(status, leader)).isEmpty()) {
        return CompletableFuture.completedFuture(first);
      }
      // A commit needs only a majority, so a healthy follower may be slightly behind it.
      CompletableFuture<Boolean> delay = new CompletableFuture<>();
      client.getEventLoop().schedule(MAX_LAG_NANOS, () -> delay.complete(true));
      return delay.thenCompose(_ -> probeReplica(logId, node));
    }).thenApply(last -> last.filter(status -> isInSync(status, leader)).isPresent());
  }

  private CompletableFuture<Optional<ReplicaStatus>> probeReplica(long logId, NodeInfo node) {
    return client.callNode(node, new ReplicaRequest.DescribeReplica(logId), PROBE_TIMEOUT).thenApply(
        response -> response instanceof StatusResponse.ReplicaReport report ? Optional.of(report.status())
            : Optional.empty());
  }
}
