package io.tidemark.server.metadata;

import io.tidemark.client.internal.Failures;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.placement.NodeRing;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.peer.PeerHealth;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.NodeSpace;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the controller about transitions only: that this node is new, has changed or is back, and that a peer has gone
 * silent. Runs on the metadata log's event loop.
 */
public final class NodeReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeReporter.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final long SILENCE_CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  /** Watched in addition to the peers of logs, so that a node without replicas, or a whole copyset, is missed too. */
  private static final int RING_SUCCESSOR_COUNT = 2;

  private final NodeInfo ownNode;
  private final NodeSpace space;
  private final long bootNonce;
  private final MetadataLog metadataLog;
  private final PeerHealth peerHealth;
  private final EventLoop eventLoop;
  private final Consumer<Throwable> onFatalError;
  private final Set<Integer> reportingNodeIds = new HashSet<>();
  private Set<Integer> silentNodeIds = Set.of();
  private long lastSilenceCheckNanos;
  private boolean ringOutdated;
  private boolean registering;
  private boolean removalLogged;
  private String lastProblem = "";

  public NodeReporter(ReplicaManager replicas, MetadataLog metadataLog, Consumer<Throwable> onFatalError) {
    this.metadataLog = metadataLog;
    space = replicas.getSpace();
    this.onFatalError = onFatalError;
    ownNode = replicas.getConfig().getOwnNode();
    bootNonce = replicas.getBootNonce();
    peerHealth = replicas.getPeerHealth();
    eventLoop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).eventLoop();
    lastSilenceCheckNanos = eventLoop.getNanoTime();
  }

  public void onNodesChanged() {
    ringOutdated = true;
  }

  /** Call it a few times a second while the catalog is current. */
  public void reportTransitions() {
    Optional<NodeEntry> ownEntry = metadataLog.getCatalog().findNode(ownNode.nodeId());
    if (ownEntry.filter(entry -> entry.state() == NodeState.REMOVED).isPresent()) {
      if (!removalLogged) {
        removalLogged = true;
        peerHealth.watchPeers(this, Set.of(), _ -> {});
        LOGGER.warn("node {} is decommissioned and can be stopped; to use this host again, start it with an empty data"
            + " directory and a new node-id", ownNode.nodeId());
      }
      return;
    }
    // A controller of format 1 does not record the boot nonce.
    boolean comparesNonce = metadataLog.getCatalog().getFormatVersion() >= FormatVersion.V2;
    if (!registering && ownEntry
        .filter(entry -> entry.describes(ownNode, space.getCapacityBytes(),
            comparesNonce ? bootNonce : entry.bootNonce()))
        .isEmpty()) {
      registerNode();
    }
    if (eventLoop.getNanoTime() - lastSilenceCheckNanos >= SILENCE_CHECK_INTERVAL_NANOS && ownEntry.isPresent()) {
      lastSilenceCheckNanos = eventLoop.getNanoTime();
      updateRing();
      reportSilentPeers();
    }
  }

  private void registerNode() {
    registering = true;
    metadataLog.callController(new ControllerRequest.RegisterNode(ownNode), TIMEOUT).whenComplete((_, error) -> {
      registering = false;
      Failure failure = error == null ? null : Failures.unwrapFailure(error);
      if (failure != null && failure.code() == ErrorCode.INVALID_ARGUMENT) {
        onFatalError.accept(new IllegalStateException("the cluster refuses this node: " + failure.message()));
      } else if (failure != null && !failure.message().equals(lastProblem)) {
        lastProblem = failure.message();
        LOGGER.warn("cannot register with the controller, retrying: {}", lastProblem);
      }
    });
  }

  /** The ring skips nodes that are listed as down, so every node that is listed as up has a watcher that is too. */
  private void updateRing() {
    if (ringOutdated) {
      ringOutdated = false;
      List<Integer> upNodeIds = metadataLog.getCatalog().getNodes().stream().filter(NodeReporter::isListedAsUp)
          .map(NodeEntry::getNodeId).toList();
      peerHealth.watchPeers(this,
          new TreeSet<>(NodeRing.findSuccessors(ownNode.nodeId(), upNodeIds, RING_SUCCESSOR_COUNT)), _ -> {});
    }
  }

  /** A peer is reported once it is down at two checks in a row, so that a quick restart changes nothing. */
  private void reportSilentPeers() {
    Set<Integer> previous = silentNodeIds;
    silentNodeIds = new TreeSet<>(peerHealth.listDownPeers());
    for (int nodeId : silentNodeIds) {
      if (previous.contains(nodeId)
          && metadataLog.getCatalog().findNode(nodeId).filter(NodeReporter::isListedAsUp).isPresent()
          && reportingNodeIds.add(nodeId)) {
        metadataLog.callController(new ControllerRequest.ReportSilentNode(nodeId), TIMEOUT)
            .whenComplete((_, _) -> reportingNodeIds.remove(nodeId));
      }
    }
  }

  private static boolean isListedAsUp(NodeEntry entry) {
    return entry.isUp() && entry.state() != NodeState.REMOVED;
  }
}
