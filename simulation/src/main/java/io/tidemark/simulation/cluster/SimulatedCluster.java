package io.tidemark.simulation.cluster;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.core.consensus.Leader;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.invariant.Coverage;
import io.tidemark.simulation.invariant.InvariantChecker;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.network.SimulatedNetwork;
import io.tidemark.simulation.runtime.Scheduler;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.simulation.runtime.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Production nodes and clients on one thread. Time passes only within the {@code run} and {@code await} methods, which
 * check every invariant after each task and throw {@link InvariantViolation}.
 */
public final class SimulatedCluster {
  private static final int FIRST_CLIENT_HOST_ID = 101;
  private static final int FIRST_PROXY_HOST_ID = 100_001;
  private static final int RACK_COUNT = 3;
  private static final Map<String, String> COMMON_SETTINGS =
      Map.of("cluster-id", "simulation", "data-directory", "/data", "insecure", "true", "archive-roots",
          SimulatedObjectStore.URI);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private final World world;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<SimulatedProxy> proxies = new ArrayList<>();
  private final Map<Integer, Map<String, String>> addedNodeSettings = new TreeMap<>();

  SimulatedCluster(ClusterBuilder parameters) {
    Scheduler scheduler = new Scheduler(parameters.seed);
    Trace trace = new Trace(scheduler, parameters.traceOutput);
    Coverage coverage = new Coverage();
    var objectStore = new SimulatedObjectStore(scheduler, parameters.seed);
    world =
        new World(parameters, scheduler, trace, new SimulatedNetwork(scheduler, trace, parameters.networkConditions),
            new InvariantChecker(scheduler, nodes, coverage, objectStore), coverage, objectStore);
    world.network().addObserver(world.checker()::recordFrame);
    Map<String, String> settings = new TreeMap<>(parameters.nodeSettings);
    settings.putAll(COMMON_SETTINGS);
    settings.put("nodes", IntStream.rangeClosed(1, parameters.nodeCount)
        .mapToObj(id -> id + "@rack-" + id % RACK_COUNT + "@node-" + id + ":7400").collect(Collectors.joining(",")));
    for (int nodeId = 1; nodeId <= parameters.nodeCount; nodeId++) {
      settings.put("node-id", Integer.toString(nodeId));
      nodes.add(new SimulatedNode(world, NodeConfig.parse(settings), nodes.size() + 1));
    }
    nodes.forEach(SimulatedNode::start);
    // Scripts rely on a second batch being sent while the first is unanswered.
    createClient(ClientOptions.builder().batchesInFlight(2));
  }

  public static ClusterBuilder builder() {
    return new ClusterBuilder();
  }

  /** Starts a node that is not a founder and joins through two seeds. The racks take turns. */
  public SimulatedNode addNode() {
    int nodeId = nodes.size() + 1;
    return addNode(Map.of("rack", "rack-" + nodeId % RACK_COUNT, "address", "node-" + nodeId + ":7400"));
  }

  /** Like {@link #addNode()}; {@code ownSettings} give its rack and address. */
  public SimulatedNode addNode(Map<String, String> ownSettings) {
    Map<String, String> settings = new TreeMap<>(world.parameters().nodeSettings);
    settings.putAll(COMMON_SETTINGS);
    settings.putAll(Map.of("node-id", Integer.toString(nodes.size() + 1), "seeds", "node-1:7400,node-2:7400"));
    settings.putAll(ownSettings);
    addedNodeSettings.put(nodes.size() + 1, settings);
    nodes.add(new SimulatedNode(world, NodeConfig.parse(settings), nodes.size() + 1));
    nodes.getLast().start();
    return nodes.getLast();
  }

  /** Changes a setting of a node from {@link #addNode()}, which applies from its next start. */
  public void changeSetting(SimulatedNode node, String key, String value) {
    Map<String, String> settings = Objects.requireNonNull(addedNodeSettings.get(node.getNodeId()));
    settings.put(key, value);
    node.config = NodeConfig.parse(settings);
  }

  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  /** Returns a client with default options. */
  public SimulatedClient getClient() {
    return clients.getFirst();
  }

  public List<SimulatedClient> getClients() {
    return Collections.unmodifiableList(clients);
  }

  /** Starts a client on a host of its own. */
  public SimulatedClient createClient(ClientOptions.Builder options) {
    return createClient(options, "");
  }

