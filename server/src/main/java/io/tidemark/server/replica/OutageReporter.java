package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what a replica waits for once it has been unable to serve for longer than an election takes, and when it serves
 * again. The reports repeat at growing intervals, because a node may have thousands of replicas in the same outage.
 */
final class OutageReporter implements ReplicaService {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutageReporter.class);
  private static final long FIRST_REPORT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

  private final ReplicaContext context;
  private boolean waiting;
  private long startNanos;
  /** The duration of the wait at its last report, or 0. */
  private long reportedNanos;

  OutageReporter(ReplicaContext context) {
    this.context = context;
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    return false;
  }

  @Override
  public void onDeadline() {
    RaftReplica raft = context.replica().getRaft();
    if (!waiting) {
      startNanos = context.eventLoop().getNanoTime();
    }
    long elapsedNanos = context.eventLoop().getNanoTime() - startNanos;
    waiting = isUnavailable();
    if (waiting && elapsedNanos >= computeNextReportNanos()) {
      reportedNanos = elapsedNanos;
      reportWait(context.replica().getStatus(), Units.formatDuration(Duration.ofNanos(elapsedNanos)));
    } else if (!waiting && reportedNanos > 0) {
      reportedNanos = 0;
      LOGGER.info("log {}: SERVING: again after {}, with node {} as leader", context.descriptor().name(),
          Units.formatDuration(Duration.ofNanos(elapsedNanos)), raft.getLeaderId());
    }
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return waiting == isUnavailable()
        ? Deadlines.createIf(waiting, startNanos + computeNextReportNanos())
        : OptionalLong.of(context.eventLoop().getNanoTime());
  }

  @Override
  public void close() {}

  private boolean isUnavailable() {
    RaftReplica raft = context.replica().getRaft();
    return raft.getLeaderId() == 0 || !raft.canServeReads();
  }

  /** Returns the duration of the wait at which its next report is due. */
  private long computeNextReportNanos() {
    return reportedNanos + Math.clamp(3 * reportedNanos, FIRST_REPORT_NANOS, MAX_INTERVAL_NANOS);
  }

  private void reportWait(ReplicaStatus status, String duration) {
    String logName = context.descriptor().name();
    if (status.leaderId() == 0) {
      LOGGER.warn("log {}: NO_LEADER: for {}, {}. Start or reconnect the other nodes; see 'tidemark log status {}'",
          logName, duration, status.waitingFor(), logName);
    } else {
      LOGGER.info(
          "log {}: CATCHING_UP: for {}, {}; durable to offset {} of {}. No action is needed while that advances",
          logName, duration, status.waitingFor(), status.durableOffset(), status.commitOffset());
    }
  }
}
