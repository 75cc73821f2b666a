package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.LostRange;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.Parameter;

/** A cluster whose nodes are backed up and restored. */
abstract class RestoreScenario {
  static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Map<String, String> SETTINGS = Map.of("rebalance-delay", "off");
  static final List<Integer> FOUNDER_IDS = List.of(1, 2, 3, 4, 5);
  static final List<Integer> JOINED_IDS = List.of(6, 7, 8, 9, 10);

  private final Map<Integer, SimulatedFileSystem.Image> backups = new TreeMap<>();
  /** The logs that have moved since the last backup or restore, by id, so that the metadata log is the first. */
  private final Map<Long, Response.LogLocation> movedLogs = new TreeMap<>();
  /**
   * Whether {@link #restoreBackups} restores onto new hosts, which have no markers, instead of the documented way. A
   * parameterized subclass runs with both values.
   */
  @Parameter
  boolean erasesMarkers;
  LargeCluster cluster;

  void startCluster(int founderCount, int nodeCount) {
    cluster = new LargeCluster(founderCount, nodeCount, 3, SETTINGS);
    cluster.pollUntil("all nodes are listed", () -> cluster.listNodes().nodes().size() == nodeCount);
  }

  void backUpNodes(List<Integer> nodeIds) {
    cluster.runFor(Duration.ofSeconds(1));
    nodeIds.forEach(nodeId -> backups.put(nodeId, cluster.getNode(nodeId).getFileSystem().copyImage()));
    movedLogs.clear();
  }

  /**
   * Follows docs/guide/backups.md. If all nodes are restored, that includes {@code log trust-disks} for each log that
   * has moved since the backup and asks for it. All other logs must resume without an operator.
   */
  void restoreBackups() {
    if (erasesMarkers) {
      backups.keySet().forEach(nodeId -> cluster.getNode(nodeId).getMarkerStore().eraseMarker());
    }
    restoreDisksAndReboot();
    if (!erasesMarkers && backups.size() == cluster.getNodes().size()) {
      movedLogs.values().forEach(this::trustDisksIfSuggested);
    }
    movedLogs.clear();
  }

  private void trustDisksIfSuggested(Response.LogLocation log) {
    List<Integer> waitingIds = cluster.getNodes().stream()
        .filter(node -> node.findStatus(log.logId()).filter(status -> status.waitingFor().contains("log trust-disks"))
            .isPresent())
        .map(SimulatedNode::getNodeId).toList();
    if (!waitingIds.isEmpty()) {
      trustDisks(log, waitingIds);
      cluster.runFor(Duration.ofSeconds(5));
    }
  }

  void restoreDisksAndReboot() {
    backups.keySet().forEach(nodeId -> cluster.getNode(nodeId).losePower());
    restoreWithoutReboot();
  }

  void restoreWithoutReboot() {
    backups.forEach((nodeId, image) -> cluster.getNode(nodeId).restoreDisk(image));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
  }

  void rebootAllHosts() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
  }

  /** Leaves every log with terms that the corrected clocks reach only after a day. */
  void rebootWithClocksAhead() {
    cluster.getNodes().forEach(node -> node.shiftWallClock(Duration.ofDays(1)));
    rebootAllHosts();
    cluster.getNodes().forEach(node -> node.shiftWallClock(Duration.ofDays(-1)));
  }

  /** Restores and starts the nodes that have a backup, and starts no other. */
  void restoreStoppedNodes() {
    backups.forEach((nodeId, image) -> cluster.getNode(nodeId).restoreDisk(image));
    backups.keySet().forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(Duration.ofSeconds(5));
  }

  void trustDisks(Response.LogLocation log, List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> awaitResult(cluster.client.sendRequest(cluster.getNode(nodeId),
        new ReplicaRequest.TrustDisk(log.logId(), "alice", "all nodes were restored"), TIMEOUT)));
  }

  void raiseBudget(Response.LogLocation log, long budgetBytes) {
    awaitResult(
        cluster.client.commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "" + budgetBytes))));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(((Response.Settings) awaitResult(cluster.client.queryLog(log, new Query.GetSettings()))).budgetBytes())
        .isEqualTo(budgetBytes);
  }

  void appendMetadataRecords(int count) {
    for (int index = 0; index < count; index++) {
      cluster.callAnyNode(new NodeRequest.SetNodeState(1, index % 2 == 0 ? NodeState.DRAINED : NodeState.ACTIVE, ""));
    }
  }

  Response.LogLocation createLog(String name) {
    return awaitResult(cluster.client.getAsyncClient().createLog(name, Map.of("max-bytes", "8MiB"), TIMEOUT));
  }

  CompletableFuture<Response> deleteLog(Response.LogLocation log) {
    return cluster.client.getAsyncClient().callAnyNode(new NodeRequest.DeleteLog(log.logId(), "", 1, 0), TIMEOUT);
  }

  Response.LogLocation resolveLog(String name) {
    return awaitResult(cluster.client.getAsyncClient().resolveLog(name, TIMEOUT));
  }

  void moveLog(Response.LogLocation log, List<Integer> voters) {
    movedLogs.put(log.logId(), log);
    cluster.callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), voters, List.of(), List.of(), ""));
    cluster.pollUntil("the end of the move",
        () -> resolveLog(log.name()).replicas().stream().map(NodeInfo::nodeId).toList().equals(voters));
  }

  long appendValue(Response.LogLocation log, String value) {
    return awaitResult(cluster.client.getAsyncClient().openSession(log, "", TIMEOUT)
        .thenCompose(session -> session.append(null, value.getBytes(StandardCharsets.UTF_8))));
  }

  LogVersion getVersion(Response.LogLocation log) {
    return ((ReadResponse.Version) awaitResult(cluster.client.queryLog(log, new Query.GetOffsets(true)))).version();
  }

  /** Returns the end of the log's last lost range, which must begin at {@code fromOffset}. */
  long getRangeEndAfter(Response.LogLocation log, long fromOffset) {
    List<LostRange> ranges = getVersion(log).lostRanges().ranges();
    assertThat(ranges).last().extracting(LostRange::fromOffset).isEqualTo(fromOffset);
    return ranges.getLast().toOffset();
  }

  List<String> readValues(Response.LogLocation log) {
    return readValues(log, 0);
  }

  List<String> readValues(Response.LogLocation log, int nodeId) {
    return awaitResult(cluster.client.readRecords(log, new SubscriptionSpec(0, false, false, nodeId, "", TIMEOUT)))
        .stream()
        .map(record -> new String(record.value(), StandardCharsets.UTF_8)).toList();
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    cluster.runUntil("a response", future::isDone);
    return future.join();
  }

  Response commitCommand(Response.LogLocation log, Command command) {
    return awaitResult(cluster.client.commitCommand(log, command));
  }
}
