package io.tidemark.client.internal;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.Limits;

/**
 * Decides how many batches a session may have unanswered, and how large the next must be. An overloaded leader refuses
 * the batches that wait too long, and each must be sent again. The limit therefore halves after a refusal, and grows
 * slowly with acknowledgements. See journal/decisions/166-session-window.md.
 */
final class SendWindow {
  /**
   * Each unanswered batch raises the size of the next by this much. A busy session then does not wait a round trip to
   * send, and a request is never spent on a few bytes. See journal/decisions/25-append-path.md and
   * journal/measurements/92-second-speed-pass.md.
   */
  private static final long PIPELINE_STEP_BYTES = 1 << 10;
  /** Further batches would only wait in the memory of the leader, or give larger batches a larger share of the log. */
  private static final long MAX_BYTES = 4 << 20;
  private static final int ACKNOWLEDGEMENTS_PER_BATCH = 16;

  private final ClientOptions options;
  private final int maxCredit;
  private int credit;
  private int batchCount;
  private long sizeBytes;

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
        || sizeBytes >= MAX_BYTES && batchCount >= Limits.MIN_SESSION_WINDOW_BATCHES;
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
        : Math.max(excessCount * PIPELINE_STEP_BYTES, sizeBytes / Math.max(1, getMaxBatchCount() - batchCount));
  }

  void addBatch(int batchBytes) {
    batchCount++;
    sizeBytes += batchBytes;
  }

  void removeBatch(int batchBytes) {
    batchCount--;
    sizeBytes -= batchBytes;
  }

  void onAcknowledged() {
    credit = Math.min(credit + 1, maxCredit);
  }

  void onOverloaded() {
    credit = ACKNOWLEDGEMENTS_PER_BATCH
        * Math.max(Math.min(getMaxBatchCount(), batchCount) / 2, Limits.MIN_SESSION_WINDOW_BATCHES);
  }
}
