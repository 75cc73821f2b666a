package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.NumberRange;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.ForwardingPolicy;
import io.tidemark.server.runtime.OpenRequestLimit;
import io.tidemark.server.runtime.RequiredFields;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.MemoryQuota;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The requests of one client. Checks what needs no replica state here, off the replica's event loop. */
public final class ClientConnection implements ConnectionListener {
  private static final int MAX_SUBSCRIPTIONS = 16_384;

  private final ReplicaManager replicas;
  private final MetadataService metadata;
  private final Map<Long, Subscription> subscriptions = new LinkedHashMap<>();
  private final OpenRequestLimit.Account openRequests;
  private final ValidationQueue validationQueue;
  private final RequestForwarder forwarder;
  private final Map<Long, ForwardedSubscription> forwardedSubscriptions = new LinkedHashMap<>();
  /** The leaders that the client has reported as unreachable, by log id. */
  private final Map<Long, Integer> unreachableLeaderIds = new HashMap<>();
  private boolean moveRequested;

  public ClientConnection(ReplicaManager replicas, MetadataService metadata) {
    this.replicas = replicas;
    this.metadata = metadata;
    openRequests = replicas.getResources().getOpenRequestLimit().openAccount();
    validationQueue = new ValidationQueue(replicas.getResources());
    forwarder = new RequestForwarder(replicas, metadata);
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    if (connection.getQueuedBytes() > Limits.MAX_UNREAD_RESPONSE_BYTES) {
      connection.close();
      return;
    }
    Responder sender = (response, responsePayload) -> connection.send(requestId, response, responsePayload);
    Optional<Failure> refusal = RequiredFields.checkRequest(message, replicas.getNodeDirectory().getClusterFormat());
    if (refusal.isPresent()) {
      sender.respond(refusal.get());
      return;
    }
    Responder responder = isLimitedByCount(message) ? openRequests.admitRequest(sender) : sender;
    if (responder == null) {
      sender.respond(Failure.of(ErrorCode.OVERLOADED, "the node has too many unanswered requests; retry later"));
      return;
    }
    switch (message) {
      case NodeRequest.Ping _ -> responder.respond(Response.DONE);
      case NodeRequest request -> metadata.submitRequest(request, responder);
      case LogRequest.CallController call -> metadata.submitControllerRequest(call.request(), responder);
      case LogRequest.ListFetchRanges list -> responder.respond(new ReadResponse.FetchRangeList(
          replicas.getServices().fetchRanges().listRanges(list.logId(), list.clientHash())));
      case LogRequest request -> {
        LogReplica replica = replicas.findReplica(request.logId());
        int leaderId = replica == null ? 0 : forwarder.findRemoteLeaderId(replica, request.logId());
        updateUnreachableLeader(request, leaderId);
        if (replica == null) {
          serveWithoutReplica(connection, requestId, request, payload, responder);
        } else if (leaderId != 0 && isForwardedAppend(connection, request)) {
          forwarder.forwardToNode(leaderId, request, payload.slice(), responder);
        } else if (request instanceof LogRequest.Append append) {
          moveToIngestLoop(connection, append.logId());
          validationQueue.submitBatch(connection::getEventLoop, payload, responder, connection::close,
              () -> submitAppend(replica, append, payload, responder));
        } else if (request instanceof LogRequest.Produce produce) {
          moveToIngestLoop(connection, produce.logId());
          validationQueue.submitBatch(connection::getEventLoop, payload, responder, connection::close,
              () -> ProducerBatches.submitBatch(replica, produce, payload, responder));
        } else if (request instanceof LogRequest.Subscribe subscribe) {
          openSubscription(replica, connection, requestId, subscribe);
        } else if (request instanceof SnapshotRequest.ReadSnapshotChunk read) {
          submitChunkRead(replica, connection, read, responder);
        } else {
          replica.submitRequest(request, payload.retain(), responder);
        }
      }
      case StreamControl control -> controlSubscription(requestId, control);
      case Response _,PeerMessage _,Handshake _,AccessRequest _ -> responder.respond(
          Failure.of(ErrorCode.MALFORMED_REQUEST, message.getClass().getSimpleName() + " is not a client request"));
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    List.copyOf(subscriptions.values()).forEach(Subscription::close);
    forwardedSubscriptions.values().forEach(ForwardedSubscription::close);
    validationQueue.close();
    openRequests.close();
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
        && (request instanceof LogRequest.Append
            || request instanceof LogRequest.Control control && control.command() instanceof SessionCommand);
  }

  private void serveWithoutReplica(Connection connection, long requestId, LogRequest request, ByteBuf payload,
      Responder responder) {
    Response.LogLocation location = findForwardedLog(connection, request).orElse(null);
    if (location == null) {
      metadata.explainMissingReplica(request.logId(), responder);
    } else if (request instanceof LogRequest.Subscribe subscribe) {
      var subscription =
          new ForwardedSubscription(replicas.getLoopContext(request.logId()),
              replicas.getResources().getReadQuota(request.logId()), connection, subscribe, responder);
      forwardedSubscriptions.put(requestId, subscription);
      forwarder.runIfLogExists(request.logId(), responder, () -> subscription.open(location));
    } else {
      forwarder.forwardToLog(location, request, payload.slice(), responder);
    }
  }

  /** Batches and subscriptions have limits of their own, and a ping is answered at once. */
  private static boolean isLimitedByCount(Message message) {
    return !(message instanceof LogRequest.Append || message instanceof LogRequest.Produce
        || message instanceof LogRequest.Subscribe || message instanceof StreamControl
        || message instanceof NodeRequest.Ping);
  }

  /** A subscription belongs to the loop on which it was opened, so a connection that has one stays there. */
  private void moveToIngestLoop(Connection connection, long logId) {
    if (!moveRequested) {
      moveRequested = true;
      connection.moveTo(replicas.chooseIngestLoop(logId), subscriptions::isEmpty);
    }
  }

  private static void submitAppend(LogReplica replica, LogRequest.Append append, ByteBuf batch, Responder responder) {
    if (append.sessionId() < 0) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, "sessionId=" + append.sessionId() + " is negative"));
      return;
    }
    int largestRecordBytes;
    try {
      largestRecordBytes = RecordBatches.validateBatch(batch);
      NumberRange.validateRanges(append.numberRanges(), RecordBatches.getRecordCount(batch, batch.readerIndex()),
          append.firstNumber(), append.lastNumber());
      if (append.logId() == LogDescriptor.METADATA_LOG_ID) {
        MetadataService.validateCatalogRecords(batch);
      }
    } catch (CodecUnavailableException e) {
      responder.respond(e.toFailure());
      return;
    } catch (MalformedDataException e) {
      responder.respond(Failure.of(ErrorCode.MALFORMED_REQUEST, Objects.requireNonNull(e.getMessage())));
      return;
    }
    replica.submitBatch(new Proposal.Batch(append, batch.retain(), largestRecordBytes, responder::respond));
  }

  /** A download has a timeout per chunk and other replicas to ask, so it is refused where a subscription would wait. */
  private void submitChunkRead(LogReplica replica, Connection connection, SnapshotRequest.ReadSnapshotChunk request,
      Responder responder) {
    MemoryQuota.Reservation reservation = replicas.getResources().getReadQuota(request.logId())
        .tryOverdraw(Math.clamp(request.length(), 0, Limits.MAX_SNAPSHOT_CHUNK_BYTES));
    if (reservation == null) {
      responder.respond(Failure.of(ErrorCode.OVERLOADED, "the node has no memory for more downloads; retry later"));
      return;
    }
    replica.submitRequest(request, Unpooled.EMPTY_BUFFER, (response, payload) -> {
      if (payload.size() == 1) {
        reservation.watchProgress(connection::getSendProgress, connection::close);
        responder.respond(response, List.of(reservation.attachTo(payload.getFirst(), () -> {})));
      } else {
        reservation.close();
        responder.respond(response, payload);
      }
    });
  }

  private void openSubscription(LogReplica replica, Connection connection, long requestId,
      LogRequest.Subscribe request) {
    if (subscriptions.size() >= MAX_SUBSCRIPTIONS || subscriptions.containsKey(requestId)) {
      connection.send(requestId, Failure.of(ErrorCode.LIMIT_EXCEEDED, "request id " + requestId
          + " is in use, or the connection has " + MAX_SUBSCRIPTIONS + " subscriptions; close some"));
      return;
    }
    Subscription subscription = new Subscription(connection, requestId, request,
        replicas.getResources().getReadQuota(request.logId()), () -> subscriptions.remove(requestId));
    subscriptions.put(requestId, subscription);
    replica.submitSubscription(subscription);
  }

  private void controlSubscription(long requestId, StreamControl control) {
    ForwardedSubscription forwarded = forwardedSubscriptions.get(requestId);
    if (forwarded != null && control instanceof StreamControl.AddCredit credit) {
      forwarded.addCredit(credit.creditBytes());
    } else if (forwarded != null) {
      forwardedSubscriptions.remove(requestId);
      forwarded.close();
    }
    Subscription subscription = subscriptions.get(requestId);
    if (subscription == null) {
      return;
    }
    switch (control) {
      case StreamControl.AddCredit credit -> subscription.addCredit(credit.creditBytes());
      case StreamControl.Unsubscribe _ -> subscription.close();
    }
  }
}
