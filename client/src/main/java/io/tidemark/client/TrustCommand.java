package io.tidemark.client;

import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.LogStatusQuery;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** One call of {@link TidemarkAdmin#trustDisks}. */
final class TrustCommand {
  private final BlockingClient client;
  private final Response.LogLocation location;
  private final ReplicaRequest.TrustDisk request;
  private final List<Integer> nodeIds;
  private final Map<Integer, ReplicaStatus> trustedByNodeId = new LinkedHashMap<>();
  /** Why selected replicas were not trusted in the last attempt. */
  private final List<String> problems = new ArrayList<>();

  /** Whether a request went unanswered, so that it may still be applied. */
  private boolean mayHaveArrived;

  TrustCommand(BlockingClient client, Response.LogLocation location, ReplicaRequest.TrustDisk request,
      List<Integer> nodeIds) {
    this.client = client;
    this.location = location;
    this.request = request;
    this.nodeIds = nodeIds;
  }

  /** Repeats the attempt while the log has no majority: a replica may be starting, or follow a leader that has none. */
  List<ReplicaStatus> trustReplicas() {
    long deadlineNanos = System.nanoTime() + client.timeout.toNanos();
    while (true) {
      sendRequests();
      if ((!trustedByNodeId.isEmpty() && problems.isEmpty())
          || client.await(LogStatusQuery.getStatus(client.async, location)).confirmed()) {
        return List.copyOf(trustedByNodeId.values());
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        if (!trustedByNodeId.isEmpty()) {
          return List.copyOf(trustedByNodeId.values());
        }
        throw TidemarkException.of(mayHaveArrived ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.NO_QUORUM,
            "log " + Names.quote(location.name())
                + " has no leader, and no disk " + (mayHaveArrived ? "is known to be trusted: " : "was trusted: ")
                + (problems.isEmpty()
                    ? "no selected replica is recovering"
                    : problems.stream().distinct().collect(Collectors.joining("; ")))
                + ". An emptied node learns of the log only once log tidemark.metadata has a leader; see 'log status'");
      }
    }
  }

  private void sendRequests() {
    problems.clear();
    List<LogStatus.Replica> replicas = client.await(LogStatusQuery.describeReplicas(client.async, location));
    boolean hasCopy = replicas.stream().flatMap(replica -> replica.status().stream()).anyMatch(TrustCommand::hasCopy);
    if (nodeIds.isEmpty() && !hasCopy) {
      problems.add("no reachable replica has any data; to start from empty disks, name their nodes");
    }
    Map<LogStatus.Replica, CompletableFuture<Response>> calls = new LinkedHashMap<>();
    for (LogStatus.Replica replica : replicas) {
      // An active replica is asked too: if it was trusted earlier, it may wait for a copy that has gone since.
      if (nodeIds.isEmpty() ? hasCopy && replica.status().isPresent() : nodeIds.contains(replica.node().nodeId())) {
        calls.put(replica, sendRequest(replica.node()));
      } else if (nodeIds.isEmpty() && replica.status().isEmpty()) {
        problems.add("node " + replica.node().nodeId() + " gives no report (" + replica.problem() + ")");
      }
    }
    calls.forEach((replica, call) -> recordResponse(replica, client.await(call)));
  }

  /** A paused node must not apply the request after this command has given up. */
  private CompletableFuture<Response> sendRequest(NodeInfo node) {
    return client.async.callNode(node, new ReplicaRequest.DescribeReplica(request.logId()), client.timeout)
        .thenCompose(response -> response instanceof StatusResponse.ReplicaReport report
            ? client.async.callNode(node, request.withDeadline(report, client.timeout), client.timeout)
            : CompletableFuture.completedFuture(response));
  }

  private void recordResponse(LogStatus.Replica before, Response response) {
    if (response instanceof Failure failure && Failures.isTransient(failure)) {
      mayHaveArrived |= failure.code() == ErrorCode.OUTCOME_UNKNOWN;
      problems.add(failure.message());
      return;
    }
    ReplicaStatus status = Failures.castResponse(response, StatusResponse.ReplicaReport.class).status();
    if (!isServing(status)) {
      problems.add("node " + status.nodeId() + " is " + status.waitingFor());
    } else if (before.status().filter(TrustCommand::isServing).isEmpty()) {
      trustedByNodeId.put(status.nodeId(), status);
    }
  }

  /** A replica of release 1 reports no position. */
  private static boolean hasCopy(ReplicaStatus status) {
    return status.lastPosition().map(last -> last.index() > 0).orElse(isServing(status) || status.durableOffset() > 0);
  }

  private static boolean isServing(ReplicaStatus status) {
    return status.state() == ReplicaStatus.State.ACTIVE || status.state() == ReplicaStatus.State.READ_REPLICA;
  }
}
