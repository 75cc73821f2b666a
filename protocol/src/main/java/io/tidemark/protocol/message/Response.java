package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.EpochUse;
import io.tidemark.protocol.model.FetchRange;
import io.tidemark.protocol.model.KafkaCommit;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.MoveInfo;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.protocol.model.NumberHistory;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.SessionInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Optional;

/** A node's answer. It repeats the request id of the frame that it answers. */
public sealed interface Response extends Message
    permits Failure, AccessList, Response.StartPoint, Response.SnapshotFlushed, Response.Usage,
    Response.NodeDescription, Response.NodeList, Response.MoveList, Response.FetchRangeList,
    Response.MembershipReport, Response.Done, Response.ClusterDescription,
    Response.LogLocation, Response.LogList, Response.Appended, Response.SessionOpened, Response.Subscribed,
    Response.Records, Response.ReplicaReport, Response.Offsets, Response.Version, Response.OffsetFound,
    Response.TimestampFound,
    Response.Settings,
    Response.ConsumerResult, Response.ConsumerList, Response.Eviction, Response.UploadOpened,
    Response.SnapshotPublished, Response.SnapshotList, Response.Trimmed, Response.DecisionList, Response.Explanation,
    Response.NumberedBatches, Response.SessionList, Response.SessionDeleted {
  Done DONE = new Done();

  @WireTag(101)
  record Done() implements Response {}

  /**
   * The cluster, and the node that answered.
   *
   * @param processNonce identifies the node's process; the creation of a log names it to make a founding replica
   * @param capacityBytes the disk space that the node's logs may use together
   */
  @WireTag(102)
  record ClusterDescription(String clusterId, int nodeId, List<NodeInfo> nodes, long processNonce, long capacityBytes)
      implements
        Response {}

  /**
   * Where a log is. An id is never reused, even if the name is.
   *
   * @param replicas every node that hosts a replica, those that join or leave included
   * @param leaderId a hint, or 0
   * @param readReplicaIds those of {@code replicas} that are read replicas
   * @param placementVersion grows with every change of {@code replicas}
   * @param unconfirmedVersion as in {@link Failure}; set only in the answer to {@link NodeRequest.ResolveLog}
   * @param firstOffset the offset at which the log was created
   */
  @WireTag(103)
  record LogLocation(long logId, String name, List<NodeInfo> replicas, int leaderId, List<Integer> readReplicaIds,
      long placementVersion, long unconfirmedVersion, long firstOffset) implements Response {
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
      return new LogLocation(logId, name, replicas, leaderId, readReplicaIds, placementVersion, version, firstOffset);
    }

    /** Returns the offset that a reader's {@code offset} stands for: 0 is the log's first offset. */
    public long resolveOffset(long offset) {
      return offset == 0 ? firstOffset : offset;
    }
  }

  @WireTag(197)
  record FetchRangeList(List<FetchRange> ranges) implements Response {}

  /** {@code nextLogId} is where the next page begins, or 0 after the last. */
  @WireTag(104)
  record LogList(List<LogLocation> logs, long nextLogId) implements Response {}

  /**
   * The batch is committed at {@code baseOffset}.
   *
   * @param previousMaxTimestamp the highest timestamp of a Kafka producer's earlier records in the log, or 0 if unknown
   */
  @WireTag(105)
  record Appended(long baseOffset, long previousMaxTimestamp) implements Response {
    /** Creates a response without {@code previousMaxTimestamp}. */
    public Appended(long baseOffset) {
      this(baseOffset, 0);
    }
  }

  /**
   * An open session.
   *
   * @param lastNumber the highest number committed under the name, or {@link LogRequest#NO_NUMBER}
   * @param sessionToken a random number that tells the session from one with the same id in another history
   * @param listsBatches whether every replica answers {@link Query.ListNumberedBatches}
   */
  @WireTag(106)
  record SessionOpened(long sessionId, long lastNumber, int maxRecordBytes,
      NumberHistory numbers, long sessionToken, boolean listsBatches) implements Response {
    public SessionOpened withNumbers(NumberHistory newNumbers) {
      return new SessionOpened(sessionId, lastNumber, maxRecordBytes, newNumbers, sessionToken, listsBatches);
    }
  }

  @WireTag(133)
  record SessionList(List<SessionInfo> sessions) implements Response {}

  /** {@code session} is as it was before the deletion. */
  @WireTag(134)
  record SessionDeleted(SessionInfo session, long decisionId) implements Response {}

  /**
   * The start of a subscription.
   *
   * @param endOffset the replica's visible offset, after the barrier unless the subscription is local
   * @param historyId identifies the leadership that wrote the record before {@code startOffset}; 0 if it is unknown
   * @param version that of the log at {@code endOffset}; absent from a node before 0.3.0
   */
  @WireTag(107)
  record Subscribed(long startOffset, long endOffset, long historyId,
      Optional<LogVersion> version) implements Response {
    /** Names no version. */
    public Subscribed(long startOffset, long endOffset, long historyId) {
      this(startOffset, endOffset, historyId, Optional.empty());
    }

    /** Creates the answer of a replica that knows no history. */
    public Subscribed(long startOffset, long endOffset) {
      this(startOffset, endOffset, 0);
    }
  }

  /**
   * The payload is one or more whole record batches that continue the subscription. The first batch of a subscription
   * may begin before its start offset.
   *
   * @param historyId identifies the leadership that wrote the last record; 0 if it is unknown
   */
  @WireTag(108)
  record Records(long visibleOffset, boolean fromLeader, long historyId) implements Response {
    /** Creates a header without a history. */
    public Records(long visibleOffset, boolean fromLeader) {
      this(visibleOffset, fromLeader, 0);
    }

    /** Returns this header for records that end in another leadership. */
    public Records withHistoryId(long id) {
      return new Records(visibleOffset, fromLeader, id);
    }
  }

  /**
   * A replica's status. The other components are 0 from a replica that is not running, and from release 0.1.0.
   *
   * @param nextIndex the index after the last entry that the replica has applied
   * @param budgetBytes the log's budget as of that entry
   * @param clockNanos the monotonic clock of the replica's process, for deadlines that it is to check
   */
  @WireTag(109)
  record ReplicaReport(ReplicaStatus status, long nextIndex, long budgetBytes, long clockNanos) implements Response {
    /** Reports no clock. */
    public ReplicaReport(ReplicaStatus status, long nextIndex, long budgetBytes) {
      this(status, nextIndex, budgetBytes, 0);
    }

    /** Reports only the status. */
    public ReplicaReport(ReplicaStatus status) {
      this(status, 0, 0);
    }
  }

  @WireTag(110)
  record Offsets(long floorOffset, long endOffset) implements Response {}

  @WireTag(129)
  record Version(LogVersion version) implements Response {}

  @WireTag(111)
  record OffsetFound(long offset) implements Response {}

  @WireTag(155)
  record TimestampFound(long offset, long timestamp) implements Response {
    /** No record has reached the requested timestamp. */
    public static final TimestampFound NONE = new TimestampFound(-1, -1);
  }

  /**
   * The numbered batches of a session name from the requested offset to {@code endOffset}, which is above it. Those of
   * format 1 name no session, and are all included.
   */
  @WireTag(122)
  record NumberedBatches(List<Batch> batches, long endOffset) implements Response {
    /** {@code lastNumber} is the highest number of the records from {@code firstOffset} to {@code lastOffset}. */
    public record Batch(long firstOffset, long lastOffset, long lastNumber) {}
  }

  @WireTag(112)
  record Settings(LogSettings settings, long budgetBytes) implements Response {}

  @WireTag(113)
  record ConsumerResult(ConsumerInfo consumer) implements Response {}

  @WireTag(114)
  record ConsumerList(List<ConsumerInfo> consumers) implements Response {}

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

  /**
   * Where a reader can begin: at the consumer's checkpoint, at the floor, or at the snapshot that suits it.
   *
   * @param needsRecordedRead whether a client of 0.2.0 must send {@link Command.RecordRead}
   * @param readEpoch what a reader that does not open the consumer gives with its checkpoints
   * @param restoredEndOffset the end of the log when it may have been restored, if nobody has opened or checkpointed
   *        the consumer since
   * @param keptEndOffset the same, unless a takeover has also replaced the consumer's reader
   * @param firstOffset the offset at which the log was created
   * @param kafkaMetadata {@link KafkaCommit#metadata}, if a Kafka client has set the checkpoint
   */
  @WireTag(96)
  record StartPoint(Optional<ConsumerInfo> consumer, long floorOffset, Optional<SnapshotInfo> snapshot,
      EpochUse epochUse, boolean needsRecordedRead, long readEpoch,
      Optional<Long> restoredEndOffset, Optional<Long> keptEndOffset, long firstOffset,
      Optional<String> kafkaMetadata) implements Response {
    /** Names no kept records. */
    public StartPoint(Optional<ConsumerInfo> consumer, long floorOffset, Optional<SnapshotInfo> snapshot,
        EpochUse epochUse, boolean needsRecordedRead, long readEpoch, Optional<Long> restoredEndOffset) {
      this(consumer, floorOffset, snapshot, epochUse, needsRecordedRead, readEpoch, restoredEndOffset,
          Optional.empty(), 0, Optional.empty());
    }

    /** Returns whether the log has deleted any of its records. */
    public boolean isCut() {
      return floorOffset > firstOffset;
    }
  }

  /** {@code historyId} is that of the records below the snapshot's offset, or 0. */
  @WireTag(116)
  record UploadOpened(long snapshotId, long historyId) implements Response {
    /** Names no history. */
    public UploadOpened(long snapshotId) {
      this(snapshotId, 0);
    }
  }

  @WireTag(117)
  record SnapshotPublished(SnapshotInfo snapshot) implements Response {}

  /** The retained snapshots in the order of their offsets. */
  @WireTag(118)
  record SnapshotList(List<SnapshotInfo> snapshots) implements Response {}

  /** {@code limitedBy} describes what kept the floor below the requested offset, or is empty. */
  @WireTag(119)
  record Trimmed(long floorOffset, long previousFloorOffset, String limitedBy) implements Response {}

  @WireTag(120)
  record DecisionList(List<Decision> decisions) implements Response {}

  @WireTag(121)
  record Explanation(RetentionExplanation explanation) implements Response {}

  /** {@code nonce} identifies the run of the replica that flushed. */
  @WireTag(150)
  record SnapshotFlushed(long nonce) implements Response {}

  /**
   * What the controller needs to divide the shared space.
   *
   * @param budgetBytes includes what was granted beyond {@code maxBytes} for an upload
   * @param maxBytes the setting; 0 for a log that shares space
   * @param pinnedBytes the use that would remain after a cut to the safe limit
   * @param deleted whether the log has committed its deletion
   * @param uncountedBytes the part of the decision archives that does not count toward the budget
   * @param requestedBytes the lowest budget that admits a waiting append or upload, or 0; above {@code maxBytes}
   *        only for an upload
   * @param awaitsFirstSnapshot whether the log declares a kind, and cannot be cut until it has a snapshot
   * @param reservesFirstSnapshot the value of the last {@link Command.SetBudget}
   * @param hasRetainBytes whether the log sets {@code retain-bytes}
   */
  @WireTag(151)
  record Usage(long budgetBytes, long maxBytes, long usedBytes, long pinnedBytes, long appendBytesPerSecond,
      long fencingToken, boolean canGrow, boolean deleted, long uncountedBytes,
      long requestedBytes, boolean awaitsFirstSnapshot, boolean reservesFirstSnapshot,
      boolean hasRetainBytes) implements Response {}

  /**
   * One node, and where it knows the metadata log to be.
   *
   * @param metadataMembership absent, and {@code metadataLog} has no replicas, until a joining node has reached a seed
   * @param warmingUp whether the JVM is compiling the code of a leader, which slows the node
   * @param clusterUuid the UUID that the node has, proposes or has heard from a peer; otherwise empty
   * @param formatVersion the newest format that the node reads, or 0 from release 0.1.0
   * @param bootNonce identifies the node's witnesses until its host reboots, or 0; the creation of a log names it
   */
  @WireTag(180)
  record NodeDescription(String clusterId, NodeInfo node, long processNonce, long capacityBytes,
      LogLocation metadataLog, Optional<Membership> metadataMembership, boolean warmingUp, int formatVersion,
      Founding founding, String clusterUuid, long bootNonce) implements Response {
    /** What the node knows about the cluster's past. */
    public enum Founding {
      /** The metadata log has had a leader, or the node is of a release that does not tell. */
      FOUNDED,
      /** The node has no trace of that. */
      NEW,
      /** The node is still reading its data directory. */
      UNKNOWN
    }
  }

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

  @WireTag(170)
  record MembershipReport(MembershipStatus status) implements Response {}
}
