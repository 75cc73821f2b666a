package io.tidemark.server.repair;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.service.ReplicaContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The reports of a replica and of the other voters that answer, whatever their state. */
record VoterSurvey(List<ReplicaStatus> reports) {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  static CompletableFuture<VoterSurvey> queryVoters(ReplicaContext context) {
    Membership membership = context.replica().getRaft().getMembership();
    LogRequest request = new ReplicaRequest.DescribeReplica(context.descriptor().logId());
    ReplicaStatus own = context.replica().getStatus();
    List<CompletableFuture<Response>> calls = context.listPeers().stream()
        .filter(peer -> membership.getRole(peer.nodeId()) == Membership.Role.VOTER)
        .map(peer -> context.client().callNode(peer, request, REPORT_TIMEOUT)).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).thenApply(_ -> new VoterSurvey(Stream
        .concat(Stream.of(own), calls.stream().map(CompletableFuture::join).flatMap(
            response -> response instanceof StatusResponse.ReplicaReport report ? Stream.of(report.status())
                : Stream.of()))
        .toList()));
  }

  /** Returns the end of the most complete log that was reported. */
  LogPosition getNewestPosition() {
    return reports.stream().flatMap(report -> report.lastPosition().stream()).reduce(LogPosition.START,
        LogPosition::chooseNewer);
  }

  long getHighestTerm() {
    return reports.stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
  }

  /** Returns why a voter that answers may hold more than {@link #getNewestPosition}. */
  Optional<String> findBlockingReason() {
    for (ReplicaStatus report : reports) {
      if (report.nonce() == 0) {
        return Optional.of("node " + report.nodeId() + " may hold more, but its replica is not running ("
            + report.waitingFor() + "); wait for it, or stop that node");
      }
      if (report.lastPosition().isEmpty() && report.durableOffset() > getNewestPosition().endOffset()) {
        return Optional.of("node " + report.nodeId() + " holds more, up to offset " + report.durableOffset()
            + ", but runs an earlier release; upgrade it first");
      }
    }
    return Optional.empty();
  }
}
