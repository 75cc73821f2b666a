package io.tidemark.core.placement;

import io.tidemark.protocol.model.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the first voters of the metadata log from the founders' configuration alone, evenly over racks, so that with
 * three or more racks the loss of one leaves a majority.
 */
public final class RackAwarePlacement {
  private RackAwarePlacement() {}

  /** Returns the ids of five voters in ascending order, or of all nodes if there are fewer. */
  public static List<Integer> chooseVoters(List<NodeInfo> nodes) {
    List<NodeInfo> candidates = new ArrayList<>(nodes);
    Map<String, Integer> voterCountsByRack = new HashMap<>();
    Comparator<NodeInfo> preference = Comparator
        .<NodeInfo>comparingInt(node -> voterCountsByRack.getOrDefault(node.rack(), 0))
        .thenComparingInt(NodeInfo::nodeId);
    List<Integer> voters = new ArrayList<>();
    while (voters.size() < ClusterLayout.VOTER_COUNT && !candidates.isEmpty()) {
      NodeInfo chosen = Collections.min(candidates, preference);
      candidates.remove(chosen);
      voterCountsByRack.merge(chosen.rack(), 1, Integer::sum);
      voters.add(chosen.nodeId());
    }
    return voters.stream().sorted().toList();
  }
}
