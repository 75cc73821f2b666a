package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.StreamControl;
import io.tidemark.simulation.cluster.SimulatedProxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class ProxyRecoveryTest extends ProxyLoadScenario {
  ProxyRecoveryTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  @Test
  void proxyWithSlowLinksIsReplacedAlthoughItFillsEveryWindow() {
    startProxies("6MiB");
    int slowHostId = cluster.getProxies().getFirst().getHostId();
    cluster.getProxies()
        .forEach(proxy -> cluster.getNetwork().getBandwidthLimits().limitLink(slowHostId, proxy.getHostId(), 0.3e6));

    measureReads(1_200);

    ReadMeasurement repaired = measureReads(500);
    assertThat(repaired.getLagMillis(0.5)).isLessThan(50);
    assertThat(repaired.replicaCopies()).as("only one proxy reads each unit in its place").isLessThan(1.6);
  }

  @Test
  void proxyBehindAllCachesCatchesUpWithoutMakingItsPeersFetchOldRecords() {
    startProxies("6MiB");
    SimulatedProxy paused = cluster.getProxies().getFirst();
    paused.pause();
    runLoad(1, ofMillis(1_500));
    long lateOffset = getCommittedLog().getCommitOffset() - 5_000;
    List<Long> fetchedOffsets = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof StreamControl.FetchBlocks request
          && request.fromOffset() < lateOffset && cluster.getProxies()
              .stream().anyMatch(proxy -> !proxy.equals(paused) && proxy.getHostId() == frame.senderId())) {
        fetchedOffsets.add(request.fromOffset());
      }
    });

    paused.start();
    runLoad(0.2, ofMillis(1_000));
    readers.forEach(TailReader::awaitEndOfLog);

    assertThat(fetchedOffsets).isEmpty();
    assertThat(readers.getFirst().servingNodeId).isEqualTo(paused.getHostId());
  }

  @Test
  void proxiesThatWereAllPausedCatchUpUnderTheFullLoad() {
    startProxies("96MiB");
    cluster.getProxies().forEach(SimulatedProxy::pause);
    runLoad(1, ofMillis(1_500));

    cluster.getProxies().forEach(SimulatedProxy::start);
    runLoad(1, ofMillis(3_000));

    ReadMeasurement recovered = measureReads(200);
    assertThat(recovered.getLagMillis(1)).isLessThan(50);
    assertThat(recovered.replicaCopies()).isLessThan(2);
  }

  private void startProxies(String cacheSize) {
    addProxies(6, 1, cacheSize);
    measureReads(300);
  }
}
