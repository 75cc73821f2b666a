package io.tidemark.core.placement;

import java.util.stream.LongStream;

/**
 * The capacity that a log expects of its hosts: the largest that all its voters have had at one time, and at most what
 * a majority of them has now. A host that is well below it does not limit the log's budget.
 */
public final class ReferenceCapacity {
  private ReferenceCapacity() {}

  /** Returns the successor of {@code previousBytes}. A capacity of 0 is unknown, and is ignored. */
  public static long computeBytes(long previousBytes, LongStream voterCapacities) {
    long[] sorted = voterCapacities.filter(bytes -> bytes > 0).sorted().toArray();
    return sorted.length == 0 ? previousBytes : Math.clamp(previousBytes, sorted[0], sorted[(sorted.length - 1) / 2]);
  }
}
