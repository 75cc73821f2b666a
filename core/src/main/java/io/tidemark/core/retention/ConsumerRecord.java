package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.EpochUse;
import io.tidemark.protocol.model.KafkaSuspension;
import io.tidemark.protocol.model.RecordFilter;
import java.util.Optional;

/**
 * The replicated state of one consumer.
 *
 * @param epoch that of the entry that last fenced the consumer, so that no epoch repeats, even under a reused name
 * @param evictionDecisionId the decision that evicted the consumer, or 0 while it is registered
 * @param current the checkpoint, and when it last moved
 * @param recent an earlier value of {@code current}, replaced every {@link #SAMPLE_INTERVAL_MILLIS}
 * @param baseline the previous value of {@code recent}; the trend of the lag is measured from it
 * @param ownership absent until a log of format 2 has seen the consumer opened, rewound or checkpointed
 * @param epochBase what {@code epoch} adds to the index of its entry
 * @param kafkaMetadata present if a Kafka client has set the checkpoint
 */
record ConsumerRecord(String name, long epoch, boolean evictable, String snapshotKind, String owner,
    long evictionDecisionId, Progress current, Progress recent, Progress baseline, Optional<Ownership> ownership,
    long epochBase, Optional<KafkaSuspension> kafkaSuspension, Optional<String> kafkaMetadata, RecordFilter filter) {
  private static final long SAMPLE_INTERVAL_MILLIS = 5_000;

  /** A checkpoint, with the end of the log and the time at which it was committed. */
  record Progress(long offset, long endOffset, long timeMillis) {
    static Progress createAt(EntryHeader entry, long offset) {
      return new Progress(offset, entry.firstOffset(), entry.timeMillis());
    }
  }

  /** The epoch that the entry at {@code index} starts. */
  record Epoch(long index, long base) {
    long getValue() {
      return base + index;
    }
  }

  long getEpochIndex() {
    return epoch - epochBase;
  }

  Ownership getOwnership() {
    return ownership.orElse(new Ownership(Ownership.Holder.NONE, getEpochIndex(), 0, EpochUse.EXCLUSIVE));
  }

  /** Returns whether a checkpoint without an epoch may come from a reader that has been replaced. */
  boolean mayHaveReplacedReader() {
    return hasPendingTakeover() || getOwnership().restoredEndOffset().isPresent();
  }

  /**
   * Returns the end of the records that a possible restore has kept or an operator has skipped since, if nothing else
   * has replaced a reader.
   */
  Optional<Long> findKeptEndOffset() {
    return getOwnership().restoredEndOffset().filter(_ -> !hasPendingTakeover())
        .map(endOffset -> Math.max(endOffset, getCheckpointOffset()));
  }

  /** Returns whether {@code actor}, which has not opened the consumer, may checkpoint without an epoch. */
  boolean acceptsWithoutEpoch(long offset, String actor) {
    return !mayHaveReplacedReader() || offset <= findKeptEndOffset().orElse(-1L)
        || actor.equals(getOwnership().readActor()) && offset <= getOwnership().readEndOffset();
  }

  private boolean hasPendingTakeover() {
    return getOwnership().holder() == Ownership.Holder.INSTANCE
        || getCheckpointOffset() < getOwnership().takeoverEndOffset();
  }

  ConsumerRecord withOwnership(Ownership newOwnership) {
    return new ConsumerRecord(name, epoch, evictable, snapshotKind, owner, evictionDecisionId, current, recent,
        baseline, Optional.of(newOwnership), epochBase, kafkaSuspension, kafkaMetadata, filter);
  }

  ConsumerRecord withOptions(ConsumerCommand.ConsumerOptions options) {
    return new ConsumerRecord(name, epoch, options.evictable(), options.snapshotKind(),
        options.owner().isEmpty() ? owner : options.owner(), evictionDecisionId, current, recent, baseline, ownership,
        epochBase, kafkaSuspension, kafkaMetadata, filter);
  }

  long getCheckpointOffset() {
    return current.offset();
  }

  boolean isRegistered() {
    return evictionDecisionId == 0;
  }

  ConsumerRecord withEpoch(Epoch newEpoch) {
    return new ConsumerRecord(name, newEpoch.getValue(), evictable, snapshotKind, owner, evictionDecisionId, current,
        recent, baseline, ownership, newEpoch.base(), kafkaSuspension, kafkaMetadata, filter);
  }

  ConsumerRecord withEviction(long decisionId) {
    return new ConsumerRecord(name, epoch, evictable, snapshotKind, owner, decisionId, current, recent, baseline,
        ownership, epochBase, kafkaSuspension, Optional.empty(), filter);
  }

  ConsumerRecord withProgress(Progress next) {
    boolean isSampleDue = Math.abs(next.timeMillis() - recent.timeMillis()) >= SAMPLE_INTERVAL_MILLIS;
    return new ConsumerRecord(name, epoch, evictable, snapshotKind, owner, evictionDecisionId, next,
        isSampleDue ? next : recent, isSampleDue ? recent : baseline, ownership, epochBase, kafkaSuspension,
        Optional.empty(), filter);
  }

  ConsumerRecord withRewind(Progress start, Epoch newEpoch) {
    return new ConsumerRecord(name, newEpoch.getValue(), evictable, snapshotKind, owner, evictionDecisionId, start,
        start, start, ownership, newEpoch.base(), kafkaSuspension, Optional.empty(), filter);
  }

  ConsumerRecord withKafkaState(Optional<KafkaSuspension> suspension, Optional<String> metadata) {
    return new ConsumerRecord(name, epoch, evictable, snapshotKind, owner, evictionDecisionId, current, recent,
        baseline, ownership, epochBase, suspension, metadata, filter);
  }

  /** Returns whether Kafka commits are suspended, and no reader that is exempt from that holds the consumer. */
  boolean awaitsResume() {
    Ownership.Holder holder = getOwnership().holder();
    boolean hasExemptReader = getOwnership().epochUse().equals(EpochUse.EXCLUSIVE)
        && (holder == Ownership.Holder.INSTANCE || holder == Ownership.Holder.READER);
    return kafkaSuspension.isPresent() && isRegistered() && !hasExemptReader && !ShardNames.isShard(name);
  }

  ConsumerInfo toInfo(LogExtent extent, long originTimeMillis) {
    return describeWithLag(extent, extent.estimateAgeMillis(getCheckpointOffset(), originTimeMillis));
  }

  ConsumerInfo describeWithLag(LogExtent extent, long lagMillis) {
    long offset = getCheckpointOffset();
    return new ConsumerInfo(name, isRegistered() ? ConsumerInfo.State.REGISTERED : ConsumerInfo.State.EVICTED, offset,
        epoch, evictable, snapshotKind, owner, extent.countRecordsFrom(offset), extent.estimateBytesFrom(offset),
        lagMillis, evictionDecisionId, kafkaSuspension, awaitsResume(), filter);
  }
}
