package io.tidemark.simulation.invariant;

import io.tidemark.core.consensus.RaftReplica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** No witness or marker, however stale, marks an undamaged disk as rolled back. */
final class IntactDiskIsNotRolledBack extends Invariant {
  private final List<? extends NodeDisk> disks;

  IntactDiskIsNotRolledBack(List<? extends NodeDisk> disks) {
    this.disks = disks;
  }

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    RaftReplica raft = current.replica().getRaft();
    // A node that was removed from the log and added again starts as lost, behind the position of its removal.
    if (previous == null && raft.isRolledBack() && !raft.isLost()) {
      require(disks.get(current.nodeId() - 1).getLastDamageNanos() >= 0,
          "%s of log %s is marked as rolled back, but its disk was never damaged", current, log.getLogId());
    }
  }
}
