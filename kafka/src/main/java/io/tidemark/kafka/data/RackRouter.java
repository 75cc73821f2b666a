package io.tidemark.kafka.data;

import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds replicas in a consumer's rack. A candidate is probed first, in the background, because a client that is sent
 * to a dead replica returns and would be sent there again. Used on the connection's loop.
 */
final class RackRouter {
  static final int NO_REPLICA = -1;
  /** A client that returns from its preferred replica is served here for this long. */
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final Cluster cluster;
  private final NativeChannel channel;
  private final Runnable onReplicaFound;
  private final Map<Long, Long> probeNanosByLogId = new HashMap<>();
  private final Map<Long, Integer> replicaIdsByLogId = new HashMap<>();

  RackRouter(Cluster cluster, NativeChannel channel, Runnable onReplicaFound) {
    this.cluster = cluster;
    this.channel = channel;
    this.onReplicaFound = onReplicaFound;
  }

  void searchReplica(Response.LogLocation location, String rack) {
    if (rack.isEmpty() || rack.equals(cluster.getConfig().getOwnNode().rack())) {
      return;
    }
    long now = channel.getEventLoop().getNanoTime();
    Long probeNanos = probeNanosByLogId.get(location.logId());
    if (probeNanos != null && now - probeNanos < PROBE_INTERVAL_NANOS) {
      return;
    }
    probeNanosByLogId.put(location.logId(), now);
    List<NodeInfo> candidates = location.replicas().stream()
        .filter(node -> node.rack().equals(rack) && cluster.getBrokers().findBroker(node.nodeId()).isPresent())
        .toList();
    Futures.mapAll(candidates, candidate -> cluster.probeReplicas(location, List.of(candidate)))
        .thenAcceptAsync(results -> {
          List<ReplicaStatus> healthy = results.stream().flatMap(Optional::stream).toList();
          if (!healthy.isEmpty()) {
            int index = ThreadLocalRandom.current().nextInt(healthy.size());
            replicaIdsByLogId.put(location.logId(), healthy.get(index).nodeId());
            onReplicaFound.run();
          }
        }, channel);
  }

  boolean hasReplica(long logId) {
    return replicaIdsByLogId.containsKey(logId);
  }

  /** Returns the node to which the client should move, once, or {@link #NO_REPLICA}. */
  int takeReplica(long logId) {
    return Objects.requireNonNullElse(replicaIdsByLogId.remove(logId), NO_REPLICA);
  }
}
