package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.ReplicaStatus;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link from the leader to a rebooted follower carries less than the log appends, and all others are fast. */
@Tag("long")
class SlowLinkRecoveryTest extends LoadScenario {
  private static final double LOAD = 0.1;

  SlowLinkRecoveryTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  /** A leader that is elected while the follower is down sends it a window of entries, which are lost. */
  @ParameterizedTest
  @ValueSource(ints = {200_000, 400_000})
  void recoversThroughTheOtherFollowers(int linkBytesPerSecond) {
    nodeE.losePower();
    transferLeadership(nodeB);
    runLoad(LOAD, ofSeconds(7));
    cluster.getNetwork().getBandwidthLimits().limitLink(nodeB.getNodeId(), nodeE.getNodeId(), linkBytesPerSecond);

    startNode(nodeE);
    for (int step = 0; step < 10 && getStatus(nodeE).state() != ReplicaStatus.State.ACTIVE; step++) {
      runLoad(LOAD, ofMillis(500));
    }
    assertThat(getStatus(nodeE).state()).isEqualTo(ReplicaStatus.State.ACTIVE);
    assertThat(isLeader(nodeB)).isTrue();
    finishMeasurement();
    cluster.getNetwork().getBandwidthLimits().removeLimits();
  }
}
