package io.tidemark.core.retention;

import static io.tidemark.core.retention.RefusedException.validateName;
import static io.tidemark.core.retention.RefusedException.validateText;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerDeclaration;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.EpochUse;
import io.tidemark.protocol.model.RecordFilter;
import java.util.Optional;
import java.util.function.Predicate;

/** Applies the commands that change consumers. Each method validates before its first change. */
record ConsumerCommands(RetentionData data, EntryHeader entry, String actor) {
  /** Evicted consumers count too, because they stay listed. */
  static final int MAX_CONSUMER_COUNT = 4096;
  static final int MAX_UNREGISTERED_NAMES = 1024;

  Response registerConsumer(ConsumerCommand.RegisterConsumer command) {
    String name = validateConsumerName(data, command.name());
    validateText("owner", command.owner());
    if (!command.snapshotKind().isEmpty()) {
      SnapshotCommands.validateKind(command.snapshotKind());
    }
    ConsumerRecord existing = data.consumers.get(name);
    Optional<Failure> conflict = checkNotRegistered(data, name);
    if (conflict.isPresent()) {
      throw new RefusedException(conflict.get());
    }
    if (existing == null && data.consumers.size() >= MAX_CONSUMER_COUNT) {
      throw new RefusedException(ErrorCode.LIMIT_EXCEEDED, "log '" + data.getLogName() + "' has the maximum of "
          + MAX_CONSUMER_COUNT + " consumers, evicted ones included; unregister one to register '" + name + "'");
    }
    ConsumerRecord.Progress start = resolveStart(command.fromOffset(), command.snapshotKind());
    ConsumerRecord.Epoch epoch = data.computeEpoch(entry);
    if (data.isFirstPartition() && !command.isPartitionOnly()) {
      putDeclaration(
          new ConsumerDeclaration(name, epoch.getValue(), command.evictable(), command.snapshotKind(),
              command.filter()));
    }
    ConsumerRecord consumer = new ConsumerRecord(name, epoch.getValue(), command.evictable(), command.snapshotKind(),
        command.owner(), 0, start, start, start, Optional.empty(), epoch.base(), Optional.empty(), Optional.empty(),
        data.formatVersion >= FormatVersion.V3 ? command.filter() : RecordFilter.ALL);
    boolean mayHaveReader = data.unregisteredNames.remove(name) || existing != null;
    Optional<Long> restoredEndOffset = existing == null
        ? Optional.ofNullable(data.restoredEndOffsetsByName.remove(name))
        : existing.getOwnership().restoredEndOffset();
    return storeConsumer(mayHaveReader
        ? keepPossibleRestore(takeOver(consumer, Ownership.Holder.NONE, EpochUse.EXCLUSIVE), restoredEndOffset)
        : consumer);
  }

