package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose disks hold snapshots and decision pages of a discarded history under current names. */
@SuppressWarnings("NullAway.Init") // Each test calls createHistories.
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
@Tag("long")
class DiscardedBlobsTest extends RestoreScenario {
  private Response.LogLocation log;
  private List<SimulatedFileSystem.Image> discardedImages;
  private Map<String, ByteBuffer> discardedBlobs;
  private Map<String, ByteBuffer> expectedBlobs;
  private List<SnapshotInfo> snapshots;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesBlobsBeforeActivation(boolean installsCheckpoint) {
    createHistories(installsCheckpoint);
    List<Response> expectedDecisions = listDecisions();

    for (SimulatedNode node : cluster.getNodes()) {
      restoreDiscardedDisk(node);
      cluster.runUntil("the activation", () -> node.isActive(log.logId()));

      assertThat(readBlobFiles(node)).containsAllEntriesOf(expectedBlobs);
      cluster.runFor(Duration.ofSeconds(3));
    }
    assertThat(listDecisions()).isEqualTo(expectedDecisions);
    assertThat(snapshots)
        .allSatisfy(snapshot -> assertThat(awaitResult(readSnapshot(1, snapshot))).hasValue("current"));
  }

  @Test
  void servesNoDiscardedSnapshotWhileItsReplacementIsBlocked() {
    createHistories(false);
    SimulatedNode node = cluster.getNode(1);
    restoreDiscardedDisk(node);
    cluster.runUntil("the manifests", () -> node.findReplica(log.logId())
        .filter(replica -> replica.getRetention().getSnapshots().listSnapshots().containsAll(snapshots)).isPresent());
    node.stallMaintenance();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(snapshots).allSatisfy(snapshot -> assertThat(awaitResult(readSnapshot(1, snapshot))).isEmpty());
    assertThat(node.isActive(log.logId())).isFalse();
  }

  @Test
  void replacesBlobsDespitePowerLosses() {
    createHistories(false);
    SimulatedNode node = cluster.getNode(1);
    for (int operationCount = 1; operationCount < 120; operationCount += 3) {
      restoreDiscardedDisk(node);
      cluster.runUntil("the replica's start", () -> node.findReplica(log.logId()).isPresent());
      long endCount = node.getFileSystem().getOperationCount() + operationCount;
      cluster.runUntil("the disk operations",
          () -> node.getFileSystem().getOperationCount() >= endCount || node.isActive(log.logId()));
      node.losePower();
      node.start();
      cluster.runUntil("the activation", () -> node.isActive(log.logId()));

      assertThat(readBlobFiles(node)).as("operationCount=" + operationCount).containsAllEntriesOf(expectedBlobs);
    }
  }

