package io.tidemark.kafka.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private long nowNanos;
  private final PauseDetector detector = new PauseDetector(() -> nowNanos);

  @Test
  void startsNoGracePeriodAtTheFirstFetchOrAfterAShortPause() {
    assertThat(fetchAfter(Duration.ofHours(1))).isFalse();
    assertThat(fetchAfter(PauseDetector.MIN_PAUSE.minusMillis(1))).isFalse();
  }

  @Test
  void endsTheGracePeriodAlsoForAReaderThatPausesBeforeEachFetch() {
    fetchAfter(Duration.ZERO);

    assertThat(fetchAfter(PauseDetector.MIN_PAUSE)).isTrue();
    assertThat(fetchAfter(PauseDetector.GRACE_PERIOD.minusMillis(1))).isTrue();
    assertThat(fetchAfter(PauseDetector.MIN_PAUSE)).isFalse();
  }

  @Test
  void startsOneGracePeriodAfterAReconnection() {
    detector.recordReconnection();
    assertThat(fetchAfter(Duration.ZERO)).isTrue();

    nowNanos += PauseDetector.GRACE_PERIOD.toNanos();
    detector.recordReconnection();
    assertThat(fetchAfter(Duration.ZERO)).isFalse();
  }

  /** Returns whether a fetch below the floor gets no error. */
  private boolean fetchAfter(Duration pause) {
    nowNanos += pause.toNanos();
    detector.recordRequest();
    boolean withholdsError = detector.isInGracePeriod();
    detector.recordResponse(withholdsError);
    return withholdsError;
  }
}
