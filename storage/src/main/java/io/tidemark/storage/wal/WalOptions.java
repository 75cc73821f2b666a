package io.tidemark.storage.wal;

/**
 * When replicas share flushes through the node's write-ahead log.
 *
 * @param maxBytes bounds the log's files, and the memory of the entries that only it holds durably
 */
public record WalOptions(Mode mode, long maxBytes) {
  /** Shares no flush. An existing write-ahead log is still recovered. */
  public static final WalOptions DISABLED = new WalOptions(Mode.OFF, 0);
  /** Keeps the files within the part of the disk that is not divided between the logs. */
  private static final int CAPACITY_DIVISOR = 64;

  /** Which flushes are shared. */
  public enum Mode {
    OFF,
    /** Those of logs with a small part of the node's traffic, while several logs flush at the same time. */
    AUTO,
    /** All that contain only appends to an open segment. */
    ALWAYS
  }

  /** Returns these options with a size that suits a disk of {@code capacityBytes}. */
  public WalOptions limitToDisk(long capacityBytes) {
    return new WalOptions(mode, Math.min(maxBytes, capacityBytes / CAPACITY_DIVISOR));
  }
}
