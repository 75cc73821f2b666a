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
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The read proxies that have announced themselves to this node. It is soft state, in memory only. Thread-safe. */
public final class ProxyRegistry {
  private static final int MAX_PROXY_COUNT = 4_096;
  private static final int MAX_LIFETIME_MILLIS = 600_000;
  /** For how long operators see a proxy whose announcements have stopped. */
  private static final long SILENT_LISTING_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** {@code peerHost} is the IP address from which the announcement came. */
  private record Registration(ProxyInfo proxy, String peerHost, long announcedNanos, long expiryNanos) {
    boolean isSilent(long nowNanos) {
      return nowNanos - expiryNanos >= 0;
    }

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
    long nowNanos = getNanoTime.getAsLong();
    removeSilentProxies(registrations.size() < MAX_PROXY_COUNT ? SILENT_LISTING_NANOS : 0);
    ProxyInfo proxy = announcement.proxy();
    if (proxy.logs().size() > Limits.MAX_ANNOUNCED_LOG_COUNT
        || proxy.usage().readers().size() > ProxyInfo.MAX_LISTED_READER_COUNT
        || registrations.size() >= MAX_PROXY_COUNT && !registrations.containsKey(proxy.address())) {
      return Failure.of(ErrorCode.LIMIT_EXCEEDED, "a node lists at most " + MAX_PROXY_COUNT + " read proxies, with "
          + Limits.MAX_ANNOUNCED_LOG_COUNT + " logs and " + ProxyInfo.MAX_LISTED_READER_COUNT + " readers each");
    }
    long lifetimeNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(announcement.lifetimeMillis(), MAX_LIFETIME_MILLIS));
    registrations.put(proxy.address(), new Registration(proxy, peerHost, nowNanos, nowNanos + lifetimeNanos));
    Set<Long> logIds = Set.copyOf(proxy.listLogIds());
    return listProxies(
        other -> !other.isSilent(nowNanos) && !other.proxy().address().equals(proxy.address())
            && other.proxy().listLogIds().stream().anyMatch(logIds::contains),
        other -> other.proxy().retainLogs(logIds), peerHost);
  }

  /** Answers the search of a client on {@code peerHost}. */
  public synchronized ReadResponse.ProxyList findProxies(NodeRequest.ProxySearch search, String peerHost) {
    removeSilentProxies(SILENT_LISTING_NANOS);
    long nowNanos = getNanoTime.getAsLong();
    return listProxies(
        other -> (search.includesStates() || !other.isSilent(nowNanos))
            && (!search.nearOnly() || other.isOnHost(peerHost) || other.proxy().rack().equals(search.rack())),
        other -> search.includesStates()
            ? other.proxy().toListed(
                other.isSilent(nowNanos) ? Math.max(1, TimeUnit.NANOSECONDS.toMillis(nowNanos - other.announcedNanos()))
                    : 0,
                search.includesReaders())
            : other.proxy().retainLogs(Set.of()),
        peerHost);
  }

  private ReadResponse.ProxyList listProxies(Predicate<Registration> filter,
      Function<Registration, ProxyInfo> describeProxy, String peerHost) {
    List<Registration> selected = registrations.values().stream().filter(filter).toList();
    Handshake.Accepted cluster = identity.acceptHandshake(Handshake.MAX_VERSION);
    return new ReadResponse.ProxyList(cluster.clusterId(), cluster.clusterUuid(),
        selected.stream().map(describeProxy).toList(),
        selected.stream().filter(registration -> registration.isOnHost(peerHost))
            .map(registration -> registration.proxy().address()).toList());
  }

  private void removeSilentProxies(long minSilenceNanos) {
    long earlierNanos = getNanoTime.getAsLong() - minSilenceNanos;
    registrations.values().removeIf(registration -> registration.isSilent(earlierNanos));
  }
}
