package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.LogStatus;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes are restored, and later one node from the discarded history, in which a log had other members. */
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
@Tag("long")
class DiscardedMembershipTest extends RestoreScenario {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5, 6, 7);

  @BeforeEach
  void createCluster() {
    startCluster(5, 7);
    moveLog(createLog("payments"), FOUNDER_IDS);
  }

  /** The log "unmoved" still has its initial membership, which no entry holds. */
  @ParameterizedTest
  @CsvSource({"payments, 0", "payments, 1", "payments, 7", "unmoved, 1"})
  void replacesVotersOfDiscardedHistory(String logName, int rebootCount) {
    Response.LogLocation log = logName.equals("unmoved") ? createLog(logName) : resolveLog(logName);
    List<Integer> voters = log.replicas().stream().map(NodeInfo::nodeId).toList();
    int nodeId = voters.stream().filter(voter -> voter <= 3).findFirst().orElseThrow();
    SimulatedFileSystem.Image disk = copyDiskOfDiscardedHistory(nodeId, () -> {
      moveLog(log, voters.contains(4) ? List.of(1, 2, 3, 6, 7) : FOUNDER_IDS);
      replaceDisk(nodeId);
    });

    (rebootCount == 1 ? List.of(nodeId) : NODE_IDS.subList(0, rebootCount))
        .forEach(rebootedId -> cluster.getNode(rebootedId).losePower());
    restoreNode(nodeId, disk);

    assertThat(cluster.getNode(nodeId).isActive(log.logId())).isTrue();
    assertThat(getMembership(log, nodeId).voters()).isEqualTo(voters);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNode(nodeId).start();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getMembership(log, nodeId).voters()).isEqualTo(voters);
  }

  /** Node 6 is a read replica, and was a voter in the discarded history. */
  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "6, false", "6, true"})
  void replacesVotersOfDiscardedHistoryAfterClockError(int nodeId, boolean wereClocksAhead) {
    Response.LogLocation log = resolveLog("payments");
    cluster.callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), ""));
    if (wereClocksAhead) {
      rebootWithClocksAhead();
    }
    SimulatedFileSystem.Image disk = copyDiskOfDiscardedHistory(nodeId, () -> {
      rebootAllHosts();
      moveLog(log, List.of(1, 2, 3, 5, 6));
      replaceDisk(nodeId);
      cluster.getNodes().forEach(node -> node.shiftWallClock(Duration.ofHours(-1)));
    });
    appendValue(log, "current");

    cluster.getNode(nodeId).losePower();
    restoreNode(nodeId, disk);

    assertThat(getMembership(log, nodeId).voters()).isEqualTo(FOUNDER_IDS);
    assertThat(readValues(resolveLog("payments"), nodeId)).containsExactly("current");
  }

  /** A known issue: only a leader can have a tombstone removed, and its election needs the node that has it. */
  @Test
  void expectedToFailResumesDespiteTombstoneAfterRebootOfAllHosts() {
    Response.LogLocation log = resolveLog("payments");
    SimulatedFileSystem.Image disk = copyDiskOfDiscardedHistory(3, () -> moveLog(log, List.of(1, 2, 4, 5, 6)));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    restoreNode(3, disk);
    boolean wasActive = cluster.getNode(1).isActive(log.logId());

    replaceDisk(3);

    appendValue(log, "current");
    assertThat(readValues(log, 1)).containsExactly("current");
    assertThatThrownBy(() -> assertThat(wasActive).isTrue()).isInstanceOf(AssertionError.class);
  }

  @Test
  void reportsVotersOfCurrentHistoryWhileRestoredNodeIsIsolated() {
    Response.LogLocation log = resolveLog("payments");
    SimulatedFileSystem.Image disk = copyDiskOfDiscardedHistory(3, () -> {
      moveLog(log, List.of(1, 2, 3, 6, 7));
      replaceDisk(3);
    });
    cluster.isolateNode(3);
    restoreNode(3, disk);
    assertThat(getMembership(log, 3).voters()).contains(7);

    var status = new LogStatus(log.logId(), log.name(), false, 0, 0, 0, 0, 0, log.replicas().stream()
        .map(node -> new LogStatus.Replica(node, cluster.getNode(node.nodeId()).findStatus(log.logId()), "")).toList());

    assertThat(status.findMembership().orElseThrow().membership().voters()).isEqualTo(FOUNDER_IDS);
  }

  @Test
  void replacesMetadataLocationOfDiscardedHistory() {
    restoreNode(1,
        copyDiskOfDiscardedHistory(1, () -> moveLog(resolveLog("tidemark.metadata"), List.of(1, 2, 3, 6, 7))));

    assertThat(listMetadataHosts(1)).isEqualTo(FOUNDER_IDS);
  }

  /** The move is in the log of node 1 but not in its catalog file, so both locations have the same version. */
  @Test
  void removesVoterOfDiscardedHistoryFromMetadataLocation() {
    backUpNodes(NODE_IDS);
    restoreBackups();
    cluster.getNode(1).stallMaintenance();
    moveLog(resolveLog("tidemark.metadata"), List.of(1, 2, 3, 4, 6));
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedFileSystem.Image disk = cluster.getNode(1).getFileSystem().copyImage();
    cluster.getNode(1).resumeDisk();
    restoreBackups();
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNode(1).restoreDisk(disk);
    List.of(1, 7).forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(listMetadataHosts(7)).contains(6);

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(NODE_IDS).allSatisfy(nodeId -> assertThat(listMetadataHosts(nodeId)).isEqualTo(FOUNDER_IDS));
  }

  @Test
  void suppliesReadReplicaThatWasVoterInDiscardedHistory() {
    Response.LogLocation log = resolveLog("payments");
    cluster.callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), ""));
    SimulatedFileSystem.Image disk = copyDiskOfDiscardedHistory(6, () -> {
      moveLog(log, List.of(1, 2, 4, 5, 6));
      replaceDisk(6);
    });
    Stream.generate(() -> "current").limit(20).forEach(value -> appendValue(log, value));

    cluster.getNode(6).losePower();
    restoreNode(6, disk);

    assertThat(readValues(resolveLog("payments"), 6)).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"payments", "tidemark.metadata"})
  void startsReplicaDespiteTombstoneOfDiscardedHistory(String logName) {
    Response.LogLocation log = resolveLog(logName);

    restoreNode(3, copyDiskOfDiscardedHistory(3, () -> moveLog(log, List.of(1, 2, 4, 5, 6))));

    assertThat(cluster.getNode(3).isActive(log.logId())).isTrue();
  }

  @Test
  void keepsTombstoneWhileOnlyRestoredCatalogListsNode() {
    Response.LogLocation log = resolveLog("payments");
    moveLog(log, List.of(1, 2, 4, 5, 6));
    backUpNodes(FOUNDER_IDS);
    moveLog(log, List.of(1, 2, 3, 5, 7));
    cluster.runFor(Duration.ofSeconds(1));

    restoreBackups();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode(6).findStatus(log.logId())).isEmpty();
  }

  private SimulatedFileSystem.Image copyDiskOfDiscardedHistory(int nodeId, Runnable discardedChanges) {
    backUpNodes(NODE_IDS);
    restoreBackups();
    discardedChanges.run();
    cluster.runFor(Duration.ofSeconds(5));
    SimulatedFileSystem.Image disk = cluster.getNode(nodeId).getFileSystem().copyImage();
    restoreBackups();
    return disk;
  }

  private List<Integer> listMetadataHosts(int nodeId) {
    var description = (StatusResponse.NodeDescription) awaitResult(cluster.client.getAsyncClient()
        .callNode(cluster.getNode(nodeId).getInfo(), new NodeRequest.DescribeNode(), TIMEOUT));
    return description.metadataLog().replicas().stream().map(NodeInfo::nodeId).toList();
  }

  private void replaceDisk(int nodeId) {
    cluster.getNode(nodeId).eraseDisk();
    cluster.getNode(nodeId).start();
  }

  private void restoreNode(int nodeId, SimulatedFileSystem.Image disk) {
    cluster.getNode(nodeId).restoreDisk(disk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));
  }

  private Membership getMembership(Response.LogLocation log, int nodeId) {
    return cluster.getNode(nodeId).findStatus(log.logId()).orElseThrow().membership().membership();
  }
}
