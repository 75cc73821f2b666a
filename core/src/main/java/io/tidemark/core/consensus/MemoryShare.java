package io.tidemark.core.consensus;

/** One replica's part of the node's {@link ReplicationMemory}. Used on its event loop. */
final class MemoryShare {
  private final ReplicationMemory memory;
  private long ownCachedBytes;
  private long ownUnflushedBytes;

  MemoryShare(ReplicationMemory memory) {
    this.memory = memory;
  }

  void recordUsage(long newCachedBytes, long newUnflushedBytes) {
    if (newCachedBytes != ownCachedBytes || newUnflushedBytes != ownUnflushedBytes) {
      memory.addBytes(newCachedBytes - ownCachedBytes, newUnflushedBytes - ownUnflushedBytes);
      ownCachedBytes = newCachedBytes;
      ownUnflushedBytes = newUnflushedBytes;
    }
  }

  /** Returns the most that this replica's cache may keep. */
  long getFreeCacheBytes() {
    return memory.getLimitBytes() - (memory.getCachedBytes() - ownCachedBytes);
  }

  /**
   * Returns whether this replica must wait for its flush. One that has none in progress goes on, so busy logs do not
   * stop a quiet one, and a leader finds out that its disk hangs.
   */
  boolean mustAwaitFlush() {
    return ownUnflushedBytes > 0 && memory.getUnflushedBytes() >= memory.getLimitBytes();
  }

  /** Returns whether a follower must drop records, which its leader sends again. */
  boolean mustDropRecords() {
    return mustAwaitFlush() || memory.getUnflushedBytes() - memory.getLimitBytes() >= memory.getLimitBytes() / 2;
  }
}
