package io.tidemark.server.request;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.controller.ControllerHost;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.metadata.AddressQuarantine;
import io.tidemark.server.metadata.AdoptionReporter;
import io.tidemark.server.metadata.CapacityMonitor;
import io.tidemark.server.metadata.CatalogFile;
import io.tidemark.server.metadata.CatalogUploader;
import io.tidemark.server.metadata.ClusterFounding;
import io.tidemark.server.metadata.DiskProbe;
import io.tidemark.server.metadata.DuplicateCheck;
import io.tidemark.server.metadata.LogAdministration;
import io.tidemark.server.metadata.LogLookup;
import io.tidemark.server.metadata.LogReporter;
import io.tidemark.server.metadata.MetadataLocator;
import io.tidemark.server.metadata.MetadataLog;
import io.tidemark.server.metadata.NodeReporter;
import io.tidemark.server.metadata.ReplicaReconciler;
import io.tidemark.server.peer.PeerProbes;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.NodeSpace;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.runtime.WarmUpControl;
import io.tidemark.server.security.AccessStore;
import io.tidemark.storage.DataDirectory;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A node's part in the cluster: it follows the catalog, keeps the replicas in line with it, reports to the controller,
 * runs the controller while it leads the metadata log, and answers requests about logs and nodes. Runs on one event
 * loop.
 */
public final class MetadataService {
  private static final Duration ADOPTION_DELAY = Duration.ofSeconds(10);
  private static final Duration MISSING_LOG_BARRIER_TIMEOUT = Duration.ofMillis(250);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private final NodeConfig config;
  private final NodeDirectory nodeDirectory;
  private final NodeServices services;
  private final EventLoop eventLoop;
  private final long processNonce;
  private final long bootNonce;
  private final NodeSpace space;
  private final long maxReplicaCount;
  private final int formatVersion;
  private final WarmUpControl warmUp;
  private final Consumer<Throwable> onFatalError;
  private final AddressQuarantine quarantine;
  private final MetadataLocator locator;
  private final MetadataLog metadataLog;
  private final AccessStore accessStore;
  private final ResponseExecutor executor;
  private final CatalogFile catalogFile;
  private final ClusterFounding founding;
  private final DuplicateCheck duplicateCheck;
  private final ReplicaReconciler reconciler;
  private final LogLookup logLookup;
  private final LogAdministration administration;
  private final NodeReporter nodeReporter;
  private final LogReporter logReporter;
  private final AdoptionReporter adoptionReporter;
  private final CatalogUploader catalogUploader;
  private final ControllerHost controllerHost;
  private final DiskProbe diskProbe;
  private final CapacityMonitor capacityMonitor;
  private final PeerProbes peerProbes;
  /** When a current catalog first lacked a log that is newer than it. */
  private OptionalLong firstUnlistedNanos = OptionalLong.empty();
  private boolean closed;

