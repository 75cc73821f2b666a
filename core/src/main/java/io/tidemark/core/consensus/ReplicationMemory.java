package io.tidemark.core.consensus;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the entries that all replicas of a node hold in memory. Thread-safe. */
public final class ReplicationMemory {
  private final long limitBytes;
  private final AtomicLong cachedBytes = new AtomicLong();
  private final AtomicLong unflushedBytes = new AtomicLong();

  /** {@code limitBytes} applies to the cached entries, and to those of them that are not flushed. */
  public ReplicationMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getCachedBytes() {
    return cachedBytes.get();
  }

  /** One replica's part of the totals. Used on its event loop. */
  final class Share {
    private long ownCachedBytes;
    private long ownUnflushedBytes;

    void recordUsage(long newCachedBytes, long newUnflushedBytes) {
      if (newCachedBytes != ownCachedBytes || newUnflushedBytes != ownUnflushedBytes) {
        cachedBytes.addAndGet(newCachedBytes - ownCachedBytes);
        unflushedBytes.addAndGet(newUnflushedBytes - ownUnflushedBytes);
        ownCachedBytes = newCachedBytes;
        ownUnflushedBytes = newUnflushedBytes;
      }
    }

    /** Returns the most that this replica's cache may keep. */
    long getCacheRoomBytes() {
      return limitBytes - (cachedBytes.get() - ownCachedBytes);
    }

    /**
     * Returns whether this replica must wait for its flush. One that has none in progress goes on, so busy logs do not
     * stop a quiet one, and a leader finds out that its disk hangs.
     */
    boolean mustAwaitFlush() {
      return ownUnflushedBytes > 0 && unflushedBytes.get() >= limitBytes;
    }

    /** Returns whether a follower must drop records, which its leader sends again. */
    boolean mustDropRecords() {
      return mustAwaitFlush() || unflushedBytes.get() - limitBytes >= limitBytes / 2;
    }
  }
}
