package io.tidemark.simulation.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * No offset is acknowledged for two records in any histories of a log, unless a restore looked like a power loss, or
 * two histories that ran at the same time chose the same end for their lost ranges.
 */
public final class OffsetsAreUnique {
  private record Write(int historyId, String value) {}

  private final Map<Long, List<Write>> writesByOffset = new HashMap<>();
  private final Set<Set<Integer>> pairsWithSharedStart = new HashSet<>();

  /** Call it before {@link #recordValue} for the first record after a lost range. */
  public void recordStart(int historyId, long offset, Set<Integer> runningHistoryIds) {
    for (Write earlier : writesByOffset.getOrDefault(offset, List.of())) {
      if (earlier.historyId() != historyId && runningHistoryIds.contains(earlier.historyId())) {
        pairsWithSharedStart.add(Set.of(earlier.historyId(), historyId));
      }
    }
  }

  /** {@code followsHiddenRestore} is whether no lost range has followed such a restore in this record's history. */
  public void recordValue(int historyId, long offset, String value, boolean followsHiddenRestore) {
    if (followsHiddenRestore) {
      return;
    }
    List<Write> writes = writesByOffset.computeIfAbsent(offset, _ -> new ArrayList<>());
    for (Write earlier : writes) {
      if (earlier.historyId() == historyId || !pairsWithSharedStart.contains(Set.of(earlier.historyId(), historyId))) {
        throw new InvariantViolation("OffsetsAreUnique",
            "offset " + offset + " has " + earlier.value() + " and " + value, null);
      }
    }
    writes.add(new Write(historyId, value));
  }
}
