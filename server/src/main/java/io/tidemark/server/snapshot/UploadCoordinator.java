package io.tidemark.server.snapshot;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.SnapshotCatalog;
import io.tidemark.core.state.CommandDeduplicationTable;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.security.Actors;
import io.tidemark.server.service.ReplicaAccess;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link UploadReplication} per open upload of the current leadership, and aborts every other upload. */
public final class UploadCoordinator {
  private final ReplicaAccess replica;
  private final SnapshotReceiver localReceiver;
  private final TransferPacer pacer;
  private final Map<Long, UploadReplication> replications = new TreeMap<>();
  private final Set<Long> abortingIds = new TreeSet<>();
  private @Nullable Leader leader;

  public UploadCoordinator(ReplicaAccess replica, SnapshotReceiver localReceiver, TransferPacer pacer) {
    this.replica = replica;
    this.localReceiver = localReceiver;
    this.pacer = pacer;
  }

  public void writeChunk(SnapshotRequest.WriteSnapshotChunk request, ByteBuf chunk, Responder responder) {
    if (!refuseOtherUser(request.snapshotId(), request.actor(), responder)) {
      findReplication(request.snapshotId(), responder)
          .ifPresent(replication -> replication.writeChunk(request.position(), chunk, responder));
    }
  }

  public void finishUpload(SnapshotRequest.FinishSnapshot request, Responder responder) {
    Optional<SnapshotInfo> published = replica.getState().getSnapshots().findSnapshot(request.snapshotId());
    if (published.isPresent() && !published.get().sha256().equalsIgnoreCase(request.sha256())) {
      responder.respond(CommandDeduplicationTable.createExpiry("snapshot " + request.snapshotId()
          + " has another SHA-256; a restore may have discarded the upload with that id"));
    } else if (published.isPresent()) {
      responder.respond(new SnapshotResponse.SnapshotPublished(published.get()));
    } else if (replica.findReadyLeader() == null || request.snapshotId() > replica.getVisibleTail().getIndex()) {
      // A leader that has not applied the start of the upload has been replaced.
      responder.respond(replica.context().replica().createNotLeaderFailure());
    } else if (replica.getState().mayHavePublished(request.snapshotId())) {
      responder.respond(CommandDeduplicationTable.createExpiry("snapshot " + request.snapshotId() + " of log '"
          + replica.context().descriptor().name() + "' was published and removed since, or aborted long ago"));
    } else if (!refuseOtherUser(request.snapshotId(), request.actor(), responder)) {
      findReplication(request.snapshotId(), responder)
          .ifPresent(replication -> replication.finishUpload(request.sha256(), responder));
    }
  }

  /**
   * Answers the request and returns true if another user than that of {@code actor} began the upload. The right to
   * publish a kind is checked only then. Without TLS, actors are not authenticated, and a node's requests have none.
   */
  public boolean refuseOtherUser(long snapshotId, String actor, Responder responder) {
    boolean isForeign = !actor.isEmpty() && replica.context().config().security().tlsFiles().isPresent()
        && replica.getState().getSnapshots().findUpload(snapshotId)
            .filter(upload -> !Actors.getUserName(upload.actor()).equals(Actors.getUserName(actor))).isPresent();
    if (isForeign) {
      responder.respond(Failure.of(ErrorCode.ACCESS_DENIED,
          "another user than " + actor + " began the upload of snapshot " + snapshotId));
    }
    return isForeign;
  }

  /** Applies a shorter timeout to the open uploads of {@code kind}, for which a later one is waiting. */
  public void markCompetingUploads(String kind) {
    updateReplications();
    replica.getState().getSnapshots().listUploadsOf(kind).stream().map(upload -> replications.get(upload.snapshotId()))
        .filter(Objects::nonNull).forEach(UploadReplication::markCompeting);
  }

  /** Returns the size of the uploads that would yield to a competitor. With {@code shouldAbort}, they do. */
  public long sumSilentBytes(boolean shouldAbort) {
    if (shouldAbort) {
      replications.values().forEach(UploadReplication::markCompeting);
    }
    return replica.getState().getSnapshots().listUploads().stream()
        .filter(upload -> replications.containsKey(upload.snapshotId())
            && replications.get(upload.snapshotId()).isSilent())
        .mapToLong(SnapshotCatalog.Upload::sizeBytes).sum();
  }

  public void checkUploads() {
    updateReplications();
    if (leader == null || replica.getState().isDeleted()) {
      return;
    }
    replications.values().forEach(UploadReplication::checkReplicas);
    for (SnapshotCatalog.Upload upload : replica.getState().getSnapshots().listUploads()) {
      long snapshotId = upload.snapshotId();
      UploadReplication replication = replications.get(snapshotId);
      if ((replication == null || replication.isAbandoned()) && abortingIds.add(snapshotId)) {
        replica.proposeCommand(new LeaderCommand.AbortUpload(snapshotId), _ -> abortingIds.remove(snapshotId));
      }
    }
  }

  /** {@link #checkUploads} polls while an upload is open. */
  public OptionalLong getDeadlineNanos() {
    return replications.isEmpty() && abortingIds.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(replica.getNanoTime());
  }

  public void cancelUploads() {
    replications.values().forEach(upload -> upload.cancelUpload(replica.context().replica().createNotLeaderFailure()));
    replications.clear();
  }

  /** Returns the replication of an upload; if there is none, answers the request. */
  private Optional<UploadReplication> findReplication(long snapshotId, Responder responder) {
    updateReplications();
    UploadReplication replication = replications.get(snapshotId);
    if (replication == null) {
      responder.respond(leader == null
          ? replica.context().replica().createNotLeaderFailure()
          : createUnknownUpload(snapshotId));
    }
    return Optional.ofNullable(replication);
  }

  private void updateReplications() {
    Leader current = replica.findReadyLeader();
    if (current != leader) {
      cancelUploads();
      leader = current;
    }
    if (current == null) {
      return;
    }
    SnapshotCatalog catalog = replica.getState().getSnapshots();
    for (long snapshotId : List.copyOf(replications.keySet())) {
      if (catalog.findUpload(snapshotId).isEmpty()) {
        Objects.requireNonNull(replications.remove(snapshotId)).cancelUpload(createUnknownUpload(snapshotId));
      }
    }
    for (SnapshotCatalog.Upload upload : catalog.listUploads()) {
      if (upload.term() == replica.getRaft().getTerm()) {
        replications.computeIfAbsent(upload.snapshotId(),
            _ -> new UploadReplication(replica, localReceiver, pacer, current, upload));
      }
    }
  }

  private Failure createUnknownUpload(long snapshotId) {
    return replica.createFailure(ErrorCode.UNKNOWN_SNAPSHOT,
        "the upload of snapshot " + snapshotId + " was aborted or began under another leader; publish it again");
  }
}
