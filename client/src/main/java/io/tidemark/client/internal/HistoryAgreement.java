package io.tidemark.client.internal;

import java.util.HashMap;
import java.util.Map;

/**
 * Proves that the stripes of a subscription are of one history. Each source serves one history, and two sources that
 * name the same leader epoch id have the same records up to the lower of their offsets.
 */
final class HistoryAgreement {
  /** For each earlier leadership, the offset up to which the accepted history is known to equal its log. */
  private final Map<Long, Long> endOffsetsByEpochId = new HashMap<>();
  private long leaderEpochId;
  private long endOffset;

  HistoryAgreement(long leaderEpochId, long endOffset) {
    this.leaderEpochId = leaderEpochId;
    this.endOffset = endOffset;
  }

  /** Returns the highest offset that an accepted message has scanned. */
  long getEndOffset() {
    return endOffset;
  }

  /** Returns how far a source has the accepted history if it names {@code sourceEpochId} at {@code offset}, or 0. */
  long findAgreedOffset(long sourceEpochId, long offset) {
    return Math.min(offset,
        sourceEpochId == leaderEpochId ? endOffset : endOffsetsByEpochId.getOrDefault(sourceEpochId, 0L));
  }

  /**
   * Returns whether a message is provably of the accepted history, which it then extends.
   *
   * @param agreedOffset the offset up to which the message's source is already known to have that history
   */
  boolean acceptMessage(long agreedOffset, long messageEpochId, long scannedOffset) {
    if (messageEpochId != leaderEpochId) {
      if (scannedOffset <= Math.max(agreedOffset, findAgreedOffset(messageEpochId, scannedOffset))) {
        return true;
      }
      if (agreedOffset < endOffset) {
        return false;
      }
      endOffsetsByEpochId.put(leaderEpochId, endOffset);
      leaderEpochId = messageEpochId;
    }
    endOffset = Math.max(endOffset, scannedOffset);
    return true;
  }
}
