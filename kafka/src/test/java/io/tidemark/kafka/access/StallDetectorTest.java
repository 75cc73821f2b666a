package io.tidemark.kafka.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private final StallDetector detector = new StallDetector(0);

  @Test
  void reportsAStallBeforeAndShortlyAfterTheNextTick() {
    assertThat(getStallMillis(4_000)).isEqualTo(4_000);
    for (long timeMillis = 4_000; timeMillis <= 5_000; timeMillis += 250) {
      detector.recordTick(toNanos(timeMillis));
      assertThat(getStallMillis(timeMillis)).isEqualTo(4_000);
    }
    detector.recordTick(toNanos(5_250));
    assertThat(getStallMillis(5_300)).isEqualTo(250);
  }

  private long getStallMillis(long timeMillis) {
    return Duration.ofNanos(detector.getRecentStallNanos(toNanos(timeMillis))).toMillis();
  }

  private static long toNanos(long timeMillis) {
    return Duration.ofMillis(timeMillis).toNanos();
  }
}
