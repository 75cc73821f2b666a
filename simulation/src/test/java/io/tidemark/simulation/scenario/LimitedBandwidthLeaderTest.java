package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
/** Links whose bandwidth is far below the log's load. */
@Tag("long")
class LimitedBandwidthLeaderTest extends Scenario {
  private static final int VALUE_BYTES = 12_000;
  private static final Duration APPEND_INTERVAL = Duration.ofMillis(25);

  @ParameterizedTest
  @ValueSource(ints = {60_000, 300_000})
  void replacesLeaderWithLittleBandwidth(int bytesPerSecond) {
    cluster.getNetwork().getBandwidthLimits().limitHost(nodeA.getNodeId(), bytesPerSecond);

    appendFor(Duration.ofSeconds(25));

    assertThat(cluster.awaitLeader(logId)).isNotSameAs(nodeA);
  }

  @Test
  void keepsLeaderWhileTheLoadSaturatesEveryThinLink() {
    long term = getStatus(nodeA).term();
    cluster.getNodes().forEach(node -> cluster.getNodes().forEach(
        peer -> cluster.getNetwork().getBandwidthLimits().limitLink(node.getNodeId(), peer.getNodeId(), 100_000)));

    appendFor(Duration.ofSeconds(25));

    cluster.getNetwork().getBandwidthLimits().removeLimits();
    assertThat(producer.awaitAcknowledgements()).isGreaterThan(Duration.ofSeconds(1));
    assertThat(getStatus(nodeA).term()).isEqualTo(term);
  }

  private void appendFor(Duration duration) {
    for (long step = 0; step < duration.dividedBy(APPEND_INTERVAL); step++) {
      producer.startAppend(VALUE_BYTES);
      cluster.runFor(APPEND_INTERVAL);
    }
  }
}
