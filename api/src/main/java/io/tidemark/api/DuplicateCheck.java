package io.tidemark.api;

import io.tidemark.client.NewRecord;
import io.tidemark.client.NumberLookup;
import io.tidemark.protocol.model.SequenceRanges;
import io.tidemark.protocol.record.RecordDigests;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Confirms that consecutive records whose numbers a session has passed were stored, before they are reported as
 * duplicates. A record is confirmed by an equal one in the log, or, with its whole run, by the run's digest. Input
 * whose first offset is unknown is matched from its last record backward, because repeated input is usually recent.
 */
public final class DuplicateCheck implements AutoCloseable {
  private static final int MAX_DEFERRED_COUNT = 1 << 18;

  private final SequenceRanges history;
  private final long lastNumber;
  private final RecordSearch search;
  /** Follows the last record that was found, or is 0. */
  private long foundEndOffset;
  private long digest;
  private boolean coversRunStart;
  /** The last records, which could not be compared with the log. */
  private long pendingCount;
  private long firstPendingLine;
  private boolean awaitsDigest;
  /** The contents of the last pending records, which are searched for together. */
  private long[] deferredDigests = new long[16];
  private int deferredCount;
  private long currentNumber;
  private long currentLine;

  /**
   * {@code history}, {@code lastNumber} and {@code numbers} are those of a session that has stored nothing since it was
   * opened.
   */
  public DuplicateCheck(SequenceRanges history, long lastNumber, Optional<NumberLookup> numbers,
      RecordSearch.Source source) {
    this.history = history;
    this.lastNumber = lastNumber;
    search = new RecordSearch(source, numbers);
  }

  /**
   * Checks the record at {@code lineNumber} of the input, and returns how many more records are confirmed, in order.
   *
   * @throws OperationFailure if a record is not a duplicate
   */
  public long checkRecord(long number, NewRecord record, long lineNumber) {
    if (pendingCount++ == 0) {
      firstPendingLine = lineNumber;
    }
    currentNumber = number;
    currentLine = lineNumber;
    if (!history.isTracked(number) || history.findRun(number).filter(run -> run.digest() == 0).isPresent()) {
      // Such entries name neither their session nor their gaps, so an equal record in them proves nothing.
      throw createFailure("NUMBER_UNVERIFIED", "the session passed number " + number + " without a digest, as under "
          + "release 0.1.0, so the log cannot tell whether it stored this record. Continue above its last number "
          + lastNumber);
    }
    return checkTracked(number, record) ? takePendingCount() : 0;
  }

  /** Throws {@link OperationFailure} unless all of {@code records}, numbered from {@code firstNumber}, are stored. */
  public void checkRecords(long firstNumber, List<NewRecord> records) {
    for (int index = 0; index < records.size(); index++) {
      checkRecord(firstNumber + index, records.get(index), index + 1L);
    }
    confirmRemaining();
  }

  /** Throws {@link OperationFailure} if the session has passed some numbers of an atomic append, but not all. */
  public static void requireWholeRepetition(long firstNumber, int recordCount, long storedNumber) {
    if (firstNumber <= storedNumber && storedNumber - firstNumber < recordCount - 1) {
      throw new OperationFailure("NUMBER_CONFLICT", "the session's last number " + storedNumber + " is within the "
          + recordCount + " numbers from " + firstNumber + " of this atomic append, so nothing was stored");
    }
  }

  /** Returns whether records wait to be searched for together with later ones. */
  public boolean hasDeferredRecords() {
    return deferredCount > 0;
  }

  /**
   * Searches for those records now, and returns how many more records are confirmed.
   *
   * @throws OperationFailure if a record is not a duplicate
   */
  public long confirmDeferred() {
    if (!hasDeferredRecords()) {
      return 0;
    }
    requireDeferredRecords();
    return takePendingCount();
  }

  /**
   * Confirms the remaining records, and returns their count. Call it after the last one.
   *
   * @throws OperationFailure if one of them is not confirmed
   */
  public long confirmRemaining() {
    if (pendingCount > 0 && !hasDeferredRecords()) {
      throw createUnverified();
    }
    return confirmDeferred();
  }

  @Override
  public void close() {
    search.close();
  }

  private long takePendingCount() {
    long count = pendingCount;
    pendingCount = 0;
    return count;
  }

