package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Address;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that is repeated unchanged until it is answered or its timeout passes. A change is preceded by the query of
 * {@link CommandStamps}. Subclasses choose the nodes.
 */
abstract class RetryingCall implements Operation {
  /** Exceeds the time for which the controller lets one attempt of a creation wait for space. */
  private static final long SPACE_WAIT_NANOS = Duration.ofSeconds(3).toNanos();

  final ClientContext context;
  final Timer retryTimer;

  private final String subject;
  private final Supplier<Message> requestFactory;
  private final Duration timeout;
  private final CompletableFuture<Response> result = new CompletableFuture<>();
  private final Timer timeoutTimer;
  private @Nullable Message request;
  /** The query that the attempts send until it is answered, or null once they send {@code request}. */
  private @Nullable Message stampQuery;
  private @Nullable Message unstampedRequest;
  private @Nullable Exchange attempt;
  private long startNanos;
  private long startFrameCount;
  private boolean mayHaveArrived;
  private String lastProblem = "";
  private boolean waitsForArchive;
  /** Whether a replica refused the latest attempt for lack of capacity. */
  private boolean overloaded;

  /** {@code requestFactory} is called once, on the event loop, where it may draw a token. */
  RetryingCall(ClientContext context, String subject, Supplier<Message> requestFactory, Duration timeout) {
    this.context = context;
    this.subject = subject;
    this.requestFactory = requestFactory;
    this.timeout = timeout;
    retryTimer = new Timer(context.loop, this::sendAttempt);
    timeoutTimer = new Timer(context.loop, this::handleTimeout);
  }

  /** Chooses a node and calls {@link #sendTo}, now or once there is one. */
  abstract void sendAttempt();

  abstract void handleTransientFailure(Failure failure);

  /**
   * Returns whether another attempt follows {@code failure}. A wait for space is not repeated if the timeout could
   * interrupt it, which would leave its outcome unknown.
   */
  boolean isRetried(Failure failure) {
    return Failures.isTransient(failure) && !(Failures.isSpaceWait(failure)
        && timeout.toNanos() - (context.loop.getNanoTime() - startNanos) < SPACE_WAIT_NANOS);
  }

  /** Called when a node has answered the query, so that it gets the request too. */
  void onStamped() {}

  /** Returns whether attempts go through a follower. Its position serves as the stamp: the leader has reached it. */
  boolean isForwarded() {
    return false;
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
    stampQuery = CommandStamps.findQuery(request);
    unstampedRequest = request;
    startNanos = context.loop.getNanoTime();
    startFrameCount = context.connections.getFrameCount();
    timeoutTimer.scheduleIfIdle(timeout.toNanos());
    sendAttempt();
  }

  @Override
  public final void abort() {
    abandonCall(Failures.createClosedFailure());
  }

  final Exchange sendTo(Address address) {
    attempt = context.connections.send(address, Objects.requireNonNullElse(stampQuery, getRequest()), List.of(),
        this::handleResponse);
    return attempt;
  }

  final boolean isAwaitingResponse() {
    return attempt != null;
  }

  final void cancelAttempt() {
    retryTimer.cancel();
    if (attempt != null) {
      mayHaveArrived |= stampQuery == null && attempt.isSent();
      attempt.cancel();
      attempt = null;
    }
  }

  String getLastProblem() {
    return lastProblem;
  }

  final void finish(Response response, boolean answered) {
    cancelAttempt();
    timeoutTimer.cancel();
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
    if (response instanceof Failure failure) {
      handleFailure(failure);
    } else if (response instanceof StatusResponse.ReplicaReport report && !isForwarded()
        && Objects.requireNonNullElse(stampQuery, getRequest()) instanceof ReplicaRequest.DescribeReplica
        && report.status().leaderId() != report.status().nodeId()) {
      // Every replica answers DescribeReplica, so only its report shows that the cached leader is outdated.
      handleFailure(new Failure(ErrorCode.NOT_LEADER, "node " + report.status().nodeId() + " does not lead " + subject,
          report.status().leaderId(), Optional.empty()));
    } else if (stampQuery == null) {
      finish(response, true);
    } else {
      stampQuery = null;
      request = CommandStamps.addStamp(getRequest(), response, context.createToken());
      onStamped();
      sendAttempt();
    }
  }

  private void handleFailure(Failure failure) {
    overloaded = failure.code() == ErrorCode.OVERLOADED && request instanceof LogRequest
        && !(request instanceof LogRequest.CallController);
    if (failure.isExpiry() && canStampAgain()) {
      stampQuery = CommandStamps.findQuery(Objects.requireNonNull(unstampedRequest));
      handleTransientFailure(Failure.of(ErrorCode.OVERLOADED, failure.message()));
    } else if (!failure.conclusive() && isRetried(failure)) {
      mayHaveArrived |= stampQuery == null && Failures.isAmbiguous(failure);
      // A node's own explanation says more than a refused connection to another node.
      if (lastProblem.isEmpty() || !Failures.isConnectionLoss(failure) || failure.waitsForArchive()) {
        lastProblem = failure.message();
        waitsForArchive = failure.waitsForArchive();
      }
      handleTransientFailure(failure);
    } else if (Failures.isDenial(failure) && !failure.conclusive()) {
      abandonCall(failure);
    } else {
      finish(CommandStamps.isFinal(getRequest(), failure) ? failure : includeEarlierAttempts(failure), true);
    }
  }

  /** A new stamp makes a new command. That is safe if no attempt can have taken effect, or a repetition is harmless. */
  private boolean canStampAgain() {
    return CommandStamps.findQuery(Objects.requireNonNull(unstampedRequest)) != null
        && (!mayHaveArrived || request instanceof ReplicaRequest.TransferLeadership);
  }

  private void handleTimeout() {
    abandonCall(waitsForArchive ? ClientContext.createArchiveTimeoutFailure(subject, timeout, lastProblem)
        : context.createTimeoutFailure(subject, timeout, startFrameCount, getLastProblem(), overloaded));
  }

  /** Ends the call with a failure that says nothing about earlier attempts. */
  final void abandonCall(Failure failure) {
    cancelAttempt();
    finish(includeEarlierAttempts(failure), false);
  }

  private Failure includeEarlierAttempts(Failure failure) {
    return mayHaveArrived && CommandStamps.hasEffect(getRequest())
        ? Failure.of(ErrorCode.OUTCOME_UNKNOWN,
            (failure.isExpiry() ? "" : "the command may still take effect: ") + failure.message())
        : failure;
  }

  final Message getRequest() {
    return Objects.requireNonNull(request);
  }
}
