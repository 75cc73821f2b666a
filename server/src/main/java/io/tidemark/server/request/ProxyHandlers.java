package io.tidemark.server.request;

import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.server.cluster.ProxyRegistry;

/** Answers the requests of read proxies. */
record ProxyHandlers(ProxyRegistry proxies) {
  void registerHandlers(RequestTable.Builder table) {
    table.addHandler(ProxyRequest.AnnounceProxy.class, (request, context) -> context.responder()
        .respond(proxies.registerProxy(request, context.connection().getPeerHost())));
    table.addHandler(ReplicaRequest.GetReadState.class, ReplicaHandlers::submitToReplica);
  }
}