  Response declareConsumer(ConsumerCommand.DeclareConsumer command) {
    String name = validateConsumerName(data, command.name());
    if (!data.isFirstPartition()) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT,
          "log '" + data.getLogName() + "' is not partition 0 of several, and cannot declare consumer '" + name + "'");
    }
    if (!data.declarations.containsName(name)) {
      putDeclaration(new ConsumerDeclaration(name, data.computeEpoch(entry).getValue(), false, "", RecordFilter.ALL));
    }
    return Response.DONE;
  }

  private void putDeclaration(ConsumerDeclaration declaration) {
    String name = declaration.name();
    // The shards of one registration have been checked against the number of consumers, and must all succeed.
    if (!data.declarations.containsName(name) && !ShardNames.isShard(name)
        && data.declarations.getCount() >= MAX_CONSUMER_COUNT) {
      throw new RefusedException(ErrorCode.LIMIT_EXCEEDED, "the partitions of log '" + data.getLogName()
          + "' have the maximum of " + MAX_CONSUMER_COUNT + " consumers; unregister one to register '" + name + "'");
    }
    data.declarations.putDeclaration(declaration);
  }

  static Optional<Failure> checkNotRegistered(RetentionData data, String name) {
    return Optional.ofNullable(data.consumers.get(name)).filter(ConsumerRecord::isRegistered)
        .map(existing -> Failure.of(ErrorCode.CONSUMER_EXISTS, describeConsumer(data, name) + " is already registered "
            + "at checkpoint " + existing.getCheckpointOffset() + "; open, rewind or unregister it"));
  }

  Response openConsumer(ConsumerCommand.OpenConsumer command) {
    ConsumerRecord consumer = requireRegistered(data, command.name());
    Optional<ConsumerCommand.ConsumerOptions> options = command.options().filter(_ -> tracksOwnership());
    ConsumerRecord updated = options.map(consumer::withOptions).orElse(consumer);
    Optional<ConsumerRecord.Progress> rewindStart =
        options.flatMap(ConsumerCommand.ConsumerOptions::maxCheckpointOffset)
            .filter(offset -> offset < consumer.getCheckpointOffset())
            .map(offset -> resolveStart(offset, updated.snapshotKind()));
    if (!updated.equals(consumer)) {
      validateText("owner", updated.owner());
      if (!updated.snapshotKind().isEmpty()) {
        SnapshotCommands.validateKind(updated.snapshotKind());
      }
      addDecision(consumer, "options changed from " + describeOptions(consumer) + " to " + describeOptions(updated));
    }
    ConsumerRecord opened =
        rewindStart.map(start -> updated.withRewind(start, data.computeEpoch(entry)))
            .orElse(updated.withEpoch(data.computeEpoch(entry)));
    return storeConsumer(takeOver(opened, Ownership.Holder.INSTANCE, EpochUse.EXCLUSIVE));
  }

  Response moveCheckpoint(ConsumerCommand.Checkpoint command) {
    ConsumerRecord consumer = requireRegistered(data, command.name());
    if (command.epoch() != ConsumerCommand.Checkpoint.ANY_EPOCH) {
      requireEpoch(consumer, command.epoch());
    }
    long previousOffset = consumer.getCheckpointOffset();
    if (tracksOwnership() && command.epoch() == ConsumerCommand.Checkpoint.ANY_EPOCH && command.readEpoch() != 0
        && command.offset() != previousOffset && !acceptsFromReader(consumer, command)) {
      throw new RefusedException(ErrorCode.CONSUMER_FENCED, describeConsumer(data, consumer.name())
          + " was opened elsewhere, moved or registered again, or its log may have been restored; read again with "
          + "consumer=" + consumer.name() + ", which starts at " + previousOffset
          + ", and give the X-Consumer-Epoch of "
          + "that read as the epoch of each checkpoint");
    }
    if (command.offset() < previousOffset) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "offset " + command.offset() + " is below the checkpoint "
          + previousOffset + " of " + describeConsumer(data, consumer.name()) + "; only a rewind moves it back");
    }
    requireReadable(data, entry, command.offset(), consumer.snapshotKind());
    if (command.offset() > previousOffset) {
      // A reader of a discarded history has the kept records too, so a checkpoint of those confirms nothing.
      boolean hasReadEpoch =
          command.readEpoch() != 0 && command.readEpoch() != ConsumerCommand.Checkpoint.UNKNOWN_EPOCH;
      boolean confirmsHistory = !isFromOperator(command)
          && (hasReadEpoch || command.offset() > consumer.getOwnership().restoredEndOffset().orElse(0L));
      ConsumerRecord held = updateHolder(consumer, command);
      data.putConsumer((confirmsHistory ? confirmHistory(held) : held)
          .withProgress(ConsumerRecord.Progress.createAt(entry, command.offset())));
      if (data.snapshots.hasSnapshotAt(previousOffset)) {
        data.removeObsoleteSnapshots();
      }
    } else if (command.leaderEpochId() != 0) {
      data.putConsumer(confirmHistory(consumer));
    }
    return Response.DONE;
  }

  private static boolean isFromOperator(ConsumerCommand.Checkpoint command) {
    return command.epoch() == ConsumerCommand.Checkpoint.ANY_EPOCH && command.readEpoch() == 0;
  }

  private boolean acceptsFromReader(ConsumerRecord consumer, ConsumerCommand.Checkpoint command) {
    return command.readEpoch() == ConsumerCommand.Checkpoint.UNKNOWN_EPOCH
        ? consumer.acceptsWithoutEpoch(command.offset(), actor)
        : command.readEpoch() == data.computeReadEpoch(consumer);
  }

  private ConsumerRecord confirmHistory(ConsumerRecord consumer) {
    return consumer.ownership().map(found -> consumer.withOwnership(found.withCheckpoint(entry.firstOffset())))
        .orElse(consumer);
  }

  Response recordRead(ConsumerCommand.RecordRead command) {
    ConsumerRecord consumer = requireRegistered(data, command.name());
    if (command.readEpoch() != data.computeReadEpoch(consumer) || !consumer.mayHaveReplacedReader()) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT,
          describeConsumer(data, consumer.name()) + " needs no record of a read in epoch " + command.readEpoch());
    }
    data.putConsumer(consumer.withOwnership(consumer.getOwnership().withRead(actor, command.endOffset())));
    return Response.DONE;
  }

  Response rewindConsumer(ConsumerCommand.RewindConsumer command) {
    ConsumerRecord consumer = requireRegistered(data, command.name());
    ConsumerRecord rewound =
        takeOver(moveBack(consumer, command.offset()), Ownership.Holder.READER, EpochUse.AWAITING_READER);
    return storeConsumer(keepPossibleRestore(rewound, consumer.getOwnership().restoredEndOffset()));
  }

  Response resumeConsumer(ConsumerCommand.ResumeConsumer command) {
    ConsumerRecord consumer = requireRegistered(data, command.name());
    if (consumer.kafkaSuspension().isEmpty()) {
      return storeConsumer(consumer);
    }
    long suspensionId = consumer.kafkaSuspension().get().id();
    if (suspensionId != command.suspensionId()) {
      throw new RefusedException(ErrorCode.CONSUMER_FENCED, describeConsumer(data, consumer.name())
          + " has suspension " + suspensionId + ", not " + command.suspensionId()
          + ": it was rewound or restored again; stop its Kafka readers, and resume it again");
    }
    addDecision(consumer, "Kafka commits without a generation resumed at checkpoint " + consumer.getCheckpointOffset());
    Ownership ownership = consumer.getOwnership();
    return storeConsumer(consumer.withKafkaState(Optional.empty(), consumer.kafkaMetadata())
        .withOwnership(ownership.epochUse().awaitsReader() ? ownership.withEpochUse(EpochUse.SHARED) : ownership));
  }

  /** Neither a rewind nor a registration resets a reader whose position is in a discarded history. */
  private static ConsumerRecord keepPossibleRestore(ConsumerRecord consumer, Optional<Long> restoredEndOffset) {
    return restoredEndOffset
        .map(endOffset -> consumer.withOwnership(consumer.getOwnership().withPossibleRestore(endOffset)))
        .orElse(consumer);
  }

  Response reopenConsumer(ConsumerCommand.ReopenConsumer command) {
    ConsumerRecord consumer = requireRegistered(data, command.name());
    requireEpoch(consumer, command.epoch());
    long previousOffset = consumer.getCheckpointOffset();
    if (command.offset() < previousOffset && consumer.getOwnership().epochUse().awaitsReader()) {
      throw new RefusedException(ErrorCode.CONSUMER_FENCED, describeConsumer(data, consumer.name()) + " was moved to "
          + previousOffset + ", so offset " + command.offset() + " is refused; read the checkpoint again");
    }
    ConsumerRecord moved = command.offset() < previousOffset
        ? moveBack(consumer, command.offset())
        : consumer.withEpoch(data.computeEpoch(entry));
    if (command.offset() > previousOffset) {
      moved = moved.withProgress(resolveStart(command.offset(), consumer.snapshotKind()));
      if (consumer.getOwnership().holder() != Ownership.Holder.NONE) {
        addSkipDecision(consumer, command.offset());
      }
    }
    boolean keepsReaders = command.isShared() && command.offset() >= previousOffset
        && !consumer.getOwnership().epochUse().awaitsReader();
    boolean isFirst = keepsReaders && data.formatVersion >= FormatVersion.V4 && consumer.ownership().isEmpty()
        && consumer.kafkaMetadata().isPresent();
    ConsumerRecord reopened = takeOver(moved, Ownership.Holder.INSTANCE,
        new EpochUse(false, command.isShared(), keepsReaders ? consumer.epoch() : 0, isFirst));
    // The sender keeps its position, which may be in a discarded history unless it has passed the kept records.
    Response result = storeConsumer(keepPossibleRestore(reopened, consumer.getOwnership().restoredEndOffset()
        .filter(endOffset -> command.offset() <= Math.max(endOffset, previousOffset))));
    data.removeObsoleteSnapshots();
    return result;
  }

  private void requireEpoch(ConsumerRecord consumer, long epoch) {
    if (epoch != consumer.epoch()) {
      throw new RefusedException(ErrorCode.CONSUMER_FENCED, describeConsumer(data, consumer.name()) + " has epoch "
          + consumer.epoch() + ", not " + epoch + ": it was opened elsewhere or rewound; stop this instance");
    }
  }

  private ConsumerRecord moveBack(ConsumerRecord consumer, long offset) {
    ConsumerRecord.Progress start = resolveStart(offset, consumer.snapshotKind());
    if (start.offset() > consumer.getCheckpointOffset()) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "offset " + start.offset() + " is above the checkpoint "
          + consumer.getCheckpointOffset() + " of " + describeConsumer(data, consumer.name())
          + "; commit a checkpoint to move it forward");
    }
    return consumer.withRewind(start, data.computeEpoch(entry));
  }

  Response evictConsumer(ConsumerCommand.EvictConsumer command) {
    ConsumerRecord consumer =
        data.findPendingConsumer(command.name()).orElseGet(() -> requireRegistered(data, command.name()));
    if (validateText("reason", command.reason()).isBlank()) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "reason is blank; an eviction's record needs one");
    }
    if (data.seriesEvidence != null && data.seriesEvidence.hasDecision()) {
      // Only the first shard's answer is used, and a preview visits every consumer.
      recordEviction(consumer, command.reason());
      data.removeObsoleteSnapshots();
      return Response.DONE;
    }
    LogExtent extent = LogExtent.approximateAt(entry, data.descriptor.firstOffset(), data.lostRanges);
    Response.Eviction preview = previewEviction(data, consumer, extent, data.formatVersion);
    ConsumerRecord evicted = recordEviction(consumer, command.reason());
    data.removeObsoleteSnapshots();
    return new Response.Eviction(evicted.toInfo(extent, data.originTimeMillis), evicted.evictionDecisionId(),
        preview.safeLimitOffset(), preview.releasedBytes(), preview.snapshot());
  }

  ConsumerRecord recordEviction(ConsumerRecord consumer, String reason) {
    ConsumerRecord evicted = consumer.withEviction(
        new DecisionWriter(data, entry, actor).addDecision(Decision.Type.EVICTION, consumer.name(), reason));
    data.putConsumer(evicted);
    data.declarations.recordEviction(consumer.name());
    return evicted;
  }

  Response unregisterConsumer(ConsumerCommand.UnregisterConsumer command) {
    ConsumerRecord consumer = data.findPendingConsumer(command.name())
        .filter(_ -> data.isFirstPartition() && !data.consumers.containsKey(command.name()))
        .orElseGet(() -> requireKnown(data, command.name()));
    if (data.isFirstPartition()) {
      data.declarations.removeDeclaration(consumer.name());
    }
    new DecisionWriter(data, entry, actor).addDecision(Decision.Type.UNREGISTRATION, consumer.name(),
        "unregistered at checkpoint " + consumer.getCheckpointOffset());
    data.consumers.remove(consumer.name());
    consumer.getOwnership().restoredEndOffset()
        .ifPresent(endOffset -> data.restoredEndOffsetsByName.put(consumer.name(), endOffset));
    if (tracksOwnership() && data.unregisteredNames.add(consumer.name())
        && data.unregisteredNames.size() > MAX_UNREGISTERED_NAMES) {
      data.restoredEndOffsetsByName.remove(data.unregisteredNames.removeFirst());
    }
    data.removeObsoleteSnapshots();
    return Response.DONE;
  }

  static Response.Eviction previewEviction(RetentionData data, ConsumerRecord consumer, LogExtent extent,
      int formatVersion) {
    Predicate<ConsumerRecord> isEvicted = other -> other.name().equals(consumer.name())
        || ShardNames.getConsumerName(other.name()).equals(consumer.name());
    long limit = Math.min(extent.getEndOffset(), data.computeSafeLimit(isEvicted));
    // Under pressure, the next cut also evicts the evictable consumers that this one has shielded.
    long cutLimit = Math.min(extent.getEndOffset(), data.computeSafeLimit(isEvicted.or(ConsumerRecord::evictable)));
    return new Response.Eviction(consumer.toInfo(extent, data.originTimeMillis), 0, limit,
        extent.estimateBytesFrom(data.getSafeLimit()) - extent.estimateBytesFrom(limit),
        data.snapshots.findRestorable(consumer.snapshotKind(), snapshot -> snapshot.offset() >= cutLimit
            || snapshot.kind().equals(consumer.snapshotKind()) && canRetainFrom(data, extent, snapshot.offset()))
            .filter(snapshot -> formatVersion < FormatVersion.V2 || consumer.snapshotKind().isEmpty()
                || snapshot.kind().equals(consumer.snapshotKind())));
  }

  /** The planner keeps the snapshot of an evicted consumer's kind only while that leaves the log below 90%. */
  private static boolean canRetainFrom(RetentionData data, LogExtent extent, long offset) {
    return extent.estimateBytesFrom(offset) + data.budget.getSegmentBytes() + data.getBlobBytes() < data.budget
        .getEvictionBytes();
  }

  static ConsumerRecord requireRegistered(RetentionData data, String name) {
    ConsumerRecord consumer = requireKnown(data, name);
    if (!consumer.isRegistered()) {
      throw new RefusedException(ReadFailures.createEvicted(data, consumer));
    }
    return consumer;
  }

  /** Refuses an offset outside the range from the floor to the visible offset, both included. */
  static void requireReadable(RetentionData data, EntryHeader entry, long offset, String snapshotKind) {
    if (offset < 0) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "offset " + offset + " is negative");
    }
    data.lostRanges.findRange(offset).ifPresent(range -> {
      throw new RefusedException(ReadFailures.createLost(data, offset, range, snapshotKind));
    });
    if (offset < data.floorOffset) {
      throw new RefusedException(ReadFailures.createBelowFloor(data, offset, snapshotKind));
    }
    if (offset > entry.firstOffset()) {
      throw new RefusedException(ErrorCode.OFFSET_OUT_OF_RANGE, "offset " + offset + " is beyond the end of log '"
          + data.getLogName() + "'; use an offset in [" + data.floorOffset + ", " + entry.firstOffset() + "]");
    }
  }

  private static ConsumerRecord requireKnown(RetentionData data, String name) {
    ConsumerRecord consumer = data.consumers.get(validateConsumerName(data, name));
    if (consumer == null) {
      throw new RefusedException(ErrorCode.UNKNOWN_CONSUMER,
          describeConsumer(data, name) + " does not exist; register it with 'tidemark consumer register'");
    }
    return consumer;
  }

  private static String validateConsumerName(RetentionData data, String name) {
    validateName("consumer name", data.formatVersion >= FormatVersion.V3 ? ShardNames.getConsumerName(name) : name);
    if (data.consumers.containsKey(ShardNames.formatName(name, 0))) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT,
          describeConsumer(data, name) + " has shards; read it with joinConsumer or 'read --join'");
    }
    return name;
  }

  private static String describeConsumer(RetentionData data, String name) {
    return "consumer '" + name + "' of log '" + data.getLogName() + "'";
  }

  private static String describeOptions(ConsumerRecord consumer) {
    return "evictable=" + consumer.evictable() + ", snapshot kind '" + consumer.snapshotKind() + "', owner '"
        + consumer.owner() + "'";
  }

  private boolean tracksOwnership() {
    return data.formatVersion >= FormatVersion.V2;
  }

  private ConsumerRecord takeOver(ConsumerRecord consumer, Ownership.Holder holder, EpochUse epochUse) {
    return tracksOwnership()
        ? consumer.withOwnership(new Ownership(holder, entry.index(), entry.firstOffset(), epochUse))
        : consumer;
  }

  /** Makes the sender of a checkpoint the holder. A different holder is fenced, and a decision names what it lost. */
  private ConsumerRecord updateHolder(ConsumerRecord consumer, ConsumerCommand.Checkpoint command) {
    if (!tracksOwnership()) {
      return consumer;
    }
    Ownership ownership = consumer.getOwnership();
    if (command.epoch() != ConsumerCommand.Checkpoint.ANY_EPOCH) {
      return consumer.withOwnership(ownership.withHolder(Ownership.Holder.INSTANCE));
    }
    Ownership.Holder sender = command.readEpoch() == 0 ? Ownership.Holder.NONE : Ownership.Holder.READER;
    ConsumerRecord updated = consumer.withOwnership(sender == Ownership.Holder.NONE
        ? ownership.withHolder(sender).withEpochUse(EpochUse.AWAITING_READER).withTakeoverEpoch(entry.index())
        : ownership.withHolder(sender).withEpochUse(EpochUse.EXCLUSIVE));
    if (ownership.holder() == Ownership.Holder.NONE || ownership.holder() == sender) {
      return updated;
    }
    addSkipDecision(consumer, command.offset());
    return updated.withEpoch(data.computeEpoch(entry));
  }

  private void addSkipDecision(ConsumerRecord consumer, long offset) {
    addDecision(consumer, "checkpoint moved from " + consumer.getCheckpointOffset() + " to " + offset
        + " by another than the consumer's last instance, which is fenced");
  }

  private void addDecision(ConsumerRecord consumer, String reason) {
    new DecisionWriter(data, entry, actor).addDecision(Decision.Type.POLICY_CHANGE, consumer.name(), reason);
  }

  private ConsumerRecord.Progress resolveStart(long requestedOffset, String snapshotKind) {
    long offset = data.resolveOffset(requestedOffset);
    if (offset == LogRequest.FROM_FLOOR) {
      offset = data.floorOffset;
    } else if (offset == LogRequest.FROM_END) {
      offset = entry.firstOffset();
    }
    requireReadable(data, entry, offset, snapshotKind);
    return ConsumerRecord.Progress.createAt(entry, offset);
  }

  private Response storeConsumer(ConsumerRecord consumer) {
    data.putConsumer(consumer);
    return createResult(data, entry, consumer);
  }

  static Response createResult(RetentionData data, EntryHeader entry, ConsumerRecord consumer) {
    return new ConsumerResponse.ConsumerResult(
        consumer.toInfo(LogExtent.approximateAt(entry, data.descriptor.firstOffset(), data.lostRanges),
            data.originTimeMillis));
  }
}
