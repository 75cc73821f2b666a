package io.tidemark.core.retention;

import io.tidemark.core.watermark.ArchivedPoint;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import java.util.List;

/**
 * The replicated state of a log's archive. Its size is logarithmic in the number of objects. Invariant: floor &lt;=
 * local floor &lt;= archived offset.
 *
 * @param epoch the index of the entry that set {@code archive-uri}, or 0 from the log's creation; random after a fork
 * @param roots consecutive subtrees of the index that cover the archived entries; empty before the first commit
 * @param localFloorOffset lags behind the floor after a trim
 * @param expiredOffset a floor whose entry is archived, so that no restore needs the records below it
 * @param pendingFloor the next {@code expiredOffset}, and an index at or after the entry that moved the floor there
 * @param snapshotIds the retained stored snapshots that are archived
 * @param nextPageIndex the decision pages below it are archived
 * @param problem why uploads fail, or empty
 * @param commandIndex the index of the last entry that changed nothing but this state
 * @param storeId the id of the marker object that identifies the store; 0 until it is known, and nothing is uploaded
 * @param closed whether the log is deleted, and the deletion is archived or an operator has given that up
 * @param pinKey the pin on the instance from which this one was forked, or empty
 */
public record ArchiveState(long epoch, ArchivedPoint archived, List<ArchiveRef> roots, long localFloorOffset,
    long expiredOffset, ArchivedPoint pendingFloor, List<Long> snapshotIds, long nextPageIndex, String problem,
    long commandIndex, long storeId, boolean closed, String pinKey) {
  static ArchiveState createEmpty(long epoch, long floorOffset) {
    ArchivedPoint start = new ArchivedPoint(0, floorOffset);
    return new ArchiveState(epoch, start, List.of(), floorOffset, floorOffset, start, List.of(), 0, "", 0, 0, false,
        "");
  }

  /** Returns the state of a restored log, whose disks hold none of the entries under {@code roots}. */
  static ArchiveState createRestored(List<ArchiveRef> roots, long floorOffset) {
    ArchiveRange last = roots.getLast().range();
    return new ArchiveState(0, new ArchivedPoint(last.lastIndex(), last.endOffset()), roots, last.endOffset(),
        floorOffset, new ArchivedPoint(0, floorOffset), List.of(), 0, "", 0, 0, false, "");
  }

  /** Returns whether a log of {@code formatVersion} accepts another {@code storeId}. */
  public boolean isStoreRevisable(int formatVersion) {
    return storeId == 0 || roots.isEmpty() && formatVersion >= FormatVersion.V4;
  }

  ArchiveState withProgress(long newLocalFloorOffset, String newProblem, long entryIndex) {
    return new ArchiveState(epoch, archived, roots, newLocalFloorOffset, expiredOffset, pendingFloor, snapshotIds,
        nextPageIndex, newProblem, entryIndex, storeId, closed, pinKey);
  }

  ArchiveState toClosed() {
    return new ArchiveState(epoch, archived, roots, localFloorOffset, expiredOffset, pendingFloor, snapshotIds,
        nextPageIndex, problem, commandIndex, storeId, true, pinKey);
  }

  ArchiveState withStoreId(long newStoreId, long entryIndex) {
    return new ArchiveState(epoch, archived, roots, localFloorOffset, expiredOffset, pendingFloor, snapshotIds,
        nextPageIndex, problem, entryIndex, newStoreId, closed, pinKey);
  }

  /** The new instance gets its own copies of the snapshots and decision pages. */
  ArchiveState toFork(long newEpoch, String newPinKey, long entryIndex) {
    return new ArchiveState(newEpoch, archived, roots, localFloorOffset, expiredOffset, pendingFloor, List.of(), 0,
        problem, entryIndex, storeId, closed, newPinKey);
  }

  /** Returns the state without the records below {@code floorOffset}, and unless {@code keepsRoots} without any. */
  ArchiveState withDeletedPrefix(long floorOffset, boolean keepsRoots, long entryIndex) {
    var start = new ArchivedPoint(0, floorOffset);
    return new ArchiveState(epoch, keepsRoots ? archived : start, keepsRoots ? roots : List.of(),
        Math.max(localFloorOffset, floorOffset), floorOffset, start, snapshotIds, nextPageIndex, problem, entryIndex,
        storeId, closed, pinKey);
  }
}
