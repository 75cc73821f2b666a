package io.tidemark.server.request;

import io.tidemark.protocol.message.Response;
import io.tidemark.server.metadata.CatalogFailures;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs asynchronous handlers on {@code eventLoop}, and answers with their results or failures. */
record ResponseExecutor(EventLoop eventLoop) {
  /** May be called from any thread. */
  void respondWith(Supplier<CompletableFuture<Response>> handler, Responder responder) {
    CompletableFuture.supplyAsync(handler, eventLoop).thenCompose(response -> response)
        .whenComplete(
            (response, error) -> responder.respond(error == null ? response : CatalogFailures.convertToFailure(error)));
  }

  /** Returns {@code handler} in the form that {@link RequestTable.Builder#addNodeHandler} takes. */
  <R> BiConsumer<R, Responder> wrapHandler(Function<R, CompletableFuture<Response>> handler) {
    return (request, responder) -> respondWith(() -> handler.apply(request), responder);
  }
}
