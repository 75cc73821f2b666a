package io.tidemark.client.internal;

import io.tidemark.client.AppendException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of one session to the leader, and completes them in the order of their sequences.
 *
 * <p>
 * Invariants: {@code window} starts at the oldest batch that has not completed and holds at most
 * {@link SessionResponse.SessionOpened#getWindowBatches}; no batch at or after {@code failedSequence} is sent.
 */
final class BatchSender implements Operation, LogRoute.Watcher {
  /** The answers that show that an attempt stored nothing. */
  private static final Set<ErrorCode> REFUSALS = Set.of(ErrorCode.OVERLOADED, ErrorCode.SEQUENCE_GAP,
      ErrorCode.REPLICA_UNAVAILABLE, ErrorCode.DISK_FULL, ErrorCode.RECORD_TOO_LARGE, ErrorCode.SESSION_EXPIRED,
      ErrorCode.SESSION_FENCED, ErrorCode.UNKNOWN_LOG, ErrorCode.INVALID_ARGUMENT, ErrorCode.MALFORMED_REQUEST,
      ErrorCode.UNREACHABLE, ErrorCode.ACCESS_DENIED, ErrorCode.UNAUTHENTICATED, ErrorCode.UNSUPPORTED_VERSION);

  private static final long MIN_THROTTLE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final ClientContext context;
  private final Response.LogLocation location;
  private final long sessionId;
  private final long sessionToken;
  private final LogRoute route;
  private final AppendBuffer buffer;
  private final Deque<PendingBatch> window = new ArrayDeque<>();
  private final SendWindow sendWindow;
  private final OverloadDetector overloadDetector;
  private final Backoff backoff;
  private final Timer retryTimer;
  private final Timer timeoutTimer;
  private @Nullable NodeInfo target;
  private @Nullable Failure failure;
  private @Nullable AppendException firstException;
  private long failedSequence = Long.MAX_VALUE;
  private long progressFrameCount;
  private long acknowledgementNanos;
  private long overloadNanos;
  /** When a node last said that it delays a batch for the user's quota. */
  private long throttleNanos;
  private String overloadReason = "";
  private volatile long lastNumber;

  BatchSender(ClientContext context, Response.LogLocation location, SessionResponse.SessionOpened opened) {
    this.context = context;
    this.location = location;
    sessionId = opened.sessionId();
    sessionToken = opened.sessionToken();
    lastNumber = opened.lastNumber();
    // These start too far in the past to count as recent.
    acknowledgementNanos = context.loop.getNanoTime() - context.options.getAppendTimeout().toNanos();
    overloadNanos = acknowledgementNanos;
    throttleNanos = acknowledgementNanos;
    sendWindow = new SendWindow(context.options, opened.getWindowBatches());
    route = context.getRoute(location);
    backoff = new Backoff(context.random);
    retryTimer = new Timer(context.loop, this::advance);
    timeoutTimer = new Timer(context.loop, this::checkTimeout);
    Runnable sendTask = this::advance;
    buffer = new AppendBuffer(context, opened, () -> context.appendPacer.submitSend(location.logId(), sendTask));
    overloadDetector = new OverloadDetector(buffer, context.options.getOverloadTimeout());
  }

  AppendBuffer getBuffer() {
    return buffer;
  }

  long getLastNumber() {
    return lastNumber;
  }

  @Override
  public void start() {
    progressFrameCount = context.connections.getFrameCount();
  }

  @Override
  public void abort() {
    failAllBatches(Failures.createClosedFailure());
  }

  @Override
  public void onLeaderChanged() {
    window.forEach(PendingBatch::cancelAttempt);
    if (route.getSessionTarget() != null && !route.getSessionTarget().equals(target)) {
      retryTimer.cancel();
    }
    advance();
  }

  @Override
  public void onLogDeleted(Failure deletion) {
    failAllBatches(deletion);
  }

  @Override
  public long getWaitNanos(long nowNanos) {
    PendingBatch oldest = window.peekFirst();
    return oldest != null && oldest.attempt != null ? nowNanos - oldest.sendNanos : 0;
  }

  private void advance() {
    // Sending comes first, so that the callbacks of completed records do not delay the next batch.
    List<PendingBatch> finished = removeFinishedBatches();
    PendingBatch oldest = getOldestBatch();
    if (oldest == null) {
      route.removeWatcher(this);
    } else {
      route.addWatcher(this);
      timeoutTimer.scheduleIfIdle(getRemainingNanos(oldest));
      NodeInfo leader = route.getSessionTarget();
      if (leader != null && !retryTimer.isScheduled()) {
        sendBatches(leader);
      }
    }
    finished.forEach(this::completeBatch);
  }

  private void sendBatches(NodeInfo leader) {
    target = leader;
    int maxBatchCount = sendWindow.getMaxBatchCount();
    for (PendingBatch batch : window) {
      if (batch.attempt == null && !batch.isAcknowledged() && batch.sequence < failedSequence
          && batch.sequence - window.getFirst().sequence < maxBatchCount) {
        sendBatch(batch, leader);
      }
    }
    while (failure == null && !sendWindow.isFull()) {
      PendingBatch batch = buffer.pollBatch();
      if (batch == null) {
        return;
      }
      window.addLast(batch);
      sendWindow.addBatch(batch.getSize());
      try {
        batch.seal(context.options.getCompression());
      } catch (RuntimeException | Error e) {
        recordFailure(batch.sequence, Failure.of(ErrorCode.INVALID_ARGUMENT, "compression="
            + context.options.getCompression() + " failed in this process: " + e + "; native codecs need a writable "
            + "java.io.tmpdir that allows execution"));
        context.loop.execute(this::advance);
        return;
      }
      buffer.setMinSendBytes(sendWindow.getMinSendBytes());
      sendBatch(batch, leader);
    }
  }

  private void sendBatch(PendingBatch batch, NodeInfo leader) {
    batch.sendNanos = context.loop.getNanoTime();
    ResponseHandler handler = (response, unused) -> handleResponse(batch, leader, response);
    batch.attempt = context.connections.send(leader.address(),
        batch.createRequest(location.logId(), sessionId, sessionToken, batch.equals(window.peekFirst())),
        batch.retainPayload(), handler.withThrottleAction(this::handleThrottleNotice));
  }

  private void handleResponse(PendingBatch batch, NodeInfo node, Response response) {
    batch.attempt = null;
    if (response instanceof SessionResponse.Appended appended) {
      acknowledgeBatch(batch, appended.baseOffset());
    } else if (response instanceof SessionResponse.PartlyAppended partial) {
      batch.refusals = partial.refusals();
      acknowledgeBatch(batch, partial.baseOffset());
    } else {
      Failure answer = Failures.toFailure(response);
      batch.mayBeStored = answer.code() != ErrorCode.SESSION_FENCED
          && (batch.mayBeStored || !REFUSALS.contains(answer.code()));
      if (answer.code() == ErrorCode.OVERLOADED) {
        handleOverload(answer);
      }
      if (Failures.isTransient(answer)) {
        retryTimer.scheduleIfIdle(backoff.nextDelayNanos());
        route.reportFailure(node, answer);
      } else {
        recordFailure(batch.sequence, answer);
      }
    }
    advance();
  }

  private void acknowledgeBatch(PendingBatch batch, long baseOffset) {
    batch.baseOffset = baseOffset;
    progressFrameCount = context.connections.getFrameCount();
    backoff.reset();
    route.countAcknowledgement();
    sendWindow.onAcknowledged();
    long nowNanos = context.loop.getNanoTime();
    overloadDetector.recordAcknowledgement(batch, getSilenceNanos(nowNanos), nowNanos);
    acknowledgementNanos = nowNanos;
    checkOverload(nowNanos);
  }

  private long getSilenceNanos(long nowNanos) {
    return Math.min(nowNanos - acknowledgementNanos, nowNanos - window.getFirst().creationNanos);
  }

  private void handleOverload(Failure refusal) {
    // The refusals of batches that were sent together count once.
    if (!retryTimer.isScheduled()) {
      sendWindow.onOverloaded();
    }
    overloadNanos = context.loop.getNanoTime();
    overloadReason = refusal.message();
    overloadDetector.recordRefusal(getSilenceNanos(overloadNanos), overloadNanos);
    checkOverload(overloadNanos);
  }

  /** Further batches would only wait in the node's memory. The notices for one window count once. */
  private void handleThrottleNotice() {
    long nowNanos = context.loop.getNanoTime();
    if (nowNanos - throttleNanos >= MIN_THROTTLE_INTERVAL_NANOS) {
      throttleNanos = nowNanos;
      sendWindow.onOverloaded();
    }
  }

  /** Returns the time from which the timeouts of {@code batch} count. */
  private long getWaitStartNanos(PendingBatch batch) {
    return context.options.waitsForQuota() && throttleNanos - batch.creationNanos > 0
        ? throttleNanos
        : batch.creationNanos;
  }

  private void checkOverload(long nowNanos) {
    Duration timeout = context.options.getOverloadTimeout();
    long waitNanos = nowNanos - getWaitStartNanos(window.getFirst());
    if (nowNanos - overloadNanos < context.options.getAppendTimeout().toNanos() && waitNanos >= timeout.toNanos()) {
      failUnsentBatches("the node had no capacity within " + Units.formatDuration(timeout));
    } else if (overloadDetector.isSustained(waitNanos) && context.options.failsOnSustainedOverload()) {
      failUnsentBatches("the session keeps exceeding its share, and sets no overloadTimeout to wait for");
    }
  }

  /** Fails the batches that the leader does not have. The others get their answers, so no outcome is unknown. */
  private void failUnsentBatches(String problem) {
    window.stream().filter(batch -> batch.attempt == null && !batch.isAcknowledged()).findFirst()
        .or(() -> Optional.ofNullable(buffer.peekBatch()))
        .ifPresent(batch -> recordFailure(batch.sequence, Failure.of(ErrorCode.OVERLOADED,
            LogRoute.describeLog(location) + ": " + problem + " (" + overloadReason + "); retry later")));
  }

  private void recordFailure(long sequence, Failure reason) {
    if (sequence < failedSequence) {
      failedSequence = sequence;
      failure = reason;
      buffer.rejectLaterRecords(createException(reason, false));
    }
  }

  /** A batch after the failure still waits for its answer, which tells whether it is definitely absent. */
  private List<PendingBatch> removeFinishedBatches() {
    List<PendingBatch> finished = new ArrayList<>();
    while (!window.isEmpty() && (window.getFirst().isAcknowledged()
        || window.getFirst().sequence >= failedSequence && window.getFirst().attempt == null)) {
      sendWindow.removeBatch(window.getFirst().getSize());
      finished.add(window.removeFirst());
    }
    buffer.setMinSendBytes(sendWindow.getMinSendBytes());
    if (failure != null && window.isEmpty()) {
      for (PendingBatch batch = buffer.pollBatch(); batch != null; batch = buffer.pollBatch()) {
        finished.add(batch);
      }
      retryTimer.cancel();
      timeoutTimer.cancel();
      context.removeOperation(this);
    }
    return finished;
  }

  private void completeBatch(PendingBatch batch) {
    buffer.releaseCapacity(batch);
    if (batch.isAcknowledged()) {
      if (batch.refusals.isEmpty()) {
        lastNumber = Math.max(lastNumber, batch.getLastNumber());
      } else {
        buffer.releaseNumbers(batch.getLastNumber(), lastNumber);
      }
      batch.completeFutures();
    } else {
      AppendException exception = createException(Objects.requireNonNull(failure), batch.mayBeStored);
      firstException = Objects.requireNonNullElse(firstException, exception);
      batch.failFutures(exception, firstException);
    }
  }

  private void checkTimeout() {
    PendingBatch oldest = getOldestBatch();
    if (oldest == null) {
      return;
    }
    long remainingNanos = getRemainingNanos(oldest);
    if (remainingNanos > 0) {
      timeoutTimer.scheduleIfIdle(remainingNanos);
    } else {
      failAllBatches(createTimeoutFailure());
    }
  }

  private Failure createTimeoutFailure() {
    Duration timeout = context.options.getAppendTimeout();
    String subject = LogRoute.describeLog(location);
    if (!context.options.waitsForQuota() && context.loop.getNanoTime() - throttleNanos < timeout.toNanos()) {
      return Failure.of(ErrorCode.OVERLOADED, subject + ": the user's quota delayed the session for more than "
          + Units.formatDuration(timeout) + "; lower its rate, or set waitForQuota");
    }
    return context.loop.getNanoTime() - acknowledgementNanos < timeout.toNanos() / 10
        ? Failure.of(ErrorCode.OVERLOADED, subject + ": the session's earlier records took longer than "
            + Units.formatDuration(timeout) + "; lower its rate, or raise appendTimeout")
        : context.createTimeoutFailure(subject, timeout, progressFrameCount, route.getLastProblem(),
            route.isOverloaded());
  }

  private void failAllBatches(Failure reason) {
    PendingBatch oldest = getOldestBatch();
    window.forEach(PendingBatch::cancelAttempt);
    recordFailure(oldest == null ? 0 : oldest.sequence, reason);
    advance();
  }

  private @Nullable PendingBatch getOldestBatch() {
    return window.isEmpty() ? buffer.peekBatch() : window.getFirst();
  }

  private long getRemainingNanos(PendingBatch batch) {
    return getWaitStartNanos(batch) + context.options.getAppendTimeout().toNanos() - context.loop.getNanoTime();
  }

  private static AppendException createException(Failure reason, boolean mayBeStored) {
    return mayBeStored
        ? new AppendException(ErrorCode.OUTCOME_UNKNOWN,
            "the record may or may not be stored (reopening a named session tells which): " + reason.message())
        : new AppendException(reason.code(), "the record was not stored: " + reason.message());
  }
}
