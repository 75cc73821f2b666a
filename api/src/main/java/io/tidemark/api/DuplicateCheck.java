package io.tidemark.api;

import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NumberHistory;
import io.tidemark.protocol.record.RecordDigests;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that consecutive records whose numbers a session has passed were stored, before they are reported as
 * duplicates. A record is confirmed by an equal one in the log, or, with its whole run, by the run's digest.
 */
public final class DuplicateCheck implements AutoCloseable {
  private static final long MIN_SEARCH_RECORDS = 1024;
  private static final int SEARCH_GROWTH_FACTOR = 8;

  private final NumberHistory history;
  private final long lastNumber;
  private final RecordSearch search;
  private final Supplier<Response.Offsets> getOffsets;
  private Response.@Nullable Offsets offsets;
  /** Follows the last record that was found, or is 0. */
  private long foundEndOffset;
  private long digest;
  private boolean coversRunStart;
  /** The last records, which could not be compared with the log. */
  private long pendingCount;
  private long firstPendingLine;
  private boolean awaitsDigest;

  /** {@code session} has stored nothing since it was opened; {@code getOffsets} returns the bounds of its log. */
  public DuplicateCheck(AppendSession session, RecordSearch.Source source, Supplier<Response.Offsets> getOffsets) {
    this.getOffsets = getOffsets;
    history = session.getNumberHistory();
    lastNumber = session.getLastNumber();
    search = new RecordSearch(source);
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
    boolean isConfirmed =
        history.isTracked(number) ? checkTracked(number, record, lineNumber)
            : checkUntracked(number, record, lineNumber);
    long confirmedCount = isConfirmed ? pendingCount : 0;
    pendingCount -= confirmedCount;
    return confirmedCount;
  }

  /** Throws an {@link OperationFailure} unless all records are confirmed. Call it after the last one. */
  public void requireAllConfirmed() {
    if (pendingCount > 0) {
      throw createUnverified();
    }
  }

  @Override
  public void close() {
    search.close();
  }

  private boolean checkTracked(long number, NewRecord record, long lineNumber) {
    NumberHistory.Run run = history.findRun(number).filter(found -> !found.hasGaps())
        .orElseThrow(() -> createGap(number, lineNumber));
    if (number == run.firstNumber()) {
      coversRunStart = true;
      digest = 0;
    }
    digest += RecordDigests.computeDigest(number, record.key(), record.value(), record.headers());
    RecordSearch.Result result = awaitsDigest
        ? RecordSearch.Result.UNKNOWN
        : findRecord(record, Math.max(foundEndOffset, run.getMinOffset(number)), run.getMaxOffset(number));
    if (result == RecordSearch.Result.ABSENT) {
      throw createConflict("another record under number " + number, lineNumber);
    }
    if (run.digest() != 0 && result == RecordSearch.Result.UNKNOWN) {
      if (!coversRunStart) {
        throw createUnverified();
      }
      awaitsDigest = true;
    }
    if (run.digest() != 0 && coversRunStart && number == run.lastNumber()) {
      if (digest != run.digest()) {
        throw createConflict("other records under the numbers " + run.firstNumber() + " to " + number,
            lineNumber - (number - run.firstNumber()));
      }
      awaitsDigest = false;
      return true;
    }
    return result == RecordSearch.Result.FOUND;
  }

  /** Format 1 recorded no offsets. A repeated record is usually recent, so the search widens from the end. */
  private boolean checkUntracked(long number, NewRecord record, long lineNumber) {
    if (offsets == null) {
      offsets = getOffsets.get();
    }
    long floorOffset = offsets.floorOffset();
    long endOffset = history.runs().isEmpty() ? offsets.endOffset() : history.runs().getFirst().firstOffset();
    long laterCount = (history.runs().isEmpty() ? lastNumber : history.firstTrackedNumber() - 1) - number;
    if (floorOffset > 0 && laterCount >= endOffset - floorOffset) {
      return false;
    }
    long lowestOffset = Math.max(floorOffset, foundEndOffset);
    long distance = foundEndOffset > 0 ? endOffset : Math.min(laterCount, endOffset) + MIN_SEARCH_RECORDS;
    for (long upperOffset = endOffset; upperOffset > lowestOffset; distance *= SEARCH_GROWTH_FACTOR) {
      long lowerOffset = Math.max(lowestOffset, endOffset - distance);
      RecordSearch.Result result = findRecord(record, lowerOffset, upperOffset - 1);
      if (result != RecordSearch.Result.ABSENT) {
        return result == RecordSearch.Result.FOUND;
      }
      upperOffset = lowerOffset;
    }
    if (floorOffset == 0 || foundEndOffset > 0) {
      throw createGap(number, lineNumber);
    }
    return false;
  }

  private RecordSearch.Result findRecord(NewRecord record, long minOffset, long maxOffset) {
    RecordSearch.Result result = search.findRecord(record, minOffset, maxOffset);
    if (result == RecordSearch.Result.FOUND) {
      foundEndOffset = search.getNextOffset();
    }
    return result;
  }

  private OperationFailure createUnverified() {
    return createFailure("NUMBER_UNVERIFIED", firstPendingLine, "the session has passed this number, but the record is "
        + "deleted or may not be read, so it cannot be compared. Repeat the whole input of the session, or continue "
        + "above its last number " + lastNumber);
  }

  private static OperationFailure createGap(long number, long lineNumber) {
    return createFailure("NUMBER_GAP", lineNumber, "the session has skipped number " + number + ", or numbers near it, "
        + "so the record does not count as a duplicate. If it is not in the log, send it under a number above the "
        + "session's last");
  }

  private static OperationFailure createConflict(String stored, long lineNumber) {
    return createFailure("NUMBER_CONFLICT", lineNumber,
        "the session has stored " + stored
            + ". Give each producer its own session, and continue above its last number");
  }

  private static OperationFailure createFailure(String code, long lineNumber, String reason) {
    return new OperationFailure(code, "line " + lineNumber + ": " + reason + ". This attempt stored no record.",
        new JsonObject().put("line", lineNumber));
  }
}
