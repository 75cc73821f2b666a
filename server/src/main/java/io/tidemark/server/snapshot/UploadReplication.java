package io.tidemark.server.snapshot;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.FollowerStatus;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.SnapshotCatalog;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One upload on the leader. Each chunk is copied to the replicas as it arrives, so that finishing takes one flush
 * whatever the size. A replica that fails or falls behind is dropped, and repairs its copy later. The manifest is
 * proposed once a majority of each voter set has flushed in the runs that the leader currently knows.
 */
final class UploadReplication {
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(60);
  private static final long SLOW_REPLICA_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long COMPETING_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_PENDING_CHUNK_COUNT = 16;

  private record PendingChunk(int byteCount, long sentNanos, Set<Integer> awaitedNodeIds, Responder responder) {}

  private final ReplicaAccess replica;
  private final SnapshotReceiver localReceiver;
  private final TransferPacer pacer;
  private final Leader leader;
  private final SnapshotCatalog.Upload upload;
  /** The nodes that have received every chunk so far. */
  private final Set<Integer> targetNodeIds = new TreeSet<>();
  private final Deque<PendingChunk> pendingChunks = new ArrayDeque<>();
  private final Map<Integer, Long> flushedNoncesByNodeId = new TreeMap<>();
  private final List<Responder> finishResponders = new ArrayList<>();
  private long nextPosition;
  private long activityNanos;
  private boolean superseded;
  private String sha256 = "";
  private boolean manifestProposed;
  private @Nullable Response outcome;

  UploadReplication(ReplicaAccess replica, SnapshotReceiver localReceiver, TransferPacer pacer, Leader leader,
      SnapshotCatalog.Upload upload) {
    this.replica = replica;
    this.localReceiver = localReceiver;
    this.pacer = pacer;
    this.leader = leader;
    this.upload = upload;
    targetNodeIds.addAll(getMembership().listMembers(Membership.Role.VOTER, Membership.Role.LEARNER));
    activityNanos = replica.getNanoTime();
  }

  /** Returns whether the upload has failed, or its client has been silent for too long. */
  boolean isAbandoned() {
    return outcome instanceof Failure || superseded || isSilentFor(IDLE_TIMEOUT_NANOS);
  }

  /** Called at each attempt of an upload that waits for this one, so one that has given up has no effect. */
  void markCompeting() {
    superseded |= isSilent();
  }

  /** Returns whether the upload would yield to a competitor. */
  boolean isSilent() {
    return isSilentFor(COMPETING_IDLE_TIMEOUT_NANOS);
  }

  private boolean isSilentFor(long durationNanos) {
    return pendingChunks.isEmpty() && finishResponders.isEmpty()
        && replica.getNanoTime() - activityNanos > durationNanos;
  }

  void writeChunk(long position, ByteBuf chunk, Responder responder) {
    int byteCount = chunk.readableBytes();
    if (outcome != null) {
      responder.respond(outcome);
      return;
    }
    if (position != nextPosition || byteCount == 0 || byteCount > Limits.MAX_SNAPSHOT_CHUNK_BYTES
        || byteCount > upload.sizeBytes() - position || pendingChunks.size() >= MAX_PENDING_CHUNK_COUNT) {
      responder.respond(replica.createFailure(ErrorCode.INVALID_ARGUMENT, "a chunk of " + byteCount + " bytes at "
          + "position " + position + " does not continue snapshot " + upload.snapshotId() + ", which has "
          + nextPosition + " of " + upload.sizeBytes() + " bytes and " + pendingChunks.size() + " unanswered chunks"));
      return;
    }
    nextPosition += byteCount;
    PendingChunk pending = new PendingChunk(byteCount, replica.getNanoTime(), new TreeSet<>(targetNodeIds), responder);
    pendingChunks.add(pending);
    for (NodeInfo peer : listTargetPeers()) {
      replica.callPeer(peer, new SnapshotRequest.CopySnapshotChunk(replica.getLogId(), upload.snapshotId(), position),
          List.of(chunk.retainedSlice()), CHUNK_TIMEOUT,
          (response, _) -> handleChunkResponse(pending, peer.nodeId(), response));
    }
    if (targetNodeIds.contains(replica.getNodeId())) {
      localReceiver.writeChunk(upload.snapshotId(), position, chunk,
          response -> handleChunkResponse(pending, replica.getNodeId(), response));
    }
  }

  void finishUpload(String requestedSha256, Responder responder) {
    if (outcome != null) {
      responder.respond(outcome);
      return;
    }
    if (nextPosition != upload.sizeBytes() || !SnapshotReceiver.isSha256(requestedSha256)) {
      responder.respond(replica.createFailure(ErrorCode.INVALID_ARGUMENT, "snapshot " + upload.snapshotId()
          + " cannot finish with " + nextPosition + " of " + upload.sizeBytes() + " bytes and sha256 "
          + Names.quote(requestedSha256) + "; send every chunk, then 64 hexadecimal digits"));
      return;
    }
    finishResponders.add(responder);
    if (sha256.isEmpty()) {
      sha256 = requestedSha256.toLowerCase(Locale.ROOT);
      for (NodeInfo peer : listTargetPeers()) {
        replica.callPeer(peer, new SnapshotRequest.FlushSnapshotCopy(replica.getLogId(), upload.snapshotId(), sha256),
            List.of(), FLUSH_TIMEOUT, (response, _) -> handleFlushResponse(peer.nodeId(), response));
      }
      if (targetNodeIds.contains(replica.getNodeId())) {
        localReceiver.flushCopy(upload.snapshotId(), sha256,
            response -> handleFlushResponse(replica.getNodeId(), response));
      }
    }
  }

