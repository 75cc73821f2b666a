package io.tidemark.faulttests.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Checks the order of each session's records, and the numbers of named sessions. */
record SessionChecks(History history, Observations observed, Report report) {
  void checkAll() {
    Map<String, List<Event.Append>> appendsBySession = history.groupEvents(Event.Append.class, Event.Append::session);
    for (List<Event.Append> appends : appendsBySession.values()) {
      appends.sort(Comparator.comparingLong(Event.Append::sequence));
      checkOrder(appends);
    }
    history.groupEvents(Event.SessionOpen.class, Event.SessionOpen::name).forEach((name, holders) -> {
      if (!name.isEmpty()) {
        checkNumbers(holders, appendsBySession);
      }
    });
  }

  private void checkOrder(List<Event.Append> appends) {
    for (int index = 1; index < appends.size(); index++) {
      long previousOffset = observed.findOffset(appends.get(index - 1));
      long offset = observed.findOffset(appends.get(index));
      report.require(offset < 0 || previousOffset >= 0 && previousOffset < offset, Promise.SESSION_ORDER,
          "%s was read at offset %d, and its predecessor at offset %d (-1: never)", appends.get(index), offset,
          previousOffset);
    }
  }

  /** One worker opens the holders of a name, each after the previous open has returned. */
  private void checkNumbers(List<Event.SessionOpen> holders, Map<String, List<Event.Append>> appendsBySession) {
    long lastNumber = -1;
    long lastOffset = -1;
    for (Event.SessionOpen holder : holders) {
      report.require(holder.lastNumber() == lastNumber, Promise.SESSION_FENCING,
          "%s, but the last number that earlier holders stored is %d", holder, lastNumber);
      for (Event.Append append : appendsBySession.getOrDefault(holder.session(), List.of())) {
        long offset = observed.findOffset(append);
        if (offset >= 0) {
          report.require(append.number() > lastNumber, Promise.AT_MOST_ONCE,
              "%s was stored although number %d was stored before", append, lastNumber);
          report.require(offset > lastOffset, Promise.SESSION_ORDER,
              "%s was stored at offset %d, before an earlier record at offset %d", append, offset, lastOffset);
          lastNumber = append.number();
          lastOffset = offset;
        }
      }
    }
  }
}
