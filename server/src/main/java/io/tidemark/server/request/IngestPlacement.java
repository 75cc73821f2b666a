package io.tidemark.server.request;

import io.tidemark.transport.EventLoop;
import java.time.Duration;

/**
 * Chooses the event loop of one producer's connection. On the log's own loop, a batch is read, validated, sequenced and
 * sent in one iteration, and its acknowledgement needs no wakeup either. The connection leaves that loop only while it
 * is busy. See journal/decisions/131-run-to-completion.md.
 */
final class IngestPlacement {
  /** Above this utilization, waiting for the log's loop takes longer than two wakeups. */
  static final double MAX_UTILIZATION = 0.5;
  static final long RETURN_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop logLoop;
  private final EventLoop ingestLoop;
  private long returnNanos;
  private long lastBatchNanos;
  private boolean onLogLoop;

  IngestPlacement(EventLoop logLoop, EventLoop ingestLoop) {
    this.logLoop = logLoop;
    this.ingestLoop = ingestLoop;
    returnNanos = logLoop.getNanoTime();
    lastBatchNanos = returnNanos - RETURN_DELAY_NANOS;
  }

  /** Returns the loop for the batches after this one. Decompression is never worth the time of the log's loop. */
  EventLoop chooseLoop(boolean isCompressed) {
    long now = logLoop.getNanoTime();
    boolean isBusy = now - returnNanos < 0
        // The connections of the other ingest loop return at the same time.
        ? logLoop.getUtilization() + ingestLoop.getUtilization() > MAX_UTILIZATION / 2
        : logLoop.getUtilization() > MAX_UTILIZATION;
    // The first batch may be one of a backlog that all producers bring to a new leader, whose loop was idle until now.
    boolean isFirstBatch = !onLogLoop && now - lastBatchNanos >= RETURN_DELAY_NANOS;
    if (isBusy || isCompressed || isFirstBatch) {
      returnNanos = now + RETURN_DELAY_NANOS;
    }
    lastBatchNanos = now;
    onLogLoop = now - returnNanos >= 0;
    return onLogLoop ? logLoop : ingestLoop;
  }
}
