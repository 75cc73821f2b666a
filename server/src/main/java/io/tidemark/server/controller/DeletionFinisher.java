package io.tidemark.server.controller;

import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.server.metadata.LogRemoval;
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
    if (deletedLogIds.add(logId)) {
      scheduleRemoval(logId);
    }
  }

  private void scheduleRemoval(long logId) {
    context.scheduleTask(DELAY_NANOS, () -> context.catalog.findById(logId).ifPresentOrElse(
        log -> removeIfDeleted(context.locateLog(log, 0)), () -> deletedLogIds.remove(logId)));
  }

  /** A report is only a hint. The log's own committed state is the proof. */
  private void removeIfDeleted(Response.LogLocation log) {
    context.onResponse(context.client.queryLog(log, new Query.GetUsage(), ControllerContext.CALL_TIMEOUT), response -> {
      if (!(response instanceof RetentionResponse.Usage usage)) {
        scheduleRemoval(log.logId());
      } else if (usage.deleted()) {
        new LogRemoval(context.client, context.metadataLog).removeLog(log)
            .whenComplete((_, _) -> scheduleRemoval(log.logId()));
      } else {
        deletedLogIds.remove(log.logId());
      }
    });
  }
}
