package io.tidemark.server.metadata;

import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.MetadataLogDefinition;
import io.tidemark.server.cluster.ClusterIdentity;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.storage.DataDirectory;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.ValueFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which cluster a node belongs to, and stores that. Provisioning scripts format every empty disk, so formatting
 * proves nothing: a formatted voter of the metadata log founds a cluster only if no other founder knows of one. The
 * first election needs all these voters, so none of them can take a cluster that it is founding for an old one. Runs on
 * the metadata log's event loop.
 */
public final class ClusterFounding {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFounding.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final int ROUNDS_BEFORE_WARNING = 100;

  private final NodeConfig config;
  private final ReplicaManager replicas;
  private final DataDirectory dataDirectory;
  private final Catalog catalog;
  private final ClusterIdentity identity;
  private final EventLoopContext loop;
  private final Executor diskExecutor;
  private final ValueFile<ClusterIdentity.State> file;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private Runnable onDecided = () -> {};
  private boolean hasHistory;
  private boolean closed;
  private int roundCount;

  /** Reads the stored state. {@code hasStoredLogs} tells that the node has replicas of ordinary logs. */
  public ClusterFounding(ReplicaManager replicas, StorageContext storage, DataDirectory dataDirectory, Catalog catalog,
      boolean hasStoredLogs) throws IOException {
    this.replicas = replicas;
    this.dataDirectory = dataDirectory;
    this.catalog = catalog;
    hasHistory = hasStoredLogs;
    config = replicas.getConfig();
    identity = replicas.getNodeDirectory().getIdentity();
    loop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID);
    diskExecutor = storage.maintenanceExecutor();
    file = openFile(config, storage);
    identity.setState(file.readValue().orElse(ClusterIdentity.State.UNKNOWN));
  }

  /** Marks the empty data directory of a founder as formatted. {@code formerPeers} must be new too. Blocks. */
  public static void formatDirectory(NodeConfig config, StorageContext storage, DataDirectory directory,
      List<NodeInfo> formerPeers) throws IOException {
    LogDescriptor metadataLog = MetadataLogDefinition.createDescriptor(config.nodes());
    if (metadataLog.voters().contains(config.nodeId())) {
      boolean hasPeers = config.nodes().size() > 1 || !formerPeers.isEmpty();
      openFile(config, storage)
          .writeValue(new ClusterIdentity.State(ClusterIdentity.drawUuid(storage.random()), hasPeers, formerPeers));
      if (!hasPeers) {
        directory.createReplica(metadataLog, HardState.FOUNDING);
      }
    }
  }

  /** Runs {@code listener} once the node may start its replica of the metadata log. */
  public void start(Runnable listener) {
    onDecided = listener;
    if (!identity.getState().founding()) {
      listener.run();
    } else if (config.nodes().isEmpty()) {
      joinFoundedCluster("the setting 'seeds'");
    } else {
      askVoters();
    }
  }

  /** Completes once the state is stored. */
  public CompletableFuture<Void> close() {
    closed = true;
    return lastWrite;
  }

  /** Returns what this node tells a formatted founder. */
  public StatusResponse.NodeDescription.Founding describeFounding() {
    LogReplica owner = replicas.findReplica(LogDescriptor.METADATA_LOG_ID);
    Optional<Replica> replica = Optional.ofNullable(owner).flatMap(LogReplica::getRunningReplica);
    if (hasHistory || catalog.getNextOffset() > 0 || replica.filter(run -> run.getRaft().getTerm() > 0).isPresent()) {
      return StatusResponse.NodeDescription.Founding.FOUNDED;
    }
    return owner != null && replica.isEmpty()
        ? StatusResponse.NodeDescription.Founding.UNKNOWN
        : StatusResponse.NodeDescription.Founding.NEW;
  }

  /** Takes over the UUID of a current catalog, and returns false if that is the catalog of another cluster. */
  public boolean acceptCatalog() {
    if (identity.getState().founding()) {
      joinFoundedCluster("the metadata log");
    }
    String uuid = catalog.getClusterUuid();
    if (identity.getUuid().isEmpty() && !uuid.isEmpty()) {
      storeState(new ClusterIdentity.State(uuid, false, List.of()));
    }
    return uuid.isEmpty() || uuid.equals(identity.getUuid());
  }

  /** Every voter and former peer must answer. The other founders are asked once they have, and need not run. */
  private void askVoters() {
    List<Integer> voters = MetadataLogDefinition.createDescriptor(config.nodes()).voters();
    List<NodeInfo> requiredNodes =
        Stream.concat(loop.nodeDirectory().listNodes(voters).stream(), identity.getState().formerPeers().stream())
            .toList();
    askNodes(requiredNodes, answers -> {
      if (answers.size() == requiredNodes.size()) {
        askNodes(config.nodes().stream().filter(node -> !voters.contains(node.nodeId())).toList(),
            _ -> foundCluster(answers.getFirst()));
        return;
      }
      if (++roundCount == ROUNDS_BEFORE_WARNING) {
        LOGGER.warn(
            "this node was formatted, and founds a cluster once the nodes {} run and are new too; only {} answer",
            requiredNodes.stream().map(NodeInfo::nodeId).toList(),
            answers.stream().map(answer -> answer.node().nodeId()).toList());
      }
      loop.eventLoop().schedule(RETRY_DELAY_NANOS, () -> {
        if (isUndecided()) {
          askVoters();
        }
      });
    });
  }

  /** Passes on the answers of the nodes that are new, in order, unless one knows of a cluster. */
  private void askNodes(List<NodeInfo> nodes, Consumer<List<StatusResponse.NodeDescription>> onAnswered) {
    List<CompletableFuture<Optional<StatusResponse.NodeDescription>>> calls =
        nodes.stream().map(node -> loop.describeNode(node, TIMEOUT).thenApply(answer -> {
          if (isUndecided()
              && answer.filter(found -> found.founding() == StatusResponse.NodeDescription.Founding.FOUNDED)
                  .isPresent()) {
            joinFoundedCluster("node " + node.nodeId());
          }
          return answer.filter(found -> found.founding() == StatusResponse.NodeDescription.Founding.NEW);
        })).toList();
    CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).thenRun(() -> {
      if (isUndecided()) {
        onAnswered.accept(calls.stream().flatMap(call -> call.join().stream()).toList());
      }
    });
  }

  private boolean isUndecided() {
    return !closed && identity.getState().founding();
  }

  /** All voters take the proposal of the first. If that was not formatted, the first controller draws a UUID. */
  private void foundCluster(StatusResponse.NodeDescription firstVoter) {
    var state = new ClusterIdentity.State(firstVoter.clusterUuid(), false, List.of());
    lastWrite = lastWrite.thenRunAsync(() -> {
      try {
        if (!dataDirectory.listLogIds().contains(LogDescriptor.METADATA_LOG_ID)) {
          // An earlier cluster with the same cluster-id may have left one.
          replicas.deleteDurabilityMarker(LogDescriptor.METADATA_LOG_ID);
          dataDirectory.createReplica(MetadataLogDefinition.createDescriptor(config.nodes()), HardState.FOUNDING);
        }
        file.writeValue(state);
        loop.eventLoop().execute(() -> {
          identity.setState(state);
          onDecided.run();
        });
      } catch (IOException e) {
        LOGGER.warn("cannot create the metadata log, retrying: {}", e.toString());
        loop.eventLoop().schedule(TIMEOUT.toNanos(), this::askVoters);
      }
    }, diskExecutor);
  }

  private void joinFoundedCluster(String source) {
    LOGGER
        .warn("this node was formatted, but {} shows that the cluster exists, so the node recovers as after the loss of"
            + " its disk", source);
    hasHistory = true;
    storeState(ClusterIdentity.State.UNKNOWN);
    onDecided.run();
  }

  private void storeState(ClusterIdentity.State state) {
    identity.setState(state);
    lastWrite = lastWrite.thenRunAsync(() -> {
      try {
        file.writeValue(state);
      } catch (IOException e) {
        LOGGER.warn("cannot store the cluster's UUID, so the node learns it again after a restart: {}", e.toString());
      }
    }, diskExecutor);
  }

  private static ValueFile<ClusterIdentity.State> openFile(NodeConfig config, StorageContext storage) {
    return new ValueFile<>(storage.fileSystem(), config.dataDirectory().toAbsolutePath().resolve("cluster"), "TMCL",
        ClusterIdentity.State.class);
  }
}
