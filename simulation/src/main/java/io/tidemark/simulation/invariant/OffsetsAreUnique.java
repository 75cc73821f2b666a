package io.tidemark.simulation.invariant;

import java.util.HashMap;
import java.util.Map;

/** No offset is acknowledged for two records in any histories of a log, unless a restore looked like a power loss. */
public final class OffsetsAreUnique {
  private final Map<Long, String> valuesByOffset = new HashMap<>();

  /** {@code followsHiddenRestore} is whether no lost range has followed such a restore in this record's history. */
  public void recordValue(long offset, String value, boolean followsHiddenRestore) {
    String earlier = followsHiddenRestore ? null : valuesByOffset.putIfAbsent(offset, value);
    if (earlier != null) {
      throw new InvariantViolation("OffsetsAreUnique", "offset " + offset + " has " + earlier + " and " + value, null);
    }
  }
}
