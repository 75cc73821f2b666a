package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Known issues of saturated links. Each test shows the symptom, and then that it ends with its cause. */
@Tag("long")
class LinkContentionTest extends LoadScenario {
  private static final double LOAD = 0.2;
  private static final double STREAM_BYTES_PER_SECOND = LOAD * 15e6;

  LinkContentionTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  /** Only subscriptions wait for the limit that protects replication. */
  @Test
  void expectedToFailSnapshotDownloadsDelayNoAppend() {
    SnapshotInfo snapshot = cluster.awaitResult(client.uploadSnapshot(log, 0, "ledger", new byte[8 << 20]));
    cluster.runFor(OBSERVATION_TIME);
    cluster.getNodes().forEach(
        node -> cluster.getNetwork().getBandwidthLimits().limitHost(node.getNodeId(), 6 * STREAM_BYTES_PER_SECOND));
    Duration limit = measureLoad(LOAD, ofMillis(500)).getLatency(0.5).multipliedBy(2);

    var downloads = Stream.generate(() -> cluster.createClient(ClientOptions.builder()).downloadSnapshot(log, snapshot))
        .limit(30).toList();
    runLoad(LOAD, ofMillis(1_000));
    finishMeasurement();

    assertThat(measureLoad(LOAD, ofMillis(500)).getLatency(0.5)).isGreaterThan(limit);
    downloads.forEach(cluster::awaitResult);
    measureLoad(LOAD, ofMillis(500));
    assertThat(measureLoad(LOAD, ofMillis(500)).getLatency(0.5)).isLessThan(limit);
  }

  /** The leader sends directly until it has seen the queues, which appends then wait for. */
  @Test
  void expectedToFailLoadJumpWithoutAFollowerDelaysNoAppend() {
    List<Integer> nodeIds = cluster.getNodes().stream().map(SimulatedNode::getNodeId).toList();
    nodeIds.forEach(senderId -> nodeIds
        .forEach(receiverId -> cluster.getNetwork().getBandwidthLimits().limitLink(senderId, receiverId, 7e6)));
    nodeB.kill();

    assertThat(measureLoad(1, ofMillis(500)).getLatency(0.99)).isGreaterThan(ofMillis(25));

    measureLoad(1, ofMillis(1_000));
    assertThat(measureLoad(1, ofMillis(300)).getLatency(0.5)).isLessThan(ofMillis(25));
  }
}
