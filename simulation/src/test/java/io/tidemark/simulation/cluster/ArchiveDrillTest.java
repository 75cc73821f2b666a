package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.Retirement;
import io.tidemark.archive.Succession;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A drill that is not retired must cost its original nothing. */
class ArchiveDrillTest extends ArchiveScenario {
  private long restoreCount;

  @Test
  void backupOfARetiredInstanceIgnoresTheFloorOfADrillThatDeletedNothing() {
    startWithLog(1);
    appendAndArchive("a", 6);
    backUpAllNodes();
    Manifest original = createReader().selectManifest(LOG_NAME, "");
    cluster.getNode(1).kill();
    copies.add(cluster.startCopyAtOtherAddress(1));
    cluster.runFor(TIMEOUT);
    copies.removeFirst().kill();
    Manifest drill = createReader().listManifests(LOG_NAME).stream()
        .filter(manifest -> !manifest.keys().equals(original.keys())).findFirst().orElseThrow();
    putManifest(drill, drill.keys(), 5, drill.access());
    Retirement.retireInstance(createReader(), original);

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    assertThat(readFromFloor()).containsExactly("a0", "a1", "a2", "a3", "a4", "a5", "b0");
  }

  /** A known issue: release 0.3.0 announces no sweep, so one may be running. */
  @Test
  void expectedToFailBackupOfARetiredInstanceIgnoresTheFloorOfADrillOfFormat3() {
    startWithLog(1);
    appendAndArchive("a", 6);
    backUpAllNodes();
    cluster.getNode(1).kill();
    Manifest original = createReader().selectManifest(LOG_NAME, "");
    LogSettings settings = LogSettings.DEFAULTS.withChanges(prepareRestore(Long.MAX_VALUE).settings());
    var descriptor = new LogDescriptor(7, LOG_NAME, List.of(1), settings, 8 << 20);
    new Manifest(ArchiveKeys.create(LOG_NAME, "drill", 7, 0), descriptor, original.roots(), 5, List.of(),
        original.timeMillis(), original.access(), false, Optional.empty())
        .putManifest(cluster.getObjectStore().getDirectView(), ArchiveKeys.formatName(1, 1)).join();
    Retirement.retireInstance(createReader(), original);

    restoreDisksAndReboot();
    appendAndArchive("b", 1);

    List<String> values = readFromFloor();
    assertThatThrownBy(() -> assertThat(values).startsWith("a0")).isInstanceOf(AssertionError.class);
  }

  @Test
  void retirementIsRefusedUntilTheNamedSuccessorHasEveryLogUpToItsEnd() {
    List<Manifest> sources = archiveAndDeleteLogs();
    sources.forEach(source -> restoreAs("drill", source, Long.MAX_VALUE));
    assertThatThrownBy(() -> requireSuccessor("successor", sources)).isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("successor", "'orders'");

    restoreAs("successor", sources.getFirst(), Long.MAX_VALUE);
    assertThatThrownBy(() -> requireSuccessor("successor", sources)).hasMessageContaining("'refunds'");

    restoreAs("successor", sources.getLast(), 1);
    assertThatThrownBy(() -> requireSuccessor("successor", sources)).hasMessageContaining("'refunds'");

    restoreAs("successor", sources.getLast(), Long.MAX_VALUE);
    assertThatCode(() -> requireSuccessor("successor", sources)).doesNotThrowAnyException();
  }

  @Test
  void logThatItsOwnClusterHasRestoredIsSucceededThroughThatInstance() {
    Manifest original = archiveAndDeleteLogs().getFirst();
    Manifest continued = restoreAs(original.keys().getClusterId(), original, Long.MAX_VALUE);
    List<Manifest> sources = List.of(original, continued);
    assertThatThrownBy(() -> requireSuccessor("successor", sources)).hasMessageContaining("'orders'");

    restoreAs("successor", continued, Long.MAX_VALUE);

    assertThatCode(() -> requireSuccessor("successor", sources)).doesNotThrowAnyException();
  }

