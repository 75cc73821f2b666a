package io.tidemark.bench.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/**
 * Counts flush stalls and measures how long they overlapped. With three of five replicas stalled nothing can commit,
 * so that time explains the highest latencies of a run. Thread-safe.
 */
final class StallStatistics {
  private final List<Integer> stalledNodeIds = new ArrayList<>();
  private final SortedMap<Long, Long> nanosByStalledCount = new TreeMap<>();
  private long lastChangeNanos;
  private long injectedCount;
  private long effectiveCount;

  synchronized void recordBegin(int nodeId, long nowNanos) {
    advanceTime(nowNanos);
    stalledNodeIds.add(nodeId);
  }

  synchronized void recordEnd(int nodeId, long nowNanos, boolean blockedFlush) {
    advanceTime(nowNanos);
    stalledNodeIds.remove(Integer.valueOf(nodeId));
    injectedCount++;
    effectiveCount += blockedFlush ? 1 : 0;
  }

  synchronized boolean isIneffective() {
    return injectedCount > 0 && effectiveCount == 0;
  }

  synchronized void addToResult(ObjectNode result) {
    if (injectedCount > 0) {
      ObjectNode overlaps = result.putObject("flush_stalls").put("injected", injectedCount)
          .put("blocked_a_flush", effectiveCount).putObject("ms_by_stalled_nodes");
      nanosByStalledCount.forEach((count, nanos) -> overlaps.put(count.toString(), nanos / 1_000_000));
    }
  }

  private void advanceTime(long nowNanos) {
    if (!stalledNodeIds.isEmpty()) {
      nanosByStalledCount.merge(stalledNodeIds.stream().distinct().count(), nowNanos - lastChangeNanos, Long::sum);
    }
    lastChangeNanos = nowNanos;
  }
}
