package io.tidemark.storage.shared;

/**
 * When replicas share flushes, and how much space the shared segments may take.
 *
 * @param reservedBytes the space that they may take on any disk. It also sets the size of each, and bounds the memory
 *        of their indexes
 * @param maxBytes the space that they may take while the logs leave enough of the disk unused
 */
public record SharedFlushOptions(Mode mode, long reservedBytes, long maxBytes) {
  /** Shares no flush. Existing shared segments are still read. */
  public static final SharedFlushOptions DISABLED = new SharedFlushOptions(Mode.OFF, 0, 0);

  static final int RESERVED_SEGMENT_COUNT = 8;

  /** Keeps the reserved space within the part of the disk that is not divided between the logs. */
  private static final int CAPACITY_DIVISOR = 64;
  /** Leaves the logs twice as much room to grow as the shared segments take, while those are written back. */
  private static final int UNUSED_SPACE_DIVISOR = 3;
  private static final int RESERVED_BYTES_PER_ENTRY = 32;
  private static final int RESERVED_BYTES_PER_UNSEALED_ENTRY = 512;

  /** Which flushes are shared. */
  public enum Mode {
    OFF,
    /** Those of logs with a small part of the node's traffic, while several logs flush at the same time. */
    AUTO,
    /** All that contain only appends to an open segment. */
    ALWAYS
  }

  /** Returns these options with a reserved space that suits a disk of {@code capacityBytes}. */
  public SharedFlushOptions limitToDisk(long capacityBytes) {
    return new SharedFlushOptions(mode, Math.min(reservedBytes, capacityBytes / CAPACITY_DIVISOR), maxBytes);
  }

  long getSegmentBytes() {
    return reservedBytes / RESERVED_SEGMENT_COUNT;
  }

  /** Returns how many shared segments may exist while the logs leave {@code unusedBytes} of the disk unused. */
  int computeMaxSegmentCount(long unusedBytes) {
    long limitBytes = Math.min(maxBytes, reservedBytes + unusedBytes / UNUSED_SPACE_DIVISOR);
    return Math.clamp(limitBytes / Math.max(1, getSegmentBytes()), RESERVED_SEGMENT_COUNT, Short.MAX_VALUE);
  }

  /** Returns how many entries the indexes may hold. Each takes 12 to 24 bytes of the heap. */
  long getMaxEntryCount() {
    return reservedBytes / RESERVED_BYTES_PER_ENTRY;
  }

  /** Returns how many of them may belong to unsealed segments, which a restart reads one by one. */
  long getMaxUnsealedEntryCount() {
    return reservedBytes / RESERVED_BYTES_PER_UNSEALED_ENTRY;
  }
}
