package io.tidemark.server.runtime;

import io.tidemark.core.consensus.ReplicationMemory;
import java.util.concurrent.atomic.AtomicLong;

/** Thread-safe, because the replicas of a node run on several event loops. */
final class AtomicReplicationMemory implements ReplicationMemory {
  private final long limitBytes;
  private final AtomicLong cachedBytes = new AtomicLong();
  private final AtomicLong unflushedBytes = new AtomicLong();

  AtomicReplicationMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  @Override
  public long getLimitBytes() {
    return limitBytes;
  }

  @Override
  public long getCachedBytes() {
    return cachedBytes.get();
  }

  @Override
  public long getUnflushedBytes() {
    return unflushedBytes.get();
  }

  @Override
  public void addBytes(long cachedDeltaBytes, long unflushedDeltaBytes) {
    cachedBytes.addAndGet(cachedDeltaBytes);
    unflushedBytes.addAndGet(unflushedDeltaBytes);
  }
}
