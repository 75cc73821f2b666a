package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlinesTest {
  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE})
  void ordersDeadlinesAtAnyClockValue(long nowNanos) {
    OptionalLong earlier = OptionalLong.of(nowNanos);
    OptionalLong later = OptionalLong.of(nowNanos + 1);

    assertThat(Deadlines.findEarliest(later, OptionalLong.empty(), earlier)).isEqualTo(earlier);
    assertThat(Deadlines.findEarliest(OptionalLong.empty(), earlier, later)).isEqualTo(earlier);
    assertThat(Deadlines.selectEarlier(nowNanos + 1, nowNanos)).isEqualTo(nowNanos);
    assertThat(Deadlines.isDue(earlier, nowNanos)).isTrue();
    assertThat(Deadlines.isDue(later, nowNanos)).isFalse();
  }

  @Test
  void treatsEmptyDeadlineAsNeverDue() {
    assertThat(Deadlines.findEarliest(OptionalLong.empty(), OptionalLong.empty())).isEmpty();
    assertThat(Deadlines.isDue(OptionalLong.empty(), Long.MAX_VALUE)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"-101, -200, -100", "-100, -100, -100", "-1, -100, 0", "0, 0, 0", "1, 0, 100", "100, 100, 100"})
  void roundsToMultiples(long nanoTime, long expectedLowerNanos, long expectedUpperNanos) {
    assertThat(Deadlines.roundDown(nanoTime, 100)).isEqualTo(expectedLowerNanos);
    assertThat(Deadlines.roundUp(nanoTime, 100)).isEqualTo(expectedUpperNanos);
  }
}
