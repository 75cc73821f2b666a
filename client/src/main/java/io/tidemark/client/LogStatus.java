package io.tidemark.client;

import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/**
 * The state of a log and of each of its replicas. Offsets are exclusive.
 *
 * @param confirmed whether a majority confirmed that the offsets cover everything acknowledged before the call; if not,
 *        they are the highest that the reachable replicas report
 * @param leaderId the leader, or 0 if there is none or the status is not confirmed
 */
public record LogStatus(long logId, String name, boolean confirmed, int leaderId, long term, long commitOffset,
    long visibleOffset, long floorOffset, List<Replica> replicas) {
  /**
   * One replica.
   *
   * @param status the replica's own report, if it gave one
   * @param problem why there is no report; otherwise empty
   */
  public record Replica(NodeInfo node, Optional<ReplicaStatus> status, String problem) {}
}
