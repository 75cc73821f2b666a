package io.tidemark.kafka;

import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.MalformedDataException;
import java.util.concurrent.CompletableFuture;

/** Answers the requests of one authenticated connection. Used on the connection's loop. */
interface Dispatcher {
  /** Reads the request's body, or throws {@link MalformedDataException}. The future may complete on any thread. */
  CompletableFuture<Reply> dispatchRequest(Request request);

  /** Returns whether the request that was just dispatched lets the next one start before it is answered. */
  boolean allowsPipelining(Request request);

  /** Reports that the client has sent the next request without waiting for the response to the last one. */
  default void recordOverlap() {}

  boolean isClosed();

  void close(String reason);
}
