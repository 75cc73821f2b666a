package io.tidemark.server.runtime;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.util.Optional;

/** Implemented by an in-process connection whose client cannot always be sent to another node. */
@FunctionalInterface
public interface ForwardingPolicy {
  /** Returns the log of {@code request} if this node may forward the request, and otherwise nothing. */
  Optional<Response.LogLocation> findForwardedLog(LogRequest request);
}
