package io.tidemark.core.retention;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.space.Budget;
import io.tidemark.core.space.SegmentOverhead;
import io.tidemark.core.watermark.Floor;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.EpochUse;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.model.SessionInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The replicated retention state of one log: floor, consumers, snapshots, settings, budget and decisions. Applying an
 * entry depends on this state and the entry alone, so every replica reaches the same state.
 *
 * <p>
 * Invariants: the floor never falls; it is at or below the checkpoint of every registered consumer; and a floor above
 * the first offset has a snapshot at or above it.
 */
public final class RetentionState {
  private static final Codec<LeaderCommand> LEADER_COMMAND_CODEC = Codec.of(LeaderCommand.class);

  private final RetentionData data;
  /** Local to the leader and not replicated: tells the planner how much room the waiting appends need. */
  private long blockedBytePosition;
  /** Not replicated, because nodes of format 1 lack it: the entry that raises the format carries it. */
  private Optional<LeaderCommand.PossibleRestore> unrecordedRestore = Optional.empty();

  private RetentionState(RetentionData data) {
    this.data = data;
  }

  /** Returns the state of an empty log. */
  public static RetentionState create(LogDescriptor descriptor) {
    return new RetentionState(RetentionData.create(descriptor));
  }

  /** Decodes the result of {@link #captureState}, or throws {@link MalformedDataException}. */
  public static RetentionState decode(LogDescriptor descriptor, byte[] bytes) {
    return new RetentionState(RetentionData.decode(descriptor, bytes));
  }

  public static byte[] encodeLeaderCommand(LeaderCommand command) {
    return LEADER_COMMAND_CODEC.encode(command);
  }

  /** Returns the token of the client's request for which an encoded {@link LeaderCommand} stands, or 0. */
  public static long findRequestToken(ByteBuf payload) {
    return LEADER_COMMAND_CODEC.decode(payload.duplicate()) instanceof LeaderCommand.AdvanceFloor advance
        ? advance.token()
        : 0;
  }

  /** Returns an encoder of the present state, which later commands do not affect. */
  public Supplier<byte[]> captureState() {
    return data.captureState();
  }

  /** Applies a client's committed command. A {@link Failure} means that nothing changed. */
  public Response applyCommand(EntryHeader entry, String actor, Command.RetentionCommand command) {
    if (data.deleted && !(command instanceof PolicyCommand.MarkDeleted)
        && !ArchiveCommands.removesArchive(data, command)) {
      return createDeletedFailure();
    }
    if (data.isMetadataLog() && !(command instanceof PolicyCommand.RecordTrustedDisk
        || command instanceof SnapshotCommand.BeginSnapshot || command instanceof SnapshotCommand.AbortSnapshot
        || command instanceof PolicyCommand.Trim || command instanceof PolicyCommand.RecordLogDeletion)) {
      return Failure.of(ErrorCode.INVALID_ARGUMENT, "the metadata log has no consumers or settings, and only the "
          + "controller snapshots and cuts it");
    }
    ConsumerCommands consumers = new ConsumerCommands(data, entry, actor);
    SnapshotCommands snapshots = new SnapshotCommands(data, entry, actor);
    PolicyCommands policy = new PolicyCommands(data, entry, actor);
    KafkaCommits kafka = new KafkaCommits(data, entry);
    return applyChange(entry, () -> switch (command) {
      case ConsumerCommand.RegisterConsumer register ->
          kafka.applyCommand(register, () -> consumers.registerConsumer(register));
      case ConsumerCommand.DeclareConsumer declare -> consumers.declareConsumer(declare);
      case ConsumerCommand.OpenConsumer open -> consumers.openConsumer(open);
      case ConsumerCommand.Checkpoint checkpoint -> kafka.applyCommand(checkpoint,
          () -> consumers.moveCheckpoint(checkpoint.withOffset(data.resolveOffset(checkpoint.offset()))));
      case ConsumerCommand.RewindConsumer rewind -> kafka.applyCommand(rewind, () -> consumers.rewindConsumer(rewind));
      case ConsumerCommand.ResumeConsumer resume -> consumers.resumeConsumer(resume);
      case ConsumerCommand.RecordRead read -> consumers.recordRead(read);
      case ConsumerCommand.ReopenConsumer reopen -> kafka.applyCommand(reopen,
          () -> consumers.reopenConsumer(reopen.withOffset(data.resolveOffset(reopen.offset()))));
      case ConsumerCommand.EvictConsumer evict -> consumers.evictConsumer(evict);
      case ConsumerCommand.UnregisterConsumer unregister -> consumers.unregisterConsumer(unregister);
      case SnapshotCommand.BeginSnapshot begin -> snapshots.beginSnapshot(begin);
      case SnapshotCommand.AbortSnapshot abort -> snapshots.abortUpload(abort.snapshotId());
      case SnapshotCommand.PublishExternalSnapshot publish -> snapshots.publishExternal(publish);
      case PolicyCommand.Trim trim -> new FloorCommands(data, entry).trimLog(actor, trim.toOffset());
      case PolicyCommand.UpdateSettings update -> policy.updateSettings(update);
      case PolicyCommand.MarkDeleted _ -> policy.markDeleted();
      case PolicyCommand.RecordLogDeletion deletion -> policy.recordLogDeletion(deletion);
      case PolicyCommand.RecordTrustedDisk trust -> policy.recordTrustedDisk(trust);
      case PolicyCommand.ResumeKafkaReads resume -> policy.resumeKafkaReads(resume);
      case PolicyCommand.SetBudget budget -> policy.setBudget(budget);
    });
  }

