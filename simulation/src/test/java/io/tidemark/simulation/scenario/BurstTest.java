package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Producers with Zipf-distributed rates offer more than the links carry, and later return to the former load. */
@Tag("long")
class BurstTest extends LoadScenario {
  BurstTest() {
    super(Environment.NETWORK_NAMESPACES);
    useZipfRates();
  }

  @Test
  void keepsQuietSessionsFastAndCommitsAtTheCapacityUntilTheBacklogEnds() {
    measureLoad(1, ofMillis(500));
    long startOffset = getCommittedLog().getCommitOffset();
    runLoad(3, ofSeconds(1));
    nodeB.stallDisk();
    runLoad(3, ofMillis(300));
    nodeB.resumeDisk();
    runLoad(3, ofMillis(700));

    assertThat(takeQuietLatencies().getLatency(0.99)).isLessThan(ofMillis(150));
    // The four links of the leader carry at least 24 MB/s, and a record takes a little over 1 kB.
    assertThat(getCommittedLog().getCommitOffset() - startOffset).isGreaterThan(2 * 20_000);
    assertThat(finishMeasurement().getLatency(1)).isGreaterThan(ofSeconds(1));
    assertThat(measureLoad(1, ofMillis(500)).getLatency(0.5)).isLessThan(ofMillis(25));
  }
}
