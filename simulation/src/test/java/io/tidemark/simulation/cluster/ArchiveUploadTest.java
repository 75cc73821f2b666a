package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.InstanceSelector;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.Retirement;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads from replicas whose disks or hosts differ. */
class ArchiveUploadTest extends ArchiveScenario {
  /** Node 1 leads. Each digit is a node whose full disk has removed every second checkpoint. */
  @ParameterizedTest
  @ValueSource(strings = {"1", "23", "123"})
  void segmentsWithoutACheckpointAreUploadedRestoredAndCut(String nodeIds) throws IOException {
    startWithLog(3);
    appendAndArchive("a", 1);
    cluster.getObjectStore().refuseRequests((_, _) -> true);
    IntStream.range(0, 8).forEach(index -> appendValue(log, "b" + index + " ".repeat(20_000)));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (char digit : nodeIds.toCharArray()) {
      omitCheckpoints(cluster.getNode(digit - '0'));
    }
    rebootAllHosts();
    transferLeadership(1);

    cluster.getObjectStore().refuseRequests((_, _) -> false);
    appendAndArchive("c", 1);

    for (int floorOffset = 1; floorOffset < 10; floorOffset++) {
      trimAndSweep(floorOffset);
      assertThat(readArchive("")).hasSize(10 - floorOffset);
      assertThat(prepareRestore(floorOffset + 1).endOffset()).isEqualTo(floorOffset + 1);
      listKeys("/restores/").forEach(cluster.getObjectStore().getObjects()::remove);
    }
  }

  @Test
  void manifestNamesTheNewHostOfAFollower() {
    startWithLog(3);
    transferLeadership(1);
    appendAndArchive("a", 1);
    long formerHostId = cluster.getNode(3).getMarkerStore().readPersistentMarker().orElseThrow().hostId();

    cluster.getNode(3).losePower();
    cluster.getNode(3).getMarkerStore().eraseMarker();
    cluster.getNode(3).start();
    cluster.runFor(TIMEOUT);

    assertThat(createReader().selectManifest(LOG_NAME, "").writer().orElseThrow().hostIdsByNodeId()).hasSize(3)
        .doesNotContainValue(formerHostId);
  }

