package io.tidemark.core.consensus;

import io.tidemark.core.watermark.Watermarks;
import io.tidemark.protocol.model.LogPosition;

/**
 * Finds out when an active replica first holds every stored snapshot. Only a rejoin entry waits for them. A replica
 * with any other proof must count toward quorums before that, because it learns of the snapshots from committed
 * entries. It is not reported as recovered meanwhile, so that nobody replaces the disk that has the last copy.
 */
final class SnapshotRecovery {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final ConsensusContext context;
  /** The first commit index that this run has learned from a leader. */
  private long targetIndex = UNKNOWN;
  private boolean complete;

  SnapshotRecovery(ConsensusContext context) {
    this.context = context;
  }

  /** Returns whether the replica is active, and may lack a snapshot. */
  boolean isPending() {
    RestartGuard guard = context.guard();
    return !complete && guard.isActive() && !guard.hasProof(ReplicaEvent.ACTIVE_BY_FOUNDING)
        && !guard.hasProof(ReplicaEvent.ACTIVE_BY_REJOIN);
  }

  /** Returns whether the replica is active, and is known to lack a snapshot. */
  boolean isFetching() {
    return isPending() && !context.host().holdsRequiredSnapshots();
  }

  void refresh(boolean hasLeader) {
    if (!isPending()) {
      return;
    }
    Watermarks watermarks = context.log().getWatermarks();
    LogPosition commit = watermarks.getCommit().position();
    if (targetIndex == UNKNOWN && hasLeader && commit.term() == context.log().getTerm()) {
      targetIndex = commit.index();
    }
    complete = watermarks.getVisible().getIndex() >= targetIndex && context.host().holdsRequiredSnapshots();
  }

  /** Ends the wait for snapshots that no peer may have. */
  void cancelWait() {
    complete = true;
  }
}
