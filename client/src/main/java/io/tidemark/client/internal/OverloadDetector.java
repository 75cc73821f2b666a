package io.tidemark.client.internal;

import java.time.Duration;

/**
 * Decides whether a session that the leader has refused keeps appending over twice its share of the log. A smaller
 * excess may end when other sessions fail, and is otherwise limited by the full buffer, which blocks the application.
 * The backlog of an outage is no reason to fail either. See journal/decisions/167-prompt-overload.md.
 */
final class OverloadDetector {
  private static final long INTERVAL_NANOS = Duration.ofMillis(1500).toNanos();
  private static final int MAX_EXCESS_INTERVALS = 2;
  /** A batch that is acknowledged within this time of its first record shows that the backlog has ended. */
  private static final long MAX_NORMAL_WAIT_NANOS = Duration.ofMillis(250).toNanos();
  /** The sessions with the largest excess reach this wait first, and their failure may leave enough for the others. */
  private static final long MIN_FAILURE_WAIT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long MIN_OUTAGE_NANOS = Duration.ofSeconds(1).toNanos();

  private enum State {
    NORMAL, REFUSED, RECOVERING
  }

  private final AppendBuffer buffer;
  private final long timeoutNanos;
  private State state = State.NORMAL;
  private int excessIntervalCount;
  private long intervalStartNanos;
  private long intervalStartBytes;
  private long acknowledgedBytes;
  private boolean wasFull;

  /** A backlog that would take longer than {@code timeout} is an excess even if it does not grow. */
  OverloadDetector(AppendBuffer buffer, Duration timeout) {
    this.buffer = buffer;
    timeoutNanos = timeout.toNanos();
  }

  /** {@code waitNanos} is the age of the session's oldest unacknowledged record. */
  boolean isSustained(long waitNanos) {
    return state == State.REFUSED && excessIntervalCount >= MAX_EXCESS_INTERVALS && waitNanos >= MIN_FAILURE_WAIT_NANOS;
  }

  /** {@code silenceNanos} is the time for which the session has waited without an acknowledgement. */
  void recordRefusal(long silenceNanos, long nowNanos) {
    if (state == State.NORMAL) {
      state = silenceNanos < MIN_OUTAGE_NANOS ? State.REFUSED : State.RECOVERING;
      excessIntervalCount = 0;
      startInterval(nowNanos);
    }
  }

  void recordAcknowledgement(PendingBatch batch, long silenceNanos, long nowNanos) {
    if (nowNanos - batch.creationNanos < MAX_NORMAL_WAIT_NANOS) {
      state = State.NORMAL;
    } else if (state == State.NORMAL && silenceNanos >= MIN_OUTAGE_NANOS) {
      state = State.RECOVERING;
    } else if (state == State.REFUSED) {
      acknowledgedBytes += batch.getSize();
      wasFull |= buffer.isFull();
      if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
        excessIntervalCount = hasExcess(nowNanos - intervalStartNanos) ? excessIntervalCount + 1 : 0;
        startInterval(nowNanos);
      }
    }
  }

  private boolean hasExcess(long elapsedNanos) {
    long backlogBytes = buffer.getBufferedBytes();
    return backlogBytes - intervalStartBytes > acknowledgedBytes && !wasFull
        || (double) backlogBytes / acknowledgedBytes * elapsedNanos > timeoutNanos;
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    intervalStartBytes = buffer.getBufferedBytes();
    acknowledgedBytes = 0;
    wasFull = false;
  }
}
