package io.tidemark.core.log;

import io.tidemark.protocol.model.LogSettings;
import java.util.List;

/**
 * The fixed facts of a log, and its settings and budget at creation.
 *
 * @param voters the node ids of the voting replicas
 */
public record LogDescriptor(long logId, String name, List<Integer> voters, LogSettings initialSettings,
    long initialBudgetBytes) {
  /** The id of the log that records the other logs. */
  public static final long METADATA_LOG_ID = 0;
}
