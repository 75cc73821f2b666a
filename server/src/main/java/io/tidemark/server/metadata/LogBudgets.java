package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import java.util.List;

/** Divides the nodes' disks between logs. */
final class LogBudgets {
  private static final long MIN_BUDGET_BYTES = 1 << 20;

  private LogBudgets() {}

  /** Returns {@code max-bytes} if it is set, and otherwise half of the space that no other log has reserved. */
  static long chooseInitialBudget(LogSettings settings, List<Response.ClusterDescription> nodes, Catalog catalog) {
    long freeBytes = nodes.stream().mapToLong(node -> node.capacityBytes() - catalog.getItems().stream()
        .map(Catalog.Item::descriptor).filter(log -> log.voters().contains(node.nodeId()))
        .mapToLong(LogDescriptor::initialBudgetBytes).sum()).min().orElseThrow();
    long budgetBytes = settings.maxBytes() > 0 ? settings.maxBytes() : Math.max(MIN_BUDGET_BYTES, freeBytes / 2);
    if (budgetBytes > freeBytes) {
      throw TidemarkException.of(ErrorCode.DISK_FULL, "the log needs " + Units.formatSize(budgetBytes) + ", but only "
          + Units.formatSize(Math.max(0, freeBytes)) + " of a node's disk is unreserved; lower max-bytes");
    }
    return budgetBytes;
  }
}
