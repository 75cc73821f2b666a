package io.tidemark.client.internal;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import java.util.concurrent.CompletableFuture;

/** Asks a majority of the metadata log whether a node has a replica that a known location lacks. */
final class ReplicaConfirmation {
  private ReplicaConfirmation() {}

  /** Updates {@code route}, and fails unless it then has a replica on {@code nodeId}, or on any node for 0. */
  static CompletableFuture<Void> confirmReplica(ClientContext context, Response.LogLocation location, LogRoute route,
      int nodeId) {
    return new LogResolution(context, location.name(), context.options.getRequestTimeout()).start(true)
        .thenAccept(confirmed -> {
          if (confirmed.logId() != location.logId()) {
            throw TidemarkException.of(ErrorCode.UNKNOWN_LOG, LogRoute.describeLog(location) + " was deleted");
          }
          context.updateRoute(confirmed);
          if (nodeId == 0 ? route.rankReplicas().isEmpty() : route.findReplica(nodeId).isEmpty()) {
            throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "node " + nodeId + " has no replica of "
                + LogRoute.describeLog(location) + "; its replicas are on the nodes "
                + confirmed.replicas().stream().map(NodeInfo::nodeId).toList());
          }
        });
  }
}
