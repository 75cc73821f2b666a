package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.InstanceSelector;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.ManifestWriter;
import io.tidemark.archive.Retirement;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.ArchiveView;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.storage.marker.NodeMarker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An archived log whose disks are restored or copied, so that it has two histories. */
class ArchiveHistoryTest extends ArchiveScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void powerLossKeepsTheInstanceAndItsDeletions(int nodeCount) {
    startWithLog(nodeCount);
    appendAndArchive("a", 4);
    String firstKey = listKeys("/entries/").getFirst();
    // The leader stores a manifest that it cannot commit.
    cluster.getObjectStore().refuseRequests(
        (operation, key) -> operation == SimulatedObjectStore.Operation.LIST && key.endsWith("/manifests/"));
    appendValue(log, "b");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getObjectStore().refuseRequests((_, _) -> false);

    rebootAllHosts();
    appendAndArchive("c", 1);
    trimAndSweep(4);

    assertThat(createReader().listManifests(LOG_NAME)).hasSize(1);
    assertThat(readArchive("")).containsExactly("b", "c0");
    assertThat(listKeys("/entries/")).doesNotContain(firstKey);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void copyOfAStoppedClusterNeitherHidesNorDeletesTheRecordsOfItsOriginal(int nodeCount) {
    startWithLog(nodeCount);
    appendAndArchive("a", 6);
    ArchiveKeys original = createReader().selectManifest(LOG_NAME, "").keys();
    cluster.getNodes().forEach(SimulatedNode::kill);

    cluster.getNodes().forEach(node -> copies.add(cluster.startCopyAtOtherAddress(node.getNodeId())));
    SimulatedClient copyClient = cluster.createClientOfCopy(copies.getFirst());
    Response.LogLocation copy = awaitResult(copyClient.getAsyncClient().resolveLog(LOG_NAME, TIMEOUT));
    awaitResult(copyClient.commitCommand(copy, new PolicyCommand.Trim(5)));
    cluster.runFor(Duration.ofSeconds(10));
    copies.forEach(SimulatedNode::kill);

    assertThatThrownBy(() -> readArchive("")).hasMessageContainingAll("--instance", original.instance());
    rebootAllHosts();
    appendAndArchive("b", 1);
    assertThat(readFromFloor()).hasSize(7);
    assertThat(readArchive(original.instance())).hasSize(7);
    assertThatThrownBy(() -> readArchive("")).hasMessageContaining("--instance").satisfies(error -> assertThat(
        readArchive(error.getMessage().replaceFirst(".*" + original.instance() + " \\(site ([^,]+),.*", "$1")))
        .hasSize(7));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restoredDisksContinueInANewInstanceThatReplacesTheDiscardedOne(int nodeCount) {
    startWithLog(nodeCount);
    appendAndArchive("a", 2);
    backUpAllNodes();
    rebootAllHosts();
    appendAndArchive("discarded", 3);
    String discarded = createReader().selectManifest(LOG_NAME, "").keys().instance();

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    assertThat(readArchive("")).containsExactly("a0", "a1", "b0");
    assertThat(readArchive(discarded)).hasSize(5);
  }

  @Test
  void archiveThatIsSetAgainAfterADiskRestoreReplacesTheDiscardedOne() {
    startWithLog(3);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", "", "retain-bytes", "1MiB")));
    backUpAllNodes();
    IntStream.range(0, 10).forEach(_ -> appendValue(log, "discarded"));
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", SimulatedObjectStore.URI)));
    appendAndArchive("discarded", 1);

    restoreDisksAndReboot();
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", SimulatedObjectStore.URI)));
    appendAndArchive("b", 1);

    assertThat(readArchive("")).containsExactly("b0");
  }

  /** The disks of the backup have the last two of its eight records. */
  @ParameterizedTest
  @ValueSource(ints = {3, 11})
  void restoredDisksGiveUpOnlyTheRecordsThatALaterCutHasDeleted(int cutOffset) {
    startWithLog(3);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, true, "", ""));
    appendAndArchive("a", 8);
    backUpAllNodes();
    long localFloorOffset = findState().orElseThrow().getLocalFloor().offset();
    commitCommand(log, new ConsumerCommand.UnregisterConsumer("audit"));
    appendAndArchive("discarded", 4);
    trimAndSweep(cutOffset);

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    long floorOffset = Math.min(cutOffset, localFloorOffset);
    assertThat(findState().orElseThrow().getFloor().offset()).isPositive().isEqualTo(floorOffset);
    assertThat(findState().orElseThrow().listEvictedConsumerNames()).containsExactly("audit");
    assertThat(readArchive("")).hasSize((int) (9 - floorOffset)).isEqualTo(readFromFloor());
  }

  @Test
  void instanceWithAManifestOfAHigherTermIsLeft() {
    startWithLog(3);
    appendAndArchive("a", 1);
    Manifest foreign = createReader().selectManifest(LOG_NAME, "");
    foreign.putManifest(cluster.getObjectStore().getDirectView(), ArchiveKeys.formatName(1L << 50, 1)).join();

    appendAndArchive("b", 1);

    assertThat(readArchive("")).containsExactly("a0", "b0");
  }

  @Test
  void restoredLogDoesNotReplaceAnOriginalThatStillExists() {
    startWithLog(1);
    appendAndArchive("a", 1);
    Manifest original = createReader().selectManifest(LOG_NAME, "");
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    appendAndArchive("drill", 1);
    assertThat(readArchive("")).containsExactly("a0", "drill0");

    original.putManifest(cluster.getObjectStore().getDirectView(), ArchiveKeys.formatName(1L << 50, 1)).join();

    assertThatThrownBy(() -> readArchive("")).hasMessageContaining("--instance");
  }

  @Test
  void logThatADiscardedHistoryRestoredDoesNotReplaceTheDeletedOne() {
    startWithLog(1);
    appendAndArchive("a", 1);
    backUpAllNodes();
    Response.LogLocation original = log;
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    appendAndArchive("discarded", 1);
    restoreDisksAndReboot();
    log = original;
    appendAndArchive("b", 2);

    awaitResult(deleteLog(log));

    assertThatThrownBy(() -> readArchive("")).hasMessageContaining("--instance");
  }

  @Test
  void restoreToAnOffsetBeforeAForkFindsTheSnapshotOfTheEarlierInstance() {
    startWithLog(1);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", "1")));
    appendAndArchive("a", 1);
    awaitResult(cluster.client.uploadSnapshot(log, 1, "ledger", new byte[1000]));
    appendAndArchive("b", 2);
    awaitResult(cluster.client.uploadSnapshot(log, 3, "ledger", new byte[2000]));
    appendAndArchive("c", 1);
    backUpAllNodes();
    appendAndArchive("discarded", 1);
    restoreDisksAndReboot();
    awaitResult(deleteLog(log));

    ArchiveRestore restore = prepareRestore(2);
    log = awaitResult(startRestoredLog(restore));
    appendAndArchive("d", 1);

    assertThat(restore.lostSnapshots()).isEmpty();
    assertThat(findState().orElseThrow().getSnapshots().listSnapshots()).extracting(SnapshotInfo::offset)
        .containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiringAllInstancesOfADrillReleasesTheOriginalInAnyOrder(boolean isNewestFirst) {
    startWithLog(1);
    appendAndArchive("a", 1);
    List<Manifest> drills = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      awaitResult(deleteLog(log));
      log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
      appendAndArchive("drill", 1);
      drills.add(createReader().selectManifest(LOG_NAME, ""));
    }
    cluster.getNode(1).kill();

    (isNewestFirst ? drills.reversed() : drills).forEach(drill -> Retirement.retireInstance(createReader(), drill));

    assertThat(listKeys("/restores/")).isEmpty();
  }

  @Test
  void siteThatMayBeOnlyAPartOfItsClusterIsRefused() {
    startWithLog(1);
    appendAndArchive("a", 1);
    Manifest orders = createReader().selectManifest(LOG_NAME, "");
    long hostId = orders.writer().orElseThrow().hostIdsByNodeId().values().iterator().next();
    String site = "large@" + Long.toHexString(hostId);
    new Manifest(ArchiveKeys.create("payments", "large", 7, 0), orders.descriptor().withLogId(7), orders.roots(), 0,
        List.of(), 0, orders.access(), false, Optional.of(new ManifestWriter(0, Map.of(2, 0xabL), "", List.of())))
        .putManifest(cluster.getObjectStore().getDirectView(), ArchiveKeys.formatName(1, 1)).join();

    assertThatThrownBy(new InstanceSelector(createReader(), List.of(site))::requireWholeSites)
        .hasMessageContainingAll("payments", "large@ab");
    new InstanceSelector(createReader(), List.of(site, "large@ab")).requireWholeSites();
  }

  @Test
  void backupIsRestoredAgainAfterItsDiscardedInstanceWasRetired() {
    startWithLog(1);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("retain-bytes", "1MiB")));
    appendAndArchive("a", 3);
    backUpAllNodes();
    appendAndArchive("discarded", 2);
    trimAndSweep(5);
    Manifest discarded = createReader().selectManifest(LOG_NAME, "");
    restoreDisksAndReboot();
    Retirement.retireInstance(createReader(), discarded);

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    assertThat(readArchive("")).containsExactly("a0", "a1", "a2", "b0");
  }

  /** Both the original and the host of the copy have a marker of format 3, and so has the manifest. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheOriginalHostContinuesAnInstanceOfFormat3(boolean isCopy) {
    startWithLog(1);
    appendAndArchive("a", 1);
    SimulatedNode node = cluster.getNode(1);
    node.losePower();
    Manifest newest = createReader().selectManifest(LOG_NAME, "");
    new Manifest(newest.keys(), newest.descriptor(), newest.roots(), 0, List.of(), newest.timeMillis(), newest.access(),
        false, Optional.empty()).putManifest(cluster.getObjectStore().getDirectView(),
            listKeys("/manifests/").getLast().substring(newest.keys().getManifestDirectory().length()))
        .join();
    NodeMarker marker = node.getMarkerStore().readPersistentMarker().orElseThrow();
    if (isCopy) {
      node = cluster.startCopyAtOtherAddress(1);
      node.losePower();
    }
    node.getMarkerStore().setMarker(
        new NodeMarker(marker.clusterUuid(), marker.dataDirectory(), marker.address(), List.of(), marker.logs()));

    node.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(createReader().listManifests(LOG_NAME)).hasSize(isCopy ? 2 : 1)
        .anyMatch(manifest -> manifest.writer().isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedArchiveIsMarkedOnceTheStoreReturns(boolean losesPower) {
    startWithLog(3);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("retain-bytes", "1MiB")));
    appendAndArchive("a", 1);
    ArchiveReader reader = createReader();
    assertThat(reader.isClosed(reader.selectManifest(LOG_NAME, ""))).isFalse();
    cluster.getObjectStore().refuseRequests((_, _) -> true);
    if (losesPower) {
      rebootAllHosts();
    }

    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", "")));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(reader.isClosed(reader.selectManifest(LOG_NAME, ""))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void removedArchiveIsMarkedAfterADeletionOrARebootBeforeTheStoreReturns(boolean deletesLog, boolean reboots) {
    startWithLog(3);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("retain-bytes", "1MiB")));
    appendAndArchive("a", 1);
    cluster.getObjectStore().refuseRequests((_, _) -> true);
    // The newest manifest then has an earlier generation than the log.
    rebootAllHosts();
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", "")));
    // A restart then replays no entry from before the change.
    IntStream.range(0, 4).forEach(_ -> appendValue(log, "b".repeat(20_000)));
    if (deletesLog) {
      awaitResult(deleteLog(log));
    }
    cluster.runFor(Duration.ofSeconds(1));
    if (reboots) {
      rebootAllHosts();
    }

    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.runFor(TIMEOUT);

    assertThat(createReader().isClosed(createReader().selectManifest(LOG_NAME, ""))).isTrue();
    long logId = deletesLog ? LogDescriptor.METADATA_LOG_ID : log.logId();
    assertThat(new ArchiveView(cluster.getNode(1).findReplica(logId).orElseThrow().getRetention()).getEndMarks())
        .isEmpty();
  }

  @Test
  void olderCopyOfTheStoreForksNoLogAfterAReboot() {
    startWithLog(3);
    appendAndArchive("a", 2);
    NavigableMap<String, byte[]> objects = cluster.getObjectStore().getObjects();
    Map<String, byte[]> olderObjects = new TreeMap<>(objects);
    appendAndArchive("b", 2);
    Map<String, byte[]> currentObjects = new TreeMap<>(objects);

    objects.clear();
    objects.putAll(olderObjects);
    rebootAllHosts();
    cluster.runFor(TIMEOUT);
    String problem = findState().flatMap(RetentionState::findArchive).orElseThrow().problem();
    objects.clear();
    objects.putAll(currentObjects);
    appendAndArchive("c", 1);

    assertThat(createReader().listManifests(LOG_NAME)).hasSize(1);
    assertThat(readArchive("")).hasSize(5);
    assertThat(problem).contains("older copy");
  }

  @Test
  void damagedManifestFailsOnlyTheSelectionsThatCouldMeanIt() {
    startWithLog(1);
    appendAndArchive("a", 1);
    String instance = createReader().selectManifest(LOG_NAME, "").keys().instance();
    ArchiveKeys drill = ArchiveKeys.create(LOG_NAME, "drill", 7, 0);
    cluster.getObjectStore().getObjects().put(drill.getManifestDirectory() + ArchiveKeys.formatName(1, 1), new byte[9]);

    assertThat(readArchive(instance)).containsExactly("a0");
    assertThat(readArchive("large")).containsExactly("a0");
    for (String selector : List.of("", "drill", "drill@1", drill.instance())) {
      assertThatThrownBy(() -> readArchive(selector)).hasMessageContainingAll(drill.instance(), "damaged");
    }
  }

  /** The copy stands for a site that was restored under the id of the lost one, and of which a drill exists. */
  @Test
  void retirementByAClusterIdThatTwoSitesShareNeedsAnInstance() {
    startWithLog(1);
    appendAndArchive("a", 1);
    Manifest lost = createReader().selectManifest(LOG_NAME, "");
    cluster.getNode(1).kill();
    copies.add(cluster.startCopyAtOtherAddress(1));
    cluster.runFor(TIMEOUT);
    List<Manifest> all = createReader().listManifests(LOG_NAME);
    List<Manifest> live = all.stream().filter(manifest -> !manifest.keys().equals(lost.keys())).toList();

    new InstanceSelector(createReader(), List.of()).requireOneSite(List.of(lost));
    assertThatThrownBy(() -> new InstanceSelector(createReader(), List.of()).requireOneSite(all))
        .hasMessageContainingAll("--instance", lost.keys().instance(), live.getFirst().keys().instance());
    String clusterId = lost.keys().getClusterId();
    new InstanceSelector(createReader(), List.of(clusterId)).requireOneSite(List.of(lost));
    assertThatThrownBy(() -> new InstanceSelector(createReader(), List.of(clusterId)).requireOneSite(all))
        .hasMessageContaining("several sites");
    Retirement.retireInstance(createReader(), lost);
    assertThatThrownBy(() -> new InstanceSelector(createReader(), List.of()).requireOneSite(live))
        .hasMessageContaining("--instance");
    new InstanceSelector(createReader(), List.of(live.getFirst().keys().instance())).requireOneSite(live);
  }

  @Test
  void idleLogOfFormat3IsOfTheSiteOfItsUpgradedCluster() {
    startWithLog(1);
    appendAndArchive("a", 1);
    Manifest orders = createReader().selectManifest(LOG_NAME, "");
    List<Manifest> manifests = Stream.of(Optional.<ManifestWriter>empty(),
        Optional.of(new ManifestWriter(0, Map.of(1, -5L), "", List.of())),
        Optional.of(new ManifestWriter(0, Map.of(1, 5L), "", List.of())))
        .map(writer -> new Manifest(orders.keys(), orders.descriptor(), orders.roots(), 0, List.of(), 0,
            orders.access(), false, writer))
        .toList();
    var selector = new InstanceSelector(createReader(), List.of());

    selector.requireOneSite(manifests.subList(0, 2));
    assertThatThrownBy(() -> selector.requireOneSite(List.of(manifests.getFirst(), manifests.getLast())))
        .hasMessageContaining("several sites");
  }

  @Test
  void damagedLastObjectStopsNoUpload() {
    startWithLog(3);
    appendAndArchive("a", 2);
    String lastKey = listKeys("/entries/").getLast();

    cluster.getObjectStore().getObjects().compute(lastKey, (_, bytes) -> new byte[bytes.length]);
    appendAndArchive("b", 1);
    rebootAllHosts();
    appendAndArchive("c", 1);

    assertThat(createReader().listManifests(LOG_NAME)).hasSize(1);
    assertThat(prepareRestore(Long.MAX_VALUE).endOffset()).isEqualTo(4);
  }

  @Test
  void backupOfARetiredDrillPinsTheOriginalAgain() {
    startWithLog(1);
    appendAndArchive("a", 2);
    Manifest original = createReader().selectManifest(LOG_NAME, "");
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    appendAndArchive("drill", 1);
    backUpAllNodes();
    cluster.getNode(1).kill();
    Retirement.retireInstance(createReader(), createReader().selectManifest(LOG_NAME, ""));
    assertThat(listKeys("/restores/")).isEmpty();

    restoreDisksAndReboot();
    assertThat(Retirement.listPinKeys(createReader(), original.keys())).hasSize(1);

    cluster.getNode(1).kill();
    createReader().listManifests(LOG_NAME).stream().filter(manifest -> !manifest.keys().equals(original.keys()))
        .forEach(fork -> Retirement.retireInstance(createReader(), fork));
    assertThat(listKeys("/restores/")).isEmpty();
  }

  /** A known issue: hosts without their markers cannot be told from those of a copy. */
  @Test
  void expectedToFailPowerLossThatErasesEveryMarkerKeepsTheInstance() {
    startWithLog(1);
    appendAndArchive("a", 1);

    cluster.getNode(1).losePower();
    cluster.getNode(1).getMarkerStore().eraseMarker();
    rebootAllHosts();
    appendAndArchive("b", 1);

    List<Manifest> manifests = createReader().listManifests(LOG_NAME);
    assertThatThrownBy(() -> assertThat(manifests).hasSize(1)).isInstanceOf(AssertionError.class);
  }
}
