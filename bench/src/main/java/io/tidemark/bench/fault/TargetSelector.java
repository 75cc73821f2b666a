package io.tidemark.bench.fault;

import io.tidemark.bench.workload.Fault;
import io.tidemark.protocol.model.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the nodes of a fault. A node is in at most one fault that stops its process at a time. Thread-safe. */
final class TargetSelector {
  private final List<NodeInfo> nodes;
  private final IntSupplier leaderFinder;
  private final Set<Integer> stoppedNodeIds = new HashSet<>();

  /** {@code leaderFinder} returns 0 if there is no leader. */
  TargetSelector(List<NodeInfo> nodes, IntSupplier leaderFinder) {
    this.nodes = nodes;
    this.leaderFinder = leaderFinder;
  }

  /** Returns up to the fault's count of nodes, or none if its target does not exist now. Release them afterwards. */
  List<Integer> acquireNodes(Fault fault, RandomGenerator random) {
    boolean needsLeader = fault.target() == Fault.Target.LEADER || fault.target() == Fault.Target.FOLLOWER;
    int leaderId = needsLeader ? leaderFinder.getAsInt() : 0;
    synchronized (this) {
      List<NodeInfo> available = new ArrayList<>(nodes);
      available.removeIf(node -> node.nodeId() > fault.maxNodeId() || stoppedNodeIds.contains(node.nodeId()));
      // A failed attempt draws no random number, so processes that retry differently still choose the same nodes.
      if (needsLeader && available.stream().noneMatch(node -> node.nodeId() == leaderId)) {
        return List.of();
      }
      Collections.shuffle(available, random);
      Stream<Integer> others = available.stream().map(NodeInfo::nodeId).filter(nodeId -> nodeId != leaderId);
      List<Integer> chosen = (switch (fault.target()) {
        case LEADER -> Stream.concat(Stream.of(leaderId), others).limit(fault.count());
        case FOLLOWER, ANY -> others.limit(fault.count());
        case RACK -> selectLargestRacks(available, fault.count());
        case ALL -> others;
      }).sorted().toList();
      if (stopsProcess(fault)) {
        stoppedNodeIds.addAll(chosen);
      }
      return chosen;
    }
  }

  synchronized void releaseNodes(Fault fault, List<Integer> nodeIds) {
    if (stopsProcess(fault)) {
      nodeIds.forEach(stoppedNodeIds::remove);
    }
  }

  private static Stream<Integer> selectLargestRacks(List<NodeInfo> available, int rackCount) {
    return available.stream().collect(Collectors.groupingBy(NodeInfo::rack, LinkedHashMap::new, Collectors.toList()))
        .values().stream().sorted(Comparator.comparingInt(rack -> -rack.size())).limit(rackCount).flatMap(List::stream)
        .map(NodeInfo::nodeId);
  }

  private static boolean stopsProcess(Fault fault) {
    return fault.kind() != Fault.Kind.FLUSH_STALL && fault.kind() != Fault.Kind.PARTITION
        && fault.kind() != Fault.Kind.TRANSFER;
  }
}
