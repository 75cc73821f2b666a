package io.tidemark.server.peer;

import java.time.Duration;

/**
 * Times the receipts of some batches on one connection, to tell whether a message would wait behind earlier ones. Used
 * on the link's event loop.
 */
final class QueueProbe {
  static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  /** A sixth of the default election timeout, and above a usual pause of the garbage collector. */
  static final long MAX_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  /** A link that has had a queue probably gets another. */
  static final long RECOVERY_NANOS = Duration.ofSeconds(2).toNanos();

  private long requestId;
  private boolean awaitingReceipt;
  private boolean hasSample;
  private long sentNanos;
  private long recoveredNanos;

  /** Forgets all samples, for a new connection. */
  void resetSamples(long nowNanos) {
    awaitingReceipt = false;
    hasSample = false;
    sentNanos = nowNanos - INTERVAL_NANOS;
    recoveredNanos = nowNanos;
  }

  /** Returns the request id for a batch that is sent now: 0, unless its receipt is to be timed. */
  long chooseRequestId(long nowNanos) {
    if (awaitingReceipt || nowNanos - sentNanos < INTERVAL_NANOS) {
      return 0;
    }
    awaitingReceipt = true;
    sentNanos = nowNanos;
    return ++requestId;
  }

  void onReceipt(long receiptId, long nowNanos) {
    if (awaitingReceipt && receiptId == requestId) {
      awaitingReceipt = false;
      hasSample = true;
      if (nowNanos - sentNanos > MAX_DELAY_NANOS) {
        recoveredNanos = nowNanos + RECOVERY_NANOS;
      }
    }
  }

  /** Returns whether recent receipts show that the connection has no queue. */
  boolean isPrompt(long nowNanos) {
    return hasSample && nowNanos - recoveredNanos >= 0
        && nowNanos - sentNanos <= (awaitingReceipt ? MAX_DELAY_NANOS : INTERVAL_NANOS + MAX_DELAY_NANOS);
  }
}
