package io.tidemark.core.log;

import io.tidemark.protocol.model.LogPosition;

/**
 * The end of a prefix of a log, with all that is needed to append to it.
 *
 * @param bytePosition the total size of the prefix's frames
 * @param timeMillis the time of the prefix's last entry, or of the entry after it
 */
public record LogTail(LogPosition position, long bytePosition, long timeMillis) {
  /** The end of the empty log. */
  public static final LogTail START = new LogTail(LogPosition.START, 0, 0);

  /** Returns the end of an empty log whose first record will have {@code firstOffset}. */
  public static LogTail createEmpty(long firstOffset) {
    return new LogTail(new LogPosition(0, 0, firstOffset), 0, 0);
  }

  public long getIndex() {
    return position.index();
  }

  public long getEndOffset() {
    return position.endOffset();
  }
}
