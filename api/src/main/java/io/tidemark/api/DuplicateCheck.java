package io.tidemark.api;

import io.tidemark.client.BelowFloorException;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.NewRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.NumberHistory;
import io.tidemark.protocol.record.Header;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that records whose numbers a session has passed are in the log, before they are reported as duplicates.
 * Contents are compared as far as the session remembers the offsets and the client can still read them.
 */
public final class DuplicateCheck implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final TidemarkClient client;
  private final String logName;
  private final NumberHistory history;
  private @Nullable LogReader reader;
  private Iterator<LogRecord> records = Collections.emptyIterator();
  private long nextOffset;
  private long firstReadableOffset;

  /** {@code history} is that of a session that has stored nothing since it was opened. */
  public DuplicateCheck(TidemarkClient client, String logName, NumberHistory history) {
    this.client = client;
    this.logName = logName;
    this.history = history;
  }

  /** Throws an {@link OperationFailure} unless {@code record}, at {@code lineNumber} of the input, is stored. */
  public void requireStored(long number, NewRecord record, long lineNumber) {
    if (!history.isStored(number)) {
      throw createFailure("NUMBER_GAP", lineNumber, "the session has skipped number " + number
          + ", or numbers near it, "
          + "so the record does not count as a duplicate. If it is not in the log, send it under a number above the "
          + "session's last");
    }
    LogRecord stored = history.findRun(number).map(run -> readRecord(run.getOffset(number))).orElse(null);
    if (stored != null && !hasEqualContent(record, stored)) {
      throw createFailure("NUMBER_CONFLICT", lineNumber, "the session has stored another record under number " + number
          + ", at offset " + stored.offset() + ". Give each producer its own session, and continue above its last "
          + "number");
    }
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** Returns null if the record is deleted, or the client may not read. */
  private @Nullable LogRecord readRecord(long offset) {
    if (offset < firstReadableOffset) {
      return null;
    }
    try {
      LogReader current = reader;
      if (current == null || offset != nextOffset) {
        close();
        records = Collections.emptyIterator();
        current = client.openReader(logName, ReadOptions.fromOffset(offset));
        reader = current;
      }
      while (!records.hasNext()) {
        if (current.isAtEnd()) {
          throw TidemarkException.of(ErrorCode.UNKNOWN_LOG, "log '" + logName + "' was created again meanwhile");
        }
        records = current.poll(POLL_TIMEOUT).iterator();
      }
      nextOffset = offset + 1;
      return records.next();
    } catch (BelowFloorException e) {
      firstReadableOffset = e.getFloorOffset();
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      firstReadableOffset = Long.MAX_VALUE;
    }
    close();
    return readRecord(offset);
  }

  /** The timestamp is left out, because by default it is the time of each attempt. */
  private static boolean hasEqualContent(NewRecord record, LogRecord stored) {
    List<Header> headers = record.headers();
    return Arrays.equals(record.key(), stored.key()) && Arrays.equals(record.value(), stored.value())
        && headers.size() == stored.headers().size() && IntStream.range(0, headers.size())
            .allMatch(index -> headers.get(index).name().equals(stored.headers().get(index).name())
                && Arrays.equals(headers.get(index).value(), stored.headers().get(index).value()));
  }

  private static OperationFailure createFailure(String code, long lineNumber, String reason) {
    return new OperationFailure(code, "line " + lineNumber + ": " + reason + ". This attempt stored no record.",
        new JsonObject().put("line", lineNumber));
  }
}
