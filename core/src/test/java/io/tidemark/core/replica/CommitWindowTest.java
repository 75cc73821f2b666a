package io.tidemark.core.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An overloaded leader keeps its window full, on a path with a bandwidth and a latency. */
class CommitWindowTest {
  private static final int ENTRY_BYTES = 100_000;

  private final CommitWindow window = new CommitWindow();
  private final Deque<Long> commitTimesNanos = new ArrayDeque<>();
  private long nowNanos;
  private long pathFreeNanos;
  private long committedPosition;

  @ParameterizedTest
  @CsvSource({"20, 1", "20, 250", "10, 1000", "1000, 5"})
  void usesTheWholeBandwidth(long megabytesPerSecond, long latencyMillis) {
    measureBytesPerSecond(megabytesPerSecond, latencyMillis);

    assertThat(measureBytesPerSecond(megabytesPerSecond, latencyMillis))
        .isCloseTo(megabytesPerSecond * 1_000_000, withinPercentage(2));
  }

  @Test
  void shrinksToTheDelayLimitWhenTheBandwidthFalls() {
    measureBytesPerSecond(1000, 1);
    assertThat(window.getLimitBytes()).isEqualTo(CommitWindow.MAX_BYTES);

    measureBytesPerSecond(20, 1);

    assertThat(window.getLimitBytes()).isCloseTo(6_000_000, withinPercentage(10));
  }

  private long measureBytesPerSecond(long megabytesPerSecond, long latencyMillis) {
    int seconds = 10;
    long startPosition = committedPosition;
    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds);
    while (nowNanos < endNanos) {
      for (long bytes = (long) commitTimesNanos.size() * ENTRY_BYTES; bytes < window.getLimitBytes(); bytes +=
          ENTRY_BYTES) {
        window.addRound(committedPosition + bytes + ENTRY_BYTES, bytes, nowNanos);
        pathFreeNanos = Math.max(pathFreeNanos, nowNanos) + ENTRY_BYTES * 1000L / megabytesPerSecond;
        commitTimesNanos.add(pathFreeNanos + TimeUnit.MILLISECONDS.toNanos(latencyMillis));
      }
      nowNanos = commitTimesNanos.removeFirst();
      window.onEntryCommitted(committedPosition, committedPosition + ENTRY_BYTES, nowNanos);
      committedPosition += ENTRY_BYTES;
    }
    return (committedPosition - startPosition) / seconds;
  }
}
