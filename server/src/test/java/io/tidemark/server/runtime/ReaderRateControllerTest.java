package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the controller against a link that readers use first, so that replication queues for the remainder. */
class ReaderRateControllerTest {
  private static final double LINK_RATE = 560e6;
  private static final double APPEND_RATE = 100e6;
  private static final double CLOCK_OFFSET_MILLIS = -700;

  private final ReaderRateController controller = new ReaderRateController();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Double> readerRates = new ArrayList<>();
  private final List<Double> queueDelays = new ArrayList<>();
  private double limit = ReaderRateController.UNLIMITED;
  private double queueMillis;

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void drainsReplicationQueueAndLeavesReadersMostOfRemainder(int quietSeconds) {
    runFor(quietSeconds, 0, 0);
    runFor(15, 30 * LINK_RATE, 0);

    runFor(120, 30 * LINK_RATE, 0);

    assertThat(queueDelays.stream().filter(delay -> delay > 0).count()).isLessThan(queueDelays.size() / 8);
    assertThat(Collections.max(queueDelays)).isLessThan(50);
    assertThat(readerRates.stream().mapToDouble(rate -> rate).average().orElseThrow())
        .isGreaterThan((LINK_RATE - APPEND_RATE) / 2);
  }

  @Test
  void ignoresShortDelay() {
    runFor(10, 4 * APPEND_RATE, 0);
    runFor(0.3, 4 * APPEND_RATE, 300);

    assertThat(limit).isInfinite();
  }

  @Test
  void removesLimitThatDoesNotReduceDelay() {
    runFor(10, 4 * APPEND_RATE, 0);
    runFor(1, 4 * APPEND_RATE, 80);
    assertThat(limit).isFinite();

    runFor(9, 4 * APPEND_RATE, 80);

    assertThat(limit).isInfinite();
  }

  @Test
  void restoresMostOfTheRateSoonAfterADelayWithAnotherCause() {
    runFor(10, 4 * APPEND_RATE, 0);
    runFor(1, 4 * APPEND_RATE, 80);
    assertThat(limit).isLessThan(1.5 * APPEND_RATE);

    runFor(1.5, 4 * APPEND_RATE, 0);

    assertThat(limit).isGreaterThan(2.5 * APPEND_RATE);
  }

  @Test
  void neverLimitsOneReaderOfTheStream() {
    runFor(10, APPEND_RATE, 0);
    runFor(10, APPEND_RATE, 500);

    assertThat(readerRates).containsOnly(APPEND_RATE);
  }

  /** Replaces the recorded rates and delays by those of {@code seconds} more. */
  private void runFor(double seconds, double demandedRate, double otherDelayMillis) {
    readerRates.clear();
    queueDelays.clear();
    for (int index = 0; index < Math.round(10 * seconds); index++) {
      double readerRate = Math.min(Math.min(demandedRate, limit), LINK_RATE - APPEND_RATE / 2);
      queueMillis = Math.max(0, queueMillis + 100 * (readerRate + APPEND_RATE - LINK_RATE) / APPEND_RATE);
      limit = controller.addSample(CLOCK_OFFSET_MILLIS + random.nextDouble(2) + queueMillis + otherDelayMillis,
          readerRate, APPEND_RATE, readerRate < Math.min(demandedRate, limit), true);
      readerRates.add(readerRate);
      queueDelays.add(queueMillis);
    }
  }
}
