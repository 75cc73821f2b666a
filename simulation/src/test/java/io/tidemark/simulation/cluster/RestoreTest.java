package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that leave some disks, or the catalog, in another history than the rest. */
class RestoreTest extends RestoreScenario {
  @Test
  void resumesMovedLogOnTrustAfterRestoreOfAllNodes() {
    startCluster(5, 10);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    appendValue(log, "kept");
    backUpNodes(IntStream.rangeClosed(1, 10).boxed().toList());
    moveLog(log, JOINED_IDS);
    cluster.runFor(Duration.ofSeconds(1));
    restoreWithoutReboot();
    assertThat(cluster.getNode(1).findStatus(log.logId()).orElseThrow().waitingFor()).contains("log trust-disks");

    trustDisks(log, FOUNDER_IDS);

    assertThat(appendValue(resolveLog("payments"), "payment")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void electsNoLeaderAmongFormerVotersThatRestoredCatalogLists(int replacedCount) {
    startCluster(5, 10);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    backUpNodes(FOUNDER_IDS);
    moveLog(log, IntStream.rangeClosed(1 + replacedCount, 5 + replacedCount).boxed().toList());
    appendValue(resolveLog("payments"), "payment");
    cluster.runFor(Duration.ofSeconds(1));
    JOINED_IDS.forEach(cluster::isolateNode);

    restoreWithoutReboot();

    assertThat(FOUNDER_IDS).noneMatch(nodeId -> cluster.getNode(nodeId).isActive(log.logId()));
  }

  @Test
  void deletesLogAgainThatRestoredCatalogLists() {
    startCluster(5, 10);
    Response.LogLocation deleted = createLog("payments");
    moveLog(deleted, JOINED_IDS);
    backUpNodes(FOUNDER_IDS);
    awaitResult(deleteLog(deleted));
    moveLog(createLog("payments"), JOINED_IDS);
    appendValue(resolveLog("payments"), "payment");
    restoreBackups();

    cluster.getNode(10).pause();
    assertThatThrownBy(() -> awaitResult(deleteLog(deleted))).isInstanceOf(CompletionException.class);
    cluster.getNode(10).resume();
    awaitResult(cluster.client.getAsyncClient().deleteLog(deleted, TIMEOUT));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(readValues(resolveLog("payments"))).containsExactly("payment");
    assertThat(cluster.getNodes()).noneMatch(node -> node.storesReplica(deleted.logId()));
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 3", "6, 0"})
  void servesNoRecordFromDiskOfDiscardedHistory(int nodeId, int discardedElectionCount) {
    startCluster(5, 6);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    cluster.callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), ""));
    appendValue(log, "kept");
    backUpNodes(List.of(1, 2, 3, 4, 5, 6));
    restoreWithoutReboot();
    for (int round = 0; round < discardedElectionCount; round++) {
      cluster.getNodes().forEach(SimulatedNode::kill);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(2));
    }
    appendValue(log, "discard");
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode restored = cluster.getNode(nodeId);
    SimulatedFileSystem.Image discardedDisk = restored.getFileSystem().copyImage();
    restoreWithoutReboot();
    appendValue(log, "current");
    cluster.runFor(Duration.ofSeconds(1));

    restored.restoreDisk(discardedDisk);
    restored.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(restored.isActive(log.logId())).isEqualTo(nodeId != 6);
    assertThat(readValues(log, nodeId)).containsExactly("kept", "current");
  }

  /** A known issue: without a witness, nothing shows that the disk is of another history. */
  @Test
  void expectedToFailRebootedHostServesNoRecordOfDiscardedHistory() {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "kept");
    backUpNodes(FOUNDER_IDS);
    restoreBackups();
    appendValue(log, "discard");
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode restored = cluster.getNode(3);
    SimulatedFileSystem.Image discardedDisk = restored.getFileSystem().copyImage();
    restoreBackups();
    appendValue(log, "current");
    cluster.runFor(Duration.ofSeconds(1));
    restored.losePower();
    restored.restoreDisk(discardedDisk);
    restored.start();
    cluster.runFor(Duration.ofSeconds(10));
    List<String> values = readValues(log, restored.getNodeId());

    assertThatThrownBy(() -> assertThat(values).containsExactly("kept", "current")).isInstanceOf(AssertionError.class);
  }
}
