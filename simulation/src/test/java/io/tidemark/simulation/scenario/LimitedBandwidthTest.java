package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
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

  @Test
  void routesAroundAPausedRelay() {
    measureLoad(1, ofMillis(150));
    nodeB.pause();

    assertThat(measureLoad(1, ofMillis(300)).getLatency(1)).isLessThan(ofMillis(50));
  }

  @Test
  void keepsAcknowledgedRecordsWhenARelayAndThenTheLeaderDie() {
    runLoad(0.7, ofMillis(150));
    nodeB.kill();
    runLoad(0.7, ofMillis(3));
    nodeA.kill();

    assertThat(measureLoad(0.7, ofMillis(400)).getLatency(1)).isLessThan(ofMillis(400));
  }

  @Test
  @Tag("long")
  void catchesUpFromOtherFollowersAtTheFullRate() {
    assertThat(measureCatchUp().getCopies(nodeA)).isLessThan(2);
    assertThat(getLagBytes(nodeB)).isLessThan(200_000);
  }

  /** A known issue: the catch-up shares its routes with new entries. */
  @Test
  @Tag("long")
  void expectedToFailCatchUpDelaysNoAppend() {
    Measurement catchUp = measureCatchUp();

    assertThatThrownBy(() -> assertThat(catchUp.getLatency(1)).isLessThan(ofMillis(25)))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void confirmsLeadershipWhileEntriesFillEveryLink() {
    cluster.getNodes()
        .forEach(node -> cluster.getNetwork().getBandwidthLimits().limitLink(nodeA.getNodeId(), node.getNodeId(), 1e6));
    var append = producer.startAppend(900_000);
    cluster.runFor(ofMillis(50));
    CompletableFuture<Boolean> barrier = new CompletableFuture<>();
    getRaft(nodeA).addReadBarrier(barrier::complete);

    assertThat(cluster.awaitResult(barrier)).isTrue();
    assertThat(append).isNotDone();
  }

  private Measurement measureCatchUp() {
    nodeB.kill();
    measureLoad(1, ofMillis(1000));
    startNode(nodeB);
    return measureLoad(1, ofMillis(2000));
  }
}
