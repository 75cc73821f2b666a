package io.tidemark.core.consensus;

import java.time.Duration;

/**
 * Decides whether the direct link to one follower is too slow for its entries. As in CoDel, the sign is a queue that
 * does not drain. It is read from the follower's ordinary reports, so an uncongested link costs no message.
 */
final class CongestionDetector {
  /** A smaller backlog is scheduling delay, which no other route avoids. */
  private static final long MIN_BACKLOG_BYTES = 32 << 10;
  private static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(4).toNanos();
  /** A queue that drains within this time is a burst. */
  private static final long MAX_BURST_NANOS = Duration.ofMillis(20).toNanos();
  /** The same on a link that has carried the present load. Its host is then more likely to have paused. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LOAD_SAMPLE_NANOS = Duration.ofMillis(250).toNanos();
  /** The factor by which the load may exceed the last sample, and still count as carried. */
  private static final double MAX_LOAD_INCREASE = 1.5;
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(256).toNanos();
  private static final int BACKOFF_FACTOR = 8;
  /**
   * Direct sends that last this long have succeeded, which resets the backoff. A link that barely carries the load
   * fails only every few seconds, and each failure delays appends by up to {@link #MAX_PAUSE_NANOS}. See
   * journal/measurements/470-full-job-on-blocks.md.
   */
  private static final long TRIAL_NANOS = Duration.ofSeconds(60).toNanos();
  /** The share of a link's measured bandwidth up to which direct sends resume without waiting for the backoff. */
  private static final double MAX_UTILIZATION = 0.6;

  private final ConsensusContext context;
  /** Follows a lower sample at once and a higher one slowly, so that it excludes queues. 0 before the first sample. */
  private long baseRoundTripNanos;
  /** The round of heartbeats whose answer is being timed, or 0, and when it was sent. */
  private long timedRound;
  private long timedRoundNanos;
  private boolean backlogged;
  private long backlogStartNanos;
  private long deliveredBytes;
  private boolean congested;
  private long lastChangeNanos;
  private long backoffNanos;
  private long nextTrialNanos;
  private double linkBytesPerNano;
  private long sampleStartNanos;
  private long sampleStartBytes;
  /** The rate of direct sends in the last sample that ended without a backlog, or 0 since the last congestion. */
  private double carriedBytesPerNano;
  private long deliveryStartNanos;
  private long deliveryStartBytes;
  private long deliveredBytesPerLatency;

  CongestionDetector(ConsensusContext context) {
    this.context = context;
    sampleStartNanos = context.getNanoTime();
    deliveryStartNanos = sampleStartNanos;
  }

  boolean isCongested() {
    return congested;
  }

  /** Returns whether direct sends were queued at the last report, or have resumed too recently to tell. */
  boolean mayBeBacklogged(long nowNanos) {
    return backlogged || (!congested && backoffNanos > 0 && nowNanos - lastChangeNanos < MAX_BURST_NANOS);
  }

  long getBaseRoundTripNanos() {
    return baseRoundTripNanos;
  }

  /** Returns the longest time from a message to its confirmation that shows no queue. */
  long getTargetLatencyNanos() {
    return 2 * baseRoundTripNanos + MAX_QUEUE_DELAY_NANOS;
  }

  /** Returns what the follower has lately received, on all routes, in {@link #getTargetLatencyNanos}. */
  long getDeliveredBytesPerLatency() {
    return deliveredBytesPerLatency;
  }

  void recordSentRound(long round) {
    if (timedRound == 0) {
      timedRound = round;
      timedRoundNanos = context.getNanoTime();
    }
  }

  void recordAnsweredRound(long round) {
    if (timedRound != 0 && round >= timedRound) {
      timedRound = 0;
      long sampleNanos = context.getNanoTime() - timedRoundNanos;
      baseRoundTripNanos =
          baseRoundTripNanos == 0 ? sampleNanos : Math.min(sampleNanos, baseRoundTripNanos + baseRoundTripNanos / 8);
    }
  }

