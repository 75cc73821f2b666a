package io.tidemark.server.request;

import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.NodeSummaries;
import io.tidemark.server.controller.ControllerHost;
import io.tidemark.server.metadata.LogAdministration;
import io.tidemark.server.metadata.MetadataLog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Passes clients' requests about nodes and moves to the controller, and other nodes' calls to the local one. */
record ControllerHandlers(ResponseExecutor executor, MetadataLog metadataLog, ControllerHost controllerHost) {
  private static final Duration LIST_NODES_TIMEOUT = Duration.ofSeconds(2);

  void registerHandlers(RequestTable.Builder table) {
    table.addNodeHandler(NodeRequest.ListNodes.class, executor.wrapHandler(this::listNodes));
    table.addNodeHandler(NodeRequest.SetNodeState.class, executor.wrapHandler(this::callController));
    table.addNodeHandler(NodeRequest.ListMoves.class, executor.wrapHandler(this::callController));
    table.addNodeHandler(NodeRequest.ChangeReplicas.class, executor.wrapHandler(this::callController));
    table.addHandler(LogRequest.CallController.class, this::handleCall);
  }

  private CompletableFuture<Response> listNodes(NodeRequest.ListNodes request) {
    return metadataLog.callController(request, LIST_NODES_TIMEOUT)
        .exceptionallyCompose(error -> metadataLog.getCatalog().getNodes().isEmpty()
            ? CompletableFuture.failedFuture(error)
            : CompletableFuture.completedFuture(
                new Response.NodeList(0, NodeSummaries.summarizeCatalog(metadataLog.getCatalog()))));
  }

  private CompletableFuture<Response> callController(ControllerRequest request) {
    return metadataLog.callController(request, LogAdministration.STEP_TIMEOUT);
  }

  private void handleCall(LogRequest.CallController call, RequestContext context) {
    executor.respondWith(() -> controllerHost.handleRequest(call.request()), context.responder());
  }
}
