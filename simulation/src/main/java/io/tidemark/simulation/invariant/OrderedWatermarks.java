package io.tidemark.simulation.invariant;

import org.jspecify.annotations.Nullable;

/** Floor, visible point and commit point are in that order and only rise, and nothing above the floor is deleted. */
final class OrderedWatermarks extends Invariant {
  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    require(current.floor().offset() <= current.visible().getOffset()
        && current.visible().getIndex() <= current.commit().getIndex(), "%s violates floor <= visible <= commit",
        current);
    require(current.firstStored().getEndOffset() <= log.getRetention().floorOffset(),
        "%s has deleted records at or above the committed floor %s", current, log.getRetention().floorOffset());
    require(previous == null || previous.term() <= current.term()
        && previous.floor().offset() <= current.floor().offset()
        && previous.visible().getIndex() <= current.visible().getIndex()
        && previous.commit().getIndex() <= current.commit().getIndex(), "%s moved back to %s", previous, current);
  }
}
