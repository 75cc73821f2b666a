package io.tidemark.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Right;
import io.tidemark.server.runtime.ForwardingPolicy;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Passes on the messages that one identity is allowed to send, with that identity as their actor. Allowed messages keep
 * their thread, and their order too, except that an administrative change first waits for the current rights.
 */
final class RequestGuard implements ConnectionListener {
  /** Beyond this many, a denial is answered without first catching up with the metadata log. */
  private static final int MAX_PENDING_DENIALS = 64;
  private static final int MAX_PENDING_CHANGES = 1024;
  private static final long SUBSCRIPTION_CHECK_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeSecurity security;
  private final MetadataPort metadata;
  private final AccessAdministration administration;
  private final Identity identity;
  private final ConnectionListener target;
  private final boolean isRestricted;
  private final AtomicInteger pendingDenialCount = new AtomicInteger();
  private final AtomicInteger pendingChangeCount = new AtomicInteger();
  private final Set<Permission> subscriptionPermissions = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  RequestGuard(NodeSecurity security, MetadataPort metadata, AccessAdministration administration, Identity identity,
      ConnectionListener target) {
    this.security = security;
    this.metadata = metadata;
    this.administration = administration;
    this.identity = identity;
    this.target = target;
    isRestricted = security.getTls().isPresent() && identity.kind() != Identity.Kind.NODE;
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    if (message instanceof PeerMessage.Hello hello && identity.kind() == Identity.Kind.NODE
        && !identity.equals(Identity.ofNode(hello.senderId()))) {
      connection.send(0, Failure.of(ErrorCode.UNAUTHENTICATED,
          "the connection is authenticated as " + identity.getActor() + ", not as node " + hello.senderId()));
      connection.close();
    } else if (!isRestricted && !(message instanceof AccessRequest || message instanceof ProxyRequest.ReaderCheck)
        || message instanceof StreamControl) {
      target.onMessage(connection, requestId, message, payload);
    } else {
      guardRequest(connection, requestId, message, payload);
    }
  }

  @Override
  public void onFrameProgress(Connection connection) {
    target.onFrameProgress(connection);
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    closed = true;
    target.onClosed(connection, reason);
  }

  private void guardRequest(Connection connection, long requestId, Message message, ByteBuf payload) {
    if (connection.getQueuedBytes() > Limits.MAX_UNREAD_RESPONSE_BYTES) {
      connection.close();
      return;
    }
    Responder responder = (response, responsePayload) -> connection.send(requestId, response, responsePayload);
    OptionalLong logId = Permissions.findLogId(message);
    Optional<String> logName = logId.isPresent()
        ? metadata.findReplicaName(logId.getAsLong()).or(() -> findForwardedLogName(connection, message))
        : Optional.of("");
    if (message instanceof NodeRequest request && logId.isPresent()) {
      guardRequestForAnyLog(request, logId.getAsLong(), responder);
    } else if (logName.isEmpty()) {
      metadata.explainMissingReplica(logId.orElseThrow(), responder);
    } else {
      Permission permission = Permissions.forMessage(message, logName.get());
      Consumer<Message> passOnLater = allowed -> connection.dispatch(() -> {
        if (!closed) {
          target.onMessage(connection, requestId, Actors.replaceActor(allowed, identity.getActor()),
              Unpooled.EMPTY_BUFFER);
        }
      });
      if (Permissions.isChange(message) && security.needsConfirmation(identity, permission)) {
        authorizeChange(message, permission, responder, () -> passOnLater.accept(message));
        return;
      }
      if (!checkPermission(permission, responder)) {
        return;
      }
      var kindCheck = new SnapshotKindCheck(security, metadata, identity, logName.get());
      Optional<SnapshotKindCheck.KindUse> kind = kindCheck.findCheckedKind(message);
      if (kind.isPresent()) {
        awaitCheck(() -> kindCheck.checkKind((LogRequest.Control) message, kind.get()), responder, passOnLater);
        return;
      }
      switch (message) {
        case AccessRequest request -> administration.handleRequest(identity, request, responder);
        case ProxyRequest.AuthenticateReader request -> security.authenticate(Optional.empty(), request.token())
            .whenComplete((reader, error) -> responder
                .respond(error == null ? new ReadResponse.ReaderIdentity(reader) : Failures.unwrapFailure(error)));
        case ProxyRequest.AuthorizeReader request ->
            security.authorize(request.reader(), Permission.of(Right.READ, request.logName()))
                .thenAccept(denial -> responder.respond(denial.isPresent() ? denial.get()
                    : new ReadResponse.ReaderQuota(security.getQuota(request.reader().name()))));
        case NodeRequest.DescribeCluster request when request.proxySearch()
            .filter(NodeRequest.ProxySearch::includesReaders).isPresent()
            && security.checkAccess(identity, Permission.CLUSTER_ADMIN).isPresent() ->
            target.onMessage(connection, requestId,
                new NodeRequest.DescribeCluster(request.proxySearch().map(NodeRequest.ProxySearch::withoutReaders)),
                payload);
        case NodeRequest.ListLogs request -> listVisibleLogs(request, responder);
        case NodeRequest.ListLeaders request -> listVisibleLeaders(request, responder);
        case NodeRequest.ListMoves request -> listVisibleMoves(request, responder);
        default -> {
          if (message instanceof LogRequest.Subscribe) {
            watchSubscription(connection, permission);
          }
          target.onMessage(connection, requestId,
              Actors.replaceActor(SnapshotKindCheck.markUnrestricted(message), identity.getActor()), payload);
        }
      }
    }
  }

