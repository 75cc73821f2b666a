package io.tidemark.faulttests.history;

import static io.tidemark.faulttests.history.ValidHistory.END_OFFSET;
import static io.tidemark.faulttests.history.ValidHistory.SNAPSHOT;
import static io.tidemark.faulttests.history.ValidHistory.createDecision;
import static io.tidemark.faulttests.history.ValidHistory.createTime;
import static io.tidemark.faulttests.history.ValidHistory.getDigest;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.faulttests.history.Event.Decision;
import io.tidemark.faulttests.history.Event.Interval;
import io.tidemark.faulttests.history.Event.Outcome;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryCheckerTest {
  /** A change to a valid history that breaks exactly one promise. */
  record Violation(Promise promise, String description, Consumer<ValidHistory> change) {
    @Override
    public String toString() {
      return promise + ": " + description;
    }
  }

  @Test
  void passesValidHistory() {
    assertThat(new ValidHistory().check().getViolatedPromises()).isEmpty();
  }

  @Test
  void allowsCutPastConsumerAfterItsRecordedEviction() {
    ValidHistory history = new ValidHistory().add(new Event.Register(createTime(900), "lagging", 40, true),
        createDecision(2, Decision.EVICTION, "lagging", 40, 40), new Event.Evicted(createTime(1600), "lagging", 2));

    assertThat(history.addCut(3, 50).check().getViolatedPromises()).isEmpty();
  }

  @Test
  void allowsOlderAnswersToConcurrentAndLocalRequests() {
    ValidHistory history = new ValidHistory().add(new Event.Offsets(new Interval(99, 900), 0, 0),
        new Event.ReaderOpen(createTime(900), "local", 1, true, -1, 0, 3));

    assertThat(history.check().getViolatedPromises()).isEmpty();
  }

  @Test
  void reportsReusedOffsetsOfADeletedLog() {
    Report report = new ValidHistory().add(new Event.Recreation(createTime(0), 3)).check();

    assertThat(report.formatText()).contains("3 records reuse offsets of the deleted log");
  }

  @Test
  void allowsRestoresToLoseAcknowledgedRecords() {
    Report report = addRestores(new ValidHistory(), 500, 900).check();

    assertThat(report.getViolatedPromises()).as(report.formatText()).isEmpty();
  }

  @Test
  void failsEmptyHistory() {
    assertThat(HistoryChecker.checkHistory(new History(List.of())).getViolatedPromises())
        .containsExactly(Promise.SUFFICIENT_EVIDENCE);
  }

  @Test
  void plantsViolationOfEveryPromise() {
    assertThat(listViolations().map(Violation::promise)).containsOnly(Promise.values());
  }

  @ParameterizedTest
  @MethodSource("listViolations")
  void reportsPlantedViolation(Violation violation) {
    ValidHistory history = new ValidHistory();
    violation.change().accept(history);

    Report report = history.check();

    assertThat(report.getViolatedPromises()).as(report.formatText()).containsExactly(violation.promise());
  }

  static Stream<Violation> listViolations() {
    return Stream.of(listRecordViolations(), listSessionViolations(), listRetentionViolations(),
        listSnapshotViolations(), listAvailabilityViolations()).flatMap(List::stream);
  }

  /** Restores one copy twice. Each of the three histories appends one record, and a reader crosses the last range. */
  private static ValidHistory addRestores(ValidHistory history, long firstStartOffset, long secondStartOffset) {
    return history.add(new Event.Append(createTime(2115), "b", 0, -1, 11, Outcome.ACKNOWLEDGED, END_OFFSET),
        new Event.Restore(new Interval(2110, 2130), END_OFFSET, firstStartOffset),
        new Event.Append(createTime(2135), "c", 0, -1, 12, Outcome.ACKNOWLEDGED, firstStartOffset),
        new Event.Restore(new Interval(2110, 2150), END_OFFSET, secondStartOffset),
        new Event.Append(createTime(2155), "d", 0, -1, 13, Outcome.ACKNOWLEDGED, secondStartOffset))
        .addReader(2165, "crossing", END_OFFSET - 1, END_OFFSET)
        .add(new Event.Read(createTime(2180), "crossing", secondStartOffset, new long[]{13}));
  }

  private static List<Violation> listRecordViolations() {
    return List.of(
        new Violation(Promise.DURABILITY, "another record took an acknowledged offset",
            history -> history.add(new Event.Append(createTime(100), "b", 0, -1, 3, Outcome.ACKNOWLEDGED, 17))),
        new Violation(Promise.DENSE_OFFSETS, "a reader skipped an offset",
            history -> history.addReader(900, "r", 40, 42)
                .add(new Event.Read(createTime(950), "r", 43, new long[]{getDigest(43)}))),
        new Violation(Promise.DENSE_OFFSETS, "the log has a gap",
            history -> history.addStoredRecord("b", 0, -1, END_OFFSET + 1)),
        new Violation(Promise.UNIQUE_OFFSETS, "a second restore reused the offset of the first",
            history -> addRestores(history, 500, 500)),
        new Violation(Promise.UNIQUE_OFFSETS, "a reader continued inside a lost range",
            history -> addRestores(history, 500, 900)
                .add(new Event.ReaderOpen(createTime(2190), "stale", 1, true, 501, 501, 0))),
        new Violation(Promise.AGREEMENT, "two nodes differ at one offset",
            history -> history.add(new Event.Append(createTime(100), "b", 0, -1, 3, Outcome.UNKNOWN, -1))
                .addRead(900, "r", 50, 3)),
        new Violation(Promise.AGREEMENT, "a record was altered", history -> history.addRead(2150, "r", END_OFFSET, 99)),
        new Violation(Promise.REAL_TIME_ORDER, "a query missed a record that was read",
            history -> history.add(new Event.Offsets(createTime(900), 40, END_OFFSET - 1))),
        new Violation(Promise.REAL_TIME_ORDER, "a node missed an acknowledged record",
            history -> history.add(new Event.ReaderOpen(createTime(110), "r", 2, false, -1, 99, 99))),
        new Violation(Promise.REAL_TIME_ORDER, "the floor decreased",
            history -> history.add(new Event.Offsets(createTime(900), 39, END_OFFSET))),
        new Violation(Promise.AT_MOST_ONCE, "a retry was stored twice",
            history -> history.addRead(2150, "r", END_OFFSET, getDigest(99))),
        new Violation(Promise.ABSENT_IS_ABSENT, "a refused record was stored",
            history -> history.add(new Event.Append(createTime(100), "b", 0, -1, 3, Outcome.REFUSED, -1))
                .addRead(2150, "r", END_OFFSET, 3)));
  }

  private static List<Violation> listSessionViolations() {
    return List.of(
        new Violation(Promise.CONDITIONS_HOLD, "two appends with one condition were stored",
            history -> history.add(createConditionalAppend(10, 11), createConditionalAppend(12, 13))),
        new Violation(Promise.CONDITIONS_HOLD, "an atomic append has a gap",
            history -> history.add(createConditionalAppend(10, 12))),
        new Violation(Promise.CONDITIONS_HOLD, "the only append was refused",
            history -> history.add(new Event.ConditionalAppend(createTime(210), "key", 5, List.of(2L), true))),
        new Violation(Promise.FILTERS_ARE_EXACT, "a filter skipped a match",
            history -> history.add(createConditionalAppend(10, 11),
                new Event.FilteredRead(createTime(400), "key", 10, 11, List.of()))),
        new Violation(Promise.SHARDS_ARE_COMPLETE, "no shard received a record",
            history -> history.add(new Event.ConsumerOpen(createTime(300), "sharded:0", 1, 0),
                new Event.ShardRead(createTime(400), "sharded:0", 1, 2, List.of(1L), List.of(getDigest(1))))),
        new Violation(Promise.SHARDS_ARE_COMPLETE, "a shard received two records out of order",
            history -> history.add(new Event.ConsumerOpen(createTime(300), "sharded:0", 1, 0),
                new Event.ShardRead(createTime(400), "sharded:0", 1, 2, List.of(1L, 0L),
                    List.of(getDigest(1), getDigest(0))))),
        new Violation(Promise.SESSION_ORDER, "two records changed order",
            history -> history.addStoredRecord("b", 1, -1, END_OFFSET).addStoredRecord("b", 0, -1, END_OFFSET + 1)),
        new Violation(Promise.SESSION_ORDER, "a record was stored without its predecessor",
            history -> history.add(new Event.Append(createTime(100), "b", 0, -1, 3, Outcome.UNKNOWN, -1))
                .addStoredRecord("b", 1, -1, END_OFFSET)),
        new Violation(Promise.AT_MOST_ONCE, "a replayed number was stored again",
            history -> history.addStoredRecord("n2", 0, 5, END_OFFSET)),
        new Violation(Promise.SESSION_FENCING, "a replaced holder stored a record",
            history -> history.addRead(2150, "r", END_OFFSET, 1)),
        new Violation(Promise.SESSION_FENCING, "reopening returned a number that is not stored",
            history -> history.add(new Event.SessionOpen(createTime(900), "n3", "outbox", 6))));
  }

  private static List<Violation> listRetentionViolations() {
    return List.of(
        new Violation(Promise.CHECKPOINT_HOLDS_FLOOR, "a cut passed a checkpoint", history -> history.addCut(2, 51)),
        new Violation(Promise.CHECKPOINT_HOLDS_FLOOR, "a cut came before the checkpoint that would allow it",
            history -> history.addCut(2, 51)
                .add(new Event.Checkpoint(createTime(1600), "auditor", 2, 90, Outcome.ACKNOWLEDGED))),
        new Violation(Promise.CHECKPOINT_HOLDS_FLOOR, "a cut came before the eviction that would allow it",
            history -> history.add(new Event.Register(createTime(900), "lagging", 40, true)).addCut(2, 50)
                .add(createDecision(3, Decision.EVICTION, "lagging", 50, 50))),
        new Violation(Promise.CHECKPOINT_INTEGRITY, "an acknowledged checkpoint was lost",
            history -> history.add(new Event.ConsumerOpen(createTime(900), "auditor", 3, 49))),
        new Violation(Promise.CHECKPOINT_INTEGRITY, "a replaced instance moved the checkpoint",
            history -> history.add(new Event.Checkpoint(createTime(900), "auditor", 1, 70, Outcome.ACKNOWLEDGED))),
        new Violation(Promise.DECISIONS_RECORDED, "a cut has no record",
            history -> history.add(new Event.Trim(createTime(1500), 50))),
        new Violation(Promise.DECISIONS_RECORDED, "an eviction has no record",
            history -> history.add(new Event.Evicted(createTime(900), "auditor", 1))),
        new Violation(Promise.DECISIONS_RECORDED, "a protected consumer was evicted",
            history -> history.add(createDecision(2, Decision.EVICTION, "auditor", 40, 40))),
        new Violation(Promise.DECISIONS_RECORDED, "a record is missing from the chain",
            history -> history.addCut(3, 50)));
  }

  private static List<Violation> listSnapshotViolations() {
    return List.of(
        new Violation(Promise.CUT_NEEDS_SNAPSHOT, "only a refused snapshot and one of another kind cover a cut",
            history -> history.add(new Event.Checkpoint(createTime(900), "auditor", 2, 90, Outcome.UNKNOWN),
                new Event.SnapshotPublish(createTime(900), new Event.Snapshot(-1, "ledger", 90, "bb"), Outcome.REFUSED),
                new Event.SnapshotPublish(createTime(900), new Event.Snapshot(-1, "search", 90, "cc"), Outcome.UNKNOWN))
                .addCut(2, 61)),
        new Violation(Promise.BELOW_FLOOR_NAMES_SNAPSHOT, "the error names no snapshot",
            history -> history.add(new Event.BelowFloor(createTime(900), 0, 40, null))),
        new Violation(Promise.BELOW_FLOOR_NAMES_SNAPSHOT, "the named snapshot is below the floor", history -> {
          Event.Snapshot old = new Event.Snapshot(3, "ledger", 39, "bb");
          history.add(new Event.SnapshotPublish(createTime(500), old, Outcome.ACKNOWLEDGED),
              new Event.BelowFloor(createTime(900), 0, 40, old));
        }),
        new Violation(Promise.BELOW_FLOOR_NAMES_SNAPSHOT, "a read below the floor succeeded",
            history -> history.add(new Event.ReaderOpen(createTime(900), "r", 1, false, 39, 39, END_OFFSET))),
        new Violation(Promise.SNAPSHOT_DURABILITY, "the named snapshot does not exist",
            history -> history.add(new Event.SnapshotFetch(createTime(900), SNAPSHOT, false, ""))),
        new Violation(Promise.SNAPSHOT_DURABILITY, "the snapshot has other bytes",
            history -> history.add(new Event.SnapshotFetch(createTime(900), SNAPSHOT, false, "ff"))),
        new Violation(Promise.SNAPSHOT_DURABILITY, "an acknowledged snapshot is not listed",
            history -> history.add(new Event.SnapshotList(createTime(900), List.of()))));
  }

  private static List<Violation> listAvailabilityViolations() {
    return List.of(
        new Violation(Promise.MAJORITY_REQUIRED, "an append was acknowledged",
            history -> history.add(new Event.Fault(new Interval(90, 110), "kill three", true))),
        new Violation(Promise.MAJORITY_REQUIRED, "a trim succeeded",
            history -> history.add(new Event.Fault(new Interval(690, 710), "kill three", true))),
        new Violation(Promise.RECOVERY, "a node exited",
            history -> history.add(new Event.Defect(createTime(900), "node 1 exited"))),
        new Violation(Promise.RECOVERY, "a node reported an internal error",
            history -> history.add(new Event.Failure(createTime(900), "w", "INTERNAL_ERROR", ""))),
        new Violation(Promise.SUFFICIENT_EVIDENCE, "the recorder did not finish",
            history -> history.remove(Event.End.class)),
        new Violation(Promise.SUFFICIENT_EVIDENCE, "no node was read at the end",
            history -> history.remove(Event.FinalRead.class)),
        new Violation(Promise.SUFFICIENT_EVIDENCE, "a node that the log moved to was not read at the end",
            history -> history.add(new Event.FinalReplicas(new Event.Interval(2000, 2001), List.of(1, 2, 3)))),
        new Violation(Promise.SUFFICIENT_EVIDENCE, "no read was below the floor",
            history -> history.remove(Event.BelowFloor.class)));
  }

  private static Event createConditionalAppend(long firstOffset, long secondOffset) {
    return new Event.ConditionalAppend(createTime(100), "key", 5,
        List.of(ValidHistory.getDigest(firstOffset), ValidHistory.getDigest(secondOffset)), false);
  }
}
