package io.tidemark.kafka.topic;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The highest record timestamp in each range of offsets that lookups by time have scanned on this node, so that later
 * lookups can skip the range. A log's own index holds only append times. Thread-safe.
 */
public final class TimestampIndex {
  static final int RANGE_BYTES = 16 << 20;
  private static final int MAX_LOG_COUNT = 4096;

  /** Consecutive batches. {@code historyId} came with the last one. */
  record Range(long startOffset, long endOffset, long byteCount, long maxTimestamp, long historyId) {}

  /** Where a scan begins, and the id with which the replica verifies that the skipped records are its own. */
  record ScanStart(long offset, long historyId) {}

  /** Least recently used first. The ranges of a log have no gaps. */
  private final SequencedMap<Long, Deque<Range>> rangesByLogId = new LinkedHashMap<>(16, 0.75f, true);

  /** Returns a start before which every record from {@code floorOffset} on is older than {@code minTimestamp}. */
  synchronized ScanStart findScanStart(long logId, long floorOffset, long minTimestamp) {
    Deque<Range> ranges = rangesByLogId.getOrDefault(logId, new ArrayDeque<>());
    ranges.removeIf(range -> range.endOffset() <= floorOffset);
    ScanStart start = new ScanStart(floorOffset, 0);
    for (Range range : ranges) {
      if (range.startOffset() > start.offset() || range.maxTimestamp() >= minTimestamp) {
        break;
      }
      start = new ScanStart(range.endOffset(), range.historyId());
    }
    return start;
  }

  synchronized void addBatch(long logId, Range batch) {
    Deque<Range> ranges = rangesByLogId.computeIfAbsent(logId, _ -> new ArrayDeque<>());
    if (rangesByLogId.size() > MAX_LOG_COUNT) {
      rangesByLogId.pollFirstEntry();
    }
    if (ranges.isEmpty() || batch.startOffset() < ranges.getFirst().startOffset()
        || batch.startOffset() > ranges.getLast().endOffset()) {
      ranges.clear();
      ranges.add(batch);
    } else if (batch.startOffset() == ranges.getLast().endOffset()) {
      ranges.add(ranges.getLast().byteCount() < RANGE_BYTES ? mergeRanges(ranges.removeLast(), batch) : batch);
    }
  }

  synchronized void removeLog(long logId) {
    rangesByLogId.remove(logId);
  }

  private static Range mergeRanges(Range first, Range second) {
    return new Range(first.startOffset(), second.endOffset(), first.byteCount() + second.byteCount(),
        Math.max(first.maxTimestamp(), second.maxTimestamp()), second.historyId());
  }
}
