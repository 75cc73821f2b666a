package io.tidemark.server.cluster;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ProxyInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The read proxies that have announced themselves to this node. It is soft state, in memory only. Thread-safe. */
public final class ProxyRegistry {
  private static final int MAX_PROXY_COUNT = 4_096;
  private static final int MAX_LIFETIME_MILLIS = 600_000;

  /** {@code peerHost} is the IP address from which the announcement came. */
  private record Registration(ProxyInfo proxy, String peerHost, long expiryNanos) {
    boolean isOnHost(String host) {
      return !host.isEmpty() && (host.equals(peerHost) || host.equals(proxy.address().host()));
    }
  }

  private final ClusterIdentity identity;
  private final LongSupplier getNanoTime;
  private final Map<Address, Registration> registrations = new LinkedHashMap<>();

  public ProxyRegistry(ClusterIdentity identity, LongSupplier getNanoTime) {
    this.identity = identity;
    this.getNanoTime = getNanoTime;
  }

  /** Records an announcement that came from {@code peerHost}, and returns its answer. */
  public synchronized Response registerProxy(ProxyRequest.AnnounceProxy announcement, String peerHost) {
    removeExpiredProxies();
    ProxyInfo proxy = announcement.proxy();
    if (proxy.logs().size() > Limits.MAX_ANNOUNCED_LOG_COUNT
        || registrations.size() >= MAX_PROXY_COUNT && !registrations.containsKey(proxy.address())) {
      return Failure.of(ErrorCode.LIMIT_EXCEEDED, "a node lists at most " + MAX_PROXY_COUNT + " read proxies, with "
          + Limits.MAX_ANNOUNCED_LOG_COUNT + " logs each");
    }
    long lifetimeNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(announcement.lifetimeMillis(), MAX_LIFETIME_MILLIS));
    registrations.put(proxy.address(), new Registration(proxy, peerHost, getNanoTime.getAsLong() + lifetimeNanos));
    Set<Long> logIds = Set.copyOf(proxy.listLogIds());
    return listProxies(other -> !other.proxy().address().equals(proxy.address())
        && other.proxy().listLogIds().stream().anyMatch(logIds::contains), logIds, peerHost);
  }

  /** Answers the search of a client on {@code peerHost}. */
  public synchronized ReadResponse.ProxyList findProxies(NodeRequest.ProxySearch search, String peerHost) {
    removeExpiredProxies();
    return listProxies(
        other -> !search.nearOnly() || other.isOnHost(peerHost) || other.proxy().rack().equals(search.rack()),
        Set.of(), peerHost);
  }

  private ReadResponse.ProxyList listProxies(Predicate<Registration> filter, Set<Long> logIds, String peerHost) {
    List<Registration> selected = registrations.values().stream().filter(filter).toList();
    Handshake.Accepted cluster = identity.acceptHandshake(Handshake.MAX_VERSION);
    return new ReadResponse.ProxyList(cluster.clusterId(), cluster.clusterUuid(),
        selected.stream().map(registration -> registration.proxy().retainLogs(logIds)).toList(),
        selected.stream().filter(registration -> registration.isOnHost(peerHost))
            .map(registration -> registration.proxy().address()).toList());
  }

  private void removeExpiredProxies() {
    long nowNanos = getNanoTime.getAsLong();
    registrations.values().removeIf(registration -> nowNanos - registration.expiryNanos() >= 0);
  }
}
