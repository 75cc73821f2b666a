package io.tidemark.protocol.message;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.EpochUse;
import io.tidemark.protocol.model.KafkaCommit;
import io.tidemark.protocol.model.KafkaSuspension;
import java.util.Map;
import java.util.Optional;

/** A change to a log's replicated state. Commands are stored in the log, so their encoding is a disk format. */
public sealed interface Command {
  /** Opens, closes or deletes a session. */
  sealed interface SessionCommand extends Command {}

  /** Changes consumers, snapshots, settings or the floor. */
  sealed interface RetentionCommand extends Command {}

  /** Sets a consumer's checkpoint, possibly for a Kafka client. */
  sealed interface CheckpointCommand extends RetentionCommand {
    String name();

    Optional<KafkaCommit> kafkaCommit();
  }

  /**
   * Answered with {@link Response.SessionOpened}.
   *
   * @param name empty for an anonymous session; otherwise the session that last had this name is fenced
   */
  @WireTag(1)
  record OpenSession(String name) implements SessionCommand {}

  /** Fences a session. Answered with {@link Response.Done}. */
  @WireTag(2)
  record CloseSession(long sessionId, long sessionToken) implements SessionCommand {}

  /**
   * Releases a session name with its numbers, and fences its holder. Needs format 3. Answered with
   * {@link Response.SessionDeleted}.
   *
   * @param sessionId the id that the name's session must have, or 0 for any
   */
  @WireTag(133)
  record DeleteSession(String name, String reason, long sessionId) implements SessionCommand {}

  /**
   * Registers a new or evicted consumer. Answered with {@link Response.ConsumerResult}.
   *
   * @param fromOffset the first checkpoint, or {@link LogRequest#FROM_FLOOR} or {@link LogRequest#FROM_END}
   * @param snapshotKind the kind of snapshot that the consumer can restore from, or empty
   * @param owner whom to contact about the consumer, or empty
   */
  @WireTag(10)
  record RegisterConsumer(String name, long fromOffset, boolean evictable, String snapshotKind, String owner,
      Optional<KafkaCommit> kafkaCommit) implements CheckpointCommand {
    public RegisterConsumer(String name, long fromOffset, boolean evictable, String snapshotKind, String owner) {
      this(name, fromOffset, evictable, snapshotKind, owner, Optional.empty());
    }
  }

