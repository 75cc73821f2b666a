package io.tidemark.kafka.access;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * Detects that this node has been without a leader of the metadata log for longer than an election takes. It is then
 * likely cut off from a majority that has leaders, and its clients must ask other nodes. Thread-safe.
 */
public final class Isolation {
  private static final long MIN_DURATION_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * What the replicas of the metadata log answered to a probe.
   *
   * @param leaderlessIds those that answered, and know no leader either
   * @param hasSilentReplica whether one neither answered nor refused the connection, so that it may be running
   */
  public record Probe(boolean hasLeader, Set<Integer> leaderlessIds, boolean hasSilentReplica) {
    static final Probe WITH_LEADER = new Probe(true, Set.of(), false);
  }

  private final Runnable scheduleProbe;
  private boolean isLeaderless;
  private long leaderlessSinceNanos;

  /**
   * {@code scheduleProbe} must lead to another {@link #recordProbe} soon. Clients may not ask again until the next
   * election, and the two would then count as one long outage.
   */
  Isolation(Runnable scheduleProbe) {
    this.scheduleProbe = scheduleProbe;
  }

  /** Returns {@code probe} if it shows, with the earlier ones, that the node is isolated. */
  synchronized Optional<Probe> recordProbe(Probe probe, long nowNanos) {
    if (!isLeaderless) {
      leaderlessSinceNanos = nowNanos;
    }
    isLeaderless = !probe.hasLeader();
    if (isLeaderless) {
      scheduleProbe.run();
    }
    return isLeaderless && nowNanos - leaderlessSinceNanos >= MIN_DURATION_NANOS
        ? Optional.of(probe)
        : Optional.empty();
  }
}
