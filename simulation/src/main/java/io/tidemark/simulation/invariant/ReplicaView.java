package io.tidemark.simulation.invariant;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.core.watermark.DurablePoint;
import io.tidemark.core.watermark.Floor;
import io.tidemark.core.watermark.VisiblePoint;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.ReplicaStatus;

/** One run of a replica between two tasks. */
record ReplicaView(int nodeId, Replica replica, long term, boolean leader, boolean active, DurablePoint durable,
    CommitPoint commit, VisiblePoint visible, Floor floor, LogTail firstStored, LogTail tail, Membership membership) {
  static ReplicaView capture(int nodeId, Replica replica) {
    RaftReplica raft = replica.getRaft();
    Watermarks watermarks = raft.getWatermarks();
    return new ReplicaView(nodeId, replica, raft.getTerm(), raft.getLeader() != null,
        raft.getState() == ReplicaStatus.State.ACTIVE, watermarks.getDurable(), watermarks.getCommit(),
        watermarks.getVisible(), watermarks.getFloor(), raft.getSegments().getFirstStart(), raft.getTail(),
        raft.getMembership());
  }

  @Override
  public String toString() {
    return "node " + nodeId + " (term=" + term + ", leader=" + leader + ", active=" + active + ", durable="
        + durable.position() + ", commit=" + commit.position() + ", visible=" + visible.tail().position() + ", floor="
        + floor.offset() + ", firstStored=" + firstStored.position() + ")";
  }
}
