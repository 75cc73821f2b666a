package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.MoveInfo;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.protocol.model.SessionInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Optional;

/**
 * A node's answer. It repeats the request id of the frame that it answers. The client's public API returns the records
 * of this file, so their names are fixed; all others belong to a subtype by subject.
 */
public sealed interface Response extends Message
    permits Failure, AccessList, SessionResponse, ReadResponse, ConsumerResponse, SnapshotResponse, RetentionResponse,
    StatusResponse, Response.Done, Response.ClusterDescription, Response.LogLocation, Response.LogList,
    Response.SessionDeleted, Response.Offsets, Response.Settings, Response.Eviction, Response.Trimmed,
    Response.NodeList, Response.MoveList, ArchiveMessage.Uploaded, ArchiveMessage.StoreMarkers,
    ArchiveMessage.HostDescribed, ArchiveMessage.ArchiveClosed {
  Done DONE = new Done();

  @WireTag(101)
  record Done() implements Response {}

  /**
   * The cluster, and the node that answered.
   *
   * @param processNonce identifies the node's process; the creation of a log names it to make a founding replica
   * @param capacityBytes the disk space that the node's logs may use together
   * @param formatVersion the cluster's, or 0 from a release before format 4
   */
  @WireTag(102)
  record ClusterDescription(String clusterId, int nodeId, List<NodeInfo> nodes, long processNonce, long capacityBytes,
      int formatVersion) implements Response {}

  /**
   * Where a log is. An id is never reused, even if the name is.
   *
   * @param replicas every node that hosts a replica, those that join or leave included
   * @param leaderId a hint, or 0
   * @param readReplicaIds those of {@code replicas} that are read replicas
   * @param placementVersion grows with every change of {@code replicas}
   * @param unconfirmedVersion as in {@link Failure}; set only in the answer to {@link NodeRequest.ResolveLog}
   * @param firstOffset the offset at which the log was created
   * @param partitionCount that of the partitioned log to which this one belongs, or 0
   */
  @WireTag(103)
  record LogLocation(long logId, String name, List<NodeInfo> replicas, int leaderId, List<Integer> readReplicaIds,
      long placementVersion, long unconfirmedVersion, long firstOffset, int partitionCount) implements Response {
    /** Creates the location of a log that is no partition. */
    public LogLocation(long logId, String name, List<NodeInfo> replicas, int leaderId, List<Integer> readReplicaIds,
        long placementVersion, long unconfirmedVersion, long firstOffset) {
      this(logId, name, replicas, leaderId, readReplicaIds, placementVersion, unconfirmedVersion, firstOffset, 0);
    }

    /** Creates the confirmed location of a log that starts at offset 0. */
    public LogLocation(long logId, String name, List<NodeInfo> replicas, int leaderId, List<Integer> readReplicaIds,
        long placementVersion) {
      this(logId, name, replicas, leaderId, readReplicaIds, placementVersion, 0, 0);
    }
    /** Locates a log whose replicas have never changed. */
    public LogLocation(long logId, String name, List<NodeInfo> replicas, int leaderId) {
      this(logId, name, replicas, leaderId, List.of(), 0);
    }

    /** Returns this location as the answer of a node that could not confirm its catalog. */
    public LogLocation withUnconfirmedVersion(long version) {
      return new LogLocation(logId, name, replicas, leaderId, readReplicaIds, placementVersion, version, firstOffset,
          partitionCount);
    }

    /** Returns the offset that a reader's {@code offset} stands for: 0 is the log's first offset. */
    public long resolveOffset(long offset) {
      return offset == 0 ? firstOffset : offset;
    }
  }

  /** {@code nextLogId} is where the next page begins, or 0 after the last. */
  @WireTag(104)
  record LogList(List<LogLocation> logs, long nextLogId) implements Response {}

  /** {@code session} is as it was before the deletion. */
  @WireTag(134)
  record SessionDeleted(SessionInfo session, long decisionId) implements Response {}

  @WireTag(110)
  record Offsets(long floorOffset, long endOffset) implements Response {}

  @WireTag(112)
  record Settings(LogSettings settings, long budgetBytes) implements Response {}

  /**
   * The effect of evicting a consumer.
   *
   * @param decisionId 0 in a preview
   * @param safeLimitOffset how far the log can be cut without the consumer
   * @param releasedBytes the estimated bytes that only this consumer held
   * @param snapshot what the consumer would restore from
   */
  @WireTag(115)
  record Eviction(ConsumerInfo consumer, long decisionId, long safeLimitOffset, long releasedBytes,
      Optional<SnapshotInfo> snapshot) implements Response {}

  /** {@code limitedBy} describes what kept the floor below the requested offset, or is empty. */
  @WireTag(119)
  record Trimmed(long floorOffset, long previousFloorOffset, String limitedBy) implements Response {}

  /** {@code controllerId} is 0 if no controller answered; the list may then be old, and lacks leaders and sizes. */
  @WireTag(181)
  record NodeList(int controllerId, List<NodeSummary> nodes) implements Response {}

  /**
   * The moves that are under way, and an estimate of those that will follow.
   *
   * @param remainingBytes what both kinds of moves have yet to copy
   * @param remainingMillis absent until progress has been measured
   * @param blockedBy why the pending moves do not start, or empty
   */
  @WireTag(182)
  record MoveList(List<MoveInfo> moves, long pendingCount, long remainingBytes, Optional<Long> remainingMillis,
      String blockedBy) implements Response {}
}
