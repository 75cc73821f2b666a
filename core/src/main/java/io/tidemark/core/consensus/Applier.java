package io.tidemark.core.consensus;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.watermark.VisiblePoint;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.protocol.model.TimelineStart;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Applies committed entries, which moves the visible point and the floor, and deletes segments below the floor. */
final class Applier {
  private static final int READ_BYTES = 4 << 20;
  /** With fewer copies of its state waiting for the disk, a replica applies entries whatever the node's total. */
  private static final int MIN_BLOCKING_COPY_COUNT = 2;

  private final ConsensusContext context;
  private final ReplicaLog log;
  private final Watermarks watermarks;
  private final StateMachine stateMachine;
  private final Deque<CapturedRaftSnapshot> unsavedCheckpoints = new ArrayDeque<>();

  private final StateBudget budget;
  /** The size of the latest copy of the state, and what this replica's copies count in {@code budget}. */
  private long copyBytes;
  private long chargedCopyBytes;
  private boolean reading;
  /** An entry at or after the one that last moved the floor. */
  private long floorEntryIndex;
  /** A committed floor whose entry this replica may not have received yet. */
  private long leaderFloorOffset = -1;

  Applier(ConsensusContext context, StateMachine stateMachine, RaftSnapshot checkpoint) {
    this.context = context;
    this.stateMachine = stateMachine;
    log = context.log();
    watermarks = log.getWatermarks();
    budget = context.host().getReplicationMemory().getStateBudget();
    restoreCheckpoint(checkpoint);
  }

  void restoreCheckpoint(RaftSnapshot checkpoint) {
    unsavedCheckpoints.clear();
    stateMachine.restoreState(checkpoint.state());
    watermarks.advanceVisible(new VisiblePoint(checkpoint.tail()));
    watermarks.advanceFloors(stateMachine.getFloor(), stateMachine.getLocalFloor());
    floorEntryIndex = checkpoint.tail().getIndex();
  }

  /** Allows deletions below a floor ahead of the applied one. As after an install, no reads are served until then. */
  void learnFloor(long offset) {
    leaderFloorOffset = Math.max(leaderFloorOffset, offset);
  }

  /** Returns the last histories that the applied and the unapplied entries start, oldest first. */
  List<TimelineStart> listTimelineStarts() {
    return log.getTerms().listTimelineStarts(stateMachine.getTimelineStarts());
  }

  void applyCommittedEntries() {
    long committedIndex = log.getCommittedPrefix().index();
    while (getNextIndex() <= committedIndex && log.isCached(getNextIndex()) && !mustWaitForDisk()) {
      applyEntry(log.getCachedEntry(getNextIndex()));
    }
    if (getNextIndex() <= committedIndex && !reading && !mustWaitForDisk()) {
      reading = true;
      log.readEntries(new ReadTarget(ReadTarget.Key.INDEX, getNextIndex()), committedIndex, READ_BYTES, entries -> {
        reading = false;
        for (Entry entry : entries) {
          // A checkpoint may have been installed during the read.
          if (entry.getIndex() == getNextIndex() && !mustWaitForDisk()) {
            applyEntry(entry);
            context.host().requestDrain();
          }
        }
      });
    }
  }

  /**
   * Saves state checkpoints and deletes segments. Both wait for this replica's own disk: a restart must find the
   * entries that the checkpoint precedes, the floor entry that allowed the deletion, and the term that committed them.
   */
  void reclaimSegments() {
    chargeCopies(countCopies() * copyBytes);
    log.getSegments().measureCheckpoints(log.getStorage()::getCheckpointBytes);
    if (!log.isTermDurable()) {
      return;
    }
    long durableIndex = watermarks.getDurable().getIndex();
    while (!unsavedCheckpoints.isEmpty() && unsavedCheckpoints.getFirst().tail().getIndex() < durableIndex) {
      log.getStorage().saveCheckpoint(unsavedCheckpoints.removeFirst());
    }
    SegmentTable segments = log.getSegments();
    int lastSavedSegment = segments.getStarts().size() - 1 - unsavedCheckpoints.size();
    long floorOffset =
        Math.max(leaderFloorOffset, durableIndex >= floorEntryIndex ? watermarks.getLocalFloor().offset() : -1);
    int obsoleteCount = Math.min(findFirstNeededSegment(floorOffset), lastSavedSegment);
    if (obsoleteCount > 0) {
      segments.removeFirst(obsoleteCount);
      log.getStorage().deleteSegmentsBefore(segments.getFirstStart());
      context.host().reportEvent(ReplicaEvent.SEGMENTS_DELETED, obsoleteCount + " segments below offset "
          + segments.getFirstStart().getEndOffset() + ", with the floor at " + floorOffset);
    }
  }

