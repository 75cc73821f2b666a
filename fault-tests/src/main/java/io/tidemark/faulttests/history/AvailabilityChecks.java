package io.tidemark.faulttests.history;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that the log stops without a majority, and fails only in the documented ways. */
record AvailabilityChecks(History history, Report report) {
  /** The workload sends only valid requests, and never deletes its log. */
  private static final Set<String> FORBIDDEN_CODES = Set.of("INTERNAL_ERROR", "MALFORMED_REQUEST", "CORRUPT_DATA",
      "INVALID_ARGUMENT", "UNKNOWN_LOG", "OFFSET_OUT_OF_RANGE", "RECORD_TOO_LARGE", "LIMIT_EXCEEDED");

  void checkAll() {
    checkOutages();
    history.streamEvents(Event.Defect.class).forEach(defect -> report.require(false, Promise.RECOVERY, "%s", defect));
    history.streamEvents(Event.Failure.class)
        .forEach(failure -> report.require(!FORBIDDEN_CODES.contains(failure.code()), Promise.RECOVERY, "%s", failure));
  }

  private void checkOutages() {
    List<Event.Fault> outages = history.streamEvents(Event.Fault.class).filter(Event.Fault::majorityDown).toList();
    long submittedCount = 0;
    for (Event.Fault outage : outages) {
      streamCommits().filter(event -> outage.time().contains(event.time()))
          .forEach(event -> report.require(false, Promise.MAJORITY_REQUIRED, "%s succeeded during %s", event, outage));
      submittedCount += history.streamEvents(Event.Append.class).map(append -> append.time().start())
          .filter(start -> outage.time().contains(new Event.Interval(start, start))).count();
    }
    report.addStatistic("intervals without a majority", outages.size(), 0);
    report.addStatistic("appends submitted without a majority", submittedCount, Math.min(1, outages.size()));
  }

  /** Returns the successful requests, each of which needs a new entry to be durable on a majority. */
  private Stream<Event> streamCommits() {
    return Stream.of(Event.Append.class, Event.SessionOpen.class, Event.Trim.class, Event.SnapshotPublish.class,
        Event.Register.class, Event.ConsumerOpen.class, Event.Checkpoint.class, Event.Release.class)
        .<Event>flatMap(history::streamEvents).filter(event -> switch (event) {
          case Event.Append append -> append.outcome() == Event.Outcome.ACKNOWLEDGED;
          case Event.SnapshotPublish publish -> publish.outcome() == Event.Outcome.ACKNOWLEDGED;
          case Event.Checkpoint checkpoint -> checkpoint.outcome() == Event.Outcome.ACKNOWLEDGED;
          case Event.Release release -> release.outcome() == Event.Outcome.ACKNOWLEDGED;
          default -> true;
        });
  }
}
