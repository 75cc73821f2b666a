package io.tidemark.server.runtime;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Response;
import java.util.List;

/** Answers one request. May be called from any thread, once. */
@FunctionalInterface
public interface Responder {
  /** Sends the response, and takes over one reference to each payload buffer. */
  void respond(Response response, List<ByteBuf> payload);

  default void respond(Response response) {
    respond(response, List.of());
  }
}
