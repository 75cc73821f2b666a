package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class BusyLogReadTest extends ProxyLoadScenario {
  BusyLogReadTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  @Test
  void readerStaysCurrentWhileAFollowerIsPaused() {
    readers.add(new TailReader(this, 0));
    limitBandwidth(readers.getFirst().hostId);
    measureReads(2_000);
    assertThat(measureReads(200).getLagMillis(1)).isLessThan(30);

    nodeB.pause();

    assertThat(measureReads(500).getLagMillis(1)).isLessThan(250);
  }

  @Test
  void replicasSendOneCopyToAllProxiesAndReplaceOnlyAPausedOne() {
    addProxies(8, 1, "64MiB");
    measureReads(700);
    ReadMeasurement steady = measureReads(200);
    assertThat(steady.getLagMillis(1)).isLessThan(50);
    assertThat(steady.replicaCopies()).isBetween(0.9, 1.4);

    cluster.getProxies().getFirst().pause();
    readers.removeFirst().subscription.close();

    assertThat(measureReads(500).getLagMillis(1)).isLessThan(300);
    ReadMeasurement repaired = measureReads(200);
    assertThat(repaired.getLagMillis(1)).isLessThan(50);
    assertThat(repaired.replicaCopies()).isLessThan(1.2);
  }
}
