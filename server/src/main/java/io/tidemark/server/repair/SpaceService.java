package io.tidemark.server.repair;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.runtime.NodeSpace;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.storage.fs.FileSystem;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a replica's preallocated files within its log's budget, and orders its catch-up after the deletions of the
 * node's other replicas. While the node is over its capacity, a replica that is behind asks its leader what the log has
 * removed meanwhile and deletes that, without waiting for the entries that say so.
 */
public final class SpaceService implements ReplicaService {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
  private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  /** After this long no deletion is expected, and a missing replica is worse than an exceeded capacity. */
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_UNMEASURED_BYTES = 64 << 10;

  private final ReplicaAccess replica;
  private final NodeSpace.Account account;
  private final NodeSpace.Removals removals;
  private final boolean isMetadataLog;
  private long snapshotBytes;
  private long measuredBytePosition;
  private long nextQueryNanos;
  private OptionalLong delayStartNanos = OptionalLong.empty();

  public SpaceService(ReplicaContext context, NodeSpace.Account account) {
    replica = new ReplicaAccess(context);
    this.account = account;
    if (replica.getRaft().getTail().getIndex() == 0) {
      // The files may have been discarded because the log continues with another history.
      account.resetRemovals();
    }
    removals = account.getRemovals();
    isMetadataLog = replica.getLogId() == LogDescriptor.METADATA_LOG_ID;
    nextQueryNanos = replica.getNanoTime();
    replica.getRaft().learnFloor(removals.getFloorOffset());
  }

  /** Returns whether the replica must wait before it copies what its log holds up to {@code endBytePosition}. */
  public boolean mustDelayCatchUp(long endBytePosition) {
    if (isMetadataLog) {
      return false;
    }
    long usedBytes = computeUsedBytes(endBytePosition);
    if (account.exceedsCapacity(usedBytes)) {
      delayStartNanos = OptionalLong.of(delayStartNanos.orElse(replica.getNanoTime()));
      if (replica.getNanoTime() - delayStartNanos.getAsLong() < MAX_DELAY_NANOS) {
        account.recordDelay(replica.getNanoTime());
        return true;
      }
    } else {
      delayStartNanos = OptionalLong.empty();
    }
    account.setUsedBytes(usedBytes);
    return false;
  }

  /** Returns whether the replica must wait before it fetches a blob that its applied state requires. */
  public boolean mustDelayFetch() {
    deleteRemovedSnapshots();
    return mustDelayCatchUp(replica.getRaft().getTail().bytePosition());
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    return false;
  }

  @Override
  public void onActivity() {
    deleteRemovedSnapshots();
  }

  /** Also measures the snapshots that remain. */
  private void deleteRemovedSnapshots() {
    Set<Long> removedIds = removals.getRemovedSnapshotIds();
    removedIds.forEach(snapshotId -> replica.getBlobStore().deleteBlob(BlobNames.formatSnapshotName(snapshotId)));
    List<SnapshotInfo> snapshots = listStoredSnapshots();
    removedIds.removeIf(id -> snapshots.stream().noneMatch(snapshot -> snapshot.snapshotId() == id));
    snapshotBytes = snapshots.stream().filter(snapshot -> !removedIds.contains(snapshot.snapshotId()))
        .mapToLong(SnapshotInfo::sizeBytes).sum();
  }

  /** Called after each turn. Unless {@code isExact}, a small growth of the log is left to a later call. */
  public void updateUsage(boolean isExact) {
    RaftReplica raft = replica.getRaft();
    if (!isExact && Math.abs(raft.getTail().bytePosition() - measuredBytePosition) < MAX_UNMEASURED_BYTES) {
      return;
    }
    measuredBytePosition = raft.getTail().bytePosition();
    ReplicaStore store = replica.context().store();
    RetentionState state = replica.getState();
    if (isMetadataLog) {
      // It has no budget, and its part of the disk has room for one spare.
      account.setUsedBytes(0);
      store.limitSpace((raft.getSegments().getStarts().size() + 1) * state.getSegmentBytes() + FileSystem.BLOCK_BYTES);
      return;
    }
    long usedBytes = computeUsedBytes(raft.getTail().bytePosition());
    account.setUsedBytes(usedBytes);
    boolean isShort = account.exceedsCapacity(usedBytes) || account.isCatchUpDelayed(replica.getNanoTime());
    store.limitSpace(isShort ? 0 : state.getEntryLimitBytes(raft.getSegments()));
    if (isShort && raft.getWatermarks().getVisible().getIndex() < raft.getWatermarks().getCommit().getIndex()) {
      queryLeader();
    }
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return OptionalLong.empty();
  }

  @Override
  public void close() {
    // The answer to an open query still reaches the account, for the next run.
  }

  private long computeUsedBytes(long endBytePosition) {
    ReplicaStore store = replica.context().store();
    long growthBytes = endBytePosition - replica.getRaft().getTail().bytePosition();
    return endBytePosition - store.getUndeletedBytePosition() + Math.max(0, store.getPreallocatedBytes() - growthBytes)
        + replica.getRaft().getSegments().getOverheadBytes(0) + snapshotBytes;
  }

  private List<SnapshotInfo> listStoredSnapshots() {
    return replica.getState().getSnapshots().listSnapshots().stream()
        .filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED).toList();
  }

  /** Only the leader is asked, because it could also replace these files by sending its checkpoint. */
  private void queryLeader() {
    if (replica.getNanoTime() - nextQueryNanos < 0) {
      return;
    }
    replica.listPeers().stream().filter(peer -> peer.nodeId() == replica.getRaft().getLeaderId()).findAny()
        .ifPresent(leader -> {
          nextQueryNanos = replica.getNanoTime() + QUERY_INTERVAL_NANOS;
          // The answer passes a barrier, so it is at least as new as the state that is applied now.
          List<SnapshotInfo> appliedSnapshots = listStoredSnapshots();
          sendQuery(leader, Query.GetOffsets.STORED, response -> {
            if (response instanceof Response.Offsets offsets) {
              removals.recordFloor(offsets.floorOffset());
            }
          });
          sendQuery(leader, new Query.ListSnapshots(), response -> {
            if (response instanceof SnapshotResponse.SnapshotList current) {
              appliedSnapshots.stream().map(SnapshotInfo::snapshotId)
                  .filter(id -> current.snapshots().stream().noneMatch(snapshot -> snapshot.snapshotId() == id))
                  .forEach(removals.getRemovedSnapshotIds()::add);
            }
          });
        });
  }

  private void sendQuery(NodeInfo leader, Query query, Consumer<Response> recordAnswer) {
    replica.context().client().callNode(leader, new LogRequest.Inspect(replica.getLogId(), query), QUERY_TIMEOUT)
        .thenAccept(recordAnswer).thenRunAsync(() -> {
          replica.getRaft().learnFloor(removals.getFloorOffset());
          deleteRemovedSnapshots();
        }, replica.context().guardedExecutor());
  }
}
