package io.tidemark.core.log;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One replica's disk, as the core sees it. No method blocks. Methods are called, and callbacks run, on the replica's
 * event loop; a callback never runs within the call that registered it, nor after the storage has failed or closed.
 * Failures are reported to the storage's owner, not to the core.
 *
 * <p>
 * <b>Writes</b> ({@link #appendEntry}, {@link #truncateAfter}, {@link #saveHardState}, {@link #installCheckpoint}) form
 * one queue. After a crash the disk holds the result of a prefix of that queue that includes everything reported by
 * {@link #flush}. <b>Maintenance</b> ({@link #saveCheckpoint}, {@link #deleteSegmentsBefore}) forms a second queue that
 * never delays the first. <b>Reads</b> delay neither.
 */
public interface LogStorage {
  /** Queues the entry that follows the last queued one. The storage retains it as long as it needs. */
  void appendEntry(Entry entry);

  /**
   * Queues the removal of the entries after {@code tail}, which is never before a saved checkpoint. It counts as one
   * write per entry, last entry first.
   */
  void truncateAfter(LogTail tail);

  void saveHardState(HardState hardState);

  /**
   * Queues the atomic replacement of all entries and checkpoints by {@code checkpoint}, which is later than every saved
   * one. The next appended entry follows it and starts a segment.
   */
  void installCheckpoint(RaftSnapshot checkpoint);

  /** Starts the queued writes. Callbacks run in order, each once all writes queued before it are durable. */
  void flush(Runnable onDurable);

  /** Stores the checkpoint before a segment whose first entry is committed and durable. */
  void saveCheckpoint(CapturedRaftSnapshot checkpoint);

  /** Returns the number of checkpoints that wait for their first attempt to be written. */
  default int getQueuedCheckpointCount() {
    return 0;
  }

  /** Removes the segments and checkpoints before {@code start}, whose checkpoint was saved or installed earlier. */
  void deleteSegmentsBefore(LogTail start);

  /** Returns the byte position of the first entry whose file {@link #deleteSegmentsBefore} has not yet removed. */
  long getUndeletedBytePosition();

  /** Returns the size of the file of the checkpoint at {@code index}: 0 if it is missing, -1 until it is written. */
  long getCheckpointBytes(long index);

  /** Returns false if files before the first stored segment may be missing without {@link #deleteSegmentsBefore}. */
  boolean isStartVerified();

  /** Tells the storage the size of future segments, so that it can prepare files. */
  void setSegmentBytes(long segmentBytes);

  /**
   * Reads consecutive, verified entries, up to {@code maxIndex}, which is durable. The first is the lowest entry that
   * {@code target} selects. Beyond that one, the result stays within {@code maxBytes} and may be shorter than possible.
   * The entries are valid only during the callback.
   *
   * <p>
   * The result is empty if there is no such entry, if its segment was removed, or if it is damaged. Damage is also
   * reported to the storage's owner, and the caller may try again later.
   */
  void readEntries(ReadTarget target, long maxIndex, int maxBytes, Consumer<List<Entry>> onRead);

  /** Reads the checkpoint at {@code index}; absent if it was removed or is damaged, which is reported as above. */
  void readCheckpoint(long index, Consumer<Optional<RaftSnapshot>> onRead);
}
