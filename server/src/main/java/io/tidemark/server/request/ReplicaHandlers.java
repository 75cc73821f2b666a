package io.tidemark.server.request;

import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.server.service.ReplicaService;

/** Passes commands, queries and the requests about a replica itself to the replica's event loop. */
final class ReplicaHandlers {
  private ReplicaHandlers() {}

  static void registerHandlers(RequestTable.Builder table) {
    table.addHandler(LogRequest.Control.class, ReplicaHandlers::submitToReplica);
    table.addHandler(LogRequest.RenewShards.class, ReplicaHandlers::submitToReplica);
    table.addHandler(LogRequest.Inspect.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ReplicaRequest.DescribeReplica.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ReplicaRequest.TrustDisk.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ReplicaRequest.ReportUnreachableLeader.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ReplicaRequest.TransferLeadership.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ReplicaRequest.FetchEntries.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ReplicaRequest.FetchRaftSnapshot.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ReplicaRequest.ChangeMembership.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ArchiveMessage.UploadEntries.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ArchiveMessage.DescribeHost.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ArchiveMessage.UploadBlob.class, ReplicaHandlers::submitToReplica);
    table.addHandler(ArchiveMessage.ReadStoreMarkers.class, ReplicaHandlers::submitToReplica);
  }

  /** The handler for any request that a {@link ReplicaService} answers. */
  static void submitToReplica(LogRequest request, RequestContext context) {
    context.client().getRouter().routeRequest(request, context,
        replica -> replica.submitRequest(request, context.payload().retain(), context.responder()));
  }
}
