package io.tidemark.core.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides the bytes that a leader is willing to hold unanswered among its sessions, max-min fairly. Every session gets
 * the same credit, which only the busiest ones use up. Credit keeps a backlog in its producer; the shares are enforced
 * by the {@link ProposalQueue}, so a producer gains nothing by ignoring it. See journal/decisions/420-credit.md.
 */
final class CreditAllocator {
  /** One window's bytes are being replicated, while as many wait for their turn. */
  private static final int WINDOWS_PER_TOTAL = 2;
  private static final int MIN_TOTAL_BYTES = 1 << 20;
  /** Below this share of the total, there is nothing to divide. */
  private static final int IDLE_DIVISOR = 4;
  /** A division takes time in proportion to the number of waiting sessions. */
  private static final long DIVISION_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private final Map<Long, Long> unansweredBytesBySessionId = new HashMap<>();
  private long unansweredBytes;
  /** The largest of the recent batches. It can occupy the window by itself. */
  private long largestBatchBytes;
  private long bytesSinceLargestBatch;
  private int creditBytes;
  private long lastDivisionNanos;

  void addBatch(long sessionId, int sizeBytes) {
    unansweredBytesBySessionId.merge(sessionId, (long) sizeBytes, Long::sum);
    unansweredBytes += sizeBytes;
    bytesSinceLargestBatch += sizeBytes;
    if (sizeBytes >= largestBatchBytes || bytesSinceLargestBatch > WINDOWS_PER_TOTAL * unansweredBytes) {
      largestBatchBytes = sizeBytes;
      bytesSinceLargestBatch = 0;
    }
  }

  void removeBatch(long sessionId, int sizeBytes) {
    unansweredBytesBySessionId.computeIfPresent(sessionId, (_, bytes) -> bytes > sizeBytes ? bytes - sizeBytes : null);
    unansweredBytes -= sizeBytes;
  }

  /** Returns the latest grant. */
  int getCreditBytes() {
    return creditBytes;
  }

  /** Returns the bytes that each session may have unanswered, which are at least 1. */
  int grantCredit(int windowBytes, long nowNanos) {
    if (creditBytes == 0 || nowNanos - lastDivisionNanos >= DIVISION_INTERVAL_NANOS) {
      long totalBytes = Math.max(WINDOWS_PER_TOTAL * (windowBytes + largestBatchBytes), MIN_TOTAL_BYTES);
      creditBytes = (int) Math.max(1, divideTotal(totalBytes));
      lastDivisionNanos = nowNanos;
    }
    return creditBytes;
  }

  private long divideTotal(long totalBytes) {
    if (unansweredBytes <= totalBytes / IDLE_DIVISOR) {
      return totalBytes;
    }
    long[] demands = unansweredBytesBySessionId.values().stream().mapToLong(Long::longValue).sorted().toArray();
    long highestDemand = demands[demands.length - 1];
    long remainingBytes = totalBytes;
    int index = 0;
    // A session near the highest demand may be limited by its credit, and so shares the remainder.
    for (; demands[index] < Math.min(highestDemand / 2, remainingBytes / (demands.length - index)); index++) {
      remainingBytes -= demands[index];
    }
    // A session alone can use no more than the window.
    return Math.min(remainingBytes / (demands.length - index), totalBytes / WINDOWS_PER_TOTAL);
  }
}
