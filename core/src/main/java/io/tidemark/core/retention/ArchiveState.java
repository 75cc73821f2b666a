package io.tidemark.core.retention;

import io.tidemark.core.watermark.ArchivedPoint;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;

/**
 * The replicated state of a log's archive. Its size is logarithmic in the number of objects. Invariant: floor &lt;=
 * local floor &lt;= archived offset.
 *
 * @param epoch the index of the entry that set {@code archive-uri}, or 0 from the log's creation; random after a fork
 * @param roots consecutive subtrees of the index that cover the archived entries; empty before the first commit
 * @param localFloorOffset lags behind the floor after a trim
 * @param expiredOffset a floor whose entry is archived, so that no restore needs the records below it
 * @param pendingFloor the next {@code expiredOffset}, and an index at or after the entry that moved the floor there.
 *        From format 4, {@code archivedSnapshots} cover it
 * @param snapshotIds the retained stored snapshots that are archived
 * @param nextPageIndex the decision pages below it are archived
 * @param problem why uploads fail, or empty
 * @param commandIndex the index of the last entry that changed nothing but this state
 * @param storeId the id of the marker object that identifies the store; 0 until it is known, and nothing is uploaded
 * @param closed whether the log is deleted, and the deletion is archived or an operator has given that up
 * @param pinKey the pin on the instance from which this one was forked, or empty
 * @param missingEndOffset the records below it were deleted by a cut that a restore has undone. It exceeds the floor
 *        for as long as a protected consumer or a missing snapshot forbids that cut
 * @param archivedSnapshots the newest snapshot of each kind that a restore can get, even if the log has removed it;
 *        empty before format 4
 */
public record ArchiveState(long epoch, ArchivedPoint archived, List<ArchiveRef> roots, long localFloorOffset,
    long expiredOffset, ArchivedPoint pendingFloor, List<Long> snapshotIds, long nextPageIndex, String problem,
    long commandIndex, long storeId, boolean closed, String pinKey, long missingEndOffset,
    List<SnapshotInfo> archivedSnapshots) {
  static ArchiveState createEmpty(long epoch, long floorOffset) {
    ArchivedPoint start = new ArchivedPoint(0, floorOffset);
    return new ArchiveState(epoch, start, List.of(), floorOffset, floorOffset, start, List.of(), 0, "", 0, 0, false, "",
        0, List.of());
  }

  /** Returns the state of a restored log, whose disks hold none of the entries under {@code roots}. */
  static ArchiveState createRestored(List<ArchiveRef> roots, long floorOffset, List<SnapshotInfo> archivedSnapshots) {
    ArchiveRange last = roots.getLast().range();
    return new ArchiveState(0, new ArchivedPoint(last.lastIndex(), last.endOffset()), roots, last.endOffset(),
        floorOffset, new ArchivedPoint(0, floorOffset), List.of(), 0, "", 0, 0, false, "", 0, archivedSnapshots);
  }

  /** Returns whether a log of {@code formatVersion} accepts another {@code storeId}. */
  public boolean isStoreRevisable(int formatVersion) {
    return storeId == 0 || roots.isEmpty() && formatVersion >= FormatVersion.V4;
  }

  /** Returns the last archived index, or 0 while this instance of the log {@code logId} has only inherited objects. */
  long getLastUploadedIndex(long logId) {
    return !roots.isEmpty() && roots.getLast().slice().key().contains("-" + logId + "-" + epoch + "/")
        ? archived.index()
        : 0;
  }

  ArchiveState withProgress(long newLocalFloorOffset, String newProblem, long entryIndex) {
    return new ArchiveState(epoch, archived, roots, newLocalFloorOffset, expiredOffset, pendingFloor, snapshotIds,
        nextPageIndex, newProblem, entryIndex, storeId, closed, pinKey, missingEndOffset, archivedSnapshots);
  }

  ArchiveState toClosed() {
    return new ArchiveState(epoch, archived, roots, localFloorOffset, expiredOffset, pendingFloor, snapshotIds,
        nextPageIndex, problem, commandIndex, storeId, true, pinKey, missingEndOffset, archivedSnapshots);
  }

  ArchiveState withStoreId(long newStoreId, long entryIndex) {
    return new ArchiveState(epoch, archived, roots, localFloorOffset, expiredOffset, pendingFloor, snapshotIds,
        nextPageIndex, problem, entryIndex, newStoreId, closed, pinKey, missingEndOffset, archivedSnapshots);
  }

  /** The new instance gets its own copies of the snapshots and decision pages. */
  ArchiveState toFork(long newEpoch, String newPinKey, long entryIndex) {
    return new ArchiveState(newEpoch, archived, roots, localFloorOffset, expiredOffset, pendingFloor, List.of(), 0,
        problem, entryIndex, storeId, closed, newPinKey, missingEndOffset, archivedSnapshots);
  }

  /** Returns the state without the records below {@code endOffset}, and unless {@code keepsRoots} without any. */
  ArchiveState withDeletedPrefix(long floorOffset, long endOffset, boolean keepsRoots, long entryIndex) {
    return new ArchiveState(epoch, keepsRoots ? archived : new ArchivedPoint(0, Math.max(floorOffset, endOffset)),
        keepsRoots ? roots : List.of(), localFloorOffset, floorOffset, new ArchivedPoint(0, floorOffset), snapshotIds,
        nextPageIndex, problem, entryIndex, storeId, closed, pinKey, Math.max(missingEndOffset, endOffset),
        archivedSnapshots);
  }
}
