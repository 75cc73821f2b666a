package io.tidemark.server.controller;

import io.tidemark.core.placement.PlannedMove;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The moves whose records this controller is writing, and which the catalog may therefore lack. */
final class UnrecordedMoves {
  private final Map<Long, List<PlannedMove>> movesByLogId = new HashMap<>();

  void addMove(PlannedMove move) {
    movesByLogId.computeIfAbsent(move.logId(), _ -> new ArrayList<>()).add(move);
  }

  void removeMove(PlannedMove move) {
    movesByLogId.computeIfPresent(move.logId(), (_, moves) -> {
      moves.remove(move);
      return moves.isEmpty() ? null : moves;
    });
  }

  /** Returns the log's moves in the order of their records. */
  List<PlannedMove> listMoves(long logId) {
    return movesByLogId.getOrDefault(logId, List.of());
  }

  List<Long> listLogIds() {
    return List.copyOf(movesByLogId.keySet());
  }

  /** A superseded move counts too, because the catalog makes every target a host until the last move ends. */
  boolean hasMoveTo(int nodeId) {
    return movesByLogId.values().stream().flatMap(List::stream)
        .anyMatch(move -> move.voters().contains(nodeId) || move.readReplicas().contains(nodeId));
  }
}
