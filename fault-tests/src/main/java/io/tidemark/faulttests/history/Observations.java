package io.tidemark.faulttests.history;

import java.util.HashMap;
import java.util.Map;

/**
 * What the clients learned about the log. An observation is dated by the end of its request: neither the end of the log
 * nor the floor may decrease, so from then on it is a lower bound.
 */
final class Observations {
  /** The first digest that a reader received at each offset. */
  final Map<Long, Long> digestsByOffset = new HashMap<>();
  /** The first offset at which a reader received each digest. */
  final Map<Long, Long> offsetsByDigest = new HashMap<>();
  final Timeline endOffsets = new Timeline();
  final Timeline floorOffsets = new Timeline();
  /** The offset that the first record must have. */
  final long firstOffset;

  Observations(History history) {
    firstOffset =
        history.streamEvents(Event.Recreation.class).mapToLong(Event.Recreation::deletedEndOffset).max().orElse(0);
    for (Event.Read read : history.listEvents(Event.Read.class)) {
      for (int index = 0; index < read.digests().length; index++) {
        digestsByOffset.putIfAbsent(read.firstOffset() + index, read.digests()[index]);
        offsetsByDigest.putIfAbsent(read.digests()[index], read.firstOffset() + index);
      }
      endOffsets.addValue(read.time().end(), read.getEndOffset());
    }
    history.streamEvents(Event.Append.class).filter(append -> append.outcome() == Event.Outcome.ACKNOWLEDGED)
        .forEach(append -> endOffsets.addValue(append.time().end(), append.offset() + 1));
    history.streamEvents(Event.ReaderOpen.class)
        .forEach(open -> endOffsets.addValue(open.time().end(), open.endOffset()));
    for (Event.Offsets offsets : history.listEvents(Event.Offsets.class)) {
      endOffsets.addValue(offsets.time().end(), offsets.endOffset());
      floorOffsets.addValue(offsets.time().end(), offsets.floorOffset());
    }
    history.streamEvents(Event.Trim.class)
        .forEach(trim -> floorOffsets.addValue(trim.time().end(), trim.floorOffset()));
    history.streamEvents(Event.BelowFloor.class)
        .forEach(error -> floorOffsets.addValue(error.time().end(), error.floorOffset()));
    history.streamEvents(Event.Decision.class)
        .forEach(decision -> floorOffsets.addValue(decision.time().end(), decision.floorOffset()));
  }

  /** Returns the offset at which a reader received the record, or -1. */
  long findOffset(Event.Append append) {
    return offsetsByDigest.getOrDefault(append.digest(), -1L);
  }
}
