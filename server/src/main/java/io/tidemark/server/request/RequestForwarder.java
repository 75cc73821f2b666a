package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.MemoryQuota;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Forwards requests of one connection to their log's leader, in the order of arrival. The caller has checked the
 * sender's rights. Each request is sent once and is not forwarded again, so retries are left to the sender.
 */
final class RequestForwarder {
  private static final int MAX_CACHED_LEADER_COUNT = 65_536;
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(10);
  /** An estimate of the memory for an unanswered request, beyond its payload. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  private final ReplicaManager replicas;
  private final MetadataService metadata;
  /** For logs without a local replica. An entry of these maps is used only on the event loop of its log. */
  private final Map<Long, Integer> leaderIdsByLogId = new ConcurrentHashMap<>();
  private final Map<Long, List<Consumer<Response>>> lookupCallbacksByLogId = new ConcurrentHashMap<>();

  RequestForwarder(ReplicaManager replicas, MetadataService metadata) {
    this.replicas = replicas;
    this.metadata = metadata;
  }

  /** Returns the leader that {@code replica} follows, or 0 if it leads or knows no leader. */
  int findRemoteLeaderId(LogReplica replica, long logId) {
    int leaderId = replica.getLeaderId();
    return leaderId == replicas.getLoopContext(logId).getNodeId() ? 0 : leaderId;
  }

  /** Sends {@code request} to the node {@code leaderId}. Retains {@code payload}. */
  void forwardToNode(int leaderId, LogRequest request, ByteBuf payload, Responder responder) {
    admitRequest(request, payload, responder, admitted -> sendRequest(leaderId, request, payload, admitted));
  }

  /** Like {@link #forwardToNode}, for a log of which this node has no replica. */
  void forwardToLog(Response.LogLocation location, LogRequest request, ByteBuf payload, Responder responder) {
    admitRequest(request, payload, responder, admitted -> {
      Integer leaderId = leaderIdsByLogId.get(location.logId());
      if (leaderId != null) {
        sendRequest(leaderId, request, payload, admitted);
        return;
      }
      lookUpLeader(location, response -> {
        if (response instanceof StatusResponse.ReplicaReport report) {
          sendRequest(report.status().nodeId(), request, payload, admitted);
        } else {
          admitted.respond(response);
        }
      });
    });
  }

  /** Runs {@code onAdmitted} on the log's loop, with a responder that releases the request's memory. */
  private void admitRequest(LogRequest request, ByteBuf payload, Responder responder, Consumer<Responder> onAdmitted) {
    MemoryQuota.Reservation reservation =
        replicas.getResources().getRequestQuota().tryOverdraw(payload.readableBytes() + OVERHEAD_BYTES);
    if (reservation == null) {
      responder.respond(Failure.of(ErrorCode.OVERLOADED, "the node has no memory to forward requests; retry later"));
      return;
    }
    payload.retain();
    replicas.getLoopContext(request.logId()).eventLoop()
        .execute(() -> onAdmitted.accept((response, responsePayload) -> {
          payload.release();
          reservation.close();
          responder.respond(response, responsePayload);
        }));
  }

  private void lookUpLeader(Response.LogLocation location, Consumer<Response> callback) {
    long logId = location.logId();
    List<Consumer<Response>> callbacks = lookupCallbacksByLogId.computeIfAbsent(logId, _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() > 1) {
      return;
    }
    EventLoopContext loop = replicas.getLoopContext(logId);
    Responder finishLookup = (response, _) -> loop.eventLoop().execute(() -> {
      lookupCallbacksByLogId.remove(logId);
      if (response instanceof StatusResponse.ReplicaReport report) {
        if (leaderIdsByLogId.size() >= MAX_CACHED_LEADER_COUNT) {
          leaderIdsByLogId.clear(); // Nothing else removes the ids of deleted logs.
        }
        leaderIdsByLogId.put(logId, report.status().nodeId());
      }
      callbacks.forEach(waiting -> waiting.accept(response));
    });
    metadata.runIfLogExists(logId, finishLookup,
        () -> loop.client().callLeader(location, new ReplicaRequest.DescribeReplica(logId), LOOKUP_TIMEOUT)
            .exceptionally(Failures::unwrapFailure).thenAccept(result -> finishLookup.respond(toRetriable(result))));
  }

  private void sendRequest(int leaderId, LogRequest request, ByteBuf payload, Responder responder) {
    NodeInfo leader = replicas.getNodeDirectory().findDialedNode(leaderId).orElse(null);
    if (leader == null) {
      leaderIdsByLogId.remove(request.logId());
      responder.respond(Failure.of(ErrorCode.NOT_LEADER, "the address of node " + leaderId + " is unknown; retry"));
      return;
    }
    replicas.getLoopContext(request.logId()).client().callNode(leader, request,
        payload.isReadable() ? List.of(payload.retainedSlice()) : List.of(), FORWARD_TIMEOUT, (response, _) -> {
          if (response instanceof Failure) {
            leaderIdsByLogId.remove(request.logId());
          }
          responder.respond(toRetriable(response));
        });
  }

  /** Reports a lost connection like a lost leadership: the outcome is unknown, and the sender retries. */
  private static Response toRetriable(Response response) {
    return response instanceof Failure failure && !failure.conclusive() && (failure.code() == ErrorCode.OUTCOME_UNKNOWN
        || failure.code() == ErrorCode.UNREACHABLE || failure.code() == ErrorCode.CLOSED)
            ? Failure.of(ErrorCode.NOT_LEADER, failure.message())
            : response;
  }
}