  /** Returns a retriable failure if the right to declare the request's kind was checked against other consumers. */
  public Optional<Failure> checkDeclarers(LogRequest.Control request) {
    if (request.declarersDigest() == 0 || data.formatVersion < FormatVersion.V2) {
      return Optional.empty();
    }
    Set<String> kinds = request.listDeclaredKinds(
        name -> Optional.ofNullable(data.consumers.get(name)).map(ConsumerRecord::filter));
    long digest = LogRequest.Control.computeDeclarersDigest(
        data.consumers.values().stream().filter(found -> kinds.contains(found.snapshotKind()))
            .map(ConsumerRecord::name));
    return digest == request.declarersDigest()
        ? Optional.empty()
        : Optional.of(Failure.of(ErrorCode.OVERLOADED,
            "the consumers with snapshot kind '" + request.getDeclaredKind()
                + "' changed during this command; retry it"));
  }

  /** Adds the decision that deleted a session name, and returns its id. Its type is one that every client decodes. */
  public long recordSessionDeletion(EntryHeader entry, String actor, SessionInfo session, String reason) {
    return new DecisionWriter(data, entry, actor).addDecision(Decision.Type.POLICY_CHANGE, session.name(),
        "session deleted" + session.lastNumber().map(number -> " at number " + number).orElse("") + ": " + reason);
  }

  /** Applies a committed entry of records. The first one dates the lag of holders in the first segment. */
  public void applyData(EntryHeader entry) {
    if (data.lostRanges.countRecords(data.descriptor.firstOffset(), entry.firstOffset()) == 0) {
      data.originTimeMillis = entry.timeMillis();
    }
    // Only a leader of release 0.4.0 appends records while a range is due.
    data.pendingLoss = Optional.empty();
  }

  /** Applies the first entry of a term that may follow a restore. Readers that name no history must read again. */
  public void applyPossibleRestore(EntryHeader entry, long leaderEpochId) {
    if (data.formatVersion >= FormatVersion.V2) {
      data.generationId = leaderEpochId;
      // The low half of a leader epoch id is a hash.
      data.epochBase += Integer.toUnsignedLong((int) leaderEpochId);
      data.updateOwnerships(ownership -> ownership.withPossibleRestore(entry.firstOffset()));
      new KafkaCommits(data, entry).suspendAfterRestore();
      data.unregisteredNames.forEach(name -> data.restoredEndOffsetsByName.putIfAbsent(name, entry.firstOffset()));
    } else {
      unrecordedRestore = Optional.of(new LeaderCommand.PossibleRestore(entry.index(), entry.firstOffset()));
    }
  }

