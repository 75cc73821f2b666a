package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * When records were appended, as far as one run of a replica knows. It is not replicated. The error of a time is at
 * most 50 ms or a sixteenth of its age, so the size grows only with the logarithm of the run's duration.
 */
public final class AppendTimes {
  private static final long MIN_SPAN_MILLIS = 100;
  private static final int AGE_TO_SPAN_RATIO = 8;
  private static final int SPANS_PER_COMPACTION = 32;

  /** The records from {@code firstOffset} to the next span, and the range of their times. */
  private record Span(long firstOffset, long minMillis, long maxMillis) {
    Span extendTo(long otherMinMillis, long otherMaxMillis) {
      return new Span(firstOffset, Math.min(minMillis, otherMinMillis), Math.max(maxMillis, otherMaxMillis));
    }

    long getDurationMillis() {
      return maxMillis - minMillis;
    }
  }

  private final Map<Long, Long> storedMillisByOffset = new HashMap<>();
  private List<Span> spans = new ArrayList<>();
  private long endOffset;
  private int compactedSize;

  /** Notes an applied entry. */
  public void addEntry(EntryHeader header) {
    if (header.recordCount() == 0) {
      return;
    }
    if (header.firstOffset() != endOffset) {
      spans.clear();
    }
    endOffset = header.getEndOffset();
    addSpan(spans, new Span(header.firstOffset(), header.timeMillis(), header.timeMillis()), MIN_SPAN_MILLIS);
    if (spans.size() >= compactedSize + SPANS_PER_COMPACTION) {
      List<Span> compacted = new ArrayList<>();
      spans.forEach(
          span -> addSpan(compacted, span, Math.abs(header.timeMillis() - span.maxMillis()) / AGE_TO_SPAN_RATIO));
      spans = compacted;
      compactedSize = compacted.size();
    }
  }

  /** Notes the time of a record that this run has not applied, as read from the disk. */
  public void addStoredTime(long offset, long timeMillis) {
    storedMillisByOffset.put(offset, timeMillis);
  }

  /** Forgets the times from {@link #addStoredTime} of all other offsets. */
  public void retainStoredTimes(Set<Long> offsets) {
    storedMillisByOffset.keySet().retainAll(offsets);
  }

  public OptionalLong findTimeMillis(long offset) {
    if (spans.isEmpty() || offset < spans.getFirst().firstOffset() || offset >= endOffset) {
      Long timeMillis = storedMillisByOffset.get(offset);
      return timeMillis == null ? OptionalLong.empty() : OptionalLong.of(timeMillis);
    }
    int index = Collections.binarySearch(spans, new Span(offset, 0, 0), Comparator.comparingLong(Span::firstOffset));
    Span span = spans.get(index >= 0 ? index : -index - 2);
    return OptionalLong.of(span.minMillis() + span.getDurationMillis() / 2);
  }

  int getSpanCount() {
    return spans.size();
  }

  private static void addSpan(List<Span> target, Span span, long maxDurationMillis) {
    Span merged = target.isEmpty() ? null : target.getLast().extendTo(span.minMillis(), span.maxMillis());
    if (merged != null && merged.getDurationMillis() <= maxDurationMillis) {
      target.set(target.size() - 1, merged);
    } else {
      target.add(span);
    }
  }
}