  /** Reads the stored catalog. {@code storedLogs} are the replicas that the node found on its disk. */
  public MetadataService(ReplicaManager replicas, NodeEnvironment environment, DataDirectory dataDirectory,
      List<LogDescriptor> storedLogs) throws IOException {
    config = replicas.getConfig();
    services = replicas.getServices();
    nodeDirectory = replicas.getNodeDirectory();
    EventLoopContext loop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID);
    eventLoop = loop.eventLoop();
    warmUp = environment.warmUp();
    onFatalError = environment.onFatalError();
    maxReplicaCount = replicas.getResources().getReplicaLimit().getMaxPlacedCount();
    formatVersion = environment.formatVersion();
    processNonce = environment.random().nextLong() | 1;
    bootNonce = replicas.getBootNonce();
    space = replicas.getSpace();
    capacityMonitor = new CapacityMonitor(environment.storage(), config.dataDirectory(), space, eventLoop);
    quarantine = new AddressQuarantine(config, nodeDirectory, environment.storage());
    locator = new MetadataLocator(replicas, quarantine);
    accessStore = new AccessStore(environment.storage(), config.dataDirectory(),
        retry -> loop.eventLoop().execute(() -> loop.eventLoop().schedule(CatalogFile.RETRY_DELAY_NANOS, retry)));
    metadataLog = new MetadataLog(loop.client(), locator, accessStore, config.security().tlsFiles().isPresent(),
        this::applyChanges);
    Catalog catalog = metadataLog.getCatalog();
    catalogFile = new CatalogFile(environment.storage(), config.dataDirectory(), eventLoop, metadataLog);
    catalogFile.loadCatalog();
    nodeDirectory.raiseClusterFormat(catalog.getFormatVersion());
    quarantine.start(catalog, () -> catalog.getNodes().forEach(this::updateDirectory));
    catalog.getNodes().forEach(this::updateDirectory);
    Stream.concat(storedLogs.stream().map(LogMetadata::of), catalog.getLogs().stream())
        .filter(log -> log.getLogId() == LogDescriptor.METADATA_LOG_ID).forEach(locator::acceptEntry);
    founding = new ClusterFounding(replicas, environment.storage(), dataDirectory, catalog,
        storedLogs.stream().anyMatch(log -> log.logId() != LogDescriptor.METADATA_LOG_ID));
    reconciler = new ReplicaReconciler(replicas, catalog, processNonce, dataDirectory.listLogIds());
    logLookup = new LogLookup(replicas, metadataLog, locator, storedLogs);
    administration = new LogAdministration(nodeDirectory, loop.client(), metadataLog);
    nodeReporter = new NodeReporter(replicas, metadataLog, environment.onFatalError());
    logReporter = new LogReporter(replicas, metadataLog);
    catalogUploader = new CatalogUploader(config.clusterId(), services.archives(), eventLoop);
    adoptionReporter = new AdoptionReporter(replicas, metadataLog);
    duplicateCheck = new DuplicateCheck(loop, catalog, config.getOwnNode(), processNonce, onFatalError);
    controllerHost = new ControllerHost(replicas, metadataLog, environment);
    peerProbes = replicas.getPeerHealth().getProbes();
    diskProbe = new DiskProbe(environment.storage(), config.dataDirectory(), eventLoop);
    executor = new ResponseExecutor(eventLoop);
  }

  /** Only for use on the metadata log's event loop. */
  public long getCatalogOffset() {
    return metadataLog.getCatalog().getNextOffset();
  }

  public AccessStore getAccessStore() {
    return accessStore;
  }

  public MetadataLog getMetadataLog() {
    return metadataLog;
  }

  public void start() {
    eventLoop.execute(() -> {
      duplicateCheck.start();
      founding.start(locator::startOwnReplica);
      locator.setListener(() -> eventLoop.execute(metadataLog::subscribe));
      metadataLog.subscribe();
      runTick();
    });
  }

  /** Completes once the catalog is stored. */
  public CompletableFuture<Void> close() {
    return CompletableFuture.supplyAsync(() -> {
      closed = true;
      duplicateCheck.close();
      controllerHost.close();
      reconciler.close();
      metadataLog.close();
      return CompletableFuture.allOf(catalogFile.close(), founding.close());
    }, eventLoop).thenCompose(stored -> stored);
  }

  void registerHandlers(RequestTable.Builder table) {
    new NodeStatusHandlers(executor, this::describeCluster, this::describeNode, diskProbe,
        peerProbes, services).registerHandlers(table);
    new CatalogHandlers(executor, logLookup, administration).registerHandlers(table);
    new ControllerHandlers(executor, metadataLog, controllerHost).registerHandlers(table);
  }

  /** Reports the address that a connecting peer has stated. May be called from any thread. */
  public void submitPeerAddress(NodeInfo peer) {
    Optional<NodeInfo> known = nodeDirectory.findNode(peer.nodeId());
    if (known.filter(node -> node.address().equals(peer.address())).isEmpty()) {
      eventLoop.execute(() -> {
        quarantine.confirmMember(peer);
        // A current catalog lists every member, so a node that it lacks is yet to join, or was removed.
        if (known.isPresent() || !metadataLog.isCurrent()) {
          locator.checkPeerAddress(peer);
        }
      });
    }
  }

  /** Answers a request for a log of which this node has no replica. May be called from any thread. */
  public void explainMissingReplica(long logId, Responder responder) {
    Failure unavailable = Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
        "node " + config.nodeId() + " has no replica of the log with id " + logId);
    executor.respondWith(() -> {
      Catalog known = metadataLog.getCatalog();
      if (logId == LogDescriptor.METADATA_LOG_ID || known.findById(logId).isPresent()) {
        return CompletableFuture.completedFuture(unavailable);
      }
      // This catalog may be behind, or restored from another history.
      return metadataLog.readCurrentCatalog(MISSING_LOG_BARRIER_TIMEOUT)
          .handle((_, error) -> explainUnlistedLog(logId, error == null).orElse(unavailable));
    }, responder);
  }

  /** Runs {@code action}, on any thread, unless the catalog denies the log; {@code responder} then gets the denial. */
  void runIfLogExists(long logId, Responder responder, Runnable action) {
    explainMissingReplica(logId, (response, _) -> {
      if (response instanceof Failure failure && failure.code() == ErrorCode.REPLICA_UNAVAILABLE) {
        action.run();
      } else {
        responder.respond(response);
      }
    });
  }

  /** Only a confirmed record of the deletion is proof. Any other denial is marked, so clients ask other replicas. */
  private Optional<Failure> explainUnlistedLog(long logId, boolean isConfirmed) {
    Catalog catalog = metadataLog.getCatalog();
    if (isConfirmed && catalog.isDeleted(logId)) {
      return Optional.of(Failure.of(ErrorCode.UNKNOWN_LOG, "the log with id " + logId + " was deleted"));
    }
    return catalog.isAbsent(logId) || isConfirmed && catalog.findById(logId).isEmpty() && hasAdoptionEnded()
        ? Optional.of(Failure
            .of(ErrorCode.UNKNOWN_LOG, "the log with id " + logId + " was deleted or discarded by a restore")
            .withUnconfirmedVersion(catalog.getNextOffset() + 1))
        : Optional.empty();
  }

  /** After a restore of only the metadata nodes, a log that the catalog lacks is about to be listed again. */
  private boolean hasAdoptionEnded() {
    if (firstUnlistedNanos.isEmpty()) {
      firstUnlistedNanos = OptionalLong.of(eventLoop.getNanoTime());
    }
    return eventLoop.getNanoTime() - firstUnlistedNanos.getAsLong() >= ADOPTION_DELAY.toNanos();
  }

  private Response describeCluster() {
    return new Response.ClusterDescription(config.clusterId(), config.nodeId(), nodeDirectory.listNodes(), processNonce,
        space.getCapacityBytes(), nodeDirectory.getClusterFormat());
  }

  private Response describeNode() {
    return new StatusResponse.NodeDescription(config.clusterId(), config.getOwnNode(), processNonce,
        space.getCapacityBytes(), locator.getAdvertisedLocation(), locator.getMembership(), warmUp.isRunning(),
        formatVersion, founding.describeFounding(), nodeDirectory.getIdentity().suggestUuid(), bootNonce,
        maxReplicaCount, nodeDirectory.listQuarantinedNodes());
  }

  private void runTick() {
    if (closed) {
      return;
    }
    eventLoop.schedule(TICK_INTERVAL.toNanos(), this::runTick);
    locator.queryIfDue(!metadataLog.isCurrent());
    controllerHost.onTick();
    logReporter.reportChanges();
    if (config.diskCapacityBytes() == 0) {
      capacityMonitor.onTick();
    }
    if (metadataLog.isCurrent()) {
      nodeReporter.reportTransitions();
      adoptionReporter.onTick();
      catalogUploader.onTick(metadataLog.getCatalog());
      locator.verifyLocation(metadataLog);
    }
  }

  private void applyChanges(Catalog.Changes changes) {
    if (!founding.acceptCatalog()) {
      onFatalError.accept(new IllegalStateException("the metadata log is that of another cluster named "
          + config.clusterId() + "; to join it, start this node on an empty data directory"));
      return;
    }
    Catalog catalog = metadataLog.getCatalog();
    nodeDirectory.raiseClusterFormat(catalog.getFormatVersion());
    quarantine.checkCatalog(catalog);
    boolean hasNewAddress = false;
    for (int nodeId : changes.nodeIds()) {
      hasNewAddress |= catalog.findNode(nodeId).map(this::updateDirectory).orElse(false);
      nodeReporter.onNodesChanged();
    }
    if (changes.logIds().contains(LogDescriptor.METADATA_LOG_ID)) {
      catalog.findById(LogDescriptor.METADATA_LOG_ID).ifPresent(locator::acceptEntry);
    }
    reconciler.reconcileChanges(changes);
    controllerHost.onCatalogChanged();
    catalogFile.scheduleWrite(hasNewAddress);
  }

  /** Returns whether the node's address is new. */
  private boolean updateDirectory(NodeEntry entry) {
    nodeDirectory.setDown(entry.getNodeId(), !entry.isUp());
    if (entry.state() == NodeState.REMOVED) {
      nodeDirectory.removeNode(entry.getNodeId());
      return false;
    }
    Optional<Address> previous = nodeDirectory.findNode(entry.getNodeId()).map(NodeInfo::address);
    if (!quarantine.awaitsPeer()) {
      nodeDirectory.putNode(entry.node());
    }
    nodeDirectory.setDrained(entry.getNodeId(), entry.state() != NodeState.ACTIVE);
    return !previous.equals(Optional.of(entry.node().address()));
  }
}