  @Test
  void copyOnOneHostOfItsOriginalDoesNotReplaceIt() {
    startWithLog(3);
    appendAndArchive("a", 1);
    backUpAllNodes();
    appendAndArchive("b", 1);
    Manifest original = createReader().selectManifest(LOG_NAME, "");

    cluster.getNodes().forEach(SimulatedNode::losePower);
    List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).getMarkerStore().eraseMarker());
    restoreDisksAndReboot();
    appendAndArchive("rehearsal", 1);

    assertThatThrownBy(() -> readArchive("")).hasMessageContainingAll("--instance", original.keys().instance())
        .satisfies(error -> {
          var selector = new InstanceSelector(createReader(),
              List.of(error.getMessage().replaceFirst(".*\\(site ([^,]+),.*", "$1")));
          assertThatThrownBy(() -> selector.requireOneSite(selector.listManifests(LOG_NAME)))
              .hasMessageContaining("--instance");
        });
  }

  @Test
  void copyAndOriginalThatStartAnInstanceAtOnceDoNotShareIt() {
    startWithLog(1);
    appendAndArchive("a", 1);
    cluster.getObjectStore().refuseRequests((_, key) -> key.startsWith("events/"));
    log = awaitResult(cluster.client.getAsyncClient().createLog("events",
        findState().orElseThrow().getSettings().toMap(), TIMEOUT));
    appendValue(log, "b");
    cluster.getNode(1).kill();
    SimulatedNode copy = cluster.startCopyAtOtherAddress(1);
    copy.kill();
    // The original's manifest is still under way when the copy starts.
    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.getObjectStore().setExtraLatency((operation, key) -> Duration
        .ofSeconds(operation == SimulatedObjectStore.Operation.PUT && key.contains("/manifests/") ? 20 : 0));
    cluster.getNode(1).start();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNode(1).kill();

    copy.start();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(createReader().listManifests("events")).hasSize(2);
  }

  @Test
  void objectsOfAnUncommittedManifestOutlastTheNextLeadersSweeps() {
    startWithLog(3);
    appendAndArchive("a", 1);
    cluster.getObjectStore().refuseRequests(
        (operation, key) -> operation == SimulatedObjectStore.Operation.LIST && key.endsWith("/manifests/"));
    appendValue(log, "b");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getObjectStore().refuseRequests((_, _) -> false);
    Manifest uncommitted = createReader().selectManifest(LOG_NAME, "");
    assertThat(uncommitted.getRange().endOffset()).isEqualTo(2);
    String lastKey = uncommitted.roots().getLast().slice().key();
    cluster.getNodes().forEach(SimulatedNode::start);

    appendAndArchive("c", 3);
    cluster.runFor(TIMEOUT);

    assertThat(listKeys("/entries/")).contains(lastKey);
  }

  @Test
  void endMarksThatExceedOneCommandDoNotBlockADeletion() {
    startWithLog(1);
    String name = "n".repeat(90);
    String uri = SimulatedObjectStore.URI + ("/" + "d".repeat(100)).repeat(4);
    awaitResult(cluster.client.getAsyncClient().createLog(name, Map.of("archive-uri", uri), Optional.empty(), 128,
        TIMEOUT));
    cluster.runFor(TIMEOUT);
    cluster.getObjectStore().refuseRequests((_, _) -> true);
    var partitions = awaitResult(cluster.client.getAsyncClient().resolvePartitions(name, TIMEOUT));
    partitions
        .forEach(partition -> commitCommand(partition, new PolicyCommand.UpdateSettings(Map.of("archive-uri", ""))));

    awaitResult(deleteLog(partitions.getFirst()));
    cluster.getObjectStore().refuseRequests((_, _) -> false);
    cluster.runFor(TIMEOUT);

    assertThat(listKeys("/ended-")).hasSize(128);
  }

  @Test
  void instanceThatALogLeftForADamagedManifestCanBeRetired() {
    startWithLog(1);
    appendAndArchive("a", 2);
    String instance = createReader().selectManifest(LOG_NAME, "").keys().instance();
    cluster.getObjectStore().getObjects().get(listKeys("/manifests/").getLast())[20] ^= 1;
    rebootAllHosts();
    appendAndArchive("b", 1);
    assertThatThrownBy(() -> readArchive("")).hasMessageContaining("damaged");

    new InstanceSelector(createReader(), List.of(instance)).listNamedDamaged()
        .forEach(keys -> Retirement.retireDamagedInstance(createReader(), keys));

    assertThat(readArchive("")).containsExactly("a0", "a1", "b0");
  }

  @Test
  void storeThatIsReplacedByAnOlderCopyDuringACommitCountsAsUnavailable() {
    startWithLog(3);
    appendAndArchive("a", 1);
    Map<String, byte[]> objects = cluster.getObjectStore().getObjects();
    Map<String, byte[]> olderObjects = new TreeMap<>(objects);
    appendAndArchive("b", 2);
    Map<String, byte[]> currentObjects = new TreeMap<>();
    cluster.getObjectStore().setExtraLatency((operation, key) -> {
      if (operation == SimulatedObjectStore.Operation.PUT && key.contains("/manifests/") && currentObjects.isEmpty()) {
        currentObjects.putAll(objects);
        objects.clear();
        objects.putAll(olderObjects);
      }
      return Duration.ZERO;
    });

    for (String value : List.of("c", "d")) {
      appendValue(log, value);
      cluster.runFor(TIMEOUT);
    }
    assertThat(findState().orElseThrow().findArchive().orElseThrow().archived().offset()).isEqualTo(3);

    objects.clear();
    objects.putAll(currentObjects);
    appendAndArchive("e", 1);
    assertThat(readArchive("")).containsExactly("a0", "b0", "b1", "c", "d", "e0");
  }

  /** A known issue: after a power loss, the term in a manifest's name does not show which history wrote it. */
  @Test
  void expectedToFailDamagedManifestAndAPowerLossKeepTheInstance() {
    startWithLog(1);
    appendAndArchive("a", 1);
    cluster.getObjectStore().getObjects().get(listKeys("/manifests/").getLast())[20] ^= 1;

    rebootAllHosts();
    appendAndArchive("b", 1);

    List<String> startKeys = listKeys("/started");
    assertThatThrownBy(() -> assertThat(startKeys).hasSize(1)).isInstanceOf(AssertionError.class);
  }

  /** A known issue: the store then looks like an older copy. */
  @Test
  void expectedToFailMissingLastObjectStopsNoUpload() {
    startWithLog(1);
    appendAndArchive("a", 1);
    cluster.getObjectStore().getObjects().remove(listKeys("/entries/").getLast());

    appendValue(log, "b");
    cluster.runFor(TIMEOUT);

    long archivedOffset = findState().orElseThrow().findArchive().orElseThrow().archived().offset();
    assertThatThrownBy(() -> assertThat(archivedOffset).isEqualTo(2)).isInstanceOf(AssertionError.class);
  }

  /** A known issue: a restore needs the records below a cut until the cut's entry and snapshot are archived. */
  @Test
  void expectedToFailCutFreesAFullStore() {
    startWithLog(1);
    appendAndArchive("a", 4);
    String firstKey = listKeys("/entries/").getFirst();
    cluster.getObjectStore().refuseRequests((operation, _) -> operation == SimulatedObjectStore.Operation.PUT);

    commitCommand(log, new PolicyCommand.Trim(3));
    cluster.runFor(TIMEOUT);

    List<String> keys = listKeys("/entries/");
    assertThatThrownBy(() -> assertThat(keys).doesNotContain(firstKey)).isInstanceOf(AssertionError.class);
  }

  private void transferLeadership(int nodeId) {
    cluster.pollUntil("the leadership of node " + nodeId, () -> {
      int leaderId = cluster.getNode(nodeId).findStatus(log.logId()).map(status -> status.leaderId()).orElse(0);
      if (leaderId != 0 && leaderId != nodeId) {
        awaitResult(cluster.client.sendRequest(cluster.getNode(leaderId),
            new ReplicaRequest.TransferLeadership(log.logId(), nodeId, 0, false), TIMEOUT));
      }
      return leaderId == nodeId;
    });
  }

  /** Does what a start on a full disk does. */
  private void omitCheckpoints(SimulatedNode node) throws IOException {
    List<Path> files = node.getFileSystem().listFiles().stream().filter(
        file -> file.startsWith(node.getReplicaPath(log.logId())) && file.toString().endsWith(".checkpoint")).sorted()
        .toList();
    assertThat(files).hasSizeGreaterThan(7);
    for (int index = 1; index < files.size() - 1; index += 2) {
      Path file = files.get(index);
      node.getFileSystem().rename(file, Path.of(file.toString().replace(".checkpoint", ".omitted")));
      node.getFileSystem().flushDirectory(file.getParent());
    }
  }
}
