package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MoveReason;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.catalog.CatalogRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives {@link RarePath} events from what the invariants are shown. */
final class CoverageRecorder extends Invariant {
  private static final Map<ErrorCode, RarePath> PATHS_BY_CODE = Map.of(ErrorCode.SEQUENCE_GAP, RarePath.SEQUENCE_GAP,
      ErrorCode.SESSION_FENCED, RarePath.SESSION_FENCED, ErrorCode.BELOW_FLOOR, RarePath.BELOW_FLOOR,
      ErrorCode.CONSUMER_EVICTED, RarePath.CONSUMER_EVICTED, ErrorCode.CONSUMER_FENCED, RarePath.CONSUMER_FENCED,
      ErrorCode.DISK_FULL, RarePath.DISK_FULL);

  private final Coverage coverage;
  private long metadataOffset;

  CoverageRecorder(Coverage coverage) {
    this.coverage = coverage;
  }

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    recordIf(current.leader() && current.commit().getIndex() > current.durable().getIndex(),
        RarePath.COMMIT_WITHOUT_LEADER_DISK);
    recordIf(current.leader() && current.membership().getRole(current.nodeId()) != Membership.Role.VOTER,
        RarePath.LEADER_REMOVED);
    recordIf(previous != null && current.visible().getOffset() > previous.visible().getOffset()
        && current.replica().getRaft().getState() == ReplicaStatus.State.READ_REPLICA, RarePath.READ_REPLICA_FED);
  }

  @Override
  void onEntryCommitted(CommittedLog log, Entry entry) {
    if (log.getLogId() == LogDescriptor.METADATA_LOG_ID && entry.header().type() == EntryType.DATA) {
      log.listRecords().stream().filter(stored -> stored.offset() >= metadataOffset)
          .forEach(stored -> recordCatalogRecord(CatalogRecord.CODEC.decode(stored.value())));
      metadataOffset = log.getCommitOffset();
    }
    if (entry.header().type() == EntryType.MEMBERSHIP) {
      Membership previous = log.getMembershipAt(entry.getIndex() - 1);
      Membership next = log.getMembershipAt(entry.getIndex());
      recordIf(previous.joint(), RarePath.VOTERS_CHANGED);
      recordIf(previous.joint() && previous.term() < next.term(), RarePath.JOINT_MEMBERSHIP_INHERITED);
      recordIf(next.joint() && log.getMembershipAt(0).voters().stream()
          .anyMatch(nodeId -> previous.getRole(nodeId) == Membership.Role.LEARNER), RarePath.VOTER_ADDED_AGAIN);
    }
  }

  @Override
  void onRetentionChanged(CommittedLog log, RetentionView previous, RetentionView current, List<Decision> decisions) {
    for (Decision decision : decisions) {
      coverage.recordEvent(decision.type());
      recordIf(decision.type() == Decision.Type.EVICTION && decision.actor().equals("tidemark"),
          RarePath.PLANNER_EVICTION);
      recordIf(!decision.replicasLeftBehind().isEmpty(), RarePath.REPLICA_LEFT_BEHIND);
      recordIf(decision.decisionId() % DecisionLog.DECISIONS_PER_PAGE == 0, RarePath.DECISION_PAGE_SEALED);
    }
  }

  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    switch (response) {
      case SessionResponse.Appended appended -> recordIf(appended.baseOffset() < request.commitOffset(),
          RarePath.DUPLICATE_BATCH);
      case SnapshotResponse.SnapshotPublished published ->
          recordIf(published.snapshot().form() == SnapshotInfo.Form.STORED,
              RarePath.SNAPSHOT_STORED);
      case Failure failure -> Optional.ofNullable(PATHS_BY_CODE.get(failure.code())).ifPresent(coverage::recordEvent);
      default -> {
        recordIf(request.message() instanceof SnapshotRequest.ReadSnapshotChunk
            && log.getLogId() == LogDescriptor.METADATA_LOG_ID, RarePath.CATALOG_RESTORED);
        recordIf(request.message() instanceof ReplicaRequest.FetchEntries, RarePath.ENTRIES_REPAIRED);
        recordIf(request.message() instanceof ReplicaRequest.FetchRaftSnapshot, RarePath.CHECKPOINT_REPAIRED);
        recordIf(request.message() instanceof SnapshotRequest.ReadBlobChunk, RarePath.BLOB_COPIED_FROM_PEER);
      }
    }
  }

  private void recordCatalogRecord(CatalogRecord record) {
    if (record instanceof CatalogRecord.MoveStarted move) {
      recordIf(move.reason() == MoveReason.REPAIR, RarePath.REPAIR_STARTED);
      recordIf(move.reason() == MoveReason.REBALANCE, RarePath.REBALANCING_STARTED);
      recordIf(move.reason() == MoveReason.CANCELLATION, RarePath.MOVE_CANCELLED);
    } else if (record instanceof CatalogRecord.NodeChanged change) {
      recordIf(change.entry().state() == NodeState.REMOVED, RarePath.NODE_REMOVED);
    }
  }

  private void recordIf(boolean condition, RarePath path) {
    if (condition) {
      coverage.recordEvent(path);
    }
  }
}
