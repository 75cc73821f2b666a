package io.tidemark.server.leadership;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for the leadership when clients reach this follower but not the leader, which its peers still follow. It does so
 * only while the log takes no records, so that one badly connected client cannot disturb the others.
 */
public final class UnreachableLeaderService implements ReplicaService {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnreachableLeaderService.class);
  private static final long MIN_DURATION_NANOS = Duration.ofSeconds(2).toNanos();
  /** Voters take turns, so that they rarely ask at once. */
  private static final long RANK_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  /** A client that keeps trying repeats its report within this time. */
  private static final long MAX_REPORT_GAP_NANOS = Duration.ofSeconds(3).toNanos();

  private final ReplicaContext context;
  private final RaftReplica raft;
  /** The term and the end of the log when the current series of reports began. */
  private long term;
  private long endOffset;
  private long firstReportNanos;
  private long lastReportNanos;

  public UnreachableLeaderService(ReplicaContext context) {
    this.context = context;
    raft = context.replica().getRaft();
  }

  /** Only observes the request, which a later service answers. */
  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (request instanceof ReplicaRequest.DescribeReplica describe && describe.unreachableLeaderId() != 0
        && describe.unreachableLeaderId() == raft.getLeaderId() && raft.getLeader() == null
        && raft.getState() == ReplicaStatus.State.ACTIVE && !context.nodeDirectory().isDrained()) {
      recordReport();
    }
    return false;
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return OptionalLong.empty();
  }

  @Override
  public void close() {
    // The answer to an open request is not used.
  }

  private void recordReport() {
    long nowNanos = context.eventLoop().getNanoTime();
    if (term != raft.getTerm() || endOffset != raft.getTail().getEndOffset()
        || nowNanos - lastReportNanos > MAX_REPORT_GAP_NANOS) {
      term = raft.getTerm();
      endOffset = raft.getTail().getEndOffset();
      firstReportNanos = nowNanos;
    }
    lastReportNanos = nowNanos;
    int rank = raft.getMembership().voters().indexOf(context.config().nodeId());
    if (rank >= 0 && nowNanos - firstReportNanos >= MIN_DURATION_NANOS + rank * RANK_DELAY_NANOS) {
      firstReportNanos = nowNanos;
      LOGGER.warn("log {}: clients cannot reach node {}, which leads; asking it for the leadership",
          context.descriptor().name(), raft.getLeaderId());
      context.requestLeadership();
    }
  }
}
