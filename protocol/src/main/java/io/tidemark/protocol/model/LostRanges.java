package io.tidemark.protocol.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The lost ranges of one log, in ascending order, and the arithmetic on offsets that skips them. */
public record LostRanges(List<LostRange> ranges) {
  /** Those of a log that was never restored. */
  public static final LostRanges NONE = new LostRanges(List.of());

  /** Returns these ranges followed by {@code range}. */
  public LostRanges withRange(LostRange range) {
    List<LostRange> extended = new ArrayList<>(ranges);
    extended.add(range);
    return new LostRanges(List.copyOf(extended));
  }

  /** Returns the range that {@linkplain LostRange#containsPosition contains} {@code position}. */
  public Optional<LostRange> findRange(long position) {
    for (LostRange range : ranges) {
      if (range.containsPosition(position)) {
        return Optional.of(range);
      }
    }
    return Optional.empty();
  }

  /** Returns the shared offset of the range, if any, whose unconfirmed records may precede {@code position}. */
  public Optional<Long> findSharedOffsetBelow(long position) {
    return ranges.stream().filter(range -> range.sharedOffset() < position && position <= range.fromOffset())
        .map(LostRange::sharedOffset).findFirst();
  }

  /** Returns the number of records from {@code fromOffset} up to {@code toOffset}; negative if that is lower. */
  public long countRecords(long fromOffset, long toOffset) {
    return toOffset - fromOffset - countLostOffsetsBelow(toOffset) + countLostOffsetsBelow(fromOffset);
  }

  /** Returns the offset of the record that is {@code recordCount} records after the first one from {@code offset}. */
  public long addRecords(long offset, long recordCount) {
    long result = offset + recordCount;
    for (LostRange range : ranges) {
      if (offset < range.toOffset() && range.fromOffset() <= result) {
        result += range.toOffset() - Math.max(offset, range.fromOffset());
      }
    }
    return result;
  }

  /** Returns the offset of the first record at or above {@code offset}, which may have yet to be appended. */
  public long findNextOffset(long offset) {
    return addRecords(offset, 0);
  }

  /** Returns the end of the last record below {@code offset}. */
  public long findPreviousEndOffset(long offset) {
    long result = offset;
    for (int index = ranges.size() - 1; index >= 0; index--) {
      if (ranges.get(index).fromOffset() < result && result <= ranges.get(index).toOffset()) {
        result = ranges.get(index).fromOffset();
      }
    }
    return result;
  }

  /** Returns the lowest offset from which no offset is lost up to {@code endOffset}. */
  public long findDenseStartOffset(long endOffset) {
    return ranges.stream().filter(range -> range.fromOffset() < endOffset)
        .mapToLong(range -> Math.min(range.toOffset(), endOffset)).max().orElse(0);
  }

  private long countLostOffsetsBelow(long offset) {
    long count = 0;
    for (LostRange range : ranges) {
      count += Math.max(0, Math.min(offset, range.toOffset()) - range.fromOffset());
    }
    return count;
  }
}
