package io.tidemark.bench.verify;

import io.tidemark.bench.group.ProcessGroup;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Checks that each read of a key shard has returned exactly the acknowledged records of that shard. A reader sums a
 * hash of its records. After the load, each process sums the same over the records that it has appended. Thread-safe.
 */
public final class FilterVerifier {
  /** One shard of the keys. {@code consumerName} is empty unless several instances take turns in reading it. */
  public record Shard(String consumerName, int index, int count) {}

  /** What one reader has received from {@code startOffset} to {@code endOffset}. */
  record Range(Shard shard, long startOffset, long endOffset, long digest) {}

  private final LogVerifier log;
  /** The hash of each acknowledged record's key, plus 1. */
  private final OffsetTable keyHashes = new OffsetTable();
  private final Queue<ReadVerifier> readers = new ConcurrentLinkedQueue<>();

  public FilterVerifier(LogVerifier log) {
    this.log = log;
  }

  /** Returns the number whose remainder is the key's shard. */
  public static long hashKey(byte[] key, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(key, 0, length);
    return checksum.getValue();
  }

  public void noteAcknowledgement(long offset, long keyHash) {
    if (offset >= 0 && offset < OffsetTable.MAX_OFFSET) {
      keyHashes.compareAndSet(offset, 0, keyHash + 1);
    }
  }

  /** Returns the verifier of one read. */
  public ReadVerifier startRead(Shard shard, long startOffset) {
    ReadVerifier reader = new ReadVerifier(log, startOffset, shard);
    readers.add(reader);
    return reader;
  }

  /** Every process of {@code group} must call it after the reads, and only if every stored record was acknowledged. */
  public static void checkReads(ProcessGroup group, List<FilterVerifier> logs)
      throws IOException, InterruptedException {
    List<Range[][]> rangesByProcess = group.exchangeValues("filtered-ranges",
        logs.stream().map(log -> log.readers.stream().map(ReadVerifier::getRange).toArray(Range[]::new))
            .toArray(Range[][]::new),
        Range[][].class);
    List<List<Range>> rangesByLog = IntStream.range(0, logs.size())
        .mapToObj(index -> rangesByProcess.stream().flatMap(ranges -> Arrays.stream(ranges[index])).toList()).toList();
    List<long[][]> digestsByProcess = group.exchangeValues("filtered-digests", IntStream.range(0, logs.size())
        .mapToObj(index -> logs.get(index).computeDigests(rangesByLog.get(index))).toArray(long[][]::new),
        long[][].class);
    for (int index = 0; group.getIndex() == 0 && index < logs.size(); index++) {
      int logIndex = index;
      logs.get(index).checkDigests(rangesByLog.get(index),
          digestsByProcess.stream().map(digests -> digests[logIndex]).toList());
      logs.get(index).checkHandovers(rangesByLog.get(index));
    }
  }

  /** Makes one pass over the log for each number of shards. */
  private long[] computeDigests(List<Range> ranges) {
    long[] digests = new long[ranges.size()];
    for (int shardCount : ranges.stream().mapToInt(range -> range.shard().count()).distinct().toArray()) {
      int[][] rangeIndexesByShard = IntStream.range(0, shardCount).mapToObj(shard -> IntStream.range(0, ranges.size())
          .filter(
              index -> ranges.get(index).shard().count() == shardCount && ranges.get(index).shard().index() == shard)
          .toArray()).toArray(int[][]::new);
      for (long offset = 0; offset < log.getAcknowledgedEndOffset(); offset++) {
        long keyHash = keyHashes.get(offset) - 1;
        if (keyHash < 0) {
          continue;
        }
        long hash = HistoryComparison.hashRecord(offset, LogVerifier.getRecordId(log.getEntry(offset)));
        for (int index : rangeIndexesByShard[(int) (keyHash % shardCount)]) {
          digests[index] +=
              offset >= ranges.get(index).startOffset() && offset < ranges.get(index).endOffset() ? hash : 0;
        }
      }
    }
    return digests;
  }

  private void checkDigests(List<Range> ranges, List<long[]> digestsByProcess) {
    IntStream.range(0, ranges.size())
        .filter(index -> ranges.get(index).digest() != digestsByProcess.stream().mapToLong(own -> own[index]).sum())
        .mapToObj(ranges::get).forEach(range -> log.report(Violation.FILTER_MISMATCH, range.startOffset(),
            "the read of " + range.shard() + " up to offset " + range.endOffset()
                + " differs from the appended records"));
  }

  /** The instances of a consumer may repeat records, but must leave no gap. */
  private void checkHandovers(List<Range> ranges) {
    Map<Shard, List<Range>> rangesByShard = ranges.stream().filter(range -> !range.shard().consumerName().isEmpty())
        .sorted(Comparator.comparingLong(Range::startOffset)).collect(Collectors.groupingBy(Range::shard));
    rangesByShard.forEach((shard, shardRanges) -> {
      long endOffset = 0;
      for (Range range : shardRanges) {
        if (range.startOffset() > endOffset) {
          log.report(Violation.OFFSET_GAP, range.startOffset(), shard + " resumes here, but was read to " + endOffset);
        }
        endOffset = Math.max(endOffset, range.endOffset());
      }
    });
  }
}
