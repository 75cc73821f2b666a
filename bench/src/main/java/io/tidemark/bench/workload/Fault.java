package io.tidemark.bench.workload;

/**
 * A scheduled fault. Times are in nanoseconds.
 *
 * @param count the number of nodes, or of racks if the target is {@link Target#RACK}
 * @param maxNodeId the highest id of a node that may be chosen
 * @param durationNanos how long the node is down, paused, cut off or stalled, or {@link #UNTIL_END}
 * @param periodNanos the interval between repetitions, or 0 for one occurrence
 * @param independent whether each node is affected at a random time of its own within each period
 * @param copyAgeNanos with {@link Kind#RESTORE_OLD_DISK}, how long before the restore the copy is made
 */
public record Fault(long startNanos, Kind kind, Target target, int count, int maxNodeId, long durationNanos,
    long periodNanos, boolean independent, Direction direction, long copyAgeNanos) {
  /** The duration of a fault that ends with the load. */
  public static final long UNTIL_END = Long.MAX_VALUE / 2;

  /** What happens to the nodes. */
  public enum Kind {
    KILL, PAUSE, PARTITION, FLUSH_STALL, WIPE_DISK, RESTORE_OLD_DISK, CORRUPT_FILE, TRANSFER, TERMINATE, RESTART;

    /** Returns whether the fault changes the data directory while the node is down. */
    public boolean isDiskDamage() {
      return this == WIPE_DISK || this == RESTORE_OLD_DISK || this == CORRUPT_FILE;
    }
  }

  /** Which nodes are affected. Leader and follower refer to the first log. */
  public enum Target {
    LEADER, FOLLOWER, RACK, ANY, ALL
  }

  /** The traffic that a partition drops, seen from the affected nodes. */
  public enum Direction {
    BOTH, INBOUND, OUTBOUND
  }
}
