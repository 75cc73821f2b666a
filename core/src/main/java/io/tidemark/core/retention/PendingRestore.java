package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A restore from an archive, which the first entry of the new log records as a decision.
 *
 * @param nextOffset the offset of the next record, which is the restored end if none is lost; absent before release
 *        0.5.0
 */
public record PendingRestore(String actor, String reason, Optional<Long> nextOffset) {
  private static final int MAX_FORMER_LOG_COUNT = 16;
  private static final int MAX_LISTED_CONSUMER_COUNT = 10;

  /** Creates the request for a restore, which has yet to claim its next offset. */
  public PendingRestore(String actor, String reason) {
    this(actor, reason, Optional.empty());
  }

  /**
   * Replaces {@code lostSnapshots} by the last archived ones, and undoes a cut that only a lost one permitted. It
   * precedes {@link #prepareState}.
   *
   * @param minOffset the archive may lack the records below it
   * @param isIntact tells whether the archive has a stored snapshot
   */
  public void replaceLostSnapshots(RetentionState state, LogTail tail, List<SnapshotInfo> lostSnapshots,
      long minOffset, Predicate<SnapshotInfo> isIntact, long timeMillis) {
    RetentionData data = state.getData();
    long cutOffset = data.floorOffset;
    ArchivedSnapshots.replaceLostSnapshots(data, lostSnapshots, minOffset, isIntact);
    if (data.floorOffset < cutOffset) {
      new DecisionWriter(data, EntryHeader.createAfter(tail, timeMillis), actor).addDecision(
          Decision.Type.POLICY_CHANGE, data.getLogName(), "the archive lacks the snapshot that permitted the cut to "
              + "offset " + cutOffset + ", so the log is restored with the earlier floor " + data.floorOffset);
    }
  }

  /**
   * Turns the state after the entries under {@code roots} into the one with which the new log starts.
   *
   * @param sourceLogId the log whose archive is restored, which may itself have inherited those entries
   */
  public void prepareState(RetentionState state, List<ArchiveRef> roots, long sourceLogId) {
    RetentionData data = state.getData();
    List<Long> logIds = Stream.concat(data.formerLogIds.stream(), Stream.of(data.descriptor.logId(), sourceLogId))
        .distinct().toList();
    data.formerLogIds = List.copyOf(logIds.subList(Math.max(0, logIds.size() - MAX_FORMER_LOG_COUNT), logIds.size()));
    data.pendingRestore = Optional.of(this);
    data.archive = Optional.of(ArchiveState.createRestored(roots, data.floorOffset,
        data.archive.map(ArchiveState::archivedSnapshots).orElse(List.of())));
    data.fencingToken = 0;
    data.extraUploadBytes = 0;
    data.canGrow = false;
    data.deleted = false;
    data.endMarks.clear();
    data.pendingLoss = Optional.empty();
    data.restoreMark = Optional.empty();
  }

  /** Removes the decision pages below {@code intactPageIndex}, and returns how many decisions they held. */
  public long dropDecisionPages(RetentionState state, LogTail tail, long intactPageIndex, long timeMillis) {
    RetentionData data = state.getData();
    long pageCount = intactPageIndex - data.decisions.getFirstPageIndex();
    if (pageCount > 0) {
      data.decisions.removeOldestPages(pageCount);
      new DecisionWriter(data, EntryHeader.createAfter(tail, timeMillis), actor).addDecision(
          Decision.Type.DECISION_EXPIRY, data.getLogName(), "a decision page is missing or damaged in the archive; "
              + "decisions up to " + intactPageIndex * DecisionLog.DECISIONS_PER_PAGE + " are not restored");
    }
    return pageCount * DecisionLog.DECISIONS_PER_PAGE;
  }

  /** Applies an operator's {@code changes} with the checks and the decision of any other change of the settings. */
  public void updateSettings(RetentionState state, LogTail tail, Map<String, String> changes, long timeMillis) {
    if (state.applyCommand(EntryHeader.createAfter(tail, timeMillis), actor,
        new PolicyCommand.UpdateSettings(changes)) instanceof Failure failure) {
      throw new IllegalArgumentException(failure.message());
    }
  }

