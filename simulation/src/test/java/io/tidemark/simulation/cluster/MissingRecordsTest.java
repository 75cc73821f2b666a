package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.ManifestWriter;
import io.tidemark.archive.Retirement;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.Decision;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs whose disks are from before a cut that has deleted archived records. */
class MissingRecordsTest extends ArchiveScenario {
  /** With a cut at 11, the archive has none of the backup's eight records. */
  @ParameterizedTest
  @ValueSource(ints = {3, 11})
  void protectedConsumerHoldsTheFloorUntilTheOperatorEvictsIt(int cutOffset) {
    startWithLog(3);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    appendAndArchive("a", 8);
    backUpAllNodes();
    long missingEndOffset = Math.min(cutOffset, getState().getLocalFloor().offset());
    commitCommand(log, new ConsumerCommand.UnregisterConsumer("audit"));
    appendAndArchive("discarded", 4);
    trimAndSweep(cutOffset);

    restoreDisksAndReboot();
    appendAndArchive("b", 2);
    commitCommand(log, new PolicyCommand.Trim(8));
    rebootAllHosts();

    assertThat(getState().listEvictedConsumerNames()).isEmpty();
    assertThat(getState().getFloor().offset()).isZero();
    assertThat(getState().getDecisions().listRecent()).extracting(Decision::reason)
        .anyMatch(reason -> reason.contains("[0, " + missingEndOffset + ")") && reason.contains("audit"));
    Failure failure = readFailure(0);
    assertThat(failure.code()).isEqualTo(ErrorCode.BELOW_FLOOR);
    assertThat(failure.missingRange().orElseThrow().snapshot().orElseThrow().offset()).isEqualTo(missingEndOffset);
    assertThat(readArchive("")).hasSize((int) (10 - missingEndOffset));

    commitCommand(log, new ConsumerCommand.EvictConsumer("audit", "its records are lost"));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(getState().getFloor().offset()).isEqualTo(missingEndOffset);
    assertThat(readFromFloor()).isEqualTo(readArchive(""));
  }

  @Test
  void floorWaitsForARequiredSnapshotAlsoAfterARestoreFromTheArchive() {
    startWithLog(1);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshot-policy", "required")));
    appendAndArchive("a", 8);
    backUpAllNodes();
    publishSnapshot(4);
    trimAndSweep(4);

    restoreDisksAndReboot();
    appendAndArchive("b", 1);
    assertThat(getState().getFloor().offset()).isZero();
    awaitResult(deleteLog(log));
    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);
    log = awaitResult(startRestoredLog(restore));
    appendAndArchive("c", 1);

    assertThat(restore.missingEndOffset()).isEqualTo(4);
    assertThat(getState().getFloor().offset()).isZero();
    assertThat(readFailure(3).code()).isEqualTo(ErrorCode.CORRUPT_DATA);
    assertThat(readFailure(3).message()).contains("[0, 4)", "publish a snapshot at offset 4");

    publishSnapshot(5);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(readFromFloor()).containsExactly("a4", "a5", "a6", "a7", "b0", "c0");
  }

  @Test
  void forkReliesOnNoObjectThatARunningSweepIsAboutToDelete() {
    startWithLog(1);
    appendAndArchive("a", 8);
    String original = createReader().selectManifest(LOG_NAME, "").keys().instance();
    String firstKey = listKeys("/entries/").getFirst();
    SimulatedNode copy = cluster.startCopyAtOtherAddress(1);
    copy.losePower();
    cluster.getObjectStore().setExtraLatency((operation, key) -> Duration
        .ofSeconds(operation == SimulatedObjectStore.Operation.DELETE && key.contains("/entries/") ? 60 : 0));
    trimAndSweep(4);

    // The deletions are under way, and take effect after 30 s.
    cluster.getNode(1).kill();
    copy.start();
    cluster.runFor(TIMEOUT);
    assertThat(listKeys("/entries/")).contains(firstKey);
    cluster.runFor(TIMEOUT);

    assertThat(listKeys("/entries/")).doesNotContain(firstKey);
    Manifest fork = createReader().listManifests(LOG_NAME).stream()
        .filter(manifest -> !manifest.keys().instance().equals(original)).findAny().orElseThrow();
    assertThat(readArchive(fork.keys().instance())).containsExactly("a4", "a5", "a6", "a7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterPartitionKnowsAConsumerWhoseRegistrationHasNotReachedIt(boolean isEvictable) {
    startWithLog(1);
    awaitResult(cluster.client.getAsyncClient().createLog("events", getState().getSettings().toMap(), Optional.empty(),
        2, TIMEOUT));
    Response.LogLocation first = resolveLog("events:0");
    log = resolveLog("events:1");
    appendAndArchive("a", 8);
    commitCommand(first, new ConsumerCommand.DeclareConsumer("audit"));
    commitCommand(first, new ConsumerCommand.RegisterConsumer("audit", 0, isEvictable, "", ""));
    backUpAllNodes();
    commitCommand(first, new ConsumerCommand.UnregisterConsumer("audit"));
    trimAndSweep(3);

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    assertThat(getState().getFloor().offset()).isEqualTo(isEvictable ? 3 : 0);
    assertThat(((Response.Trimmed) commitCommand(log, new PolicyCommand.Trim(8))).floorOffset())
        .isEqualTo(isEvictable ? 8 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkOfADamagedOrRetiredInstanceIgnoresTheFloorOfAnUnrelatedOne(boolean isRetired) {
    startWithLog(1);
    appendAndArchive("a", 8);
    cluster.getNode(1).kill();
    Manifest own = createReader().selectManifest(LOG_NAME, "");
    if (isRetired) {
      Retirement.retireInstance(createReader(), own);
    } else {
      cluster.getObjectStore().getObjects().get(listKeys("/manifests/").getLast())[20] ^= 1;
    }
    new Manifest(ArchiveKeys.create(LOG_NAME, "drill", 7, 0), own.descriptor().withLogId(7), own.roots(), 4, List.of(),
        0,
        own.access(), false, Optional.of(new ManifestWriter(0, Map.of(1, 0xabL), "", List.of())))
        .putManifest(cluster.getObjectStore().getDirectView(), ArchiveKeys.formatName(1, 1)).join();

    rebootAllHosts();
    appendAndArchive("b", 1);

    assertThat(readFromFloor()).hasSize(9);
  }

  private void publishSnapshot(long offset) {
    commitCommand(log, new SnapshotCommand.PublishExternalSnapshot(offset, "ledger", "file:/snapshot", 1, ""));
  }

  private Failure readFailure(long offset) {
    return ((TidemarkException) catchThrowable(
        () -> awaitResult(cluster.client.readRecords(log, new SubscriptionSpec(offset, false, false, 0, "", TIMEOUT))))
        .getCause()).getFailure();
  }

  private RetentionState getState() {
    return findState().orElseThrow();
  }
}
