package io.tidemark.api;

import io.tidemark.client.AppendSession;
import io.tidemark.client.BelowFloorException;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.NewRecord;
import io.tidemark.client.NumberLookup;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.record.Header;
import io.tidemark.protocol.record.RecordDigests;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Looks for given records in one log. Searches that move forward share one reader. */
public final class RecordSearch implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  /** Bounds the time of one forward search, and of all that find nothing together. */
  private static final long MAX_SCANNED_RECORDS = 1 << 22;
  private static final int MIN_WINDOW_RECORDS = 1 << 10;
  private static final int MAX_WINDOW_RECORDS = 1 << 18;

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

  /**
   * The result of a backward search.
   *
   * @param missingCount the length of the prefix that was not found
   * @param isTruncated whether the start of the range is deleted or may not be read
   * @param storedPrefixCount the length of the prefix that is known to be stored under its numbers nevertheless
   */
  record Match(int missingCount, boolean isTruncated, int storedPrefixCount) {}

  private final Source source;
  private final Optional<NumberLookup> numbers;
  private @Nullable LogReader reader;
  private Iterator<LogRecord> records = Collections.emptyIterator();
  private Runnable releaseHeap = () -> {};
  private @Nullable LostRanges lostRanges;
  private long nextOffset;
  private long firstReadableOffset;
  private long remainingScanCount = MAX_SCANNED_RECORDS;

  /** Without {@code numbers}, records are matched by their content alone. */
  RecordSearch(Source source, Optional<NumberLookup> numbers) {
    this.numbers = numbers;
    this.source = source;
  }

  /** Returns the offset that follows the record that was just found. */
  long getNextOffset() {
    return nextOffset;
  }

  /** Finds {@code expected} under {@code number}, whose offset is from {@code minOffset} to {@code maxOffset}. */
  Result findRecord(long number, NewRecord expected, long minOffset, long maxOffset) {
    return scanForward(stored -> hasEqualContent(expected, stored)
        && (minOffset == maxOffset || numbers.isEmpty() || numbers.get().findNumber(stored.offset()) == number),
        minOffset, maxOffset);
  }

  /** Returns the offset of {@code number}, if the log still shows it from {@code minOffset} to {@code maxOffset}. */
  OptionalLong findOffset(long number, long minOffset, long maxOffset) {
    if (numbers.isEmpty()) {
      return OptionalLong.empty();
    }
    while (true) {
      try {
        return numbers.get().findOffset(number, Math.max(minOffset, firstReadableOffset), maxOffset);
      } catch (TidemarkException e) {
        skipUnreadable(e);
      }
    }
  }

  /** Returns whether a search has found that {@code offset} is deleted or may not be read. */
  boolean isUnreadable(long offset) {
    return offset < firstReadableOffset;
  }

  static long computeDigest(NewRecord record) {
    return RecordDigests.computeDigest(0, record.key(), record.value(), record.headers());
  }

  /**
   * Finds the longest suffix of {@code digests}, which are numbered up to {@code lastNumber}, that occurs in order from
   * {@code minOffset} to {@code endOffset}.
   */
  Match matchBackward(long[] digests, long lastNumber, long minOffset, long endOffset) {
    long[] sortedDigests = Arrays.stream(digests).sorted().toArray();
    long firstNumber = lastNumber - digests.length + 1;
    BitSet storedIndexes = new BitSet();
    int missingCount = digests.length;
    long upperOffset = endOffset;
    int windowSize = Math.max(MIN_WINDOW_RECORDS, digests.length);
    while (missingCount > 0 && upperOffset > Math.max(minOffset, firstReadableOffset)) {
      long lowerOffset;
      long[] stored;
      long[] storedNumbers;
      try {
        LostRanges lost =
            loadLostRanges(Math.max(Math.max(minOffset, firstReadableOffset), upperOffset - windowSize));
        upperOffset = lost.findPreviousEndOffset(upperOffset);
        lowerOffset = Math.max(Math.max(minOffset, firstReadableOffset),
            Math.max(lost.findDenseStartOffset(upperOffset), upperOffset - windowSize));
        stored = LongStream.range(lowerOffset, upperOffset).map(offset -> computeDigest(readRecord(offset))).toArray();
        storedNumbers = findNumbers(lowerOffset, stored, sortedDigests);
      } catch (TidemarkException e) {
        skipUnreadable(e);
        continue;
      }
      for (int index = stored.length - 1; index >= 0 && missingCount > 0; index--) {
        long number = storedNumbers[index];
        if (firstNumber <= number && number <= lastNumber && stored[index] == digests[(int) (number - firstNumber)]) {
          storedIndexes.set((int) (number - firstNumber));
        }
        if (stored[index] == digests[missingCount - 1]
            && (numbers.isEmpty() || number == firstNumber + missingCount - 1)) {
          missingCount--;
        }
      }
      upperOffset = lowerOffset;
      windowSize = Math.min(MAX_WINDOW_RECORDS, 2 * windowSize);
    }
    return new Match(missingCount, minOffset < firstReadableOffset, storedIndexes.nextClearBit(0));
  }

  @Override
  public void close() {
    releaseBatch();
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** Returns the numbers of the records from {@code firstOffset}. Only those with an expected digest are looked up. */
  private long[] findNumbers(long firstOffset, long[] storedDigests, long[] sortedExpectedDigests) {
    return IntStream.range(0, storedDigests.length)
        .mapToLong(index -> numbers.isPresent() && Arrays.binarySearch(sortedExpectedDigests, storedDigests[index]) >= 0
            ? numbers.get().findNumber(firstOffset + index)
            : AppendSession.NO_NUMBER)
        .toArray();
  }

  private Result scanForward(Predicate<LogRecord> isExpected, long minOffset, long maxOffset) {
    if (minOffset < firstReadableOffset) {
      return Result.UNKNOWN;
    }
    try {
      LostRanges lost = loadLostRanges(minOffset);
      long lastOffset = Math.min(maxOffset, lost.addRecords(minOffset, remainingScanCount));
      for (long offset = lost.findNextOffset(minOffset); offset <= lastOffset; offset = lost.addRecords(offset, 1)) {
        if (isExpected.test(readRecord(offset))) {
          return Result.FOUND;
        }
      }
      remainingScanCount -= Math.max(0, lost.countRecords(minOffset, lastOffset));
      return lastOffset == maxOffset ? Result.ABSENT : Result.UNKNOWN;
    } catch (TidemarkException e) {
      skipUnreadable(e);
      return Result.UNKNOWN;
    }
  }

  /** The first call opens a reader at {@code offset}, or after the lost range that it is in. */
  private LostRanges loadLostRanges(long offset) {
    if (lostRanges == null) {
      try {
        lostRanges = openReaderAt(offset).getLostRanges();
      } catch (TidemarkException e) {
        lostRanges = openReaderAt(e.findLostPosition().orElseThrow(() -> e).range().toOffset()).getLostRanges();
      }
    }
    return lostRanges;
  }

  private LogReader openReaderAt(long offset) {
    if (reader == null || offset != nextOffset) {
      close();
      reader = source.openReader(offset);
      nextOffset = offset;
    }
    return reader;
  }

  /** Notes which records are deleted or may not be read, and throws any other {@code failure}. */
  private void skipUnreadable(TidemarkException failure) {
    if (failure instanceof BelowFloorException belowFloor) {
      firstReadableOffset = belowFloor.getFloorOffset();
    } else if (failure.getCode() == ErrorCode.ACCESS_DENIED) {
      firstReadableOffset = Long.MAX_VALUE;
    } else {
      throw failure;
    }
    close();
  }

  private static long computeDigest(LogRecord record) {
    return RecordDigests.computeDigest(0, record.key(), record.value(), record.headers());
  }

  private LogRecord readRecord(long offset) {
    LogReader current = openReaderAt(offset);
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