  /**
   * Records that the archive lacks the records below {@code endOffset}, and raises the floor to there if it may.
   *
   * @param tail the end of the restored entries
   */
  public void recordMissingRecords(RetentionState state, LogTail tail, long endOffset, long timeMillis) {
    RetentionData data = state.getData();
    if (endOffset > data.floorOffset) {
      data.archive = data.archive.map(archive -> archive.withDeletedPrefix(data.floorOffset, endOffset, true, 0));
      new FloorCommands(data, EntryHeader.createAfter(tail, timeMillis)).recordMissingRecords(actor);
      data.invalidateCaches();
    }
  }

  /**
   * Like {@link #recordMissingRecords}, but throws {@link IllegalArgumentException} unless the floor can be raised.
   *
   * @param evictsProtected whether the operator has permitted the eviction of protected consumers
   */
  public void raiseFloor(RetentionState state, LogTail tail, long floorOffset, boolean evictsProtected,
      long timeMillis) {
    RetentionData data = state.getData();
    String subject = "at offset " + tail.getEndOffset() + ", log '" + data.getLogName() + "' had ";
    if (floorOffset <= data.floorOffset) {
      if (data.floorOffset > data.descriptor.firstOffset() && data.findCoveringSnapshot("").isEmpty()) {
        throw new IllegalArgumentException(subject + "no snapshot that covers the records below its floor "
            + data.floorOffset + " and is intact in the archive; restore it to a later offset");
      }
      return;
    }
    Predicate<ConsumerRecord> isEvicted = consumer -> consumer.getCheckpointOffset() < floorOffset
        || !consumer.snapshotKind().isEmpty() && data.snapshots.findNewest(consumer.snapshotKind())
            .filter(newest -> newest.offset() >= floorOffset).isEmpty();
    if (data.computeSafeLimit(isEvicted) < floorOffset) {
      throw new IllegalArgumentException(subject + "no snapshot that covers the records below its archive's floor "
          + floorOffset + "; restore it to a later offset");
    }
    List<String> protectedNames = data.listHolders().stream().filter(isEvicted)
        .filter(consumer -> !consumer.evictable()).map(ConsumerRecord::name).toList();
    if (!protectedNames.isEmpty() && !evictsProtected) {
      throw new IllegalArgumentException(subject + protectedNames.size() + " protected consumer(s) that needed records "
          + "below its archive's floor " + floorOffset + ", including "
          + String.join(", ", protectedNames.stream().limit(MAX_LISTED_CONSUMER_COUNT).toList())
          + "; restore it to a later offset, or pass --force to evict them");
    }
    data.archive = data.archive.map(archive -> archive.withDeletedPrefix(data.floorOffset, floorOffset, true, 0));
    new FloorCommands(data, EntryHeader.createAfter(tail, timeMillis)).cutMissingRecords(actor, isEvicted);
    data.invalidateCaches();
  }

  /** Follows {@link #prepareState}. */
  public void setNextOffset(RetentionState state, long offset) {
    state.getData().pendingRestore = Optional.of(new PendingRestore(actor, reason, Optional.of(offset)));
  }

  /** Makes the restored log inherit no object. Its floor must be at its end. */
  public void dropRoots(RetentionState state) {
    RetentionData data = state.getData();
    data.archive = data.archive.map(archive -> archive.withDeletedPrefix(data.floorOffset, data.floorOffset, false, 0));
  }

  public static List<Long> listFormerLogIds(RetentionState state) {
    return state.getData().formerLogIds;
  }

  /** Returns whether {@code state} is that of a restore point, which takes its settings from the log's descriptor. */
  public static boolean isPending(RetentionState state) {
    return state.getData().pendingRestore.isPresent();
  }

  /** Applies the first entry of a term, and returns the restore if it is the first of a restored log. */
  public static Optional<PendingRestore> completeRestore(RetentionState state, EntryHeader entry) {
    RetentionData data = state.getData();
    Optional<PendingRestore> restore = data.pendingRestore;
    restore.ifPresent(found -> {
      data.pendingRestore = Optional.empty();
      new DecisionWriter(data, entry, found.actor).addDecision(Decision.Type.POLICY_CHANGE, data.getLogName(),
          found.reason);
      new PolicyCommands(data, entry, found.actor).endRefusal(new LeaderCommand.EndRefusal("the log was restored"));
    });
    return restore;
  }
}
