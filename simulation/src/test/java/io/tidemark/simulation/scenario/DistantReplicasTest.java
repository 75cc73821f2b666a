package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every node delays what it sends by half the round trip, and the log takes the full rate of the main workload. */
@Tag("long")
class DistantReplicasTest extends LoadScenario {
  private static final Duration ROUND_TRIP = ofMillis(30);

  DistantReplicasTest() {
    super(Environment.SEPARATE_MACHINES);
  }

  /** A record takes two hops to a follower, the report one, and the acknowledgement one: two round trips. */
  @Test
  void carriesTheFullRateAcrossThirtyMilliseconds() {
    cluster.getNodes().forEach(node -> cluster.getNetwork().delayOutput(node.getNodeId(), ROUND_TRIP.dividedBy(2)));
    measureLoad(0.01, ofMillis(3000));
    // The windows grow, and relays start.
    measureLoad(1, ofMillis(1000));

    assertThat(measureLoad(1, ofMillis(400)).getLatency(0.99)).isLessThan(ROUND_TRIP.multipliedBy(4));
  }
}
