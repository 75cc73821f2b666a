package io.tidemark.simulation.invariant;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Floor, visible point and commit point are in that order and only rise, and nothing above the local floor is deleted.
 */
final class OrderedWatermarks extends Invariant {
  private final List<? extends NodeDisk> disks;

  OrderedWatermarks(List<? extends NodeDisk> disks) {
    this.disks = disks;
  }

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    require(current.floor().offset() <= current.visible().getOffset()
        && current.visible().getIndex() <= current.commit().getIndex(), "%s violates floor <= visible <= commit",
        current);
    // A replica that starts on a damaged disk may lack files that it never deleted.
    boolean mayHaveDeleted = previous == null
        ? disks.get(current.nodeId() - 1).getLastDamageNanos() < 0
        : !previous.firstStored().equals(current.firstStored());
    require(!mayHaveDeleted || current.firstStored().getEndOffset() <= log.getRetention().getLocalFloorOffset(),
        "%s has deleted records at or above the committed local floor %s", current,
        log.getRetention().getLocalFloorOffset());
    require(previous == null || previous.term() <= current.term()
        && previous.floor().offset() <= current.floor().offset()
        && previous.visible().getIndex() <= current.visible().getIndex()
        && previous.commit().getIndex() <= current.commit().getIndex(), "%s moved back to %s", previous, current);
  }
}
