package io.tidemark.server.peer;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** Pings other nodes on demand, at most twice a second each, for all logs of one event loop. Used on that loop. */
public final class PeerLatencies {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long SAMPLE_LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  private record Sample(long roundTripNanos, long receivedNanos) {}

  private final AsyncClient client;
  private final Map<Integer, Long> pingNanosByNodeId = new HashMap<>();
  private final Map<Integer, Sample> samplesByNodeId = new HashMap<>();

  public PeerLatencies(AsyncClient client) {
    this.client = client;
  }

  /** Returns the round trip of a recent ping, if one was answered, and sends the next if it is due. */
  public OptionalLong sampleRoundTripNanos(NodeInfo node) {
    long nowNanos = client.getEventLoop().getNanoTime();
    Long lastPingNanos = pingNanosByNodeId.get(node.nodeId());
    if (lastPingNanos == null || nowNanos - lastPingNanos >= MIN_INTERVAL_NANOS) {
      pingNanosByNodeId.put(node.nodeId(), nowNanos);
      client.callNode(node, new NodeRequest.Ping(), PING_TIMEOUT).thenAccept(response -> {
        if (response instanceof Response.Done) {
          long receivedNanos = client.getEventLoop().getNanoTime();
          samplesByNodeId.put(node.nodeId(), new Sample(receivedNanos - nowNanos, receivedNanos));
        }
      });
    }
    Sample sample = samplesByNodeId.get(node.nodeId());
    return sample != null && nowNanos - sample.receivedNanos() < SAMPLE_LIFETIME_NANOS
        ? OptionalLong.of(sample.roundTripNanos())
        : OptionalLong.empty();
  }
}
