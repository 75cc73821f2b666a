package io.tidemark.bench.fault;

import io.tidemark.bench.group.ProcessGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/**
 * Counts flush stalls and measures how long they overlapped. With three of five replicas stalled nothing can commit,
 * so that time explains the highest latencies of a run. Thread-safe.
 */
final class StallStatistics {
  private final List<Stall> stalls = new ArrayList<>();

  private record Stall(int nodeId, long startNanos, long endNanos, boolean blockedFlush) {}

  private record Change(long timeNanos, int nodeId, boolean begins) {}

  synchronized void recordStall(int nodeId, long startNanos, long endNanos, boolean blockedFlush) {
    stalls.add(new Stall(nodeId, startNanos, endNanos, blockedFlush));
  }

  /** Adds the stalls that the other processes have injected. */
  synchronized void mergeProcesses(ProcessGroup group) throws IOException, InterruptedException {
    group.exchangeWithOthers("stalls", stalls.toArray(Stall[]::new), Stall[].class)
        .forEach(others -> stalls.addAll(List.of(others)));
  }

  synchronized int getInjectedCount() {
    return stalls.size();
  }

  synchronized boolean hasBlockedFlush() {
    return stalls.stream().anyMatch(Stall::blockedFlush);
  }

  synchronized void addToResult(ObjectNode result) {
    List<Stall> effective = stalls.stream().filter(Stall::blockedFlush).toList();
    ObjectNode summary = result.putObject("flush_stalls").put("injected", stalls.size())
        .put("blocked_a_flush", effective.size());
    SortedMap<Integer, Integer> countsByNode = new TreeMap<>();
    stalls.forEach(stall -> countsByNode.merge(stall.nodeId(), stall.blockedFlush() ? 1 : 0, Integer::sum));
    ObjectNode nodes = summary.putObject("blocked_by_node");
    countsByNode.forEach((nodeId, count) -> nodes.put(nodeId.toString(), count));
    ObjectNode overlaps = summary.putObject("ms_by_stalled_nodes");
    measureOverlaps(effective).forEach((count, nanos) -> overlaps.put(count.toString(), nanos / 1_000_000));
  }

  /** Returns for each number of nodes how long that many were stalled at once. */
  private static SortedMap<Long, Long> measureOverlaps(List<Stall> effective) {
    List<Change> changes = new ArrayList<>();
    for (Stall stall : effective) {
      changes.add(new Change(stall.startNanos(), stall.nodeId(), true));
      changes.add(new Change(stall.endNanos(), stall.nodeId(), false));
    }
    changes.sort(Comparator.comparingLong(Change::timeNanos));
    SortedMap<Long, Long> nanosByCount = new TreeMap<>();
    Collection<Integer> stalledNodeIds = new ArrayList<>();
    long previousNanos = 0;
    for (Change change : changes) {
      if (!stalledNodeIds.isEmpty()) {
        nanosByCount.merge(stalledNodeIds.stream().distinct().count(), change.timeNanos() - previousNanos, Long::sum);
      }
      previousNanos = change.timeNanos();
      if (change.begins()) {
        stalledNodeIds.add(change.nodeId());
      } else {
        stalledNodeIds.remove(change.nodeId());
      }
    }
    return nanosByCount;
  }
}
