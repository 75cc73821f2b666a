package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.cluster.SimulatedProxy;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class StripedReadTest extends StripedReadScenario {
  StripedReadTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  @Test
  void readerStaysCurrentWhileAFollowerIsPaused() {
    readers.add(new TailReader(this, 0));
    limitBandwidth(readers.getFirst().hostId);
    measureReads(2_000);
    assertThat(measureReads(200).getLagMillis(1)).isLessThan(20);

    nodeB.pause();

    assertThat(measureReads(500).getLagMillis(1)).isLessThan(250);
  }

  @Test
  void replicasSendOneCopyToAllProxiesAndReplaceOnlyAPausedOne() {
    addProxies(8, 1);
    measureReads(700);
    ReadMeasurement steady = measureReads(200);
    assertThat(steady.getLagMillis(1)).isLessThan(20);
    assertThat(steady.replicaCopies()).isBetween(0.9, 1.4);

    cluster.getProxies().getFirst().pause();
    readers.removeFirst().subscription.close();

    assertThat(measureReads(500).getLagMillis(1)).isLessThan(300);
    ReadMeasurement repaired = measureReads(200);
    assertThat(repaired.getLagMillis(1)).isLessThan(50);
    assertThat(repaired.replicaCopies()).isLessThan(3.5);
  }

  @Test
  void readersRecoverAfterAllProxiesWerePausedForSeconds() {
    addProxies(8, 4);
    measureReads(300);
    cluster.getProxies().forEach(SimulatedProxy::pause);
    runLoad(1, ofMillis(3_200));
    assertThat(measureReads(10).getLagMillis(0.5)).isGreaterThan(2_000);

    cluster.getProxies().forEach(SimulatedProxy::start);
    for (int i = 0; i < 8; i++) {
      ReadMeasurement m = measureReads(1000);
      System.out.println(
          "DBG " + m.getLagMillis(0) + " " + m.getLagMillis(0.5) + " " + m.getLagMillis(1) + " " + m.replicaCopies());
    }

    ReadMeasurement recovered = measureReads(200);
    assertThat(recovered.getLagMillis(1)).isLessThan(50);
    assertThat(recovered.replicaCopies()).isLessThan(2);
  }
}
