package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Markers show a restore across a reboot, and their own faults do not affect a healthy cluster. */
class PersistentMarkerTest extends RestoreScenario {
  private static final List<Integer> MAJORITY_IDS = List.of(1, 2, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusesNoOffsetAfterThreeDisksAreRestoredAndRebooted(boolean stopsOrderly) {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "first");
    List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.runFor(Duration.ofSeconds(5));
    // The session's entry is in the backup, so only the record distinguishes the disks.
    AsyncSession session = awaitResult(cluster.client.getAsyncClient().openSession(log, "", TIMEOUT));
    Map<Integer, SimulatedFileSystem.Image> images = new TreeMap<>();
    MAJORITY_IDS.forEach(nodeId -> images.put(nodeId, cluster.getNode(nodeId).getFileSystem().copyImage()));
    cluster.runFor(Duration.ofMillis(100));
    awaitResult(session.append(null, new byte[1]));
    if (stopsOrderly) {
      MAJORITY_IDS.forEach(nodeId -> cluster.getNode(nodeId).stop());
    }
    cluster.runFor(Duration.ofMillis(1100));

    cluster.getNodes().forEach(SimulatedNode::losePower);
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restoreDisk(image));
    rebootAllHosts();

    assertThat(cluster.getNodes()).noneMatch(node -> node.isActive(log.logId()));
    assertThat(cluster.getNode(1).findStatus(log.logId()).orElseThrow().waitingFor()).contains("restored",
        "log trust-disks");
    // A connection from before a power loss would lose the request.
    FOUNDER_IDS.forEach(nodeId -> cluster.getNetwork().resetConnections(cluster.client.getHostId(), nodeId));
    cluster.runFor(Duration.ofSeconds(1));
    trustDisks(log, MAJORITY_IDS);
    assertThat(appendValue(log, "second")).isEqualTo(getRangeEndAfter(log, 1));
    cluster.runFor(Duration.ofSeconds(2));
    rebootAllHosts();
    assertThat(readValues(log)).containsExactly("first", "second");
  }

  @Test
  void resumesAfterAllDisksAreRestoredAndRebooted() {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "kept");
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "discarded");
    cluster.runFor(Duration.ofSeconds(2));

    restoreDisksAndReboot();

    assertThat(readValues(resolveLog("payments"))).containsExactly("kept");
  }

  @Test
  void resumesMovedLogByTrustAfterAllDisksAreRestoredAndRebooted() {
    startCluster(5, 7);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    appendValue(resolveLog("payments"), "kept");
    backUpNodes(IntStream.rangeClosed(1, 7).boxed().toList());
    moveLog(log, List.of(1, 2, 3, 6, 7));
    appendValue(resolveLog("payments"), "discarded");
    cluster.runFor(Duration.ofSeconds(2));
    restoreDisksAndReboot();
    FOUNDER_IDS.forEach(nodeId -> cluster.getNetwork().resetConnections(cluster.client.getHostId(), nodeId));
    cluster.runFor(Duration.ofSeconds(1));

    trustDisks(log, FOUNDER_IDS);
    appendValue(resolveLog("payments"), "current");
    cluster.runFor(Duration.ofSeconds(2));
    rebootAllHosts();

    assertThat(readValues(resolveLog("payments"), 5)).containsExactly("kept", "current");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void electsNoLeaderAmongRestoredAndRebootedFormerVoters(int replacedCount) {
    startCluster(5, 10);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    backUpNodes(FOUNDER_IDS);
    moveLog(log, IntStream.rangeClosed(1 + replacedCount, 5 + replacedCount).boxed().toList());
    appendValue(resolveLog("payments"), "payment");
    cluster.runFor(Duration.ofSeconds(1));
    JOINED_IDS.forEach(cluster::isolateNode);

    restoreDisksAndReboot();

    assertThat(FOUNDER_IDS).noneMatch(nodeId -> cluster.getNode(nodeId).isActive(log.logId()));
  }

  @Test
  void recoversOnlyFounderThatIsFormattedAgain() {
    startCluster(1, 5);
    cluster.runFor(Duration.ofSeconds(20));
    Response.LogLocation log = createLog("payments");
    appendValue(log, "payment");
    cluster.isolateNode(1);
    // The first formatting must not erase the evidence that the second needs.
    formatFounder();
    formatFounder();
    assertThat(cluster.getNode(1).isActive(LogDescriptor.METADATA_LOG_ID)).isFalse();

    cluster.restoreAllLinks();

    cluster.runUntil("the rejoin of the founder", () -> cluster.getNode(1).isActive(log.logId()));
    assertThat(readValues(log, 1)).containsExactly("payment");
  }

  @Test
  void foundsNewClusterWhenOnlyFounderIsFormattedAndAllPeersAreEmpty() {
    startCluster(1, 3);
    appendValue(createLog("payments"), "payment");
    cluster.runFor(Duration.ofSeconds(20));
    cluster.getNodes().forEach(SimulatedNode::eraseDisk);
    formatFounder();
    cluster.getNode(2).start();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getNode(1).isActive(LogDescriptor.METADATA_LOG_ID)).as("before node 3 answers").isFalse();

    cluster.getNode(3).start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getNodes()).allMatch(node -> node.isActive(LogDescriptor.METADATA_LOG_ID));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsRestoredAndRebootedBackupsWithoutClusterUuid(boolean completesUpgrade) {
    startClusterWithoutUuid();
    Response.LogLocation log = createLog("payments");
    appendValue(log, "first");
    backUpNodes(MAJORITY_IDS);
    if (completesUpgrade) {
      cluster.getNodes().forEach(node -> node.setFormatVersion(FormatVersion.CURRENT));
      cluster.getNodes().forEach(SimulatedNode::kill);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(10));
      assertThat(cluster.getNodes()).allMatch(node -> node.getClusterFormat() == FormatVersion.CURRENT);
    }
    List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).kill());
    appendValue(log, "second");
    cluster.runFor(Duration.ofSeconds(2));

    restoreDisksAndReboot();

    assertThat(MAJORITY_IDS).noneMatch(nodeId -> cluster.getNode(nodeId).isActive(log.logId()));
  }

  @Test
  void foundsNewClusterWhenOnlyNodeIsFormattedAgain() {
    startCluster(1, 1);
    appendValue(createLog("payments"), "payment");
    cluster.runFor(Duration.ofSeconds(2));

    formatFounder();

    assertThat(cluster.getNode(1).isActive(LogDescriptor.METADATA_LOG_ID)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(SimulatedMarkerStore.Condition.class)
  void appendsStopsAndRebootsDespiteFaultyMarkerStores(SimulatedMarkerStore.Condition condition) {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "first");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(node -> node.getMarkerStore().setCondition(condition));
    appendValue(log, "second");

    cluster.getNodes().forEach(SimulatedNode::stop);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getNodes()).noneMatch(SimulatedNode::isRunning);
    rebootAllHosts();

    assertThat(appendValue(log, "third")).isEqualTo(2);
  }

  @Test
  void isolatedReadReplicaServesLocalReadsAfterRestartWithoutReboot() {
    startCluster(5, 6);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    cluster.callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), ""));
    cluster.runUntil("the read replica", () -> cluster.getNode(6).isReadReplica(log.logId()));
    IntStream.range(0, 5).forEach(_ -> appendValue(log, "x".repeat(300_000)));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.isolateNode(6);

    cluster.getNode(6).kill();
    cluster.getNode(6).start();

    assertThat(awaitResult(cluster.client.readRecords(log, new SubscriptionSpec(0, false, true, 6, "", TIMEOUT))))
        .isNotEmpty();
  }

  /** Without its first founder's proposal, a cluster of format 1 has no UUID, like one of release 0.1.0. */
  private void startClusterWithoutUuid() {
    cluster = new LargeCluster(5, 3, Map.of());
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(node -> node.setFormatVersion(FormatVersion.V1));
    cluster.getNode(1).eraseDisk();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void formatFounder() {
    SimulatedNode founder = cluster.getNode(1);
    founder.losePower();
    founder.eraseDisk();
    founder.formatDisk();
    founder.start();
    cluster.runFor(Duration.ofSeconds(5));
  }
}
