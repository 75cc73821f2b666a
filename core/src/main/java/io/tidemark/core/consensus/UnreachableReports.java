package io.tidemark.core.consensus;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
/**
 * The followers' reports of clients that cannot reach one term's leader. A new record discards them, so that one badly
 * connected client cannot disturb the others.
 */
final class UnreachableReports {
  /** A client that keeps trying causes another report within this time. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

  private final Map<Integer, Long> reportNanosByNodeId = new TreeMap<>();
  private long firstReportNanos;
  private long firstEndOffset;

  /** Records a report at a log end of {@code endOffset}, and returns the duration of the series that it continues. */
  long recordReport(int nodeId, long endOffset, long nowNanos) {
    reportNanosByNodeId.values().removeIf(nanos -> endOffset != firstEndOffset || nowNanos - nanos > EXPIRY_NANOS);
    if (reportNanosByNodeId.isEmpty()) {
      firstReportNanos = nowNanos;
      firstEndOffset = endOffset;
    }
    reportNanosByNodeId.put(nodeId, nowNanos);
    return nowNanos - firstReportNanos;
  }

  boolean hasReportOf(int nodeId) {
    return reportNanosByNodeId.containsKey(nodeId);
  }
}
