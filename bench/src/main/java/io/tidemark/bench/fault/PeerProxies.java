package io.tidemark.bench.fault;

import io.tidemark.bench.workload.Fault;
import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Proxies between every ordered pair of nodes. Clients connect to nodes directly, so no partition cuts them off. */
final class PeerProxies implements AutoCloseable {
  private record Route(int sourceId, int destinationId) {}

  private final int nodeCount;
  private final Map<Route, ProxyLink.Gate> gates = new ConcurrentHashMap<>();
  private final Map<Route, ProxyLink> links = new LinkedHashMap<>();

  /** {@code addresses} gives the real address of a node; it is first called when a connection arrives. */
  PeerProxies(int nodeCount, IntFunction<Address> addresses) throws IOException {
    this.nodeCount = nodeCount;
    for (int sourceId = 1; sourceId <= nodeCount; sourceId++) {
      for (int destinationId : listOtherNodes(List.of(sourceId))) {
        links.put(new Route(sourceId, destinationId), new ProxyLink(() -> addresses.apply(destinationId),
            getGate(sourceId, destinationId), getGate(destinationId, sourceId)));
      }
    }
  }

  /** Returns the addresses at which a node reaches its peers, by node id. */
  SortedMap<Integer, Address> getPeerAddresses(int nodeId) {
    SortedMap<Integer, Address> addresses = new TreeMap<>();
    links.forEach((route, link) -> {
      if (route.sourceId() == nodeId) {
        addresses.put(route.destinationId(), link.getAddress());
      }
    });
    return addresses;
  }

  /** Blocks the traffic between {@code nodeIds} and all other nodes, and returns the action that ends this. */
  Runnable isolateNodes(Collection<Integer> nodeIds, Fault.Direction direction) {
    List<ProxyLink.Gate> blocked = new ArrayList<>();
    for (int insideId : nodeIds) {
      for (int outsideId : listOtherNodes(nodeIds)) {
        if (direction != Fault.Direction.INBOUND) {
          blocked.add(getGate(insideId, outsideId));
        }
        if (direction != Fault.Direction.OUTBOUND) {
          blocked.add(getGate(outsideId, insideId));
        }
      }
    }
    blocked.forEach(ProxyLink.Gate::block);
    return () -> blocked.forEach(ProxyLink.Gate::unblock);
  }

  void limitLink(int sourceId, int destinationId, long bytesPerSecond) {
    getGate(sourceId, destinationId).setRate(bytesPerSecond);
  }

  @Override
  public void close() throws IOException {
    for (ProxyLink link : links.values()) {
      link.close();
    }
  }

  private ProxyLink.Gate getGate(int sourceId, int destinationId) {
    return gates.computeIfAbsent(new Route(sourceId, destinationId), _ -> new ProxyLink.Gate());
  }

  private List<Integer> listOtherNodes(Collection<Integer> nodeIds) {
    return IntStream.rangeClosed(1, nodeCount).boxed().filter(nodeId -> !nodeIds.contains(nodeId)).toList();
  }
}
