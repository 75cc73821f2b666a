package io.tidemark.server.runtime;

import io.tidemark.core.consensus.KeyMemory;
import io.tidemark.core.consensus.ReplicationMemory;
import io.tidemark.core.consensus.StateBudget;
import java.util.concurrent.atomic.AtomicLong;

/** Thread-safe, because the replicas of a node run on several event loops. */
final class AtomicReplicationMemory implements ReplicationMemory {
  private final long limitBytes;
  private final StateBudget stateBudget;
  private final AtomicLong cachedBytes = new AtomicLong();
  private final AtomicLong unflushedBytes = new AtomicLong();
  private final KeyMemory keyMemory;

  AtomicReplicationMemory(long limitBytes, long keyTableLimitBytes, long stateLimitBytes) {
    stateBudget = new AtomicStateBudget(stateLimitBytes);
    this.limitBytes = limitBytes;
    keyMemory = new KeyMemory(keyTableLimitBytes);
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

  @Override
  public StateBudget getStateBudget() {
    return stateBudget;
  }

  @Override
  public KeyMemory getKeyMemory() {
    return keyMemory;
  }
}
