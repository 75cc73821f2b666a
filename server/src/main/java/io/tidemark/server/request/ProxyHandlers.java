package io.tidemark.server.request;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.server.cluster.ProxyRegistry;

/** Answers the requests of read proxies. */
record ProxyHandlers(ProxyRegistry proxies) {
  void registerHandlers(RequestTable.Builder table) {
    table.addHandler(ProxyRequest.AnnounceProxy.class, (request, context) -> context.responder()
        .respond(proxies.registerProxy(request, context.connection().getPeerHost())));
    table.addHandler(ProxyRequest.SubscribePeer.class, (_, context) -> context.responder()
        .respond(Failure.of(ErrorCode.INVALID_ARGUMENT, "SubscribePeer is for a read proxy, and this is a node")));
    table.addHandler(ReplicaRequest.GetReadState.class, ReplicaHandlers::submitToReplica);
  }
}
