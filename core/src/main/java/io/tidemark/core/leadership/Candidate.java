package io.tidemark.core.leadership;

import java.util.Set;
/**
 * A voter that could succeed the leader.
 *
 * @param failedTransferCount the transfers to it that have timed out in this term
 * @param remainingWarmUpNanos for how long its restarted JVM is expected to keep compiling, or 0
 */
public record Candidate(int nodeId, Set<Flag> flags, int failedTransferCount, long remainingWarmUpNanos) {
  /** What is known about a candidate. */
  public enum Flag {
    /** It has not flushed the last committed entry. */
    LAGGING,
    /** It is so far behind that a transfer to it would delay appends. */
    CATCHING_UP,
    /** The catalog says that it should lead no log. */
    DRAINED,
    /** Its disk hangs, or it failed a disk probe, or answered that much later than the median voter. */
    DEGRADED,
    /** Link probes show that it would commit much sooner than the leader. */
    FASTER,
    /** CPU probes show that it waits much less for processors than the leader. */
    UNSTARVED,
    /** It reports clients that cannot reach the leader. */
    REACHED_BY_CLIENTS
  }

  public boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }
}
