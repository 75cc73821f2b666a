package io.tidemark.server.request;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import java.util.List;

/** Answers with the history of a replica, also while it is stopped or has no majority. */
record HistoryHandlers(ReplicaManager replicas) {
  void registerHandlers(RequestTable.Builder table) {
    table.addNodeHandler(NodeRequest.GetHistory.class, (request, responder) -> {
      LogReplica replica = replicas.findReplica(request.logId());
      if (replica == null) {
        responder.respond(new StatusResponse.History(List.of()));
      } else {
        replica.getEventLoop()
            .execute(() -> responder.respond(new StatusResponse.History(replica.listHistory(request.fromMillis()))));
      }
    });
  }
}
