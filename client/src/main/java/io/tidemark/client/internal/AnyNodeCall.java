package io.tidemark.client.internal;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request that any of several nodes can answer. */
final class AnyNodeCall extends RetryingCall {
  /** Bounds the wait for a node that is alive but cut off from the majority, and lets a node time out first. */
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int PINGED_NODE_COUNT = 4;

  private final NodeRotation rotation;
  private @Nullable Address address;
  private long newestUnconfirmedVersion;
  private @Nullable Exchange exchange;
  private long sendNanos;
  private boolean awaitsPing;

  AnyNodeCall(ClientContext context, String subject, Supplier<Message> requestFactory, Duration timeout,
      Supplier<List<Address>> ranking) {
    this(context, subject, requestFactory, timeout, new NodeRotation(ranking, context.random));
  }

  private AnyNodeCall(ClientContext context, String subject, Supplier<Message> requestFactory, Duration timeout,
      NodeRotation rotation) {
    super(context, subject, requestFactory, timeout);
    this.rotation = rotation;
  }

  /** Asks the replicas of a log, and looks for new ones when all of them have failed. */
  static AnyNodeCall toReplicas(ClientContext context, Response.LogLocation location, LogRequest request,
      Duration timeout) {
    return new AnyNodeCall(context, LogRoute.describeLog(location), () -> request, timeout,
        new NodeRotation(() -> context.getRoute(location).rankReplicas(),
            () -> context.getRoute(location).refreshLocation(), context.random));
  }

  static AnyNodeCall toContacts(ClientContext context, Message request, Duration timeout) {
    return new AnyNodeCall(context, request.getClass().getSimpleName(), () -> request, timeout, context::rankContacts);
  }

  /** Returns the highest {@link Failure#unconfirmedVersion} of a catalog by which a node has failed the request. */
  long getNewestUnconfirmedVersion() {
    return newestUnconfirmedVersion;
  }

  @Override
  boolean isRetried(Failure failure) {
    return super.isRetried(failure) || Failures.isUnconfirmedDenial(failure);
  }

  @Override
  void sendAttempt() {
    address = rotation.selectNode();
    if (address == null) {
      finish(Failure.of(ErrorCode.UNREACHABLE, "the client knows no node; give it a bootstrap address"), false);
    } else {
      sendNanos = context.loop.getNanoTime();
      exchange =
          sendTo(address).setSilenceLimit(NodeConnection.FAILOVER_SILENCE_NANOS).setTimeout(ATTEMPT_TIMEOUT_NANOS);
    }
  }

  @Override
  void handleTransientFailure(Failure failure) {
    if (!Failures.isDenial(failure)) {
      newestUnconfirmedVersion = Math.max(newestUnconfirmedVersion, failure.unconfirmedVersion());
    }
    Failure refusal =
        rotation.recordFailure(failure, context.connections.findRefusal(Objects.requireNonNull(address), failure));
    if (refusal != null) {
      abandonCall(refusal);
    } else {
      if (Failures.isConnectionLoss(failure)
          && context.loop.getNanoTime() - sendNanos >= NodeConnection.FAILOVER_SILENCE_NANOS) {
        pingNextNodes();
      }
      retryTimer.scheduleIfIdle(rotation.nextDelayNanos());
    }
  }

  /** A whole rack may be silent. The first node that answers takes over an attempt that is still connecting. */
  private void pingNextNodes() {
    awaitsPing = true;
    for (Address node : rotation.peekNodes(PINGED_NODE_COUNT)) {
      context.connections.send(node, new NodeRequest.Ping(), List.of(), (response, unused) -> {
        if (awaitsPing && response instanceof Response.Done) {
          awaitsPing = false;
          if (isAwaitingResponse() && !Objects.requireNonNull(exchange).isSent()
              && rotation.trySwapNode(node, Objects.requireNonNull(address))) {
            cancelAttempt();
            sendAttempt();
          }
        }
      });
    }
  }

  @Override
  void onStamped() {
    context.preferContact(Objects.requireNonNull(address));
    rotation.restart();
  }

  @Override
  void onEnded(boolean answered) {
    if (answered && address != null) {
      context.preferContact(address);
    }
  }
}
