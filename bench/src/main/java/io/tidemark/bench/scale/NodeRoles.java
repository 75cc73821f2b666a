package io.tidemark.bench.scale;

import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.NodeSummary;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The roles of a cluster's nodes at the end of a run.
 *
 * @param controllerId 0 if the controller did not answer
 * @param dataNodeIds the nodes that are neither drained nor leaving
 */
record NodeRoles(int nodeCount, int controllerId, Set<Integer> metadataFollowerIds, Set<Integer> dataNodeIds) {
  static NodeRoles of(Response.NodeList cluster) {
    return new NodeRoles(cluster.nodes().size(), cluster.controllerId(),
        selectNodeIds(cluster, node -> node.metadataVoter() && node.node().nodeId() != cluster.controllerId()),
        selectNodeIds(cluster, node -> node.state() == NodeState.ACTIVE));
  }

  private static Set<Integer> selectNodeIds(Response.NodeList cluster, Predicate<NodeSummary> filter) {
    return cluster.nodes().stream().filter(filter).map(node -> node.node().nodeId()).collect(Collectors.toSet());
  }
}
