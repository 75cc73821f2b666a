package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/** Describes one node or one replica. */
public sealed interface StatusResponse extends Response {
  /**
   * A replica's status. The other components are 0 from a replica that is not running, and from release 0.1.0.
   *
   * @param nextIndex the index after the last entry that the replica has applied
   * @param budgetBytes the log's budget as of that entry
   * @param clockNanos the monotonic clock of the replica's process, for deadlines that it is to check
   * @param listsLeaders whether every node of the cluster knows {@link NodeRequest.ListLeaders}
   */
  @WireTag(109)
  record ReplicaReport(ReplicaStatus status, long nextIndex, long budgetBytes,
      long clockNanos, boolean listsLeaders) implements StatusResponse {
    /** Reports no clock. */
    public ReplicaReport(ReplicaStatus status, long nextIndex, long budgetBytes) {
      this(status, nextIndex, budgetBytes, 0, false);
    }

    /** Reports only the status. */
    public ReplicaReport(ReplicaStatus status) {
      this(status, 0, 0);
    }
  }

  /**
   * One node, and where it knows the metadata log to be.
   *
   * @param metadataMembership absent, and {@code metadataLog} has no replicas, until a joining node has reached a seed
   * @param warmingUp whether the JVM is compiling the code of a leader, which slows the node
   * @param clusterUuid the UUID that the node has, proposes or has heard from a peer; otherwise empty
   * @param formatVersion the newest format that the node reads, or 0 from release 0.1.0
   * @param bootNonce identifies the node's durability markers until its host reboots, or 0; the creation of a log names
   *        it
   * @param maxReplicaCount how many replicas creations may place on the node, or 0 before release 0.4.0
   * @param quarantinedNodes the addresses that the node ignores, because they may belong to a copy's original
   */
  @WireTag(180)
  record NodeDescription(String clusterId, NodeInfo node, long processNonce, long capacityBytes,
      LogLocation metadataLog, Optional<Membership> metadataMembership, boolean warmingUp, int formatVersion,
      Founding founding, String clusterUuid, long bootNonce, long maxReplicaCount,
      List<NodeInfo> quarantinedNodes) implements StatusResponse {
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

  /**
   * The round trip of the last required ping of {@link NodeRequest.ProbeLinks} or its timeout, or the delay that
   * {@link NodeRequest.ProbeCpu} has measured.
   */
  @WireTag(167)
  record ProbeResult(long durationNanos) implements StatusResponse {}

  /** The leaders that the node's replicas follow. It omits logs without one, and those that the user may not see. */
  @WireTag(224)
  record LeaderList(List<KnownLeader> leaders) implements StatusResponse {}

  /** What the node's replica of a log has recorded since the process started, oldest first. */
  @WireTag(141)
  record History(List<HistoryPoint> points) implements StatusResponse {}

  /** Node {@code leaderId} was elected in {@code term}. */
  record KnownLeader(long logId, long term, int leaderId) {}

  @WireTag(170)
  record MembershipReport(MembershipStatus status) implements StatusResponse {}
}
