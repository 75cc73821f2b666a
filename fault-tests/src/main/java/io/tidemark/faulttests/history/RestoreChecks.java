package io.tidemark.faulttests.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the offsets of all histories of a restored log. The other checks see only the one that remains. */
record RestoreChecks(History history, Report report) {
  void checkAll() {
    List<Event.Restore> restores = history.listEvents(Event.Restore.class);
    if (restores.isEmpty()) {
      return;
    }
    Map<Long, Long> digestsByOffset = new HashMap<>();
    history.streamEvents(Event.Append.class).filter(append -> append.outcome() == Event.Outcome.ACKNOWLEDGED)
        .forEach(append -> checkRecord(digestsByOffset, restores, append, append.offset(), append.digest()));
    for (Event.Read read : history.listEvents(Event.Read.class)) {
      for (int index = 0; index < read.digests().length; index++) {
        checkRecord(digestsByOffset, restores, read, read.firstOffset() + index, read.digests()[index]);
      }
    }
    for (Event.ReaderOpen open : history.listEvents(Event.ReaderOpen.class)) {
      restores.stream().filter(restore -> precedes(restore, open))
          .forEach(restore -> report.require(
              open.startOffset() <= restore.fromOffset() || open.startOffset() >= restore.toOffset(),
              Promise.UNIQUE_OFFSETS, "%s starts inside the range of %s", open, restore));
    }
  }

  private void checkRecord(Map<Long, Long> digestsByOffset, List<Event.Restore> restores, Event event, long offset,
      long digest) {
    long firstDigest = digestsByOffset.computeIfAbsent(offset, _ -> digest);
    report.require(firstDigest == digest, Promise.UNIQUE_OFFSETS, "offset %d has the digests %d and %d", offset,
        firstDigest, digest);
    for (Event.Restore restore : restores) {
      report.require(precedes(restore, event) ? offset < restore.fromOffset() || offset >= restore.toOffset()
          : offset < restore.toOffset(), Promise.UNIQUE_OFFSETS, "offset %d in %s is on the wrong side of %s", offset,
          event.time(), restore);
    }
  }

  private static boolean precedes(Event.Restore restore, Event event) {
    return restore.time().end() <= event.time().start();
  }
}
