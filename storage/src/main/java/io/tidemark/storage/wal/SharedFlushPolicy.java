package io.tidemark.storage.wal;

import io.tidemark.storage.io.Blocks;

/**
 * Decides whether one replica's flush goes through the write-ahead log, and when its entries are written back. Sharing
 * saves a flush but writes the bytes twice, so it is for the many logs with small writes. See
 * journal/decisions/58-shared-flush.md. Storage has no clock, so time is measured in bytes. Used on the replica's event
 * loop.
 */
public final class SharedFlushPolicy {
  /** A log with at least this fraction of the node's bytes flushes its own segment. */
  private static final int HOT_SHARE_DIVISOR = 32;
  /**
   * Writing this much twice takes a disk longer than a flush of its own. Flushes grow when the disk falls behind, so
   * the bytes that it must write then shrink; see journal/measurements/61-many-logs-under-overload.md.
   */
  private static final long MAX_SHARED_FLUSH_BYTES = 64 << 10;
  private static final long SHARE_WINDOW_BYTES = 8 << 20;
  private static final long MAX_UNWRITTEN_BYTES = Blocks.MAX_TRANSFER_BYTES / 2;

  private final WriteAheadLog wal;
  private final long maxAgeBytes;
  private long windowStartBytes;
  private long windowOwnBytes;
  private long unwrittenBytes;
  private long firstUnwrittenPosition;

  public SharedFlushPolicy(WriteAheadLog wal, long logId) {
    this.wal = wal;
    windowStartBytes = wal.addNodeBytes(0);
    // Logs that began together would otherwise write back together.
    maxAgeBytes = wal.getCapacityBytes() * (40 + Math.floorMod(logId, 23)) / 100;
  }

  /** Counts the bytes of a flush, and returns whether such a flush should be shared. */
  public boolean recordFlush(long sizeBytes) {
    long windowBytes = wal.addNodeBytes(sizeBytes) - windowStartBytes;
    windowOwnBytes += sizeBytes;
    boolean isHot = windowOwnBytes * HOT_SHARE_DIVISOR >= windowBytes;
    if (windowBytes > SHARE_WINDOW_BYTES) {
      windowOwnBytes = (long) ((double) windowOwnBytes * SHARE_WINDOW_BYTES / 2 / windowBytes);
      windowStartBytes += windowBytes - SHARE_WINDOW_BYTES / 2;
    }
    return sizeBytes < wal.getFileBytes() && switch (wal.getMode()) {
      case OFF -> false;
      case AUTO -> !isHot && sizeBytes < MAX_SHARED_FLUSH_BYTES && (unwrittenBytes > 0 || wal.isDiskBusy());
      case ALWAYS -> true;
    };
  }

  /** Counts entries that the write-ahead log accepted, and returns whether a write-back is due. */
  public boolean recordSharedFlush(long sizeBytes) {
    if (unwrittenBytes == 0) {
      firstUnwrittenPosition = wal.getLoggedBytes();
    }
    unwrittenBytes += sizeBytes;
    return unwrittenBytes >= MAX_UNWRITTEN_BYTES || wal.getLoggedBytes() - firstUnwrittenPosition >= maxAgeBytes;
  }

  public void recordWriteBack() {
    unwrittenBytes = 0;
  }
}
