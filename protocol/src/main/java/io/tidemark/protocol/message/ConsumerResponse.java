package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.EpochUse;
import io.tidemark.protocol.model.KafkaCommit;
import io.tidemark.protocol.model.KafkaReadSuspension;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Optional;

/** Answers a request about consumers. */
public sealed interface ConsumerResponse extends Response {
  @WireTag(113)
  record ConsumerResult(ConsumerInfo consumer) implements ConsumerResponse {}

  /**
   * The shards that the instance should read. It releases any others.
   *
   * @param reservedShards those for which an earlier leader may have given a lease to another instance. This one may
   *        read each once it has stayed reserved for {@code delayMillis}, under the leaders of consecutive terms
   * @param term the leader's
   */
  @WireTag(244)
  record ShardAssignment(List<Integer> shards, List<Integer> reservedShards,
      long delayMillis, long term) implements ConsumerResponse {}

  @WireTag(114)
  record ConsumerList(List<ConsumerInfo> consumers) implements ConsumerResponse {}

  /**
   * What a position token of another partition cannot name about a consumer or its shards.
   *
   * @param isTakenOver whether it was opened, moved by an operator or registered again, or may have been restored
   * @param lastEvictionId the newest decision by which it is evicted, or 0
   */
  record ConsumerChanges(boolean isTakenOver, long lastEvictionId) {}

  /**
   * Where a reader can begin: at the consumer's checkpoint, at the floor, or at the snapshot that suits it.
   *
   * @param needsRecordedRead whether a client of 0.2.0 must send {@link ConsumerCommand.RecordRead}
   * @param readEpoch what a reader that does not open the consumer gives with its checkpoints
   * @param restoredEndOffset the end of the log when it may have been restored, if nobody has opened or checkpointed
   *        the consumer since
   * @param keptEndOffset the same, unless a takeover has also replaced the consumer's reader
   * @param firstOffset the offset at which the log was created
   * @param kafkaMetadata {@link KafkaCommit#metadata}, if a Kafka client has set the checkpoint
   * @param rewindEndOffset the end of the log at the consumer's last rewind, until its checkpoint reaches that; or 0
   * @param kafkaReadSuspension the last restore of the metadata log, or of another log before format 5
   * @param changes absent before the cluster has format 4
   */
  @WireTag(96)
  record StartPoint(Optional<ConsumerInfo> consumer, long floorOffset, Optional<SnapshotInfo> snapshot,
      EpochUse epochUse, boolean needsRecordedRead, long readEpoch,
      Optional<Long> restoredEndOffset, Optional<Long> keptEndOffset, long firstOffset,
      Optional<String> kafkaMetadata, long rewindEndOffset,
      Optional<KafkaReadSuspension> kafkaReadSuspension, Optional<ConsumerChanges> changes)
      implements
        ConsumerResponse {
    /** Names no kept records. */
    public StartPoint(Optional<ConsumerInfo> consumer, long floorOffset, Optional<SnapshotInfo> snapshot,
        EpochUse epochUse, boolean needsRecordedRead, long readEpoch, Optional<Long> restoredEndOffset) {
      this(consumer, floorOffset, snapshot, epochUse, needsRecordedRead, readEpoch, restoredEndOffset,
          Optional.empty(), 0, Optional.empty(), 0, Optional.empty());
    }

    /** Names no changes. */
    public StartPoint(Optional<ConsumerInfo> consumer, long floorOffset, Optional<SnapshotInfo> snapshot,
        EpochUse epochUse, boolean needsRecordedRead, long readEpoch, Optional<Long> restoredEndOffset,
        Optional<Long> keptEndOffset, long firstOffset, Optional<String> kafkaMetadata, long rewindEndOffset,
        Optional<KafkaReadSuspension> kafkaReadSuspension) {
      this(consumer, floorOffset, snapshot, epochUse, needsRecordedRead, readEpoch, restoredEndOffset, keptEndOffset,
          firstOffset, kafkaMetadata, rewindEndOffset, kafkaReadSuspension, Optional.empty());
    }

    /** Returns this answer with {@code offset} as its {@code rewindEndOffset}. */
    public StartPoint withRewindEndOffset(long offset) {
      return new StartPoint(consumer, floorOffset, snapshot, epochUse, needsRecordedRead, readEpoch, restoredEndOffset,
          keptEndOffset, firstOffset, kafkaMetadata, offset, kafkaReadSuspension, changes);
    }

    /** Returns this answer with {@code newChanges}. */
    public StartPoint withChanges(Optional<ConsumerChanges> newChanges) {
      return new StartPoint(consumer, floorOffset, snapshot, epochUse, needsRecordedRead, readEpoch, restoredEndOffset,
          keptEndOffset, firstOffset, kafkaMetadata, rewindEndOffset, kafkaReadSuspension, newChanges);
    }

    /** Returns whether the log has deleted any of its records. */
    public boolean isCut() {
      return floorOffset > firstOffset;
    }
  }
}
