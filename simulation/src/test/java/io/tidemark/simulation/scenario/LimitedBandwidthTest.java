package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** With default settings, the append rate exceeds the bandwidth of every link. */
class LimitedBandwidthTest extends LoadScenario {
  LimitedBandwidthTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  @Test
  void relaysOnlyWhileDirectSendsDoNotFit() {
    Measurement initial = measureLoad(0.2, ofMillis(300));
    assertThat(initial.getCopies(nodeA)).isEqualTo(initial.sumCopies());

    assertThat(measureLoad(1, ofMillis(200)).getLatency(1)).isLessThan(ofMillis(100));
    Measurement relayed = measureLoad(1, ofMillis(300));
    assertThat(relayed.getLatency(0.99)).isLessThan(ofMillis(10));
    assertThat(relayed.getCopies(nodeA)).isLessThan(1.3);

    measureLoad(0.2, ofMillis(600));
    Measurement recovered = measureLoad(0.2, ofMillis(300));
    assertThat(recovered.getCopies(nodeA)).isEqualTo(recovered.sumCopies());
  }
}
