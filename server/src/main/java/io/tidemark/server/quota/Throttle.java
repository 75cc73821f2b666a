package io.tidemark.server.quota;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.transport.Connection;
import java.time.Duration;
import java.util.function.Consumer;

/** Lets one transfer at a time wait for a {@link TokenBucket}. Used on its connection's loop. */
final class Throttle {
  /** A wait follows a change of the quota within this time, and repeats its notice as often. */
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final TokenBucket bucket;
  private final Connection connection;
  private final String limitName;
  private final Consumer<Failure> sendNotice;
  private final Runnable onPassed;
  private long noticeNanos;
  private long chargedBytes;
  private boolean waiting;
  private boolean closed;

  /** {@code onPassed} runs at the end of each wait. */
  Throttle(TokenBucket bucket, Connection connection, String limitName, Consumer<Failure> sendNotice,
      Runnable onPassed) {
    this.bucket = bucket;
    this.connection = connection;
    this.limitName = limitName;
    this.sendNotice = sendNotice;
    this.onPassed = onPassed;
    noticeNanos = connection.getEventLoop().getNanoTime() - CHECK_INTERVAL_NANOS;
  }

  boolean isWaiting() {
    return waiting;
  }

  /** Charges a transfer, and returns whether it may start now. Otherwise a wait begins. */
  boolean tryPass(long sizeBytes) {
    if (!bucket.isLimited()) {
      return true;
    }
    chargedBytes = sizeBytes;
    return checkTicket(bucket.chargeBytes(sizeBytes));
  }

  /** Gives up the waiting transfer, if any. */
  void close() {
    if (waiting && !closed) {
      bucket.refundBytes(chargedBytes);
    }
    closed = true;
  }

  Failure createNotice() {
    return Failure.of(ErrorCode.OVERLOADED,
        "the user exceeds its quota of " + limitName + "=" + bucket.getRate() + "; see 'tidemark quota list'");
  }

  private boolean checkTicket(long ticket) {
    long remainingNanos = bucket.computeDelayNanos(ticket);
    waiting = remainingNanos > 0;
    if (!waiting) {
      return true;
    }
    long nowNanos = connection.getEventLoop().getNanoTime();
    if (nowNanos - noticeNanos >= CHECK_INTERVAL_NANOS) {
      noticeNanos = nowNanos;
      sendNotice.accept(createNotice());
    }
    long delayNanos = Math.min(remainingNanos, noticeNanos + CHECK_INTERVAL_NANOS - nowNanos);
    connection.getEventLoop().schedule(delayNanos, () -> connection.dispatch(() -> {
      bucket.countThrottledTime(delayNanos);
      if (!closed && checkTicket(ticket)) {
        onPassed.run();
      }
    }));
    return false;
  }
}
