package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.Connection;

/**
 * One request of a client, on its connection's event loop.
 *
 * @param payload valid only during the handler's call unless it is retained
 */
record RequestContext(ClientState client, Connection connection, long requestId, ByteBuf payload,
    Responder responder) {}
