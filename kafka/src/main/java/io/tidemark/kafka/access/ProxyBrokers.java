package io.tidemark.kafka.access;

import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ProxyInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Chooses the read proxies that one client is told about as brokers: the one on its host, or else one of each rack. All
 * nodes choose the same, since the client may ask one for Metadata and be redirected by another. See
 * journal/decisions/192-kafka-through-proxies.md.
 */
public record ProxyBrokers(NativeChannel channel, ClientSoftware software) {
  /** Sets the ids of proxies apart from those of nodes. */
  private static final int FIRST_ID = 1 << 30;
  private static final long MAX_STALENESS_MILLIS = 2_000;

  /** {@code address} is the proxy's {@code kafka-address}. */
  public record Broker(int id, String rack, Address address, boolean isOnSameHost, boolean isCurrent) {}

  public static boolean isProxyId(int brokerId) {
    return brokerId >= FIRST_ID;
  }

  /** Completes with none for a client that would stay with a stopped proxy. */
  public CompletableFuture<List<Broker>> listBrokers() {
    if (!software.leavesStoppedReplica()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return channel.submitRequest(new NodeRequest.DescribeCluster(Optional.of(new NodeRequest.ProxySearch(false, ""))))
        .thenApply(response -> response instanceof ReadResponse.ProxyList list
            ? selectBrokers(list, channel.getPeerHost()) : List.of());
  }

  /** Completes with the proxy from which a consumer in {@code rack}, which may be empty, should fetch. */
  public CompletableFuture<Optional<Broker>> findBroker(String rack) {
    return listBrokers().thenApply(brokers -> brokers.stream()
        .filter(broker -> broker.isCurrent() && (broker.isOnSameHost() || broker.rack().equals(rack))).findFirst());
  }

  /** A proxy from before format 4 is omitted: it would serve a stale position in a restored log. */
  static List<Broker> selectBrokers(ReadResponse.ProxyList list, String clientHost) {
    // Rendezvous hashing divides the hosts among the proxies, and moves few of them when one stops.
    long hostHash = (long) clientHost.hashCode() << Integer.SIZE;
    List<Broker> ranked = list.proxies().stream()
        .filter(proxy -> proxy.kafkaAddress().isPresent() && proxy.formatVersion() >= FormatVersion.V4)
        .map(proxy -> createBroker(proxy, list.sameHostAddresses().contains(proxy.address())))
        .sorted(Comparator.comparingLong(broker -> new SplittableRandom(hostHash | broker.id()).nextLong())).toList();
    return ranked.stream().filter(Broker::isOnSameHost).findFirst().map(List::of).orElseGet(() -> List.copyOf(ranked
        .stream().collect(Collectors.toMap(Broker::rack, broker -> broker, (first, _) -> first, TreeMap::new))
        .values()));
  }

  private static Broker createBroker(ProxyInfo proxy, boolean isOnSameHost) {
    Address address = proxy.kafkaAddress().orElseThrow();
    // The Java client derives the id of a coordinator's connection by subtracting the node's from Integer.MAX_VALUE.
    return new Broker(FIRST_ID + Math.floorMod(address.toString().hashCode(), FIRST_ID / 2), proxy.rack(), address,
        isOnSameHost, proxy.stalenessMillis() <= MAX_STALENESS_MILLIS);
  }
}
