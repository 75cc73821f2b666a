package io.tidemark.server.repair;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.service.ReplicaContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The reports of a replica and of the other voters that answer, whatever their state. The replica's disk may be from
 * before a change of voters, and so may the catalog. Every node is therefore asked, and counts if it is a voter by the
 * replica's membership or by a later one.
 */
record VoterSurvey(ReplicaStatus own, List<ReplicaStatus> reports) {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  static CompletableFuture<VoterSurvey> queryVoters(ReplicaContext context) {
    Membership membership = context.replica().getRaft().getMembership();
    LogRequest request = new ReplicaRequest.DescribeReplica(context.descriptor().logId());
    ReplicaStatus own = context.replica().getStatus();
    List<Integer> peerIds = context.nodeDirectory().listNodes().stream().map(NodeInfo::nodeId)
        .filter(nodeId -> nodeId != own.nodeId()).toList();
    List<CompletableFuture<Response>> calls = context.nodeDirectory().listDialedNodes(peerIds).stream()
        .map(peer -> context.client().callNode(peer, request, REPORT_TIMEOUT)).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).thenApply(_ -> new VoterSurvey(own, Stream
        .concat(Stream.of(own), calls.stream().map(CompletableFuture::join).flatMap(
            response -> response instanceof StatusResponse.ReplicaReport report ? Stream.of(report.status())
                : Stream.of()))
        .filter(report -> report.nodeId() == own.nodeId() || isVoter(membership, report)
            || isLaterVoter(membership, report))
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
    return findLaterVoterWithoutOwnNode().map(report -> "node " + report.nodeId() + " holds more, up to offset "
        + report.durableOffset() + ", and the log has moved to the voters " + getMembership(report).voters()
        + "; recover those, or stop them to continue from an older copy");
  }

  /** Trust would be in vain: the voter with the most complete copy does not ask this node for its vote. */
  private Optional<ReplicaStatus> findLaterVoterWithoutOwnNode() {
    List<ReplicaStatus> newest =
        reports.stream().filter(report -> report.lastPosition().equals(Optional.of(getNewestPosition()))).toList();
    return newest.stream()
        .anyMatch(report -> isVoter(getMembership(own), report) || isVoter(getMembership(report), own))
            ? Optional.empty()
            : newest.stream().filter(report -> report.nodeId() != own.nodeId()).findFirst();
  }

  private static boolean isVoter(Membership membership, ReplicaStatus report) {
    return membership.getRole(report.nodeId()) == Membership.Role.VOTER;
  }

  /** A replica that is not running knows only the membership that added it, as a learner. */
  private static boolean isLaterVoter(Membership membership, ReplicaStatus report) {
    Membership reported = getMembership(report);
    return reported.isNewerThan(membership) && (isVoter(reported, report)
        || report.nonce() == 0 && reported.getRole(report.nodeId()) == Membership.Role.LEARNER);
  }

  private static Membership getMembership(ReplicaStatus report) {
    return report.membership().uncommitted().orElse(report.membership().membership());
  }
}
