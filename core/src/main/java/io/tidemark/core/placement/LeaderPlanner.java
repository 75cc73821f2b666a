package io.tidemark.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Spreads leaders by the bytes per second that they replicate. */
public final class LeaderPlanner {
  /** The weight of a log without traffic, so that idle logs are spread by their number. */
  static final long IDLE_BYTES_PER_SECOND = 4 << 10;

  /** A transfer must leave the new leader this much below the old one's load, so that noise causes none. */
  static final double MIN_GAIN_FACTOR = 1.15;

  /**
   * A log and its leader.
   *
   * @param candidateIds the voters that could lead instead
   */
  public record Leadership(long logId, int leaderId, List<Integer> candidateIds, long bytesPerSecond) {
    long getWeight() {
      return bytesPerSecond + IDLE_BYTES_PER_SECOND;
    }
  }

  /** A leadership that should go to {@code nodeId}. */
  public record Transfer(long logId, int nodeId) {}

  private LeaderPlanner() {}

  /** Returns transfers, the busiest logs first, of which no node gives or takes more than {@code maxCountPerNode}. */
  public static List<Transfer> planTransfers(List<Leadership> leaderships, int maxCountPerNode) {
    Map<Integer, Long> loads = new HashMap<>();
    leaderships.forEach(log -> loads.merge(log.leaderId(), log.getWeight(), Long::sum));
    Map<Integer, Integer> transferCounts = new HashMap<>();
    Predicate<Integer> mayTransfer = nodeId -> transferCounts.getOrDefault(nodeId, 0) < maxCountPerNode;
    ToLongFunction<Integer> getLoad = nodeId -> loads.getOrDefault(nodeId, 0L);
    List<Transfer> transfers = new ArrayList<>();
    for (Leadership log : leaderships.stream().sorted(Comparator.comparingLong(Leadership::getWeight).reversed())
        .toList()) {
      Optional<Integer> target = log.candidateIds().stream().filter(mayTransfer).min(Comparator.comparingLong(getLoad));
      if (target.isPresent() && mayTransfer.test(log.leaderId())
          && (getLoad.applyAsLong(target.get()) + log.getWeight()) * MIN_GAIN_FACTOR < getLoad
              .applyAsLong(log.leaderId())) {
        loads.merge(log.leaderId(), -log.getWeight(), Long::sum);
        loads.merge(target.get(), log.getWeight(), Long::sum);
        transferCounts.merge(log.leaderId(), 1, Integer::sum);
        transferCounts.merge(target.get(), 1, Integer::sum);
        transfers.add(new Transfer(log.logId(), target.get()));
      }
    }
    return transfers;
  }
}
