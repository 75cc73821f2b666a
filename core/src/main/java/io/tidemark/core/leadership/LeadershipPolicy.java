package io.tidemark.core.leadership;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
/**
 * Decides every voluntary end of a leadership, and ranks successors. All methods are pure functions. See
 * journal/decisions/125-one-leadership-policy.md.
 *
 * @param logId selects among equally good successors, which spreads the logs of one node
 * @param minBackoffNanos the time between a failed transfer and the next automatic one
 */
public record LeadershipPolicy(long logId, long minBackoffNanos) {
  /** A faster commit or disk probe is not worth a change of leader. */
  public static final long MIN_SLOW_NANOS = Duration.ofMillis(150).toNanos();
  /** The payload of a link probe. A link with little bandwidth need not delay an empty message. */
  public static final int LINK_PROBE_BYTES = 128 << 10;

  /** The duration of a CPU probe, which spans several periods of a container's quota. */
  public static final long CPU_PROBE_NANOS = Duration.ofMillis(400).toNanos();

  /** A node that waits for processors for a fifth of the time has lost more than a leader's usual reserve. */
  private static final long MIN_STARVED_NANOS = CPU_PROBE_NANOS / 5;
  /** CPU probes that differ by less count as equal. */
  private static final long CPU_PROBE_TOLERANCE_NANOS = CPU_PROBE_NANOS / 8;
  private static final long MIN_SLOW_LINK_PROBE_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MIN_SLOWDOWN_FACTOR = 4;
  private static final long MIN_UNREACHABLE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_BACKOFF_SHIFT = 8;
  private static final Comparator<Candidate> RANKING =
      Comparator.<Candidate, Boolean>comparing(candidate -> candidate.hasFlag(Candidate.Flag.CATCHING_UP))
          .thenComparingInt(Candidate::failedTransferCount)
          .thenComparing(candidate -> candidate.hasFlag(Candidate.Flag.DRAINED))
          .thenComparing(candidate -> candidate.hasFlag(Candidate.Flag.DEGRADED))
          .thenComparingLong(Candidate::remainingWarmUpNanos)
          .thenComparing(candidate -> candidate.hasFlag(Candidate.Flag.LAGGING));

  /** Acts on the first reason, in the order of their declaration, that is due and has an acceptable successor. */
  public LeadershipDecision decideLeadership(LeadershipInput input) {
    if (input.durationsByReason().containsKey(LeadershipReason.NO_PROGRESS)) {
      return new LeadershipDecision.StepDown(LeadershipReason.NO_PROGRESS);
    }
    for (LeadershipReason reason : new TreeSet<>(input.durationsByReason().keySet())) {
      List<Candidate> successors = rankSuccessors(input.candidates().stream()
          .filter(candidate -> isAcceptable(candidate, reason, input.requestedId())).toList());
      if (!successors.isEmpty() && isTransferDue(input, reason, successors.getFirst())) {
        return new LeadershipDecision.Transfer(successors.getFirst().nodeId(), reason);
      }
    }
    return input.durationsByReason().containsKey(LeadershipReason.REMOVED)
        && input.transferPhase() != LeadershipInput.TransferPhase.WAITING_FOR_TARGET
            ? new LeadershipDecision.StepDown(LeadershipReason.REMOVED)
            : new LeadershipDecision.Stay();
  }

  /** Returns the candidates, best first. Voters that know the same about them compute the same order. */
  public List<Candidate> rankSuccessors(List<Candidate> candidates) {
    return candidates.stream().sorted(RANKING.thenComparingLong(candidate -> computeTieBreaker(candidate.nodeId())))
        .toList();
  }

  /** Orders equally good candidates by rendezvous hashing, so the order of two does not depend on the others. */
  public long computeTieBreaker(int nodeId) {
    return new SplittableRandom((logId << Integer.SIZE) + nodeId).nextLong();
  }

  /** Returns the nodes whose disk probe took not much longer than the median of {@code durationsByNodeId}. */
  public static Set<Integer> findHealthyNodes(Map<Integer, Long> durationsByNodeId) {
    long medianNanos =
        durationsByNodeId.values().stream().sorted().skip((durationsByNodeId.size() - 1) / 2).findFirst().orElse(0L);
    return selectNodes(durationsByNodeId, nanos -> nanos < Math.max(MIN_SLOW_NANOS, MIN_SLOWDOWN_FACTOR * medianNanos));
  }