  @Test
  void retirementIsRefusedIfTheSuccessorHasTheIdOfTheLostClusterAndLacksALog() {
    List<Manifest> sources = archiveAndDeleteLogs();
    String clusterId = sources.getFirst().keys().getClusterId();
    sources.forEach(source -> restoreAs("drill", source, Long.MAX_VALUE));
    restoreAs(clusterId, "new-uuid", sources.getFirst(), Long.MAX_VALUE);
    assertThatThrownBy(() -> requireSuccessor(clusterId, sources)).hasMessageContaining("'refunds'");

    restoreAs(clusterId, "new-uuid", sources.getLast(), Long.MAX_VALUE);
    assertThatCode(() -> requireSuccessor(clusterId, sources)).doesNotThrowAnyException();
  }

  @Test
  void successorThatSharesItsIdWithADrillMustBeNamedByItsInstances() {
    List<Manifest> sources = archiveAndDeleteLogs();
    restoreAs("site-b", "drill-uuid", sources.getLast(), Long.MAX_VALUE);
    Manifest first = restoreAs("site-b", "new-uuid", sources.getFirst(), Long.MAX_VALUE);
    assertThatThrownBy(() -> requireSuccessor("site-b", sources)).hasMessageContaining("several clusters");

    Manifest last = restoreAs("site-b", "new-uuid", sources.getLast(), Long.MAX_VALUE);
    var succession = new Succession(createReader(), List.of(first.keys().instance(), last.keys().instance()));
    assertThatCode(() -> succession.requireComplete(sources)).doesNotThrowAnyException();
  }

  private void requireSuccessor(String successorName, List<Manifest> sources) {
    new Succession(createReader(), List.of(successorName)).requireComplete(sources);
  }

  /** Returns the manifests of {@code orders} and {@code refunds}, which have two records each. */
  private List<Manifest> archiveAndDeleteLogs() {
    startWithLog(1);
    Response.LogLocation refunds = awaitResult(cluster.client.getAsyncClient().createLog("refunds",
        Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms"), TIMEOUT));
    return List.of(log, refunds).stream().map(location -> {
      appendValue(location, "a");
      appendValue(location, "b");
      awaitResult(deleteLog(location));
      return createReader().selectManifest(location.name(), "");
    }).toList();
  }

  private Manifest restoreAs(String clusterId, Manifest source, long toOffset) {
    return restoreAs(clusterId,
        source.keys().isOfCluster(clusterId) ? source.access().clusterUuid() : clusterId + "-uuid",
        source, toOffset);
  }

  /** The simulator has one cluster id, so the restored log's manifest is copied to an instance of {@code clusterId}. */
  private Manifest restoreAs(String clusterId, String clusterUuid, Manifest source, long toOffset) {
    String logName = source.keys().logName();
    ArchiveRestore restore = ArchiveRestore.prepareRestore(createReader(), source.keys(),
        new ArchiveRestore.Target(toOffset, false), new PendingRestore("operator", "test"), Map.of(), ++restoreCount,
        cluster.client.getAsyncClient().getEventLoop().getTimeMillis());
    Response.LogLocation restored = awaitResult(cluster.client.getAsyncClient().createLog(logName, restore.settings(),
        Optional.of(restore.firstOffset()), 0, TIMEOUT));
    cluster.runFor(Duration.ofSeconds(2));
    Manifest manifest = createReader()
        .findManifest(ArchiveKeys.create(logName, source.keys().getClusterId(), restored.logId(), 0)).orElseThrow();
    awaitResult(deleteLog(restored));
    ArchiveKeys keys = ArchiveKeys.create(logName, clusterId, restored.logId(), 0);
    putManifest(manifest, keys, manifest.floorOffset(),
        new ArchivedAccess(List.of(), List.of(), List.of(), clusterUuid, 0, 0));
    return createReader().findManifest(keys).orElseThrow();
  }

  private void putManifest(Manifest manifest, ArchiveKeys keys, long floorOffset, ArchivedAccess access) {
    new Manifest(keys, manifest.descriptor(), manifest.roots(), floorOffset, manifest.snapshotIds(),
        manifest.timeMillis(), access, false, manifest.writer())
        .putManifest(cluster.getObjectStore().getDirectView(), ArchiveKeys.formatName(1L << 60, 1)).join();
  }
}
