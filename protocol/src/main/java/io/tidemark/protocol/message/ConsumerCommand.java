package io.tidemark.protocol.message;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ConsumerDeclaration;
import io.tidemark.protocol.model.EpochUse;
import io.tidemark.protocol.model.KafkaCommit;
import io.tidemark.protocol.model.KafkaSuspension;
import io.tidemark.protocol.model.RecordFilter;
import java.util.Optional;

/** Changes a consumer. */
public sealed interface ConsumerCommand extends Command.RetentionCommand {
  /** Sets a consumer's checkpoint, possibly for a Kafka client. */
  sealed interface CheckpointCommand extends ConsumerCommand {
    String name();

    Optional<KafkaCommit> kafkaCommit();
  }

  /**
   * Registers a new or evicted consumer. Answered with {@link ConsumerResponse.ConsumerResult}.
   *
   * @param fromOffset the first checkpoint, or {@link LogRequest#FROM_FLOOR} or {@link LogRequest#FROM_END}
   * @param snapshotKind the kind of snapshot that the consumer can restore from, or empty
   * @param owner whom to contact about the consumer, or empty
   * @param filter the records that the consumer reads; needs format 3
   * @param shardCount the number of key shards, each of which becomes a consumer, or 0; needs format 3
   * @param isPartitionOnly whether partition 0 omits the {@link ConsumerDeclaration} for the other partitions
   */
  @WireTag(10)
  record RegisterConsumer(String name, long fromOffset, boolean evictable, String snapshotKind, String owner,
      Optional<KafkaCommit> kafkaCommit, RecordFilter filter, int shardCount,
      boolean isPartitionOnly) implements CheckpointCommand {
    public RegisterConsumer(String name, long fromOffset, boolean evictable, String snapshotKind, String owner,
        Optional<KafkaCommit> kafkaCommit, RecordFilter filter, int shardCount) {
      this(name, fromOffset, evictable, snapshotKind, owner, kafkaCommit, filter, shardCount, false);
    }

    public RegisterConsumer(String name, long fromOffset, boolean evictable, String snapshotKind, String owner,
        Optional<KafkaCommit> kafkaCommit) {
      this(name, fromOffset, evictable, snapshotKind, owner, kafkaCommit, RecordFilter.ALL, 0);
    }

    public RegisterConsumer(String name, long fromOffset, boolean evictable, String snapshotKind, String owner) {
      this(name, fromOffset, evictable, snapshotKind, owner, Optional.empty());
    }

    /** Returns this registration for the log or the single partition that a user has named. */
    public RegisterConsumer withScopeOf(String logName) {
      return new RegisterConsumer(name, fromOffset, evictable, snapshotKind, owner, kafkaCommit, filter, shardCount,
          Partitions.findIndex(logName).isPresent());
    }
  }

  /**
   * Adds a {@link ConsumerDeclaration} of a protected consumer to partition 0, unless the name has one. Answered with
   * {@link Response.Done}.
   */
  @WireTag(215)
  record DeclareConsumer(String name) implements ConsumerCommand {}

  /**
   * Takes a new epoch, which fences the previous instance. Answered with {@link ConsumerResponse.ConsumerResult}.
   *
   * @param options replace those of the registration; a log of format 1 ignores them
   * @param shardFilter the filter with which the sender will read a shard. It must be the registered one, so that no
   *        epoch lets it checkpoint past records that it has not read. Other consumers ignore it
   */
  @WireTag(11)
  record OpenConsumer(String name, Optional<ConsumerOptions> options, RecordFilter shardFilter)
      implements
        ConsumerCommand {
    public OpenConsumer(String name, Optional<ConsumerOptions> options) {
      this(name, options, RecordFilter.ALL);
    }

    /** Keeps the options of the registration. */
    public OpenConsumer(String name) {
      this(name, Optional.empty());
    }
  }

  /**
   * The options of {@link RegisterConsumer}.
   *
   * @param owner empty to keep the registered one
   * @param maxCheckpointOffset a higher checkpoint is rewound to this offset; if that fails, nothing changes
   */
  record ConsumerOptions(boolean evictable, String snapshotKind, String owner, Optional<Long> maxCheckpointOffset) {}

