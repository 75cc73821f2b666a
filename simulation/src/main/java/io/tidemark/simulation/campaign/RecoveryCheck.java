package io.tidemark.simulation.campaign;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.fault.ReleaseUpgrade;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.invariant.RarePath;
import io.tidemark.simulation.invariant.RetentionView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * After the faults have ended, and with no operator command but those that release the floor: every replica becomes
 * active, serves all records from the floor, holds every snapshot, and the log accepts appends.
 */
final class RecoveryCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  /** Longer than the controller waits for room on a node before it cancels a move. */
  private static final Duration SETTLING_TIMEOUT = Duration.ofMinutes(3);
  /** Spans the time for which a request of the workload may still be on its way to the controller. */
  private static final int QUIET_POLL_COUNT = 12;

  private final SimulatedCluster cluster;
  private final CommittedLog committed;
  private final SimulatedClient client;
  private Response.LogLocation log;

  RecoveryCheck(SimulatedCluster cluster, Response.LogLocation log) {
    this.cluster = cluster;
    this.log = log;
    committed = cluster.getCommittedLog(log.logId());
    client = cluster.createClient(ClientOptions.builder());
  }

  /** An active majority whose members reach each other accepts appends, whatever faults the other nodes keep. */
  void checkMajorityMakesProgress(List<SimulatedNode> majority) {
    // A node without files of the log learns of it only from the metadata log, which may have no quorum.
    cluster.runUntil("the replicas to start", () -> majority.stream().allMatch(
        node -> node.findStatus(log.logId()).isEmpty() || node.findReplica(log.logId()).isPresent()), TIMEOUT);
    if (majority.stream().allMatch(node -> node.isActive(log.logId()))) {
      cluster.getCoverage().recordEvent(RarePath.PROGRESS_WITH_MAJORITY_ONLY);
      awaitSuccess("an append with a healthy majority", appendRecord(), ErrorCode.DISK_FULL);
      awaitSuccess("a query with a healthy majority", client.queryLog(log, new Query.GetOffsets()));
    }
  }

  /**
   * Every node is listed as up again, every move ends, and every decommissioning ends or is reported as blocked.
   * The operator undrains the nodes.
   */
  void checkControllerSettles() {
    cluster.getClients().stream().filter(other -> other != client).forEach(other -> other.getAsyncClient().close());
    long deadlineNanos = cluster.getScheduler().getNowNanos() + SETTLING_TIMEOUT.toNanos();
    for (int quietCount = 0; quietCount < QUIET_POLL_COUNT; cluster.runFor(RETRY_DELAY)) {
      var moves = (Response.MoveList) callAnyNode(new NodeRequest.ListMoves());
      var nodes = (Response.NodeList) callAnyNode(new NodeRequest.ListNodes());
      List<NodeSummary> unsettled = nodes.nodes().stream().filter(node -> node.state() == NodeState.DECOMMISSIONING
          || node.state() == NodeState.DRAINED || node.state() == NodeState.ACTIVE && !node.isUp()).toList();
      for (NodeSummary node : unsettled) {
        // The other nodes that a decommissioning counted on may have begun to leave since.
        if (node.state() == NodeState.DRAINED || node.isUp() && !moves.blockedBy().isEmpty()
            && unsettled.stream().allMatch(other -> other.isUp() && other.state() == NodeState.DECOMMISSIONING)) {
          client.getAsyncClient().callAnyNode(
              new NodeRequest.SetNodeState(node.node().nodeId(), NodeState.ACTIVE, "operator"), TIMEOUT);
        }
      }
      boolean isQuiet = moves.moves().isEmpty() && moves.pendingCount() == 0 && unsettled.isEmpty()
          && nodes.nodes().size() == cluster.getNodes().size();
      quietCount = isQuiet ? quietCount + 1 : 0;
      if (cluster.getScheduler().getNowNanos() > deadlineNanos) {
        throw new InvariantViolation("Progress", "the controller does not settle: " + moves + ", " + unsettled + " of "
            + nodes.nodes().size() + " nodes" + cluster.describeReplicas(), null);
      }
      nodes.nodes().stream().filter(node -> node.state() == NodeState.REMOVED).forEach(this::checkHoldsNoLog);
    }
  }

  private void checkHoldsNoLog(NodeSummary removed) {
    int nodeId = removed.node().nodeId();
    for (CommittedLog other : cluster.getCommittedLogs()) {
      if (other.hasMembership() && !other.isDeleted() && other.getMembership().listMembers().contains(nodeId)) {
        throw new InvariantViolation("RemovedNodeHoldsNoLog",
            "node " + nodeId + " is removed, but log " + other.getLogId() + " has " + other.getMembership(), null);
      }
    }
  }

  private Response callAnyNode(NodeRequest request) {
    CompletableFuture<Response> call = client.getAsyncClient().callAnyNode(request, TIMEOUT);
    awaitSuccess("the request " + request, call);
    return call.join();
  }

  void checkRecovery() {
    cluster.awaitConvergence(LogDescriptor.METADATA_LOG_ID);
    // Commands of the workload that are still being retried would race with the checks below.
    cluster.getClients().stream().filter(other -> other != client).forEach(other -> other.getAsyncClient().close());
    if (cluster.getNodes().size() > committed.getMembership().voters().size()
        || committed.getMembership().index() > 0) {
      // A request for a move that is still on its way must reach the controller first.
      cluster.runFor(Duration.ofSeconds(2));
      cluster.awaitMoves(client);
      log = cluster.awaitResult(client.getAsyncClient().resolveLog(log.name(), TIMEOUT));
    }
    cluster.awaitConvergence(log.logId());
    checkReplicasServeAllRecords();
    checkSnapshots();
    checkDecisions();
    checkAppend();
    checkOtherLogs();
  }

  /** The invariants compare what is read with the committed records. */
  private void checkReplicasServeAllRecords() {
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (SimulatedNode node : cluster.getMembers(log.logId())) {
      reads.add(client.readRecords(log, new SubscriptionSpec(LogRequest.FROM_FLOOR, false, false, node.getNodeId(), "",
          TIMEOUT)));
    }
    reads.forEach(read -> awaitSuccess("reading a replica from the floor", read, ErrorCode.BELOW_FLOOR));
  }

  private void checkSnapshots() {
    cluster.runUntil("every replica to hold every snapshot and decision page",
        () -> cluster.getMembers(log.logId()).stream().allMatch(node -> node.holdsBlobs(committed)), TIMEOUT);
    List<CompletableFuture<?>> downloads = new ArrayList<>();
    for (SnapshotInfo snapshot : committed.getRetention().snapshots()) {
      if (snapshot.form() == SnapshotInfo.Form.STORED) {
        downloads.add(client.downloadSnapshot(log, snapshot).exceptionallyCompose(error -> isRetained(snapshot)
            ? CompletableFuture.failedFuture(error)
            : CompletableFuture.completedFuture(new byte[0])));
        cluster.getMembers(log.logId()).stream().filter(node -> node.getLastDamageNanos() >= 0)
            .forEach(node -> awaitRepair(node, snapshot));
      }
    }
    downloads.forEach(download -> awaitSuccess("downloading a retained snapshot", download));
  }

  private void awaitRepair(SimulatedNode node, SnapshotInfo snapshot) {
    LogRequest read = new SnapshotRequest.ReadSnapshotChunk(log.logId(), snapshot.snapshotId(), 0,
        (int) snapshot.sizeBytes());
    for (long attempt = 0; isRetained(snapshot); attempt++) {
      Response response = cluster.awaitResult(client.getAsyncClient().callNode(node.getInfo(), read, TIMEOUT));
      if (response instanceof Response.Done) {
        return;
      }
      if (attempt == TIMEOUT.dividedBy(RETRY_DELAY)) {
        throw new InvariantViolation("Progress", "node " + node.getNodeId() + " does not repair " + snapshot + ": "
            + response, null);
      }
      cluster.runFor(RETRY_DELAY);
    }
  }

  private boolean isRetained(SnapshotInfo snapshot) {
    return committed.getRetention().snapshots().contains(snapshot);
  }

  /** Every listed log recovers, and the files of the others are removed. */
  private void checkOtherLogs() {
    for (CommittedLog other : List.copyOf(cluster.getCommittedLogs())) {
      long logId = other.getLogId();
      if (logId == log.logId() || logId == LogDescriptor.METADATA_LOG_ID) {
        continue;
      }
      if (other.isDeleted()) {
        cluster.runUntil("the removal of the files of log " + logId, () -> cluster.getNodes().stream().allMatch(
            node -> node.getFileSystem().readDurable(node.getReplicaPath(logId).resolve("hard-state")).isEmpty()),
            TIMEOUT);
      } else {
        cluster.runUntil("the replicas of log " + logId + " to become active",
            () -> other.isDeleted() || cluster.isStable(logId), TIMEOUT);
      }
    }
  }

  private void checkDecisions() {
    List<Decision> expected = List.copyOf(committed.getDecisions());
    List<Decision> listed = new ArrayList<>();
    while (listed.size() < expected.size()) {
      CompletableFuture<Response> page = client.queryLog(log, new Query.ListDecisions(listed.size() + 1));
      awaitSuccess("listing the decisions", page);
      if (!listed.addAll(((RetentionResponse.DecisionList) page.join()).decisions())) {
        break;
      }
    }
    if (listed.size() < expected.size() || !listed.subList(0, expected.size()).equals(expected)) {
      throw new InvariantViolation("DecisionsAreRecorded", "the log lists " + listed + ", expected " + expected, null);
    }
  }

  private void checkAppend() {
    CompletableFuture<Long> append = appendRecord();
    if (!awaitSuccess("an append", append, ErrorCode.DISK_FULL)) {
      for (RetentionView.ConsumerView consumer : committed.getRetention().consumers()) {
        awaitSuccess("unregistering a consumer of a full log",
            client.commitCommand(log,
                new ConsumerCommand.UnregisterConsumer(ShardNames.getConsumerName(consumer.name()))),
            ErrorCode.UNKNOWN_CONSUMER);
      }
      awaitSuccess("changing the policy of a full log", client.commitCommand(log,
          new PolicyCommand.UpdateSettings(Map.of("snapshot-policy", "position", "snapshot-kinds", ""))));
      finishUpgradeIfArchiveWaits();
      awaitSuccess("an append after the floor was released", appendRecord());
    }
    cluster.awaitConvergence(log.logId());
  }

  /** The faults end a rolling upgrade too, but an archive that must leave its instance needs format 4 on all nodes. */
  private void finishUpgradeIfArchiveWaits() {
    if (!getArchiveProblem().contains("once every node is upgraded")) {
      return;
    }
    for (SimulatedNode node : cluster.getNodes()) {
      ReleaseUpgrade.upgradeNode(node, FormatVersion.V3);
      node.start();
      cluster.awaitConvergence(log.logId());
    }
    cluster.runUntil("an upload after the upgrade", () -> getArchiveProblem().isEmpty(), TIMEOUT);
  }

  private String getArchiveProblem() {
    return committed.getRetention().archive().map(ArchiveState::problem).orElse("");
  }

  private CompletableFuture<Long> appendRecord() {
    return client.openSession(log, "").thenCompose(session -> session.append("after recovery"));
  }

  /** Returns whether the operation succeeded; a failure with another code than {@code allowedCodes} is a violation. */
  private boolean awaitSuccess(String operation, CompletableFuture<?> future, ErrorCode... allowedCodes) {
    try {
      cluster.awaitResult(future);
      return true;
    } catch (TidemarkException e) {
      // A refusal that follows an unanswered attempt reaches the caller as an unknown outcome.
      boolean refusedForSpace = e.getCode() == ErrorCode.OUTCOME_UNKNOWN
          && e.getFailure().message().contains("' refuses appends (decision ");
      if (List.of(allowedCodes).contains(refusedForSpace ? ErrorCode.DISK_FULL : e.getCode())) {
        return false;
      }
      throw new InvariantViolation("Progress", operation + " failed with " + e + cluster.describeReplicas(), e);
    }
  }
}
