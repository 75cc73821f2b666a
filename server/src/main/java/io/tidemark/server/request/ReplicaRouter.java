package io.tidemark.server.request;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.ForwardingPolicy;
import io.tidemark.transport.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Decides for one connection whether a request is served by the local replica, forwarded or refused. */
final class ReplicaRouter {
  private final ReplicaManager replicas;
  private final MetadataService metadata;
  private final RequestForwarder forwarder;
  /** The leaders that the client has reported as unreachable, by log id. */
  private final Map<Long, Integer> unreachableLeaderIds = new HashMap<>();

  ReplicaRouter(ReplicaManager replicas, MetadataService metadata) {
    this.replicas = replicas;
    this.metadata = metadata;
    forwarder = new RequestForwarder(replicas, metadata);
  }

  /** Calls {@code onLocalReplica} at once if this node serves {@code request}; otherwise forwards or refuses it. */
  void routeRequest(LogRequest request, RequestContext context, Consumer<LogReplica> onLocalReplica) {
    routeRequest(request, context, onLocalReplica,
        location -> forwarder.forwardToLog(location, request, context.payload().slice(), context.responder()));
  }

  /** Like the other overload, but {@code onRemoteLog} does the forwarding if this node has no replica of the log. */
  void routeRequest(LogRequest request, RequestContext context, Consumer<LogReplica> onLocalReplica,
      Consumer<Response.LogLocation> onRemoteLog) {
    LogReplica replica = replicas.findReplica(request.logId());
    int leaderId = replica == null ? 0 : forwarder.findRemoteLeaderId(replica, request.logId());
    updateUnreachableLeader(request, leaderId);
    if (replica == null) {
      findForwardedLog(context.connection(), request).ifPresentOrElse(onRemoteLog,
          () -> metadata.explainMissingReplica(request.logId(), context.responder()));
    } else if (leaderId != 0 && isForwardedAppend(context.connection(), request)) {
      forwarder.forwardToNode(leaderId, request, context.payload().slice(), context.responder());
    } else {
      onLocalReplica.accept(replica);
    }
  }

  private static Optional<Response.LogLocation> findForwardedLog(Connection connection, LogRequest request) {
    return connection instanceof ForwardingPolicy policy ? policy.findForwardedLog(request) : Optional.empty();
  }

  /** A report holds until the replica follows another node, or none. */
  private void updateUnreachableLeader(LogRequest request, int leaderId) {
    if (leaderId != 0 && request instanceof ReplicaRequest.DescribeReplica describe
        && describe.unreachableLeaderId() == leaderId) {
      unreachableLeaderIds.put(request.logId(), leaderId);
    } else if (!unreachableLeaderIds.isEmpty()
        && unreachableLeaderIds.getOrDefault(request.logId(), leaderId) != leaderId) {
      unreachableLeaderIds.remove(request.logId());
    }
  }

  private boolean isForwardedAppend(Connection connection, LogRequest request) {
    if (request instanceof LogRequest.Produce) {
      return findForwardedLog(connection, request).isPresent();
    }
    return !unreachableLeaderIds.isEmpty() && unreachableLeaderIds.containsKey(request.logId())
        && (request instanceof LogRequest.Append || request instanceof LogRequest.ConditionalAppend
            || request instanceof LogRequest.Control control && control.command() instanceof SessionCommand);
  }
}