  /**
   * Moves a checkpoint forward. Answered with {@link Response.Done}; an offset below the current checkpoint is
   * refused with {@link ErrorCode#INVALID_ARGUMENT}.
   *
   * @param epoch the consumer's epoch, or {@link #ANY_EPOCH} from a sender that has not opened the consumer. Such a
   *        sender fences an open instance, which leaves a decision
   * @param readEpoch with {@link #ANY_EPOCH}: {@link ConsumerResponse.StartPoint#readEpoch} of the sender's read, or
   *        {@link #UNKNOWN_EPOCH} from release 0.2.0, or 0 for an operator's command, which a rewind fences unless it
   *        is forced
   * @param leaderEpochId 0, or the id with which the records below {@code offset} were read
   */
  @WireTag(12)
  record Checkpoint(String name, long epoch, long offset, long readEpoch, long leaderEpochId,
      Optional<KafkaCommit> kafkaCommit) implements CheckpointCommand {
    public static final long ANY_EPOCH = -1;
    public static final long UNKNOWN_EPOCH = -1;

    public Checkpoint(String name, long epoch, long offset, long readEpoch, long leaderEpochId) {
      this(name, epoch, offset, readEpoch, leaderEpochId, Optional.empty());
    }

    /** Creates the checkpoint of an open instance, or of an operator. */
    public Checkpoint(String name, long epoch, long offset) {
      this(name, epoch, offset, 0, 0);
    }

    public Checkpoint withOffset(long newOffset) {
      return new Checkpoint(name, epoch, newOffset, readEpoch, leaderEpochId, kafkaCommit);
    }
  }

  /**
   * Says that a reader that began in {@code readEpoch} is sent the records below {@code endOffset}, so that its actor
   * may checkpoint them with {@link Checkpoint#UNKNOWN_EPOCH}. Needs format 2. Answered with {@link Response.Done}, or
   * refused if it has no effect. Only release 0.2.0 sends it.
   */
  @WireTag(50)
  record RecordRead(String name, long readEpoch, long endOffset) implements ConsumerCommand {}

  /** Moves a checkpoint back and fences the current instance. Answered with {@link ConsumerResponse.ConsumerResult}. */
  @WireTag(13)
  record RewindConsumer(String name, long offset, Optional<KafkaCommit> kafkaCommit) implements CheckpointCommand {
    public RewindConsumer(String name, long offset) {
      this(name, offset, Optional.empty());
    }
  }

  /**
   * Ends the {@link KafkaSuspension} with {@code suspensionId}, and is refused if the consumer has another. Needs
   * format 3. Answered with {@link ConsumerResponse.ConsumerResult}.
   */
  @WireTag(147)
  record ResumeConsumer(String name, long suspensionId) implements ConsumerCommand {}

  /**
   * Takes a new epoch and moves the checkpoint to {@code offset}, if {@code epoch} is still the consumer's. Moving it
   * forward past an earlier instance leaves a decision. Needs format 2. Answered with
   * {@link ConsumerResponse.ConsumerResult}.
   *
   * @param isShared see {@link EpochUse}
   */
  @WireTag(45)
  record ReopenConsumer(String name, long epoch, long offset, boolean isShared,
      Optional<KafkaCommit> kafkaCommit) implements CheckpointCommand {
    public ReopenConsumer(String name, long epoch, long offset, boolean isShared) {
      this(name, epoch, offset, isShared, Optional.empty());
    }

    public ReopenConsumer withOffset(long newOffset) {
      return new ReopenConsumer(name, epoch, newOffset, isShared, kafkaCommit);
    }
  }

  /** Answered with {@link Response.Eviction}. */
  @WireTag(14)
  record EvictConsumer(String name, String reason) implements ConsumerCommand {}

  /** Answered with {@link Response.Done}. */
  @WireTag(15)
  record UnregisterConsumer(String name) implements ConsumerCommand {}
}
