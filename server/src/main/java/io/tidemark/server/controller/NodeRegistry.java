package io.tidemark.server.controller;

import io.tidemark.client.TidemarkException;
import io.tidemark.core.placement.FailurePolicy;
import io.tidemark.core.placement.NodeLoad;
import io.tidemark.core.placement.PlacedNode;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.config.ControllerConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's nodes, with its unfinished writes applied. Whether a node is up is decided by the controller's own
 * probe, which it sends only when a node or a peer reports a transition, or a log is about to be placed there.
 */
final class NodeRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRegistry.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  /** A node that is listed as down is probed only in case it has just returned, which must not delay a creation. */
  private static final Duration DOWN_PROBE_TIMEOUT = Duration.ofMillis(200);
  private static final long PROBE_LIFETIME_NANOS = Duration.ofMillis(100).toNanos();

  private record Probe(long startNanos, CompletableFuture<Optional<StatusResponse.NodeDescription>> answer) {}

  private final ControllerContext context;
  private final FailurePolicy failurePolicy;
  private final long startMillis;
  private final long startNanos;
  private final Map<Integer, NodeEntry> entries = new TreeMap<>();
  private final Map<Integer, Probe> probes = new HashMap<>();
  /** The nodes that were reported as silent and wait for their probe. */
  private final Map<Integer, CompletableFuture<Void>> queuedProbes = new TreeMap<>();
  private final CallPacer probePacer;
  /** The nodes that are down, undersized or leaving, which are the only ones that a tick looks at. */
  private final Set<Integer> irregularNodeIds = new TreeSet<>();
  /** Never later than this node's clock, so that a controller whose clock was ahead does not postpone a repair. */
  private final Map<Integer, Long> downSinceMillisByNodeId = new HashMap<>();
  private final Map<Integer, Long> failureMillisByNodeId = new HashMap<>();
  private final Map<Integer, Long> undersizedSinceNanosByNodeId = new HashMap<>();
  private long smallestCapacityBytes = Long.MAX_VALUE;
  private int requiredFormatVersion;
  private Runnable onChanged = () -> {};

  NodeRegistry(ControllerContext context) {
    this.context = context;
    startMillis = context.clock.getTimeMillis();
    startNanos = context.eventLoop.getNanoTime();
    probePacer = new CallPacer(context);
    ControllerConfig config = context.config.controller();
    failurePolicy = new FailurePolicy(config.repairDelay(), config.rackRepairDelay());
    context.catalog.getNodes().forEach(this::putEntry);
    entries.values().forEach(entry -> failurePolicy.recordOutage(entry.node().rack(),
        Math.min(startMillis, entry.rackOutageMillis())));
    updateFailureTimes();
  }

  void setListener(Runnable listener) {
    onChanged = listener;
  }

  Optional<NodeEntry> findEntry(int nodeId) {
    return Optional.ofNullable(entries.get(nodeId));
  }

  /** Returns when the replicas of a node that is down are due to be replaced, or 0. */
  long getFailureMillis(int nodeId) {
    return failureMillisByNodeId.getOrDefault(nodeId, 0L);
  }

  /** Founders are members before they have ever run, so that the first logs get all their voters. */
  void addFounders() {
    context.config.nodes().stream().filter(node -> !entries.containsKey(node.nodeId()))
        .forEach(node -> writeEntry(new NodeEntry(node, 0, NodeState.ACTIVE, 0, 0), "", 0));
  }

  CompletableFuture<?> registerNode(NodeInfo node) {
    Names.requireValidName("rack", node.rack());
    if (node.nodeId() < 1) {
      throw new IllegalArgumentException("node-id=" + node.nodeId() + " is not positive");
    }
    NodeEntry known = entries.get(node.nodeId());
    if (known != null && known.state() == NodeState.REMOVED) {
      // The node learns of its removal from the catalog.
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Optional<StatusResponse.NodeDescription>> previous = known == null
        || known.node().address().equals(node.address())
            ? CompletableFuture.completedFuture(Optional.empty())
            : context.loop.describeNode(known.node(), PROBE_TIMEOUT);
    return previous.thenCombine(context.loop.describeNode(node, PROBE_TIMEOUT), (holder, answer) -> {
      StatusResponse.NodeDescription description = answer.orElseThrow(() -> TidemarkException.of(ErrorCode.OVERLOADED,
          "the controller cannot reach node " + node.nodeId() + " at its advertised address " + node.address()));
      if (holder.isPresent() && holder.get().processNonce() != description.processNonce()) {
        throw new IllegalArgumentException("node " + node.nodeId() + " is running at " + holder.get().node().address()
            + "; give the node at " + node.address() + " an unused node-id");
      }
      requireClusterFormat(description);
      return description;
    }).thenCompose(this::recordAnswer);
  }

  /** Returns the members, including those whose record is not committed yet. */
  List<NodeEntry> listMembers() {
    return entries.values().stream().filter(entry -> entry.state() != NodeState.REMOVED).toList();
  }

  /** Refuses nodes with an older format from now on, before the catalog does. */
  void requireFormat(int formatVersion) {
    requiredFormatVersion = formatVersion;
  }

  private void requireClusterFormat(StatusResponse.NodeDescription description) {
    int clusterFormat = Math.max(requiredFormatVersion, context.catalog.getFormatVersion());
    int nodeFormat = FormatVersion.fromField(description.formatVersion());
    if (nodeFormat < clusterFormat) {
      throw new IllegalArgumentException("node " + description.node().nodeId() + " reads format version " + nodeFormat
          + ", but the cluster uses version " + clusterFormat + "; upgrade the node");
    }
  }

  /** Like {@link #probeNode}, but paced, because all nodes of a rack are reported at once. */
  CompletableFuture<?> probeSilentNode(int nodeId) {
    CompletableFuture<Void> turn = queuedProbes.get(nodeId);
    if (turn == null) {
      turn = new CompletableFuture<>();
      queuedProbes.put(nodeId, turn);
      probePacer.submitCall(() -> Objects.requireNonNull(queuedProbes.remove(nodeId)).complete(null));
    }
    return turn.thenCompose(_ -> probeNode(nodeId));
  }

  void close() {
    queuedProbes.values().forEach(turn -> turn.completeExceptionally(ControllerContext.createClosedException()));
  }

  /** Asks a member for its description and records whether it answers. Concurrent calls share one probe. */
  CompletableFuture<Optional<StatusResponse.NodeDescription>> probeNode(int nodeId) {
    NodeEntry entry = entries.get(nodeId);
    if (entry == null || entry.state() == NodeState.REMOVED) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long now = context.eventLoop.getNanoTime();
    Probe probe = probes.get(nodeId);
    if (probe == null || probe.answer().isDone() && now - probe.startNanos() > PROBE_LIFETIME_NANOS) {
      probe = new Probe(now,
          context.loop.describeNode(entry.node(), entry.isUp() ? PROBE_TIMEOUT : DOWN_PROBE_TIMEOUT)
              .thenApply(answer -> {
                context.runGuarded(() -> answer.ifPresentOrElse(this::recordAnswer, () -> recordSilence(entry)));
                return answer;
              }));
      probes.put(nodeId, probe);
    }
    return probe.answer();
  }

  /** {@code actor} and {@code token} are those of an operator's request. */
  CompletableFuture<?> writeEntry(NodeEntry entry, String actor, long token) {
    putEntry(entry);
    onChanged.run();
    return context.appendRecord(new CatalogRecord.NodeChanged(entry, actor, token));
  }

  /** Sets the nodes that cannot hold their budgets. Like a node that is down, each fails after the repair delay. */
  void setUndersizedNodes(Set<Integer> nodeIds) {
    undersizedSinceNanosByNodeId.keySet().retainAll(nodeIds);
    for (int nodeId : nodeIds) {
      if (undersizedSinceNanosByNodeId.putIfAbsent(nodeId, context.eventLoop.getNanoTime()) == null) {
        irregularNodeIds.add(nodeId);
        LOGGER
            .warn("the disk of node {} is too small for the budgets of its logs; enlarge it or lower their max-bytes, "
                + "or its replicas are rebuilt elsewhere after repair-delay", nodeId);
      }
    }
  }

  /** Lets nodes fail whose delay has passed, and removes those that have finished leaving. */
  void onTick() {
    updateFailureTimes();
    for (int nodeId : List.copyOf(irregularNodeIds)) {
      NodeEntry entry = Objects.requireNonNull(entries.get(nodeId));
      NodeLoad load = context.layout.getNode(nodeId);
      if (entry.state() == NodeState.DECOMMISSIONING && load.getLogIds().isEmpty()
          && context.catalog.getReplicaCount(nodeId) == 0 && !context.unrecordedMoves.hasMoveTo(nodeId)) {
        LOGGER.info("node {} holds no more replicas and is removed from the cluster", nodeId);
        writeEntry(entry.withState(NodeState.REMOVED), "", 0);
      } else if (computeRole(entry) != load.getNode().role()) {
        if (computeRole(entry) == PlacedNode.Role.FAILED && !entry.isUp()) {
          LOGGER.warn("node {} has been down since {}, so its {} replicas are rebuilt on other nodes where possible",
              nodeId, Instant.ofEpochMilli(entry.downSinceMillis()), load.getLogIds().size());
        }
        putEntry(entry);
        onChanged.run();
      }
    }
  }

  private void updateFailureTimes() {
    long nowMillis = getSteadyTimeMillis();
    if (!downSinceMillisByNodeId.isEmpty()) {
      downSinceMillisByNodeId.replaceAll((_, millis) -> Math.min(millis, nowMillis));
      failureMillisByNodeId.putAll(failurePolicy.computeFailureTimes(entries.values().stream()
          .filter(node -> node.state() != NodeState.REMOVED).map(node -> new FailurePolicy.Liveness(node.getNodeId(),
              node.node().rack(), downSinceMillisByNodeId.getOrDefault(node.getNodeId(), 0L)))
          .toList(), nowMillis));
    }
  }

  private CompletableFuture<?> recordAnswer(StatusResponse.NodeDescription description) {
    NodeInfo node = description.node();
    NodeEntry known = entries.get(node.nodeId());
    if (known != null && (known.state() == NodeState.REMOVED
        || known.describes(node, description.capacityBytes(), description.bootNonce()))) {
      return CompletableFuture.completedFuture(null);
    }
    if (known == null || !known.isUp()) {
      LOGGER.info("node {} at {} {}", node.nodeId(), node.address(), known == null ? "joins the cluster" : "is up");
    }
    probes.computeIfPresent(node.nodeId(), (_, probe) -> probe.answer().isDone() ? null : probe);
    return writeEntry(new NodeEntry(node, description.capacityBytes(), known == null ? NodeState.ACTIVE : known.state(),
        0, description.bootNonce(), failurePolicy.getOutageMillis(node.rack())), "", 0);
  }

  /** The node may have registered anew while the probe of {@code probed} was under way. */
  private void recordSilence(NodeEntry probed) {
    if (probed.isUp() && probed.equals(entries.get(probed.getNodeId()))) {
      LOGGER.warn("node {} at {} is down; unless it returns, its replicas are rebuilt elsewhere after repair-delay",
          probed.getNodeId(), probed.node().address());
      writeEntry(new NodeEntry(probed.node(), probed.capacityBytes(), probed.state(),
          Math.max(1, getSteadyTimeMillis()), probed.bootNonce(), probed.rackOutageMillis()), "", 0);
    }
  }

  private void putEntry(NodeEntry entry) {
    int nodeId = entry.getNodeId();
    entries.put(nodeId, entry);
    irregularNodeIds.remove(nodeId);
    if (entry.isUp() || entry.state() == NodeState.REMOVED) {
      downSinceMillisByNodeId.remove(nodeId);
      failureMillisByNodeId.remove(nodeId);
    } else {
      downSinceMillisByNodeId.putIfAbsent(nodeId, entry.downSinceMillis());
    }
    if (entry.state() == NodeState.REMOVED) {
      context.layout.removeNode(nodeId);
      probes.remove(nodeId);
      return;
    }
    if (!entry.isUp() || entry.state() == NodeState.DECOMMISSIONING
        || undersizedSinceNanosByNodeId.containsKey(nodeId)) {
      irregularNodeIds.add(nodeId);
    }
    placeNode(entry);
    if (entry.capacityBytes() > 0 && entry.capacityBytes() < smallestCapacityBytes) {
      smallestCapacityBytes = entry.capacityBytes();
      entries.values().stream().filter(other -> other.capacityBytes() == 0 && other.state() != NodeState.REMOVED)
          .forEach(this::placeNode);
    }
  }

  /** A node that has never answered is taken to equal the smallest that has. */
  private void placeNode(NodeEntry entry) {
    long capacityBytes = entry.capacityBytes() > 0 ? entry.capacityBytes() : smallestCapacityBytes;
    context.layout.putNode(new PlacedNode(entry.getNodeId(), entry.node().rack(),
        SpaceDivision.computeUsableBytes(capacityBytes), entry.isUp(), computeRole(entry)));
  }

  /** Returns a wall clock that has not stepped since this controller started, so that no step changes a delay. */
  private long getSteadyTimeMillis() {
    return startMillis + Duration.ofNanos(context.eventLoop.getNanoTime() - startNanos).toMillis();
  }

  private PlacedNode.Role computeRole(NodeEntry entry) {
    if (entry.state() == NodeState.DECOMMISSIONING) {
      return PlacedNode.Role.LEAVING;
    }
    long failureMillis = getFailureMillis(entry.getNodeId());
    Long undersizedNanos = undersizedSinceNanosByNodeId.get(entry.getNodeId());
    if (failureMillis != 0 && getSteadyTimeMillis() >= failureMillis) {
      return PlacedNode.Role.FAILED;
    }
    if (undersizedNanos != null
        && context.eventLoop.getNanoTime() - undersizedNanos >= context.config.controller().repairDelay().toNanos()) {
      return entry.state() == NodeState.DRAINED ? PlacedNode.Role.FAILED : PlacedNode.Role.UNDERSIZED;
    }
    return entry.state() == NodeState.DRAINED ? PlacedNode.Role.DRAINED : PlacedNode.Role.SERVING;
  }
}
