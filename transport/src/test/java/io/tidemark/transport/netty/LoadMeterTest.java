package io.tidemark.transport.netty;

import static io.tidemark.transport.netty.LoadMeter.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LoadMeterTest {
  private final LoadMeter meter = new LoadMeter(0);

  @Test
  void countsAnIterationFromItsFirstWork() {
    meter.startWork(WINDOW_NANOS * 3 / 4);
    meter.startWork(WINDOW_NANOS - 1);
    meter.finishIteration(WINDOW_NANOS);
    assertThat(meter.getUtilization()).isEqualTo(0.25);
  }

  @Test
  void forgetsTheLoadAfterAWindowOfPolling() {
    meter.startWork(0);
    meter.finishIteration(WINDOW_NANOS);
    meter.finishIteration(WINDOW_NANOS * 3 / 2);
    assertThat(meter.getUtilization()).isEqualTo(1);
    meter.finishIteration(2 * WINDOW_NANOS);
    assertThat(meter.getUtilization()).isZero();
  }
}
