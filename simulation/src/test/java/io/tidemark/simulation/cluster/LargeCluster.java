package io.tidemark.simulation.cluster;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.simulation.invariant.Coverage;
import io.tidemark.simulation.invariant.InvariantChecker;
import io.tidemark.simulation.network.Envelope;
import io.tidemark.simulation.network.SimulatedNetwork;
import io.tidemark.simulation.runtime.Scheduler;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.simulation.runtime.Trace;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Up to thousands of production nodes on one thread: five founders, and others that join through seeds. The invariants
 * of logs are not checked, because they look at every log after every task. It counts the frames of each node instead.
 */
final class LargeCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(10);
  /** The copies of nodes, and their client, have host ids from this one upward. */
  static final int FIRST_COPY_HOST_ID = 2_000_000;

  private static final int CLIENT_HOST_ID = 1_000_000;
  private static final int FOUNDER_COUNT = 5;

  final SimulatedClient client;
  private final World world;
  private final int founderCount;
  private final int rackCount;
  private final Map<String, String> settings;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<Integer, Set<Integer>> peerIdsByNodeId = new HashMap<>();
  private final Map<String, Long> frameCountsByType = new TreeMap<>();
  private int observedNodeId;
  private String observedHostName = "";
  private int maxBatchRecordCount;
  private long taskNanos;
  private long longestTaskNanos;

  LargeCluster(int nodeCount, int rackCount, Map<String, String> nodeSettings) {
    this(FOUNDER_COUNT, nodeCount, rackCount, nodeSettings);
  }

  LargeCluster(int founderCount, int nodeCount, int rackCount, Map<String, String> nodeSettings) {
    this.founderCount = founderCount;
    this.rackCount = rackCount;
    ClusterBuilder parameters = SimulatedCluster.builder();
    Scheduler scheduler = new Scheduler(1);
    Trace trace = new Trace(scheduler, Boolean.getBoolean("scenario.trace") ? System.out::println : null);
    Coverage coverage = new Coverage();
    var objectStore = new SimulatedObjectStore(scheduler, 1);
    world = new World(parameters, scheduler, trace,
        new SimulatedNetwork(scheduler, trace, parameters.networkConditions),
        new InvariantChecker(scheduler, nodes, coverage, objectStore), coverage, objectStore, this::runTask);
    world.network().addObserver(this::countFrame);
    settings = new TreeMap<>(Map.of("cluster-id", "large", "data-directory", "/data", "insecure", "true",
        "event-loops", "1", "disk-capacity", "1GiB"));
    settings.putAll(nodeSettings);
    IntStream.range(0, nodeCount).forEach(_ -> addNode());
    client = new SimulatedClient(world, CLIENT_HOST_ID,
        nodes.stream().limit(2 * FOUNDER_COUNT).map(node -> node.getInfo().address()).toList(), ClientOptions.DEFAULTS);
  }

  SimulatedNode addNode() {
    int nodeId = nodes.size() + 1;
    nodes.add(createNode(nodeId, "node-" + nodeId + ":7400"));
    nodes.getLast().start();
    return nodes.getLast();
  }

  /** Kills a node and puts a stopped one with a new disk in its place. That of a founder is formatted. */
  SimulatedNode replaceNode(int nodeId, String address) {
    getNode(nodeId).kill();
    world.network().assignAddress(0, getNode(nodeId).getInfo().address());
    nodes.set(nodeId - 1, createNode(nodeId, address));
    return getNode(nodeId);
  }

  /** Starts a second host that has the configuration of a joined node, and listens on an address of its own. */
  void startDuplicate(int nodeId) {
    Map<String, String> own = createSettings(nodeId, getNode(nodeId).getInfo().address().toString());
    own.put("listen-address", "duplicate:7400");
    new SimulatedNode(world, NodeConfig.parse(own), CLIENT_HOST_ID - 1).start();
  }

  /** Starts a copy of a node's disk on a host whose configuration gives every node another address. */
  SimulatedNode startCopyAtOtherAddress(int nodeId) {
    return startCopyAtOtherAddress(nodeId, Map.of());
  }

  SimulatedNode startCopyAtOtherAddress(int nodeId, Map<String, String> overrides) {
    SimulatedNode copy = createNodeOfCopy(nodeId, overrides);
    copy.restoreDisk(getNode(nodeId).getFileSystem().copyImage());
    copy.start();
    return copy;
  }

  /** Returns a stopped node with the addresses of {@link #startCopyAtOtherAddress}, and without a copied disk. */
  SimulatedNode createNodeOfCopy(int nodeId, Map<String, String> overrides) {
    Map<String, String> own = createSettings(nodeId, "node-" + nodeId + ":7400");
    own.replaceAll((_, value) -> value.replace("node-", "copy-"));
    own.putAll(overrides);
    return new SimulatedNode(world, NodeConfig.parse(own), FIRST_COPY_HOST_ID + nodeId);
  }

  /** Returns a client that knows only {@code copy} at first. */
  SimulatedClient createClientOfCopy(SimulatedNode copy) {
    return new SimulatedClient(world, FIRST_COPY_HOST_ID, List.of(copy.getInfo().address()), ClientOptions.DEFAULTS);
  }

  /** Cuts the links between a node and the other nodes. */
  void isolateNode(int nodeId) {
    for (SimulatedNode other : nodes) {
      if (other.getNodeId() != nodeId) {
        world.network().cutLink(nodeId, other.getNodeId());
        world.network().cutLink(other.getNodeId(), nodeId);
      }
    }
  }

  SimulatedObjectStore getObjectStore() {
    return world.objectStore();
  }

  SimulatedNetwork getNetwork() {
    return world.network();
  }

  void restoreAllLinks() {
    world.network().restoreAllLinks();
  }

  void setClientConnected(SimulatedClient target, boolean isConnected) {
    for (SimulatedNode node : nodes) {
      if (isConnected) {
        world.network().restoreLink(target.getHostId(), node.getNodeId());
      } else {
        world.network().cutLink(target.getHostId(), node.getNodeId());
      }
    }
  }

  /** Returns a client that knows one node at first. */
  SimulatedClient createClient(int nodeId) {
    return createClient(nodeId, List.of(getNode(nodeId)));
  }

  /** Returns a client with these bootstrap nodes. Each client needs another positive {@code clientNumber}. */
  SimulatedClient createClient(int clientNumber, List<SimulatedNode> bootstrap) {
    return new SimulatedClient(world, CLIENT_HOST_ID + clientNumber,
        bootstrap.stream().map(node -> node.getInfo().address()).toList(), ClientOptions.DEFAULTS);
  }

  private SimulatedNode createNode(int nodeId, String address) {
    return new SimulatedNode(world, NodeConfig.parse(createSettings(nodeId, address)), nodeId);
  }

  private Map<String, String> createSettings(int nodeId, String address) {
    Map<String, String> own = new TreeMap<>(settings);
    own.put("node-id", Integer.toString(nodeId));
    if (nodeId <= founderCount) {
      own.put("nodes", IntStream.rangeClosed(1, founderCount)
          .mapToObj(id -> id + "@rack-" + id % rackCount + "@node-" + id + ":7400").collect(Collectors.joining(",")));
    } else {
      own.putAll(Map.of("seeds", "node-1:7400,node-2:7400,node-3:7400", "rack", "rack-" + nodeId % rackCount,
          "address", address));
    }
    return own;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  long getNowNanos() {
    return world.scheduler().getNowNanos();
  }

  /** Returns the highest number of nodes to which one node has sent consensus messages. */
  int getMaxPeerCount() {
    return peerIdsByNodeId.values().stream().mapToInt(Set::size).max().orElse(0);
  }

  /** Returns the most records that the observed node has appended in one request. */
  int getMaxBatchRecordCount() {
    return maxBatchRecordCount;
  }

  /** Starts over to count the requests that a node sends and receives. */
  void observeNode(int nodeId) {
    observedNodeId = nodeId;
    observedHostName = "node " + nodeId;
    frameCountsByType.clear();
    maxBatchRecordCount = 0;
    taskNanos = 0;
    longestTaskNanos = 0;
  }

  /** Returns the CPU time of the observed node's tasks, which includes the simulator's network and disk. */
  String describeTaskTime() {
    return String.format(Locale.ROOT, "%6.2f s of CPU, longest task %3d ms", taskNanos / 1e9,
        longestTaskNanos / 1_000_000);
  }

  Map<String, Long> getFrameCounts() {
    return new TreeMap<>(frameCountsByType);
  }

  Response callAnyNode(NodeRequest request) {
    CompletableFuture<Response> call = client.getAsyncClient().callAnyNode(request, TIMEOUT);
    runUntil("the answer to " + request, call::isDone);
    return call.join();
  }

  Response.NodeList listNodes() {
    return (Response.NodeList) callAnyNode(new NodeRequest.ListNodes());
  }

  void waitForAllNodes() {
    pollUntil("all nodes have joined",
        () -> listNodes().nodes().stream().filter(node -> node.capacityBytes() > 0).count() == nodes.size());
  }

  long countFlushes() {
    return nodes.stream().mapToLong(node -> node.getFileSystem().getFlushCount()).sum();
  }

  /** Waits until all nodes have joined, and returns one session for each of the new logs log-0, log-1 and so on. */
  List<AsyncSession> createLogsWithSessions(int logCount) {
    waitForAllNodes();
    AsyncClient asyncClient = client.getAsyncClient();
    List<AsyncSession> sessions = new ArrayList<>();
    for (int start = 0; start < logCount; start += 100) {
      sessions.addAll(awaitAll(IntStream.range(start, Math.min(start + 100, logCount))
          .mapToObj(index -> asyncClient.createLog("log-" + index, Map.of(), TIMEOUT)
              .thenCompose(location -> asyncClient.openSession(location, "", TIMEOUT)))
          .toList()));
    }
    return sessions;
  }

  <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
    futures.forEach(future -> runUntil("an operation", future::isDone));
    return futures.stream().map(CompletableFuture::join).toList();
  }

  void runFor(Duration duration) {
    long deadlineNanos = getNowNanos() + duration.toNanos();
    while (getNowNanos() < deadlineNanos) {
      world.scheduler().runNextEvent(deadlineNanos);
    }
  }

  /** Tests {@code condition} after every event. */
  void runUntil(String goal, BooleanSupplier condition) {
    long deadlineNanos = getNowNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (!world.scheduler().runNextEvent(deadlineNanos)) {
        throw new AssertionError("waiting for " + goal + " timed out after " + TIMEOUT);
      }
    }
  }

  /** Tests {@code condition}, which may itself let time pass, twice a second. */
  void pollUntil(String goal, BooleanSupplier condition) {
    long deadlineNanos = getNowNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (getNowNanos() > deadlineNanos) {
        throw new AssertionError("waiting for " + goal + " timed out after " + TIMEOUT);
      }
      runFor(Duration.ofMillis(500));
    }
  }

  private void runTask(String hostName, Runnable task) {
    if (!hostName.equals(observedHostName)) {
      task.run();
      return;
    }
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    task.run();
    long usedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    taskNanos += usedNanos;
    longestTaskNanos = Math.max(longestTaskNanos, usedNanos);
  }

  private void countFrame(Envelope frame) {
    Message message = frame.message();
    if (message instanceof LogRequest.Append && frame.senderId() == observedNodeId) {
      int recordCount = 0;
      for (RecordCursor cursor = new RecordCursor(frame.payload().nioBuffer()); cursor.advance();) {
        recordCount++;
      }
      maxBatchRecordCount = Math.max(maxBatchRecordCount, recordCount);
    }
    if (message instanceof PeerMessage.Consensus) {
      peerIdsByNodeId.computeIfAbsent(frame.senderId(), _ -> new HashSet<>()).add(frame.receiverId());
    } else if ((frame.senderId() == observedNodeId || frame.receiverId() == observedNodeId)
        && !(message instanceof Response || message instanceof PeerMessage)) {
      Object request = switch (message) {
        case LogRequest.CallController call -> call.request();
        case LogRequest.Control control -> control.command();
        case LogRequest.Inspect inspect -> inspect.query();
        default -> message;
      };
      frameCountsByType.merge(request.getClass().getSimpleName(), 1L, Long::sum);
    }
  }
}
