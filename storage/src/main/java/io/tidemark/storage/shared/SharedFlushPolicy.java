package io.tidemark.storage.shared;

/**
 * Decides whether one replica's flush goes to a shared segment. Sharing saves a flush, but scatters the log's entries
 * and may write them twice, so it is for the many logs with small writes. See journal/decisions/58-shared-flush.md.
 * Storage has no clock, so time is measured in bytes. Used on the replica's event loop.
 */
public final class SharedFlushPolicy {
  /**
   * A log with at least this fraction of the node's bytes flushes its own segment. That bounds the streams of small
   * flushes on one disk; see journal/decisions/225-segments-follow-the-rate.md.
   */
  private static final int HOT_SHARE_DIVISOR = 8;
  /**
   * Writing this much twice takes a disk longer than a flush of its own. Flushes grow when the disk falls behind, so
   * the bytes that it must write then shrink; see journal/measurements/61-many-logs-under-overload.md.
   */
  private static final long MAX_SHARED_FLUSH_BYTES = 64 << 10;
  private static final long SHARE_WINDOW_BYTES = 8 << 20;

  private final SharedSegments segments;
  private long windowStartBytes;
  private long windowOwnBytes;
  /** Whether the log has shared a flush since it was last idle or hot. It then continues on a disk that is not busy. */
  private boolean sharing;

  public SharedFlushPolicy(SharedSegments segments) {
    this.segments = segments;
    windowStartBytes = segments.addNodeBytes(0);
  }

  /** Counts the bytes of a flush, and returns whether such a flush should be shared. */
  public boolean recordFlush(long sizeBytes) {
    long windowBytes = segments.addNodeBytes(sizeBytes) - windowStartBytes;
    windowOwnBytes += sizeBytes;
    boolean isHot = windowOwnBytes * HOT_SHARE_DIVISOR >= windowBytes;
    if (windowBytes > SHARE_WINDOW_BYTES) {
      windowOwnBytes = (long) ((double) windowOwnBytes * SHARE_WINDOW_BYTES / 2 / windowBytes);
      windowStartBytes += windowBytes - SHARE_WINDOW_BYTES / 2;
    }
    sharing &= !isHot;
    return sizeBytes < segments.getOptions().getSegmentBytes() && switch (segments.getOptions().mode()) {
      case OFF -> false;
      case AUTO -> !isHot && sizeBytes < MAX_SHARED_FLUSH_BYTES && (sharing || segments.isDiskBusy());
      case ALWAYS -> true;
    };
  }

  public void setSharing(boolean isSharing) {
    sharing = isSharing;
  }
}
