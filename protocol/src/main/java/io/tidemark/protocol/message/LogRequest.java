package io.tidemark.protocol.message;

import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.NumberRange;
import io.tidemark.protocol.model.Precondition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A request to one replica of a log. Each names its response; any may be answered with a {@link Failure}. */
public sealed interface LogRequest extends Message {
  /** The value of {@link Append#firstNumber} and {@link Append#lastNumber} for records without numbers. */
  long NO_NUMBER = -1;

  /** The {@link Subscribe#fromOffset} that means the floor. */
  long FROM_FLOOR = -1;

  /** The {@link Subscribe#fromOffset} that means the end of the log. */
  long FROM_END = -2;

  long logId();

  /**
   * Appends the one record batch in the payload. The leader answers with {@link Response.Appended} after commit. A
   * retry repeats the request unchanged.
   *
   * @param sequence numbers the session's batches consecutively from 0
   * @param firstNumber the lowest caller-supplied number in the batch; above every number that the session has stored
   * @param lastNumber the highest caller-supplied number in the batch
   * @param sessionToken that of {@link Response.SessionOpened}, or 0. After a restore, another session may have the id
   * @param digest the sum of the numbered records' {@code RecordDigests}, or 0
   * @param numberRanges the numbered records, unless every record has a number and those are consecutive
   * @param isOldestBatch whether all earlier batches were acknowledged before this attempt; a retry may change that
   */
  @WireTag(20)
  record Append(long logId, long sessionId, long sequence, long firstNumber, long lastNumber,
      long sessionToken, long digest, List<NumberRange> numberRanges, boolean isOldestBatch) implements LogRequest {
    /** Names the session by its id alone. */
    public Append(long logId, long sessionId, long sequence, long firstNumber, long lastNumber) {
      this(logId, sessionId, sequence, firstNumber, lastNumber, 0, 0, List.of(), false);
    }
  }

  /**
   * Like {@link Append}, for a batch whose own header names a Kafka producer and its sequence. A retry that is
   * older than the batches whose offsets the log remembers is answered with the base offset -1.
   *
   * @param acknowledgedEndOffset the end of the producer's previous batch, if the sender knows that this batch follows
   *        it and repeats no earlier record; otherwise {@link #NO_PENDING_PREDECESSOR} or 0
   * @param assignedSequence replaces the producer and the sequence of the header
   */
  @WireTag(95)
  record Produce(long logId, long acknowledgedEndOffset, Optional<ProducerSequence> assignedSequence)
      implements
        LogRequest {
    /** The producer will send no batch with a lower sequence. */
    public static final long NO_PENDING_PREDECESSOR = -1;

    /** Leaves the batch's position to its header alone. */
    public Produce(long logId) {
      this(logId, 0, Optional.empty());
    }
  }

  /**
   * Asks what a Kafka client has fetched from the node. Answered with {@link Response.FetchRangeList}. Needs format 2.
   *
   * @param clientHash a hash of the client's user, host and client id
   */
  @WireTag(97)
  record ListFetchRanges(long logId, long clientHash) implements LogRequest {}

  /** The number of a batch's first record among those of one producer, modulo 2^31. */
  record ProducerSequence(long producerId, int sequence) {}