  private static Optional<String> findForwardedLogName(Connection connection, Message message) {
    return connection instanceof ForwardingPolicy policy && message instanceof LogRequest request
        ? policy.findForwardedLog(request).map(Response.LogLocation::name)
        : Optional.empty();
  }

  /** Such a request may name a log of which this node has no replica, so the name comes from the catalog. */
  private void guardRequestForAnyLog(NodeRequest request, long logId, Responder responder) {
    metadata.findLogName(logId).whenComplete((logName, error) -> {
      if (error != null) {
        responder.respond(metadata.describeError(error));
      } else if (logName.isEmpty()) {
        responder.respond(request instanceof NodeRequest.DeleteLog
            ? Response.DONE
            : Failure.of(ErrorCode.UNKNOWN_LOG, "no log has the id " + logId));
      } else {
        authorizeChange(request, Permissions.forMessage(request, logName.get()), responder,
            () -> metadata.submitRequest((NodeRequest) Actors.replaceActor(request, identity.getActor()), responder));
      }
    });
  }

  /** Runs {@code onAllowed}, on any thread, or answers the request. */
  private void authorizeChange(Message request, Permission permission, Responder responder, Runnable onAllowed) {
    awaitCheck(() -> security.authorizeChange(identity, permission)
        .thenApply(refusal -> refusal.isPresent() ? refusal.get() : request), responder, _ -> onAllowed.run());
  }

  /** {@code check} completes with a {@link Failure}, or with the request that is allowed. */
  private void awaitCheck(Supplier<CompletableFuture<Message>> check, Responder responder,
      Consumer<Message> onAllowed) {
    boolean mayWait = pendingChangeCount.incrementAndGet() <= MAX_PENDING_CHANGES;
    CompletableFuture<Message> result = mayWait
        ? check.get()
        : CompletableFuture.completedFuture(Failure.of(ErrorCode.OVERLOADED,
            "the connection has " + MAX_PENDING_CHANGES + " changes that wait for the metadata log; retry"));
    result.thenAccept(checked -> {
      pendingChangeCount.decrementAndGet();
      if (checked instanceof Failure failure) {
        responder.respond(failure);
      } else {
        onAllowed.accept(checked);
      }
    });
  }

  /** Returns true if the request may proceed, and otherwise answers it. */
  private boolean checkPermission(Permission permission, Responder responder) {
    Optional<Failure> denial = security.checkAccess(identity, permission);
    if (denial.isEmpty()) {
      return true;
    }
    boolean mayWait = pendingDenialCount.incrementAndGet() <= MAX_PENDING_DENIALS;
    (mayWait ? security.authorize(identity, permission)
        : CompletableFuture.completedFuture(denial.map(security::markUnconfirmed)))
        .thenAccept(confirmed -> {
          pendingDenialCount.decrementAndGet();
          // Running the request now would reorder it with later ones, so the client sends it again.
          responder.respond(confirmed.orElse(
              Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "the node has only now learned of the grant; retry")));
        });
    return false;
  }

  private void listVisibleLogs(NodeRequest.ListLogs request, Responder responder) {
    metadata.submitRequest(request, (response, _) -> responder.respond(response instanceof Response.LogList list
        ? new Response.LogList(list.logs().stream().filter(log -> isVisible(log.name())).toList(),
            list.nextLogId())
        : response));
  }

  private void listVisibleLeaders(NodeRequest.ListLeaders request, Responder responder) {
    metadata.submitRequest(new NodeRequest.ListLeaders(request.logIds().stream().distinct()
        .filter(logId -> metadata.findReplicaName(logId).filter(this::isVisible).isPresent()).toList()), responder);
  }

  /**
   * The totals describe the nodes, which every user may list, so a hidden move counts as pending. The reason for a
   * blockage may name any log.
   */
  private void listVisibleMoves(NodeRequest.ListMoves request, Responder responder) {
    metadata.submitRequest(request, (response, _) -> responder.respond(response instanceof Response.MoveList list
        ? new Response.MoveList(list.moves().stream().filter(move -> isVisible(move.logName())).toList(),
            list.pendingCount() + list.moves().stream().filter(move -> !isVisible(move.logName())).count(),
            list.remainingBytes(), list.remainingMillis(),
            list.blockedBy().isEmpty() || isVisible(Grant.WILDCARD)
                ? list.blockedBy()
                : "a reason that is shown to users with a right on every log")
        : response));
  }

  private boolean isVisible(String logName) {
    return security.checkAccess(identity, new Permission.Describe(logName)).isEmpty();
  }

  private void watchSubscription(Connection connection, Permission permission) {
    if (subscriptionPermissions.add(permission) && subscriptionPermissions.size() == 1) {
      checkSubscriptions(connection);
    }
  }

  /** Records are pushed without requests. The client reconnects and resumes those subscriptions that it still may. */
  private void checkSubscriptions(Connection connection) {
    if (closed) {
      return;
    }
    if (subscriptionPermissions.stream().anyMatch(needed -> security.checkAccess(identity, needed).isPresent())) {
      connection.close();
    } else {
      connection.getEventLoop().schedule(SUBSCRIPTION_CHECK_NANOS,
          () -> connection.dispatch(() -> checkSubscriptions(connection)));
    }
  }
}