  /** Creates a client to which the quota of {@code user} applies, unless that is empty. */
  public SimulatedClient createClient(ClientOptions.Builder options, String user) {
    int hostId = FIRST_CLIENT_HOST_ID + clients.size();
    clients.add(new SimulatedClient(world, hostId, nodes.stream().map(node -> node.getInfo().address()).toList(),
        options.actor("client-" + hostId).build(), user));
    return clients.getLast();
  }

  /** Starts a read proxy on a host of its own. */
  public SimulatedProxy addProxy(String rack, String cacheSize) {
    int hostId = FIRST_PROXY_HOST_ID + proxies.size();
    String bootstrap = nodes.stream().map(node -> node.getInfo().address().toString()).collect(Collectors.joining(","));
    proxies.add(new SimulatedProxy(world, hostId, ProxyConfig.parse(Map.of("bootstrap", bootstrap, "address",
        "proxy-" + hostId + ":7400", "rack", rack, "tail-cache-bytes", cacheSize, "insecure", "true"))));
    proxies.getLast().start();
    return proxies.getLast();
  }

  public List<SimulatedProxy> getProxies() {
    return Collections.unmodifiableList(proxies);
  }

  public SimulatedNetwork getNetwork() {
    return world.network();
  }

  public SimulatedObjectStore getObjectStore() {
    return world.objectStore();
  }

  public Scheduler getScheduler() {
    return world.scheduler();
  }

  public Duration getMaxDiskLatency() {
    return Duration.ofNanos(world.parameters().maxDiskLatencyNanos);
  }

  /** Returns the format version that the nodes had before any upgrade. */
  public int getInitialFormat() {
    return world.parameters().formatVersion;
  }

  public Trace getTrace() {
    return world.trace();
  }

  public Coverage getCoverage() {
    return world.coverage();
  }

  public CommittedLog getCommittedLog(long logId) {
    return world.checker().getLog(logId);
  }

  /** Returns every log that a frame has named, the metadata log and deleted logs included. */
  public Collection<CommittedLog> getCommittedLogs() {
    return world.checker().getLogs();
  }

  /** Creates a log, and runs until all its replicas are active. */
  public Response.LogLocation createLog(String name, Map<String, String> settings) {
    return createLog(name, settings, Optional.empty());
  }

  /** Creates a log that starts at {@code firstOffset}, or else at the end of the deleted logs of its name. */
  public Response.LogLocation createLog(String name, Map<String, String> settings, Optional<Long> firstOffset) {
    Response.LogLocation log =
        awaitResult(getClient().getAsyncClient().createLog(name, settings, firstOffset, 0, DEFAULT_TIMEOUT));
    awaitConvergence(log.logId());
    return log;
  }

  /** Returns the running node that leads the highest term, if any leads. */
  public Optional<SimulatedNode> findLeader(long logId) {
    return nodes.stream()
        .filter(node -> node.findReplica(logId).filter(replica -> replica.getRaft().getLeader() != null).isPresent())
        .max(Comparator.comparingLong(node -> node.findReplica(logId).orElseThrow().getRaft().getTerm()));
  }

  /** Runs until a leader has committed an entry of its own term, and returns it. */
  public SimulatedNode awaitLeader(long logId) {
    runUntil("a leader of log " + logId, () -> findLeader(logId).flatMap(node -> node.findReplica(logId))
        .map(replica -> replica.getRaft().getLeader()).filter(Leader::isReady).isPresent(), DEFAULT_TIMEOUT);
    return findLeader(logId).orElseThrow();
  }

  /** Returns the nodes of the log's last committed membership; none until one of its replicas has run. */
  public List<SimulatedNode> getMembers(long logId) {
    CommittedLog log = getCommittedLog(logId);
    return log.hasMembership() ? log.getMembership().listMembers().stream().map(this::getNode).toList() : List.of();
  }

  /** Returns whether the voters are not changing, and every member is active or runs as a read replica. */
  public boolean isStable(long logId) {
    CommittedLog log = getCommittedLog(logId);
    return log.hasMembership() && !log.getMembership().isChanging() && getMembers(logId).stream()
        .allMatch(node -> log.getMembership().voters().contains(node.getNodeId())
            ? node.isActive(logId)
            : node.isReadReplica(logId));
  }

