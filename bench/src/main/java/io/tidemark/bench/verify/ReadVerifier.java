package io.tidemark.bench.verify;

import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Checks the records that one reader receives from one log, without allocation or locks. Not thread-safe. */
public final class ReadVerifier {
  /** Returned instead of the send time of a corrupt record. */
  public static final long CORRUPT = -1;

  private final LogVerifier log;
  private final CRC32C checksum = new CRC32C();
  private final long startOffset;
  private final FilterVerifier.@Nullable Shard shard;
  private long nextOffset;
  private long digest;

  public ReadVerifier(LogVerifier log, long startOffset) {
    this(log, startOffset, null);
  }

  /** {@code shard} is null for a read without a filter. */
  ReadVerifier(LogVerifier log, long startOffset, FilterVerifier.@Nullable Shard shard) {
    this.log = log;
    this.startOffset = startOffset;
    this.shard = shard;
    nextOffset = startOffset;
  }

  public long getNextOffset() {
    return nextOffset;
  }

  /** Checks the next record, and returns its intended send time or {@link #CORRUPT}. */
  public long checkRecord(RecordView record) {
    long offset = record.getOffset();
    if (shard == null ? offset != nextOffset : offset < nextOffset) {
      log.report(Violation.OFFSET_GAP, offset, "the reader expected offset " + nextOffset);
    }
    nextOffset = offset + 1;
    if (offset < 0 || offset >= OffsetTable.MAX_OFFSET || !isAuthentic(record)) {
      log.report(Violation.CORRUPT_RECORD, offset, "the record was not appended to this log with these bytes");
      return CORRUPT;
    }
    if (shard == null) {
      log.checkRead(offset, record.getValueLong(RecordLayout.ID_INDEX));
    } else {
      digest += HistoryComparison.hashRecord(offset, record.getValueLong(RecordLayout.ID_INDEX));
    }
    return record.getValueLong(RecordLayout.TIME_INDEX);
  }

  /** Publishes the reader's progress. Call it after the last record of each poll. */
  public void finishBatch() {
    log.raiseReadEndOffset(Math.min(nextOffset, OffsetTable.MAX_OFFSET));
  }

  /** Like {@link #finishBatch()}. A filter has omitted the remaining records below {@code scannedOffset}. */
  public void finishBatch(long scannedOffset) {
    nextOffset = shard == null ? nextOffset : Math.max(nextOffset, scannedOffset);
    finishBatch();
  }

  FilterVerifier.Range getRange() {
    return new FilterVerifier.Range(Objects.requireNonNull(shard), startOffset, nextOffset, digest);
  }

  private boolean isAuthentic(RecordView record) {
    if (record.getValueLength() < RecordLayout.HEADER_BYTES) {
      return false;
    }
    checksum.reset();
    record.updateChecksum(checksum, RecordLayout.TAG_INDEX);
    return record.getValueInt(0) == (int) checksum.getValue()
        && record.getValueInt(RecordLayout.TAG_INDEX) == log.getLogTag();
  }
}
