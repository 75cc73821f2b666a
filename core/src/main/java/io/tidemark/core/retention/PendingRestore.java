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
import java.util.stream.Stream;

/** A restore from an archive, which the first entry of the new log records as a decision. */
public record PendingRestore(String actor, String reason) {
  private static final int MAX_FORMER_LOG_COUNT = 16;

  /**
   * Turns the state after the entries under {@code roots} into the one with which the new log starts.
   *
   * @param sourceLogId the log whose archive is restored, which may itself have inherited those entries
   */
  public void prepareState(RetentionState state, List<ArchiveRef> roots, List<SnapshotInfo> lostSnapshots,
      long sourceLogId) {
    RetentionData data = state.getData();
    List<Long> logIds = Stream.concat(data.formerLogIds.stream(), Stream.of(data.descriptor.logId(), sourceLogId))
        .distinct().toList();
    data.formerLogIds = List.copyOf(logIds.subList(Math.max(0, logIds.size() - MAX_FORMER_LOG_COUNT), logIds.size()));
    data.pendingRestore = Optional.of(this);
    data.archive = Optional.of(ArchiveState.createRestored(roots, data.floorOffset));
    data.snapshots.removeSnapshots(lostSnapshots);
    data.fencingToken = 0;
    data.extraUploadBytes = 0;
    data.canGrow = false;
    data.deleted = false;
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
   * Raises the floor of the state that {@link #prepareState} has made to {@code floorOffset}, the archive's.
   *
   * @param tail the end of the restored entries
   * @throws IllegalArgumentException if no restored snapshot covers {@code floorOffset}
   */
  public void raiseFloor(RetentionState state, LogTail tail, long floorOffset, long timeMillis) {
    RetentionData data = state.getData();
    if (floorOffset <= data.floorOffset) {
      return;
    }
    new FloorCommands(data, EntryHeader.createAfter(tail, timeMillis)).skipDeletedRecords(floorOffset, actor,
        "the log was restored to offset " + tail.getEndOffset() + ", and its archive was later cut at " + floorOffset);
    data.invalidateCaches();
    if (data.listLimits().stream().anyMatch(limit -> limit.isSnapshot() && !limit.exists())) {
      throw new IllegalArgumentException("at offset " + tail.getEndOffset() + ", log '" + data.getLogName()
          + "' had no snapshot that covers the records below its archive's floor " + floorOffset
          + "; restore it to a later offset");
    }
  }

  public static List<Long> listFormerLogIds(RetentionState state) {
    return state.getData().formerLogIds;
  }

  /** Returns whether {@code state} is that of a restore point, which takes its settings from the log's descriptor. */
  public static boolean isPending(RetentionState state) {
    return state.getData().pendingRestore.isPresent();
  }

  /** Applies the first entry of a term, and returns whether it is the first of a restored log. */
  public static boolean completeRestore(RetentionState state, EntryHeader entry) {
    RetentionData data = state.getData();
    Optional<PendingRestore> restore = data.pendingRestore;
    restore.ifPresent(found -> {
      data.pendingRestore = Optional.empty();
      new DecisionWriter(data, entry, found.actor).addDecision(Decision.Type.POLICY_CHANGE, data.getLogName(),
          found.reason);
      new PolicyCommands(data, entry, found.actor).endRefusal(new LeaderCommand.EndRefusal("the log was restored"));
    });
    return restore.isPresent();
  }
}
