package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.watermark.Floor;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.protocol.model.TimelineStart;
import java.util.List;
import java.util.function.Supplier;

/** The replicated state, to which committed entries are applied in order. */
public interface StateMachine {
  void applyEntry(Entry entry);

  /**
   * Returns an encoder of the present state, which later entries do not affect and any thread may call. Its bytes are
   * identical on every replica.
   */
  Supplier<byte[]> captureState();

  /** Returns about the heap that the result of {@link #captureState} keeps. */
  default long estimateCopyBytes() {
    return 0;
  }

  /** Replaces the state. No bytes stand for the initial state. */
  void restoreState(byte[] encoded);

  Floor getFloor();

  /** Returns the offset from which every replica must store the records. */
  default LocalFloor getLocalFloor() {
    return new LocalFloor(getFloor().offset());
  }

  /** Returns the last entry that may be deleted. It protects entries without records, which no offset can. */
  default long getLastDeletableIndex() {
    return Long.MAX_VALUE;
  }

  /** Returns whether an entry with the time {@code toMillis} may follow one with the higher {@code fromMillis}. */
  default boolean allowsClockStep(long fromMillis, long toMillis) {
    return false;
  }

  /** Returns the last histories that the applied entries have started, oldest first. */
  List<TimelineStart> getTimelineStarts();

  /** Returns whether entries of this total size leave less than the reserve of the log's budget. */
  boolean exceedsBudget(SegmentTable segments, long entryBytes);
}
