package io.tidemark.core.consensus;

import io.tidemark.core.leadership.Candidate;
import io.tidemark.core.leadership.LeadershipDecision;
import io.tidemark.core.leadership.LeadershipInput;
import io.tidemark.core.leadership.LeadershipPolicy;
import io.tidemark.core.leadership.LeadershipReason;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
/** Collects the input of the {@link LeadershipPolicy} while the replica leads, and carries out its decisions. */
public final class LeadershipController {
  /** After this time without a transfer as a slow leader, the next one has the shortest backoff again. */
  private static final long BACKOFF_RESET_NANOS = Duration.ofMinutes(30).toNanos();

  private final ConsensusContext context;
  private final ReplicaHost host;
  private final RaftReplica raft;
  /** The term to which {@code slowLeaderDetector}, {@code unreachableReports} and {@code removalNanos} belong. */
  private long term;
  private SlowLeaderDetector slowLeaderDetector;
  private UnreachableReports unreachableReports = new UnreachableReports();
  private @Nullable Long removalNanos;
  private int slowLeaderTransferCount;
  private long slowLeaderTransferNanos;

  LeadershipController(ConsensusContext context, RaftReplica raft) {
    this.context = context;
    this.raft = raft;
    host = context.host();
    slowLeaderDetector = new SlowLeaderDetector(context);
  }

  /**
   * Asks the policy for a transfer, and returns whether one has started.
   *
   * @param nodeId the only acceptable successor, or 0 for the best
   */
  public boolean requestTransfer(LeadershipReason reason, int nodeId) {
    return applyPolicy(Map.of(reason, 0L), nodeId, _ -> true);
  }

  /**
   * Like {@link #requestTransfer}, but first probes the voters: an idle follower looks current although its disk hangs
   * or its links are slow. The request applies only to the current term.
   */
  public void requestProbedTransfer(LeadershipReason reason, int nodeId, Consumer<Boolean> onDecided) {
    Leader leader = raft.getLeader();
    long requestTerm = raft.getTerm();
    host.getFailureDetector().probeDisks(
        leader == null ? List.of() : leader.listUsableVoters().stream().map(FollowerStatus::nodeId).toList(),
        durations -> onDecided.accept(raft.getTerm() == requestTerm
            && applyPolicy(Map.of(reason, 0L), nodeId, LeadershipPolicy.findHealthyNodes(durations)::contains)));
  }

  /** Handles the report of follower {@code nodeId} that a client cannot reach this leader. */
  public void onUnreachableReport(int nodeId) {
    long durationNanos = unreachableReports.recordReport(nodeId, raft.getTail().getEndOffset(), host.getNanoTime());
    applyPolicy(Map.of(LeadershipReason.UNREACHABLE, durationNanos), 0, _ -> true);
  }

  /** Consults the policy if the leader has observed a reason itself. Called each turn. */
  void checkLeader(Leader leader) {
    if (term != raft.getTerm()) {
      term = raft.getTerm();
      slowLeaderDetector = new SlowLeaderDetector(context);
      unreachableReports = new UnreachableReports();
      removalNanos = null;
    }
    slowLeaderDetector.timeCommits();
    Map<LeadershipReason, Long> durationsByReason = new TreeMap<>();
    if (leader.isBlocked()) {
      durationsByReason.put(LeadershipReason.NO_PROGRESS, 0L);
    }
    if (leader.getWatchdog().isDiskStalled(leader.canAppend())) {
      durationsByReason.put(LeadershipReason.DISK_STALLED, 0L);
    }
    if (leader.isLeaving()) {
      removalNanos = Objects.requireNonNullElse(removalNanos, host.getNanoTime());
      durationsByReason.put(LeadershipReason.REMOVED, host.getNanoTime() - removalNanos);
    }
    if (!slowLeaderDetector.getLinkProbes().getBetterIds().isEmpty()) {
      durationsByReason.put(LeadershipReason.SLOW_LINKS, slowLeaderDetector.getLinkProbes().getDurationNanos());
    }
    if (!slowLeaderDetector.getCpuProbes().getBetterIds().isEmpty()) {
      durationsByReason.put(LeadershipReason.STARVED, slowLeaderDetector.getCpuProbes().getDurationNanos());
    }
    if (!durationsByReason.isEmpty()) {
      applyPolicy(durationsByReason, 0, _ -> true);
    }
  }

  /** Returns whether the decision was a transfer. */
  private boolean applyPolicy(Map<LeadershipReason, Long> durationsByReason, int requestedId, IntPredicate isHealthy) {
    Leader leader = raft.getLeader();
    if (leader == null) {
      return false;
    }
    if (host.getNanoTime() - slowLeaderTransferNanos > BACKOFF_RESET_NANOS) {
      slowLeaderTransferCount = 0;
    }
    LeadershipTransfer transfer = leader.getTransfer();
    List<Candidate> candidates = leader.listUsableVoters().stream()
        .map(voter -> describeCandidate(voter, transfer, isHealthy.test(voter.nodeId()))).toList();
    LeadershipDecision decision = context.getPolicy().decideLeadership(new LeadershipInput(durationsByReason,
        requestedId, candidates, transfer.getPhase(), transfer.getNanosSinceFailure(), slowLeaderTransferCount));
    if (decision instanceof LeadershipDecision.StepDown(LeadershipReason reason)) {
      raft.stepDown(reason.getDescription());
    } else if (decision instanceof LeadershipDecision.Transfer(int nodeId, LeadershipReason reason)) {
      if (reason.isSlowLeader()) {
        slowLeaderTransferCount++;
        slowLeaderTransferNanos = host.getNanoTime();
      }
      if (reason == LeadershipReason.STARVED) {
        host.getFailureDetector().retainCpuProbe();
      }
      transfer.startTransfer(nodeId, reason);
      return true;
    }
    return false;
  }

  private Candidate describeCandidate(FollowerStatus voter, LeadershipTransfer transfer, boolean isHealthy) {
    int nodeId = voter.nodeId();
    Set<Candidate.Flag> flags = Arrays.stream(Candidate.Flag.values()).filter(flag -> switch (flag) {
      case LAGGING -> voter.durable().getIndex() < raft.getCommittedPrefix().index();
      case CATCHING_UP -> transfer.isCatchingUp(nodeId);
      case DRAINED -> host.getFailureDetector().isDrained(nodeId);
      case DEGRADED -> voter.diskHung() || !isHealthy;
      case FASTER -> slowLeaderDetector.getLinkProbes().getBetterIds().contains(nodeId);
      case UNSTARVED -> slowLeaderDetector.getCpuProbes().getBetterIds().contains(nodeId);
      case REACHED_BY_CLIENTS -> unreachableReports.hasReportOf(nodeId);
    }).collect(Collectors.toSet());
    return new Candidate(nodeId, flags, transfer.getFailedTransferCount(nodeId),
        transfer.getRemainingWarmUpNanos(nodeId));
  }
}
