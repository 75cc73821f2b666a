package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.CreateLogParser;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.MetadataLogDefinition;
import io.tidemark.server.cluster.NodeDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The steps of creating and deleting a log that need no controller, so that the node that was asked takes them. */
public final class LogAdministration {
  public static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);

  private final NodeDirectory nodeDirectory;
  private final AsyncClient client;
  private final MetadataLog metadataLog;
  private final LogRemoval removal;

  public LogAdministration(NodeDirectory nodeDirectory, AsyncClient client, MetadataLog metadataLog) {
    this.nodeDirectory = nodeDirectory;
    this.client = client;
    this.metadataLog = metadataLog;
    removal = new LogRemoval(nodeDirectory, client, metadataLog);
  }

  /** Completes once the log, or each of its partitions, has a leader. */
  public CompletableFuture<LogMetadata> createLog(NodeRequest.CreateLog request) {
    CreateLogParser.parseSettings(request, FormatVersion.CURRENT);
    return metadataLog.callController(request, STEP_TIMEOUT).thenCompose(response -> {
      long logId = ((Response.LogLocation) response).logId();
      return MetadataLog.afterFirstStep(metadataLog.awaitOffset(LogDescriptor.getCreationVersion(logId), STEP_TIMEOUT))
          .thenApply(catalog -> catalog.findById(logId).orElseThrow(
              () -> TidemarkException.of(ErrorCode.UNKNOWN_LOG, "log '" + request.name() + "' was deleted at once")));
    }).thenCompose(log -> ConcurrentCalls.callEach(metadataLog.getCatalog().listPartitions(log.getName()),
        partition -> client.queryLog(locateLog(partition), new Query.GetOffsets(), STEP_TIMEOUT)).exceptionally(_ -> {
          throw TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN,
              "log '" + request.name() + "' is recorded but has no leader yet; see 'log status'");
        }).thenApply(_ -> log));
  }

  /** Records the end of a deleted log that this cluster knows only from an archive. */
  public CompletableFuture<Catalog> reserveOffsets(NodeRequest.ReserveOffsets request) {
    var record = new CatalogRecord.OffsetsReserved(Names.requireValidLogName("log name", request.name()),
        CreateLogParser.requireValidFirstOffset(request.endOffset()));
    return metadataLog.readCurrentCatalog(STEP_TIMEOUT).thenCompose(catalog -> {
      if (catalog.getFormatVersion() < FormatVersion.V4) {
        throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION,
            "the offsets of log '" + request.name() + "' cannot be reserved until every node is upgraded");
      }
      return metadataLog.appendRecord(record, STEP_TIMEOUT);
    });
  }

  /**
   * The log itself decides, in its own order, whether a consumer is registered; only then is it removed. Of a
   * partitioned log the first partition decides, where a consumer is registered first and unregistered last.
   */
  public CompletableFuture<Catalog> deleteLog(NodeRequest.DeleteLog request) {
    if (request.logId() == LogDescriptor.METADATA_LOG_ID) {
      throw new IllegalArgumentException("log '" + MetadataLogDefinition.NAME + "' cannot be deleted");
    }
    return metadataLog.readCurrentCatalog(STEP_TIMEOUT).thenCompose(catalog -> {
      Optional<LogMetadata> log = catalog.findById(request.logId());
      if (log.isEmpty()) {
        return CompletableFuture.completedFuture(catalog);
      }
      List<LogMetadata> partitions = catalog.listPartitions(log.get().getName());
      if (partitions.getFirst().getLogId() != request.logId()) {
        throw new IllegalArgumentException("partition '" + log.get().getName() + "' is deleted only with its log");
      }
      return new UnlistedPartitions(nodeDirectory, client, catalog).requireDiscarded(log.get())
          .thenCompose(_ -> ConcurrentCalls.callEach(partitions.subList(1, partitions.size()),
              later -> removal.requireNoConsumer(log.get(), later)))
          .thenCompose(_ -> markAndRemove(log.get(), request));
    });
  }

  /** A log whose every replica is lost and empty has no state to decide with, so it is only unlisted. */
  private CompletableFuture<Catalog> markAndRemove(LogMetadata log, NodeRequest.DeleteLog request) {
    var markDeleted = new LogRequest.Control(request.logId(), request.token(), request.actor(),
        new PolicyCommand.MarkDeleted(), request.firstIndex());
    return removal.callUnlessLost(log, location -> client.callLeader(location, markDeleted, STEP_TIMEOUT))
        .thenCompose(answer -> answer.isPresent() || log.descriptor().partitionCount() > 0
            ? MetadataLog.afterFirstStep(removal.removeLog(log))
            : metadataLog.appendRecord(new CatalogRecord.LogUnlisted(log.getLogId()), STEP_TIMEOUT));
  }

  private Response.LogLocation locateLog(LogMetadata log) {
    return log.toLocation(nodeDirectory::listDialedNodes, 0);
  }
}
