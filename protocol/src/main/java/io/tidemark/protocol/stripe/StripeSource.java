package io.tidemark.protocol.stripe;

/** What a {@link StripeScheduler} has assigned to one source, and has measured of it. */
final class StripeSource {
  /** Longer than a connection takes to detect a paused node, so that such a node is not tried again. */
  private static final int MIN_BACKOFF_TICKS = 100;
  /** A peer returns through a trial, which delays nothing. */
  private static final int MIN_PEER_BACKOFF_TICKS = 20;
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
  int backoffTicks;
  private long lastOffset;
  /** In this balance interval, the messages that waited for the connection minus those that did not. */
  private int congestionBalance;
  /** The sum, over the ticks of this balance interval, of the distance to the most advanced source. */
  private double offsetLagSum;
  private long intervalStartOffsetLag;
  /** An offset that the median source had reached {@link #targetTickCount} ticks ago. */
  private long targetOffset;
  private int targetTickCount;
  private long targetStartOffsetLag;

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
    targetTickCount += hasCredit ? 1 : 0;
    lastOffset = offset;
    offsetLagSum += (double) (frontierOffset - offset);
  }

  long getOffset() {
    return lastOffset;
  }

  /** Makes {@code medianOffset} the target, unless the source has yet to reach an earlier one. */
  void pursueOffset(long medianOffset, long frontierOffset) {
    if (lastOffset >= targetOffset) {
      targetOffset = medianOffset;
      targetTickCount = 0;
      targetStartOffsetLag = frontierOffset - lastOffset;
    }
  }

  /** Returns whether the target is overdue. A source that gains on the frontier gets a new one instead. */
  boolean hasMissedOffset(double timeoutTicks, long frontierOffset) {
    if (targetTickCount < timeoutTicks) {
      return false;
    }
    resetTarget();
    return frontierOffset - lastOffset >= targetStartOffsetLag;
  }

  void resetTarget() {
    targetOffset = 0;
  }

  void resetDelay() {
    stalledTickCount = 0;
    resetTarget();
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
      int minTicks = isReplica ? MIN_BACKOFF_TICKS : MIN_PEER_BACKOFF_TICKS;
      backoffTicks = isRepeated ? Math.min(2 * backoffTicks, MAX_BACKOFF_TICKS) : minTicks;
    }
    backoffEndTick = tick + backoffTicks;
  }
}
