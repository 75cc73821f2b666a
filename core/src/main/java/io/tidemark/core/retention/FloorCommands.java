package io.tidemark.core.retention;

import static io.tidemark.core.Invariants.checkInvariant;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LostRange;
import io.tidemark.protocol.model.SnapshotInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Applies the commands that move the floor. No other code changes it. */
record FloorCommands(RetentionData data, EntryHeader entry) {
  /** Applies a trim that no leader added its facts to. */
  Response trimLog(String actor, long toOffset) {
    LogExtent extent = LogExtent.approximateAt(entry, data.descriptor.firstOffset(), data.lostRanges);
    return advanceFloor(new LeaderCommand.AdvanceFloor(toOffset, actor, RetentionPlanner.TRIM_REASON,
        new LeaderCommand.TrimSummary(0, entry.firstOffset(), extent.estimateBytesFrom(0), Map.of())));
  }

  Response advanceFloor(LeaderCommand.AdvanceFloor command) {
    if (command.toOffset() < 0) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "offset " + command.toOffset() + " is negative");
    }
    long previousOffset = data.floorOffset;
    long reachableOffset = Math.min(entry.firstOffset(),
        data.lostRanges.findRange(command.toOffset()).map(LostRange::fromOffset).orElse(command.toOffset()));
    long newOffset = Math.min(reachableOffset, data.getSafeLimit());
    String limitedBy = newOffset < reachableOffset ? data.describeHolder() : "";
    if (newOffset > previousOffset) {
      moveFloor(newOffset, command.actor(), command.reason(), command.summary());
    }
    return new Response.Trimmed(data.floorOffset, previousOffset, limitedBy);
  }

  Response expireArchive(LeaderCommand.ExpireArchive command) {
    if (data.archive.isEmpty() || data.budget.settings().archiveRetainMillis() != command.retainMillis()) {
      return Response.DONE;
    }
    return advanceFloor(new LeaderCommand.AdvanceFloor(command.toOffset(), DecisionWriter.SYSTEM_ACTOR,
        "the records are older than archive-retain of "
            + Units.formatDuration(Duration.ofMillis(command.retainMillis())),
        new LeaderCommand.TrimSummary(data.floorOffset, command.toOffset(), 0, Map.of())));
  }

  Response evictForSpace(LeaderCommand.EvictForSpace command) {
    long targetOffset = command.summary().toOffset();
    Predicate<ConsumerRecord> isEvicted = consumer -> data.isEvictableBelow(consumer, targetOffset);
    boolean isPlanCurrent = data.floorOffset == command.summary().fromOffset()
        && data.budget.totalBytes() == command.budgetBytes() && targetOffset <= entry.firstOffset();
    if (isPlanCurrent && data.getSafeLimit() < targetOffset && data.computeSafeLimit(isEvicted) >= targetOffset) {
      ConsumerCommands consumers = new ConsumerCommands(data, entry, DecisionWriter.SYSTEM_ACTOR);
      data.runRemovals(() -> data.listHolders().stream().filter(isEvicted).toList()
          .forEach(evicted -> consumers.recordEviction(evicted, command.reason())));
      moveFloor(targetOffset, DecisionWriter.SYSTEM_ACTOR, command.reason(), command.summary());
    }
    return Response.DONE;
  }

  /** Follows a rise of {@link ArchiveState#missingEndOffset}. If the floor cannot follow, a decision says why. */
  void recordMissingRecords(String actor) {
    cutMissingRecords(actor);
    long endOffset = data.getReadableOffset();
    if (endOffset > data.floorOffset) {
      addPositionSnapshot(endOffset);
      new DecisionWriter(data, entry, actor).addDecision(Decision.Type.POLICY_CHANGE, data.getLogName(),
          ReadFailures.describeMissingRecords(data) + "; " + ReadFailures.describeMissingRecordsHolder(data));
    }
  }

  /** Missing records are cut by the rules of any other cut, so no protected consumer loses its hold on the rest. */
  void cutMissingRecords(String actor) {
    if (canCutMissingRecords(data)) {
      long endOffset = data.getReadableOffset();
      cutMissingRecords(actor, consumer -> data.isEvictableBelow(consumer, endOffset));
    }
  }

  /** Evicts the holders that {@code isEvicted} selects, which must include all that prevent the cut. */
  void cutMissingRecords(String actor, Predicate<ConsumerRecord> isEvicted) {
    String reason = ReadFailures.describeMissingRecords(data);
    long endOffset = data.getReadableOffset();
    ConsumerCommands consumers = new ConsumerCommands(data, entry, actor);
    data.runRemovals(() -> data.listHolders().stream().filter(isEvicted).toList()
        .forEach(consumer -> consumers.recordEviction(consumer, reason)));
    moveFloor(endOffset, actor, reason, new LeaderCommand.TrimSummary(data.floorOffset, endOffset, 0, Map.of()));
  }

  static boolean canCutMissingRecords(RetentionData data) {
    long endOffset = data.getReadableOffset();
    return endOffset > data.floorOffset
        && data.computeSafeLimit(consumer -> data.isEvictableBelow(consumer, endOffset)) >= endOffset;
  }

  private void addPositionSnapshot(long offset) {
    if (data.hasPositionPolicy()) {
      data.snapshots.addSnapshot(new SnapshotInfo(entry.index(), SnapshotInfo.Form.POSITION,
          SnapshotCatalog.POSITION_KIND, offset, 0, "", "", entry.timeMillis(), DecisionWriter.SYSTEM_ACTOR));
    }
  }

  private void moveFloor(long newOffset, String actor, String reason, LeaderCommand.TrimSummary summary) {
    long previousOffset = data.floorOffset;
    long safeLimit = Math.min(entry.firstOffset(), data.computeSafeLimit(_ -> false));
    checkInvariant(newOffset > previousOffset && newOffset <= safeLimit,
        "floor %s must rise and stay at or below the safe limit %s", newOffset, safeLimit);
    data.floorOffset = newOffset;
    addPositionSnapshot(newOffset);
    data.removeObsoleteSnapshots();
    // An entry between the plan and this one may have changed the range, so the planned size is scaled to it.
    double fraction = (double) data.lostRanges.countRecords(previousOffset, newOffset)
        / Math.max(1, data.lostRanges.countRecords(summary.fromOffset(), summary.toOffset()));
    List<Integer> replicasLeftBehind = summary.durableOffsets().entrySet().stream()
        .filter(replica -> replica.getValue() < newOffset).map(Map.Entry::getKey).sorted().toList();
    new DecisionWriter(data, entry, actor).addDecision(Decision.Type.FLOOR_ADVANCE, data.getLogName(), reason,
        previousOffset, Math.round(summary.freedBytes() * fraction), replicasLeftBehind);
  }
}
