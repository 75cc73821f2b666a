package io.tidemark.core.consensus;

import java.util.Set;
import java.util.stream.Collectors;

/** The schedule and the results of one kind of probe that looks for a better leader. Times are on the host's clock. */
final class ProbeSeries {
  private Set<Integer> betterIds = Set.of();
  private long firstStartNanos;
  private long lastStartNanos;
  private long lastEndNanos;
  private long nextStartNanos;
  private boolean probing;

  /** Returns the voters that every probe of the last {@link #getDurationNanos} has found better than the leader. */
  Set<Integer> getBetterIds() {
    return betterIds;
  }

  long getDurationNanos() {
    return lastEndNanos - firstStartNanos;
  }

  /** Forgets the results, and makes the next probe due at {@code startNanos}. */
  void restartAt(long startNanos) {
    betterIds = Set.of();
    nextStartNanos = startNanos;
  }

  /** Returns whether a probe is due. If so, the caller runs it, and then calls {@link #recordResult}. */
  boolean tryStartProbe(long nowNanos) {
    if (probing || nowNanos - nextStartNanos < 0) {
      return false;
    }
    probing = true;
    lastStartNanos = nowNanos;
    return true;
  }

  void recordResult(Set<Integer> foundIds, long nowNanos, long nextDelayNanos) {
    Set<Integer> confirmedIds = foundIds.stream().filter(betterIds::contains).collect(Collectors.toSet());
    if (confirmedIds.isEmpty()) {
      firstStartNanos = lastStartNanos;
    }
    betterIds = confirmedIds.isEmpty() ? foundIds : confirmedIds;
    lastEndNanos = nowNanos;
    nextStartNanos = nowNanos + nextDelayNanos;
    probing = false;
  }
}
