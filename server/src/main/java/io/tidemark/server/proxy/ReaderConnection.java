package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.request.ClientSubscriptions;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.security.ProxySecurity;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Serves the subscriptions of one authenticated client or peer of a proxy. Its other requests belong to the nodes. */
final class ReaderConnection implements ConnectionListener {
  private static final int MAX_PEER_STREAM_COUNT = 4_096;

  private final ProxyContext context;
  private final FollowedLogs logs;
  private final NodeResources resources;
  private final ProxySecurity.ReaderRights rights;
  private final ClientSubscriptions subscriptions = new ClientSubscriptions();
  /** By request id. Used on the proxy's first event loop. */
  private final Map<Long, PeerStreams.Stream> peerStreams = new HashMap<>();
  private boolean isPeer;

  ReaderConnection(ProxyContext context, FollowedLogs logs, NodeResources resources,
      ProxySecurity.ReaderRights rights) {
    this.context = context;
    this.logs = logs;
    this.resources = resources;
    this.rights = rights;
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    switch (message) {
      case LogRequest.Subscribe request -> subscriptions.openSubscription(
          subscription -> context.getEventLoop().execute(() -> admitSubscription(connection, request, subscription)),
          connection, requestId, request, resources);
      case ProxyRequest.SubscribePeer _ when !rights.mayActAsPeer() -> connection.send(requestId,
          Failure.of(ErrorCode.ACCESS_DENIED,
              "only another read proxy may fetch blocks from " + context.getServerName()));
      case ProxyRequest.SubscribePeer request -> {
        isPeer = true;
        context.getEventLoop().execute(() -> openPeerStream(connection, requestId, request.logId()));
      }
      case StreamControl control when isPeer -> context.getEventLoop()
          .execute(() -> controlPeerStream(requestId, control));
      case StreamControl control -> subscriptions.controlSubscription(requestId, control);
      case NodeRequest.Ping _ -> connection.send(requestId, Response.DONE);
      default -> connection.send(requestId, Failure.of(ErrorCode.INVALID_ARGUMENT, context.getServerName()
          + " does not answer " + message.getClass().getSimpleName() + "; give nodes as the bootstrap addresses"));
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    subscriptions.close();
    rights.close();
    if (isPeer) {
      context.getEventLoop().execute(() -> peerStreams.values().forEach(PeerStreams.Stream::close));
    }
  }

  /** A peer does not make the proxy follow a log. */
  private void openPeerStream(Connection connection, long requestId, long logId) {
    peerStreams.values().removeIf(PeerStreams.Stream::isClosed);
    Optional<PeerStreams> streams = logs.findFollowedLog(logId).flatMap(FollowedLog::findPeerStreams);
    if (peerStreams.size() >= MAX_PEER_STREAM_COUNT || peerStreams.containsKey(requestId)) {
      connection.send(requestId, Failure.of(ErrorCode.LIMIT_EXCEEDED,
          "request id " + requestId + " is in use, or the connection has " + MAX_PEER_STREAM_COUNT + " streams"));
    } else if (streams.isEmpty()) {
      connection.send(requestId,
          Failure.of(ErrorCode.REPLICA_UNAVAILABLE, context.getServerName() + " does not follow log " + logId));
    } else {
      peerStreams.put(requestId, streams.get().openStream(connection, requestId));
    }
  }

  private void controlPeerStream(long requestId, StreamControl control) {
    PeerStreams.Stream stream = peerStreams.get(requestId);
    if (stream != null) {
      stream.handleControl(control);
    }
  }

  private void admitSubscription(Connection connection, LogRequest.Subscribe request, Subscription subscription) {
    logs.openLog(request.logId()).whenComplete((log, error) -> {
      if (error != null) {
        subscription.fail(describeFailure(Failures.unwrapFailure(error), request.logId()));
        return;
      }
      rights.authorizeRead(log.getLocation().name(), connection::close).thenAccept(denial -> denial.ifPresentOrElse(
          failure -> subscription.fail(describeFailure(failure, request.logId())),
          () -> log.openSubscription(subscription, request.local())));
    });
  }

  /** A reader would take an upstream timeout for a loss of its own connection. */
  private Failure describeFailure(Failure failure, long logId) {
    return Failures.isTransient(failure) || failure.code() == ErrorCode.CLOSED
        ? Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
            context.getServerName() + " cannot open log " + logId + ": " + failure.message())
        : failure;
  }
}
