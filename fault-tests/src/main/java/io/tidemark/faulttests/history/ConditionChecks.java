package io.tidemark.faulttests.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks conditional appends, and the filtered reads of their keys. */
final class ConditionChecks {
  private final History history;
  private final Observations observed;
  private final Report report;
  private final Map<Long, Event.Append> appendsByDigest = new HashMap<>();

  ConditionChecks(History history, Observations observed, Report report) {
    this.history = history;
    this.observed = observed;
    this.report = report;
    history.streamEvents(Event.Append.class).forEach(append -> appendsByDigest.put(append.digest(), append));
  }

  void checkAll() {
    var appendsByKey = history.groupEvents(Event.ConditionalAppend.class, Event.ConditionalAppend::key);
    appendsByKey.values().forEach(appends -> appends.forEach(append -> checkAppend(append, appends)));
    history.streamEvents(Event.FilteredRead.class)
        .forEach(read -> checkRead(read, appendsByKey.getOrDefault(read.key(), List.of())));
    report.addStatistic("conditional appends stored",
        history.streamEvents(Event.ConditionalAppend.class).filter(append -> findOffset(append) >= 0).count(), 0);
    report.addStatistic("conditions failed",
        history.streamEvents(Event.ConditionalAppend.class).filter(Event.ConditionalAppend::conditionFailed).count(),
        0);
    report.addStatistic("filtered reads", history.streamEvents(Event.FilteredRead.class).count(), 0);
  }

  private void checkAppend(Event.ConditionalAppend append, List<Event.ConditionalAppend> appendsOfKey) {
    long offset = findOffset(append);
    report.require(
        appendsOfKey.stream().mapToLong(this::findOffset)
            .noneMatch(other -> other >= append.keyOffset() && other < offset),
        Promise.CONDITIONS_HOLD, "%s is stored at offset %d, after a record with its key", append, offset);
    report.require(
        !append.conditionFailed()
            || appendsOfKey.stream().anyMatch(other -> findOffset(other) >= append.keyOffset() || isUndecided(other)),
        Promise.CONDITIONS_HOLD, "%s was refused without a conflicting record", append);
    for (int index = 0; index < append.digests().size(); index++) {
      long digest = append.digests().get(index);
      report.require(offset < 0 || observed.digestsByOffset.getOrDefault(offset + index, digest) == digest,
          Promise.CONDITIONS_HOLD, "record %d of %s is not at offset %d", index, append, offset + index);
    }
  }

  private void checkRead(Event.FilteredRead read, List<Event.ConditionalAppend> appendsOfKey) {
    List<Long> expected = appendsOfKey.stream()
        .filter(append -> findOffset(append) >= read.firstOffset() && findOffset(append) < read.endOffset())
        .sorted(Comparator.comparingLong(this::findOffset)).map(append -> append.digests().getFirst()).toList();
    List<Long> actual = new ArrayList<>(read.digests());
    appendsOfKey.stream().filter(this::isUndecided).forEach(append -> actual.remove(append.digests().getFirst()));
    report.require(actual.equals(expected), Promise.FILTERS_ARE_EXACT, "%s, expected %s", read, expected);
  }

  /** Returns the offset at which the first record was acknowledged or read, or -1. */
  private long findOffset(Event.ConditionalAppend append) {
    Event.Append first = getFirstRecord(append);
    return Math.max(first.offset(), observed.findOffset(first));
  }

  private boolean isUndecided(Event.ConditionalAppend append) {
    return findOffset(append) < 0 && getFirstRecord(append).outcome() == Event.Outcome.UNKNOWN;
  }

  private Event.Append getFirstRecord(Event.ConditionalAppend append) {
    return Objects.requireNonNull(appendsByDigest.get(append.digests().getFirst()));
  }
}
