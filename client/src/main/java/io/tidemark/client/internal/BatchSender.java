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

  /** A node repeats its notices of a quota twice in this time. */
  private static final long THROTTLE_NANOS = Duration.ofSeconds(1).toNanos();
  /** The buffer admits what the session's share commits in this part of the timeout, since the share can shrink. */
  private static final int ADMISSION_DIVISOR = 4;

  private final ClientContext context;
  private final Response.LogLocation location;
  private final long sessionId;
  private final long sessionToken;
  private final LogRoute route;
  private final AppendBuffer buffer;
  private final Deque<PendingBatch> window = new ArrayDeque<>();
  private final SendWindow sendWindow;
  private final long maxBacklogNanos;
  private final Backoff backoff;
  private final Timer retryTimer;
  private final Timer timeoutTimer;
  private @Nullable NodeInfo target;
  private @Nullable Failure failure;
  private @Nullable AppendException firstException;
  private long failedSequence = Long.MAX_VALUE;
  private long progressFrameCount;
  private long acknowledgementNanos;
  /** When a node last said that it delays a batch for the user's quota. */
  private long throttleNanos;
  private volatile long lastNumber;

  BatchSender(ClientContext context, Response.LogLocation location, SessionResponse.SessionOpened opened) {
    this.context = context;
    this.location = location;
    sessionId = opened.sessionId();
    sessionToken = opened.sessionToken();
    lastNumber = opened.lastNumber();
    // These start too far in the past to count as recent.
    acknowledgementNanos = context.loop.getNanoTime() - context.options.getAppendTimeout().toNanos() - THROTTLE_NANOS;
    throttleNanos = acknowledgementNanos;
    sendWindow = new SendWindow(context.options, opened.getWindowBatches());
    route = context.getRoute(location);
    backoff = new Backoff(context.random);
    retryTimer = new Timer(context.loop, this::advance);
    timeoutTimer = new Timer(context.loop, this::checkTimeout);
    Runnable sendTask = this::advance;
    buffer = new AppendBuffer(context, opened, () -> context.appendPacer.submitSend(location.logId(), sendTask));
    buffer.setLimits(sendWindow.getFullBatchBytes(), Long.MAX_VALUE);
    maxBacklogNanos = Math.min(context.options.getAppendTimeout().toNanos() / ADMISSION_DIVISOR,
        context.options.getOverloadTimeout().toNanos());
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
    sendWindow.onLeaderChanged();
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
    long unansweredBytes = 0;
    for (PendingBatch batch : window) {
      if (batch.attempt == null && !batch.isAcknowledged() && batch.sequence < failedSequence
          && sendWindow.hasCredit(unansweredBytes)) {
        sendBatch(batch, leader);
      }
      unansweredBytes += batch.isAcknowledged() ? 0 : batch.getSize();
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
      // Further batches of a throttled session would only wait in the node's memory.
      if (appended.creditBytes() > 0 && context.loop.getNanoTime() - throttleNanos >= THROTTLE_NANOS) {
        sendWindow.setCredit(appended.creditBytes());
      }
      acknowledgeBatch(batch, appended.baseOffset());
    } else if (response instanceof SessionResponse.PartlyAppended partial) {
      batch.refusals = partial.refusals();
      acknowledgeBatch(batch, partial.baseOffset());
    } else {
      Failure answer = Failures.toFailure(response);
      batch.mayBeStored = answer.code() != ErrorCode.SESSION_FENCED
          && (batch.mayBeStored || !REFUSALS.contains(answer.code()));
      if (answer.code() == ErrorCode.OVERLOADED) {
        sendWindow.onRefused();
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
    acknowledgementNanos = context.loop.getNanoTime();
    sendWindow.onAcknowledged(batch.getSize(), batch.sendNanos, acknowledgementNanos);
    buffer.setLimits(sendWindow.getFullBatchBytes(), sendWindow.estimateCommittedBytes(maxBacklogNanos));
  }

  private void handleThrottleNotice() {
    throttleNanos = context.loop.getNanoTime();
    sendWindow.setCredit(SendWindow.INITIAL_CREDIT_BYTES);
  }

  /**
   * Returns the time from which the timeout of {@code batch} counts. It starts again with each acknowledgement, and
   * while the batch waits for its turn in a log that commits, so that an overload never ends the session.
   */
  private long getWaitStartNanos(PendingBatch batch) {
    if (!context.options.waitsForQuota() && throttleNanos - batch.creationNanos > 0) {
      return batch.creationNanos;
    }
    long creationNanos = batch.creationNanos;
    long queuedNanos =
        batch.attempt == null ? creationNanos : route.findCommitNanos(batch.sendNanos).orElse(creationNanos);
    return creationNanos + Math.max(queuedNanos - creationNanos,
        Math.max(acknowledgementNanos - creationNanos, throttleNanos - creationNanos));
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
    return context.createTimeoutFailure(subject, timeout, progressFrameCount, route.getLastProblem(),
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
