package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.Manifest;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.storage.io.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A cluster with the archived log {@code orders}, of which each record fills a segment. */
abstract class ArchiveScenario extends RestoreScenario {
  static final String LOG_NAME = "orders";
  private static final String PADDING = " ".repeat(20_000);

  final List<SimulatedNode> copies = new ArrayList<>();
  Response.LogLocation log;
  private long attemptCount;

  void startWithLog(int nodeCount) {
    cluster = new LargeCluster(nodeCount, nodeCount, 3,
        Map.of("rebalance-delay", "off", "archive-roots", SimulatedObjectStore.URI));
    cluster.waitForAllNodes();
    log = awaitResult(cluster.client.getAsyncClient().createLog(LOG_NAME,
        Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms", "max-bytes", "8MiB",
            "segment-bytes", "16KiB", "retain-bytes", "32KiB", "snapshot-policy", "position"),
        TIMEOUT));
  }

  /** Appends records whose values begin with {@code prefix}, and waits for the upload of each. */
  void appendAndArchive(String prefix, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      long offset = appendValue(log, prefix + index + PADDING);
      cluster.runUntil("the upload of offset " + offset, () -> findState().flatMap(RetentionState::findArchive)
          .filter(archive -> archive.archived().offset() > offset).isPresent());
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  /** Cuts the log at {@code toOffset}, and waits for several sweeps. */
  void trimAndSweep(long toOffset) {
    assertThat(((Response.Trimmed) commitCommand(log, new PolicyCommand.Trim(toOffset))).floorOffset())
        .isEqualTo(toOffset);
    cluster.runFor(Duration.ofSeconds(5));
  }

  /** A restored log remembers the tokens of its original, so each deletion needs a new one. */
  @Override
  CompletableFuture<Response> deleteLog(Response.LogLocation location) {
    return cluster.client.getAsyncClient().deleteLog(location, TIMEOUT);
  }

  /** Returns the state of the log's leader. */
  Optional<RetentionState> findState() {
    return Stream.concat(cluster.getNodes().stream(), copies.stream())
        .flatMap(node -> node.findReplica(log.logId()).stream())
        .filter(replica -> replica.getRaft().getLeader() != null).map(Replica::getRetention).findFirst();
  }

  ArchiveReader createReader() {
    return new ArchiveReader(cluster.getObjectStore().getDirectView());
  }

  ArchiveRestore prepareRestore(long toOffset) {
    return prepareRestore(new ArchiveRestore.Target(toOffset, false), Map.of());
  }

  ArchiveRestore prepareRestore(ArchiveRestore.Target target, Map<String, String> changes) {
    ArchiveReader reader = createReader();
    return ArchiveRestore.prepareRestore(reader, reader.selectManifest(LOG_NAME, "").keys(), target,
        new PendingRestore("operator", "test"), changes, ++attemptCount,
        cluster.client.getAsyncClient().getEventLoop().getTimeMillis());
  }

  CompletableFuture<Response.LogLocation> startRestoredLog(ArchiveRestore restore) {
    return cluster.client.getAsyncClient().createLog(LOG_NAME, restore.settings(), Optional.of(restore.firstOffset()),
        0, TIMEOUT);
  }

  /** Returns the values from the floor on, without their padding. */
  List<String> readFromFloor() {
    return awaitResult(
        cluster.client.readRecords(log, new SubscriptionSpec(LogRequest.FROM_FLOOR, false, false, 0, "", TIMEOUT)))
        .stream().map(record -> new String(record.value(), StandardCharsets.UTF_8).strip()).toList();
  }

  List<String> listKeys(String infix) {
    return cluster.getObjectStore().getObjects().keySet().stream().filter(key -> key.contains(infix)).toList();
  }

  void deleteReplicaFiles(SimulatedNode node) {
    try {
      FileOperations.deleteAtomically(node.getFileSystem(), node.getReplicaPath(log.logId()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void backUpAllNodes() {
    backUpNodes(cluster.getNodes().stream().map(SimulatedNode::getNodeId).toList());
  }

  /** Verifies every object that the selected instance needs, and returns its values. */
  List<String> readArchive(String instance) {
    ArchiveReader reader = createReader();
    Manifest manifest = reader.selectManifest(LOG_NAME, instance);
    ArchiveVerifier.verifyInstance(reader, manifest);
    List<String> values = new ArrayList<>();
    reader.visitRecords(manifest, manifest.floorOffset(),
        cursor -> values.add(new String(cursor.copyValue(), StandardCharsets.UTF_8).strip()));
    return values;
  }
}
