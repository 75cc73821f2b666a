package io.tidemark.core.placement;

import io.tidemark.protocol.model.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Spreads a log's voters evenly over racks, so that with three or more racks the loss of one leaves a majority. */
public final class RackAwarePlacement {
  private static final int MAX_VOTERS = 5;

  private RackAwarePlacement() {}

  /**
   * Returns the ids of five voters in ascending order, or of all nodes if there are fewer.
   *
   * @param load among equally suitable nodes, the one with the lowest value is taken
   */
  public static List<Integer> chooseVoters(List<NodeInfo> nodes, ToLongFunction<NodeInfo> load) {
    List<NodeInfo> candidates = new ArrayList<>(nodes);
    Map<String, Integer> voterCountsByRack = new HashMap<>();
    Comparator<NodeInfo> preference = Comparator
        .<NodeInfo>comparingInt(node -> voterCountsByRack.getOrDefault(node.rack(), 0)).thenComparingLong(load)
        .thenComparingInt(NodeInfo::nodeId);
    List<Integer> voters = new ArrayList<>();
    while (voters.size() < MAX_VOTERS && !candidates.isEmpty()) {
      NodeInfo chosen = Collections.min(candidates, preference);
      candidates.remove(chosen);
      voterCountsByRack.merge(chosen.rack(), 1, Integer::sum);
      voters.add(chosen.nodeId());
    }
    return voters.stream().sorted().toList();
  }
}
