package io.tidemark.kafka.data;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.model.FetchRange;
import io.tidemark.server.runtime.FetchRanges;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Records the fetches of one connection in the node's {@link FetchRanges}. Used on the connection's loop. */
final class FetchRangeRecorder {
  /** Beyond this count, the oldest range is no longer extended. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  private final FetchRanges ranges;
  private final Caller caller;
  private final SequencedMap<Long, FetchRanges.Entry> entriesByLogId = new LinkedHashMap<>();

  FetchRangeRecorder(FetchRanges ranges, Caller caller) {
    this.ranges = ranges;
    this.caller = caller;
  }

  /** Returns whether this connection is new to the log, and its client has stopped at {@code offset} before. */
  boolean continuesOtherConnection(Request request, long logId, long offset) {
    return !entriesByLogId.containsKey(logId)
        && ranges.listRanges(logId, caller.computeClientHash(request.getClientId()))
            .stream().anyMatch(range -> range.isContinuedAt(offset));
  }

  void recordFetch(Request request, long logId, long fetchOffset, long nextOffset) {
    FetchRanges.Entry entry = entriesByLogId.get(logId);
    if (entry != null) {
      FetchRange range = entry.getRange();
      if (fetchOffset <= Math.max(range.lastFetchOffset(), range.nextOffset())) {
        entry.setRange(new FetchRange(Math.min(range.firstOffset(), fetchOffset), fetchOffset, nextOffset));
        return;
      }
    }
    entriesByLogId.putLast(logId, ranges.addRange(logId, caller.computeClientHash(request.getClientId()),
        new FetchRange(fetchOffset, fetchOffset, nextOffset)));
    if (entriesByLogId.size() > MAX_ENTRY_COUNT) {
      entriesByLogId.pollFirstEntry();
    }
  }
}
