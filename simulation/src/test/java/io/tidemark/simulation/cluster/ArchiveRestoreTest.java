package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.RestorePoint;
import io.tidemark.archive.Retirement;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that are created from a restore point. */
class ArchiveRestoreTest extends ArchiveScenario {
  @Test
  void foundersStartFromTheRestorePointAfterAPowerLoss() {
    startWithLog(3);
    appendAndArchive("a", 2);
    startRestoreWithoutStore();

    cluster.getObjectStore().refuseRequests((_, _) -> false);
    rebootAllHosts();

    assertThat(readFromFloor()).containsExactly("a0", "a1");
    assertThat(appendValue(log, "b")).isEqualTo(2);
  }

  @Test
  void lateFounderCopiesFromItsPeersIfTheRestorePointIsGone() {
    startWithLog(3);
    appendAndArchive("a", 2);
    awaitResult(deleteLog(log));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode(3).kill();
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    appendAndArchive("b", 1);
    listKeys("/restores/").forEach(cluster.getObjectStore().getObjects()::remove);

    cluster.getNode(3).start();
    cluster.runFor(TIMEOUT);

    assertThat(cluster.getNode(3).isActive(log.logId())).isTrue();
    assertThat(readValues(log, 3)).hasSize(3);
  }

  @Test
  void refusesTrustInEmptyDisksOfARestoredLog() {
    emptyDisksOfRestoredLog();

    assertThat(awaitResult(cluster.client.sendRequest(cluster.getNode(1),
        new ReplicaRequest.TrustDisk(log.logId(), "alice", "the disk is empty"), TIMEOUT)))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.message()).contains("log delete"));

    assertThat(awaitResult(deleteLog(log))).isNotInstanceOf(Failure.class);
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    assertThat(readFromFloor()).containsExactly("a0", "a1");
  }

  /** The election has its own check, because the copy that justified a trust can be lost afterwards. */
  @Test
  void trustedEmptyDisksElectNoLeaderOfARestoredLog() {
    emptyDisksOfRestoredLog();
    RaftReplica raft = cluster.getNode(1).findReplica(log.logId()).orElseThrow().getRaft();

    raft.trustDisk(new LogRequest.Control(log.logId(), 1, "alice", new PolicyCommand.RecordTrustedDisk(1, "test")),
        LogPosition.START, 0);
    cluster.runFor(TIMEOUT);

    assertThat(raft.isTrusted()).isTrue();
    assertThat(findState()).isEmpty();
  }

  private void emptyDisksOfRestoredLog() {
    startWithLog(1);
    appendAndArchive("a", 2);
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    cluster.runFor(Duration.ofSeconds(1));
    for (SimulatedNode node : cluster.getNodes()) {
      node.losePower();
      node.getMarkerStore().eraseMarker();
      deleteReplicaFiles(node);
    }
    rebootAllHosts();
    cluster.pollUntil("the empty replica runs", () -> cluster.getNode(1).findReplica(log.logId()).isPresent());
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNode(1).findStatus(log.logId()).orElseThrow().waitingFor()).contains("restore the log")
        .doesNotContain("trust-disks");

    // This call is retried, so it replaces the connection from before the reboot.
    cluster.listNodes();
  }

  /** With 20 uploads, offset 5 is under an index node whose name has a later index. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void originalKeepsTheObjectsOfARestoreToAnOffset(boolean hasPinOfFormat3) {
    startWithLog(1);
    appendAndArchive("a", 20);
    // The restore then ends within an object.
    appendValue(log, "b0");
    appendValue(log, "b1");
    appendAndArchive("c", 1);
    List<ArchiveRestore> restores = List.of(prepareRestore(5), prepareRestore(21));
    if (hasPinOfFormat3) {
      restores = restores.stream().map(this::renamePinToFormat3).toList();
    }
    appendAndArchive("d", 3);
    String laterKey = listKeys("/entries/").getLast();
    appendAndArchive("e", 3);

    trimAndSweep(29);

    assertThat(listKeys("/entries/")).doesNotContain(laterKey);
    for (ArchiveRestore restore : restores) {
      awaitResult(deleteLog(log));
      log = awaitResult(startRestoredLog(restore));
      rebootAllHosts();
      assertThat(readFromFloor()).hasSize((int) restore.endOffset());
    }
  }

  @Test
  void restoreToAnOffsetTakesTheFloorOfTheArchiveAndEvictsTheConsumersBelowIt() {
    startWithLog(1);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    appendAndArchive("a", 8);
    commitCommand(log, new ConsumerCommand.UnregisterConsumer("audit"));
    trimAndSweep(4);
    awaitResult(deleteLog(log));

    assertThatThrownBy(() -> prepareRestore(6)).hasMessageContainingAll("protected", "audit", "--force");
    ArchiveRestore restore = prepareRestore(new ArchiveRestore.Target(6, true), Map.of());
    log = awaitResult(startRestoredLog(restore));
    rebootAllHosts();

    assertThat(restore.evictedConsumers()).containsExactly("audit");
    assertThat(readFromFloor()).containsExactly("a4", "a5");
    assertThat(findState().orElseThrow().getDecisions().listRecent()).extracting(Decision::type)
        .containsSubsequence(Decision.Type.EVICTION, Decision.Type.FLOOR_ADVANCE);
    appendAndArchive("b", 1);
  }

  @Test
  void restoreToAnOffsetIsRefusedIfNoSnapshotOfThatTimeCoversTheFloor() {
    startWithLog(1);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshot-policy", "required")));
    appendAndArchive("a", 8);
    commitCommand(log, new SnapshotCommand.PublishExternalSnapshot(4, "ledger", "file:/snapshots/4", 1, ""));
    trimAndSweep(4);

    assertThatThrownBy(() -> prepareRestore(6)).hasMessageContainingAll("offset 6", "floor 4");
    assertThat(listKeys("/restores/")).isEmpty();
  }

  @Test
  void secondRestoreReplaysWithTheSettingsOfTheLogThatWroteTheEntries() {
    startWithLog(1);
    appendValue(log, "a");
    appendValue(log, "b");
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-retain", "1h")));
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    appendAndArchive("c", 1);

    assertThat(prepareRestore(1).settings()).containsEntry("archive-retain",
        LogSettings.DEFAULTS.toMap().get("archive-retain"));
  }

  @Test
  void changedSettingsAreCheckedAndRecordedLikeAnUpdate() {
    startWithLog(1);
    appendAndArchive("a", 2);
    trimAndSweep(1);
    awaitResult(deleteLog(log));

    assertThatThrownBy(() -> prepareRestore(ArchiveRestore.Target.END, Map.of("snapshot-policy", "none")))
        .hasMessageContaining("has a snapshot");
    log = awaitResult(startRestoredLog(prepareRestore(ArchiveRestore.Target.END, Map.of("archive-retain", "1h"))));

    assertThat(findState().orElseThrow().getDecisions().listRecent()).extracting(Decision::reason)
        .anyMatch(reason -> reason.startsWith("archive-retain changed"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/snapshots/", "/decisions/"})
  void restoreOmitsADamagedBlobAndTheLogUploadsAgain(String directory) {
    startWithLog(1);
    appendAndArchive("a", 2);
    awaitResult(cluster.client.uploadSnapshot(log, 1, "ledger", new byte[1000]));
    for (int count = 10; count < 80; count++) {
      commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", Integer.toString(count))));
    }
    appendAndArchive("b", 1);
    awaitResult(deleteLog(log));
    cluster.getObjectStore().getObjects().get(listKeys(directory).getFirst())[500] ^= 1;

    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);
    log = awaitResult(startRestoredLog(restore));
    appendAndArchive("c", 1);

    boolean isSnapshot = directory.equals("/snapshots/");
    assertThat(restore.lostSnapshots()).hasSize(isSnapshot ? 1 : 0);
    assertThat(restore.lostDecisionCount()).isEqualTo(isSnapshot ? 0 : DecisionLog.DECISIONS_PER_PAGE);
  }

  @Test
  void stateOfANewerFormatThanTheClustersIsRefused() {
    startWithLog(1);
    appendAndArchive("a", 1);
    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);

    ArchiveRestore.requireFormat(FormatVersion.V5);
    assertThatThrownBy(() -> ArchiveRestore.requireFormat(FormatVersion.V4))
        .hasMessageContaining("upgrade all its nodes");
  }

  @Test
  void temporaryPinOfAKilledRestoreOfFormat3StopsNoSweep() {
    startWithLog(1);
    appendAndArchive("a", 4);
    String firstKey = listKeys("/entries/").getFirst();
    cluster.getObjectStore().getObjects().put(createReader().selectManifest(LOG_NAME, "").keys().getRestoreDirectory()
        + ArchiveKeys.formatName(1L << 62, 0) + "-1", new byte[1]);

    appendAndArchive("b", 2);
    trimAndSweep(3);

    assertThat(listKeys("/restores/")).isEmpty();
    assertThat(listKeys("/entries/")).doesNotContain(firstKey);
  }

  @Test
  void temporaryPinOfAKilledRestoreExpires() {
    startWithLog(1);
    appendAndArchive("a", 4);
    String firstKey = listKeys("/entries/").getFirst();
    long timeSeconds = cluster.getNode(1).findReplica(log.logId()).orElseThrow().getTimeMillis() / 1000;
    cluster.getObjectStore().getObjects().put(createReader().selectManifest(LOG_NAME, "").keys().getRestoreDirectory()
        + ArchiveKeys.formatName(1L << 62, timeSeconds) + "-1", new byte[1]);
    trimAndSweep(3);
    assertThat(listKeys("/entries/")).contains(firstKey);

    cluster.getNode(1).shiftWallClock(Duration.ofMinutes(11));
    appendAndArchive("b", 1);
    appendAndArchive("c", 1);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(listKeys("/entries/")).doesNotContain(firstKey);
  }

  /** A known issue: nothing tells this pin from that of a log that has yet to upload. */
  @Test
  void expectedToFailPinOfALogThatWasNeverCreatedIsRemoved() {
    startWithLog(1);
    appendAndArchive("a", 1);
    prepareRestore(Long.MAX_VALUE);

    cluster.getNode(1).shiftWallClock(Duration.ofDays(30));
    appendAndArchive("b", 3);

    List<String> pinKeys = listKeys("/restores/");
    assertThatThrownBy(() -> assertThat(pinKeys).isEmpty()).isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/snapshots/", "/decisions/"})
  void restoredLogUploadsAlthoughABlobIsDamagedAfterItsVerification(String directory) {
    startWithLog(1);
    appendAndArchive("a", 1);
    awaitResult(cluster.client.uploadSnapshot(log, 1, "ledger", new byte[1000]));
    for (int count = 10; count < 80; count++) {
      commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", Integer.toString(count))));
    }
    awaitResult(deleteLog(log));
    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);
    String key = listKeys(directory).getFirst();
    String name = key.substring(key.indexOf(directory));
    byte[] blob = cluster.getObjectStore().getObjects().get(key);
    blob[500] ^= 1;

    log = awaitResult(startRestoredLog(restore));
    appendAndArchive("b", 2);
    assertThat(prepareRestore(Long.MAX_VALUE).endOffset()).isEqualTo(3);
    assertThat(listKeys(name)).hasSize(1);

    blob[500] ^= 1;
    cluster.runFor(TIMEOUT);
    assertThat(listKeys(name)).hasSize(2);
    assertThat(readArchive("")).containsExactly("a0", "b0", "b1");
  }

  @Test
  void restoreToTheFloorAtTheStartOfASegmentUploads() {
    startWithLog(1);
    appendAndArchive("a", 4);
    trimAndSweep(2);
    awaitResult(deleteLog(log));

    log = awaitResult(startRestoredLog(prepareRestore(2)));
    appendAndArchive("b", 1);

    assertThat(readArchive("")).containsExactly("b0");
  }

  @Test
  void restoredLogThatLacksItsLastInheritedObjectKeepsItsLeader() {
    startWithLog(3);
    appendAndArchive("a", 2);
    awaitResult(deleteLog(log));
    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);
    cluster.getObjectStore().getObjects().remove(listKeys("/entries/").getLast());

    log = awaitResult(startRestoredLog(restore));
    cluster.runFor(Duration.ofSeconds(1));
    long term = cluster.getNode(1).findStatus(log.logId()).orElseThrow().term();
    cluster.runFor(TIMEOUT);

    assertThat(cluster.getNode(1).findStatus(log.logId()).orElseThrow().term()).isEqualTo(term);
    assertThat(findState().flatMap(RetentionState::findArchive).orElseThrow().problem()).contains("is missing");
  }

  @Test
  void restoreToAnOffsetIsRefusedIfTheSnapshotOfItsFloorIsLost() {
    startWithLog(1);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshot-policy", "required")));
    appendAndArchive("a", 2);
    awaitResult(cluster.client.uploadSnapshot(log, 1, "ledger", new byte[1000]));
    trimAndSweep(1);
    appendAndArchive("b", 2);
    listKeys("/snapshots/").forEach(cluster.getObjectStore().getObjects()::remove);

    assertThatThrownBy(() -> prepareRestore(3)).hasMessageContainingAll("offset 3", "no snapshot", "floor 1");
  }

  /** The backup verifies its objects before the successor's pending deletions take effect. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfRetiredInstanceRefersToNoDeletedObject(boolean isSweepRunning) {
    startWithLog(1);
    appendAndArchive("a", 2);
    ArchiveKeys retiredKeys = createReader().selectManifest(LOG_NAME, "").keys();
    cluster.getNode(1).kill();
    SimulatedNode successor = cluster.startCopyAtOtherAddress(1);
    cluster.runFor(Duration.ofSeconds(5));
    rebootAllHosts();
    appendAndArchive("b", 6);
    cluster.getNode(1).kill();
    Retirement.retireInstance(createReader(), createReader().selectManifest(LOG_NAME, retiredKeys.instance()));
    ArchiveKeys successorKeys = createReader().selectManifest(LOG_NAME, "").keys();
    cluster.getObjectStore().setExtraLatency((operation, key) -> isSweepRunning
        && operation == SimulatedObjectStore.Operation.DELETE && key.startsWith(retiredKeys.getEntryDirectory())
            ? TIMEOUT
            : Duration.ZERO);
    // The successor's floor gets a higher entry index than the retired instance's end, but a lower offset.
    SimulatedClient client = cluster.createClientOfCopy(successor);
    Response.LogLocation copy = awaitResult(client.getAsyncClient().resolveLog(LOG_NAME, TIMEOUT));
    for (int count = 10; count < 60; count++) {
      awaitResult(client.commitCommand(copy,
          new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", Integer.toString(count)))));
    }
    AsyncSession session = awaitResult(client.getAsyncClient().openSession(copy, "", TIMEOUT));
    for (int count = 0; count < 3; count++) {
      awaitResult(session.append(null, new byte[20_000]));
    }
    cluster.runFor(Duration.ofSeconds(2));
    awaitResult(client.commitCommand(copy, new PolicyCommand.Trim(4)));
    cluster.runFor(Duration.ofSeconds(5));

    rebootAllHosts();
    appendAndArchive("c", 1);
    cluster.getObjectStore().setExtraLatency((_, _) -> Duration.ZERO);
    cluster.runFor(TIMEOUT);

    String instance = createReader().listManifests(LOG_NAME).stream().map(Manifest::keys)
        .filter(keys -> !keys.equals(successorKeys)).findFirst().orElseThrow().instance();
    assertThat(readArchive(instance)).endsWith("c0").isEqualTo(readFromFloor());
  }

  /** Replaces the log by a restored one, whose replicas cannot read their restore point. */
  private void startRestoreWithoutStore() {
    awaitResult(deleteLog(log));
    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);
    cluster.getObjectStore().refuseRequests((_, _) -> true);
    var _ = startRestoredLog(restore);
    cluster.runFor(Duration.ofSeconds(30));
    log = resolveLog(LOG_NAME);
  }

  /** Gives the pin the name that release 0.3.0 chose: the index of the last restored entry. */
  private ArchiveRestore renamePinToFormat3(ArchiveRestore restore) {
    String key = restore.settings().get("archive-origin");
    RestorePoint point = RestorePoint.readPoint(cluster.getObjectStore().getDirectView(), key).join();
    String oldKey =
        point.source().getRestoreDirectory() + ArchiveKeys.formatName(point.checkpoint().tail().getIndex(), 0) + "-1";
    cluster.getObjectStore().getObjects().put(oldKey, cluster.getObjectStore().getObjects().remove(key));
    restore.settings().put("archive-origin", oldKey);
    return restore;
  }
}