  /** Applies the first entry of a term that follows a known restore. */
  public void applyKnownRestore(long restoredEndOffset, long leaderEpochId) {
    if (data.formatVersion < FormatVersion.V5 || data.isMetadataLog()) {
      data.restoreMark = Optional.of(RestoreMark.addRestore(data.restoreMark, restoredEndOffset, leaderEpochId));
    }
  }

  /** Returns the command that raises the log's format to {@code formatVersion}. */
  public LeaderCommand createFormatCommand(int formatVersion) {
    return new LeaderCommand.RaiseFormat(formatVersion, unrecordedRestore,
        data.restoreMark.map(RestoreMark::suspension), 0);
  }

  /** Applies a committed {@link LeaderCommand}, without moving the indexes of {@code payload}. */
  public Response applyLeaderCommand(EntryHeader entry, ByteBuf payload) {
    LeaderCommand command = LEADER_COMMAND_CODEC.decode(payload.duplicate());
    if (data.deleted
        && !(command instanceof LeaderCommand.RaiseFormat || command instanceof LeaderCommand.UploadCommand)) {
      return createDeletedFailure();
    }
    SnapshotCommands snapshots = new SnapshotCommands(data, entry, DecisionWriter.SYSTEM_ACTOR);
    PolicyCommands policy = new PolicyCommands(data, entry, DecisionWriter.SYSTEM_ACTOR);
    return applyChange(entry, () -> switch (command) {
      case LeaderCommand.AdvanceFloor advance -> new FloorCommands(data, entry).advanceFloor(advance);
      case LeaderCommand.EvictForSpace evict -> new FloorCommands(data, entry).evictForSpace(evict);
      case LeaderCommand.CommitSnapshot commit -> snapshots.commitSnapshot(commit);
      case LeaderCommand.AbortUpload abort -> snapshots.abortUpload(abort.snapshotId());
      case LeaderCommand.RemoveSnapshot remove -> snapshots.removeSnapshot(remove.snapshotId());
      case LeaderCommand.InheritPolicy inherit -> policy.inheritPolicy(inherit);
      case LeaderCommand.StartRefusal start -> policy.startRefusal(start);
      case LeaderCommand.EndRefusal end -> policy.endRefusal(end);
      case LeaderCommand.SealDecisionPage seal -> policy.sealPage(seal);
      case LeaderCommand.RaiseFormat raise -> policy.raiseFormat(raise);
      case LeaderCommand.UploadCommand upload -> new ArchiveCommands(data, entry).applyCommand(upload);
      case LeaderCommand.AdvanceLocalFloor advance -> new ArchiveCommands(data, entry).advanceLocalFloor(advance);
      case LeaderCommand.ExpireArchive expire -> new FloorCommands(data, entry).expireArchive(expire);
    });
  }

  /** Returns the format by whose rules the next entry is applied. It is the same on all replicas at one index. */
  public int getFormatVersion() {
    return data.formatVersion;
  }

  /** Returns the offset at which the log was created. Lower offsets belong to deleted logs of its name. */
  public long getFirstOffset() {
    return data.descriptor.firstOffset();
  }

  /** Returns a number that changes whenever the log may have been restored; 0 before the first time. */
  public long getGenerationId() {
    return data.generationId;
  }

  public long getLastTrustIndex() {
    return data.lastTrustIndex;
  }

  public String getLogName() {
    return data.getLogName();
  }

  public LostRanges getLostRanges() {
    return data.lostRanges;
  }

  public Floor getFloor() {
    return new Floor(data.floorOffset);
  }

  public LocalFloor getLocalFloor() {
    return new LocalFloor(data.getLocalFloorOffset());
  }

  public Optional<ArchiveState> findArchive() {
    return data.archive;
  }

