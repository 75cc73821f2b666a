package io.tidemark.server.controller;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.catalog.CreateLogParser;
import io.tidemark.server.catalog.LogMetadata;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Places new logs, reserves their space and records them. Creations beyond a limit wait in a queue. */
public final class LogCreator {

  /**
   * Thousands of creations at once would delay the controller's probes and reports beyond their timeouts, and their
   * retries would do the same to every successor.
   */
  public static final int MAX_ACTIVE_COUNT = 64;

  private record Creation(long token, CompletableFuture<LogMetadata> result) {}

  private final ControllerContext context;
  private final NodeRegistry nodes;
  private final BudgetController budgets;
  private final Map<String, Creation> creationsByName = new HashMap<>();
  private final Queue<CompletableFuture<Void>> admissionQueue = new ArrayDeque<>();
  private int activeCount;
  /** Until it has an id, a log is in the layout under a negative number, so that the next choice counts it. */
  private long lastProvisionalId;

  LogCreator(ControllerContext context, NodeRegistry nodes, BudgetController budgets) {
    this.context = context;
    this.nodes = nodes;
    this.budgets = budgets;
  }

  CompletableFuture<LogMetadata> createLog(NodeRequest.CreateLog request) {
    LogSettings settings = CreateLogParser.parseSettings(request, context.catalog.getFormatVersion());
    context.config.archive().checkNewUri(settings.archiveUri());
    if (request.firstOffset().orElse(0L) > 0 && context.catalog.getFormatVersion() < FormatVersion.V3) {
      throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION, "log '" + request.name() + "' cannot start at offset "
          + request.firstOffset().orElseThrow() + " until every node is upgraded");
    }
    if (request.partitionCount() > 0 && context.catalog.getFormatVersion() < FormatVersion.V3) {
      throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION,
          "log '" + request.name() + "' cannot have partitions until every node is upgraded");
    }
    Creation running = creationsByName.get(request.name());
    if (running != null) {
      return running.token() == request.token()
          ? running.result()
          : running.result().handle((_, _) -> request).thenCompose(this::createLog);
    }
    if (context.catalog.findFirstPartition(request.name()).isPresent()) {
      // Any node may have recorded a deletion that this catalog has yet to see.
      return context.metadataLog.readCurrentCatalog(ControllerContext.CALL_TIMEOUT)
          .thenCompose(catalog -> catalog.findFirstPartition(request.name()).isPresent()
              ? CompletableFuture.completedFuture(getOwnLog(request))
              : createLog(request));
    }
    Creation creation = new Creation(request.token(), new CompletableFuture<>());
    creationsByName.put(request.name(), creation);
    LogPlacer placer = new LogPlacer(context, nodes, budgets, request, settings, () -> --lastProvisionalId);
    acquirePermit().thenCompose(_ -> placer.placeLog())
        .thenApply(_ -> getOwnLog(request)).whenComplete((log, error) -> {
          releasePermit();
          creationsByName.remove(request.name());
          placer.releaseReservations();
          if (error == null) {
            creation.result().complete(log);
          } else {
            creation.result().completeExceptionally(error);
          }
        });
    return creation.result();
  }

  private CompletableFuture<Void> acquirePermit() {
    if (activeCount < MAX_ACTIVE_COUNT) {
      activeCount++;
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> permit = new CompletableFuture<>();
    admissionQueue.add(permit);
    return permit;
  }

  /** The next creation starts in a task of its own, which bounds the stack if many fail at once. */
  private void releasePermit() {
    CompletableFuture<Void> next = admissionQueue.poll();
    if (next == null) {
      activeCount--;
    } else {
      context.eventLoop.execute(() -> next.complete(null));
    }
  }

  private LogMetadata getOwnLog(NodeRequest.CreateLog request) {
    LogMetadata log = context.catalog.findFirstPartition(request.name()).orElseThrow(
        () -> TidemarkException.of(ErrorCode.UNKNOWN_LOG, "log '" + request.name() + "' was deleted at once"));
    if (log.token() != request.token()) {
      throw TidemarkException.of(ErrorCode.LOG_EXISTS,
          "log '" + request.name() + "' already exists" + (request.partitionCount() == log.descriptor().partitionCount()
              ? "; use 'log update' to change its settings"
              : " with " + Math.max(1, log.descriptor().partitionCount()) + " partition(s), and that count cannot "
                  + "change; create a log with another name"));
    }
    return log;
  }
}
