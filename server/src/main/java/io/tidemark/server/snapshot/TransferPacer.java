package io.tidemark.server.snapshot;

import io.tidemark.server.service.AppendRateMeter;
import io.tidemark.server.service.ReplicaAccess;
import java.util.concurrent.TimeUnit;

/** Limits the rate at which one replica receives and sends snapshot bytes, so that appends keep disk and network. */
public final class TransferPacer {
  /** journal/decisions/17-snapshot-transfer.md has the effect of this rate on appends. */
  private static final long BUSY_BYTES_PER_SECOND = 32 << 20;
  private static final long IDLE_BYTES_PER_SECOND = 256 << 20;
  /** A log that grows more slowly than this is receiving control entries only. */
  private static final long BUSY_APPEND_BYTES_PER_SECOND = 4 << 10;
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ReplicaAccess replica;
  private final AppendRateMeter appendRate;
  private long nextStartNanos;
  private long nextRepairStartNanos;

  public TransferPacer(ReplicaAccess replica, AppendRateMeter appendRate) {
    this.replica = replica;
    this.appendRate = appendRate;
    nextStartNanos = replica.getNanoTime();
    nextRepairStartNanos = nextStartNanos;
  }

  /** Returns whether so many transfers wait that a new one should go to another replica. */
  boolean isSaturated() {
    return nextStartNanos - replica.getNanoTime() > MAX_DELAY_NANOS;
  }

  /** Runs {@code task} when the rate allows {@code byteCount} more bytes. */
  void scheduleTransfer(int byteCount, Runnable task) {
    long now = replica.getNanoTime();
    long delayNanos = Math.max(0, nextStartNanos - now);
    nextStartNanos = now + delayNanos + computeTransferNanos(byteCount);
    replica.scheduleTask(delayNanos, task);
  }

  /** Like {@link #scheduleTransfer} for a peer's copy, which waits only for other peers and delays the clients. */
  void scheduleRepair(int byteCount, Runnable task) {
    long now = replica.getNanoTime();
    long delayNanos = Math.max(0, nextRepairStartNanos - now);
    nextRepairStartNanos = now + delayNanos + computeTransferNanos(byteCount);
    nextStartNanos = now + Math.max(0, nextStartNanos - now) + computeTransferNanos(byteCount);
    replica.scheduleTask(delayNanos, task);
  }

  private long computeTransferNanos(int byteCount) {
    boolean isBusy = appendRate.getBytesPerSecond() >= BUSY_APPEND_BYTES_PER_SECOND;
    return TimeUnit.SECONDS.toNanos(byteCount) / (isBusy ? BUSY_BYTES_PER_SECOND : IDLE_BYTES_PER_SECOND);
  }
}
