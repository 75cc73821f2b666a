package io.tidemark.core.retention;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.ArchiveEndMark;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.KafkaReadSuspension;
import io.tidemark.protocol.model.LogSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A retention command that a leader proposes from its local facts. It is stored in the log, so its encoding is a disk
 * format. Applying one checks it again against the replicated state, because other entries may precede it.
 */
public sealed interface LeaderCommand {
  /**
   * What the leader knew when it planned a cut; it goes into the decision record and decides nothing.
   *
   * @param freedBytes the size of the segments that moving the floor from {@code fromOffset} to {@code toOffset} frees
   * @param durableOffsets the durable offset of each voter that is known to be below {@code toOffset}, by node id
   */
  record TrimSummary(long fromOffset, long toOffset, long freedBytes, Map<Integer, Long> durableOffsets) {}

  /**
   * Cuts to the lower of {@code toOffset} and the safe limit. Answered with {@link Response.Trimmed}.
   *
   * @param token that of the client's trim, or 0
   */
  @WireTag(1)
  record AdvanceFloor(long toOffset, String actor, String reason, TrimSummary summary,
      long token) implements LeaderCommand {
    /** Creates a cut that no client has asked for. */
    public AdvanceFloor(long toOffset, String actor, String reason, TrimSummary summary) {
      this(toOffset, actor, reason, summary, 0);
    }
  }

  /**
   * Evicts every evictable consumer below {@code summary.toOffset()} and cuts to there. Does nothing unless the floor
   * and the budget are as planned, the cut is impossible without the evictions, and it is possible with them.
   */
  @WireTag(2)
  record EvictForSpace(long budgetBytes, String reason, TrimSummary summary) implements LeaderCommand {}

  /** Publishes an upload that a majority has flushed. Answered with {@link SnapshotResponse.SnapshotPublished}. */
  @WireTag(3)
  record CommitSnapshot(long snapshotId, String sha256) implements LeaderCommand {}

  /** Releases an upload whose client or leader is gone. */
  @WireTag(4)
  record AbortUpload(long snapshotId) implements LeaderCommand {}

  /**
   * Starts to refuse appends.
   *
   * @param headroomBytes the refusal threshold minus the use of the budget; it may be negative
   * @param subject with {@code cause}, what the decision names from format 2 on; both are empty from an older leader
   */
  @WireTag(5)
  record StartRefusal(long headroomBytes, String reason, String subject, String cause) implements LeaderCommand {}

  @WireTag(6)
  record EndRefusal(String reason) implements LeaderCommand {}

  /** Removes from the state the decisions of a page that a majority has flushed. */
  @WireTag(7)
  record SealDecisionPage(long pageIndex) implements LeaderCommand {}

  /**
   * Applies all later entries by the rules of a newer format. An older release stops at this entry.
   *
   * @param resumedSuspensionId ignored; release 0.4.0 stored it in a command that raises nothing
   * @param forgottenNameWords the bits of {@link ForgottenNames}, with which the leader repeats the command for a log
   *        that awaits them
   * @param resumedNames ignored
   */
  @WireTag(8)
  record RaiseFormat(int formatVersion, Optional<PossibleRestore> restore,
      Optional<KafkaReadSuspension> kafkaReadSuspension, long resumedSuspensionId,
      Optional<List<Long>> forgottenNameWords, List<String> resumedNames) implements LeaderCommand {
    /** Has no names. */
    public RaiseFormat(int formatVersion, Optional<PossibleRestore> restore,
        Optional<KafkaReadSuspension> kafkaReadSuspension, long resumedSuspensionId) {
      this(formatVersion, restore, kafkaReadSuspension, resumedSuspensionId, Optional.empty(), List.of());
    }

    /** Names no restore. */
    public RaiseFormat(int formatVersion) {
      this(formatVersion, Optional.empty(), Optional.empty(), 0);
    }
  }

  /**
   * Removes an older snapshot whose room an upload needs, unless a consumer restores from it. Needs format 2. From
   * format 3 on, it first evicts those consumers if all are evictable.
   */
  @WireTag(9)
  record RemoveSnapshot(long snapshotId) implements LeaderCommand {}

  /**
   * Copies the policy of partition 0 to a later partition. The settings are copied only if the partition still has
   * {@code previousSettings}, since a client may have stored newer ones.
   */
  @WireTag(215)
  record InheritPolicy(RetentionResponse.LogPolicy policy, LogSettings previousSettings) implements LeaderCommand {}

  /** A step of the uploads to the archive, which a deleted log still accepts. */
  sealed interface UploadCommand extends LeaderCommand {}

  /**
   * Moves the archived point, if it is still at {@code previousIndex}. This and the next commands need format 3.
   *
   * @param addedRoots replace the roots after the first {@code keptRootCount}
   * @param closes whether the entries include the deletion of the log
   * @see ArchiveState
   */
  @WireTag(227)
  record CommitArchive(long epoch, long previousIndex, int keptRootCount, List<ArchiveRef> addedRoots,
      List<Long> snapshotIds, long nextPageIndex, boolean closes) implements UploadCommand {}

  /** Lets replicas delete archived segments. No record becomes unreadable, so it is no decision. */
  @WireTag(228)
  record AdvanceLocalFloor(long toOffset) implements LeaderCommand {}

  /** Tells every replica why uploads fail. */
  @WireTag(229)
  record RecordArchiveProblem(long epoch, String problem) implements UploadCommand {}

  /** Cuts to the lower of {@code toOffset} and the safe limit, if {@code archive-retain} is still as planned. */
  @WireTag(230)
  record ExpireArchive(long toOffset, long retainMillis) implements LeaderCommand {}

  /** Records which store holds the archive, unless that is known. */
  @WireTag(231)
  record IdentifyArchiveStore(long epoch, long storeId) implements UploadCommand {}

  /**
   * Continues the archive in the instance {@code newEpoch}, if it is still at {@code previousIndex}. This and the next
   * commands need format 4.
   *
   * @param pinKey the object that is to protect the inherited ones, or empty if there are none
   */
  @WireTag(232)
  record ForkArchive(long epoch, long previousIndex, long newEpoch, String pinKey) implements UploadCommand {}

  /** Gives up the archived entries below {@code intactOffset}, which the history before a fork has deleted. */
  @WireTag(233)
  record SkipDeletedRecords(long epoch, long intactOffset) implements UploadCommand {}

  /** Forgets a mark that its store now has. */
  @WireTag(234)
  record RemoveEndMark(ArchiveEndMark mark) implements UploadCommand {}

  /** Raises the floor to {@link ArchiveState#missingEndOffset}, if only evictable consumers prevent that. */
  @WireTag(235)
  record CutMissingRecords() implements UploadCommand {}

  /** The first entry of a term that may have followed a restore, which format 1 could not record. */
  record PossibleRestore(long index, long endOffset) {}
}
