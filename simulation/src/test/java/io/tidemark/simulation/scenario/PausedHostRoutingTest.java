package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Direct sends fit the links, but hosts are delayed for a moment, as shared machines are. */
@Tag("long")
class PausedHostRoutingTest extends LoadScenario {
  private static final double LOAD = 0.2;

  PausedHostRoutingTest() {
    super(Environment.SEPARATE_MACHINES);
    measureLoad(LOAD, ofMillis(600));
  }

  @Test
  void keepsSendingDirectlyAfterAShortDelayOfEveryLink() {
    cluster.getNetwork().delayOutput(nodeA.getNodeId(), ofMillis(45));
    runLoad(LOAD, ofMillis(60));
    cluster.getNetwork().delayOutput(nodeA.getNodeId(), Duration.ZERO);

    Measurement measurement = measureLoad(LOAD, ofMillis(200));

    assertThat(measurement.getLatency(1)).isGreaterThan(ofMillis(40));
    assertThat(measurement.getCopies(nodeA)).isEqualTo(measurement.sumCopies());
  }

  @Test
  void relaysOnceALinkThatCarriedTheLoadStaysSlow() {
    cluster.getNetwork().getBandwidthLimits().limitLink(nodeA.getNodeId(), nodeB.getNodeId(), 15e6);

    measureLoad(LOAD, ofMillis(700));

    assertThat(getLagBytes(nodeB)).isLessThan(200_000);
  }
}
