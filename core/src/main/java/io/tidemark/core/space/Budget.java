package io.tidemark.core.space;

import io.tidemark.protocol.model.LogSettings;

/** A log's byte budget, and the sizes that derive from it and from the log's settings. */
public record Budget(long totalBytes, LogSettings settings) {
  public static final long MIN_BYTES = 1 << 20;
  public static final long MAX_BYTES = Long.MAX_VALUE / 128;

  private static final long MIN_SEGMENT_BYTES = 64 << 10;
  /** Each segment costs several flushes whatever its size, so a small budget is divided into fewer of them. */
  private static final long EFFICIENT_SEGMENT_BYTES = 1 << 20;
  private static final long MAX_SEGMENT_BYTES = 128 << 20;

  /** Returns the size of the entries above which the log is cut. It leaves room for {@code blobBytes}. */
  public long getRetainBytes(long blobBytes) {
    long configuredBytes = settings.retainBytes() > 0 ? settings.retainBytes() : getPercentage(60);
    return Math.min(configuredBytes, getMaxRetainBytes(blobBytes));
  }

  /** Returns the use by segments, with their overhead, above which the log is cut whatever retain-bytes is. */
  public long getMaxRetainBytes(long blobBytes) {
    return Math.max(0, getPercentage(85) - blobBytes);
  }

  /** Returns the use at which evictable consumers are evicted. */
  public long getEvictionBytes() {
    return getPercentage(90);
  }

  /** Returns the use above which appends are refused. The rest is the reserve for control entries and uploads. */
  public long getRefusalBytes() {
    return getPercentage(95);
  }

  /** Returns the size of new segments, which lets a cut end within an eighth of retain-bytes. */
  public long getSegmentBytes() {
    return computeSegmentBytes(getRetainBytes(0) / 8);
  }

  /** Returns the size to which a high append rate may raise {@link #getSegmentBytes}. */
  public long getMaxSegmentBytes() {
    return settings.retainBytes() > 0 ? computeSegmentBytes(MAX_SEGMENT_BYTES) : getSegmentBytes();
  }

  /** The cap keeps one partly filled segment well within the reserve. */
  private long computeSegmentBytes(long maxDerivedBytes) {
    long derivedBytes = Math.clamp(Math.min(Math.max(totalBytes / 64, EFFICIENT_SEGMENT_BYTES), maxDerivedBytes),
        MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    return Math.max(1, Math.min(settings.segmentBytes() > 0 ? settings.segmentBytes() : derivedBytes, totalBytes / 32));
  }

  /**
   * Returns the space below the refusal threshold that records cannot use. The default stays under the distance between
   * the thresholds of eviction and refusal, so that evictions still come first.
   */
  public long getSnapshotQuotaBytes(boolean declaresKind) {
    if (settings.snapshotBytes() > 0) {
      return Math.min(settings.snapshotBytes(), getPercentage(50));
    }
    return declaresKind ? getPercentage(4) : 0;
  }

  /** Returns the limit on one stored snapshot, and on all of them beyond which older ones are removed. */
  public long getSnapshotBytes() {
    return getPercentage(25);
  }

  /** Returns the part of the budget that decision pages may take. */
  public long getPageBytes() {
    return totalBytes / 16;
  }

  /** Returns a budget of which {@code percent} percent are at least {@code bytes}. */
  public static long computeTotalBytes(long bytes, int percent) {
    return (bytes / percent + 1) * 100;
  }

  public long getPercentage(int percent) {
    return Math.min(totalBytes, MAX_BYTES) * percent / 100;
  }
}
