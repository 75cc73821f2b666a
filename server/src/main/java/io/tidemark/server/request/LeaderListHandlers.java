package io.tidemark.server.request;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import java.util.Objects;
/** Names the leaders of many logs in one response, without visiting their event loops. */
record LeaderListHandlers(ReplicaManager replicas) {
  void registerHandlers(RequestTable.Builder table) {
    table.addNodeHandler(NodeRequest.ListLeaders.class,
        (request, responder) -> responder.respond(listLeaders(request)));
  }

  private Response listLeaders(NodeRequest.ListLeaders request) {
    return new StatusResponse.LeaderList(request.logIds().stream().distinct().map(replicas::findReplica)
        .filter(Objects::nonNull).map(LogReplica::getKnownLeader).filter(known -> known.leaderId() != 0).toList());
  }
}