  /** Runs until the log is stable, and every member has flushed and applied all committed entries. */
  public void awaitConvergence(long logId) {
    CommittedLog log = getCommittedLog(logId);
    runUntil("the convergence of log " + logId, () -> isStable(logId) && getMembers(logId).stream()
        .map(node -> node.findReplica(logId).orElseThrow().getRaft().getWatermarks())
        .allMatch(watermarks -> watermarks.getVisible().getIndex() == log.getCommitIndex()
            && watermarks.getDurable().getIndex() >= log.getCommitIndex()),
        DEFAULT_TIMEOUT);
  }

  /** Runs until the catalog lists no move, and only the members of each log run a replica of it. */
  public void awaitMoves(SimulatedClient client) {
    long deadlineNanos = world.scheduler().getNowNanos() + DEFAULT_TIMEOUT.toNanos();
    while (awaitResult(client.getAsyncClient().callAnyNode(new NodeRequest.ListMoves(),
        DEFAULT_TIMEOUT)) instanceof Response.MoveList list && !list.moves().isEmpty()) {
      if (world.scheduler().getNowNanos() > deadlineNanos) {
        throw new InvariantViolation("Progress", "the moves " + list.moves() + " do not end" + describeReplicas(),
            null);
      }
      runFor(Duration.ofMillis(100));
    }
    runUntil("the retirement of removed replicas", () -> getCommittedLogs().stream()
        .filter(log -> log.hasMembership() && !log.isDeleted()).allMatch(log -> nodes.stream()
            .allMatch(node -> getMembers(log.getLogId()).contains(node) || !node.storesReplica(log.getLogId()))),
        DEFAULT_TIMEOUT);
  }

  /** Cuts both directions of the links between the given nodes and the other nodes. Clients still reach all. */
  public void isolateNodes(Collection<SimulatedNode> side) {
    for (SimulatedNode inside : side) {
      nodes.stream().filter(node -> !side.contains(node)).forEach(outside -> {
        world.network().cutLink(inside.getNodeId(), outside.getNodeId());
        world.network().cutLink(outside.getNodeId(), inside.getNodeId());
      });
    }
  }

  public void runFor(Duration duration) {
    long deadlineNanos = world.scheduler().getNowNanos() + duration.toNanos();
    while (world.scheduler().getNowNanos() < deadlineNanos) {
      world.scheduler().runNextEvent(deadlineNanos);
    }
  }

  /** Runs until {@code condition} holds, which is tested after every event. Reaching the timeout is a violation. */
  public void runUntil(String goal, BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = world.scheduler().getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!world.scheduler().runNextEvent(deadlineNanos)) {
        throw new InvariantViolation("Progress",
            "waiting for " + goal + " timed out after " + Units.formatDuration(timeout) + describeReplicas(), null);
      }
    }
  }

  /** Runs until {@code future} completes, and returns its result or throws its {@link TidemarkException}. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    runUntil("a response", future::isDone, DEFAULT_TIMEOUT.multipliedBy(2));
    if (future.isCompletedExceptionally() && future.exceptionNow() instanceof TidemarkException failure) {
      throw failure;
    }
    return future.join();
  }

  /** Closes the clients, stops the running nodes in order, and checks that they leak no buffer and no file. */
  public void stopAndCheckLeaks() {
    clients.forEach(client -> client.getAsyncClient().close());
    proxies.forEach(SimulatedProxy::stop);
    nodes.forEach(SimulatedNode::stop);
    runUntil("the nodes to stop", () -> nodes.stream().noneMatch(SimulatedNode::isRunning), DEFAULT_TIMEOUT);
    runFor(Duration.ofSeconds(1));
    clients.forEach(SimulatedClient::checkNoLeak);
    proxies.forEach(SimulatedProxy::checkNoLeak);
  }

  /** Returns one line for each replica, for the message of a failure. */
  public String describeReplicas() {
    StringBuilder text = new StringBuilder();
    for (CommittedLog log : world.checker().getLogs()) {
      for (SimulatedNode node : nodes) {
        text.append("\n  log ").append(log.getLogId()).append(": ").append(
            node.findStatus(log.getLogId()).map(Object::toString).orElse("no replica on node " + node.getNodeId()));
      }
    }
    return text.toString();
  }
}
