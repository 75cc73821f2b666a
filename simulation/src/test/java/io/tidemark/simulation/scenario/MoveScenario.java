package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.List;

/** A scenario on nine nodes in three racks, so that every rack has a node without a replica of the log. */
abstract class MoveScenario extends Scenario {
  final List<SimulatedNode> founders = cluster.getMembers(logId);
  final List<SimulatedNode> spares = cluster.getNodes().stream().filter(node -> !founders.contains(node)).toList();

  MoveScenario() {
    super(SimulatedCluster.builder().nodeCount(9).nodeSetting("tail-cache-bytes", "64KiB"));
  }

  @Override
  final void awaitPlacement() {
    cluster.awaitMoves(client);
    cluster.awaitResult(client.queryLog(resolveLog(), new Query.GetOffsets()));
  }

  final Response.LogLocation resolveLog() {
    return cluster.awaitResult(client.getAsyncClient().resolveLog(log.name(), TIMEOUT));
  }

  /** Runs until the catalog has recorded the move, not until it ends. */
  final void startMove(List<SimulatedNode> voters, List<SimulatedNode> addedReadReplicas,
      List<SimulatedNode> removedReadReplicas) {
    var request = new NodeRequest.ChangeReplicas(logId, listIds(voters), listIds(addedReadReplicas),
        listIds(removedReadReplicas), "operator");
    assertThat(cluster.awaitResult(client.getAsyncClient().callAnyNode(request, TIMEOUT)))
        .isInstanceOf(Response.LogLocation.class);
  }

  final void startMove(List<SimulatedNode> voters) {
    startMove(voters, List.of(), List.of());
  }

  /** Returns the founders, with the first spare of its rack in place of each of {@code removed}. */
  final List<SimulatedNode> replaceVoters(SimulatedNode... removed) {
    return founders.stream().map(node -> List.of(removed).contains(node) ? findSpareBeside(node) : node).toList();
  }

  final SimulatedNode findSpareBeside(SimulatedNode node) {
    return spares.stream().filter(spare -> shareRack(spare, node)).findFirst().orElseThrow();
  }

  /** Returns whether the node runs a replica whose membership is joint. */
  final boolean isJoint(SimulatedNode node) {
    return node.findReplica(logId).filter(replica -> replica.getRaft().getMembership().joint()).isPresent();
  }

  static boolean shareRack(SimulatedNode first, SimulatedNode second) {
    return first.getInfo().rack().equals(second.getInfo().rack());
  }

  static List<Integer> listIds(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getNodeId).sorted().toList();
  }
}
