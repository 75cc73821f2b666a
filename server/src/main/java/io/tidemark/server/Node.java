package io.tidemark.server;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.metadata.ClusterFounding;
import io.tidemark.server.metadata.MetadataLog;
import io.tidemark.server.replica.FoundingProof;
import io.tidemark.server.replica.HistoryRecorder;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.NodeSampler;
import io.tidemark.server.replica.PersistentMarkerService;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.replica.ShutdownHandover;
import io.tidemark.server.request.MetadataService;
import io.tidemark.server.request.RequestRouter;
import io.tidemark.server.runtime.AccessUploadClaims;
import io.tidemark.server.runtime.ArchiveResources;
import io.tidemark.server.runtime.FetchRanges;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.security.NodeSecurity;
import io.tidemark.storage.DataDirectory;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.marker.PersistentMarkerStore;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node of a cluster: its data directory, its replicas, its copy of the catalog, and its listener. */
public final class Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  private final DataDirectory dataDirectory;
  private final NodeServices services;
  private final ReplicaManager replicas;
  private final MetadataService metadata;
  private final RequestRouter router;
  private final Network network;
  private final NodeSecurity security;

  private Node(NodeConfig config, NodeEnvironment environment, DataDirectory dataDirectory) throws IOException {
    this.dataDirectory = dataDirectory;
    services = NodeServices.create(config, environment);
    List<LogDescriptor> storedLogs = dataDirectory.listReplicas();
    replicas = new ReplicaManager(config, environment, dataDirectory, services);
    metadata = new MetadataService(replicas, environment, dataDirectory, storedLogs);
    router = new RequestRouter(replicas, metadata);
    services.archives().setGrantSource(new ArchiveResources.GrantSource(metadata.getAccessStore()::getVersion,
        name -> metadata.getAccessStore().describeAccess(services.nodeDirectory().getIdentity().getUuid(), name),
        () -> metadata.getAccessStore().describeSiteAccess(services.nodeDirectory().getIdentity().getUuid()),
        new AccessUploadClaims()));
    services.rollbackFound().thenRun(metadata.getAccessStore()::distrustStoredCopy);
    network = environment.network();
    security = new NodeSecurity(config, network, metadata.getAccessStore(), router.createMetadataPort(),
        services.resources(), services.clock()::getTimeMillis);
    network.listen(config.listenAddress(),
        connection -> security.guardConnection(connection, router.acceptConnection(connection),
            services.nodeDirectory().getIdentity()));
    storedLogs.forEach(descriptor -> replicas.startReplica(descriptor, FoundingProof.NONE));
    metadata.start();
  }

  /**
   * Prepares an empty data directory as a founding member of a new cluster. A node that starts on an empty directory
   * without this step takes itself to have lost its data, and so does a formatted one that finds the cluster founded.
   *
   * @return the former peers that an only founder will ask, according to {@code markerStore}
   */
  public static List<NodeInfo> format(NodeConfig config, StorageContext storage, PersistentMarkerStore markerStore)
      throws IOException {
    try (DataDirectory directory = openDataDirectory(config, storage)) {
      if (!directory.wasEmpty()) {
        throw new IOException("data directory " + config.dataDirectory() + " is already in use by node "
            + config.nodeId() + "; a cluster is formatted once. Start the node with 'tidemark server'");
      }
      List<NodeInfo> formerPeers = PersistentMarkerService.listFormerPeers(config, markerStore);
      ClusterFounding.formatDirectory(config, storage, directory, formerPeers);
      return formerPeers;
    }
  }

  /** Opens the data directory and listens. Replicas recover in the background. */
  public static Node start(NodeConfig config, NodeEnvironment environment) throws IOException {
    DataDirectory directory = openDataDirectory(config, environment.storage());
    try {
      Node node = new Node(config, environment, directory);
      LOGGER.info("node {} of cluster {} listens on {}", config.nodeId(), config.clusterId(), config.listenAddress());
      if (directory.wasEmpty() && config.seeds().isEmpty()) {
        LOGGER.warn("data directory {} was empty, so this node recovers from its peers. To found a new cluster"
            + " instead, empty it and run 'tidemark format' on every node", config.dataDirectory());
      }
      return node;
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  public Optional<LogReplica> getReplica(long logId) {
    return Optional.ofNullable(replicas.findReplica(logId));
  }

  /** Returns how much of the metadata log this node's catalog covers. Callable from any thread. */
  public long getCatalogOffset() {
    return metadata.getCatalogOffset();
  }

  /** Use it only on the event loop of {@link #getClient}. */
  public MetadataLog getMetadataLog() {
    return metadata.getMetadataLog();
  }

  public NodeSecurity getSecurity() {
    return security;
  }

  /** Returns the network, whose connections carry the node's own identity and so have every right. */
  public Network getNetwork() {
    return network;
  }

  /** Returns a client with the node's own identity, on the event loop of the metadata log. */
  public AsyncClient getClient() {
    return replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).client();
  }

  /** Returns a handler for one client's requests. To check rights, wrap it in {@link NodeSecurity#guardRequests}. */
  public ConnectionListener createClientListener() {
    return router.createClientListener();
  }

  public NodeSampler getSampler() {
    return new NodeSampler(replicas);
  }

  /** Starts to record the history of each replica. */
  public void startHistory() {
    HistoryRecorder.startRecorders(replicas);
  }

  /** Returns how often the replicas have run. The result is exact only if one thread runs all event loops. */
  public long countReplicaTurns() {
    return replicas.getLoopContexts().stream().mapToLong(EventLoopContext::getReplicaTurnCount).sum();
  }

  public NodeResources getResources() {
    return services.resources();
  }

  public FetchRanges getFetchRanges() {
    return services.fetchRanges();
  }

  /** Returns the read proxies that have announced themselves to this node, silent ones included. */
  public List<ProxyInfo> listProxies() {
    return services.proxies().findProxies(NodeRequest.ProxySearch.FOR_OPERATOR, "").proxies();
  }

  public NodeDirectory getNodeDirectory() {
    return services.nodeDirectory();
  }

  /** Hands over every leadership that has a successor, and returns the number of logs that this node still leads. */
  public CompletableFuture<Integer> transferLeaderships() {
    return ShutdownHandover.transferLeaderships(replicas);
  }

  /** Stops the replicas and releases the data directory. The caller closes the network afterwards. */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.allOf(metadata.close(), replicas.stopAll()).thenRun(() -> {
      services.close();
      try {
        dataDirectory.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private static DataDirectory openDataDirectory(NodeConfig config, StorageContext storage) throws IOException {
    return DataDirectory.open(storage, config.dataDirectory(), config.clusterId(), config.nodeId(),
        config.reuseSegments(), config.getSharedFlushOptions());
  }
}
