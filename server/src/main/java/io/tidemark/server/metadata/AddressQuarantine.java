package io.tidemark.server.metadata;

import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.ValueFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of a cluster from joining its original. If the configuration shares no address with the stored catalog,
 * the node neither dials nor advertises the catalog's addresses. They are stored, because the catalog soon lists the
 * new ones too. Runs on the metadata log's event loop.
 */
public final class AddressQuarantine {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressQuarantine.class);

  /** The stored form. */
  record State(List<NodeInfo> nodes) {}

  private final NodeConfig config;
  private final NodeDirectory directory;
  private final Executor diskExecutor;
  private final ValueFile<State> file;
  private Runnable onEnded = () -> {};
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  /** Whether the node has neither a stored catalog nor a current one, nor an answer of a seed. */
  private boolean isCatalogEmpty;
  private boolean awaitsPeer;

  public AddressQuarantine(NodeConfig config, NodeDirectory directory, StorageContext storage) {
    this.config = config;
    this.directory = directory;
    diskExecutor = storage.maintenanceExecutor();
    file = new ValueFile<>(storage.fileSystem(), config.dataDirectory().toAbsolutePath().resolve("former-addresses"),
        "TMFA", State.class);
  }

  /** Must precede the use of {@code storedCatalog}. Runs {@code listener} if the quarantine ends later. Blocks. */
  public void start(Catalog storedCatalog, Runnable listener) throws IOException {
    onEnded = listener;
    List<NodeInfo> stored = file.readValue().map(State::nodes).orElse(List.of());
    List<NodeInfo> listed = storedCatalog.getNodes().stream().map(NodeEntry::node).toList();
    isCatalogEmpty = listed.isEmpty();
    List<NodeInfo> quarantined = Stream.of(stored, listed).filter(nodes -> nodes.stream().noneMatch(this::isConfigured))
        .flatMap(List::stream).filter(node -> node.nodeId() != config.nodeId()).distinct().toList();
    if (!quarantined.equals(stored)) {
      file.writeValue(new State(quarantined));
    }
    directory.setQuarantinedNodes(quarantined);
    if (!quarantined.isEmpty() || !listed.isEmpty() && listed.stream().noneMatch(this::isConfigured)) {
      directory.markPossibleCopy();
    }
    List<Integer> nodeIds = storedCatalog.getNodes().stream()
        .filter(entry -> entry.state() != NodeState.REMOVED && directory.isQuarantined(entry.node()))
        .map(NodeEntry::getNodeId).toList();
    if (!nodeIds.isEmpty()) {
      LOGGER.warn("every configured address has changed, so this node may be a copy, and ignores the former addresses"
          + " of nodes {}. If members of this cluster still use them, name one in the setting 'peer-addresses'",
          nodeIds);
    }
  }

  /**
   * Ends the quarantine if it covers {@code node}, which has connected to this one or has answered as a seed. Neither
   * happens to a copy: its original does not know it, and its seeds are copies too.
   */
  public void confirmMember(NodeInfo node) {
    if (!directory.isQuarantined(node)) {
      return;
    }
    LOGGER.info("node {} at {} is a member, so this node uses the former addresses again", node.nodeId(),
        node.address());
    replaceNodes(List.of());
    onEnded.run();
  }

  /**
   * Must precede each use of a current catalog. A founder has no seed, so if it has an empty disk and other nodes have
   * joined, it uses no listed address until its peers have told it which to ignore.
   */
  public void checkCatalog(Catalog catalog) {
    awaitsPeer |= isCatalogEmpty && catalog.getNodes().stream().anyMatch(entry -> entry.state() != NodeState.REMOVED
        && config.nodes().stream().noneMatch(founder -> founder.nodeId() == entry.getNodeId()));
    isCatalogEmpty = false;
  }

  public boolean awaitsPeer() {
    return awaitsPeer;
  }

  /** Takes over the quarantine of a peer, because a node with an empty disk cannot tell that it joins a copy. */
  void adoptQuarantine(List<NodeInfo> peerNodes) {
    List<NodeInfo> nodes = peerNodes.stream().filter(node -> node.nodeId() != config.nodeId()).distinct().toList();
    if ((isCatalogEmpty || awaitsPeer) && !nodes.isEmpty() && directory.listQuarantinedNodes().isEmpty()
        && nodes.stream().noneMatch(this::isConfigured)) {
      LOGGER.warn("a peer may be a copy, so this node ignores the former addresses of nodes {} too",
          nodes.stream().map(NodeInfo::nodeId).distinct().toList());
      directory.markPossibleCopy();
      replaceNodes(nodes);
    }
    isCatalogEmpty = false;
    if (awaitsPeer) {
      awaitsPeer = false;
      onEnded.run();
    }
  }

  private void replaceNodes(List<NodeInfo> nodes) {
    directory.setQuarantinedNodes(nodes);
    lastWrite = lastWrite.thenRunAsync(() -> {
      try {
        file.writeValue(new State(nodes));
      } catch (IOException e) {
        LOGGER.warn("cannot store which former addresses to ignore, so a restart undoes the change: {}", e.toString());
      }
    }, diskExecutor);
  }

  private boolean isConfigured(NodeInfo node) {
    return config.seeds().contains(node.address()) || node.address().equals(config.peerAddresses().get(node.nodeId()))
        || Stream.concat(Stream.of(config.getOwnNode()), config.nodes().stream())
            .anyMatch(entry -> entry.nodeId() == node.nodeId() && entry.address().equals(node.address()));
  }
}