  /**
   * Returns the nodes whose link probe was several times faster than both the leader's and the log's own traffic. A log
   * whose load saturates every voter's links has none, although the leader's probe waits behind that load.
   */
  public static Set<Integer> findFasterNodes(Map<Integer, Long> durationsByNodeId, long leaderNanos,
      double committedBytesPerNano) {
    return selectNodes(durationsByNodeId,
        nanos -> leaderNanos >= Math.max(MIN_SLOW_LINK_PROBE_NANOS, MIN_SLOWDOWN_FACTOR * nanos)
            && LINK_PROBE_BYTES >= MIN_SLOWDOWN_FACTOR * nanos * committedBytesPerNano);
  }

  /** Returns whether the delay that a leader's CPU probe has measured is a reason to probe the other voters. */
  public static boolean isStarved(long delayNanos) {
    return delayNanos >= MIN_STARVED_NANOS;
  }

  /** Returns the nodes with the least delay in their CPU probes, if that is at most half of a starved leader's. */
  public static Set<Integer> findUnstarvedNodes(Map<Integer, Long> delaysByNodeId, long leaderNanos) {
    long lowestNanos = delaysByNodeId.values().stream().min(Long::compare).orElse(0L);
    return selectNodes(delaysByNodeId, nanos -> isStarved(leaderNanos) && 2 * nanos <= leaderNanos
        && nanos <= lowestNanos + CPU_PROBE_TOLERANCE_NANOS);
  }

  private static Set<Integer> selectNodes(Map<Integer, Long> durationsByNodeId, LongPredicate condition) {
    return durationsByNodeId.entrySet().stream().filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey).collect(Collectors.toSet());
  }

  /** A leader that cannot continue accepts any successor; one that can accepts only an improvement. */
  private static boolean isAcceptable(Candidate candidate, LeadershipReason reason, int requestedId) {
    boolean isCurrent = !candidate.hasFlag(Candidate.Flag.CATCHING_UP);
    boolean isServing = isCurrent && !candidate.hasFlag(Candidate.Flag.DRAINED);
    boolean isRequested = requestedId == 0 || requestedId == candidate.nodeId();
    return switch (reason) {
      case REMOVED, DISK_STALLED, NO_PROGRESS -> true;
      case OPERATOR -> isRequested;
      case SHUTDOWN -> isCurrent;
      case DRAINED -> isServing;
      case BALANCING, STORE_UNREACHABLE -> isServing && isRequested && !candidate.hasFlag(Candidate.Flag.DEGRADED);
      case SLOW_LINKS -> isServing && candidate.hasFlag(Candidate.Flag.FASTER);
      case STARVED -> isServing && candidate.hasFlag(Candidate.Flag.UNSTARVED)
          && !candidate.hasFlag(Candidate.Flag.DEGRADED);
      case UNREACHABLE -> isServing && candidate.hasFlag(Candidate.Flag.REACHED_BY_CLIENTS);
    };
  }

  /** The backoff grows only once every acceptable successor has failed, because the ranking tries the others first. */
  private boolean isTransferDue(LeadershipInput input, LeadershipReason reason, Candidate successor) {
    long durationNanos = input.durationsByReason().getOrDefault(reason, 0L);
    boolean isIdle = input.transferPhase() == LeadershipInput.TransferPhase.NONE;
    boolean isPastBackoff =
        isIdle && input.nanosSinceFailure() >= computeBackoffNanos(successor.failedTransferCount() - 1);
    return switch (reason) {
      case OPERATOR -> true;
      case SHUTDOWN -> isIdle;
      case REMOVED -> isIdle && input.nanosSinceFailure() > durationNanos;
      case BALANCING, DRAINED, DISK_STALLED, NO_PROGRESS, STORE_UNREACHABLE -> isPastBackoff;
      case UNREACHABLE -> isPastBackoff && durationNanos >= MIN_UNREACHABLE_NANOS;
      case SLOW_LINKS -> isPastBackoff && durationNanos >= computeBackoffNanos(2 + 2 * input.slowLeaderTransferCount());
      // A backlog grows by the second, and these probes are not disturbed by the log's own traffic.
      case STARVED -> isPastBackoff && durationNanos >= computeBackoffNanos(2 * input.slowLeaderTransferCount());
    };
  }

  private long computeBackoffNanos(int doublingCount) {
    return minBackoffNanos << Math.clamp(doublingCount, 0, MAX_BACKOFF_SHIFT);
  }

}
