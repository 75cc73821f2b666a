package io.tidemark.server.proxy;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures how far a proxy is behind a log, by asking a replica for the end offset once a second, or on each tick
 * while it is behind. A stream that is cut
 * off looks like an idle log otherwise. The question has no barrier, so an idle log keeps sleeping.
 */
final class LagMonitor {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** 3 s outlast an election and a paused replica. Ticks are counted, so that a pause of the proxy is not. */
  private static final long MAX_SILENT_TICK_COUNT = TimeUnit.SECONDS.toNanos(3) / ReadProxy.TICK_INTERVAL_NANOS;

  private final AsyncClient client;
  private final Response.LogLocation location;
  private final LongSupplier getReceivedOffset;
  private long knownEndOffset;
  /** When the proxy last received records, or was known to have all of them. */
  private long lastProgressNanos;
  private long lastPollNanos;
  /** The ticks since the last records or the last answer. */
  private int silentTickCount;
  private boolean polling;

  LagMonitor(AsyncClient client, Response.LogLocation location, LongSupplier getReceivedOffset) {
    this.client = client;
    this.location = location;
    this.getReceivedOffset = getReceivedOffset;
    lastProgressNanos = client.getEventLoop().getNanoTime();
    lastPollNanos = lastProgressNanos;
  }

  long getLagRecords() {
    return Math.max(0, knownEndOffset - getReceivedOffset.getAsLong());
  }

  long getEndOffset() {
    return Math.max(knownEndOffset, getReceivedOffset.getAsLong());
  }

  void recordEndOffset(long endOffset) {
    knownEndOffset = Math.max(knownEndOffset, endOffset);
  }

  long measureStalenessNanos(long nowNanos) {
    return nowNanos - lastProgressNanos;
  }

  /** Counts a tick, and returns whether the proxy is cut off from the replicas. */
  boolean detectPartition() {
    return ++silentTickCount > MAX_SILENT_TICK_COUNT;
  }

  void recordProgress() {
    silentTickCount = 0;
    lastProgressNanos = client.getEventLoop().getNanoTime();
  }

  void pollIfDue(long nowNanos) {
    if (polling || getLagRecords() == 0 && nowNanos - lastPollNanos < POLL_INTERVAL_NANOS) {
      return;
    }
    polling = true;
    lastPollNanos = nowNanos;
    client.callReplicas(location, new ReplicaRequest.GetReadState(location.logId(), true, LogRequest.FROM_END, ""),
        ReadStateTracker.BARRIER_TIMEOUT).whenComplete((response, _) -> {
          polling = false;
          if (response instanceof Response.Offsets offsets) {
            silentTickCount = 0;
            recordEndOffset(offsets.endOffset());
            if (getLagRecords() == 0) {
              recordProgress();
            }
          }
        });
  }
}
