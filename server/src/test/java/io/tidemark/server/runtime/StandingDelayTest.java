package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class StandingDelayTest {
  private final StandingDelay delay = new StandingDelay();
  private long nowMillis;

  @Test
  void ignoresTheBacklogOfAStallButNotAStandingQueue() {
    assertThat(measureSample(millis -> millis < 60 ? 300 : 2)).isEqualTo(2);
    assertThat(measureSample(_ -> 40)).isEqualTo(40);
  }

  @Test
  void ignoresAQuietLogWhoseLeaderHasAnotherClock() {
    delay.addEntry(100, -700, 0);

    assertThat(measureSample(_ -> 40)).isBetween(39.9, 40.0);
  }

  private double measureSample(LongUnaryOperator computeAgeMillis) {
    for (int millis = 0; millis < 100; millis++) {
      delay.addEntry(150_000, computeAgeMillis.applyAsLong(millis), nowMillis++ * 1_000_000);
    }
    return delay.takeDelayMillis();
  }
}
