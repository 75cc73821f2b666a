package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveRestore;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log that was cut before it got its archive, which therefore has no earlier floor for a restore. */
class LateArchiveTest extends ArchiveScenario {
  private static final long FLOOR_OFFSET = 4;

  private final String segmentValue = "a".repeat(20_000);

  @BeforeEach
  void startWithCutLog() {
    cluster = new LargeCluster(1, 1, 3, Map.of("archive-roots", SimulatedObjectStore.URI));
    cluster.waitForAllNodes();
    log = awaitResult(cluster.client.getAsyncClient().createLog(LOG_NAME, Map.of("archive-interval", "200ms",
        "max-bytes", "8MiB", "segment-bytes", "16KiB", "snapshots-per-kind", "1"), TIMEOUT));
    appendSegments(6);
    publishSnapshot(1);
    trimAndSweep(FLOOR_OFFSET);
  }

  @Test
  void firstCommitIncludesTheSuccessorOfASnapshotThatIsReplacedDuringItsUpload() {
    cluster.getObjectStore().refuseRequests((_, key) -> key.contains("/snapshots/"));
    setArchiveUri();
    cluster.runFor(Duration.ofSeconds(1));
    SnapshotInfo successor = publishSnapshot(2);
    cluster.runFor(TIMEOUT);
    assertThat(getArchivedOffset()).isEqualTo(FLOOR_OFFSET);
    assertThat(listKeys("/manifests/")).isEmpty();

    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.runUntil("the first manifest", () -> !listKeys("/manifests/").isEmpty());
    restoreLog();

    assertRestoredSnapshot(successor, 2);
  }

  @Test
  void archiveThatLagsBehindEveryRetainedSnapshotHasOneForItsFloor() {
    appendSegments(17);
    SnapshotInfo archived = publishSnapshot(2);
    cluster.getObjectStore().setExtraLatency(
        (_, key) -> key.contains("/manifests/") ? Duration.ofSeconds(1) : Duration.ZERO);
    setArchiveUri();
    cluster.runUntil("the first commit", () -> getArchivedOffset() > FLOOR_OFFSET);
    // Each later snapshot is replaced before the uploads reach it. One commit covers at most 16 segments.
    cluster.getObjectStore().refuseRequests((_, key) -> key.contains("/manifests/"));
    publishSnapshot(3);
    appendSegments(12);
    publishSnapshot(4);
    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.runUntil("the upload of the replaced snapshot's entries", () -> getArchivedOffset() > 23);

    ArchiveRestore restore = restoreLog();

    assertThat(restore.lostSnapshots()).hasSize(1);
    assertRestoredSnapshot(archived, 2);
  }

  @Test
  void snapshotsThatAreAlwaysReplacedBeforeTheirUploadDoNotStopTheArchive() {
    cluster.getObjectStore().refuseRequests((_, key) -> key.contains("/snapshots/"));
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-interval", "1h")));
    setArchiveUri();
    for (int count = 0; count < 4; count++) {
      cluster.runFor(Duration.ofSeconds(1));
      publishSnapshot(count);
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getArchivedOffset()).isEqualTo(6);
  }

  /** A known issue: the entries before the snapshot's publication are committed in steps, and cannot include it. */
  @Test
  void expectedToFailRestoreDuringALongFirstUploadHasASnapshot() {
    appendSegments(17);
    publishSnapshot(2);
    setArchiveUri();
    cluster.runUntil("the first manifest", () -> !listKeys("/manifests/").isEmpty());

    ArchiveRestore restore = restoreLog();

    assertThat(restore.endOffset()).isLessThan(23);
    assertThatThrownBy(() -> assertThat(findState().orElseThrow().getSnapshots().listSnapshots()).isNotEmpty())
        .isInstanceOf(AssertionError.class);
  }

  private void appendSegments(int count) {
    for (int index = 0; index < count; index++) {
      appendValue(log, segmentValue);
    }
  }

  private SnapshotInfo publishSnapshot(int content) {
    return awaitResult(cluster.client.uploadSnapshot(log, FLOOR_OFFSET, "ledger", new byte[]{(byte) content}));
  }

  private void setArchiveUri() {
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", SimulatedObjectStore.URI)));
  }

  private long getArchivedOffset() {
    return findState().flatMap(RetentionState::findArchive).orElseThrow().archived().offset();
  }

  private ArchiveRestore restoreLog() {
    cluster.getNode(1).kill();
    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);
    cluster.getObjectStore().setExtraLatency((_, _) -> Duration.ZERO);
    rebootAllHosts();
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(restore));
    cluster.runFor(TIMEOUT);
    return restore;
  }

  private void assertRestoredSnapshot(SnapshotInfo expected, int content) {
    RetentionState state = findState().orElseThrow();
    assertThat(state.getFloor().offset()).isEqualTo(FLOOR_OFFSET);
    assertThat(state.getSnapshots().listSnapshots()).containsExactly(expected);
    assertThat(awaitResult(cluster.client.downloadSnapshot(log, expected))).containsExactly(content);
  }
}
