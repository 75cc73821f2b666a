package io.tidemark.simulation.invariant;

import io.tidemark.core.consensus.ReplicaEvent;
import java.util.HashMap;
import java.util.Map;

/** Counts how often each {@link RarePath}, {@link ReplicaEvent}, decision type or fault has occurred. */
public final class Coverage {
  private final Map<Enum<?>, Long> counts = new HashMap<>();

  public void recordEvent(Enum<?> event) {
    counts.merge(event, 1L, Long::sum);
  }

  public long getCount(Enum<?> event) {
    return counts.getOrDefault(event, 0L);
  }

  public void clear() {
    counts.clear();
  }

  /** Counts once each event that occurred in {@code run}. */
  public void addRun(Coverage run) {
    run.counts.keySet().forEach(this::recordEvent);
  }
}
