package io.tidemark.core.log;

/** Selects a suffix of the log. */
public record ReadTarget(Key key, long value) {
  /** What {@code value} measures. */
  public enum Key {
    /** Entries with at least this index. The entry with exactly this index must be stored. */
    INDEX,
    /** Entries that end after this offset. The record with exactly this offset must be stored. */
    OFFSET
  }

  /** Returns whether the entry belongs to the suffix. */
  public boolean selects(EntryHeader header) {
    return switch (key) {
      case INDEX -> header.index() >= value;
      case OFFSET -> header.getEndOffset() > value;
    };
  }
}
