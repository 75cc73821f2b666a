package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster that begins with format 1, and whose nodes are upgraded one by one. */
class FormatUpgradeTest extends Scenario {
  FormatUpgradeTest() {
    super(SimulatedCluster.builder().formatVersion(FormatVersion.V1));
  }

  @Test
  void raisesTheFormatOnlyAfterTheLastNodeIsUpgraded() {
    for (SimulatedNode node : cluster.getNodes()) {
      assertFormatStaysOld();
      installRelease(node, FormatVersion.V2);
    }
    awaitNewFormat();

    losePowerAndRestartAll();
    cluster.awaitConvergence(logId);
    assertLogFormat(FormatVersion.V2);
  }

  @Test
  void waitsForAStoppedNodeAndDistrustsEarlierAnswers() {
    List.of(nodeA, nodeB, nodeC, nodeD).forEach(node -> installRelease(node, FormatVersion.V2));
    nodeE.kill();
    assertFormatStaysOld();

    installRelease(nodeD, FormatVersion.V1);
    installRelease(nodeE, FormatVersion.V2);
    assertFormatStaysOld();

    installRelease(nodeD, FormatVersion.V2);
    awaitNewFormat();
  }

  @Test
  void beginsANewClusterWithTheCurrentFormat() {
    SimulatedCluster newCluster = SimulatedCluster.builder().start();
    newCluster.awaitLeader(LogDescriptor.METADATA_LOG_ID);
    newCluster.getNode(5).kill();
    Response.LogLocation newLog =
        newCluster.awaitResult(newCluster.getClient().getAsyncClient().createLog("orders", Map.of(), TIMEOUT));
    newCluster.awaitResult(newCluster.getClient().commitCommand(newLog, new SessionCommand.OpenSession("")));

    assertThat(newCluster.awaitLeader(newLog.logId()).findReplica(newLog.logId()).orElseThrow().getRetention()
        .getFormatVersion()).isEqualTo(FormatVersion.CURRENT);
  }

  @Test
  void raisesTheFormatOfAnIdleLogForACommandThatNeedsIt() {
    cluster.getNodes().forEach(node -> installRelease(node, FormatVersion.V2));
    runUntil("the new format",
        () -> cluster.getNodes().stream().allMatch(node -> node.getClusterFormat() == FormatVersion.V2));
    assertLogFormat(FormatVersion.V1);

    Response response =
        cluster.awaitResult(
            sendCommand(cluster.awaitLeader(logId), new ConsumerCommand.ReopenConsumer("audit", 1, 0, false)));

    assertThat(((Failure) response).code()).isEqualTo(ErrorCode.UNKNOWN_CONSUMER);
  }

  private void installRelease(SimulatedNode node, int formatVersion) {
    node.setFormatVersion(formatVersion);
    restartNode(node);
    runUntil("the activation of node " + node.getNodeId(), () -> node.isActive(logId));
  }

  private void assertFormatStaysOld() {
    cluster.runFor(OBSERVATION_TIME.multipliedBy(2));
    openSession();
    assertThat(cluster.getNodes().stream().filter(SimulatedNode::isRunning).map(SimulatedNode::getClusterFormat))
        .containsOnly(FormatVersion.V1);
    assertLogFormat(FormatVersion.V1);
  }

  private void awaitNewFormat() {
    runUntil("the new format",
        () -> cluster.getNodes().stream().allMatch(node -> node.getClusterFormat() == FormatVersion.V2));
    openSession();
    cluster.awaitConvergence(logId);
    assertLogFormat(FormatVersion.V2);
  }

  private void assertLogFormat(int formatVersion) {
    assertThat(cluster.getNodes().stream().flatMap(node -> node.findReplica(logId).stream())
        .map(replica -> replica.getRetention().getFormatVersion())).containsOnly(formatVersion);
  }
}
