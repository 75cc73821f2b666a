package io.tidemark.http.operations;

import io.tidemark.protocol.model.Identity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What this node has sent to readers that name an offset and no consumer. The log cannot record such reads, so their
 * checkpoints without an epoch get one from here. Thread-safe.
 */
public final class OffsetReads {
  private static final int MAX_READER_COUNT = 1024;
  private static final int MAX_RANGE_COUNT = 32;
  /** For all readers together; twice the limit of one log. */
  private static final int MAX_CONSUMER_COUNT = 8192;

  /** All readers of one log that have one identity. */
  record ReaderKey(String logName, Identity identity) {}

  /** Consecutive records of one history that were sent. */
  record Range(long startOffset, long endOffset, String history) {}

  /** The state of a consumer that has refused a checkpoint, as {@code ConsumerRead} gives it. */
  record Fence(String consumerName, long epoch, long checkpointOffset, Optional<Long> keptEndOffset) {}

  /** A consumer whose reader may checkpoint up to {@code endOffset}, and extends that by reading from these offsets. */
  private record Coverage(long epoch, long startOffset, long endOffset) {}

  private static final class Reader {
    /** The most recently extended range is last. */
    final List<Range> ranges = new ArrayList<>();
    final LinkedHashMap<String, Coverage> coverageByConsumer = new LinkedHashMap<>();
  }

  private final LinkedHashMap<ReaderKey, Reader> readers = new LinkedHashMap<>();

  synchronized void recordDelivery(ReaderKey key, Range sent) {
    Reader reader = getReader(key);
    Range extended = reader.ranges.stream().filter(range -> range.endOffset() == sent.startOffset()
        && range.history().equals(sent.history())).findFirst().orElse(sent);
    reader.ranges.remove(extended);
    reader.ranges.add(new Range(extended.startOffset(), sent.endOffset(), sent.history()));
    if (reader.ranges.size() > MAX_RANGE_COUNT) {
      reader.ranges.removeFirst();
    }
    reader.coverageByConsumer.replaceAll(
        (_, covered) -> covered.startOffset() <= sent.startOffset() && sent.startOffset() <= covered.endOffset()
            ? new Coverage(covered.epoch(), covered.startOffset(), Math.max(covered.endOffset(), sent.endOffset()))
            : covered);
  }

  /**
   * Returns the offset up to which a fenced reader may checkpoint in the epoch of {@code fence}. After a takeover only
   * what it reads from the checkpoint after this call counts, because any earlier read may be the replaced one. After a
   * possible restore, the kept records count, and those that follow them and were sent in the log's present history.
   *
   * @param isCurrent returns whether the log still has the records of a range
   */
  long findCoveredEndOffset(ReaderKey key, Fence fence, Predicate<Range> isCurrent) {
    long endOffset = fence.keptEndOffset().orElse(fence.checkpointOffset());
    if (fence.keptEndOffset().isPresent()) {
      for (Range range : listRanges(key)) {
        if (range.startOffset() <= endOffset && endOffset < range.endOffset() && isCurrent.test(range)) {
          endOffset = range.endOffset();
        }
      }
    }
    return mergeCoverage(key, fence.consumerName(), new Coverage(fence.epoch(), fence.checkpointOffset(), endOffset));
  }

  private synchronized List<Range> listRanges(ReaderKey key) {
    return getReader(key).ranges.stream().sorted(Comparator.comparingLong(Range::startOffset)).toList();
  }

  private synchronized long mergeCoverage(ReaderKey key, String consumerName, Coverage coverage) {
    LinkedHashMap<String, Coverage> coverageByConsumer = getReader(key).coverageByConsumer;
    Coverage earlier = coverageByConsumer.get(consumerName);
    long endOffset = earlier != null && earlier.epoch() == coverage.epoch()
        ? Math.max(earlier.endOffset(), coverage.endOffset())
        : coverage.endOffset();
    coverageByConsumer.putLast(consumerName, new Coverage(coverage.epoch(), coverage.startOffset(), endOffset));
    if (readers.values().stream().mapToInt(reader -> reader.coverageByConsumer.size()).sum() > MAX_CONSUMER_COUNT) {
      readers.values().stream().filter(reader -> !reader.coverageByConsumer.isEmpty()).findFirst()
          .ifPresent(reader -> reader.coverageByConsumer.pollFirstEntry());
    }
    return endOffset;
  }

  private Reader getReader(ReaderKey key) {
    Reader reader = readers.computeIfAbsent(key, _ -> new Reader());
    readers.putLast(key, reader);
    if (readers.size() > MAX_READER_COUNT) {
      readers.pollFirstEntry();
    }
    return reader;
  }
}
