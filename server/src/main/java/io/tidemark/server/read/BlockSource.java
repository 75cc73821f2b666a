package io.tidemark.server.read;

import java.util.function.Consumer;

/** The records of a {@link RecordSource} by {@linkplain io.tidemark.protocol.block.Blocks position}. */
public interface BlockSource {
  /** Returns the position at {@link RecordSource#getVisibleOffset}. */
  long getVisiblePosition();

  /** Returns whether the source's memory or disk has the entry that covers the visible {@code position}. */
  boolean isStored(long position);

  /** Like {@link RecordSource#isCached}, for a stored position. */
  boolean isPositionCached(long position);

  /**
   * Reads one chunk for each entry, from the one that covers the stored {@code position} to at most the last one that
   * starts within {@code maxBytes} of it.
   */
  void readStoredEntries(long position, int maxBytes, Consumer<RecordSource.ReadResult> onRead);

  /**
   * Like {@link #readStoredEntries}, from the archive. It may omit the entries before {@code minOffset}.
   *
   * @return false, without a callback, if the record at {@code minOffset} is not read from an archive
   */
  boolean readArchivedEntries(long position, long minOffset, Consumer<RecordSource.ReadResult> onRead);
}
