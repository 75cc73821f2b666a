package io.tidemark.core.placement;

import io.tidemark.protocol.model.MoveReason;
import java.util.List;

/** The replicas that a log should have next. Both lists are ascending. */
public record PlannedMove(long logId, List<Integer> voters, List<Integer> readReplicas, MoveReason reason) {
  public PlannedMove {
    voters = voters.stream().sorted().toList();
    readReplicas = readReplicas.stream().sorted().toList();
  }
}
