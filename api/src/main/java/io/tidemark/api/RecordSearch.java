package io.tidemark.api;

import io.tidemark.client.BelowFloorException;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.NewRecord;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.record.Header;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks for given records in one log. Searches that move forward share one reader. */
public final class RecordSearch implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  /** Bounds the time of one search, and of all that find nothing together. */
  private static final long MAX_SCANNED_RECORDS = 1 << 22;

  /** Opens the readers of a search, and accounts for their memory. */
  public interface Source {
    /** Opens a reader that does not follow the log. */
    LogReader openReader(long offset);

    /** Waits until {@code batch} may be iterated, and returns the action that ends that. */
    default Runnable reserveHeap(RecordBatch batch) {
      return () -> {};
    }
  }

  enum Result {
    FOUND,
    ABSENT,
    /** A part of the range is deleted, may not be read, or is too long. */
    UNKNOWN
  }

  private final Source source;
  private @Nullable LogReader reader;
  private Iterator<LogRecord> records = Collections.emptyIterator();
  private Runnable releaseHeap = () -> {};
  private long nextOffset;
  private long firstReadableOffset;
  private long remainingScanCount = MAX_SCANNED_RECORDS;

  RecordSearch(Source source) {
    this.source = source;
  }

  /** Returns the offset that follows the record that was just found. */
  long getNextOffset() {
    return nextOffset;
  }

  /** Finds the first record with the content of {@code expected} from {@code minOffset} to {@code maxOffset}. */
  Result findRecord(NewRecord expected, long minOffset, long maxOffset) {
    if (minOffset < firstReadableOffset) {
      return Result.UNKNOWN;
    }
    long lastOffset = Math.min(maxOffset, minOffset + remainingScanCount);
    try {
      for (long offset = minOffset; offset <= lastOffset; offset++) {
        if (hasEqualContent(expected, readRecord(offset))) {
          return Result.FOUND;
        }
      }
      remainingScanCount -= Math.max(0, lastOffset - minOffset);
      return lastOffset == maxOffset ? Result.ABSENT : Result.UNKNOWN;
    } catch (BelowFloorException e) {
      firstReadableOffset = e.getFloorOffset();
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      firstReadableOffset = Long.MAX_VALUE;
    }
    close();
    return Result.UNKNOWN;
  }

  @Override
  public void close() {
    releaseBatch();
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private LogRecord readRecord(long offset) {
    LogReader current = reader;
    if (current == null || offset != nextOffset) {
      close();
      current = source.openReader(offset);
      reader = current;
    }
    while (!records.hasNext()) {
      if (current.isAtEnd()) {
        throw TidemarkException.of(ErrorCode.UNKNOWN_LOG, "the log was created again during the duplicate check");
      }
      releaseBatch();
      RecordBatch batch = current.poll(POLL_TIMEOUT);
      if (!batch.isEmpty()) {
        releaseHeap = source.reserveHeap(batch);
        records = batch.iterator();
      }
    }
    nextOffset = offset + 1;
    return records.next();
  }

  private void releaseBatch() {
    records = Collections.emptyIterator();
    releaseHeap.run();
    releaseHeap = () -> {};
  }

  /** The timestamp is left out, because by default it is the time of each attempt. */
  private static boolean hasEqualContent(NewRecord record, LogRecord stored) {
    List<Header> headers = record.headers();
    return Arrays.equals(record.key(), stored.key()) && Arrays.equals(record.value(), stored.value())
        && headers.size() == stored.headers().size() && IntStream.range(0, headers.size())
            .allMatch(index -> headers.get(index).name().equals(stored.headers().get(index).name())
                && Arrays.equals(headers.get(index).value(), stored.headers().get(index).value()));
  }
}
