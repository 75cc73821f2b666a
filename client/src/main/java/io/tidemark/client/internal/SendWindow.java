package io.tidemark.client.internal;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.Limits;

/**
 * Decides how many batches a session may have unanswered, and when the next is sent. An overloaded leader refuses
 * the batches that wait too long, and each must be sent again. The limit therefore halves after a refusal, and grows
 * slowly with acknowledgements. See journal/decisions/166-session-window.md.
 */
final class SendWindow {
  /**
   * While earlier batches are unanswered, the next is paced: it waits this fraction of the round trip after the previous
   * one. That bounds both a session's requests and its records' delay. See journal/decisions/177-paced-batches.md.
   */
  private static final double PACED_BATCHES_PER_ROUND_TRIP = io.tidemark.protocol.X.K;
  /** Longer waits would save few requests. */
  private static final long MAX_PACING_NANOS = 4_000_000;
  /** A batch that holds this much for each unanswered one is worth a request, and is not paced. */
  private static final long PIPELINE_STEP_BYTES = io.tidemark.protocol.X.STEP;
  private static final long INITIAL_ROUND_TRIP_NANOS = 3_000_000;
  private static final int ROUND_TRIP_SMOOTHING_FACTOR = 8;
  /** Further batches would only wait in the memory of the leader. */
  private static final long MAX_BYTES = 4 << 20;
  private static final int ACKNOWLEDGEMENTS_PER_BATCH = 16;

  private final ClientOptions options;
  private final int maxCredit;
  private int credit;
  private int batchCount;
  private long sizeBytes;
  private long lastSendNanos;
  /** Follows a lower sample at once and a higher one slowly, so that an outage does not delay later batches. */
  private long roundTripNanos = INITIAL_ROUND_TRIP_NANOS;

  /** {@code windowBatches} is the number of batches whose offsets the log remembers. */
  SendWindow(ClientOptions options, int windowBatches) {
    this.options = options;
    maxCredit = windowBatches * ACKNOWLEDGEMENTS_PER_BATCH;
    credit = maxCredit;
  }

  int getMaxBatchCount() {
    return credit / ACKNOWLEDGEMENTS_PER_BATCH;
  }

  boolean isFull() {
    return batchCount >= getMaxBatchCount()
        || sizeBytes >= MAX_BYTES && batchCount >= Limits.FORMAT_2_SESSION_WINDOW_BATCHES;
  }

  /**
   * Returns the size from which the next batch is sent. It is at least the unanswered bytes per free slot, so a steady
   * load fills half the window with equal batches. A full window would collect the records of a round trip in one
   * batch, which delays every session on its way through the relays.
   */
  long getMinSendBytes(boolean isPaced) {
    return getExcessCount() <= 0
        ? 0
        : Math.max(isPaced ? getExcessCount() * PIPELINE_STEP_BYTES : 0,
            sizeBytes / Math.max(1, getMaxBatchCount() - batchCount));
  }

  /** Returns for how long the next batch is still paced, or at most 0. */
  long getPacingDelayNanos(long nowNanos) {
    long intervalNanos = Math.min((long) (roundTripNanos / PACED_BATCHES_PER_ROUND_TRIP), MAX_PACING_NANOS);
    return getExcessCount() <= 0 ? 0 : lastSendNanos + intervalNanos - nowNanos;
  }

  /** Returns whether the session sends often, and in batches that are mostly paced. */
  boolean hasSmallBatchesInFlight() {
    return batchCount > 1 && sizeBytes < batchCount * PIPELINE_STEP_BYTES;
  }

  void addBatch(int batchBytes, long nowNanos) {
    batchCount++;
    sizeBytes += batchBytes;
    lastSendNanos = nowNanos;
  }

  void removeBatch(int batchBytes) {
    batchCount--;
    sizeBytes -= batchBytes;
  }

  void onAcknowledged(long elapsedNanos) {
    roundTripNanos =
        Math.min(elapsedNanos, roundTripNanos + (elapsedNanos - roundTripNanos) / ROUND_TRIP_SMOOTHING_FACTOR);
    credit = Math.min(credit + 1, maxCredit);
  }

  void onOverloaded() {
    credit = ACKNOWLEDGEMENTS_PER_BATCH
        * Math.max(Math.min(getMaxBatchCount(), batchCount) / 2, Limits.MIN_SESSION_WINDOW_BATCHES);
  }

  private int getExcessCount() {
    return batchCount + 1 - options.getBatchesInFlight();
  }
}