  /** Returns the offsets of the checkpoints and snapshots that limit the floor. */
  public NavigableSet<Long> getHeldOffsets() {
    return new TreeSet<>(data.listLimits().stream().map(FloorLimit::offset).toList());
  }

  public LogSettings getSettings() {
    return data.budget.settings();
  }

  public long getBudgetBytes() {
    return data.budget.totalBytes();
  }

  public long getSegmentBytes() {
    return data.budget.getSegmentBytes();
  }

  /** Returns the size of new segments after {@code segments}, which is larger if their state checkpoints are. */
  public long chooseSegmentBytes(SegmentTable segments) {
    return SegmentOverhead.chooseSegmentBytes(segments, data.budget);
  }

  /** Returns the size that the entries of {@code segments} can reach before the refusal threshold. */
  public long getEntryLimitBytes(SegmentTable segments) {
    return data.budget.getRefusalBytes() - data.getBlobBytes() - SegmentOverhead.getChargedBytes(segments, 0);
  }

  public boolean isDeleted() {
    return data.deleted;
  }

  /** Returns whether an upload that has begun is neither open nor known to be aborted. Format 1 cannot tell. */
  public boolean mayHavePublished(long snapshotId) {
    return data.formatVersion >= FormatVersion.V2 && data.snapshots.findUpload(snapshotId).isEmpty()
        && !data.abortedUploadIds.contains(snapshotId);
  }

  public SnapshotCatalog getSnapshots() {
    return data.snapshots;
  }

  public DecisionLog getDecisions() {
    return data.decisions;
  }

