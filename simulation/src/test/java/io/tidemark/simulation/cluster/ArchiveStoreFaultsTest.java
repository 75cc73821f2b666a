package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.InstanceSelector;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.Retirement;
import io.tidemark.archive.Succession;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that is unavailable, outdated, full or damaged, and the remedies that the manual gives. */
@Tag("long")
class ArchiveStoreFaultsTest extends ArchiveScenario {
  @Test
  void damagedNewestManifestAndAChangeOfLeaderKeepTheInstance() {
    startWithLog(3);
    rebootAllHosts();
    appendAndArchive("a", 2);
    cluster.getObjectStore().getObjects().get(listKeys("/manifests/").getLast())[20] ^= 1;

    SimulatedNode leader = cluster.getNode(cluster.getNode(1).findStatus(log.logId()).orElseThrow().leaderId());
    leader.kill();
    cluster.runFor(TIMEOUT);
    leader.start();
    appendAndArchive("b", 1);

    assertThat(createReader().listManifests(LOG_NAME)).hasSize(1);
    assertThat(readArchive("")).containsExactly("a0", "a1", "b0");
  }

  @Test
  void restoredDisksDoNotContinueAnInstanceWhoseManifestIsDamaged() {
    startWithLog(3);
    appendAndArchive("a", 1);
    backUpAllNodes();
    appendAndArchive("discarded", 2);
    String instance = createReader().selectManifest(LOG_NAME, "").keys().instance();
    cluster.getObjectStore().getObjects().get(listKeys("/manifests/").getLast())[20] ^= 1;

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    assertThat(listKeys("/manifests/")).anyMatch(key -> !key.contains(instance + "/"));
  }