  /**
   * Follows a change of the voters. Stops waiting for replicas that delay the oldest chunk, if a quorum remains.
   */
  void checkReplicas() {
    targetNodeIds.retainAll(getMembership().listMembers(Membership.Role.VOTER, Membership.Role.LEARNER));
    checkQuorum(Failure.of(ErrorCode.UNKNOWN_SNAPSHOT, "the voters have changed"));
    acknowledgeChunks();
    proposeManifestIfStored();
    PendingChunk oldest = pendingChunks.peekFirst();
    if (oldest != null && replica.getNanoTime() - oldest.sentNanos() > SLOW_REPLICA_NANOS) {
      Set<Integer> remaining = new TreeSet<>(targetNodeIds);
      remaining.removeAll(oldest.awaitedNodeIds());
      if (getMembership().isQuorum(remaining::contains)) {
        targetNodeIds.retainAll(remaining);
        acknowledgeChunks();
      }
    }
  }

  /** Ends the upload with {@code failure}, unless its manifest is proposed and will give the answer. */
  void cancelUpload(Failure failure) {
    if (!manifestProposed) {
      endUpload(failure);
    }
  }

  private void handleChunkResponse(PendingChunk pending, int nodeId, Response response) {
    if (response instanceof Failure failure) {
      dropTarget(nodeId, failure);
    }
    pending.awaitedNodeIds().remove(nodeId);
    acknowledgeChunks();
  }

  private void acknowledgeChunks() {
    while (!pendingChunks.isEmpty() && Collections.disjoint(pendingChunks.getFirst().awaitedNodeIds(), targetNodeIds)) {
      PendingChunk chunk = pendingChunks.removeFirst();
      activityNanos = replica.getNanoTime();
      pacer.scheduleTransfer(chunk.byteCount(), () -> chunk.responder().respond(Response.DONE));
    }
  }

  private void handleFlushResponse(int nodeId, Response response) {
    if (response instanceof SnapshotResponse.SnapshotFlushed flushed) {
      flushedNoncesByNodeId.put(nodeId, flushed.nonce());
    } else if (response instanceof Failure failure) {
      dropTarget(nodeId, failure);
    }
    proposeManifestIfStored();
  }

  private void proposeManifestIfStored() {
    for (FollowerStatus follower : leader.getFollowers()) {
      Long nonce = flushedNoncesByNodeId.get(follower.nodeId());
      // A follower that has restarted since its report may have come back with another disk.
      if (nonce != null && nonce != follower.nonce()) {
        dropTarget(follower.nodeId(), Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "it has restarted"));
      }
    }
    flushedNoncesByNodeId.keySet().retainAll(targetNodeIds);
    if (outcome == null && !manifestProposed && getMembership().isQuorum(flushedNoncesByNodeId::containsKey)) {
      if (replica.getRaft().getLeader() == leader) {
        manifestProposed = true;
        leader.getMembershipChange().onManifestProposed();
        replica.proposeCommand(new LeaderCommand.CommitSnapshot(upload.snapshotId(), sha256), result -> {
          leader.getMembershipChange().onManifestSettled();
          endUpload(result);
        });
      } else {
        endUpload(replica.context().replica().createNotLeaderFailure());
      }
    }
  }

  private void dropTarget(int nodeId, Failure cause) {
    if (targetNodeIds.remove(nodeId)) {
      checkQuorum(Failure.of(cause.code(), "node " + nodeId + " failed: " + cause.message()));
    }
  }

  private void checkQuorum(Failure cause) {
    if (!getMembership().isQuorum(targetNodeIds::contains)) {
      boolean isPermanent = cause.code() == ErrorCode.CORRUPT_DATA || cause.code() == ErrorCode.DISK_FULL;
      // For the client, an unknown snapshot means that it uploads again under a new id.
      cancelUpload(Failure.of(isPermanent ? cause.code() : ErrorCode.UNKNOWN_SNAPSHOT,
          "no majority of the voters stored snapshot " + upload.snapshotId() + "; " + cause.message()));
    }
  }

  private void endUpload(Response response) {
    if (outcome == null) {
      outcome = response;
      pendingChunks.forEach(chunk -> chunk.responder().respond(response));
      pendingChunks.clear();
      finishResponders.forEach(responder -> responder.respond(response));
      finishResponders.clear();
    }
  }

  private List<NodeInfo> listTargetPeers() {
    return replica.listPeers().stream().filter(peer -> targetNodeIds.contains(peer.nodeId())).toList();
  }

  private Membership getMembership() {
    return replica.getRaft().getMembership();
  }
}
