package io.tidemark.storage;

/**
 * The space that a replica's segments take, and the limit up to which it may allocate more ahead of its entries. The
 * limit never delays an entry. Positions are byte positions of the log. Thread-safe.
 */
final class SegmentSpace {
  private volatile long segmentBytes;
  private volatile long limitBytes = Long.MAX_VALUE / 2;
  /** The start of the log once the queued deletions are done, and its end once the queued writes are. */
  private volatile long startPosition;
  private volatile long endPosition;
  /** The position at which the file of the last segment ends, if that is ahead of its entries. */
  private volatile long fileEndPosition;

  long getSegmentBytes() {
    return segmentBytes;
  }

  void setSegmentBytes(long sizeBytes) {
    segmentBytes = sizeBytes;
  }

  void setLimitBytes(long sizeBytes) {
    limitBytes = sizeBytes;
  }

  void setStartPosition(long position) {
    startPosition = position;
  }

  void setEndPosition(long position) {
    endPosition = position;
  }

  long getFileEndPosition() {
    return fileEndPosition;
  }

  void setFileEndPosition(long position) {
    fileEndPosition = position;
  }

  /** Returns the position up to which space may be allocated. */
  long getLimitPosition() {
    return startPosition + limitBytes;
  }

  /** Returns the space of the last segment's file that no queued entry uses. */
  long getUnusedBytes() {
    return Math.max(0, fileEndPosition - endPosition);
  }

  /** Returns how much space spare files may take; negative if the segments alone exceed the limit. */
  long getRoomBytes() {
    return getLimitPosition() - Math.max(endPosition, fileEndPosition);
  }
}
