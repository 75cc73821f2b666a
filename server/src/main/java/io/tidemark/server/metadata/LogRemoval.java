package io.tidemark.server.metadata;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;

/**
 * The second step of a deletion, which follows the log's own entry. The node that was asked takes it, and the
 * controller does if that node has failed. Repeating it changes nothing.
 */
public record LogRemoval(AsyncClient client, MetadataLog metadataLog) {
  /** Keeps the log's last decision in the metadata log, and then removes the log from the catalog. */
  public CompletableFuture<Catalog> removeLog(Response.LogLocation log) {
    CompletableFuture<Response> recorded = metadataLog.getCatalog().getFormatVersion() < FormatVersion.V2
        ? CompletableFuture.completedFuture(Response.DONE)
        : ignoreRemovedLog(client.queryLog(log, new Query.FindDecision(Long.MAX_VALUE), LogAdministration.STEP_TIMEOUT))
            .thenCompose(response -> response instanceof RetentionResponse.DecisionList list
                ? recordDecision(log, list.decisions().stream().findFirst().orElseThrow(
                    () -> new IllegalArgumentException("log '" + log.name() + "' has not committed its deletion")))
                : CompletableFuture.completedFuture(response));
    return recorded.thenCompose(_ -> readEndOffset(log)).thenCompose(endOffset -> metadataLog
        .appendRecord(new CatalogRecord.LogDeleted(log.logId(), endOffset), LogAdministration.STEP_TIMEOUT));
  }

  /** No record follows the log's deletion entry. Completes with 0 if a concurrent removal has recorded the offset. */
  private CompletableFuture<Long> readEndOffset(Response.LogLocation log) {
    return ignoreRemovedLog(client.queryLog(log, new Query.GetOffsets(), LogAdministration.STEP_TIMEOUT))
        .thenApply(response -> response instanceof Response.Offsets offsets ? offsets.endOffset() : 0L);
  }

  /** A concurrent deletion may have removed the replicas since the catalog was read. */
  static CompletableFuture<Response> ignoreRemovedLog(CompletableFuture<Response> call) {
    return call.exceptionallyCompose(error -> Failures.unwrapFailure(error).code() == ErrorCode.UNKNOWN_LOG
        ? CompletableFuture.completedFuture(Response.DONE)
        : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<Response> recordDecision(Response.LogLocation log, Decision decision) {
    var command =
        new PolicyCommand.RecordLogDeletion(log.name(), decision.actor(), decision.reason() + " with the floor at "
            + decision.floorOffset() + ", by decision " + decision.decisionId() + " with hash " + decision.hash());
    // Every node derives the same token, so the decision is recorded once.
    long token = HexFormat.fromHexDigitsToLong(decision.hash(), 0, 2 * Long.BYTES) | 1;
    return client.callLeader(metadataLog.getLocation(),
        new LogRequest.Control(LogDescriptor.METADATA_LOG_ID, token, client.getOptions().getActor(), command),
        LogAdministration.STEP_TIMEOUT);
  }
}
