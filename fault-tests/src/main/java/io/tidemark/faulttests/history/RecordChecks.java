package io.tidemark.faulttests.history;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Checks the content and the length of the log. */
record RecordChecks(History history, Observations observed, Report report) {
  void checkAll() {
    checkAppends();
    checkReads();
    checkReaderPositions();
    checkRealTimeOrder();
  }

  private void checkAppends() {
    for (Event.Append append : history.listEvents(Event.Append.class)) {
      long offset = observed.findOffset(append);
      report.require(append.outcome() != Event.Outcome.REFUSED || offset < 0, Promise.ABSENT_IS_ABSENT,
          "%s was read at offset %d", append, offset);
      if (append.outcome() == Event.Outcome.ACKNOWLEDGED) {
        Long digest = observed.digestsByOffset.get(append.offset());
        report.require(Objects.equals(digest, append.digest()), Promise.DURABILITY,
            "%s, but readers received digest %s at that offset", append, digest);
        report.require(append.offset() >= observed.endOffsets.getMaximumBefore(append.time().start()),
            Promise.REAL_TIME_ORDER, "%s reuses an offset that was seen before it was submitted", append);
      }
    }
  }

  private void checkReads() {
    Map<Long, Event.Append> appendsByDigest = new HashMap<>();
    history.streamEvents(Event.Append.class).forEach(append -> appendsByDigest.put(append.digest(), append));
    for (Event.Read read : history.listEvents(Event.Read.class)) {
      long offset = read.firstOffset();
      for (long digest : read.digests()) {
        Long firstDigest = observed.digestsByOffset.get(offset);
        report.require(Objects.equals(firstDigest, digest), Promise.AGREEMENT,
            "%s received digest %d at offset %d in %s; an earlier read received %d", read.reader(), digest, offset,
            read.time(), firstDigest);
        Long firstOffset = observed.offsetsByDigest.get(digest);
        report.require(Objects.equals(firstOffset, offset), Promise.AT_MOST_ONCE,
            "digest %d was read at offsets %d and %d", digest, firstOffset, offset);
        Event.Append append = appendsByDigest.get(digest);
        report.require(append != null && append.time().start() <= read.time().end(), Promise.AGREEMENT,
            "%s received digest %d at offset %d, which no client had submitted", read.reader(), digest, offset);
        offset++;
      }
    }
  }

  /** A protected consumer reads everything before it is cut, so an offset that nobody read does not exist. */
  private void checkReaderPositions() {
    Map<String, Long> nextOffsets = new HashMap<>();
    for (Event.ReaderOpen open : history.listEvents(Event.ReaderOpen.class)) {
      nextOffsets.put(open.reader(), open.startOffset());
      report.require(open.requestedOffset() < 0 || open.requestedOffset() == open.startOffset(), Promise.DENSE_OFFSETS,
          "%s does not start at the requested offset", open);
    }
    for (Event.Read read : history.listEvents(Event.Read.class)) {
      Long expectedOffset = nextOffsets.put(read.reader(), read.getEndOffset());
      report.require(expectedOffset != null && skipLostOffsets(expectedOffset) == read.firstOffset(),
          Promise.DENSE_OFFSETS,
          "%s received offset %d, expected %s", read.reader(), read.firstOffset(), expectedOffset);
    }
    long endOffset = observed.endOffsets.getMaximum();
    long reusedCount =
        observed.digestsByOffset.keySet().stream().filter(offset -> offset < observed.firstOffset).count();
    report.require(reusedCount == 0, Promise.DENSE_OFFSETS, "%d records reuse offsets of the deleted log, below %d",
        reusedCount, observed.firstOffset);
    long unreadCount = endOffset - observed.firstOffset - (observed.digestsByOffset.size() - reusedCount)
        - history.streamEvents(Event.Restore.class).mapToLong(restore -> restore.toOffset() - restore.fromOffset())
            .sum();
    report.require(unreadCount == 0, Promise.DENSE_OFFSETS, "no reader received %d of the offsets below %d",
        unreadCount, endOffset);
  }

  private long skipLostOffsets(long offset) {
    return history.streamEvents(Event.Restore.class).filter(restore -> restore.fromOffset() == offset)
        .mapToLong(restore -> skipLostOffsets(restore.toOffset())).findAny().orElse(offset);
  }

  private void checkRealTimeOrder() {
    history.streamEvents(Event.ReaderOpen.class).filter(open -> !open.local())
        .forEach(open -> requireAtLeast(open, open.endOffset(), observed.endOffsets, "end"));
    history.streamEvents(Event.FinalRead.class)
        .forEach(read -> requireAtLeast(read, read.endOffset(), observed.endOffsets, "end"));
    history.streamEvents(Event.Trim.class)
        .forEach(trim -> requireAtLeast(trim, trim.floorOffset(), observed.floorOffsets, "floor"));
    for (Event.Offsets offsets : history.listEvents(Event.Offsets.class)) {
      requireAtLeast(offsets, offsets.endOffset(), observed.endOffsets, "end");
      requireAtLeast(offsets, offsets.floorOffset(), observed.floorOffsets, "floor");
    }
  }

  private void requireAtLeast(Event event, long offset, Timeline timeline, String watermark) {
    long knownOffset = timeline.getMaximumBefore(event.time().start());
    report.require(offset >= knownOffset, Promise.REAL_TIME_ORDER, "%s, but the %s was known to be at least %d", event,
        watermark, knownOffset);
  }
}
