package io.tidemark.server.proxy;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import java.util.function.LongSupplier;

/**
 * Measures how far a proxy is behind a log, by asking a replica for the end offset once a second. A stream that is cut
 * off looks like an idle log otherwise. The question has no barrier, so an idle log keeps sleeping. Time is counted in
 * ticks, so that a pause of the proxy is not held against the replicas.
 */
final class LagMonitor {
  private static final long POLL_TICK_COUNT = ReadProxy.countTicks(1);
  /** 3 s outlast an election and a paused replica. */
  private static final long MAX_SILENT_TICK_COUNT = ReadProxy.countTicks(3);

  private final AsyncClient client;
  private final Response.LogLocation location;
  private final LongSupplier getReceivedOffset;
  private long knownEndOffset;
  /** The known end at the latest poll. */
  private long polledEndOffset;
  private long tickCount;
  /** The ticks since the proxy last received records, or was known to have all of them. */
  private long staleTickCount;
  /** The ticks since the last records or the last answer. */
  private int silentTickCount;
  private boolean isBehind;
  private boolean polling;

  LagMonitor(AsyncClient client, Response.LogLocation location, LongSupplier getReceivedOffset) {
    this.client = client;
    this.location = location;
    this.getReceivedOffset = getReceivedOffset;
  }

  long getLagRecords() {
    return getEndOffset() - getReceivedOffset.getAsLong();
  }

  long getEndOffset() {
    return Math.max(knownEndOffset, getReceivedOffset.getAsLong());
  }

  /** Returns whether the proxy lacks records that it has known of for a second. */
  boolean isBehind() {
    return isBehind && getLagRecords() > 0;
  }

  void recordEndOffset(long endOffset) {
    knownEndOffset = Math.max(knownEndOffset, endOffset);
  }

  long getStaleTickCount() {
    return staleTickCount;
  }

  /** Returns whether the proxy is cut off from the replicas. */
  boolean isPartitioned() {
    return silentTickCount > MAX_SILENT_TICK_COUNT;
  }

  void recordProgress() {
    silentTickCount = 0;
    staleTickCount = 0;
  }

  void onTick() {
    silentTickCount++;
    staleTickCount++;
    if (++tickCount % POLL_TICK_COUNT == 0) {
      isBehind = getReceivedOffset.getAsLong() < polledEndOffset;
      polledEndOffset = knownEndOffset;
      pollEndOffset();
    }
  }

  private void pollEndOffset() {
    if (polling) {
      return;
    }
    polling = true;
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