  /**
   * Takes a new epoch, which fences the previous instance. Answered with {@link Response.ConsumerResult}.
   *
   * @param options replace those of the registration; a log of format 1 ignores them
   */
  @WireTag(11)
  record OpenConsumer(String name, Optional<ConsumerOptions> options) implements RetentionCommand {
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
   * @param readEpoch with {@link #ANY_EPOCH}: {@link Response.StartPoint#readEpoch} of the sender's read, or
   *        {@link #UNKNOWN_EPOCH} from release 0.2.0, or 0 for an operator's command, which a rewind fences unless it
   *        is forced
   * @param historyId 0, or the id with which the records below {@code offset} were read
   */
  @WireTag(12)
  record Checkpoint(String name, long epoch, long offset, long readEpoch, long historyId,
      Optional<KafkaCommit> kafkaCommit) implements CheckpointCommand {
    public static final long ANY_EPOCH = -1;
    public static final long UNKNOWN_EPOCH = -1;

    public Checkpoint(String name, long epoch, long offset, long readEpoch, long historyId) {
      this(name, epoch, offset, readEpoch, historyId, Optional.empty());
    }

    /** Creates the checkpoint of an open instance, or of an operator. */
    public Checkpoint(String name, long epoch, long offset) {
      this(name, epoch, offset, 0, 0);
    }

    public Checkpoint withOffset(long newOffset) {
      return new Checkpoint(name, epoch, newOffset, readEpoch, historyId, kafkaCommit);
    }
  }

  /**
   * Says that a reader that began in {@code readEpoch} is sent the records below {@code endOffset}, so that its actor
   * may checkpoint them with {@link Checkpoint#UNKNOWN_EPOCH}. Needs format 2. Answered with {@link Response.Done}, or
   * refused if it has no effect. Only release 0.2.0 sends it.
   */
  @WireTag(50)
  record RecordRead(String name, long readEpoch, long endOffset) implements RetentionCommand {}

  /** Moves a checkpoint back and fences the current instance. Answered with {@link Response.ConsumerResult}. */
  @WireTag(13)
  record RewindConsumer(String name, long offset, Optional<KafkaCommit> kafkaCommit) implements CheckpointCommand {
    public RewindConsumer(String name, long offset) {
      this(name, offset, Optional.empty());
    }
  }

  /**
   * Ends the {@link KafkaSuspension} with {@code suspensionId}, and is refused if the consumer has another. Needs
   * format 3. Answered with {@link Response.ConsumerResult}.
   */
  @WireTag(147)
  record ResumeConsumer(String name, long suspensionId) implements RetentionCommand {}

  /**
   * Takes a new epoch and moves the checkpoint to {@code offset}, if {@code epoch} is still the consumer's. Moving it
   * forward past an earlier instance leaves a decision. Needs format 2. Answered with {@link Response.ConsumerResult}.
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
  record EvictConsumer(String name, String reason) implements RetentionCommand {}

  /** Answered with {@link Response.Done}. */
  @WireTag(15)
  record UnregisterConsumer(String name) implements RetentionCommand {}

  /**
   * Opens the upload of a stored snapshot. Answered with {@link Response.UploadOpened}.
   *
   * @param historyId as in {@link Checkpoint}
   */
  @WireTag(20)
  record BeginSnapshot(long offset, String kind, long sizeBytes, long historyId) implements RetentionCommand {
    /** Names no history. */
    public BeginSnapshot(long offset, String kind, long sizeBytes) {
      this(offset, kind, sizeBytes, 0);
    }
  }

  /** Abandons an upload. Answered with {@link Response.Done}. */
  @WireTag(21)
  record AbortSnapshot(long snapshotId) implements RetentionCommand {}

  /**
   * Publishes a snapshot that is kept elsewhere. Answered with {@link Response.SnapshotPublished}.
   *
   * @param sha256 lowercase hexadecimal, or empty if the publisher gave none
   */
  @WireTag(22)
  record PublishExternalSnapshot(long offset, String kind, String uri, long sizeBytes, String sha256)
      implements
        RetentionCommand {}

  /** Cuts to the lower of {@code toOffset} and the safe limit. Answered with {@link Response.Trimmed}. */
  @WireTag(30)
  record Trim(long toOffset) implements RetentionCommand {}

  /** Changes the named settings. Answered with {@link Response.Settings}. */
  @WireTag(31)
  record UpdateSettings(Map<String, String> changes) implements RetentionCommand {}

  /** Refuses all later appends and commands, unless consumers are registered. Answered with {@link Response.Done}. */
  @WireTag(32)
  record MarkDeleted() implements RetentionCommand {}

  /** Records that a replica was made active without proof. Answered with {@link Response.Done}. */
  @WireTag(33)
  record RecordTrustedDisk(int nodeId, String reason) implements RetentionCommand {}

  /** Keeps the decision of a deleted log in the metadata log. Needs format 2. Answered with {@link Response.Done}. */
  @WireTag(40)
  record RecordLogDeletion(String logName, String actor, String reason) implements RetentionCommand {}

  /**
   * Sets the log's byte budget, as the controller divided it. Answered with {@link Response.Settings}.
   *
   * @param budgetBytes from format 2 on, the part above {@code max-bytes} is available to uploads that free the log
   * @param fencingToken rises with every command of every controller; a log refuses one below the last it applied
   * @param canGrow whether the shared space has room, so that the log waits for more before it evicts or refuses
   * @param reservesFirstSnapshot whether a log with {@code max-bytes} must keep the room for its first snapshot within
   *        its budget, because the disks have none beyond it; needs format 2
   */
  @WireTag(34)
  record SetBudget(long budgetBytes, long fencingToken, boolean canGrow,
      boolean reservesFirstSnapshot) implements RetentionCommand {
    public SetBudget(long budgetBytes, long fencingToken, boolean canGrow) {
      this(budgetBytes, fencingToken, canGrow, false);
    }

    /** Creates the command of a sender that has no fencing token. */
    public SetBudget(long budgetBytes) {
      this(budgetBytes, 0, false);
    }
  }
}
