package io.tidemark.server.controller;

import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.server.catalog.LogMetadata;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Removes the logs from the catalog that have committed their deletion, in case the node that was asked has failed. */
final class DeletionFinisher {
  private static final long DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final ControllerContext context;
  private final Set<Long> deletedLogIds = new HashSet<>();

  DeletionFinisher(ControllerContext context) {
    this.context = context;
  }

  void onLogDeleted(long logId) {
    // The removal of the first partition covers the others.
    boolean isLaterPartition =
        context.catalog.findById(logId).flatMap(log -> context.catalog.findFirstPartition(log.getName()))
            .filter(first -> first.getLogId() != logId).isPresent();
    if (!isLaterPartition && deletedLogIds.add(logId)) {
      scheduleRemoval(logId);
    }
  }

  private void scheduleRemoval(long logId) {
    context.scheduleTask(DELAY_NANOS, () -> context.catalog.findById(logId).ifPresentOrElse(
        this::removeIfDeleted, () -> deletedLogIds.remove(logId)));
  }

  /** A report is only a hint. The log's own committed state is the proof. */
  private void removeIfDeleted(LogMetadata entry) {
    Response.LogLocation log = context.locateLog(entry, 0);
    context.onResponse(context.client.queryLog(log, new Query.GetUsage(), ControllerContext.CALL_TIMEOUT), response -> {
      if (!(response instanceof RetentionResponse.Usage usage)) {
        scheduleRemoval(log.logId());
      } else if (usage.deleted()) {
        context.metadataLog.removeLog(entry)
            .whenComplete((_, _) -> scheduleRemoval(log.logId()));
      } else {
        deletedLogIds.remove(log.logId());
      }
    });
  }
}
