package io.tidemark.server.security;

import io.tidemark.protocol.message.Failure;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs refusals at a bounded rate, so that a client cannot fill the disk with log lines. Thread-safe. */
final class RefusalLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusalLog.class);
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop clock;
  private long count;
  private long lastLineNanos;

  RefusalLog(EventLoop clock) {
    this.clock = clock;
  }

  synchronized void recordRefusal(String source, Failure failure) {
    long now = clock.getNanoTime();
    if (++count == 1 || now - lastLineNanos >= INTERVAL_NANOS) {
      lastLineNanos = now;
      LOGGER.warn("refused a {} ({} refusals since the start): {}: {}", source, count, failure.code(),
          failure.message());
    }
  }

  synchronized long getCount() {
    return count;
  }
}