  /**
   * Returns whether records that end at {@code endBytePosition} must wait until this replica has deleted segments. The
   * leader admits records against the floor, but the disk has room for them only once the files below it are gone. The
   * wait always ends, because it lasts only while this replica has work to do that needs no further entry. A replica
   * that is catching up also waits, for a bounded time, while the other logs of its node make room.
   *
   * @param commitIndex the leader's commit index; an entry up to it that is held but not applied may move the floor
   */
  boolean mustReclaimBefore(long endBytePosition, long commitIndex) {
    if (commitIndex > log.getTail().getIndex() && context.host().mustDelayCatchUp(endBytePosition)) {
      return true;
    }
    long undeletedPosition = log.getStorage().getUndeletedBytePosition();
    if (!stateMachine.exceedsBudget(log.getSegments(), endBytePosition - undeletedPosition)) {
      return false;
    }
    SegmentTable segments = log.getSegments();
    LogTail firstNeeded = segments.getStarts().get(findFirstNeededSegment(watermarks.getLocalFloor().offset()));
    return undeletedPosition < firstNeeded.bytePosition()
        || getNextIndex() <= Math.min(commitIndex, log.getTail().getIndex());
  }

  void close() {
    copyBytes = 0;
    chargeCopies(0);
  }

  /** Each segment's start keeps a copy of the state until it is written, so a stalled disk would fill the heap. */
  private boolean mustWaitForDisk() {
    return budget.hasTooManyCopies() && countCopies() >= MIN_BLOCKING_COPY_COUNT;
  }

  private int countCopies() {
    return unsavedCheckpoints.size() + log.getStorage().getQueuedCheckpointCount();
  }

  private void chargeCopies(long totalBytes) {
    if (totalBytes != chargedCopyBytes) {
      budget.addCopyBytes(totalBytes - chargedCopyBytes);
      chargedCopyBytes = totalBytes;
    }
  }

  private int findFirstNeededSegment(long localFloorOffset) {
    int segmentIndex = log.getSegments().findSegment(localFloorOffset);
    return segmentIndex == 0
        ? 0
        : Math.min(segmentIndex, log.getSegments().findSegmentAfterIndex(stateMachine.getLastDeletableIndex()));
  }

  private long getNextIndex() {
    return watermarks.getVisible().getIndex() + 1;
  }

  private void applyEntry(Entry entry) {
    EntryHeader header = entry.header();
    if (header.startsSegment() && header.index() - 1 > log.getSegments().getLastStart().getIndex()) {
      unsavedCheckpoints.add(new CapturedRaftSnapshot(header.getTailBefore(), stateMachine.captureState(),
          log.getMemberships().getApplied()));
      log.getSegments().addStart(header.getTailBefore());
      copyBytes = stateMachine.estimateCopyBytes();
      chargeCopies(countCopies() * copyBytes);
    }
    watermarks.advanceVisible(new VisiblePoint(header.getTailAfter()));
    log.getMemberships().onEntryApplied(entry);
    stateMachine.applyEntry(entry);
    if (stateMachine.getFloor().offset() != watermarks.getFloor().offset()
        || stateMachine.getLocalFloor().offset() != watermarks.getLocalFloor().offset()) {
      watermarks.advanceFloors(stateMachine.getFloor(), stateMachine.getLocalFloor());
      floorEntryIndex = header.index();
    }
    context.guard().onEntryApplied(entry);
    context.host().onEntryApplied(entry);
  }
}
