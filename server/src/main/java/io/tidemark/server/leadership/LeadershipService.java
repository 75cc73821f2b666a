package io.tidemark.server.leadership;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.leadership.LeadershipReason;
import io.tidemark.core.state.CommandDeduplicationTable;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.time.Duration;
import java.util.OptionalLong;
/** Passes requests and clients' reports to the leadership policy, which runs on the leader. It decides nothing. */
public final class LeadershipService implements ReplicaService {
  private static final long REPORT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final RaftReplica raft;
  private long nextReportNanos;

  public LeadershipService(ReplicaContext context) {
    this.context = context;
    raft = context.replica().getRaft();
    nextReportNanos = context.eventLoop().getNanoTime();
  }

  /** Only observes a {@link ReplicaRequest.DescribeReplica}, which a later service answers. */
  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    switch (request) {
      case ReplicaRequest.TransferLeadership transfer -> handleTransfer(transfer, responder);
      case ReplicaRequest.ReportUnreachableLeader report -> {
        if (report.term() == raft.getTerm()) {
          raft.getLeadership().onUnreachableReport(report.nodeId());
        }
        responder.respond(Response.DONE);
      }
      default -> {
        if (request instanceof ReplicaRequest.DescribeReplica describe) {
          observeClient(describe);
        }
        return false;
      }
    }
    return true;
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return OptionalLong.empty();
  }

  @Override
  public void close() {
    // The replica fails its open requests itself.
  }

  private void handleTransfer(ReplicaRequest.TransferLeadership request, Responder responder) {
    Leader leader = raft.getLeader();
    int nodeId = request.nodeId();
    String logName = context.descriptor().name();
    if (leader == null) {
      responder.respond(context.replica().createNotLeaderFailure());
    } else if (nodeId == context.config().nodeId()) {
      responder.respond(Response.DONE);
    } else if (request.term() != 0 && request.term() != raft.getTerm()) {
      responder.respond(CommandDeduplicationTable
          .createExpiry("the transfer was requested in term " + request.term() + ", not in " + raft.getTerm()));
    } else if (leader.getTransfer().isCatchingUp(nodeId)) {
      responder.respond(Failure.of(ErrorCode.OVERLOADED, "node " + nodeId + " is still catching up with log " + logName
          + "; retry after 'tidemark node wait-ready " + nodeId + "'"));
    } else if (request.balancing()) {
      raft.getLeadership().requestProbedTransfer(LeadershipReason.BALANCING, nodeId,
          hasStarted -> responder.respond(hasStarted
              ? Response.DONE
              : Failure.of(ErrorCode.INVALID_ARGUMENT, "node " + nodeId + " is drained, fails its disk probe or answers"
                  + " much later than most voters of log " + logName + ", or another transfer came first")));
    } else if (raft.getLeadership().requestTransfer(LeadershipReason.OPERATOR, nodeId)) {
      responder.respond(Response.DONE);
    } else {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT,
          (nodeId == 0 ? "no node is" : "node " + nodeId + " is not") + " an active, reachable voter of log " + logName
              + "; see 'log status'"));
    }
  }

  private void observeClient(ReplicaRequest.DescribeReplica request) {
    if (request.maxWaitMillis() > 0 && request.knownTerm() == raft.getTerm()) {
      // The client waits for the successor of the current leader.
      raft.getSleep().suspectLeader();
    }
    long now = context.eventLoop().getNanoTime();
    int leaderId = raft.getLeaderId();
    if (leaderId != 0 && request.unreachableLeaderId() == leaderId && raft.getLeader() == null
        && now - nextReportNanos >= 0 && context.nodeDirectory().getClusterFormat() >= FormatVersion.V3) {
      nextReportNanos = now + REPORT_INTERVAL_NANOS;
      var report =
          new ReplicaRequest.ReportUnreachableLeader(request.logId(), context.config().nodeId(), raft.getTerm());
      context.nodeDirectory().findDialedNode(leaderId)
          .ifPresent(leader -> context.client().callNode(leader, report, REPORT_TIMEOUT));
    }
  }
}
