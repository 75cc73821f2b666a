package io.tidemark.server.request;

import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.Connection;
import io.tidemark.transport.MemoryQuota;
import java.util.List;

/** Passes the uploads, downloads and copies of snapshots to the replica. */
record SnapshotHandlers(NodeResources resources) {
  void registerHandlers(RequestTable.Builder table) {
    table.addHandler(SnapshotRequest.WriteSnapshotChunk.class, ReplicaHandlers::submitToReplica);
    table.addHandler(SnapshotRequest.FinishSnapshot.class, ReplicaHandlers::submitToReplica);
    table.addHandler(SnapshotRequest.CopySnapshotChunk.class, ReplicaHandlers::submitToReplica);
    table.addHandler(SnapshotRequest.FlushSnapshotCopy.class, ReplicaHandlers::submitToReplica);
    table.addHandler(SnapshotRequest.ReadBlobChunk.class, ReplicaHandlers::submitToReplica);
    table.addHandler(SnapshotRequest.ReadSnapshotChunk.class, this::routeChunkRead);
  }

  private void routeChunkRead(SnapshotRequest.ReadSnapshotChunk request, RequestContext context) {
    context.client().getRouter().routeRequest(request, context,
        replica -> submitChunkRead(replica, context.connection(), request, context.responder()));
  }

  /** A download has a timeout per chunk and other replicas to ask, so it is refused where a subscription would wait. */
  private void submitChunkRead(LogReplica replica, Connection connection, SnapshotRequest.ReadSnapshotChunk request,
      Responder responder) {
    MemoryQuota.Reservation reservation = resources.getReadQuota(request.logId())
        .tryOverdraw(Math.clamp(request.length(), 0, Limits.MAX_SNAPSHOT_CHUNK_BYTES));
    if (reservation == null) {
      responder.respond(Failure.of(ErrorCode.OVERLOADED, "the node has no memory for more downloads; retry later"));
      return;
    }
    replica.submitRequest(request, Unpooled.EMPTY_BUFFER, (response, payload) -> {
      if (payload.size() == 1) {
        reservation.watchProgress(connection::getSendProgress, connection::close);
        responder.respond(response, List.of(reservation.attachTo(payload.getFirst(), () -> {})));
      } else {
        reservation.close();
        responder.respond(response, payload);
      }
    });
  }
}
