package io.tidemark.server.runtime;

import io.tidemark.core.space.SpaceDivision;
import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The space that the replicas of a node take together. Budgets keep it within the capacity only while every replica is
 * current: one that is behind still holds what its log has since freed for another. Thread-safe.
 */
public final class NodeSpace {
  /** A delayed replica asks again with every heartbeat of its leader, which is more often than this. */
  private static final long DELAY_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  private volatile long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong discardedBytes = new AtomicLong();
  private volatile OptionalLong lastDelayNanos = OptionalLong.empty();

  /** One replica's part across its runs, and what it has learned that it may delete. Used on its event loop. */
  public final class Account {
    private long ownBytes;
    private long ownDiscardedBytes;
    private Removals removals = new Removals();

    public void setUsedBytes(long sizeBytes) {
      if (sizeBytes != ownBytes) {
        usedBytes.addAndGet(sizeBytes - ownBytes);
        ownBytes = sizeBytes;
      }
    }

    /** Returns whether the node would exceed its capacity if this replica took {@code sizeBytes}. */
    public boolean exceedsCapacity(long sizeBytes) {
      return usedBytes.get() - ownBytes + sizeBytes > getLimitBytes();
    }

    /** Returns whether the node is within its capacity if this replica keeps {@code sizeBytes} of its old files. */
    public boolean keepDiscardedBytes(long sizeBytes) {
      long totalBytes = discardedBytes.addAndGet(sizeBytes - ownDiscardedBytes);
      ownDiscardedBytes = sizeBytes;
      return usedBytes.get() + totalBytes <= getLimitBytes();
    }

    public void recordDelay(long nowNanos) {
      lastDelayNanos = OptionalLong.of(nowNanos);
    }

    /** Returns whether any replica of the node is waiting for room. */
    public boolean isCatchUpDelayed(long nowNanos) {
      OptionalLong delayNanos = lastDelayNanos;
      return delayNanos.isPresent() && nowNanos - delayNanos.getAsLong() < DELAY_MEMORY_NANOS;
    }

    public Removals getRemovals() {
      return removals;
    }

    /** Replaces the object, so that a late answer to an earlier run has no effect. */
    public void resetRemovals() {
      removals = new Removals();
    }
  }

  /** What leaders have reported as removed. Offsets and snapshot ids are valid only within one history of a log. */
  public static final class Removals {
    private final Set<Long> removedSnapshotIds = new HashSet<>();
    private long floorOffset = -1;

    /** Returns the highest floor that a leader has reported, or -1. */
    public long getFloorOffset() {
      return floorOffset;
    }

    public void recordFloor(long offset) {
      floorOffset = Math.max(floorOffset, offset);
    }

    /** Returns the snapshots that a leader has reported as removed, as a modifiable set. */
    public Set<Long> getRemovedSnapshotIds() {
      return removedSnapshotIds;
    }
  }

  public NodeSpace(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns how much of the logs' part of the disk no replica takes. */
  public long getUnusedBytes() {
    return Math.max(0, getLimitBytes() - usedBytes.get());
  }

  /** Adds a replica whose files take {@code initialBytes}. It is removed by setting its use to 0. */
  public Account openAccount(long initialBytes) {
    Account account = new Account();
    account.setUsedBytes(initialBytes);
    return account;
  }

  private long getLimitBytes() {
    return SpaceDivision.computeUsableBytes(capacityBytes) + SpaceDivision.LOG_OVERHEAD_BYTES;
  }
}
