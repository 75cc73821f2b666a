package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.LogDescriptor;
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
    assertThat(appendValue(log, "second")).isOne();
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

  private void formatFounder() {
    SimulatedNode founder = cluster.getNode(1);
    founder.losePower();
    founder.eraseDisk();
    founder.formatDisk();
    founder.start();
    cluster.runFor(Duration.ofSeconds(5));
  }
}
