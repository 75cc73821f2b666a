package io.tidemark.client.internal;

import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Combines a ReadIndex barrier with the reports of all replicas into a {@link LogStatus}. */
public final class LogStatusQuery {
  /** Long enough for an election and for passing over a paused replica. */
  private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(2500);
  private static final Duration REPORT_TIMEOUT = Duration.ofMillis(500);

  private LogStatusQuery() {}

  /** Returns the status, which is unconfirmed if no majority answers. */
  public static CompletableFuture<LogStatus> getStatus(AsyncClient client, Response.LogLocation location) {
    Duration timeout = Collections.min(List.of(BARRIER_TIMEOUT, client.getOptions().getRequestTimeout()));
    return client.queryLog(location, new Query.GetOffsets(), timeout).exceptionally(Failures::unwrapFailure)
        .thenCompose(barrier -> {
          if (barrier instanceof Failure failure && !Failures.isTransient(failure)) {
            throw TidemarkException.of(failure);
          }
          return describeReplicas(client, location).thenApply(replicas -> combine(location, barrier, replicas));
        });
  }

  /** Asks all replicas in parallel, without a barrier. */
  public static CompletableFuture<List<LogStatus.Replica>> describeReplicas(AsyncClient client,
      Response.LogLocation location) {
    List<CompletableFuture<LogStatus.Replica>> reports = location.replicas().stream()
        .map(node -> client.callNode(node, new ReplicaRequest.DescribeReplica(location.logId()), REPORT_TIMEOUT)
            .thenApply(response -> response instanceof StatusResponse.ReplicaReport report
                ? new LogStatus.Replica(node, Optional.of(report.status()), "")
                : new LogStatus.Replica(node, Optional.empty(), Failures.toFailure(response).message())))
        .toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> reports.stream().map(CompletableFuture::join).toList());
  }

  /** Returns whether the replica has answered that it has lost its state, and has received no entry since. */
  public static boolean isLostAndEmpty(LogStatus.Replica replica) {
    return replica.status().filter(status -> status.state() == ReplicaStatus.State.LOST)
        .flatMap(ReplicaStatus::lastPosition).filter(last -> last.index() == 0).isPresent();
  }

  private static LogStatus combine(Response.LogLocation location, Response barrier, List<LogStatus.Replica> replicas) {
    List<ReplicaStatus> reports = replicas.stream().flatMap(replica -> replica.status().stream()).toList();
    boolean confirmed = barrier instanceof Response.Offsets;
    Response.Offsets offsets = confirmed ? (Response.Offsets) barrier : new Response.Offsets(0, 0);
    Optional<ReplicaStatus> leaderReport = reports.stream().filter(report -> confirmed && report.leaderId() != 0)
        .max(Comparator.comparingLong(ReplicaStatus::term));
    // A replica of another term may hold a history that the confirmed leader has replaced.
    List<ReplicaStatus> currentReports = reports.stream()
        .filter(report -> leaderReport.map(leader -> leader.term() == report.term()).orElse(true)).toList();
    long visibleOffset = getMaximum(currentReports, ReplicaStatus::visibleOffset, offsets.endOffset());
    return new LogStatus(location.logId(), location.name(), confirmed,
        leaderReport.map(ReplicaStatus::leaderId).orElse(0),
        leaderReport.map(ReplicaStatus::term).orElse(getMaximum(reports, ReplicaStatus::term, 0)),
        getMaximum(currentReports, ReplicaStatus::commitOffset, visibleOffset), visibleOffset,
        getMaximum(currentReports, ReplicaStatus::floorOffset, offsets.floorOffset()), replicas);
  }

  private static long getMaximum(List<ReplicaStatus> reports, ToLongFunction<ReplicaStatus> field, long minimum) {
    return reports.stream().mapToLong(field).reduce(minimum, Math::max);
  }
}
