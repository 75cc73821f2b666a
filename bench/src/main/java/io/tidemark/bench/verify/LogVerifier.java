package io.tidemark.bench.verify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The history of one log that was empty when the run started. The first acknowledgement or read of an offset fixes its
 * record; every later one must agree. Thread-safe.
 */
public final class LogVerifier {
  private static final long ACKNOWLEDGED = 1;
  private static final long READ = 2;
  private static final int FLAG_BITS = 2;

  private final String logName;
  private final int logTag;
  private final Violations violations;
  /** Each value is a record id followed by the two flags. */
  private final OffsetTable table = new OffsetTable();
  private final AtomicLong acknowledgedEndOffset = new AtomicLong();
  private final AtomicLong readEndOffset = new AtomicLong();

  public LogVerifier(String logName, int logTag, Violations violations) {
    this.logName = logName;
    this.logTag = logTag;
    this.violations = violations;
  }

  public int getLogTag() {
    return logTag;
  }

  public long getAcknowledgedEndOffset() {
    return acknowledgedEndOffset.get();
  }

  public long getReadEndOffset() {
    return readEndOffset.get();
  }

  /** Returns the end of all that was acknowledged or read. */
  public long getEndOffset() {
    return Math.max(getAcknowledgedEndOffset(), getReadEndOffset());
  }

  /** Includes the ends that another process has observed. */
  public void raiseEndOffsets(long acknowledgedEnd, long readEnd) {
    raise(acknowledgedEndOffset, acknowledgedEnd);
    raise(readEndOffset, readEnd);
  }

  public void checkAcknowledgement(long offset, long recordId) {
    if (offset < 0 || offset >= OffsetTable.MAX_OFFSET) {
      report(Violation.ACKNOWLEDGED_LOST, offset, "the offset was acknowledged but is out of range");
      return;
    }
    long previous = markOffset(offset, recordId, ACKNOWLEDGED);
    if (isConflict(previous, recordId)) {
      reportConflict(isAcknowledged(previous) ? Violation.OFFSET_REUSED : Violation.ACKNOWLEDGED_MISMATCH, offset,
          previous, recordId);
    }
    raise(acknowledgedEndOffset, offset + 1);
  }

  /** Calls {@code query} for the end of the log, which must cover all that was acknowledged or read before. */
  public <T> T checkEndOffset(Supplier<T> query, ToLongFunction<T> getEndOffset) {
    long acknowledgedEnd = getAcknowledgedEndOffset();
    long readEnd = getReadEndOffset();
    T answer = query.get();
    long endOffset = getEndOffset.applyAsLong(answer);
    if (endOffset < acknowledgedEnd) {
      report(Violation.ACKNOWLEDGED_LOST, acknowledgedEnd - 1, "it was acknowledged, but the log ends at " + endOffset);
    }
    if (endOffset < readEnd) {
      report(Violation.HISTORY_TRUNCATED, readEnd - 1, "it was read, but the log ends at " + endOffset);
    }
    return answer;
  }

  /**
   * Checks each producer's order and the absence of duplicates in the whole history. Doing it once here keeps it off
   * the readers' path.
   *
   * @return the number of acknowledged records that no reader has read
   */
  public long checkHistory(int producerCount) {
    BitSet[] sequences = new BitSet[producerCount];
    Arrays.setAll(sequences, _ -> new BitSet());
    long unreadCount = 0;
    long endOffset = getEndOffset();
    for (long offset = 0; offset < endOffset; offset++) {
      long entry = table.get(offset);
      if (entry == 0) {
        continue;
      }
      long recordId = getRecordId(entry);
      BitSet seen = sequences[RecordLayout.getProducerIndex(recordId)];
      int sequence = RecordLayout.getSequence(recordId);
      if (sequence < seen.length()) {
        report(seen.get(sequence) ? Violation.DUPLICATE : Violation.PRODUCER_ORDER, offset,
            RecordLayout.describeRecord(recordId) + " follows record " + (seen.length() - 1));
      }
      seen.set(sequence);
      unreadCount += isRead(entry) ? 0 : 1;
    }
    return unreadCount;
  }

  public void report(Violation violation, long offset, String details) {
    violations.add(violation, "log " + logName + ", offset " + offset + ": " + details);
  }

  void checkRead(long offset, long recordId) {
    long previous = markOffset(offset, recordId, READ);
    if (isConflict(previous, recordId)) {
      reportConflict(isAcknowledged(previous) ? Violation.ACKNOWLEDGED_MISMATCH : Violation.READER_DISAGREEMENT,
          offset, previous, recordId);
    }
  }

  /** Returns what this process knows about {@code offset}, or 0. */
  long getEntry(long offset) {
    return table.get(offset);
  }

  /** Checks the acknowledgement and the read in another process's {@code entry}. */
  void checkEntry(long offset, long entry) {
    if (isAcknowledged(entry)) {
      checkAcknowledgement(offset, getRecordId(entry));
    }
    if (isRead(entry)) {
      checkRead(offset, getRecordId(entry));
      raiseReadEndOffset(offset + 1);
    }
  }

  static boolean isAcknowledged(long entry) {
    return (entry & ACKNOWLEDGED) != 0;
  }

  static boolean isRead(long entry) {
    return (entry & READ) != 0;
  }

  static long getRecordId(long entry) {
    return entry >>> FLAG_BITS;
  }

  void raiseReadEndOffset(long endOffset) {
    raise(readEndOffset, endOffset);
  }

  /** Sets {@code flag} unless the offset holds another record, and returns the previous entry. */
  private long markOffset(long offset, long recordId, long flag) {
    while (true) {
      long previous = table.get(offset);
      // All readers but the first leave here without a write, so they share the cache line.
      if ((previous & flag) != 0 || isConflict(previous, recordId)
          || table.compareAndSet(offset, previous, previous | recordId << FLAG_BITS | flag)) {
        return previous;
      }
    }
  }

  private void reportConflict(Violation violation, long offset, long entry, long recordId) {
    report(violation, offset,
        "first " + RecordLayout.describeRecord(getRecordId(entry)) + ", then "
            + RecordLayout.describeRecord(recordId));
  }

  private static boolean isConflict(long entry, long recordId) {
    return entry != 0 && getRecordId(entry) != recordId;
  }

  private static void raise(AtomicLong maximum, long value) {
    if (value > maximum.get()) {
      maximum.accumulateAndGet(value, Math::max);
    }
  }
}
