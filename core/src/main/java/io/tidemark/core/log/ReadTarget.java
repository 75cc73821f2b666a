package io.tidemark.core.log;

/** Selects a suffix of the log. */
public record ReadTarget(Key key, long value) {
  /** What {@code value} measures. */
  public enum Key {
    /** Entries with at least this index. The entry with exactly this index must be stored. */
    INDEX,
    /** Entries that end after this offset. The record with exactly this offset must be stored. */
    OFFSET,
    /**
     * Entries that end after this byte position. The entry that covers it must be stored. A read's limit counts from
     * the position, and admits every entry that starts within it.
     */
    POSITION
  }

  /** Returns whether the entry belongs to the suffix. */
  public boolean selects(EntryHeader header) {
    return switch (key) {
      case INDEX -> header.index() >= value;
      case OFFSET -> header.getEndOffset() > value;
      case POSITION -> header.bytePosition() + header.getFrameBytes() > value;
    };
  }

  /** Returns whether a read that has entries of {@code readBytes} ends before {@code next}. */
  public boolean exceedsLimit(EntryHeader next, long readBytes, int maxBytes) {
    return key == Key.POSITION ? next.bytePosition() - value >= maxBytes : readBytes + next.getFrameBytes() > maxBytes;
  }
}
