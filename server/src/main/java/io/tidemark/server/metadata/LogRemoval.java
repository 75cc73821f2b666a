package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.LogStatusQuery;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.ArchiveEndMark;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Decision;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.cluster.NodeDirectory;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The second step of a deletion, which follows the log's own entry. The node that was asked takes it, and the
 * controller does if that node has failed. Repeating it changes nothing.
 */
public record LogRemoval(NodeDirectory nodeDirectory, AsyncClient client, MetadataLog metadataLog) {
  private static final Codec<ArchiveEndMark> END_MARK_CODEC = Codec.of(ArchiveEndMark.class);
  /** Half the limit of a command. */
  private static final int MAX_END_MARK_BATCH_BYTES = 32 << 10;

  /**
   * Keeps the log's last decision in the metadata log, and then removes the log from the catalog. If it is a first
   * partition, the others commit their deletion before that, and one record removes all. Fails with LOG_IN_USE while
   * one of them has a consumer.
   */
  public CompletableFuture<Catalog> removeLog(LogMetadata log) {
    List<LogMetadata> partitions = metadataLog.getCatalog().listPartitions(log.getName()).stream()
        .filter(partition -> partition.getFirstPartitionId() == log.getFirstPartitionId()).toList();
    // A partition that a restore has discarded is not listed, and its end is as unknown as that of a lost one.
    long minEndOffset = partitions.size() < log.descriptor().partitionCount()
        ? log.descriptor().firstOffset() + Catalog.LOST_RECORD_COUNT
        : 0;
    return ConcurrentCalls.callEach(partitions.stream().skip(1).toList(), later -> markDeleted(log, later))
        .thenCompose(_ -> ConcurrentCalls.callEach(partitions, this::awaitArchiveClosed))
        .thenCompose(answers -> handOverEndMarks(answers.stream().flatMap(Optional::stream)
            .flatMap(answer -> answer instanceof ArchiveMessage.ArchiveClosed closed ? closed.endMarks().stream()
                : Stream.empty())
            .toList()))
        .thenCompose(_ -> copyLastDecision(log))
        .thenCompose(_ -> ConcurrentCalls.callEach(partitions, this::readEndOffset))
        .thenCompose(endOffsets -> new UnlistedPartitions(nodeDirectory, client, metadataLog.getCatalog())
            .listUnverifiedIds(log).thenApply(keptLogIds -> new CatalogRecord.LogDeleted(log.getLogId(),
                endOffsets.stream().reduce(minEndOffset, Math::max), keptLogIds)))
        .thenCompose(deletion -> metadataLog.appendRecord(deletion, LogAdministration.STEP_TIMEOUT));
  }

  /**
   * Returns the answer to {@code call}, or empty if that fails and every replica of the log is lost and empty. The
   * answer is {@link Response#DONE} if a concurrent deletion has removed the replicas since the catalog was read.
   */
  CompletableFuture<Optional<Response>> callUnlessLost(LogMetadata log,
      Function<Response.LogLocation, CompletableFuture<Response>> call) {
    Response.LogLocation location = log.toLocation(nodeDirectory::listDialedNodes, 0);
    return call.apply(location).thenApply(Optional::of).exceptionallyCompose(error -> {
      if (Failures.unwrapFailure(error).code() == ErrorCode.UNKNOWN_LOG) {
        return CompletableFuture.completedFuture(Optional.of(Response.DONE));
      }
      return LogStatusQuery.describeReplicas(client, location).thenCompose(replicas -> {
        long lostCount = replicas.stream().filter(LogStatusQuery::isLostAndEmpty).count();
        return lostCount == log.listHosts().size() && metadataLog.getCatalog().getFormatVersion() >= FormatVersion.V2
            ? CompletableFuture.completedFuture(Optional.empty())
            : CompletableFuture.failedFuture(error);
      });
    });
  }

  /** Fails with LOG_IN_USE if {@code later} has a registered consumer. A partition that is lost or removed has none. */
  CompletableFuture<Response> requireNoConsumer(LogMetadata first, LogMetadata later) {
    return queryUnlessLost(later, new Query.ListConsumers()).thenCompose(answer -> {
      Optional<ConsumerInfo> consumer = answer.orElse(Response.DONE) instanceof ConsumerResponse.ConsumerList list
          ? list.consumers().stream().filter(found -> found.state() == ConsumerInfo.State.REGISTERED).findFirst()
          : Optional.empty();
      if (consumer.isEmpty()) {
        return CompletableFuture.completedFuture(Response.DONE);
      }
      return isMarkedDeleted(first).thenApply(hasBegun -> {
        String prefix = hasBegun
            ? "the deletion of log '" + Partitions.getLogName(first.getName()) + "' has begun, and waits because "
            : "";
        throw TidemarkException.of(ErrorCode.LOG_IN_USE, prefix + "partition '" + later.getName()
            + "' has the registered consumer " + consumer.get().name() + "; unregister or evict it first");
      });
    });
  }