  /** Handles a report that has confirmed {@code confirmedBytes}, and left {@code unreceived}. */
  void recordReport(ByteWindow unreceived, long confirmedBytes) {
    long now = context.getNanoTime();
    sampleDelivery(unreceived.getConfirmedBytes(), now);
    boolean wasBacklogged = backlogged;
    backlogged = !congested && unreceived.getSizeBytes() >= MIN_BACKLOG_BYTES
        && now - unreceived.getOldestSentNanos() > getTargetLatencyNanos();
    if (!backlogged) {
      sampleCarriedLoad(unreceived.getConfirmedBytes(), now);
    }
    if (!backlogged || !wasBacklogged) {
      backlogStartNanos = now;
      deliveredBytes = 0;
      return;
    }
    deliveredBytes += confirmedBytes;
    long ageNanos = now - unreceived.getOldestSentNanos();
    if (ageNanos < MAX_PAUSE_NANOS
        && unreceived.getSizeBytes() <= MAX_LOAD_INCREASE * carriedBytesPerNano * ageNanos) {
      return;
    }
    boolean hasTrialFailed = backoffNanos > 0 && backlogStartNanos - lastChangeNanos < 2 * MAX_BURST_NANOS;
    boolean exceedsBurst = ageNanos > getTargetLatencyNanos() + MAX_BURST_NANOS;
    if (now - backlogStartNanos >= (hasTrialFailed || exceedsBurst ? MAX_BURST_NANOS / 4 : MAX_BURST_NANOS)) {
      linkBytesPerNano = (double) deliveredBytes / (now - backlogStartNanos);
      backoffNanos = Math.clamp(now - lastChangeNanos < TRIAL_NANOS ? backoffNanos * BACKOFF_FACTOR : 0,
          MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      scheduleTrial(now);
      lastChangeNanos = now;
      congested = true;
      backlogged = false;
    }
  }

  private void sampleDelivery(long confirmedBytes, long nowNanos) {
    long elapsedNanos = nowNanos - deliveryStartNanos;
    if (elapsedNanos >= getTargetLatencyNanos()) {
      deliveredBytesPerLatency =
          (long) ((double) (confirmedBytes - deliveryStartBytes) * getTargetLatencyNanos() / elapsedNanos);
      deliveryStartNanos = nowNanos;
      deliveryStartBytes = confirmedBytes;
    }
  }

  private void sampleCarriedLoad(long confirmedBytes, long nowNanos) {
    if (congested || nowNanos - sampleStartNanos >= LOAD_SAMPLE_NANOS) {
      carriedBytesPerNano =
          congested ? 0 : (double) (confirmedBytes - sampleStartBytes) / (nowNanos - sampleStartNanos);
      sampleStartNanos = nowNanos;
      sampleStartBytes = confirmedBytes;
    }
  }

  /**
   * Ends the congestion if the load has fallen below the link's bandwidth, or it is time to measure that again.
   *
   * @param isTrialUnsafe postpones that trial, because it takes a relay out of use and makes the leader send more
   */
  void checkRecovery(double appendBytesPerNano, boolean isTrialUnsafe, long nowNanos) {
    if (congested && isTrialUnsafe && nowNanos - nextTrialNanos >= 0
        && nowNanos - lastChangeNanos < MAX_BACKOFF_NANOS) {
      scheduleTrial(nowNanos);
    }
    if (congested && nowNanos - lastChangeNanos >= MIN_BACKOFF_NANOS
        && (nowNanos - nextTrialNanos >= 0 || appendBytesPerNano <= MAX_UTILIZATION * linkBytesPerNano)) {
      congested = false;
      lastChangeNanos = nowNanos;
    }
  }

  /** The jitter separates the followers' trials, so that a failed one delays no commit. */
  private void scheduleTrial(long nowNanos) {
    nextTrialNanos = nowNanos + backoffNanos + context.host().nextRandom(backoffNanos);
  }
}
