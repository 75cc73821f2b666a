package io.tidemark.kafka.data;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.kafka.access.ProxyBrokers;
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
 * Finds a read proxy or a replica near a consumer. A replica is probed first, in the background, because a client that
 * is sent to a dead replica returns and would be sent there again. Used on the connection's loop.
 */
final class RackRouter {
  static final int NO_REPLICA = -1;
  /** A client that returns from its preferred replica is served here for this long. */
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  /** Below the five minutes after which clients ask again by themselves. */
  private static final long MAX_PROBE_INTERVAL_NANOS = Duration.ofSeconds(160).toNanos();

  private record Search(long startNanos, long intervalNanos) {}

  private final Cluster cluster;
  private final ProxyBrokers proxies;
  private final NativeChannel channel;
  private final Runnable onReplicaFound;
  private final Map<Long, Search> searchesByLogId = new HashMap<>();
  private final Map<Long, Integer> replicaIdsByLogId = new HashMap<>();

  RackRouter(Cluster cluster, Caller caller, ProxyBrokers proxies, Runnable onReplicaFound) {
    this.cluster = cluster;
    this.proxies = proxies;
    channel = caller.getChannel();
    this.onReplicaFound = onReplicaFound;
  }

  /**
   * Prefers a read proxy on the consumer's host or in its rack, and then a replica in its rack. A client that would
   * stay with a stopped one is not redirected.
   */
  void searchReplica(Response.LogLocation location, String rack) {
    if (!proxies.software().leavesStoppedReplica()) {
      return;
    }
    long now = channel.getEventLoop().getNanoTime();
    Search last = searchesByLogId.get(location.logId());
    if (last != null && now - last.startNanos() < last.intervalNanos()) {
      return;
    }
    searchesByLogId.put(location.logId(), new Search(now, PROBE_INTERVAL_NANOS));
    proxies.findBroker(rack).thenAcceptAsync(proxy -> {
      if (proxy.isPresent()) {
        // Nothing but its return shows that the client cannot reach the proxy.
        searchesByLogId.put(location.logId(), new Search(now,
            last == null ? PROBE_INTERVAL_NANOS : Math.min(2 * last.intervalNanos(), MAX_PROBE_INTERVAL_NANOS)));
        replicaIdsByLogId.put(location.logId(), proxy.get().id());
        onReplicaFound.run();
      } else if (!rack.isEmpty() && !rack.equals(cluster.getConfig().getOwnNode().rack())) {
        probeReplicas(location, rack);
      }
    }, channel);
  }

  private void probeReplicas(Response.LogLocation location, String rack) {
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
