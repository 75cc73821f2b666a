package io.tidemark.server.proxy;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Compares a proxy's lag on one log with the lags that its peers announce. Proxies that stay within <em>reach</em> of
 * each other's stripes cost the replicas one copy of the log together. Each proxy or reader that is left behind costs
 * another, and the replicas can afford only a few. See journal/decisions/211-late-proxies.md.
 */
final class PeerLags {
  /** Fewer late peers are left to the replicas, so that one slow host delays no other. */
  private static final int MIN_LATE_PEER_COUNT = 4;
  /** No proxy waits for a peer that is later than this. */
  private static final long MAX_AWAITED_LAG_NANOS = TimeUnit.SECONDS.toNanos(8);
  /** Outlasts the age of an announcement, which after a common stall shows the peers as current. */
  private static final int ISOLATION_SAMPLE_COUNT = 6;
  private static final int ANNOUNCEMENT_AGE_SAMPLE_COUNT = 4;
  private static final int RATE_SAMPLE_COUNT = 16;
  /** The stripes that a proxy keeps cover this many times their size of the stream, depending on the peer count. */
  private static final int MIN_STRIPE_DIVISOR = 4;
  private static final int MAX_STRIPE_DIVISOR = 9;

  private record Sample(long timeNanos, long endOffset, long lagRecords) {}

  private final long stripeCapacityBytes;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private double recentBytes;
  private double recentRecordCount;
  private int distantSampleCount;
  private boolean isAheadOfGroup;
  private long groupLagNanos;

  PeerLags(long stripeCapacityBytes) {
    this.stripeCapacityBytes = stripeCapacityBytes;
  }

  void recordChunk(int sizeBytes, long recordCount) {
    double decay = Math.max(0, 1 - (double) sizeBytes / stripeCapacityBytes);
    recentBytes = decay * recentBytes + sizeBytes;
    recentRecordCount = decay * recentRecordCount + (double) recordCount;
  }

  /** Call it on each of the proxy's ticks. {@code endOffset} is the end of the log, and lags are in records. */
  void addSample(long nowNanos, long endOffset, long lagRecords, List<Long> peerLags) {
    samples.add(new Sample(nowNanos, endOffset, lagRecords));
    if (samples.size() > RATE_SAMPLE_COUNT) {
      samples.remove();
    }
    double reachRecords = (double) stripeCapacityBytes * recentRecordCount / Math.max(1, recentBytes)
        * Math.clamp(peerLags.size() + 1L, MIN_STRIPE_DIVISOR, MAX_STRIPE_DIVISOR);
    double maxDistance = isIsolated() ? reachRecords : 1.5 * reachRecords;
    long nearCount = peerLags.stream().filter(lag -> Math.abs(lag - lagRecords) <= maxDistance).count();
    boolean isDistant = recentBytes > 0 && lagRecords > maxDistance && 3 * nearCount < peerLags.size();
    distantSampleCount = isDistant ? Math.min(distantSampleCount + 1, ISOLATION_SAMPLE_COUNT) : 0;

    double recordsPerNano = (double) (endOffset - samples.element().endOffset())
        / Math.max(1, nowNanos - samples.element().timeNanos());
    long groupLagRecords = peerLags.stream().filter(lag -> lag < recordsPerNano * MAX_AWAITED_LAG_NANOS)
        .sorted(Comparator.reverseOrder()).skip(MIN_LATE_PEER_COUNT - 1).findFirst().orElse(0L);
    groupLagNanos = groupLagRecords == 0 ? 0 : (long) ((double) groupLagRecords / recordsPerNano);
    // While all catch up, an announced lag exceeds the present one, so it is compared with an equally old own lag.
    long ownLagRecords = Collections.max(samples.reversed().stream().limit(ANNOUNCEMENT_AGE_SAMPLE_COUNT)
        .map(Sample::lagRecords).toList());
    isAheadOfGroup = recentBytes > 0 && groupLagRecords - ownLagRecords > reachRecords / 2;
  }

  /** Returns whether the proxy is behind the reach of most peers, so that it should read blocks from the replicas. */
  boolean isIsolated() {
    return distantSampleCount == ISOLATION_SAMPLE_COUNT;
  }

  /** Returns whether the proxy should wait, since too many peers are about to fall behind its reach. */
  boolean isAheadOfGroup() {
    return isAheadOfGroup;
  }

  /** Returns the lag that more peers have than the replicas can supply, or 0. */
  long getGroupLagNanos() {
    return groupLagNanos;
  }
}
