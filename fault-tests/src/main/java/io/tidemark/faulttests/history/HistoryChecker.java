package io.tidemark.faulttests.history;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Tests a history against every {@link Promise}. */
public final class HistoryChecker {
  private static final int MIN_ACKNOWLEDGED_COUNT = 100;

  private HistoryChecker() {}

  public static Report checkHistory(History recorded) {
    Report report = new Report();
    new RestoreChecks(recorded, report).checkAll();
    History history = recorded.omitDiscardedEvents();
    Observations observed = new Observations(history);
    checkEvidence(history, observed, report);
    new RecordChecks(history, observed, report).checkAll();
    new SessionChecks(history, observed, report).checkAll();
    new ConditionChecks(history, observed, report).checkAll();
    new ConsumerChecks(history, observed, report).checkAll();
    new ShardChecks(history, observed, report).checkAll();
    new SnapshotChecks(history, observed, report).checkAll();
    new DecisionChecks(history, observed, report).checkAll();
    new AvailabilityChecks(history, report).checkAll();
    return report;
  }

  private static void checkEvidence(History history, Observations observed, Report report) {
    List<Event.Begin> begins = history.listEvents(Event.Begin.class);
    report.require(begins.size() == 1 && history.listEvents(Event.End.class).size() == 1, Promise.SUFFICIENT_EVIDENCE,
        "expected one Begin and one End event; the recorder did not finish, or files were concatenated");
    Set<Integer> readNodeIds = history.streamEvents(Event.FinalRead.class).map(Event.FinalRead::nodeId)
        .collect(Collectors.toSet());
    List<Integer> replicaIds = history.streamEvents(Event.FinalReplicas.class).map(Event.FinalReplicas::nodeIds)
        .findAny().orElseGet(() -> begins.stream().flatMap(begin -> begin.nodeIds().stream()).toList());
    replicaIds.forEach(nodeId -> report
        .require(readNodeIds.contains(nodeId), Promise.SUFFICIENT_EVIDENCE, "node %d has no final read", nodeId));

    report.addStatistic("appends acknowledged", countAppends(history, Event.Outcome.ACKNOWLEDGED),
        MIN_ACKNOWLEDGED_COUNT);
    report.addStatistic("appends definitely absent", countAppends(history, Event.Outcome.REFUSED), 0);
    report.addStatistic("appends with an unknown outcome", countAppends(history, Event.Outcome.UNKNOWN), 0);
    report.addStatistic("of those, stored", history.streamEvents(Event.Append.class)
        .filter(append -> append.outcome() == Event.Outcome.UNKNOWN && observed.findOffset(append) >= 0).count(), 0);
    report.addStatistic("named sessions reopened",
        history.streamEvents(Event.SessionOpen.class).filter(open -> open.lastNumber() >= 0).count(), 1);
    report.addStatistic("records read",
        history.streamEvents(Event.Read.class).mapToLong(read -> read.digests().length).sum(), MIN_ACKNOWLEDGED_COUNT);
    report.addStatistic("queries for the end of the log", history.streamEvents(Event.Offsets.class).count()
        + history.streamEvents(Event.ReaderOpen.class).filter(open -> !open.local()).count(), 1);
    report.addStatistic("checkpoints acknowledged", history.streamEvents(Event.Checkpoint.class)
        .filter(checkpoint -> checkpoint.outcome() == Event.Outcome.ACKNOWLEDGED).count(), 1);
    report.addStatistic("cuts", countDecisions(history, Event.Decision.FLOOR_ADVANCE), 1);
    report.addStatistic("evictions", countDecisions(history, Event.Decision.EVICTION), 0);
    report.addStatistic("below-floor errors", history.streamEvents(Event.BelowFloor.class).count(), 1);
    report.addStatistic("snapshots fetched",
        history.streamEvents(Event.SnapshotFetch.class).filter(fetch -> !fetch.sha256().isEmpty()).count(), 1);
    report.addStatistic("faults injected", history.streamEvents(Event.Fault.class).count(), 0);
  }

  private static long countAppends(History history, Event.Outcome outcome) {
    return history.streamEvents(Event.Append.class).filter(append -> append.outcome() == outcome).count();
  }

  private static long countDecisions(History history, String type) {
    return history.streamEvents(Event.Decision.class).filter(decision -> decision.type().equals(type))
        .map(Event.Decision::id).distinct().count();
  }
}
