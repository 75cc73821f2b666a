package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.retention.ArchiveState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.fault.ReleaseUpgrade;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An archived log whose voters lose their markers during the upgrade to format 4, and so look like a copy. */
class ArchiveUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private SimulatedCluster cluster;
  private Response.LogLocation log;

  @BeforeEach
  void loseMarkersDuringUpgrade() {
    cluster = SimulatedCluster.builder().nodeCount(3).seed(1).formatVersion(FormatVersion.V3).start();
    log = cluster.createLog("orders", Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms"));
    appendRecord();
    upgradeNode(1);
    upgradeNode(2);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(node -> node.getMarkerStore().eraseMarker());
    cluster.getNodes().forEach(SimulatedNode::start);
    appendRecord();
  }

  /** A known issue: a node of format 3 cannot apply the entry that starts a new instance. */
  @Test
  void expectedToFailUploadsContinueBeforeTheUpgradeEnds() {
    ArchiveState state = getArchiveState();

    assertThat(state.problem()).contains("once every node is upgraded");
    assertThatThrownBy(() -> assertThat(state.archived().offset()).isEqualTo(2)).isInstanceOf(AssertionError.class);
  }

  @Test
  void uploadsResumeOnceTheLastNodeIsUpgraded() {
    upgradeNode(3);
    cluster.runFor(TIMEOUT);

    assertThat(getArchiveState().archived().offset()).isEqualTo(2);
    assertThat(getArchiveState().problem()).isEmpty();
  }

  private void upgradeNode(int nodeId) {
    ReleaseUpgrade.upgradeNode(cluster.getNode(nodeId), FormatVersion.V3);
    cluster.getNode(nodeId).start();
    cluster.awaitConvergence(log.logId());
  }

  private void appendRecord() {
    cluster.awaitResult(cluster.getClient().openSession(log, "").thenCompose(session -> session.append("order")));
    cluster.runFor(TIMEOUT);
  }

  private ArchiveState getArchiveState() {
    return cluster.getCommittedLog(log.logId()).getRetention().archive().orElseThrow();
  }
}