  /** Queries first, so that the controller's retries add no entries while a consumer delays the deletion. */
  private CompletableFuture<Optional<Response>> markDeleted(LogMetadata first, LogMetadata later) {
    return isMarkedDeleted(later).thenCompose(isMarked -> isMarked
        ? CompletableFuture.completedFuture(Optional.of(Response.DONE))
        : requireNoConsumer(first, later).thenCompose(_ -> callUnlessLost(later, location -> client
            .commitCommand(location, new PolicyCommand.MarkDeleted(), LogAdministration.STEP_TIMEOUT))));
  }

  /** Otherwise the last records would be deleted before their upload, and a restore would bring the log back. */
  private CompletableFuture<Optional<Response>> awaitArchiveClosed(LogMetadata log) {
    return metadataLog.getCatalog().getFormatVersion() < FormatVersion.V3
        ? CompletableFuture.completedFuture(Optional.empty())
        : queryUnlessLost(log, new Query.CheckArchiveClosed());
  }

  private CompletableFuture<Boolean> isMarkedDeleted(LogMetadata log) {
    return queryUnlessLost(log, new Query.GetUsage())
        .thenApply(answer -> answer.orElse(Response.DONE) instanceof RetentionResponse.Usage usage && usage.deleted());
  }

  private CompletableFuture<Optional<Response>> queryUnlessLost(LogMetadata log, Query query) {
    return callUnlessLost(log, location -> client.queryLog(location, query, LogAdministration.STEP_TIMEOUT));
  }

  /** The marks of thousands of partitions exceed one command. Adding a mark twice changes nothing. */
  private CompletableFuture<?> handOverEndMarks(List<ArchiveEndMark> endMarks) {
    int maxMarkBytes =
        endMarks.stream().mapToInt(mark -> END_MARK_CODEC.encode(mark).length).max().orElse(MAX_END_MARK_BATCH_BYTES);
    return ConcurrentCalls.callEach(
        endMarks.stream().gather(Gatherers.windowFixed(Math.max(1, MAX_END_MARK_BATCH_BYTES / maxMarkBytes))).toList(),
        batch -> client.commitCommand(metadataLog.getLocation(), new PolicyCommand.RecordLogDeletion("", "", "", batch),
            LogAdministration.STEP_TIMEOUT));
  }

  private CompletableFuture<Response> copyLastDecision(LogMetadata log) {
    if (metadataLog.getCatalog().getFormatVersion() < FormatVersion.V2) {
      return CompletableFuture.completedFuture(Response.DONE);
    }
    return queryUnlessLost(log, new Query.FindDecision(Long.MAX_VALUE))
        .thenCompose(answer -> answer.orElse(Response.DONE) instanceof RetentionResponse.DecisionList list
            ? recordDecision(Partitions.getLogName(log.getName()), list.decisions().stream().findFirst().orElseThrow(
                () -> new IllegalArgumentException("log '" + log.getName() + "' has not committed its deletion")))
            : CompletableFuture.completedFuture(Response.DONE));
  }

  /** No record follows the log's deletion entry. Completes with 0 if a concurrent removal has recorded the offset. */
  private CompletableFuture<Long> readEndOffset(LogMetadata log) {
    return queryUnlessLost(log, new Query.GetOffsets())
        .thenApply(
            answer -> answer.map(response -> response instanceof Response.Offsets offsets ? offsets.endOffset() : 0L)
                .orElse(log.descriptor().firstOffset() + Catalog.LOST_RECORD_COUNT));
  }

  private CompletableFuture<Response> recordDecision(String logName, Decision decision) {
    var command =
        new PolicyCommand.RecordLogDeletion(logName, decision.actor(), decision.reason() + " with the floor at "
            + decision.floorOffset() + ", by decision " + decision.decisionId() + " with hash " + decision.hash(),
            List.of());
    // Every node derives the same token, so the decision is recorded once.
    long token = HexFormat.fromHexDigitsToLong(decision.hash(), 0, 2 * Long.BYTES) | 1;
    return client.callLeader(metadataLog.getLocation(),
        new LogRequest.Control(LogDescriptor.METADATA_LOG_ID, token, client.getOptions().getActor(), command),
        LogAdministration.STEP_TIMEOUT);
  }
}
