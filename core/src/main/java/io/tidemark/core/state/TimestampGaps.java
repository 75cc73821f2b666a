package io.tidemark.core.state;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Intervals below a log's future timestamps in which no indexed record has its timestamp. They prove that a deleted
 * record with a wrong timestamp hides no other match of a lookup. Dropping a gap only makes lookups fail.
 */
public final class TimestampGaps {
  /** How far a timestamp may be ahead without counting as wrong. Kafka's brokers accept that much by default. */
  public static final long MAX_LEAD_MILLIS = Duration.ofHours(1).toMillis();

  private static final int MAX_GAP_COUNT = 16;

  /** Both bounds are exclusive. */
  record Gap(long lowerTimestamp, long upperTimestamp) {}

  /** In ascending order. */
  private final List<Gap> gaps;
  /** The running maximum during {@link #addEntry}. */
  private long maxTimestamp;

  TimestampGaps(List<Gap> gaps) {
    this.gaps = new ArrayList<>(gaps);
  }

  List<Gap> listGaps() {
    return List.copyOf(gaps);
  }

  /** Returns whether a gap contains the timestamps from {@code minTimestamp} to {@link #MAX_LEAD_MILLIS} later. */
  boolean containsWindow(long minTimestamp) {
    return gaps.stream().anyMatch(gap -> gap.lowerTimestamp < minTimestamp && isFarAhead(gap.upperTimestamp,
        minTimestamp));
  }

  /** Reads single records only of an uncompressed batch with a future timestamp. */
  void addEntry(Entry entry, long entryMaxTimestamp, long previousMaxTimestamp) {
    long appendMillis = entry.header().timeMillis();
    if (!isFarAhead(entryMaxTimestamp, appendMillis)) {
      removeGapsUpTo(entryMaxTimestamp);
      return;
    }
    maxTimestamp = previousMaxTimestamp;
    ByteBuf batches = DataEntries.retainBatches(entry, entry.header().firstOffset());
    try {
      while (batches.isReadable()) {
        addBatch(batches.readSlice(RecordBatches.getSize(batches, batches.readerIndex())), appendMillis);
      }
    } finally {
      batches.release();
    }
  }

  private void addBatch(ByteBuf batch, long appendMillis) {
    ProducerHeader header = ProducerHeader.readHeader(batch, 0);
    if (header.recordCount() == 1 || !isFarAhead(header.maxTimestamp(), appendMillis)) {
      addTimestamp(header.maxTimestamp(), appendMillis);
    } else if (RecordBatches.isCompressed(batch)) {
      // Applying an entry must not depend on a codec, or take the time of a decompression.
      removeGapsUpTo(header.maxTimestamp());
      maxTimestamp = Math.max(maxTimestamp, header.maxTimestamp());
    } else {
      for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
        addTimestamp(cursor.getTimestamp(), appendMillis);
      }
    }
  }

  private void addTimestamp(long timestamp, long appendMillis) {
    if (!isFarAhead(timestamp, appendMillis)) {
      removeGapsUpTo(timestamp);
    } else if (timestamp > maxTimestamp) {
      insertGap(gaps.size(), maxTimestamp, timestamp);
    } else {
      splitGap(timestamp);
    }
    maxTimestamp = Math.max(maxTimestamp, timestamp);
  }

  private void splitGap(long timestamp) {
    for (int index = 0; index < gaps.size(); index++) {
      Gap gap = gaps.get(index);
      if (gap.lowerTimestamp < timestamp && timestamp < gap.upperTimestamp) {
        gaps.remove(index);
        insertGap(index, timestamp, gap.upperTimestamp);
        insertGap(index, gap.lowerTimestamp, timestamp);
        return;
      }
    }
  }

  /** The lowest gaps are kept, because lookups are for times near the present. */
  private void insertGap(int index, long lowerTimestamp, long upperTimestamp) {
    if (isFarAhead(upperTimestamp, lowerTimestamp)) {
      gaps.add(index, new Gap(lowerTimestamp, upperTimestamp));
      if (gaps.size() > MAX_GAP_COUNT) {
        gaps.removeLast();
      }
    }
  }

  /** Accounts for records that may have any timestamp up to {@code timestamp}. */
  private void removeGapsUpTo(long timestamp) {
    while (!gaps.isEmpty() && gaps.getFirst().lowerTimestamp < timestamp) {
      insertGap(0, timestamp, gaps.removeFirst().upperTimestamp);
    }
  }

  private static boolean isFarAhead(long timestamp, long referenceMillis) {
    return timestamp > referenceMillis && Long.compareUnsigned(timestamp - referenceMillis, MAX_LEAD_MILLIS) > 0;
  }
}
