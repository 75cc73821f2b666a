package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.LogPosition;
import java.time.Duration;
import java.util.List;

/** Inspects or repairs a replica, or changes the leader or the members of its log. */
public sealed interface ReplicaRequest extends LogRequest {
  /**
   * Answered from the replica's own knowledge, with {@link StatusResponse.ReplicaReport}.
   *
   * @param maxWaitMillis how long a replica that does not lead waits to learn the leader of a term after
   *        {@code knownTerm}; at most a second
   * @param unreachableLeaderId the leader that the sender needs and cannot reach, or 0
   */
  @WireTag(24)
  record DescribeReplica(long logId, long knownTerm, int maxWaitMillis,
      int unreachableLeaderId) implements ReplicaRequest {
    /** Asks for an immediate answer. */
    public DescribeReplica(long logId) {
      this(logId, 0, 0, 0);
    }
  }

  /**
   * Makes a recovering replica active without proof, and has it commit a decision record. Answered with
   * {@link StatusResponse.ReplicaReport}.
   *
   * @param deadlineNanos when the request expires, by the clock of the run with {@code nonce}, or 0 for never
   */
  @WireTag(25)
  record TrustDisk(long logId, String actor, String reason, long nonce, long deadlineNanos) implements ReplicaRequest {
    /** A request that never expires. */
    public TrustDisk(long logId, String actor, String reason) {
      this(logId, actor, reason, 0, 0);
    }

    /** Returns this request, valid only for the run that sent {@code report} and for {@code timeout} after it. */
    public TrustDisk withDeadline(StatusResponse.ReplicaReport report, Duration timeout) {
      return new TrustDisk(logId, actor, reason, report.status().nonce(),
          (report.clockNanos() + timeout.toNanos()) | 1);
    }
  }

  /**
   * Tells the leader of {@code term} that a client reaches voter {@code nodeId} but not the leader. Answered with
   * {@link Response.Done}. Needs format 3.
   */
  @WireTag(168)
  record ReportUnreachableLeader(long logId, int nodeId, long term) implements ReplicaRequest {}

  /**
   * Asks the leader to hand leadership to a voter, or with {@code nodeId} 0 to the best successor. Answered with
   * {@link Response.Done} once the handover has started.
   *
   * @param term the only term in which the request applies, or 0 for any
   * @param balancing whether the transfer only spreads load, so that a slow or faulty voter is refused
   */
  @WireTag(26)
  record TransferLeadership(long logId, int nodeId, long term, boolean balancing) implements ReplicaRequest {
    /** Creates a request that is not for balancing. */
    public TransferLeadership(long logId, int nodeId, long term) {
      this(logId, nodeId, term, false);
    }

    /** Creates a request without {@code term}. */
    public TransferLeadership(long logId, int nodeId) {
      this(logId, nodeId, 0);
    }
  }

  /**
   * Reads committed entries for a peer's repair. Answered with {@link Response.Done} and their frames as payload.
   * They begin after {@code fromIndex} if the replica has deleted that entry.
   *
   * @param committed a position that the peer knows to be committed; a replica serves the entries up to there that
   *        it can tell to be of the same history, even if it does not know that they are committed
   */
  @WireTag(50)
  record FetchEntries(long logId, long fromIndex, LogPosition committed) implements ReplicaRequest {}

  /**
   * Reads a state checkpoint for a peer's repair. Answered with {@link Response.Done} and up to {@code maxBytes} of its
   * encoding from {@code position} as payload. Before format 4 both are 0 or ignored, which means the whole.
   */
  @WireTag(51)
  record FetchRaftSnapshot(long logId, long index, int position, int maxBytes) implements ReplicaRequest {
    public FetchRaftSnapshot(long logId, long index) {
      this(logId, index, 0, 0);
    }
  }

  /**
   * Sets the membership that the log moves to. The leader answers at once with {@link StatusResponse.MembershipReport},
   * and the caller repeats the request until the membership has reached {@code epoch} and no longer changes.
   *
   * @param epoch positive; a request with a higher epoch replaces the target, and one with a lower epoch has no effect
   */
  @WireTag(70)
  record ChangeMembership(long logId, long epoch, List<Integer> voters,
      List<Integer> readReplicas) implements ReplicaRequest {}

  /**
   * From a read proxy. Answered with {@link ReadResponse.ReadState} after a ReadIndex barrier, or with the failure of a
   * subscription of {@code consumerName} at {@code offset}.
   *
   * @param local asks only for {@link Response.Offsets}, without a barrier, from a replica that has a leader
   * @param offset an offset, or {@link LogRequest#FROM_END}
   */
  @WireTag(192)
  record GetReadState(long logId, boolean local, long offset, String consumerName) implements ReplicaRequest {}
}
