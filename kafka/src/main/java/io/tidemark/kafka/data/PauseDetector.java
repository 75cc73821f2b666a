package io.tidemark.kafka.data;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Detects a client that fetches again after a pause. If it was a member, its successor may have permitted a cut, and
 * the error of that fetch would end it before a heartbeat makes it join again. Used on the connection's loop.
 */
final class PauseDetector {
  /** The shortest session timeout that Kafka accepts by default. */
  static final Duration MIN_PAUSE = Duration.ofSeconds(6);
  /** A resumed member sends its heartbeat at once, but first looks for its coordinator. */
  static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  private final LongSupplier nanoClock;
  private OptionalLong lastResponseNanos = OptionalLong.empty();
  private long graceEndNanos;
  private boolean hasReconnected;

  PauseDetector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    graceEndNanos = nanoClock.getAsLong();
  }

  void recordRequest() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - lastResponseNanos.orElse(nowNanos) >= MIN_PAUSE.toNanos()) {
      graceEndNanos = nowNanos + GRACE_PERIOD.toNanos();
    }
  }

  /** kafka-clients replaces its connection if a pause exceeds its request timeout. Only the first call counts. */
  void recordReconnection() {
    if (!hasReconnected) {
      hasReconnected = true;
      graceEndNanos = nanoClock.getAsLong() + GRACE_PERIOD.toNanos();
    }
  }

  /** A pause after a response that withholds the error starts no grace period, or a slow reader would never get it. */
  void recordResponse(boolean withholdsError) {
    lastResponseNanos = withholdsError ? OptionalLong.empty() : OptionalLong.of(nanoClock.getAsLong());
  }

  boolean isInGracePeriod() {
    return graceEndNanos - nanoClock.getAsLong() > 0;
  }
}
