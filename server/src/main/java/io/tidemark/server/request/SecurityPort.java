package io.tidemark.server.request;

import io.netty.buffer.Unpooled;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.MetadataLogDefinition;
import io.tidemark.server.metadata.CatalogFailures;
import io.tidemark.server.metadata.LogAdministration;
import io.tidemark.server.metadata.MetadataLog;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.security.AccessRecord;
import io.tidemark.server.security.MetadataPort;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Gives the security layer its access to the metadata log. */
record SecurityPort(MetadataService service, MetadataLog metadataLog, ReplicaManager replicas,
    RequestTable requests) implements MetadataPort {

  @Override
  public CompletableFuture<?> readCommittedRecords(Duration timeout) {
    return callOnEventLoop(() -> metadataLog.readCurrentRights(timeout));
  }

  @Override
  public CompletableFuture<?> appendAccessRecord(AccessRecord record) {
    return callOnEventLoop(
        () -> metadataLog.appendRecord(new CatalogRecord.AccessChanged(record), LogAdministration.STEP_TIMEOUT));
  }

  @Override
  public CompletableFuture<Optional<String>> findLogName(long logId) {
    Catalog catalog = metadataLog.getCatalog();
    return callOnEventLoop(() -> (catalog.isCreationApplied(logId)
        ? CompletableFuture.completedFuture(catalog)
        : metadataLog.readCurrentCatalog(BARRIER_TIMEOUT))
        .thenApply(_ -> logId == LogDescriptor.METADATA_LOG_ID
            ? Optional.of(MetadataLogDefinition.NAME)
            : catalog.findById(logId).map(LogMetadata::getName)));
  }

  @Override
  public Optional<String> findReplicaName(long logId) {
    return replicas.findLogName(logId);
  }

  @Override
  public CompletableFuture<Response> queryReplica(long logId, Query query) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    Responder responder = (response, _) -> result.complete(response);
    LogReplica replica = replicas.findReplica(logId);
    if (replica == null) {
      explainMissingReplica(logId, responder);
    } else {
      replica.submitRequest(new LogRequest.Inspect(logId, query), Unpooled.EMPTY_BUFFER, responder);
    }
    return result;
  }

  @Override
  public void submitRequest(NodeRequest request, Responder responder) {
    requests.submitNodeRequest(request, responder);
  }

  @Override
  public void explainMissingReplica(long logId, Responder responder) {
    service.explainMissingReplica(logId, responder);
  }

  @Override
  public int getClusterFormat() {
    return replicas.getNodeDirectory().getClusterFormat();
  }

  @Override
  public String getClusterUuid() {
    return replicas.getNodeDirectory().getIdentity().getUuid();
  }

  @Override
  public Failure describeError(Throwable error) {
    return CatalogFailures.convertToFailure(error);
  }

  private <T> CompletableFuture<T> callOnEventLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(call, replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).eventLoop())
        .thenCompose(result -> result);
  }
}