  @Test
  void endMarkThatOnlyAnOlderCopyOfTheStoreHasIsStoredAgain() {
    startWithLog(3);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("retain-bytes", "1MiB")));
    appendAndArchive("a", 1);
    Map<String, byte[]> objects = cluster.getObjectStore().getObjects();
    Map<String, byte[]> olderObjects = new TreeMap<>(objects);
    appendAndArchive("b", 1);
    Map<String, byte[]> currentObjects = new TreeMap<>(objects);
    objects.clear();
    objects.putAll(olderObjects);

    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", "")));
    cluster.runFor(TIMEOUT);
    assertThat(createReader().isClosed(createReader().selectManifest(LOG_NAME, ""))).isTrue();
    objects.clear();
    objects.putAll(currentObjects);
    cluster.runFor(TIMEOUT);

    assertThat(createReader().isClosed(createReader().selectManifest(LOG_NAME, ""))).isTrue();
  }

  /** Release 0.3.0 let another log's {@code archive-uri} create such a directory. */
  @Test
  void directoryAmongTheManifestsIsIgnored() {
    startWithLog(1);
    appendAndArchive("a", 1);
    ArchiveKeys keys = createReader().selectManifest(LOG_NAME, "").keys();
    cluster.getObjectStore().getObjects()
        .put(keys.getManifestDirectory() + ArchiveKeys.formatName(1L << 60, 1) + "/other/object", new byte[1]);

    assertThat(readArchive("")).containsExactly("a0");
    appendAndArchive("b", 1);

    assertThat(createReader().listManifests(LOG_NAME)).extracting(Manifest::keys).containsExactly(keys);
    assertThat(prepareRestore(Long.MAX_VALUE).endOffset()).isEqualTo(2);
  }

  @Test
  void commandsCountTowardTheBudgetUntilTheyAreArchived() {
    startWithLog(1);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "1MiB")));
    appendAndArchive("a", 1);
    cluster.getObjectStore().refuseRequests((_, _) -> true);

    assertThatThrownBy(() -> {
      while (getStoredBytes() < 2 << 20) {
        awaitResult(CompletableFuture.allOf(IntStream.range(0, 20)
            .mapToObj(_ -> cluster.client.commitCommand(log,
                new SessionCommand.OpenSession("s".repeat(100))))
            .toArray(CompletableFuture[]::new)));
        cluster.runFor(Duration.ofMillis(200));
      }
    }).hasMessageContaining("accepts only commands that can free space");

    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.runFor(TIMEOUT);
    appendAndArchive("b", 1);
  }

  @Test
  void logLeavesAnInstanceThatLacksItsNewestObjectByATrimAndANewUri() {
    startWithLog(1);
    appendAndArchive("a", 4);
    cluster.getObjectStore().getObjects().remove(listKeys("/entries/").getLast());
    appendValue(log, "b");
    cluster.runFor(TIMEOUT);

    trimAndSweep(findState().orElseThrow().getLocalFloor().offset());
    for (String uri : List.of("", SimulatedObjectStore.URI)) {
      commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", uri)));
    }
    appendAndArchive("c", 1);

    assertThat(readArchive("")).endsWith("a3", "b", "c0").isEqualTo(readFromFloor());
  }

  @Test
  void enlargedStoreAppliesTheCutsThatWaitedForIt() {
    startWithLog(1);
    appendAndArchive("a", 4);
    String firstKey = listKeys("/entries/").getFirst();
    cluster.getObjectStore().refuseRequests((operation, _) -> operation == SimulatedObjectStore.Operation.PUT);
    trimAndSweep(3);

    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.runFor(TIMEOUT);

    assertThat(listKeys("/entries/")).doesNotContain(firstKey);
  }

  @Test
  void removingThePinOfAKilledRestoreResumesTheDeletions() {
    startWithLog(1);
    appendAndArchive("a", 4);
    String firstKey = listKeys("/entries/").getFirst();
    ArchiveRestore restore = prepareRestore(Long.MAX_VALUE);
    trimAndSweep(3);
    assertThat(listKeys("/entries/")).contains(firstKey);

    ArchiveRestore.removeOrigin(createReader(), restore.settings());
    appendAndArchive("b", 1);
    cluster.runFor(TIMEOUT);

    assertThat(listKeys("/entries/")).doesNotContain(firstKey);
  }

  @Test
  void instanceThatLostMarkersHaveEndedHasACompleteSuccessorAndCanBeRetired() {
    startWithLog(1);
    appendAndArchive("a", 4);
    String firstKey = listKeys("/entries/").getFirst();
    Manifest former = createReader().selectManifest(LOG_NAME, "");
    cluster.getNode(1).losePower();
    cluster.getNode(1).getMarkerStore().eraseMarker();
    rebootAllHosts();
    appendAndArchive("b", 1);

    requireSuccessorInOwnCluster(former);
    Retirement.retireInstance(createReader(), former);
    trimAndSweep(3);

    assertThat(readArchive("")).containsExactly("a3", "b0");
    assertThat(listKeys("/entries/")).doesNotContain(firstKey);
  }

  @Test
  void instanceWithDiscardedRecordsHasNoCompleteSuccessor() {
    startWithLog(1);
    appendAndArchive("a", 2);
    backUpAllNodes();
    appendAndArchive("discarded", 1);
    Manifest former = createReader().selectManifest(LOG_NAME, "");
    restoreDisksAndReboot();
    appendAndArchive("b", 3);

    assertThatThrownBy(() -> requireSuccessorInOwnCluster(former)).hasMessageContaining("up to its end offset 3");
  }

  private void requireSuccessorInOwnCluster(Manifest source) {
    new Succession(createReader(), List.of(source.keys().getClusterId())).requireComplete(List.of(source));
  }

  @Test
  void followerWhoseStoreHangsDoesNotDelayTheUploads() {
    startWithLog(3);
    appendAndArchive("a", 1);
    int leaderId = cluster.getNode(1).findStatus(log.logId()).orElseThrow().leaderId();
    cluster.getObjectStore().setHungNodes(List.of(leaderId % 3 + 1));

    for (int count = 0; count < 400; count++) {
      long offset = appendValue(log, "b".repeat(20_000));
      cluster.runFor(Duration.ofMillis(100));
      assertThat(offset - findState().orElseThrow().findArchive().orElseThrow().archived().offset()).isLessThan(30);
    }
  }

  /** Release 0.3.0 stored neither claims nor the start object. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void instanceWithoutItsManifestIsDamagedUntilItIsRetired(boolean isOfFormat3) {
    startWithLog(1);
    appendAndArchive("a", 1);
    backUpAllNodes();
    appendAndArchive("discarded", 1);
    restoreDisksAndReboot();
    appendAndArchive("b", 1);
    ArchiveKeys keys = createReader().selectManifest(LOG_NAME, "").keys();
    cluster.getNode(1).kill();
    for (String infix : isOfFormat3 ? List.of("/manifests/", "/writers/", "/started") : List.of("/manifests/")) {
      listKeys(keys.instance() + infix).forEach(cluster.getObjectStore().getObjects()::remove);
    }

    assertThatThrownBy(() -> readArchive("")).isInstanceOf(ArchiveException.class)
        .hasMessageContainingAll("has no manifest", keys.instance());
    new InstanceSelector(createReader(), List.of(keys.instance())).listNamedDamaged()
        .forEach(damaged -> Retirement.retireDamagedInstance(createReader(), damaged));
    assertThat(readArchive("")).containsExactly("a0", "discarded0");
  }

  @Test
  void firstPartitionWithoutAnUploadFailsOnlyItsLog() {
    startWithLog(1);
    cluster.getObjectStore().refuseRequests((operation, key) -> operation == SimulatedObjectStore.Operation.PUT
        && key.startsWith(Partitions.formatName("events", 0)) && key.contains("/manifests/"));
    awaitResult(cluster.client.getAsyncClient().createLog("events", Map.of("archive-uri", SimulatedObjectStore.URI),
        Optional.empty(), 2, TIMEOUT));
    cluster.runFor(TIMEOUT);

    assertThatThrownBy(() -> new InstanceSelector(createReader(), List.of()).selectPartitions("events"))
        .isInstanceOf(ArchiveException.class).hasMessageContaining("lacks partition");
  }

  @Test
  void verificationReadsAReplacedSnapshot() {
    startWithLog(1);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", "1")));
    for (int offset = 1; offset <= 2; offset++) {
      appendAndArchive("a", 1);
      awaitResult(cluster.client.uploadSnapshot(log, offset, "ledger", new byte[1000]));
    }
    appendAndArchive("b", 1);
    assertThat(readArchive("")).hasSize(3);

    cluster.getObjectStore().getObjects().get(listKeys("/snapshots/").getFirst())[500] ^= 1;

    assertThatThrownBy(() -> readArchive("")).hasMessageContaining("SHA-256");
  }

  @Test
  void damagedRetirementOfAnotherInstanceStopsNoFork() {
    startWithLog(1);
    appendAndArchive("a", 1);
    backUpAllNodes();
    appendAndArchive("discarded", 1);
    cluster.getObjectStore().getObjects().put(LOG_NAME + "/drill-7-0/retired", new byte[9]);

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    assertThat(readArchive("")).containsExactly("a0", "b0");
  }

  @Test
  void logThatWasRestoredInPlaceTwiceIsOfOneSite() {
    startWithLog(1);
    appendAndArchive("a", 1);
    for (int count = 0; count < 2; count++) {
      awaitResult(deleteLog(log));
      Manifest source = createReader().selectManifest(LOG_NAME, "");
      log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
      appendAndArchive("b", 1);

      new InstanceSelector(createReader(), List.of()).requireOneSite(List.of(source));
      Retirement.retireInstance(createReader(), source);
    }

    assertThat(readArchive("")).containsExactly("a0", "b0", "b0");
  }

  private long getStoredBytes() {
    var raft = cluster.getNode(1).findReplica(log.logId()).orElseThrow().getRaft();
    return raft.getSegments().getLastStart().bytePosition() - raft.getSegments().getFirstStart().bytePosition();
  }
}