  /**
   * Commits a command through the leader.
   *
   * @param token a random number; a retry with the same nonzero token gets the response of the first attempt
   * @param actor who asks, for the decision records
   * @param firstIndex the {@link Response.ReplicaReport#nextIndex} that the sender saw before the first attempt, or 0.
   *        A log that has forgotten a token from this index on refuses the command
   * @param declarersDigest 0, or {@link #computeDeclarersDigest} of the consumers that had the command's snapshot kind
   *        when the leader checked the sender's right to declare it. If they have changed, the sender must retry
   * @param precondition the state that the sender saw; its epochs are checked from format 3 on
   */
  @WireTag(21)
  record Control(long logId, long token, String actor, Command command, long firstIndex, long declarersDigest,
      Optional<Precondition> precondition)
      implements
        LogRequest {
    /** Creates a request without {@code firstIndex}. */
    public Control(long logId, long token, String actor, Command command) {
      this(logId, token, actor, command, 0);
    }

    /** Creates a request as a client sends it. */
    public Control(long logId, long token, String actor, Command command, long firstIndex) {
      this(logId, token, actor, command, firstIndex, 0, Optional.empty());
    }

    /** Returns this request with {@code newPrecondition}. */
    public Control withPrecondition(Optional<Precondition> newPrecondition) {
      return new Control(logId, token, actor, command, firstIndex, declarersDigest, newPrecondition);
    }

    /** Returns this request with {@code digest} as its {@code declarersDigest}. */
    public Control withDeclarersDigest(long digest) {
      return new Control(logId, token, actor, command, firstIndex, digest, precondition);
    }

    /** Returns the snapshot kind that the command gives to a consumer, or an empty string. */
    public String getDeclaredKind() {
      if (command instanceof Command.OpenConsumer open) {
        return open.options().map(Command.ConsumerOptions::snapshotKind).orElse("");
      }
      return command instanceof Command.RegisterConsumer register ? register.snapshotKind() : "";
    }

    /** Returns a nonzero digest of {@code consumerNames}, whatever their order. */
    public static long computeDeclarersDigest(Stream<String> consumerNames) {
      byte[] names = consumerNames.sorted().collect(Collectors.joining(" ")).getBytes(StandardCharsets.UTF_8);
      return ByteBuffer.wrap(Checksums.createSha256().digest(names)).getLong() | 1;
    }
  }

  /** Answers a query from the replicated state, after a ReadIndex barrier. Any active replica serves it. */
  @WireTag(22)
  record Inspect(long logId, Query query) implements LogRequest {}

  /**
   * Opens a subscription, identified by the frame's request id. The replica sends {@link Response.Subscribed}, then
   * {@link Response.Records} while it has credit, until a {@link Failure} ends the subscription.
   *
   * @param local whether to skip the ReadIndex barrier, and keep serving without a leader
   * @param consumerName the consumer on whose behalf the client reads, or empty; selects the snapshot in a failure
   * @param creditBytes payload bytes that the replica may send; the last message may exceed the remaining credit
   * @param historyId 0, or the id that came with the record before {@code fromOffset} or with a later one; the replica
   *        answers {@link ErrorCode#HISTORY_DIVERGED} if its records below {@code fromOffset} are others
   */
  @WireTag(23)
  record Subscribe(long logId, long fromOffset, boolean local, String consumerName, int creditBytes,
      long historyId) implements LogRequest {
    /** Starts at an offset whatever precedes it. */
    public Subscribe(long logId, long fromOffset, boolean local, String consumerName, int creditBytes) {
      this(logId, fromOffset, local, consumerName, creditBytes, 0);
    }
  }

  /**
   * Answered from the replica's own knowledge, with {@link Response.ReplicaReport}.
   *
   * @param maxWaitMillis how long a replica that does not lead waits to learn the leader of a term after
   *        {@code knownTerm}; at most a second
   * @param unreachableLeaderId the leader that the sender needs and cannot reach, or 0
   */
  @WireTag(24)
  record DescribeReplica(long logId, long knownTerm, int maxWaitMillis, int unreachableLeaderId) implements LogRequest {
    /** Asks for an immediate answer. */
    public DescribeReplica(long logId) {
      this(logId, 0, 0, 0);
    }
  }

  /**
   * Makes a recovering replica active without proof, and has it commit a decision record. Answered with
   * {@link Response.ReplicaReport}.
   *
   * @param deadlineNanos when the request expires, by the clock of the run with {@code nonce}, or 0 for never
   */
  @WireTag(25)
  record TrustDisk(long logId, String actor, String reason, long nonce, long deadlineNanos) implements LogRequest {
    /** A request that never expires. */
    public TrustDisk(long logId, String actor, String reason) {
      this(logId, actor, reason, 0, 0);
    }

