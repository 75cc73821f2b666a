package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.ArchiveRestore;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore to the end whose last snapshot was replaced before its upload. */
class RestoredFloorTest extends ArchiveScenario {
  @BeforeEach
  void startWithRequiredSnapshots() {
    startWithLog(1);
    commitCommand(log,
        new PolicyCommand.UpdateSettings(Map.of("snapshot-policy", "required", "snapshots-per-kind", "1")));
    appendAndArchive("a", 6);
  }

  @Test
  void firstCutIsUndone() {
    loseSnapshot(4, true);
    // The archive then also has the commits that followed the cut, after which it could delete the records.
    loseSnapshot(4, false);
    restoreLog();

    assertThat(getState().getFloor().offset()).isZero();
    assertThat(readFromFloor()).startsWith("a0", "a1");
    assertThat(getState().getDecisions().listRecent()).extracting(Decision::reason)
        .anyMatch(reason -> reason.contains("cut to offset 4") && reason.contains("earlier floor 0"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void floorReturnsToTheLastArchivedSnapshot(boolean cutsToLostSnapshot) {
    SnapshotInfo archived = awaitResult(cluster.client.uploadSnapshot(log, 2, "ledger", new byte[]{1, 2}));
    trimAndSweep(2);

    loseSnapshot(4, cutsToLostSnapshot);
    restoreLog();

    assertThat(getState().getFloor().offset()).isEqualTo(2);
    assertThat(getState().getSnapshots().listSnapshots()).containsExactly(archived);
    assertThat(awaitResult(cluster.client.downloadSnapshot(log, archived))).containsExactly(1, 2);
    assertThat(readFromFloor()).startsWith("a2", "a3");
    appendAndArchive("c", 1);
    assertThat(readArchive("")).startsWith("a2").endsWith("c0");
  }

  @Test
  void archiveDeletesTheRecordsOnceALaterSnapshotIsUploaded() {
    String firstKey = listKeys("/entries/").getFirst();
    loseSnapshot(4, true);
    assertThat(listKeys("/entries/")).contains(firstKey);

    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.runFor(TIMEOUT);

    assertThat(listKeys("/entries/")).doesNotContain(firstKey);
  }

  /** Leaves an archive that ends between the snapshot at {@code offset} and its successor, and has neither. */
  private void loseSnapshot(long offset, boolean cuts) {
    cluster.getObjectStore().refuseRequests((_, key) -> key.contains("/snapshots/"));
    awaitResult(cluster.client.uploadSnapshot(log, offset, "ledger", new byte[1000]));
    if (cuts) {
      trimAndSweep(offset);
    }
    // Each record fills a segment, and one commit covers at most 16 segments.
    for (int index = 0; index < 60; index++) {
      appendValue(log, "b".repeat(20_000));
    }
    awaitResult(cluster.client.uploadSnapshot(log, offset, "ledger", new byte[2000]));
    cluster.runFor(TIMEOUT);
  }

  private void restoreLog() {
    cluster.getNode(1).kill();
    List<String> snapshotKeys = listKeys("/snapshots/");
    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);
    assertThat(restore.lostSnapshots()).hasSize(1);
    assertThat(listKeys("/snapshots/")).isEqualTo(snapshotKeys);
    cluster.getObjectStore().refuseRequests((_, _) -> false);
    rebootAllHosts();
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(restore));
    cluster.runFor(TIMEOUT);
  }

  private RetentionState getState() {
    return findState().orElseThrow();
  }
}
