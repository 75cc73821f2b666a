package io.tidemark.simulation.invariant;

import io.tidemark.core.consensus.RaftReplica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** No durability or persistent marker, however stale, marks an undamaged disk as rolled back. */
final class IntactDiskIsNotRolledBack extends Invariant {
  private record ReplicaId(long logId, int nodeId) {}

  private final List<? extends NodeDisk> disks;
  /** A removed replica is behind the position of its removal if it crashes before its tombstone, or is added again. */
  private final Set<ReplicaId> removedReplicas = new HashSet<>();

  IntactDiskIsNotRolledBack(List<? extends NodeDisk> disks) {
    this.disks = disks;
  }

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    RaftReplica raft = current.replica().getRaft();
    var replicaId = new ReplicaId(log.getLogId(), current.nodeId());
    if (raft.isRemoved()) {
      removedReplicas.add(replicaId);
    }
    if (previous == null && raft.isRolledBack() && !raft.isLost() && !removedReplicas.contains(replicaId)) {
      require(disks.get(current.nodeId() - 1).getLastDamageNanos() >= 0,
          "%s of log %s is marked as rolled back, but its disk was never damaged", current, log.getLogId());
    }
  }
}
