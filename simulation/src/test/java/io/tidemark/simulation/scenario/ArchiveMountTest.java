package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.retention.ArchiveState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.simulation.runtime.SimulatedObjectStore.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes that find an empty mount point at the archive's URI. The cluster begins with format 3. */
class ArchiveMountTest extends Scenario {
  private final SimulatedObjectStore store = cluster.getObjectStore();

  ArchiveMountTest() {
    super(SimulatedCluster.builder().formatVersion(FormatVersion.V3));
  }

  @Test
  void mountPointThatTheLeaderSharesWithOneFollowerGetsNoRecord() {
    upgradeAllNodes();
    unmountStore(nodeA, nodeB);

    enableArchive();
    appendAndArchive(8);

    assertThat(store.getUnmountedObjects().keySet()).allMatch(key -> key.startsWith("@stores/"));
    assertThat(readRecords(nodeC, 0)).hasSize(8);
    unmountStore();
  }

  @Test
  void markerThatFormat3TookFromAMountPointIsRevised() {
    unmountStore(nodeA);
    enableArchive();
    runUntil("the id of the mount point", () -> getArchive().storeId() != 0);
    long mountPointId = getArchive().storeId();

    unmountStore();
    upgradeAllNodes();
    appendAndArchive(2);

    assertThat(getArchive().storeId()).isNotEqualTo(mountPointId);
  }

  @Test
  void leaderThatLosesTheStoreHandsOver() {
    upgradeAllNodes();
    enableArchive();
    appendAndArchive(2);

    unmountStore(nodeA);
    appendAndArchive(4);

    assertThat(isLeader(nodeA)).isFalse();
    assertThat(store.getUnmountedObjects()).isEmpty();
    unmountStore();
  }

  @Test
  void leaderWhoseStoreHangsHandsOverBeforeItsFirstCallFails() {
    upgradeAllNodes();
    enableArchive();
    appendAndArchive(1);

    store.setHungNodes(List.of(nodeA.getNodeId()));
    producer.appendRecord();
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(isLeader(nodeA)).isFalse();
    store.setHungNodes(List.of());
    appendAndArchive(1);
  }

  @Test
  void leaderThatCannotWriteHandsOver() {
    upgradeAllNodes();
    store.setReadOnlyNodes(List.of(nodeA.getNodeId()));

    enableArchive();
    appendAndArchive(2);

    assertThat(isLeader(nodeA)).isFalse();
  }

  @Test
  void leaderKeepsLeadingWhileNoMajorityReadsTheStore() {
    upgradeAllNodes();
    enableArchive();
    appendAndArchive(2);
    long term = getRaft(nodeA).getTerm();

    unmountStore(nodeA, nodeB, nodeC);
    producer.appendRecord();
    cluster.runFor(TIMEOUT);

    assertThat(getRaft(nodeA).getTerm()).isEqualTo(term);
    assertThat(getArchive().problem()).contains("not mounted");
    unmountStore();
    appendAndArchive(1);
  }

  /** {@code ArchiveIsComplete} fails if the commit lacks its manifest. */
  @Test
  void manifestThatIsWrittenToAnotherStoreIsWrittenAgain() {
    upgradeAllNodes();
    enableArchive();
    appendAndArchive(1);
    cluster.runFor(TIMEOUT);
    store.replaceContent((operation, key) -> operation == Operation.PUT && key.contains("/manifests/"), 2);

    producer.appendRecord();
    appendAndArchive(0);

    assertThat(getArchive().archived().offset()).isEqualTo(2);
  }

  private void upgradeAllNodes() {
    cluster.getNodes().forEach(node -> node.setFormatVersion(FormatVersion.V4));
    cluster.getNodes().forEach(SimulatedNode::kill);
    removeFaults();
    runUntil("format 4",
        () -> cluster.getNodes().stream().allMatch(node -> node.getClusterFormat() == FormatVersion.V4));
    cluster.awaitConvergence(logId);
    if (!isLeader(nodeA)) {
      transferLeadership(nodeA);
    }
  }

  private void unmountStore(SimulatedNode... nodes) {
    List<Integer> nodeIds = Stream.of(nodes).map(SimulatedNode::getNodeId).toList();
    store.setUnmountedNodes(nodeIds);
  }

  private void enableArchive() {
    updateSettings(
        Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms", "retain-bytes", "32KiB"));
  }

  private void appendAndArchive(int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      cluster.awaitResult(producer.startAppend(30_000));
    }
    runUntil("the upload of all records",
        () -> getArchive().archived().offset() == getCommittedLog().getCommitOffset());
  }

  private ArchiveState getArchive() {
    return getCommittedLog().getRetention().archive().orElseThrow();
  }
}
