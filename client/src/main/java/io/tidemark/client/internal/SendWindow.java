package io.tidemark.client.internal;

import io.tidemark.client.ClientOptions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Decides how many bytes a session may have unanswered, and how large its batches are. The leader grants credit for
 * the bytes that it holds, and the session adds those that are in transit. One batch may always be unanswered, whatever
 * its size. See journal/decisions/420-credit.md and journal/decisions/166-session-window.md.
 */
final class SendWindow {
  /** The credit until a leader has granted any. */
  static final int INITIAL_CREDIT_BYTES = 64 << 10;
  /**
   * Each unanswered batch raises the size of the next by this much. A busy session then does not wait a round trip to
   * send, and a request is never spent on a few bytes. See journal/decisions/25-append-path.md and
   * journal/measurements/92-second-speed-pass.md.
   */
  private static final long PIPELINE_STEP_BYTES = 1 << 10;
  /** The size of a full batch until the first acknowledgement. */
  private static final int INITIAL_FULL_BATCH_BYTES = 128 << 10;
  /** Other sessions wait for a whole batch, so it holds what the session's share commits in about this time. */
  private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  /** The session's next batch must reach the leader before its turn. */
  private static final int MIN_BATCHES_PER_WINDOW = 4;
  private static final int MAX_TRANSIT_FACTOR = 4;
  /** Smaller batches would add work to a leader that is overloaded already. */
  private static final int MIN_FULL_BATCH_BYTES = 16 << 10;
  private static final int SMOOTHING_DIVISOR = 8;

  private record Acknowledgement(long timeNanos, int sizeBytes) {}

  private final ClientOptions options;
  private final int maxBatchCount;
  /** Those of the last {@code minLatencyNanos}, whose successors are still in transit. */
  private final Deque<Acknowledgement> acknowledgements = new ArrayDeque<>();
  private long transitBytes;
  private long creditBytes = INITIAL_CREDIT_BYTES;
  private long minLatencyNanos = Long.MAX_VALUE;
  /** Smoothed, or 0 before the first acknowledgement. */
  private long latencyNanos;
  private int batchCount;
  private long sizeBytes;

  /** {@code maxBatchCount} is the number of batches whose offsets the log remembers. */
  SendWindow(ClientOptions options, int maxBatchCount) {
    this.options = options;
    this.maxBatchCount = maxBatchCount;
  }

  /** Returns whether a batch may be sent, or sent again, behind {@code unansweredBytes} of earlier ones. */
  boolean hasCredit(long unansweredBytes) {
    return unansweredBytes < getLimitBytes();
  }

  boolean isFull() {
    return batchCount >= maxBatchCount || !hasCredit(sizeBytes);
  }

  /**
   * Returns the size from which the next batch is sent. It is at least the unanswered bytes per free slot, so a steady
   * load fills half the window with equal batches. A full window would collect the records of a round trip in one
   * batch, which delays every session on its way through the relays.
   */
  long getMinSendBytes() {
    int excessCount = batchCount + 1 - options.getBatchesInFlight();
    return excessCount <= 0
        ? 0
        : Math.max(excessCount * PIPELINE_STEP_BYTES, sizeBytes / Math.max(1, maxBatchCount - batchCount));
  }

  /** Returns the size at which a batch takes no further record. */
  int getFullBatchBytes() {
    long fullBytes = latencyNanos == 0
        ? INITIAL_FULL_BATCH_BYTES
        : getLimitBytes() / Math.min(Math.max(latencyNanos / BATCH_NANOS, MIN_BATCHES_PER_WINDOW), maxBatchCount);
    return (int) Math.min(options.getBatchBytes(), Math.max(fullBytes, MIN_FULL_BATCH_BYTES));
  }

  /** Returns the bytes that the session's share of the log commits in {@code durationNanos}. */
  long estimateCommittedBytes(long durationNanos) {
    return latencyNanos == 0
        ? Long.MAX_VALUE
        : (long) (Math.max(1, (double) durationNanos / latencyNanos) * Math.max(getLimitBytes(), MIN_FULL_BATCH_BYTES));
  }

  void addBatch(int batchBytes) {
    batchCount++;
    sizeBytes += batchBytes;
  }

  void removeBatch(int batchBytes) {
    batchCount--;
    sizeBytes -= batchBytes;
  }

  void setCredit(long grantedBytes) {
    creditBytes = grantedBytes;
  }

  void onAcknowledged(int batchBytes, long sendNanos, long nowNanos) {
    long sampleNanos = Math.max(1, nowNanos - sendNanos);
    minLatencyNanos = Math.min(minLatencyNanos, sampleNanos);
    latencyNanos = latencyNanos == 0 ? sampleNanos : latencyNanos + (sampleNanos - latencyNanos) / SMOOTHING_DIVISOR;
    acknowledgements.add(new Acknowledgement(nowNanos, batchBytes));
    transitBytes += batchBytes;
    while (nowNanos - acknowledgements.getFirst().timeNanos() >= minLatencyNanos) {
      transitBytes -= acknowledgements.removeFirst().sizeBytes();
    }
  }

  /** Allows only one unanswered batch until the next grant. */
  void onRefused() {
    resetCredit(1);
  }

  /** Credit is valid only at the leader that has granted it. */
  void onLeaderChanged() {
    resetCredit(Math.min(creditBytes, INITIAL_CREDIT_BYTES));
    minLatencyNanos = Long.MAX_VALUE;
  }

  private void resetCredit(long newCreditBytes) {
    creditBytes = newCreditBytes;
    acknowledgements.clear();
    transitBytes = 0;
  }

  /** The limit on {@code transitBytes} keeps a session whose every batch has queued from escaping its credit. */
  private long getLimitBytes() {
    return creditBytes + Math.min(transitBytes, MAX_TRANSIT_FACTOR * creditBytes);
  }
}
