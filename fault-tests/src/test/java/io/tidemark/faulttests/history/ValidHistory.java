package io.tidemark.faulttests.history;

import io.tidemark.faulttests.history.Event.Interval;
import io.tidemark.faulttests.history.Event.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A history that keeps every promise, for tests to change. Offset N holds the digest {@code getDigest(N)}. Offsets
 * [0, 100) are from an anonymous session and 100 is from a named one. The floor moves to 40 at time 700.
 */
final class ValidHistory {
  static final Event.Snapshot SNAPSHOT = new Event.Snapshot(7, "ledger", 60, "aa");
  static final long END_OFFSET = 101;

  final List<Event> events = new ArrayList<>();

  ValidHistory() {
    add(new Event.Begin(createTime(0), Event.FORMAT_VERSION, 0, "log", List.of(1, 2), "ledger"),
        new Event.Register(createTime(10), "auditor", 0, false), new Event.SessionOpen(createTime(20), "a", "", -1),
        new Event.SessionOpen(createTime(20), "n1", "outbox", -1));
    LongStream.range(0, 100).forEach(offset -> add(
        new Event.Append(createTime(100), "a", offset, -1, getDigest(offset), Outcome.ACKNOWLEDGED, offset)));
    add(new Event.Append(createTime(200), "n1", 0, 5, getDigest(100), Outcome.UNKNOWN, -1),
        new Event.Append(createTime(200), "n1", 1, 6, 1, Outcome.UNKNOWN, -1),
        new Event.Append(createTime(210), "n1", 2, 7, 2, Outcome.REFUSED, -1),
        new Event.Fault(new Interval(190, 250), "kill three", true),
        new Event.SessionOpen(createTime(300), "n2", "outbox", 5),
        new Event.ConsumerOpen(createTime(300), "auditor", 1, 0));
    addReader(400, "first", 0, END_OFFSET);
    add(new Event.Checkpoint(createTime(500), "auditor", 1, 50, Outcome.ACKNOWLEDGED),
        new Event.SnapshotPublish(createTime(600), SNAPSHOT, Outcome.ACKNOWLEDGED), new Event.Trim(createTime(700), 40),
        new Event.Offsets(createTime(800), 40, END_OFFSET), new Event.BelowFloor(createTime(800), 39, 40, SNAPSHOT),
        new Event.SnapshotList(createTime(800), List.of(SNAPSHOT)),
        new Event.SnapshotFetch(createTime(800), SNAPSHOT, true, "aa"),
        new Event.ConsumerOpen(createTime(800), "auditor", 2, 50),
        createDecision(1, Event.Decision.FLOOR_ADVANCE, "log", 0, 40));
    addReader(2000, "last", 40, END_OFFSET);
    add(new Event.FinalRead(createTime(2100), 1, END_OFFSET), new Event.FinalRead(createTime(2100), 2, END_OFFSET),
        new Event.End(createTime(2200)));
  }

  static Interval createTime(long start) {
    return new Interval(start, start + 5);
  }

  static long getDigest(long offset) {
    return 1000 + offset;
  }

  static Event.Decision createDecision(long id, String type, String subject, long previousFloor, long floor) {
    return new Event.Decision(createTime(1900), id, type, subject, previousFloor, floor, id == 1 ? "" : "h" + (id - 1),
        "h" + id);
  }

  ValidHistory add(Event... added) {
    events.addAll(List.of(added));
    return this;
  }

  ValidHistory remove(Class<? extends Event> type) {
    events.removeIf(type::isInstance);
    return this;
  }

  ValidHistory addReader(long start, String reader, long fromOffset, long toOffset) {
    return addRead(start, reader, fromOffset,
        LongStream.range(fromOffset, toOffset).map(ValidHistory::getDigest).toArray());
  }

  ValidHistory addRead(long start, String reader, long firstOffset, long... digests) {
    return add(new Event.ReaderOpen(createTime(start), reader, 1, true, firstOffset, firstOffset, 0),
        new Event.Read(createTime(start + 10), reader, firstOffset, digests));
  }

  /** Adds a record that is read at {@code offset} after everything else. */
  ValidHistory addStoredRecord(String session, long sequence, long number, long offset) {
    return add(new Event.Append(createTime(2150), session, sequence, number, getDigest(offset), Outcome.UNKNOWN, -1))
        .addReader(2160, "late-" + offset, offset, offset + 1);
  }

  /** Adds a second cut, with its decision. */
  ValidHistory addCut(long decisionId, long floorOffset) {
    return add(new Event.Trim(createTime(1500), floorOffset),
        createDecision(decisionId, Event.Decision.FLOOR_ADVANCE, "log", 40, floorOffset));
  }

  Report check() {
    return HistoryChecker.checkHistory(new History(events));
  }
}
