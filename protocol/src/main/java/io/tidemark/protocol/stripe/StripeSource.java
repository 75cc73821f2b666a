package io.tidemark.protocol.stripe;

/** What a {@link StripeScheduler} has assigned to one source, and has measured of it. */
final class StripeSource {
  /** Longer than a connection takes to detect a paused node, so that such a node is not tried again. */
  private static final int MIN_BACKOFF_TICKS = 100;
  private static final int MAX_BACKOFF_TICKS = 800;

  final boolean isReplica;
  PeerShare share = PeerShare.NONE;
  long slotMask;
  /** The slots that a replaced peer sends in addition to their source, until it has shown that it is current. */
  long trialSlotMask;
  long trialStartTick;
  /** The highest offset that the source has scanned. */
  long scannedOffset;
  int stalledTickCount;
  /** The part of {@link #stalledTickCount} that preceded a peer's latest answer to a ping. */
  int excusedTickCount;
  boolean isCongested;
  /** The mean lag in the previous balance interval. */
  double lagTicks;
  /** For how long the source has lagged without interruption. */
  long laggingTickCount;
  /** The part of the frontier's speed that the source lacked: the recent maximum. */
  double speedDeficit;
  /** The effect of a move shows only after the data that was in transit, so the next one waits until this tick. */
  long nextReductionTick;
  long backoffEndTick = -MAX_BACKOFF_TICKS;
  private int backoffTicks;
  private long lastOffset;
  /** In this balance interval, the messages that waited for the connection minus those that did not. */
  private int congestionBalance;
  /** The sum, over the ticks of this balance interval, of the distance to the most advanced source. */
  private double offsetLagSum;
  private long intervalStartOffsetLag;

  StripeSource(boolean isReplica) {
    this.isReplica = isReplica;
  }

  int countSlots() {
    return Long.bitCount(slotMask);
  }

  /** Returns how many slots of its share a peer does not have. */
  int countLostSlots() {
    return Long.bitCount(share.slotMask() & ~slotMask);
  }

  void recordMessage(long messageScannedOffset, boolean isMessageCongested) {
    scannedOffset = Math.max(scannedOffset, messageScannedOffset);
    congestionBalance += isMessageCongested ? 1 : -1;
  }

  /** {@code offset} is that up to which all slots of the source have been received. */
  void recordTick(long offset, long frontierOffset, boolean hasCredit) {
    boolean isStalled = offset < frontierOffset && offset == lastOffset && hasCredit;
    stalledTickCount = isStalled ? stalledTickCount + 1 : 0;
    excusedTickCount = isStalled ? excusedTickCount : 0;
    lastOffset = offset;
    offsetLagSum += (double) (frontierOffset - offset);
  }

  /** The counts are the offsets by which the complete batches and the frontier have advanced in the interval. */
  void finishInterval(long frontierOffset, long completedCount, long scannedCount) {
    // Little's law: the mean delay is the mean backlog divided by the throughput.
    lagTicks = offsetLagSum / (double) completedCount;
    offsetLagSum = 0;
    // A large batch can take longer than the interval.
    isCongested = congestionBalance == 0 ? isCongested && slotMask != 0 : congestionBalance > 0;
    congestionBalance = 0;
    long offsetLag = frontierOffset - lastOffset;
    speedDeficit =
        Math.max(speedDeficit / 2, (double) (offsetLag - intervalStartOffsetLag) / (double) Math.max(1, scannedCount));
    intervalStartOffsetLag = offsetLag;
  }

  void startBackoff(long tick) {
    if (tick >= backoffEndTick) {
      boolean isRepeated = tick - backoffEndTick < 2 * MIN_BACKOFF_TICKS;
      backoffTicks = isRepeated ? Math.min(2 * backoffTicks, MAX_BACKOFF_TICKS) : MIN_BACKOFF_TICKS;
    }
    backoffEndTick = tick + backoffTicks;
  }
}
