package io.tidemark.bench.verify;

import java.util.zip.CRC32C;

/** Checks the records that one reader receives from one log, without allocation or locks. Not thread-safe. */
public final class ReadVerifier {
  /** Returned instead of the send time of a corrupt record. */
  public static final long CORRUPT = -1;

  private final LogVerifier log;
  private final CRC32C checksum = new CRC32C();
  private long nextOffset;

  public ReadVerifier(LogVerifier log, long startOffset) {
    this.log = log;
    nextOffset = startOffset;
  }

  public long getNextOffset() {
    return nextOffset;
  }

  /** Checks the next record, and returns its intended send time or {@link #CORRUPT}. */
  public long checkRecord(RecordView record) {
    long offset = record.getOffset();
    if (offset != nextOffset) {
      log.report(Violation.OFFSET_GAP, offset, "the reader expected offset " + nextOffset);
    }
    nextOffset = offset + 1;
    if (offset < 0 || offset >= OffsetTable.MAX_OFFSET || !isAuthentic(record)) {
      log.report(Violation.CORRUPT_RECORD, offset, "the record was not appended to this log with these bytes");
      return CORRUPT;
    }
    log.checkRead(offset, record.getValueLong(RecordLayout.ID_INDEX));
    return record.getValueLong(RecordLayout.TIME_INDEX);
  }

  /** Publishes the reader's progress. Call it after the last record of each poll. */
  public void finishBatch() {
    log.raiseReadEndOffset(Math.min(nextOffset, OffsetTable.MAX_OFFSET));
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
