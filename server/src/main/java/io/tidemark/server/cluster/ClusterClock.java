package io.tidemark.server.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The node's wall clock, unless most of the nodes that it hears agree that it is wrong; then theirs. One leader's wrong
 * clock would otherwise misdate entries. Thread-safe.
 */
public final class ClusterClock {
  private static final long TOLERANCE_MILLIS = 5_000;
  /**
   * The tolerance for a clock that is behind, which would hide records from a read by time. It can be this low because
   * a message's delay never makes the peer's clock look later.
   */
  private static final long LAG_TOLERANCE_MILLIS = 5;
  /** A delayed message also looks like a slower clock, so a peer's time decreases only if that persists this long. */
  private static final long DECREASE_DELAY_MILLIS = 3_000;
  private static final long SAMPLE_LIFETIME_MILLIS = 30_000;

  /** A peer's wall clock, as an offset from this node's monotonic clock, which the other times are on. */
  private record Sample(long offsetMillis, long receivedMillis, OptionalLong lowerSinceMillis) {}

  /**
   * A majority has offsets of at least {@code minOffsetMillis}, and one has at most {@code maxOffsetMillis}. After
   * {@code expiryMillis}, that applies only while this node's wall clock keeps {@code localOffsetMillis}.
   */
  private record Bounds(long minOffsetMillis, long maxOffsetMillis, long expiryMillis, long localOffsetMillis) {}

  private final LongSupplier getNanoTime;
  private final LongSupplier getLocalTimeMillis;
  private final Map<Integer, Sample> samplesByNodeId = new HashMap<>();
  private volatile @Nullable Bounds bounds;
  private volatile OptionalLong agreedOffsetMillis = OptionalLong.empty();

  public ClusterClock(LongSupplier getNanoTime, LongSupplier getLocalTimeMillis) {
    this.getNanoTime = getNanoTime;
    this.getLocalTimeMillis = getLocalTimeMillis;
  }

  public long getTimeMillis() {
    long localMillis = getLocalTimeMillis.getAsLong();
    long uptimeMillis = getUptimeMillis();
    Bounds current = bounds;
    // After a suspension of the host, only its wall clock has advanced, so expired bounds would set it back.
    if (current == null || (uptimeMillis > current.expiryMillis()
        && !isWithinTolerance(localMillis - uptimeMillis, current.localOffsetMillis()))) {
      return localMillis;
    }
    long agreedMillis =
        Math.clamp(localMillis, uptimeMillis + current.minOffsetMillis(), uptimeMillis + current.maxOffsetMillis());
    return agreedMillis - localMillis <= LAG_TOLERANCE_MILLIS && isWithinTolerance(agreedMillis, localMillis)
        ? localMillis
        : agreedMillis;
  }

  /** Returns the present time according to the clocks that last had a majority, or 0 if none has had one. */
  public long getAgreedTimeMillis() {
    OptionalLong offsetMillis = agreedOffsetMillis;
    return offsetMillis.isPresent() ? getUptimeMillis() + offsetMillis.getAsLong() : 0;
  }

  /**
   * Records the uncorrected wall clock that a peer has sent; 0 is from a release that sends none.
   *
   * @param agreedTimeMillis the peer's {@link #getAgreedTimeMillis}, which a node that has just started takes over
   */
  public synchronized void recordPeerTime(int nodeId, long timeMillis, long agreedTimeMillis) {
    if (timeMillis <= 0) {
      return;
    }
    long nowMillis = getUptimeMillis();
    Sample sample = new Sample(timeMillis - nowMillis, nowMillis, OptionalLong.empty());
    Sample previous = samplesByNodeId.get(nodeId);
    if (previous != null && sample.offsetMillis() < previous.offsetMillis() - LAG_TOLERANCE_MILLIS) {
      long lowerSinceMillis = previous.lowerSinceMillis().orElse(nowMillis);
      if (nowMillis - lowerSinceMillis < DECREASE_DELAY_MILLIS) {
        sample = new Sample(previous.offsetMillis(), nowMillis, OptionalLong.of(lowerSinceMillis));
      }
    }
    samplesByNodeId.put(nodeId, sample);
    if (agreedOffsetMillis.isEmpty() && agreedTimeMillis > 0) {
      agreedOffsetMillis = OptionalLong.of(agreedTimeMillis - nowMillis);
    }
    updateBounds(nowMillis);
  }

  private void updateBounds(long nowMillis) {
    long[] peerOffsets = samplesByNodeId.values().stream()
        .filter(peer -> nowMillis - peer.receivedMillis() < SAMPLE_LIFETIME_MILLIS).mapToLong(Sample::offsetMillis)
        .toArray();
    // With this node, an odd number of peers can tie. The last agreed time is then one more vote.
    long[] offsets = LongStream.concat(LongStream.of(peerOffsets),
        peerOffsets.length % 2 == 1 ? agreedOffsetMillis.stream() : LongStream.empty()).sorted().toArray();
    int majorityCount = (offsets.length + 1) / 2 + 1;
    long localOffsetMillis = getLocalTimeMillis.getAsLong() - nowMillis;
    bounds = majorityCount > offsets.length
        ? null
        : new Bounds(offsets[offsets.length - majorityCount], offsets[majorityCount - 1],
            nowMillis + SAMPLE_LIFETIME_MILLIS, localOffsetMillis);
    long chosenOffsetMillis = getTimeMillis() - nowMillis;
    if (LongStream.concat(LongStream.of(offsets), LongStream.of(localOffsetMillis))
        .filter(offsetMillis -> isWithinTolerance(offsetMillis, chosenOffsetMillis)).count() >= majorityCount) {
      agreedOffsetMillis = OptionalLong.of(chosenOffsetMillis);
    }
  }

  private static boolean isWithinTolerance(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= TOLERANCE_MILLIS;
  }

  private long getUptimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(getNanoTime.getAsLong());
  }
}
