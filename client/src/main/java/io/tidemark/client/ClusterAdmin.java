package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.protocol.model.ProxyInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Operations on nodes and on the placement of replicas. A change returns once the controller has recorded it, and may
 * be repeated safely; the work that follows is shown by {@link #listMoves}. Thread-safe.
 */
public final class ClusterAdmin {
  private final BlockingClient client;

  ClusterAdmin(BlockingClient client) {
    this.client = client;
  }

  /** Returns every node that has ever joined. Works without the controller, and then says so. */
  public Response.NodeList listNodes() {
    return client.callAnyNode(new NodeRequest.ListNodes(), Response.NodeList.class);
  }

  /** Returns the running read proxies that one node knows, ordered by address. */
  public List<ProxyInfo> listProxies() {
    return listProxyStates().stream().filter(proxy -> proxy.getState() != ProxyInfo.State.SILENT).toList();
  }

  /** Like {@link #listProxies}, but with those that have become silent in the last ten minutes. */
  public List<ProxyInfo> listProxyStates() {
    var request = new NodeRequest.DescribeCluster(Optional.of(NodeRequest.ProxySearch.FOR_OPERATOR));
    return client.callAnyNode(request, Response.class) instanceof ReadResponse.ProxyList list
        ? list.proxies().stream().sorted(Comparator.comparing(proxy -> proxy.address().toString())).toList()
        : List.of();
  }

  /** Returns one node. Fails with the code INVALID_ARGUMENT if it has never joined. */
  public NodeSummary getNode(int nodeId) {
    return findNode(nodeId).orElseThrow(() -> TidemarkException.of(ErrorCode.INVALID_ARGUMENT,
        "node " + nodeId + " is not a member of the cluster; see 'tidemark node list'"));
  }

  /** Returns one node, or nothing if it has never joined. */
  public Optional<NodeSummary> findNode(int nodeId) {
    return listNodes().nodes().stream().filter(summary -> summary.node().nodeId() == nodeId).findFirst();
  }

  /**
   * Makes a node hand over its leaderships until it is undrained. It keeps its replicas, and takes new ones only if the
   * racks leave no other choice.
   */
  public void drainNode(int nodeId) {
    setNodeState(nodeId, NodeState.DRAINED);
  }

  /** Returns a drained node to service, or stops a decommissioning that has not finished. */
  public void undrainNode(int nodeId) {
    setNodeState(nodeId, NodeState.ACTIVE);
  }

  /**
   * Starts to move every replica off a node, which may be down. Its state becomes {@link NodeState#REMOVED} once it has
   * none. Fails with the code INVALID_ARGUMENT if a log would be left with fewer voters or less rack safety.
   */
  public void decommissionNode(int nodeId) {
    setNodeState(nodeId, NodeState.DECOMMISSIONING);
  }

  /**
   * Returns the names of the logs that a node leads, by its own report. If it does not answer and is not listed as
   * down, those are all its logs that have no other leader.
   */
  public List<String> listLedLogs(int nodeId) {
    return new NodeChecks(client).listLedLogs(nodeId, () -> findNode(nodeId).filter(NodeSummary::isUp).isEmpty());
  }

  /** Returns the logs that would have no current majority if the nodes stopped together; none means that they may. */
  public List<LogProblem> checkStop(Set<Integer> nodeIds) {
    nodeIds.forEach(this::getNode);
    return new NodeChecks(client).checkStop(nodeIds);
  }

  /**
   * Returns the logs whose replicas on a node do not count toward quorums yet, or lag, and all of them while its JVM
   * warms up; none means that it is ready. A silent node without replicas has one problem, with an empty log name.
   */
  public List<LogProblem> checkReadiness(int nodeId) {
    NodeChecks checks = new NodeChecks(client);
    List<LogProblem> problems = checks.checkReadiness(nodeId);
    return problems.isEmpty() && findNode(nodeId).filter(found -> checks.answersPing(found.node())).isEmpty()
        ? List.of(new LogProblem("", "node " + nodeId + " does not answer"))
        : problems;
  }

  /** Returns the moves that are under way, with the work and the time that remain. */
  public Response.MoveList listMoves() {
    return client.callAnyNode(new NodeRequest.ListMoves(), Response.MoveList.class);
  }

  /** Returns a log's replicas by the current catalog, which an ordinary lookup may trail by a second. */
  public Response.LogLocation locateLog(String logName) {
    Response.LogLocation known = client.resolveLog(logName);
    return client.callAnyNode(new NodeRequest.ListLogs(known.logId(), 1, 0), Response.LogList.class).logs().stream()
        .filter(log -> log.logId() == known.logId()).findAny().orElseGet(() -> client.resolveLog(logName));
  }

  /** Starts to move a log to these voters. Rebalancing may move it again later. */
  public Response.LogLocation moveLog(String logName, List<Integer> voters) {
    if (voters.isEmpty()) {
      throw new IllegalArgumentException("voters is empty");
    }
    return changeReplicas(logName, voters, List.of(), List.of());
  }

  /** Starts to add replicas that serve reads and never vote. */
  public Response.LogLocation addReadReplicas(String logName, List<Integer> nodeIds) {
    return changeReplicas(logName, List.of(), nodeIds, List.of());
  }

  /** Starts to remove read replicas. A node that has none is ignored. */
  public Response.LogLocation removeReadReplicas(String logName, List<Integer> nodeIds) {
    return changeReplicas(logName, List.of(), List.of(), nodeIds);
  }

  private Response.LogLocation changeReplicas(String logName, List<Integer> voters, List<Integer> added,
      List<Integer> removed) {
    return client.callAnyNode(new NodeRequest.ChangeReplicas(client.resolveLog(logName).logId(), List.copyOf(voters),
        List.copyOf(added), List.copyOf(removed), client.async.getOptions().getActor()), Response.LogLocation.class);
  }

  private void setNodeState(int nodeId, NodeState state) {
    client.callAnyNode(new NodeRequest.SetNodeState(nodeId, state, client.async.getOptions().getActor()),
        Response.Done.class);
  }
}
