package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.OpenRequestLimit;
import io.tidemark.server.runtime.RequiredFields;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.util.Optional;

/** Applies the checks that all requests of one client share, and passes each request to its handler. */
final class ClientConnection implements ConnectionListener {
  private final RequestTable requests;
  private final NodeDirectory nodeDirectory;
  private final OpenRequestLimit.Account openRequests;
  private final ClientState state;

  ClientConnection(RequestTable requests, ReplicaManager replicas, MetadataService metadata) {
    this.requests = requests;
    nodeDirectory = replicas.getNodeDirectory();
    openRequests = replicas.getResources().getOpenRequestLimit().openAccount();
    state = new ClientState(replicas, metadata);
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    if (connection.getQueuedBytes() > Limits.MAX_UNREAD_RESPONSE_BYTES) {
      connection.close();
      return;
    }
    // A log's loop answers all batches of a round before it starts the next. These responses have no payload.
    Responder sender = message instanceof LogRequest.Append || message instanceof LogRequest.ConditionalAppend
        ? (response, _) -> connection.sendDeferred(requestId, response)
        : (response, responsePayload) -> connection.send(requestId, response, responsePayload);
    Optional<Failure> refusal = RequiredFields.checkRequest(message, nodeDirectory.getClusterFormat());
    if (refusal.isPresent()) {
      sender.respond(refusal.get());
      return;
    }
    RequestTable.Registration registration = requests.getRegistration(message);
    Responder responder = registration.isCounted() ? openRequests.admitRequest(sender) : sender;
    if (responder == null) {
      sender.respond(Failure.of(ErrorCode.OVERLOADED, "the node has too many unanswered requests; retry later"));
      return;
    }
    registration.handler().accept(message, new RequestContext(state, connection, requestId, payload, responder));
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    state.close();
    openRequests.close();
  }
}