  private boolean checkTracked(long number, NewRecord record) {
    SequenceRanges.Run run = history.findRun(number).orElseThrow(() -> createGap(number));
    if (run.hasGaps()) {
      requireSparseRecord(number, record, run);
      return true;
    }
    if (number == run.firstNumber()) {
      coversRunStart = true;
      digest = 0;
    }
    if (!coversRunStart && run.getMinOffset(number) < run.getMaxOffset(number)) {
      return deferRecord(record, run.lastNumber());
    }
    digest += RecordDigests.computeDigest(number, record.key(), record.value(), record.headers());
    RecordSearch.Result result = awaitsDigest
        ? RecordSearch.Result.UNKNOWN
        : findRecord(number, record, Math.max(foundEndOffset, run.getMinOffset(number)), run.getMaxOffset(number));
    if (result == RecordSearch.Result.ABSENT) {
      throw createConflict("another record under number " + number);
    }
    if (result == RecordSearch.Result.UNKNOWN) {
      if (!coversRunStart) {
        throw createUnverified();
      }
      awaitsDigest = true;
    }
    if (coversRunStart && number == run.lastNumber()) {
      if (digest != run.digest()) {
        throw createConflict("other records under the numbers " + run.firstNumber() + " to " + number);
      }
      awaitsDigest = false;
      return true;
    }
    return result == RecordSearch.Result.FOUND;
  }

  /** Only the entries say which numbers of {@code run} were stored. Such a record confirms no earlier line. */
  private void requireSparseRecord(long number, NewRecord record, SequenceRanges.Run run) {
    long offset = search.findOffset(number, Math.max(foundEndOffset, run.firstOffset()), run.lastOffset())
        .orElseThrow(() -> search.isUnreadable(run.firstOffset()) ? createUnverified() : createGap(number));
    RecordSearch.Result result = findRecord(number, record, offset, offset);
    if (result == RecordSearch.Result.ABSENT) {
      throw createConflict("another record under number " + number);
    }
    if (result == RecordSearch.Result.UNKNOWN || pendingCount > 1) {
      throw createUnverified();
    }
  }

  private boolean deferRecord(NewRecord record, long lastDeferredNumber) {
    if (deferredCount == deferredDigests.length) {
      deferredDigests = Arrays.copyOf(deferredDigests, 2 * deferredCount);
    }
    deferredDigests[deferredCount++] = RecordSearch.computeDigest(record);
    if (currentNumber != lastDeferredNumber && deferredCount < MAX_DEFERRED_COUNT) {
      return false;
    }
    requireDeferredRecords();
    return true;
  }

  private void requireDeferredRecords() {
    long[] digests = Arrays.copyOf(deferredDigests, deferredCount);
    deferredCount = 0;
    SequenceRanges.Run run = history.findRun(currentNumber).orElseThrow();
    RecordSearch.Match match = search.matchBackward(digests, currentNumber,
        run.getMinOffset(currentNumber - digests.length + 1), run.getMaxOffset(currentNumber) + 1);
    if (match.missingCount() == 0) {
      return;
    }
    if (match.isTruncated()) {
      // The missing records may be deleted, whatever equal records of other numbers or sessions the log has.
      throw createUnverified();
    }
    if (match.storedPrefixCount() > 0) {
      firstPendingLine = currentLine - digests.length + 1 + match.storedPrefixCount();
    }
    throw createConflict("another record under number " + (currentNumber - digests.length + match.missingCount()));
  }

  private RecordSearch.Result findRecord(long number, NewRecord record, long minOffset, long maxOffset) {
    RecordSearch.Result result = search.findRecord(number, record, minOffset, maxOffset);
    if (result == RecordSearch.Result.FOUND) {
      foundEndOffset = search.getNextOffset();
    }
    return result;
  }

  private OperationFailure createUnverified() {
    return createFailure("NUMBER_UNVERIFIED", "the session has passed this number, but the record is "
        + "deleted or may not be read, so it cannot be compared. Repeat the whole input of the session, or continue "
        + "above its last number " + lastNumber);
  }

  private OperationFailure createGap(long number) {
    return createFailure("NUMBER_GAP", "the session has skipped number " + number + ", or numbers near it, "
        + "so the record does not count as a duplicate. If it is not in the log, send it under a number above the "
        + "session's last");
  }

  private OperationFailure createConflict(String stored) {
    return createFailure("NUMBER_CONFLICT",
        "the session has stored " + stored
            + ". Give each producer its own session, and continue above its last number");
  }

  /** Names the first unconfirmed line, because callers take every earlier one as stored. */
  private OperationFailure createFailure(String code, String reason) {
    return new OperationFailure(code, "line " + firstPendingLine + ": " + reason + ". This attempt stored no record.",
        new JsonObject().put("line", firstPendingLine));
  }
}