    /** Returns this request, valid only for the run that sent {@code report} and for {@code timeout} after it. */
    public TrustDisk withDeadline(Response.ReplicaReport report, Duration timeout) {
      return new TrustDisk(logId, actor, reason, report.status().nonce(),
          (report.clockNanos() + timeout.toNanos()) | 1);
    }
  }

  /**
   * Asks the leader to hand leadership to a voter, or with {@code nodeId} 0 to the most current one. Answered with
   * {@link Response.Done} once the handover has started.
   *
   * @param term the only term in which the request applies, or 0 for any
   * @param balancing whether the transfer only spreads load, so that a voter with slow links is refused
   */
  @WireTag(26)
  record TransferLeadership(long logId, int nodeId, long term, boolean balancing) implements LogRequest {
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
   * @param committed a position that the peer knows to be committed; a replica that holds it serves the entries up to
   *        there, even if it does not know that itself
   */
  @WireTag(50)
  record FetchEntries(long logId, long fromIndex, LogPosition committed) implements LogRequest {}

  /** Reads a state checkpoint for a peer's repair. Answered with {@link Response.Done} and its encoding as payload. */
  @WireTag(51)
  record FetchCheckpoint(long logId, long index) implements LogRequest {}

  /**
   * Sends the payload as the next part of an upload that {@link Command.BeginSnapshot} opened on the same leader.
   * Answered with {@link Response.Done}; a client has at most four chunks unanswered. After any retriable failure or
   * lost connection it aborts the upload and starts a new one.
   */
  @WireTag(27)
  record WriteSnapshotChunk(long logId, long snapshotId, long position) implements LogRequest {}

  /**
   * Completes an upload. Answered with {@link Response.SnapshotPublished} once a majority has flushed the bytes and the
   * manifest is committed. Any later leader gives the same answer if the manifest was committed.
   */
  @WireTag(28)
  record FinishSnapshot(long logId, long snapshotId, String sha256) implements LogRequest {}

  /**
   * Reads part of a stored snapshot from any replica that holds it. Answered with {@link Response.Done} and the bytes
   * as payload.
   */
  @WireTag(29)
  record ReadSnapshotChunk(long logId, long snapshotId, long position, int length) implements LogRequest {}

  /** From the leader: the payload is the next part of an upload. Answered with {@link Response.Done}. */
  @WireTag(40)
  record CopySnapshotChunk(long logId, long snapshotId, long position) implements LogRequest {}

  /** From the leader: verifies and flushes the copied parts. Answered with {@link Response.SnapshotFlushed}. */
  @WireTag(41)
  record FlushSnapshotCopy(long logId, long snapshotId, String sha256) implements LogRequest {}

  /**
   * From a replica that repairs a snapshot or decision archive. Answered with {@link Response.Done} and as payload
   * {@link Limits#MAX_SNAPSHOT_CHUNK_BYTES} bytes, or fewer where the blob ends.
   */
  @WireTag(42)
  record ReadBlobChunk(long logId, String name, long position) implements LogRequest {}

  /** From a node to the leader of the metadata log, which answers as {@code request} specifies. */
  @WireTag(43)
  record CallController(long logId, ControllerRequest request) implements LogRequest {}

  /**
   * Sets the membership that the log moves to. The leader answers at once with {@link Response.MembershipReport}, and
   * the caller repeats the request until the membership has reached {@code epoch} and no longer changes.
   *
   * @param epoch positive; a request with a higher epoch replaces the target, and one with a lower epoch has no effect
   */
  @WireTag(70)
  record ChangeMembership(long logId, long epoch, List<Integer> voters, List<Integer> readReplicas)
      implements
        LogRequest {}
}
