package io.tidemark.protocol.message;

import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.codec.PresenceFlag;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.model.NumberRange;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.protocol.model.RecordFilter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A request to one replica of a log. Each names its response; any may be answered with a {@link Failure}. */
public sealed interface LogRequest extends Message
    permits SnapshotRequest, ReplicaRequest, LogRequest.Append, LogRequest.ConditionalAppend, LogRequest.Produce,
    LogRequest.ListFetchRanges, ArchiveMessage.UploadEntries, ArchiveMessage.UploadBlob,
    ArchiveMessage.ReadStoreMarkers, ArchiveMessage.DescribeHost,
    LogRequest.ClaimProducer, LogRequest.RenewShards, LogRequest.Control, LogRequest.Inspect, LogRequest.Subscribe,
    LogRequest.CallController {
  /** The value of {@link Append#firstNumber} and {@link Append#lastNumber} for records without numbers. */
  long NO_NUMBER = -1;

  /** The {@link Subscribe#fromOffset} that means the floor. */
  long FROM_FLOOR = -1;

  /** The {@link Subscribe#fromOffset} that means the end of the log. */
  long FROM_END = -2;

  long logId();

  /**
   * Appends the one record batch in the payload. The leader answers with {@link SessionResponse.Appended} after commit.
   * A retry repeats the request unchanged.
   *
   * @param sequence numbers the session's batches consecutively from 0
   * @param firstNumber the lowest caller-supplied number in the batch; above every number that the session has stored
   * @param lastNumber the highest caller-supplied number in the batch
   * @param sessionToken that of {@link SessionResponse.SessionOpened}, or 0. After a restore, another session may have
   *        the id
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
   * Like {@link Append}, but the records of each condition are stored only if it holds after all earlier records.
   * Answered with {@link SessionResponse.PartlyAppended} if one does not. Needs format 3. A batch with numbers has one
   * condition, for all its records.
   */
  @WireTag(241)
  record ConditionalAppend(Append append, List<BatchCondition> conditions) implements LogRequest {
    @Override
    public long logId() {
      return append.logId();
    }
  }

  /**
   * Like {@link Append}, for a batch whose own header names a Kafka producer and its sequence. A retry that is
   * older than the batches whose offsets the log remembers is answered with the base offset -1.
   *
   * @param acknowledgedEndOffset the end of the producer's previous batch, if the sender knows that this batch follows
   *        it and repeats no earlier record; otherwise {@link #NO_PENDING_PREDECESSOR} or 0
   * @param assignedSequence replaces the producer and the sequence of the header
   * @param claim if it does not hold, the batch is refused with {@code REPLICA_UNAVAILABLE}. Needs format 4
   */
  @WireTag(95)
  record Produce(long logId, long acknowledgedEndOffset, Optional<ProducerSequence> assignedSequence,
      Optional<ProducerClaim> claim)
      implements
        LogRequest {
    /** The producer will send no batch with a lower sequence. */
    public static final long NO_PENDING_PREDECESSOR = -1;

    /** Leaves the batch's position to its header alone. */
    public Produce(long logId) {
      this(logId, 0, Optional.empty(), Optional.empty());
    }
  }

  /**
   * Makes the leader refuse the batches that name an earlier claim on a Kafka producer. Needs format 4.
   *
   * @param claimId 0 asks for a new claim, which {@link SessionResponse.ProducerClaimed} names. Any other value is
   *        confirmed by a {@link SessionResponse.ProducerDescribed} that includes every batch admitted so far
   */
  @WireTag(171)
  record ClaimProducer(long logId, long producerId, long claimId) implements LogRequest {}

  /** Holds while it is the leader's latest claim on the producer, and at most {@code maxAgeNanos} old by its clock. */
  record ProducerClaim(long claimId, long maxAgeNanos) {}

  /**
   * Asks what a Kafka client has fetched from the node. Answered with {@link ReadResponse.FetchRangeList}. Needs format
   * 2.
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
   * @param firstIndex the {@link StatusResponse.ReplicaReport#nextIndex} that the sender saw before the first attempt,
   *        or 0. A log that has forgotten a token from this index on refuses the command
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

    /** Returns this request with {@code newCommand}. */
    public Control withCommand(Command newCommand) {
      return new Control(logId, token, actor, newCommand, firstIndex, declarersDigest, precondition);
    }

    /** Returns this request with {@code digest} as its {@code declarersDigest}. */
    public Control withDeclarersDigest(long digest) {
      return new Control(logId, token, actor, command, firstIndex, digest, precondition);
    }

    /** Returns the snapshot kind that the command gives to a consumer, or an empty string. */
    public String getDeclaredKind() {
      if (command instanceof ConsumerCommand.OpenConsumer open) {
        return open.options().map(ConsumerCommand.ConsumerOptions::snapshotKind).orElse("");
      }
      return command instanceof ConsumerCommand.RegisterConsumer register ? register.snapshotKind() : "";
    }

    /**
     * Returns {@link #getDeclaredKind()} as the log stores it: qualified by the consumer's filter, once for each shard.
     *
     * @param findFilter returns the registered filter of a consumer
     */
    public Set<String> listDeclaredKinds(Function<String, Optional<RecordFilter>> findFilter) {
      Stream<RecordFilter> filters = Stream.empty();
      if (command instanceof ConsumerCommand.OpenConsumer open) {
        filters = Stream.of(findFilter.apply(open.name()).orElse(RecordFilter.ALL));
      } else if (command instanceof ConsumerCommand.RegisterConsumer register) {
        filters = ShardNames.isShard(register.name())
            ? Stream.of(findFilter.apply(register.name()).orElse(RecordFilter.ALL))
            : register.filter().splitIntoShards(register.shardCount());
      }
      return filters.map(filter -> filter.qualifySnapshotKind(getDeclaredKind()))
          .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Returns a nonzero digest of {@code consumerNames}, whatever their order. */
    public static long computeDeclarersDigest(Stream<String> consumerNames) {
      byte[] names = consumerNames.sorted().collect(Collectors.joining(" ")).getBytes(StandardCharsets.UTF_8);
      return ByteBuffer.wrap(Checksums.createSha256().digest(names)).getLong() | 1;
    }
  }

  /**
   * Answers a query from the replicated state, after a ReadIndex barrier. Any active replica serves it.
   *
   * @param local whether to skip the barrier, so that a log without a majority gives a possibly outdated answer.
   *        Release 0.4.0 ignores it
   */
  @WireTag(22)
  record Inspect(long logId, Query query, boolean local) implements LogRequest {
    /** Asks for a current answer. */
    public Inspect(long logId, Query query) {
      this(logId, query, false);
    }
  }

  /**
   * Opens a subscription, identified by the frame's request id. The replica sends {@link ReadResponse.Subscribed}, then
   * {@link ReadResponse.Records} while it has credit, until a {@link Failure} ends the subscription.
   *
   * @param local whether to skip the ReadIndex barrier, and keep serving without a leader
   * @param consumerName the consumer on whose behalf the client reads, or empty; selects the snapshot in a failure
   * @param creditBytes payload bytes that the replica may send; the last message may exceed the remaining credit
   * @param leaderEpochId 0, or the id that came with the record before {@code fromOffset} or with a later one; the
   *        replica answers {@link ErrorCode#HISTORY_DIVERGED} if its records below {@code fromOffset} are others
   * @param checksOffset whether the sender itself refuses an offset above a restore. Release 0.2.0 does not
   * @param filter the batches cover every offset, but hold only the matching records. Release 0.2.0 ignores it
   */
  @WireTag(23)
  record Subscribe(long logId, long fromOffset, boolean local, String consumerName, int creditBytes, long leaderEpochId,
      @PresenceFlag boolean checksOffset, RecordFilter filter) implements LogRequest {
    /** Creates the request of this release. */
    public Subscribe(long logId, long fromOffset, boolean local, String consumerName, int creditBytes,
        long leaderEpochId, RecordFilter filter) {
      this(logId, fromOffset, local, consumerName, creditBytes, leaderEpochId, true, filter);
    }

    /** Asks for all records. */
    public Subscribe(long logId, long fromOffset, boolean local, String consumerName, int creditBytes,
        long leaderEpochId) {
      this(logId, fromOffset, local, consumerName, creditBytes, leaderEpochId, RecordFilter.ALL);
    }

    /** Starts at an offset whatever precedes it. */
    public Subscribe(long logId, long fromOffset, boolean local, String consumerName, int creditBytes) {
      this(logId, fromOffset, local, consumerName, creditBytes, 0);
    }
  }

  /**
   * Renews the lease of a consumer's instance at the leader, which answers {@link ConsumerResponse.ShardAssignment}.
   * An assignment decides only which instance should open a shard; the shard's epoch decides which may checkpoint.
   *
   * @param sequence increases with each request of the instance
   * @param shardCount the number of shards to divide; only instances that agree on it share them
   * @param heldShards those that the instance reads, or was last assigned
   * @param reservedShards those that were last reserved for it, and that it may not read yet
   */
  @WireTag(243)
  record RenewShards(long logId, String consumerName, long instanceId, long sequence, int shardCount,
      List<Integer> heldShards, boolean isLeaving, List<Integer> reservedShards) implements LogRequest {}

  /** From a node to the leader of the metadata log, which answers as {@code request} specifies. */
  @WireTag(43)
  record CallController(long logId, ControllerRequest request) implements LogRequest {}
}
