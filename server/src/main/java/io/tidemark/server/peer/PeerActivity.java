package io.tidemark.server.peer;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** When each peer last delivered a frame, of any log and on any event loop. Thread-safe. */
public final class PeerActivity {
  /** Several event loops record frames, and each write would take the cache line from the others. */
  private static final long RESOLUTION_NANOS = Duration.ofMillis(5).toNanos();

  private final Map<Integer, AtomicLong> frameNanosByNodeId = new ConcurrentHashMap<>();

  public void recordFrame(int nodeId, long nowNanos) {
    AtomicLong frameNanos = frameNanosByNodeId.get(nodeId);
    if (frameNanos == null) {
      frameNanosByNodeId.put(nodeId, new AtomicLong(nowNanos));
    } else if (nowNanos - frameNanos.get() >= RESOLUTION_NANOS) {
      frameNanos.set(nowNanos);
    }
  }

  /** Returns the time since the peer's last frame, or {@link Long#MAX_VALUE} if it has sent none. */
  public long getSilenceNanos(int nodeId, long nowNanos) {
    AtomicLong frameNanos = frameNanosByNodeId.get(nodeId);
    return frameNanos == null ? Long.MAX_VALUE : Math.max(0, nowNanos - frameNanos.get());
  }
}
