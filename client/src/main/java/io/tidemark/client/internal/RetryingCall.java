package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request that is repeated unchanged until it is answered or its timeout passes. Subclasses choose the nodes. */
abstract class RetryingCall implements Operation {
  final ClientContext context;
  final Alarm retryAlarm;

  private final String subject;
  private final Supplier<Message> requestFactory;
  private final Duration timeout;
  private final CompletableFuture<Response> result = new CompletableFuture<>();
  private final Alarm timeoutAlarm;
  private @Nullable Message request;
  private @Nullable Exchange attempt;
  private long startFrameCount;
  private boolean mayHaveArrived;
  private String lastProblem = "";

  /** {@code requestFactory} is called once, on the event loop, where it may draw a token. */
  RetryingCall(ClientContext context, String subject, Supplier<Message> requestFactory, Duration timeout) {
    this.context = context;
    this.subject = subject;
    this.requestFactory = requestFactory;
    this.timeout = timeout;
    retryAlarm = new Alarm(context.loop, this::sendAttempt);
    timeoutAlarm = new Alarm(context.loop, this::handleTimeout);
  }

  /** Chooses a node and calls {@link #sendTo}, now or once there is one. */
  abstract void sendAttempt();

  abstract void handleTransientFailure(Failure failure);

  /** Returns whether another attempt follows {@code failure}. */
  boolean isRetried(Failure failure) {
    return Failures.isTransient(failure);
  }

  /** Called once, before the result completes. */
  abstract void onEnded(boolean answered);

  /** A stage that is added before {@link #submit} is sure to run on the event loop, unless the client is closed. */
  final CompletableFuture<Response> getResult() {
    return result;
  }

  /** Callable from any thread. */
  final CompletableFuture<Response> submit() {
    if (!context.submit(this)) {
      result.completeExceptionally(TidemarkException.of(Failures.createClosedFailure()));
    }
    return result;
  }

  @Override
  public final void start() {
    request = requestFactory.get();
    startFrameCount = context.connections.getFrameCount();
    timeoutAlarm.scheduleIfIdle(timeout.toNanos());
    sendAttempt();
  }

  @Override
  public final void abort() {
    abandonCall(Failures.createClosedFailure());
  }

  final Exchange sendTo(Address address) {
    attempt = context.connections.send(address, Objects.requireNonNull(request), List.of(), this::handleResponse);
    return attempt;
  }

  final boolean isAwaitingResponse() {
    return attempt != null;
  }

  final void cancelAttempt() {
    retryAlarm.cancel();
    if (attempt != null) {
      mayHaveArrived |= attempt.isSent();
      attempt.cancel();
      attempt = null;
    }
  }

  String getLastProblem() {
    return lastProblem;
  }

  final void finish(Response response, boolean answered) {
    cancelAttempt();
    timeoutAlarm.cancel();
    context.removeOperation(this);
    onEnded(answered);
    if (response instanceof Failure failure) {
      result.completeExceptionally(TidemarkException.of(failure));
    } else {
      result.complete(response);
    }
  }

  private void handleResponse(Response response, ByteBuf unused) {
    attempt = null;
    if (response instanceof Failure failure && isRetried(failure)) {
      mayHaveArrived |= Failures.isAmbiguous(failure);
      // A node's own explanation says more than a refused connection to another node.
      if (lastProblem.isEmpty() || !Failures.isConnectionLoss(failure)) {
        lastProblem = failure.message();
      }
      handleTransientFailure(failure);
    } else if (response instanceof Failure failure && Failures.isDenial(failure)) {
      abandonCall(failure);
    } else {
      finish(response, true);
    }
  }

  private void handleTimeout() {
    abandonCall(context.createTimeoutFailure(subject, timeout, startFrameCount, getLastProblem()));
  }

  /** Ends the call with a failure that says nothing about earlier attempts. */
  final void abandonCall(Failure failure) {
    cancelAttempt();
    finish(mayHaveArrived && hasEffect()
        ? Failure.of(ErrorCode.OUTCOME_UNKNOWN, "the command may still take effect: " + failure.message())
        : failure, false);
  }

  private boolean hasEffect() {
    if (request instanceof LogRequest.Control control) {
      // An anonymous session whose id nobody learns changes nothing that a user can observe.
      return !(control.command() instanceof Command.OpenSession open && open.name().isEmpty());
    }
    Object inner = request instanceof LogRequest.CallController call ? call.request() : request;
    return inner instanceof NodeRequest.CreateLog || inner instanceof NodeRequest.SetNodeState
        || inner instanceof NodeRequest.ChangeReplicas || request instanceof NodeRequest.DeleteLog
        || request instanceof LogRequest.FinishSnapshot || request instanceof LogRequest.TransferLeadership
        || request instanceof AccessRequest.ChangeAccess || request instanceof LogRequest.TrustDisk;
  }
}
