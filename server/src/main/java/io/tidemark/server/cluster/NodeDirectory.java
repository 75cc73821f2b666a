package io.tidemark.server.cluster;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.NodeConfig;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * The members of the cluster as far as this node knows them, and the addresses at which it reaches them. It starts with
 * the configured nodes and then follows the metadata log. Thread-safe.
 */
public final class NodeDirectory {
  private final NodeConfig config;
  private final Map<Integer, Address> founderAddresses;
  private final Map<Integer, NodeInfo> nodesById = new ConcurrentSkipListMap<>();
  /** By node, a listed address that it was seen to have left. The catalog may need that node to record the new one. */
  private final Map<Integer, Address> formerAddresses = new ConcurrentHashMap<>();
  private final ClusterIdentity identity;
  private final Set<Integer> downNodeIds = new ConcurrentSkipListSet<>();
  private final AtomicInteger clusterFormat = new AtomicInteger(FormatVersion.V1);
  private final Set<Integer> drainedNodeIds = new ConcurrentSkipListSet<>();
  private volatile Map<Integer, List<NodeInfo>> quarantinedNodesById = Map.of();
  private volatile boolean mayBeCopy;

  public NodeDirectory(NodeConfig config) {
    this.config = config;
    identity = new ClusterIdentity(config);
    founderAddresses = config.nodes().stream().collect(Collectors.toMap(NodeInfo::nodeId, NodeInfo::address));
    config.nodes().forEach(this::putNode);
    nodesById.put(config.nodeId(), config.getOwnNode());
  }

  /** Returns the newest format that, by a committed record of the metadata log, every member reads. */
  public int getClusterFormat() {
    return clusterFormat.get();
  }

  public void raiseClusterFormat(int formatVersion) {
    clusterFormat.accumulateAndGet(formatVersion, Math::max);
  }

  public ClusterIdentity getIdentity() {
    return identity;
  }

  /** Returns what the node advertises. */
  public Optional<NodeInfo> findNode(int nodeId) {
    return Optional.ofNullable(nodesById.get(nodeId));
  }

  /** Returns every member in the order of ids. The time grows with the cluster, so this is not for the data path. */
  public List<NodeInfo> listNodes() {
    return List.copyOf(nodesById.values());
  }

  /** Returns what those of the nodes that are known advertise. */
  public List<NodeInfo> listNodes(Collection<Integer> nodeIds) {
    return nodeIds.stream().flatMap(nodeId -> findNode(nodeId).stream()).toList();
  }

  /** Returns the node under the address at which this node reaches it. */
  public Optional<NodeInfo> findDialedNode(int nodeId) {
    return findNode(nodeId).map(node -> node.withAddress(config.getDialAddress(node)));
  }

  /** Returns those of the nodes that are known, under the addresses at which this node reaches them. */
  public List<NodeInfo> listDialedNodes(Collection<Integer> nodeIds) {
    return nodeIds.stream().flatMap(nodeId -> findDialedNode(nodeId).stream()).toList();
  }

  /**
   * Adds or updates a member. This node's own entry and the founders' addresses always come from the configuration, so
   * that a cluster whose addresses have all changed can still reach the metadata log. A quarantined one is ignored.
   */
  public void putNode(NodeInfo node) {
    if (node.nodeId() != config.nodeId() && !isQuarantined(node)
        && !node.address().equals(formerAddresses.get(node.nodeId()))) {
      formerAddresses.remove(node.nodeId());
      nodesById.put(node.nodeId(), node.withAddress(founderAddresses.getOrDefault(node.nodeId(), node.address())));
    }
  }

  /** Takes over the address at which a node has answered, until the catalog lists another than the present one. */
  public void relocateNode(NodeInfo node) {
    Optional<Address> listed = Optional.ofNullable(formerAddresses.remove(node.nodeId()))
        .or(() -> findNode(node.nodeId()).map(NodeInfo::address));
    putNode(node);
    listed.filter(address -> !address.equals(node.address()))
        .ifPresent(address -> formerAddresses.put(node.nodeId(), address));
  }

  /** Sets the addresses that may belong to the original of which this cluster is a copy. */
  public void setQuarantinedNodes(List<NodeInfo> nodes) {
    quarantinedNodesById = nodes.stream().collect(Collectors.groupingBy(NodeInfo::nodeId));
  }

  public List<NodeInfo> listQuarantinedNodes() {
    return quarantinedNodesById.values().stream().flatMap(List::stream).toList();
  }

  /** Returns whether this node started on a data directory that was written under other addresses, as a copy does. */
  public boolean mayBeCopy() {
    return mayBeCopy;
  }

  public void markPossibleCopy() {
    mayBeCopy = true;
  }

  public boolean isQuarantined(NodeInfo node) {
    return quarantinedNodesById.getOrDefault(node.nodeId(), List.of()).stream()
        .anyMatch(quarantined -> quarantined.address().equals(node.address()));
  }

  /** Returns whether the catalog lists the node as down. */
  public boolean isDown(int nodeId) {
    return downNodeIds.contains(nodeId);
  }

  /** Records whether the catalog lists the node as down. */
  public void setDown(int nodeId, boolean isDown) {
    if (isDown) {
      downNodeIds.add(nodeId);
    } else {
      downNodeIds.remove(nodeId);
    }
  }

  /** Returns whether the catalog lists this node in a state in which it should lead no log. */
  public boolean isDrained() {
    return isDrained(config.nodeId());
  }

  /** Returns whether the catalog lists the node in a state in which it should lead no log. */
  public boolean isDrained(int nodeId) {
    return drainedNodeIds.contains(nodeId);
  }

  public void setDrained(int nodeId, boolean isDrained) {
    if (isDrained) {
      drainedNodeIds.add(nodeId);
    } else {
      drainedNodeIds.remove(nodeId);
    }
  }

  /** Forgets a node that has left the cluster. */
  public void removeNode(int nodeId) {
    if (nodeId != config.nodeId()) {
      nodesById.remove(nodeId);
    }
  }
}
