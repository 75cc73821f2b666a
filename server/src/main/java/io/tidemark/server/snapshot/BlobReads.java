package io.tidemark.server.snapshot;

import io.tidemark.core.retention.BlobNames;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import java.util.List;
import java.util.Locale;

/** Serves the bytes of snapshots to clients, and of any blob to peers, at the pacer's rate. */
public record BlobReads(ReplicaAccess replica, BlobVerifier verifier, BlobReconciler reconciler, TransferPacer pacer) {
  public void readSnapshotChunk(SnapshotRequest.ReadSnapshotChunk request, Responder responder) {
    String name = BlobNames.formatSnapshotName(request.snapshotId());
    SnapshotInfo snapshot = replica.getState().getSnapshots().findSnapshot(request.snapshotId()).orElse(null);
    String subject = "snapshot " + request.snapshotId();
    if (snapshot == null) {
      responder.respond(request.snapshotId() <= 0 || replica.isBlobObsolete(name)
          ? replica.createFailure(ErrorCode.UNKNOWN_SNAPSHOT,
              subject + " is not retained; see 'tidemark snapshot list'")
          : replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE, subject + " is not published here yet"));
    } else if (snapshot.form() != SnapshotInfo.Form.STORED) {
      responder.respond(replica.createFailure(ErrorCode.INVALID_ARGUMENT,
          subject + " has the form " + snapshot.form().name().toLowerCase(Locale.ROOT) + " and no stored bytes"));
    } else if (request.position() < 0 || request.position() > snapshot.sizeBytes() || request.length() < 0
        || request.length() > Limits.MAX_SNAPSHOT_CHUNK_BYTES) {
      responder.respond(replica.createFailure(ErrorCode.INVALID_ARGUMENT, "position=" + request.position()
          + " must be in [0, " + snapshot.sizeBytes() + "] and length=" + request.length() + " in [0, "
          + Limits.MAX_SNAPSHOT_CHUNK_BYTES + "] for " + subject));
    } else {
      sendRange(name, request.position(), request.length(), false, responder);
    }
  }

  public void readBlobChunk(SnapshotRequest.ReadBlobChunk request, Responder responder) {
    if (request.position() < 0) {
      responder.respond(
          replica.createFailure(ErrorCode.INVALID_ARGUMENT, "position=" + request.position() + " is negative"));
    } else {
      sendRange(request.name(), request.position(), Limits.MAX_SNAPSHOT_CHUNK_BYTES, true, responder);
    }
  }

  private void sendRange(String name, long position, int maxBytes, boolean isForPeer, Responder responder) {
    if (!replica.getBlobStore().containsBlob(name)) {
      responder.respond(replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE, Names.quote(name) + " is not here"));
    } else if (verifier.isMismatched(name) || (!isForPeer && verifier.isLoading(name))) {
      // A peer verifies the blob against its own state, which may be ahead of this replica's.
      responder.respond(replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE, name + " is being verified or replaced"));
    } else if (!isForPeer && pacer.isSaturated()) {
      responder.respond(replica.createFailure(ErrorCode.OVERLOADED, "too many snapshot transfers; retry later"));
    } else {
      Runnable transfer = () -> reconciler.readBlob(name, position, maxBytes, content -> {
        if (content.isPresent()) {
          responder.respond(Response.DONE, List.of(content.get().retain()));
        } else {
          responder.respond(replica.createFailure(ErrorCode.CORRUPT_DATA,
              name + " is damaged or removed at position " + position + "; read it from another replica"));
        }
      });
      if (isForPeer) {
        pacer.scheduleRepair(BlobNames.parsePageIndex(name).isPresent() ? 0 : maxBytes, transfer);
      } else {
        pacer.scheduleTransfer(maxBytes, transfer);
      }
    }
  }
}
