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
  private static final int ENTRY_BYTES = 20_000;

  private final CommitWindow window = new CommitWindow();
  private final Deque<Long> commitTimesNanos = new ArrayDeque<>();
  private long nowNanos;
  private long pathFreeNanos;
  private long committedPosition;

  @ParameterizedTest
  @CsvSource({"20, 1", "20, 250", "10, 1000", "1000, 5", "150, 30", "150, 100"})
  void usesTheWholeBandwidth(long megabytesPerSecond, long latencyMillis) {
    measureBytesPerSecond(megabytesPerSecond, latencyMillis, 30);
    assertThat(measureBytesPerSecond(megabytesPerSecond, latencyMillis, 60))
        .isCloseTo(megabytesPerSecond * 1_000_000, withinPercentage(2));
  }

  @ParameterizedTest
  @CsvSource({"1000, 1, 20, 1", "150, 1, 150, 100", "150, 100, 20, 1"})
  void followsAChangeOfThePathAndQueuesLittle(long firstRate, long firstMillis, long rate, long latencyMillis) {
    measureBytesPerSecond(firstRate, firstMillis, 10);
    measureBytesPerSecond(rate, latencyMillis, 30);
    assertThat(measureBytesPerSecond(rate, latencyMillis, 10)).isCloseTo(rate * 1_000_000, withinPercentage(2));
    assertThat((long) window.getLimitBytes()).isLessThan(rate * 1000 * (3 * latencyMillis + 50));
  }

  @Test
  void replicatesThroughAStallOfTheFlushesButNotThroughALastingBacklog() {
    int limitBytes = window.getLimitBytes();
    window.addRound(1, limitBytes, 0, 0);
    assertThat(window.findEndPosition(0, 0, 1)).isEqualTo(limitBytes);
    assertThat(window.findEndPosition(0, 1, 1)).isEqualTo(2L * limitBytes);
    assertThat(window.findEndPosition(0, 1, CommitWindow.MAX_STALL_NANOS)).isEqualTo(limitBytes);
  }

  private long measureBytesPerSecond(long megabytesPerSecond, long latencyMillis, int seconds) {
    long startPosition = committedPosition;
    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds);
    while (nowNanos < endNanos) {
      long position = committedPosition + (long) commitTimesNanos.size() * ENTRY_BYTES;
      long endPosition = window.findEndPosition(committedPosition, 0, nowNanos);
      for (; position < endPosition; position += ENTRY_BYTES) {
        window.addRound(1, position + ENTRY_BYTES, committedPosition, nowNanos);
        pathFreeNanos = Math.max(pathFreeNanos, nowNanos) + ENTRY_BYTES * 1000L / megabytesPerSecond;
        commitTimesNanos.add(pathFreeNanos + TimeUnit.MILLISECONDS.toNanos(latencyMillis));
      }
      nowNanos = Math.max(nowNanos, commitTimesNanos.removeFirst());
      committedPosition += ENTRY_BYTES;
      window.onCommitted(committedPosition, CommitWindow.MAX_BYTES, nowNanos);
    }
    return (committedPosition - startPosition) / seconds;
  }
}
