package io.tidemark.server.lookup;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The highest timestamps of the ranges that this run of a replica has scanned behind an ignored future timestamp, where
 * the running maximum of the index locates nothing.
 */
final class ScannedRanges {
  private static final int RANGE_BYTES = 4 << 20;

  private record Range(long endOffset, long maxTimestamp, long sizeBytes) {}

  private final NavigableMap<Long, Range> rangesByOffset = new TreeMap<>();

  /** Returns an offset up to which the records from {@code offset} on are older than {@code minTimestamp}. */
  long skipOlderRecords(long offset, long minTimestamp) {
    Map.Entry<Long, Range> found = rangesByOffset.floorEntry(offset);
    while (found != null && found.getValue().endOffset() > offset && found.getValue().maxTimestamp() < minTimestamp) {
      offset = found.getValue().endOffset();
      found = rangesByOffset.floorEntry(offset);
    }
    return offset;
  }

  void addBatch(long offset, long endOffset, long maxTimestamp, int sizeBytes) {
    Map.Entry<Long, Range> found = rangesByOffset.floorEntry(offset);
    if (found != null && found.getValue().endOffset() == offset && found.getValue().sizeBytes() < RANGE_BYTES) {
      rangesByOffset.put(found.getKey(), new Range(endOffset, Math.max(maxTimestamp, found.getValue().maxTimestamp()),
          found.getValue().sizeBytes() + sizeBytes));
    } else if (found == null || found.getValue().endOffset() <= offset) {
      rangesByOffset.put(offset, new Range(endOffset, maxTimestamp, sizeBytes));
    }
  }

  void removeRangesBelow(long offset) {
    rangesByOffset.headMap(offset).values().removeIf(range -> range.endOffset() <= offset);
  }
}
