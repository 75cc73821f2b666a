package io.tidemark.client.internal;

import io.tidemark.client.AppendException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Blocks an appending thread while its session's buffer is full. */
public final class BufferWait {
  private BufferWait() {}

  /**
   * Waits on {@code monitor}, which the caller holds, while {@code isFull}.
   *
   * @throws AppendException after {@code overloadTimeout}
   */
  public static void awaitCapacity(Object monitor, BooleanSupplier isFull, Duration overloadTimeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + overloadTimeout.toNanos();
    while (isFull.getAsBoolean()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new AppendException(ErrorCode.OVERLOADED, "the record was not accepted: the session's buffer stayed full"
            + " for overloadTimeout=" + Units.formatDuration(overloadTimeout) + ", because the log acknowledges its"
            + " records more slowly than they are appended. The session remains usable");
      }
      TimeUnit.NANOSECONDS.timedWait(monitor, remainingNanos);
    }
  }
}
