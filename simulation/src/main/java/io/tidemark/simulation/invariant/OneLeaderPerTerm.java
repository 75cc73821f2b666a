package io.tidemark.simulation.invariant;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** No two runs of any replicas lead the same term. */
final class OneLeaderPerTerm extends Invariant {
  private record LogTerm(long logId, long term) {}

  private final Map<LogTerm, ReplicaView> leaders = new HashMap<>();

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    if (current.leader()) {
      ReplicaView first = leaders.computeIfAbsent(new LogTerm(log.getLogId(), current.term()), _ -> current);
      require(first.replica() == current.replica(), "%s and %s lead log %s", first, current, log.getLogId());
    }
  }
}
