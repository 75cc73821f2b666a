package io.tidemark.storage.segment;

/**
 * The space that a replica's segments take, and the limit up to which it may allocate more ahead of its entries. The
 * limit never delays an entry. Positions are byte positions of the log. Thread-safe.
 */
public final class SegmentSpace {
  private volatile long segmentBytes;
  private volatile long limitBytes = Long.MAX_VALUE / 2;
  /** The start of the log once the queued deletions are done, and its end once the queued writes are. */
  private volatile long startPosition;
  private volatile long endPosition;
  /** The position at which the file of the last segment ends, if that is ahead of its entries. */
  private volatile long fileEndPosition;

  public long getSegmentBytes() {
    return segmentBytes;
  }

  public void setSegmentBytes(long sizeBytes) {
    segmentBytes = sizeBytes;
  }

  public void setLimitBytes(long sizeBytes) {
    limitBytes = sizeBytes;
  }

  public void setStartPosition(long position) {
    startPosition = position;
  }

  public void setEndPosition(long position) {
    endPosition = position;
  }

  public long getFileEndPosition() {
    return fileEndPosition;
  }

  public void setFileEndPosition(long position) {
    fileEndPosition = position;
  }

  /** Returns the position up to which space may be allocated. */
  public long getLimitPosition() {
    return startPosition + limitBytes;
  }

  /** Returns the space of the last segment's file that no queued entry uses. */
  public long getUnusedBytes() {
    return Math.max(0, fileEndPosition - endPosition);
  }

  /** Returns how much space spare files may take; negative if the segments alone exceed the limit. */
  public long getRoomBytes() {
    return getLimitPosition() - Math.max(endPosition, fileEndPosition);
  }
}
