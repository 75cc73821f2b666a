package io.tidemark.storage.shared;

import io.tidemark.core.log.EntryHeader;
import java.util.Arrays;

/**
 * The entries of one log and epoch in one shared segment. The <em>live</em> ones, which the replica still reads from
 * there, are a prefix. Guarded by the lock of {@code owner}.
 */
final class Run {
  final SharedLogIndex owner;
  final SharedSegment segment;
  final int epoch;
  final long firstPosition;

  private int[] values;
  private int count;
  private int liveCount;
  private long endPosition;

  /** Creates a run whose entries are {@code values}, as in {@link Extents}. There is at least one. */
  Run(SharedLogIndex owner, SharedSegment segment, int epoch, long firstPosition, int[] values) {
    this.owner = owner;
    this.segment = segment;
    this.epoch = epoch;
    this.firstPosition = firstPosition;
    this.values = values;
    count = values.length / Extents.VALUES_PER_ENTRY;
    liveCount = count;
    endPosition = getAllExtents().getEndPosition();
    segment.runs.add(this);
    segment.addEntryCount(count);
    segment.liveRunCount.incrementAndGet();
  }

  int getLiveCount() {
    return liveCount;
  }

  /** Returns the byte position after the last entry, live or not. */
  long getEndPosition() {
    return endPosition;
  }

  Extents getAllExtents() {
    return new Extents(segment, owner.getLogId(), epoch, firstPosition, values, count);
  }

  Extents getLiveExtents() {
    return new Extents(segment, owner.getLogId(), epoch, firstPosition, values, liveCount);
  }

  /** Adds the entry, unless it needs a run of its own. */
  boolean tryAddEntry(SharedSegment entrySegment, int entryEpoch, EntryHeader header, int filePosition) {
    if (!entrySegment.equals(segment) || entryEpoch != epoch || liveCount < count
        || header.bytePosition() < endPosition || header.bytePosition() - firstPosition > Integer.MAX_VALUE) {
      return false;
    }
    int start = Extents.VALUES_PER_ENTRY * count;
    if (start == values.length) {
      values = Arrays.copyOf(values, 2 * start);
    }
    values[start] = (int) (header.bytePosition() - firstPosition);
    values[start + 1] = filePosition;
    values[start + 2] = header.getFrameBytes();
    liveCount = ++count;
    segment.addEntryCount(1);
    endPosition = header.bytePosition() + header.getFrameBytes();
    return true;
  }

  /** Gives up the entries from {@code bytePosition} on, and returns whether no live one remains. */
  boolean releaseFrom(long bytePosition) {
    int keptCount = getLiveExtents().countEntriesBefore(bytePosition);
    if (keptCount == 0 && liveCount > 0) {
      segment.liveRunCount.decrementAndGet();
    }
    liveCount = keptCount;
    return keptCount == 0;
  }
}
