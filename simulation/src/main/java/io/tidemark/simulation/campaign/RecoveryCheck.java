package io.tidemark.simulation.campaign;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.invariant.RetentionView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * After the faults have ended, and with no operator command but those that release the floor: every replica becomes
 * active, serves all records from the floor, holds every snapshot, and the log accepts appends.
 */
final class RecoveryCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedCluster cluster;
  private final Response.LogLocation log;
  private final CommittedLog committed;
  private final SimulatedClient client;

  RecoveryCheck(SimulatedCluster cluster, Response.LogLocation log) {
    this.cluster = cluster;
    this.log = log;
    committed = cluster.getCommittedLog(log.logId());
    client = cluster.createClient(ClientOptions.builder());
  }

  void checkRecovery() {
    cluster.awaitConvergence(LogDescriptor.METADATA_LOG_ID);
    cluster.awaitConvergence(log.logId());
    // Commands of the workload that are still being retried would race with the checks below.
    cluster.getClients().stream().filter(other -> other != client).forEach(other -> other.getAsyncClient().close());
    checkReplicasServeAllRecords();
    checkSnapshots();
    checkDecisions();
    checkAppend();
  }

  /** The invariants compare what is read with the committed records. */
  private void checkReplicasServeAllRecords() {
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      reads.add(client.readRecords(log, new SubscriptionSpec(LogRequest.FROM_FLOOR, false, false, node.getNodeId(), "",
          TIMEOUT)));
    }
    reads.forEach(read -> awaitSuccess("reading a replica from the floor", read, ErrorCode.BELOW_FLOOR));
  }

  private void checkSnapshots() {
    cluster.runUntil("every replica to hold every snapshot and decision archive",
        () -> committed.getRetention().listBlobFiles().stream().allMatch(file -> cluster.getNodes().stream()
            .allMatch(node -> node.getFileSystem().readDurable(node.getReplicaPath(log.logId()).resolve(file))
                .isPresent())),
        TIMEOUT);
    committed.getRetention().snapshots().stream().filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED)
        .map(snapshot -> client.downloadSnapshot(log, snapshot).handle((_, error) -> {
          if (error != null && committed.getRetention().snapshots().contains(snapshot)) {
            throw new CompletionException(error.getCause());
          }
          return snapshot;
        })).toList().forEach(download -> awaitSuccess("downloading a retained snapshot", download));
  }

  private void checkDecisions() {
    List<Decision> expected = List.copyOf(committed.getDecisions());
    List<Decision> listed = new ArrayList<>();
    while (listed.size() < expected.size()) {
      CompletableFuture<Response> page = client.queryLog(log, new Query.ListDecisions(listed.size() + 1));
      awaitSuccess("listing the decisions", page);
      if (!listed.addAll(((Response.DecisionList) page.join()).decisions())) {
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
            client.commitCommand(log, new Command.UnregisterConsumer(consumer.name())), ErrorCode.UNKNOWN_CONSUMER);
      }
      awaitSuccess("changing the policy of a full log", client.commitCommand(log,
          new Command.UpdateSettings(Map.of("snapshot-policy", "position", "snapshot-kinds", ""))));
      awaitSuccess("an append after the floor was released", appendRecord());
    }
    cluster.awaitConvergence(log.logId());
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
      if (List.of(allowedCodes).contains(e.getCode())) {
        return false;
      }
      throw new InvariantViolation("Progress", operation + " failed with " + e + cluster.describeReplicas(), e);
    }
  }
}
