package io.tidemark.server.lookup;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.state.TimestampIndex;
import io.tidemark.protocol.record.RecordBatches;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The running maximum of the timestamps that formats 1 and 2 stored, as far as this run of the replica has decoded
 * them. {@link TimestampIndex} covers the later records.
 */
final class UnindexedTimestamps {
  private static final int POINT_INTERVAL_BYTES = 4 << 20;

  /** For each running maximum, the highest offset below which no timestamp exceeds it. */
  private final NavigableMap<Long, Long> offsetsByMaxTimestamp = new TreeMap<>();
  private final LogTail start;
  private long endOffset;
  private long maxTimestamp = Long.MIN_VALUE;
  private long bytesSincePoint;

  UnindexedTimestamps(LogTail start) {
    this.start = start;
    endOffset = start.getEndOffset();
  }

  /** Returns the end of the log before the first decoded record. */
  LogTail getStart() {
    return start;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Returns an offset below which every decoded record is older than {@code minTimestamp}. */
  long findScanStart(long minTimestamp) {
    if (maxTimestamp < minTimestamp) {
      return endOffset;
    }
    Map.Entry<Long, Long> point = offsetsByMaxTimestamp.lowerEntry(minTimestamp);
    return point == null ? start.getEndOffset() : point.getValue();
  }

  /** Adds a point at a segment's start, so that a scan for a stored record never begins in a deleted segment. */
  void addSegmentStart(long offset) {
    if (offset == endOffset) {
      addPoint();
    }
  }

  /** Adds {@code batch}, which begins at index 0, if it continues the decoded records. */
  void addBatch(ByteBuf batch, long batchMaxTimestamp) {
    if (RecordBatches.getBaseOffset(batch, 0) == endOffset) {
      endOffset = RecordBatches.getEndOffset(batch, 0);
      maxTimestamp = Math.max(maxTimestamp, batchMaxTimestamp);
      bytesSincePoint += batch.readableBytes();
      if (bytesSincePoint >= POINT_INTERVAL_BYTES) {
        addPoint();
      }
    }
  }

  private void addPoint() {
    offsetsByMaxTimestamp.put(maxTimestamp, endOffset);
    bytesSincePoint = 0;
  }
}
