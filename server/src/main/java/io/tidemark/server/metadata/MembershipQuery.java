package io.tidemark.server.metadata;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.LogStatusQuery;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads a log's committed membership from its leader, after a ReadIndex barrier. */
final class MembershipQuery {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private MembershipQuery() {}

  /** Completes with a membership no older than any that is committed now, or with none if no leader confirms one. */
  static CompletableFuture<Optional<Membership>> readMembership(AsyncClient client, Response.LogLocation location) {
    return LogStatusQuery.describeReplicas(client, location).thenCompose(replicas -> replicas.stream()
        .filter(replica -> replica.status().filter(status -> status.leaderId() == status.nodeId()).isPresent())
        .findFirst()
        .map(leader -> readAfterBarrier(client, leader.node(), location.logId(), leader.status().orElseThrow().nonce()))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
  }

  /** An unchanged {@code nonce} shows that the run which reports is the one that has passed the barrier. */
  private static CompletableFuture<Optional<Membership>> readAfterBarrier(AsyncClient client, NodeInfo node, long logId,
      long nonce) {
    return client.callNode(node, new LogRequest.Inspect(logId, new Query.GetOffsets()), TIMEOUT)
        .thenCompose(barrier -> barrier instanceof Response.Offsets
            ? client.callNode(node, new ReplicaRequest.DescribeReplica(logId), TIMEOUT)
            : CompletableFuture.completedFuture(barrier))
        .thenApply(
            response -> response instanceof StatusResponse.ReplicaReport report && report.status().nonce() == nonce
                ? Optional.of(report.status().membership().membership())
                : Optional.empty());
  }
}
