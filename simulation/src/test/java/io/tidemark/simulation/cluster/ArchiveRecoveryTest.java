package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.Retirement;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.model.Decision;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends, uploads and restores after an outage of the store, or beside an incomplete or damaged instance. */
class ArchiveRecoveryTest extends ArchiveScenario {
  private static final int LARGE_RECORD_BYTES = 300 << 10;

  /** The retries are 3.2 s apart, so {@code delayMillis} covers their positions relative to the append. */
  @ParameterizedTest
  @ValueSource(ints = {0, 800, 1600, 2400})
  void appendIsNotRefusedIfTheStoreReturnsWhileItWaits(int delayMillis) {
    fillLogDuringOutage();
    cluster.runFor(Duration.ofMillis(delayMillis));

    CompletableFuture<Long> append = startLargeAppend();
    cluster.runFor(Duration.ofMillis(4500));
    cluster.getObjectStore().refuseRequests((_, _) -> false);

    assertThat(awaitResult(append)).isEqualTo(4);
  }

  @Test
  void appendIsRefusedAfterTheNextFailureOfTheStore() {
    fillLogDuringOutage();

    CompletableFuture<Long> append = startLargeAppend();
    cluster.runFor(Duration.ofSeconds(9));

    assertThat(append).isCompletedExceptionally();
    assertThatThrownBy(append::join).hasMessageContaining("the floor is held by the archive");
  }

  @Test
  void appendIsRefusedIfTheRetryHangs() {
    fillLogDuringOutage();

    CompletableFuture<Long> append = startLargeAppend();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getObjectStore().setHungNodes(List.of(1));
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(append).isCompletedExceptionally();
    assertThat(findState().orElseThrow().getDecisions().listRecent()).extracting(Decision::reason)
        .anyMatch(reason -> reason.contains("refusal threshold"));
  }

  @Test
  void backupOfAnInstanceWithADamagedRetirementUploadsAndDeletes() {
    startWithLog(1);
    appendAndArchive("a", 2);
    backUpAllNodes();
    retireAndDamageInstance();

    restoreDisksAndReboot();
    appendAndArchive("b", 4);
    assertThat(readArchive("")).containsExactly("a0", "a1", "b0", "b1", "b2", "b3");

    trimAndSweep(5);
    cluster.runFor(TIMEOUT);
    assertThat(readArchive("")).containsExactly("b3");
    assertThat(listKeys("/manifests/")).hasSize(1);
  }

  @Test
  void backupOfADrillWithADamagedRetirementPinsTheOriginalAgain() {
    startWithLog(1);
    appendAndArchive("a", 2);
    Manifest original = createReader().selectManifest(LOG_NAME, "");
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    appendAndArchive("drill", 40);
    backUpAllNodes();
    retireAndDamageInstance();
    assertThat(listKeys("/restores/")).isEmpty();

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    assertThat(Retirement.listPinKeys(createReader(), original.keys())).hasSize(1);
    assertThat(readFromFloor()).hasSize(43).startsWith("a0", "a1", "drill0").endsWith("b0");
  }

  /** Release 0.3.0 leaves the same objects whether it never stored a manifest or the store has lost it. */
  @Test
  void drillOfFormat3WithoutAManifestNeedsTheSameSelectionAsAnyDrill() {
    startWithLog(1);
    appendAndArchive("a", 1);
    ArchiveKeys original = createReader().selectManifest(LOG_NAME, "").keys();
    String entryKey = ArchiveKeys.create(LOG_NAME, "drill", 7, 0).formatEntryKey(9, 1, 1, 1);
    cluster.getObjectStore().getObjects().put(entryKey, new byte[1]);

    assertThatThrownBy(() -> readArchive("")).isInstanceOf(ArchiveException.class)
        .hasMessageContaining("archive retire drill --instance drill-7-0 --force");
    assertThat(readArchive(original.getClusterId())).containsExactly("a0");
    assertThat(readArchive(original.instance())).containsExactly("a0");
  }

  /** Leaves a log without room for another large record, whose uploads have reached their longest backoff. */
  private void fillLogDuringOutage() {
    startWithLog(1);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "1MiB")));
    appendAndArchive("a", 1);
    cluster.getObjectStore().refuseRequests((_, _) -> true);
    for (int count = 0; count < 3; count++) {
      appendValue(log, "b".repeat(250 << 10));
    }
    cluster.runFor(TIMEOUT);
  }

  private CompletableFuture<Long> startLargeAppend() {
    return cluster.client.getAsyncClient().openSession(log, "", Duration.ofMinutes(1))
        .thenCompose(session -> session.append(null, new byte[LARGE_RECORD_BYTES]));
  }

  private void retireAndDamageInstance() {
    cluster.getNode(1).kill();
    Retirement.retireInstance(createReader(), createReader().selectManifest(LOG_NAME, ""));
    cluster.getObjectStore().getObjects().get(listKeys("/retired").getFirst())[20] ^= 1;
  }
}