  @Test
  void deletesDiscardedBlobsWhoseNamesTheLogHasNotReached() {
    createHistories(false);
    assertThat(discardedBlobs).containsKey("decisions-3.blob");
    assertThat(expectedBlobs).doesNotContainKey("decisions-3.blob");

    restoreDiscardedDisk(cluster.getNode(1));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readBlobFiles(cluster.getNode(1))).isEqualTo(expectedBlobs);
  }

  /** Node 1 is the first source of each fetch, and cannot replace its blobs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsNoDiscardedPageFromPeer(boolean erasesDisk) throws IOException {
    createHistories(true);
    cluster.pollUntil("node 5 leads", () -> {
      int leaderId = cluster.getNode(5).findStatus(log.logId()).orElseThrow().leaderId();
      if (leaderId != 5 && leaderId != 0) {
        awaitResult(cluster.client.sendRequest(cluster.getNode(leaderId),
            new ReplicaRequest.TransferLeadership(log.logId(), 5), TIMEOUT));
      }
      return leaderId == 5;
    });
    SimulatedNode source = cluster.getNode(1);
    source.kill();
    writeDiscardedBlob(source, "decisions-0.blob");
    writeDiscardedBlob(source, "decisions-1.blob");
    source.start();
    cluster.runUntil("the source's activation", () -> source.isActive(log.logId()));
    source.stallMaintenance();
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode target = cluster.getNode(2);
    target.kill();
    if (erasesDisk) {
      target.eraseDisk();
    } else {
      writeDiscardedBlob(target, "decisions-0.blob");
    }
    target.start();
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(readBlobFiles(source)).containsEntry("decisions-0.blob", discardedBlobs.get("decisions-0.blob"));
    assertThat(readBlobFiles(target)).isEqualTo(expectedBlobs);
  }

  @Test
  void neitherServesNorDeletesMismatchedPageThatNoPeerCanReplace() throws IOException {
    // Without the cut, replay would write the page again.
    createHistories(true);
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      writeDiscardedBlob(node, "decisions-0.blob");
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(awaitResult(cluster.client.queryLog(log, new Query.ListDecisions(33))))
        .isInstanceOf(RetentionResponse.DecisionList.class);
    assertThatThrownBy(() -> awaitResult(cluster.client.queryLog(log, new Query.ListDecisions(1))))
        .isInstanceOf(CompletionException.class);
    assertThat(readBlobFiles(cluster.getNode(1))).containsOnlyKeys(expectedBlobs.keySet());
  }

  @Test
  void servesPageBeforeOneThatNoReplicaHasUnlessItIsOfTheDiscardedHistory() throws IOException {
    createHistories(true);
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      writeBlobFile(node, "decisions-1.blob", ByteBuffer.allocate(1));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(
        ((RetentionResponse.DecisionList) awaitResult(cluster.client.queryLog(log, new Query.ListDecisions(1))))
            .decisions().getFirst().decisionId())
        .isEqualTo(1);

    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      writeDiscardedBlob(node, "decisions-0.blob");
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
    assertThatThrownBy(() -> awaitResult(cluster.client.queryLog(log, new Query.ListDecisions(1))))
        .hasMessageContaining("decisions-0");
  }

  @Test
  void verifiesBlobsWhoseHeadersHaveNoSha256() throws IOException {
    createHistories(false);
    SnapshotInfo large = awaitResult(cluster.client.uploadSnapshot(log, 0, "large", new byte[512 << 10]));
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode node = cluster.getNode(1);
    String largeFileName = "snapshot-" + large.snapshotId() + ".blob";
    ByteBuffer largeFile = removeSha256(Objects.requireNonNull(readBlobFiles(node).get(largeFileName)));
    node.kill();
    writeBlobFile(node, largeFileName, largeFile);
    for (Map.Entry<String, ByteBuffer> blob : discardedBlobs.entrySet()) {
      if (expectedBlobs.containsKey(blob.getKey())) {
        writeBlobFile(node, blob.getKey(), removeSha256(blob.getValue()));
      }
    }

    node.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(readBlobFiles(node)).containsAllEntriesOf(expectedBlobs).containsEntry(largeFileName, largeFile);
    assertThat(awaitResult(readSnapshot(1, large))).isPresent();
  }

  /** Returns a copy of {@code file} with the header of release 0.1.0, which lacks the last 36 bytes of the value. */
  private static ByteBuffer removeSha256(ByteBuffer file) {
    ByteBuffer copy = ByteBuffer.wrap(file.array().clone());
    int valueBytes = copy.getInt(12) - 36;
    copy.putInt(12, valueBytes).putInt(16, valueBytes - Integer.BYTES).put(16 + valueBytes, new byte[36]);
    CRC32C checksum = new CRC32C();
    checksum.update(copy.array(), 4, 12 + valueBytes);
    return copy.putInt(0, (int) checksum.getValue());
  }

  private void writeDiscardedBlob(SimulatedNode node, String fileName) throws IOException {
    writeBlobFile(node, fileName, Objects.requireNonNull(discardedBlobs.get(fileName)));
  }

  private void writeBlobFile(SimulatedNode node, String fileName, ByteBuffer content) throws IOException {
    Path path = node.getReplicaPath(log.logId()).resolve("blobs").resolve(fileName);
    try (FileHandle file = node.getFileSystem().openFile(path, OpenOption.WRITE)) {
      file.truncate(0);
      file.write(content.duplicate(), 0);
      file.flush();
    }
  }

  private void createHistories(boolean cutsLog) {
    startCluster(5, 5);
    log = createLog("payments");
    backUpNodes(FOUNDER_IDS);
    restoreBackups();
    publishSnapshots("discard", 0);
    addDecisions(140);
    awaitResult(cluster.client.uploadSnapshot(log, 0, "late", new byte[1]));
    cluster.runFor(Duration.ofSeconds(3));
    discardedImages = cluster.getNodes().stream().map(node -> node.getFileSystem().copyImage()).toList();
    discardedBlobs = readBlobFiles(cluster.getNode(1));
    restoreBackups();
    snapshots = publishSnapshots("current", 0);
    assertThat(snapshots)
        .anyMatch(snapshot -> discardedBlobs.containsKey("snapshot-" + snapshot.snapshotId() + ".blob"));
    addDecisions(70);
    if (cutsLog) {
      long offset = 0;
      for (int index = 0; index < 30; index++) {
        offset = appendValue(log, "x".repeat(1 << 16));
      }
      snapshots = publishSnapshots("current", offset);
      awaitResult(cluster.client.getAsyncClient().commitCommand(log, new PolicyCommand.Trim(offset),
          Optional.of(new Precondition(getLeaderEpochId(), 0, Optional.empty(), false)), TIMEOUT));
    }
    cluster.runFor(Duration.ofSeconds(5));
    // The discarded history has no records, so after a cut its replicas need a checkpoint.
    assertThat(cluster.getNodes())
        .allMatch(node -> (node.findStatus(log.logId()).orElseThrow().firstStoredOffset() > 0) == cutsLog);
    expectedBlobs = readBlobFiles(cluster.getNode(1));
  }

  private List<SnapshotInfo> publishSnapshots(String content, long offset) {
    long leaderEpochId = offset == 0 ? 0 : getLeaderEpochId();
    List<SnapshotInfo> published = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      // Snapshot ids are entry indexes, so different strides make some ids of the two histories equal.
      if (content.equals("current")) {
        awaitResult(cluster.client.commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "8MiB"))));
      }
      published.add(awaitResult(cluster.client.uploadSnapshot(log,
          new SnapshotCommand.BeginSnapshot(offset, "kind-" + index, content.length(), leaderEpochId),
          content.getBytes(StandardCharsets.UTF_8))));
    }
    return published;
  }

  /** Returns the position token that an offset above a detected restore needs. */
  private long getLeaderEpochId() {
    return ((ReadResponse.Version) awaitResult(cluster.client.queryLog(log, new Query.GetOffsets(true)))).version()
        .endLeaderEpochId();
  }

  private void addDecisions(int decisionCount) {
    for (int index = 0; index < decisionCount; index++) {
      awaitResult(cluster.client.commitCommand(log,
          new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", Integer.toString(3 + index % 2)))));
    }
  }

  private List<Response> listDecisions() {
    return LongStream.of(1, 33, 65)
        .mapToObj(fromId -> awaitResult(cluster.client.queryLog(log, new Query.ListDecisions(fromId)))).toList();
  }

  private CompletableFuture<Optional<String>> readSnapshot(int nodeId, SnapshotInfo snapshot) {
    CompletableFuture<Optional<String>> content = new CompletableFuture<>();
    cluster.client.getAsyncClient().callNode(cluster.getNode(nodeId).getInfo(),
        new SnapshotRequest.ReadSnapshotChunk(log.logId(), snapshot.snapshotId(), 0, 100), List.of(), TIMEOUT,
        (response, payload) -> content.complete(
            response instanceof Failure ? Optional.empty() : Optional.of(payload.toString(StandardCharsets.UTF_8))));
    return content;
  }

  private void restoreDiscardedDisk(SimulatedNode node) {
    node.losePower();
    node.restoreDisk(discardedImages.get(node.getNodeId() - 1));
    node.start();
  }

  private Map<String, ByteBuffer> readBlobFiles(SimulatedNode node) {
    Map<String, ByteBuffer> contents = new TreeMap<>();
    for (Path file : node.getFileSystem().listFiles()) {
      if (file.startsWith(node.getReplicaPath(log.logId())) && file.toString().endsWith(".blob")) {
        node.getFileSystem().readDurable(file).ifPresent(bytes -> contents.put(file.getFileName().toString(),
            ByteBuffer.allocate(bytes.remaining()).put(bytes).flip()));
      }
    }
    return contents;
  }
}
