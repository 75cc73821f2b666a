package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of leader under load. */
@Tag("long")
class LeaderChangeUnderLoadTest extends LoadScenario {
  LeaderChangeUnderLoadTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  /** It depends on the successor's links, so each follower is tried. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void clearsTheBacklogOfAnOverloadAfterTheLeaderHasRestarted(int successorIndex) {
    assertThat(hasBacklogAfterRestart(successorIndex)).isFalse();
  }

  /** A known issue: an election ignores the processors of the candidates. */
  @Test
  void expectedToFailPausedLeaderWithASlowSuccessorDelaysAppendsBriefly() {
    measureLoad(0.05, ofMillis(300));
    nodeB.slowDownEventLoops(ofMillis(100));
    filter.allowCampaignsOnlyBy(nodeB);

    nodeA.pause();

    assertThat(measureLoad(0.05, ofMillis(2_000)).getLatency(1)).isGreaterThan(ofMillis(750));
    nodeB.slowDownEventLoops(ofMillis(0));
    measureLoad(0.05, ofMillis(500));
    assertThat(measureLoad(0.05, ofMillis(300)).getLatency(0.5)).isLessThan(ofMillis(25));
  }

  /** Returns whether producers have a backlog 6 s after the overload. It must end with the load. */
  private boolean hasBacklogAfterRestart(int successorIndex) {
    runLoad(3, ofMillis(200));
    filter.allowCampaignsOnlyBy(List.of(nodeB, nodeC, nodeD, nodeE).get(successorIndex));
    nodeA.kill();
    nodeA.start();
    runLoad(3, ofMillis(300));

    for (int count = 0; count < 12 && getUnacknowledgedCount() > 500; count++) {
      runLoad(1, ofMillis(500));
    }
    boolean hasBacklog = getUnacknowledgedCount() > 500;
    finishMeasurement();
    return hasBacklog;
  }
}
