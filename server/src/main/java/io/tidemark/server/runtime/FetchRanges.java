package io.tidemark.server.runtime;

import io.tidemark.protocol.model.FetchRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * What the Kafka clients of this process have fetched, on open and closed connections. A restore ends the process, so
 * no range belongs to a discarded history. Thread-safe.
 */
public final class FetchRanges {
  /** Beyond this count, the oldest entry is dropped. */
  private static final int MAX_ENTRY_COUNT = 32_768;
  private static final int MAX_LISTED_COUNT = 1024;

  /** A range that its connection extends. */
  public static final class Entry {
    private final long logId;
    private final long clientHash;
    private volatile FetchRange range;

    private Entry(long logId, long clientHash, FetchRange range) {
      this.logId = logId;
      this.clientHash = clientHash;
      this.range = range;
    }

    public FetchRange getRange() {
      return range;
    }

    public void setRange(FetchRange range) {
      this.range = range;
    }
  }

  private final Deque<Entry> entries = new ArrayDeque<>();

  public synchronized Entry addRange(long logId, long clientHash, FetchRange range) {
    Entry entry = new Entry(logId, clientHash, range);
    entries.addFirst(entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeLast();
    }
    return entry;
  }

  public synchronized List<FetchRange> listRanges(long logId, long clientHash) {
    return entries.stream().filter(entry -> entry.logId == logId && entry.clientHash == clientHash)
        .map(Entry::getRange).distinct().limit(MAX_LISTED_COUNT).toList();
  }
}
