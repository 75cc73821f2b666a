package io.tidemark.faulttests.history;

import java.util.HashMap;
import java.util.Map;

/** Checks that snapshots cover every cut, and that the snapshots which errors name can be used. */
final class SnapshotChecks {
  private final History history;
  private final Observations observed;
  private final Report report;
  /** The hashes of the publications that may have committed, whose contents all differ. */
  private final Map<String, Event.Snapshot> publishedByHash = new HashMap<>();
  /** By kind, the offsets of those publications, dated by their start. */
  private final Map<String, Timeline> possibleOffsets = new HashMap<>();
  /** By kind, the offsets of acknowledged publications, dated by their end. */
  private final Map<String, Timeline> certainOffsets = new HashMap<>();

  SnapshotChecks(History history, Observations observed, Report report) {
    this.history = history;
    this.observed = observed;
    this.report = report;
    for (Event.SnapshotPublish publish : history.listEvents(Event.SnapshotPublish.class)) {
      Event.Snapshot snapshot = publish.snapshot();
      if (publish.outcome() != Event.Outcome.REFUSED) {
        publishedByHash.put(snapshot.sha256(), snapshot);
        getTimeline(possibleOffsets, snapshot.kind()).addValue(publish.time().start(), snapshot.offset());
      }
      if (publish.outcome() == Event.Outcome.ACKNOWLEDGED) {
        getTimeline(certainOffsets, snapshot.kind()).addValue(publish.time().end(), snapshot.offset());
      }
    }
  }

  void checkAll() {
    history.streamEvents(Event.Begin.class).forEach(begin -> checkCuts(begin.snapshotKind()));
    checkBelowFloor();
    history.streamEvents(Event.SnapshotFetch.class).forEach(this::checkFetch);
    history.streamEvents(Event.SnapshotList.class).forEach(this::checkList);
  }

  private void checkCuts(String kind) {
    observed.floorOffsets.forEachIncrease((timeMicros, floorOffset) -> {
      long coveredOffset = getTimeline(possibleOffsets, kind).getMaximumBefore(timeMicros + 1);
      report.require(floorOffset <= Math.max(coveredOffset, observed.firstOffset), Promise.CUT_NEEDS_SNAPSHOT,
          "the floor was %d at time %d, when snapshots of kind %s covered at most %d", floorOffset, timeMicros, kind,
          coveredOffset);
    });
  }

  private void checkBelowFloor() {
    for (Event.BelowFloor error : history.listEvents(Event.BelowFloor.class)) {
      Event.Snapshot snapshot = error.snapshot();
      report.require(error.requestedOffset() < error.floorOffset() && snapshot != null
          && snapshot.offset() >= error.floorOffset() && isPublished(snapshot), Promise.BELOW_FLOOR_NAMES_SNAPSHOT,
          "%s, expected requestedOffset < floorOffset <= the offset of a published snapshot", error);
    }
    for (Event.ReaderOpen open : history.listEvents(Event.ReaderOpen.class)) {
      long floorOffset = observed.floorOffsets.getMaximumBefore(open.time().start());
      report.require(open.local() || open.startOffset() >= floorOffset, Promise.BELOW_FLOOR_NAMES_SNAPSHOT,
          "%s succeeded below the known floor %d", open, floorOffset);
    }
  }

  private void checkFetch(Event.SnapshotFetch fetch) {
    Event.Snapshot snapshot = fetch.snapshot();
    if (fetch.sha256().isEmpty()) {
      // The worker publishes increasing offsets, so only a snapshot with a higher offset replaces this one.
      boolean mayBeReplaced = possibleOffsets.values().stream()
          .anyMatch(offsets -> offsets.getMaximumBefore(fetch.time().end() + 1) > snapshot.offset());
      report.require(!fetch.pinned() && mayBeReplaced, Promise.SNAPSHOT_DURABILITY, "%s found no snapshot", fetch);
    } else {
      report.require(fetch.sha256().equals(snapshot.sha256()) && isPublished(snapshot), Promise.SNAPSHOT_DURABILITY,
          "%s returned bytes that were not published under that manifest", fetch);
    }
  }

  /** Only the floor removes the newest snapshot of a kind, and the floor never passes that of the required kind. */
  private void checkList(Event.SnapshotList list) {
    for (Event.Begin begin : history.listEvents(Event.Begin.class)) {
      long expectedOffset = getTimeline(certainOffsets, begin.snapshotKind()).getMaximumBefore(list.time().start());
      report.require(expectedOffset == 0 || list.snapshots().stream()
          .anyMatch(snapshot -> snapshot.kind().equals(begin.snapshotKind()) && snapshot.offset() >= expectedOffset),
          Promise.SNAPSHOT_DURABILITY, "%s lacks the acknowledged snapshot at offset %d", list, expectedOffset);
    }
    list.snapshots().forEach(snapshot -> report.require(isPublished(snapshot), Promise.SNAPSHOT_DURABILITY,
        "%s is listed, but its publication was refused or never attempted", snapshot));
  }

  private boolean isPublished(Event.Snapshot snapshot) {
    Event.Snapshot published = publishedByHash.get(snapshot.sha256());
    return published != null && published.offset() == snapshot.offset() && published.kind().equals(snapshot.kind())
        && (published.id() < 0 || published.id() == snapshot.id());
  }

  private static Timeline getTimeline(Map<String, Timeline> timelines, String kind) {
    return timelines.computeIfAbsent(kind, _ -> new Timeline());
  }
}
