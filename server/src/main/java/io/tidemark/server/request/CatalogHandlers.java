package io.tidemark.server.request;

import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.metadata.LogAdministration;
import io.tidemark.server.metadata.LogLookup;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Resolves, lists, creates and deletes logs, on the metadata log's event loop. */
record CatalogHandlers(ResponseExecutor executor, LogLookup logLookup, LogAdministration administration) {
  void registerHandlers(RequestTable.Builder table) {
    table.addNodeHandler(NodeRequest.ResolveLog.class, executor.wrapHandler(this::resolveLog));
    table.addNodeHandler(NodeRequest.ListLogs.class, executor.wrapHandler(logLookup::listLogs));
    table.addNodeHandler(NodeRequest.CreateLog.class,
        executor.wrapHandler(request -> administration.createLog(request).thenApply(logLookup::locateLog)));
    table.addNodeHandler(NodeRequest.ReserveOffsets.class,
        executor.wrapHandler(request -> administration.reserveOffsets(request).thenApply(catalog -> {
          long firstOffset = catalog.chooseFirstOffset(request.name(), Optional.empty());
          return new Response.Offsets(firstOffset, firstOffset);
        })));
    table.addNodeHandler(NodeRequest.DeleteLog.class,
        executor.wrapHandler(request -> administration.deleteLog(request).thenApply(_ -> Response.DONE)));
  }

  private CompletableFuture<Response> resolveLog(NodeRequest.ResolveLog request) {
    return logLookup.resolveLog(Partitions.requireValidName("log name", request.name()),
        request.requiresConfirmation());
  }
}
