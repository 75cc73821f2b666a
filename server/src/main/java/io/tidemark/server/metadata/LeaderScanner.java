package io.tidemark.server.metadata;

import io.tidemark.core.consensus.Leader;
import io.tidemark.core.leadership.LeadershipReason;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Visits the logs that this node leads on one event loop. It sends no message and wakes no idle log. */
final class LeaderScanner {
  /** The use of a log is reported again once its pinned bytes change by this fraction of its budget. */
  private static final int PINNED_STEP_DIVISOR = 32;
  private static final long MIN_RATE_STEP_BYTES_PER_SECOND = 1 << 10;

  private static final class LedLog {
    final long term;
    long sampledIndex;
    /** Whether the next scan must look at the log even if it has applied nothing, because its rate is falling. */
    boolean hasRate;
    RetentionResponse.@Nullable Usage reported;

    LedLog(long term) {
      this.term = term;
    }
  }

  private final ReplicaManager replicas;
  private final EventLoopContext loop;
  private final Map<Long, LedLog> logsById = new HashMap<>();
  private long scannedTurnCount;
  private boolean hasRates;

  LeaderScanner(ReplicaManager replicas, EventLoopContext loop) {
    this.replicas = replicas;
    this.loop = loop;
  }

  EventLoop getEventLoop() {
    return loop.eventLoop();
  }

  /**
   * Returns the logs whose leader, budget or use differs noticeably from their last report.
   *
   * @param reportAll whether to disregard the earlier reports
   * @param isDrained whether this node must transfer its leaderships
   */
  List<ControllerRequest.LogReport> scanLogs(boolean reportAll, boolean isDrained) {
    if (!reportAll && !isDrained && !hasRates && scannedTurnCount == loop.getReplicaTurnCount()) {
      return List.of();
    }
    scannedTurnCount = loop.getReplicaTurnCount();
    List<ControllerRequest.LogReport> reports = new ArrayList<>();
    Map<Long, LogReplica> localReplicas = replicas.getReplicasOf(loop);
    logsById.keySet().retainAll(localReplicas.keySet());
    localReplicas.forEach((logId, logReplica) -> {
      Replica replica = logReplica.getRunningReplica().orElse(null);
      Leader leader = replica == null ? null : replica.getRaft().getLeader();
      if (replica == null || leader == null || !leader.isReady()) {
        logsById.remove(logId);
        return;
      }
      long term = replica.getRaft().getTerm();
      LedLog log =
          logsById.compute(logId, (_, known) -> known == null || known.term != term ? new LedLog(term) : known);
      if (reportAll) {
        log.reported = null;
      }
      if (isDrained) {
        replica.getRaft().getLeadership().requestProbedTransfer(LeadershipReason.DRAINED, 0, _ -> {});
      }
      if (logId != LogDescriptor.METADATA_LOG_ID) {
        // An append that waits for room applies nothing, nor does an upload that becomes silent. The flag also causes
        // one scan after the wait has ended.
        boolean isBlocked = replica.getRetention().getRequestedBudgetBytes() > 0
            || !replica.getRetention().getSnapshots().listUploads().isEmpty();
        log.hasRate |= isBlocked;
        sampleUsage(logReplica, replica.getRaft().getWatermarks().getVisible().getIndex(), log)
            .ifPresent(usage -> reports.add(new ControllerRequest.LogReport(logId, term, usage)));
        log.hasRate |= isBlocked;
      }
    });
    hasRates = logsById.values().stream().anyMatch(log -> log.hasRate);
    return reports;
  }

  /** The rate is the replica's own, which it has measured as a follower too, so a new leader does not report 0. */
  private static Optional<RetentionResponse.Usage> sampleUsage(LogReplica replica, long appliedIndex, LedLog log) {
    if (log.reported != null && appliedIndex == log.sampledIndex && !log.hasRate) {
      return Optional.empty();
    }
    RetentionResponse.Usage usage = replica.describeUsage();
    log.hasRate = usage.appendBytesPerSecond() > 0 || appliedIndex != log.sampledIndex;
    log.sampledIndex = appliedIndex;
    if (log.reported != null && !differsNoticeably(log.reported, usage)) {
      return Optional.empty();
    }
    log.reported = usage;
    return Optional.of(usage);
  }

  /** The thresholds are relative, so the number of reports follows the turnover of the disk and not the requests. */
  static boolean differsNoticeably(RetentionResponse.Usage previous, RetentionResponse.Usage next) {
    long stepBytes = next.budgetBytes() / PINNED_STEP_DIVISOR;
    long higherRate = Math.max(previous.appendBytesPerSecond(), next.appendBytesPerSecond());
    return previous.budgetBytes() != next.budgetBytes() || previous.maxBytes() != next.maxBytes()
        || previous.fencingToken() != next.fencingToken() || previous.deleted() != next.deleted()
        || Math.abs(previous.pinnedBytes() - next.pinnedBytes()) > stepBytes
        || Math.abs(previous.usedBytes() - next.usedBytes()) > 4 * stepBytes
        || Math.abs(previous.requestedBytes() - next.requestedBytes()) > stepBytes
        || previous.uncountedBytes() != next.uncountedBytes()
        || previous.silentUploadBytes() != next.silentUploadBytes()
        || next.requestedBytes() > next.budgetBytes() && previous.requestedBytes() <= next.budgetBytes()
        || previous.usedBytes() > previous.budgetBytes() && next.usedBytes() < previous.usedBytes()
        || previous.appendBytesPerSecond() > 0 && next.appendBytesPerSecond() == 0
        || Math.abs(previous.appendBytesPerSecond() - next.appendBytesPerSecond()) > Math
            .max(MIN_RATE_STEP_BYTES_PER_SECOND, higherRate / 4);
  }

}
