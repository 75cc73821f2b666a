package io.tidemark.client.internal;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Randomized retry delays: 10 to 25 ms for the length of an election or two, then growing to 100 to 250 ms. */
final class Backoff {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int RETRIES_PER_STEP = 60;
  private static final int MAX_FACTOR = 10;

  private final RandomGenerator random;
  private int retryCount;

  Backoff(RandomGenerator random) {
    this.random = random;
  }

  long nextDelayNanos() {
    int factor = 1 + 3 * (retryCount / RETRIES_PER_STEP);
    if (factor < MAX_FACTOR) {
      retryCount++;
    }
    return factor * random.nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
  }

  void reset() {
    retryCount = 0;
  }
}
