package io.tidemark.bench.verify;

import io.tidemark.bench.group.ProcessGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares what the processes of a run were acknowledged and have read, without sending each other every record.
 *
 * <p>The logs are divided into ranges that each process has read either completely or not at all. The digest of a set
 * of records is the sum of a hash of each offset and record id, so the digests of the producers' acknowledgements add
 * up to that of a reader. Where they do, each offset holds the record that was acknowledged with it, and the order is
 * checked by its producer's process. For the other ranges the processes exchange every entry, and {@link LogVerifier}
 * checks them like its own.
 */
public final class HistoryComparison {
  private static final int MAX_RANGE_LENGTH = 1 << 14;
  private static final int MAX_EXCHANGED_OFFSETS = 1 << 18;

  /**
   * What keeps a history without violations from being verified.
   *
   * @param unreadCount the acknowledged records that no process has read
   * @param uncheckedCount the offsets whose digests do not match, beyond those whose entries were exchanged
   */
  public record Outcome(long unreadCount, long uncheckedCount) {}

  private record Range(LogVerifier log, long startOffset, long endOffset) {
    long getLength() {
      return endOffset - startOffset;
    }
  }

  private record Digest(long acknowledgedCount, long acknowledgedSum, long readCount, long readSum) {}

  private HistoryComparison() {}

  /** Checks the whole history of {@code logs} after the load. Every process of {@code group} must call it. */
  public static Outcome checkHistories(ProcessGroup group, List<LogVerifier> logs, int producerCount)
      throws IOException, InterruptedException {
    return checkHistories(group, logs, producerCount, true);
  }

  /** {@code expectsReads} is false if all readers have filters, whose records {@link FilterVerifier} checks. */
  public static Outcome checkHistories(ProcessGroup group, List<LogVerifier> logs, int producerCount,
      boolean expectsReads) throws IOException, InterruptedException {
    if (group.getCount() == 1) {
      long unreadCount = logs.stream().mapToLong(log -> log.checkHistory(producerCount)).sum();
      return new Outcome(expectsReads ? unreadCount : 0, 0);
    }
    List<Range> ranges = divideLogs(group, logs);
    List<Digest[]> digestsByProcess = group.exchangeValues("digests",
        ranges.stream().map(HistoryComparison::computeDigest).toArray(Digest[]::new), Digest[].class);
    List<Range> mismatches = new ArrayList<>();
    List<Range> unreadRanges = new ArrayList<>();
    long unreadCount = 0;
    for (int index = 0; index < ranges.size(); index++) {
      List<Digest> digests = selectColumn(digestsByProcess, index);
      long acknowledgedCount = digests.stream().mapToLong(Digest::acknowledgedCount).sum();
      long acknowledgedSum = digests.stream().mapToLong(Digest::acknowledgedSum).sum();
      List<Digest> reads = digests.stream().filter(digest -> digest.readCount() > 0).toList();
      if (reads.isEmpty() && !expectsReads) {
        continue;
      }
      if (reads.isEmpty()) {
        unreadCount += acknowledgedCount;
        unreadRanges.add(ranges.get(index));
      } else if (acknowledgedCount != ranges.get(index).getLength()
          || reads.stream().anyMatch(digest -> digest.readSum() != acknowledgedSum)) {
        mismatches.add(ranges.get(index));
      }
    }
    mismatches.addAll(unreadRanges);
    long uncheckedCount = exchangeEntries(group, mismatches);
    logs.forEach(log -> log.checkHistory(producerCount));
    return new Outcome(unreadCount, uncheckedCount);
  }

  private static List<Range> divideLogs(ProcessGroup group, List<LogVerifier> logs)
      throws IOException, InterruptedException {
    List<long[][]> boundariesByProcess = group.exchangeValues("boundaries",
        logs.stream().map(HistoryComparison::findBoundaries).toArray(long[][]::new), long[][].class);
    List<Range> ranges = new ArrayList<>();
    for (int index = 0; index < logs.size(); index++) {
      long startOffset = 0;
      for (long boundary : selectColumn(boundariesByProcess, index).stream().flatMapToLong(Arrays::stream).sorted()
          .toArray()) {
        while (startOffset < boundary) {
          ranges.add(new Range(logs.get(index), startOffset, Math.min(boundary, startOffset + MAX_RANGE_LENGTH)));
          startOffset = ranges.getLast().endOffset();
        }
      }
    }
    return ranges;
  }

  /** Returns the offsets at which this process's reads begin and end, and the end of its history. */
  private static long[] findBoundaries(LogVerifier log) {
    LongStream.Builder boundaries = LongStream.builder();
    long endOffset = log.getEndOffset();
    boolean previousRead = false;
    for (long offset = 0; offset < endOffset; offset++) {
      if (LogVerifier.isRead(log.getEntry(offset)) != previousRead) {
        previousRead = !previousRead;
        boundaries.add(offset);
      }
    }
    return boundaries.add(endOffset).build().toArray();
  }

  private static Digest computeDigest(Range range) {
    long acknowledgedCount = 0;
    long acknowledgedSum = 0;
    long readCount = 0;
    long readSum = 0;
    for (long offset = range.startOffset(); offset < range.endOffset(); offset++) {
      long entry = range.log().getEntry(offset);
      long hash = hashRecord(offset, LogVerifier.getRecordId(entry));
      if (LogVerifier.isAcknowledged(entry)) {
        acknowledgedCount++;
        acknowledgedSum += hash;
      }
      if (LogVerifier.isRead(entry)) {
        readCount++;
        readSum += hash;
      }
    }
    return new Digest(acknowledgedCount, acknowledgedSum, readCount, readSum);
  }

  /** Checks the other processes' entries of the first {@code ranges}, and returns the number of remaining offsets. */
  private static long exchangeEntries(ProcessGroup group, List<Range> ranges) throws IOException, InterruptedException {
    List<long[]> ownEntries = new ArrayList<>();
    for (long total = 0; ownEntries.size() < ranges.size() && total < MAX_EXCHANGED_OFFSETS;) {
      Range range = ranges.get(ownEntries.size());
      ownEntries.add(LongStream.range(range.startOffset(), range.endOffset()).map(range.log()::getEntry).toArray());
      total += range.getLength();
    }
    List<long[][]> others = group.exchangeWithOthers("entries", ownEntries.toArray(long[][]::new), long[][].class);
    for (int index = 0; index < ownEntries.size(); index++) {
      Range range = ranges.get(index);
      selectColumn(others, index).forEach(entries -> IntStream.range(0, entries.length)
          .forEach(position -> range.log().checkEntry(range.startOffset() + position, entries[position])));
    }
    return ranges.stream().skip(ownEntries.size()).mapToLong(Range::getLength).sum();
  }

  private static <T> List<T> selectColumn(List<T[]> rows, int index) {
    return rows.stream().map(row -> row[index]).toList();
  }

  static long hashRecord(long offset, long recordId) {
    return mixBits(mixBits(offset + 1) + recordId);
  }

  /** The finalizer of SplitMix64. A linear checksum would not do, because swapped records could keep their sum. */
  private static long mixBits(long value) {
    long mixed = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
    return mixed ^ mixed >>> 31;
  }
}
