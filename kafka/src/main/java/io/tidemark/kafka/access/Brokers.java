package io.tidemark.kafka.access;

import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.NodeDirectory;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Chooses the nodes that Kafka clients are told about. A broker is a node with a Kafka listener. Thread-safe. */
public record Brokers(NodeDirectory directory, int ownId) {
  public Optional<NodeInfo> findBroker(int nodeId) {
    return directory.findNode(nodeId).filter(node -> node.kafkaAddress().isPresent());
  }

  /** The controller's finding may be out of date, but a node that answers is not down. */
  public boolean isDown(int nodeId) {
    return nodeId != ownId && directory.isDown(nodeId);
  }

  /** Admin clients ask every listed broker, so one that is down is listed only if it is among {@code keptIds}. */
  public List<NodeInfo> listBrokers(Set<Integer> keptIds) {
    return directory.listNodes().stream()
        .filter(
            node -> node.kafkaAddress().isPresent() && (!isDown(node.nodeId()) || keptIds.contains(node.nodeId())))
        .toList();
  }

  /** Returns the leader, or if it has no listener the replica that stands in for it. All nodes choose the same. */
  public Optional<NodeInfo> selectLeaderBroker(int leaderId, List<NodeInfo> replicas) {
    return findBroker(leaderId).or(() -> replicas.stream().map(NodeInfo::nodeId).filter(id -> !directory.isDown(id))
        .sorted().flatMap(id -> findBroker(id).stream()).findFirst());
  }
}
