package io.tidemark.protocol.model;

/**
 * The end of a prefix of a log.
 *
 * @param index the index of the prefix's last entry; entries are numbered from 1
 * @param term the term of that entry
 * @param endOffset the first record offset that the prefix does not cover
 */
public record LogPosition(long index, long term, long endOffset) {
  /** The end of the empty log. */
  public static final LogPosition START = new LogPosition(0, 0, 0);

  /** Returns the end of the shorter of two prefixes of one log. */
  public LogPosition min(LogPosition other) {
    return index <= other.index ? this : other;
  }

  /** Returns whether a log that ends here is more complete, in the order by which elections compare logs. */
  public boolean isNewerThan(LogPosition other) {
    return term > other.term || (term == other.term && index > other.index);
  }

  /** Returns the end of the more complete of two logs. */
  public LogPosition chooseNewer(LogPosition other) {
    return other.isNewerThan(this) ? other : this;
  }
}
