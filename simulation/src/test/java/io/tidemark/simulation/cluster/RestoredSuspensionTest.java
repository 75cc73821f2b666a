package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.retention.KafkaReads;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.model.KafkaReadSuspension;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of an older format is restored, and upgraded afterwards. */
class RestoredSuspensionTest extends RestoreScenario {
  /** With {@code queriesTimeOut}, no peer answers the first query. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderWhoseCheckpointLacksTheSuspensionRaisesTheFormatWithThatOfItsPeers(boolean queriesTimeOut) {
    cluster = new LargeCluster(5, 3, Map.of());
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : cluster.getNodes()) {
      node.setFormatVersion(FormatVersion.V3);
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(10));
    Response.LogLocation log = createLog("orders");
    appendValue(log, "kept");
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "lost");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(node -> node.setFormatVersion(FormatVersion.V4));
    restoreBackups();
    cluster.pollUntil("the cluster has format 4",
        () -> cluster.getNodes().stream().allMatch(node -> node.getClusterFormat() == FormatVersion.V4));
    cluster.runFor(Duration.ofSeconds(5));
    int leaderId = cluster.getNode(1).findStatus(log.logId()).orElseThrow().leaderId();
    RetentionState leaderState = getState(cluster.getNode(leaderId), log);
    assertThat(leaderState.getFormatVersion()).isEqualTo(FormatVersion.V3);
    KafkaReadSuspension suspension = KafkaReads.of(leaderState).findSuspension("").orElseThrow();

    // This request ends the connection from before the reboot.
    var _ = cluster.client.sendRequest(cluster.getNode(leaderId),
        new ReplicaRequest.DescribeReplica(log.logId()), TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    // This is the state after a start from a checkpoint of an older release.
    KafkaReads.of(leaderState).replaceSuspension(Optional.empty());
    // The command arrives before the answers of the peers.
    List<SimulatedNode> peers = cluster.getNodes().stream().filter(node -> node.getNodeId() != leaderId).toList();
    peers.forEach(SimulatedNode::pause);
    var _ = cluster.client.sendRequest(cluster.getNode(leaderId),
        new LogRequest.Control(log.logId(), 1, "test", new SessionCommand.OpenSession(""), 1), TIMEOUT);
    cluster.runFor(Duration.ofMillis(queriesTimeOut ? 2100 : 50));
    peers.forEach(SimulatedNode::resume);
    if (queriesTimeOut) {
      // The leader has stepped down. It leads again, and gets a command before its next regular query.
      cluster.runFor(Duration.ofMillis(800));
      cluster.getNodes().forEach(node -> {
        var _ = cluster.client.sendRequest(node, new ReplicaRequest.TransferLeadership(log.logId(), leaderId), TIMEOUT);
      });
      cluster.runFor(Duration.ofMillis(300));
      assertThat(cluster.getNode(leaderId).findStatus(log.logId()).orElseThrow().leaderId()).isEqualTo(leaderId);
      var _ = cluster.client.sendRequest(cluster.getNode(leaderId),
          new LogRequest.Control(log.logId(), 2, "test", new SessionCommand.OpenSession(""), 1), TIMEOUT);
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getNodes().stream().map(node -> getState(node, log))).allSatisfy(state -> {
      assertThat(state.getFormatVersion()).isEqualTo(FormatVersion.V4);
      assertThat(KafkaReads.of(state).findSuspension("")).contains(suspension);
    });
  }

  private static RetentionState getState(SimulatedNode node, Response.LogLocation log) {
    return node.findReplica(log.logId()).orElseThrow().getRetention();
  }
}
