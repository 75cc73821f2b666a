package io.tidemark.protocol.model;

import io.tidemark.protocol.MalformedDataException;

/**
 * A summary of consecutive entries in an archive.
 *
 * @param lastIndex inclusive
 * @param maxTimeMillis the highest append time of the entries
 * @param maxTimestamp the highest timestamp of their records, or {@link Long#MIN_VALUE} without records
 */
public record ArchiveRange(long firstIndex, long lastIndex, long firstOffset, long endOffset, long maxTimeMillis,
    long maxTimestamp) {
  /** Returns whether {@code next} begins where this range ends. */
  public boolean isFollowedBy(ArchiveRange next) {
    return next.firstIndex == lastIndex + 1 && next.firstOffset == endOffset;
  }

  /** Returns the union with {@code next}, or throws {@link MalformedDataException} if that does not follow. */
  public ArchiveRange concat(ArchiveRange next) {
    if (!isFollowedBy(next)) {
      throw new MalformedDataException(next + " does not follow " + this);
    }
    return new ArchiveRange(firstIndex, next.lastIndex, firstOffset, next.endOffset,
        Math.max(maxTimeMillis, next.maxTimeMillis), Math.max(maxTimestamp, next.maxTimestamp));
  }

  /** Returns this range without the entries after the end of {@code limit}. The times stay upper bounds. */
  public ArchiveRange limitTo(ArchiveRange limit) {
    return new ArchiveRange(firstIndex, Math.min(lastIndex, limit.lastIndex), firstOffset,
        Math.min(endOffset, limit.endOffset), maxTimeMillis, maxTimestamp);
  }
}