  /** Returns the stored snapshots, newest first, and the decision pages that every voter must hold. */
  public Set<String> getRequiredBlobNames() {
    Set<String> names = new LinkedHashSet<>();
    data.snapshots.listSnapshots().reversed().stream().filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED)
        .forEach(snapshot -> names.add(BlobNames.formatSnapshotName(snapshot.snapshotId())));
    for (long index = data.decisions.getFirstPageIndex(); index < data.decisions.getNextPageIndex(); index++) {
      names.add(BlobNames.formatPageName(index));
    }
    return names;
  }

  /**
   * Returns whether neither this state nor any later one needs a blob. A replica can hold a blob before it has applied
   * the entry that introduces it, so a blob that is merely not required must stay.
   *
   * @param appliedIndex the index of the last entry that this state reflects
   */
  public boolean isBlobObsolete(String name, long appliedIndex) {
    return BlobNames.parsePageIndex(name).stream().anyMatch(index -> index < data.decisions.getFirstPageIndex())
        || BlobNames.parseSnapshotId(name).stream().anyMatch(id -> id <= appliedIndex
            && data.snapshots.findSnapshot(id).isEmpty() && data.snapshots.findUpload(id).isEmpty());
  }

  /** Returns the {@link ConsumerResponse.StartPoint} of a consumer, which need not exist, or the {@link Failure}. */
  public Response findStart(String consumerName, LogExtent extent) {
    if (data.deleted) {
      return createDeletedFailure();
    }
    Optional<ConsumerRecord> consumer = ShardSet.findConsumer(data, consumerName);
    return new ConsumerResponse.StartPoint(consumer.map(found -> found.toInfo(extent, data.originTimeMillis)),
        data.floorOffset,
        data.snapshots.findRestorable(consumer.map(ConsumerRecord::snapshotKind).orElse("")),
        consumer.map(found -> found.getOwnership().epochUse()).orElse(EpochUse.EXCLUSIVE),
        consumer.filter(ConsumerRecord::mayHaveReplacedReader).isPresent(),
        consumer.map(data::computeReadEpoch).orElse(0L),
        consumer.flatMap(found -> found.getOwnership().restoredEndOffset()),
        consumer.flatMap(ConsumerRecord::findKeptEndOffset), getFirstOffset(),
        consumer.flatMap(ConsumerRecord::kafkaMetadata), 0,
        data.restoreMark.map(RestoreMark::suspension));
  }

  /** Returns the refusal of another registration of {@code consumerName}, if it is registered. */
  public Optional<Failure> checkNotRegistered(String consumerName) {
    return ConsumerCommands.checkNotRegistered(data, consumerName);
  }

  /**
   * Returns why a reader may not read at {@code offset}, if it may not.
   *
   * @param offset a record offset; {@link LogRequest#FROM_FLOOR} and {@link LogRequest#FROM_END} are always readable
   * @param consumerName the consumer on whose behalf it reads, or empty
   */
  public Optional<Failure> checkRead(long offset, String consumerName) {
    return data.deleted ? Optional.of(createDeletedFailure()) : ReadFailures.checkRead(data, offset, consumerName);
  }

  /** Like {@link #checkRead}, for the position of a reader, which must not be inside a lost range either. */
  public Optional<Failure> checkPosition(long offset, String consumerName) {
    return data.deleted ? checkRead(offset, consumerName)
        : new LossCommands(data).checkPosition(offset, consumerName).or(() -> checkRead(offset, consumerName));
  }

  /** Returns the consumers that {@link #checkRead} refuses at any offset. */
  public List<String> listEvictedConsumerNames() {
    return ReadFailures.listEvictedNames(data);
  }

  /**
   * Returns why the leader may not accept a batch that extends the log to {@code endBytePosition}, if it may not:
   * {@link ErrorCode#DISK_FULL} once the refusal is a committed decision, and the retriable
   * {@link ErrorCode#OVERLOADED} while the planner has yet to cut, evict or refuse.
   */
  public Optional<Failure> checkAppend(SegmentTable segments, long endBytePosition) {
    if (data.deleted) {
      return Optional.of(createDeletedFailure());
    }
    if (data.isMetadataLog()
        || data.getUsedBytes(segments, data.floorOffset, endBytePosition) <= data.budget.getRefusalBytes()) {
      return Optional.empty();
    }
    blockedBytePosition = Math.max(blockedBytePosition, endBytePosition);
    return Optional.of(new Admission(data, segments, endBytePosition).createAppendFailure());
  }

  /** Returns why the leader may not add a client's command to a log that ends at {@code endBytePosition}, if so. */
  public Optional<Failure> checkCommand(SegmentTable segments, long endBytePosition, Command command) {
    if (command instanceof SessionCommand.DeleteSession && data.deleted) {
      return Optional.of(createDeletedFailure());
    }
    if (command instanceof SessionCommand.DeleteSession && data.formatVersion < FormatVersion.V3) {
      return Optional.of(Failure.of(ErrorCode.UNSUPPORTED_VERSION,
          "log '" + data.getLogName() + "' cannot delete a session until every node is upgraded"));
    }
    if (command instanceof PolicyCommand.RecordLogDeletion && data.formatVersion < FormatVersion.V2) {
      return Optional
          .of(Failure.of(ErrorCode.OVERLOADED, "log '" + data.getLogName() + "' still has format version 1"));
    }
    return data.isMetadataLog() ? Optional.empty()
        : new Admission(data, segments, endBytePosition).checkCommand(command);
  }

  /**
   * Returns whether {@code command} is a checkpoint that would succeed directly after {@code tail} and change nothing.
   * It must name an epoch, because no entry remembers its token, and a late copy must not undo a rewind.
   */
  public boolean isUnchangedCheckpoint(LogTail tail, String actor, Command command) {
    if (data.deleted || !(command instanceof ConsumerCommand.Checkpoint checkpoint)
        || checkpoint.epoch() == ConsumerCommand.Checkpoint.ANY_EPOCH && checkpoint.readEpoch() <= 0) {
      return false;
    }
    ConsumerRecord consumer = data.consumers.get(checkpoint.name());
    if (consumer == null || consumer.getCheckpointOffset() != checkpoint.offset()) {
      return false;
    }
    // At an equal offset, applying it can change only the consumer's immutable record.
    try {
      EntryHeader entry = EntryHeader.createAfter(tail, tail.timeMillis());
      new KafkaCommits(data, entry).applyCommand(checkpoint,
          () -> new ConsumerCommands(data, entry, actor).moveCheckpoint(checkpoint));
      return consumer.equals(data.consumers.get(checkpoint.name()));
    } catch (RefusedException e) {
      return false;
    } finally {
      data.putConsumer(consumer);
    }
  }

  /** Returns whether entries of this total size in {@code segments} exceed the refusal threshold. */
  public boolean exceedsBudget(SegmentTable segments, long entryBytes) {
    return !data.isMetadataLog() && entryBytes > getEntryLimitBytes(segments);
  }

  /** Returns the highest position that {@link #checkAppend} has rejected since the previous call, or 0. */
  public long takeBlockedBytePosition() {
    long position = blockedBytePosition;
    blockedBytePosition = 0;
    return position;
  }

  /**
   * Returns the lowest budget with which the log can reach {@code endBytePosition} without an eviction, or 0 if that
   * exceeds max-bytes.
   */
  public long computeBudgetForAppend(SegmentTable segments, long endBytePosition) {
    long pinnedBytes = data.getUsedBytes(segments, data.getPinnedOffset(), endBytePosition);
    // The default quota is 4% of whatever the budget becomes.
    long quotaBytes = data.getUnusedDefaultQuotaBytes();
    long bytes = Budget.computeTotalBytes(pinnedBytes - quotaBytes, quotaBytes > 0 ? 91 : 95);
    long maxBytes = getSettings().maxBytes();
    return maxBytes == 0 || bytes <= maxBytes ? bytes : 0;
  }

  /** Returns why an upload that directly follows {@code tail} would be refused whatever the budget is, if it would. */
  public Optional<Failure> validateUpload(LogTail tail, SnapshotCommand.BeginSnapshot begin) {
    if (data.deleted) {
      return Optional.of(createDeletedFailure());
    }
    try {
      new SnapshotCommands(data, EntryHeader.createAfter(tail, tail.timeMillis()), DecisionWriter.SYSTEM_ACTOR)
          .validateUpload(begin);
      return Optional.empty();
    } catch (RefusedException e) {
      return Optional.of(e.getFailure());
    }
  }

  /** Returns what to request from the controller for the upload, which is above {@link #getGrantedBytes}, or 0. */
  public long computeBudgetForUpload(SegmentTable segments, long endBytePosition, SnapshotCommand.BeginSnapshot begin) {
    return new SnapshotQuota(data, segments, endBytePosition).computeRequestedBytes(begin);
  }

  /** Returns the older snapshots whose room the upload needs, once {@code begin} has been applied. */
  public List<SnapshotInfo> selectSnapshotsToRemove(SegmentTable segments, long endBytePosition,
      SnapshotCommand.BeginSnapshot begin) {
    return new SnapshotQuota(data, segments, endBytePosition).selectSnapshotsToRemove(begin);
  }

  /** Returns the budget, plus what the controller has granted beyond max-bytes for uploads. */
  public long getGrantedBytes() {
    return data.getGrantedBytes();
  }

  /** Returns the budget for which an append or upload has lately waited on this leader, or 0. */
  public long getRequestedBudgetBytes() {
    return data.requestedBudgetBytes;
  }

  public void setRequestedBudgetBytes(long budgetBytes) {
    data.requestedBudgetBytes = budgetBytes;
  }

  RetentionData getData() {
    return data;
  }

  private Response applyChange(EntryHeader entry, Supplier<Response> change) {
    long previousOriginTimeMillis = data.originTimeMillis;
    data.originTimeMillis = previousOriginTimeMillis == 0 ? entry.timeMillis() : previousOriginTimeMillis;
    try {
      return change.get();
    } catch (RefusedException e) {
      data.originTimeMillis = previousOriginTimeMillis;
      return e.getFailure();
    } finally {
      data.invalidateCaches();
    }
  }

  private Failure createDeletedFailure() {
    return Failure.of(ErrorCode.UNKNOWN_LOG, "log '" + data.getLogName() + "' is deleted");
  }
}
