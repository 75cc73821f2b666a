package io.tidemark.server.retention;

import java.util.concurrent.TimeUnit;

/** Limits the rate at which one replica receives and sends snapshot bytes, so that appends keep disk and network. */
final class TransferPacer {
  /** journal/17-snapshot-transfer.md has the effect of this rate on appends. */
  private static final long BUSY_BYTES_PER_SECOND = 32 << 20;
  private static final long IDLE_BYTES_PER_SECOND = 256 << 20;
  /** A log that grows more slowly than this is receiving control entries only. */
  private static final long BUSY_APPEND_BYTES_PER_SECOND = 4 << 10;
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ReplicaAccess replica;
  private final AppendRateMeter appendRate;
  private long nextStartNanos;

  TransferPacer(ReplicaAccess replica, AppendRateMeter appendRate) {
    this.replica = replica;
    this.appendRate = appendRate;
    nextStartNanos = replica.getNanoTime();
  }

  /** Returns whether so many transfers wait that a new one should go to another replica. */
  boolean isSaturated() {
    return nextStartNanos - replica.getNanoTime() > MAX_DELAY_NANOS;
  }

  /** Runs {@code task} when the rate allows {@code byteCount} more bytes. */
  void scheduleTransfer(int byteCount, Runnable task) {
    long now = replica.getNanoTime();
    long delayNanos = Math.max(0, nextStartNanos - now);
    boolean isBusy = appendRate.getBytesPerSecond() >= BUSY_APPEND_BYTES_PER_SECOND;
    nextStartNanos = now + delayNanos
        + TimeUnit.SECONDS.toNanos(byteCount) / (isBusy ? BUSY_BYTES_PER_SECOND : IDLE_BYTES_PER_SECOND);
    replica.scheduleTask(delayNanos, task);
  }
}
