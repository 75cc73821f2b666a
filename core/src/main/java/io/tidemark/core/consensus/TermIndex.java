package io.tidemark.core.consensus;

import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.TimelineStart;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The term of each entry from a base index on, stored as runs. */
final class TermIndex {
  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();

  void resetTo(LogPosition base) {
    termsByFirstIndex.clear();
    termsByFirstIndex.put(base.index(), base.term());
  }

  void addEntry(long index, long term) {
    if (termsByFirstIndex.lastEntry().getValue() != term) {
      termsByFirstIndex.put(index, term);
    }
  }

  void truncateAfter(long index) {
    termsByFirstIndex.tailMap(index, false).clear();
  }

  long getBaseIndex() {
    return termsByFirstIndex.firstKey();
  }

  /** Returns the term of an entry between the base and the end of the log. */
  long getTerm(long index) {
    return Objects.requireNonNull(termsByFirstIndex.floorEntry(index)).getValue();
  }

  /** Returns the index of the first entry that has the term of the last one, or the base if that has it too. */
  long getLastTermStartIndex() {
    return termsByFirstIndex.lastKey();
  }

  /** Returns {@code appliedStarts}, followed by the other histories that start after the base, oldest first. */
  List<TimelineStart> listTimelineStarts(List<TimelineStart> appliedStarts) {
    List<Long> terms = List.copyOf(termsByFirstIndex.values());
    Stream<TimelineStart> loggedStarts = IntStream.range(1, terms.size())
        .mapToObj(index -> new TimelineStart(terms.get(index - 1), terms.get(index)))
        .filter(start -> RecoveryTerms.isOfLaterHistory(start.term(), start.previousTerm()));
    return Stream.concat(appliedStarts.stream(), loggedStarts).distinct().toList();
  }

  /** Returns the highest index up to {@code maxIndex} whose term is not known to exceed {@code maxTerm}. */
  long findLastIndex(long maxIndex, long maxTerm) {
    long index = maxIndex;
    for (Map.Entry<Long, Long> run : termsByFirstIndex.headMap(maxIndex, true).descendingMap().entrySet()) {
      if (run.getValue() <= maxTerm) {
        break;
      }
      index = run.getKey() - 1;
    }
    return index;
  }
}
