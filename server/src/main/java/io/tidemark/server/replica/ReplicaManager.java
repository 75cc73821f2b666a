package io.tidemark.server.replica;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.Membership;
import io.tidemark.server.cluster.ClusterClock;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.peer.PeerHealth;
import io.tidemark.server.runtime.LoopLayout;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.NodeSpace;
import io.tidemark.storage.DataDirectory;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of a node, by log id. Thread-safe. */
public final class ReplicaManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaManager.class);
  private static final int MAX_DELETION_COUNT = 16_384;

  private final AtomicInteger ingestConnectionCount = new AtomicInteger();
  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final DataDirectory dataDirectory;
  private final NodeServices services;
  private final List<EventLoopContext> loops;
  private final LoopLayout layout;
  private final NodeSpace space;
  private final BootNonce bootNonce;
  private final PersistentMarkerService markers;
  private final Map<Long, LogReplica> replicas = new ConcurrentHashMap<>();
  private final Map<EventLoopContext, Map<Long, LogReplica>> replicasByLoop = new HashMap<>();
  private final Map<Long, String> logNames = new ConcurrentHashMap<>();
  /** By log id, the removal of a deleted log's files. */
  private final NavigableMap<Long, CompletableFuture<Void>> deletions = new TreeMap<>();
  /** The highest id that has left {@link #deletions}. Any log up to it may have had a replica in this process. */
  private long forgottenLogId = -1;
  private boolean stopped;

  public ReplicaManager(NodeConfig config, NodeEnvironment environment, DataDirectory dataDirectory,
      NodeServices services) {
    this.config = config;
    this.environment = environment;
    this.dataDirectory = dataDirectory;
    this.services = services;
    loops = services.loops();
    layout = new LoopLayout(loops.size());
    space =
        new NodeSpace(config.diskCapacityBytes() > 0 ? config.diskCapacityBytes() : dataDirectory.getCapacityBytes());
    dataDirectory.setUnusedSpace(space::getUnusedBytes);
    bootNonce = new BootNonce(environment);
    markers = new PersistentMarkerService(config, environment, services.serviceLoop(), bootNonce.getValue());
    services.archives().setHostIdSource(markers::getHostId);
    loops.forEach(loop -> replicasByLoop.put(loop, new ConcurrentHashMap<>()));
  }

  public NodeConfig getConfig() {
    return config;
  }

  public NodeSpace getSpace() {
    return space;
  }

  public NodeServices getServices() {
    return services;
  }

  public PeerHealth getPeerHealth() {
    return services.peerHealth();
  }

  public ClusterClock getClock() {
    return services.clock();
  }

  public NodeResources getResources() {
    return services.resources();
  }

  public NodeDirectory getNodeDirectory() {
    return services.nodeDirectory();
  }

  /** Returns the loop that owns the log's replica. */
  public EventLoopContext getLoopContext(long logId) {
    return loops.get(layout.getLogLoopIndex(logId));
  }

  /** Returns a loop for a connection that appends to the log. */
  public EventLoop chooseIngestLoop(long logId) {
    return loops.get(layout.getIngestLoopIndex(logId, ingestConnectionCount.getAndIncrement())).eventLoop();
  }

  public List<LogReplica> listReplicas() {
    return List.copyOf(replicas.values());
  }

  public List<EventLoopContext> getLoopContexts() {
    return loops;
  }

  /** Returns the replicas that a loop owns, by log id, as a view that follows later changes. */
  public Map<Long, LogReplica> getReplicasOf(EventLoopContext loop) {
    return Collections.unmodifiableMap(Objects.requireNonNull(replicasByLoop.get(loop)));
  }

  /** Returns the name of a log of which this node has a replica. */
  public Optional<String> findLogName(long logId) {
    return Optional.ofNullable(logNames.get(logId));
  }

  public @Nullable LogReplica findReplica(long logId) {
    return replicas.get(logId);
  }

  /** Returns what identifies this node's durability markers until its host reboots, or 0. */
  public long getBootNonce() {
    return bootNonce.getValue();
  }

  /** Returns whether a tombstone keeps {@link #startReplica} from starting the replica. */
  public boolean isBlockedByTombstone(LogDescriptor descriptor) {
    return !replicas.containsKey(descriptor.logId()) && dataDirectory.isRetired(descriptor);
  }

  /** Removes a tombstone. The result always completes normally. */
  public synchronized CompletableFuture<Void> deleteTombstone(long logId) {
    return stopped ? CompletableFuture.completedFuture(null) : CompletableFuture.runAsync(() -> {
      try {
        dataDirectory.deleteTombstone(logId);
      } catch (IOException e) {
        LOGGER.warn("cannot remove the tombstone of the log with id {} until the next start: {}", logId, e.toString());
      }
    }, environment.storage().maintenanceExecutor());
  }

  /** Starts a replica unless it exists. That of a deleted log, which a restored catalog can list, starts as lost. */
  public synchronized void startReplica(LogDescriptor descriptor, FoundingProof founding) {
    CompletableFuture<Void> deletion = deletions.get(descriptor.logId());
    if (!stopped && !replicas.containsKey(descriptor.logId()) && (deletion == null || deletion.isDone())
        && !dataDirectory.isRetired(descriptor)) {
      LogReplica replica =
          new LogReplica(config, environment, dataDirectory, services, getLoopContext(descriptor.logId()), descriptor,
              space.openAccount(dataDirectory.getInitialBytes(descriptor.logId())), bootNonce, markers);
      logNames.put(descriptor.logId(), descriptor.name());
      replicas.put(descriptor.logId(), replica);
      Objects.requireNonNull(replicasByLoop.get(getLoopContext(descriptor.logId()))).put(descriptor.logId(), replica);
      replica.start(deletion == null && descriptor.logId() > forgottenLogId ? founding : FoundingProof.NONE);
    }
  }

  /** Deletes the durability marker and the marker of a log that has no running replica. Blocks. */
  public void deleteDurabilityMarker(long logId) {
    markers.deleteMarker(logId);
    environment.durabilityMarkerStores().apply(logId).deleteDurabilityMarker();
  }

  /** Completes with whether this node's replica has lost its state, and has received no entry since. */
  public synchronized CompletableFuture<Boolean> isLostAndEmpty(long logId) {
    LogReplica replica = replicas.get(logId);
    return replica == null ? CompletableFuture.completedFuture(false) : replica.isLostAndEmpty();
  }

  /** Stops the replica of a deleted log and removes its files. Damaged files may exist without a replica. */
  public synchronized void deleteReplica(long logId) {
    if (stopped || (deletions.containsKey(logId) && !replicas.containsKey(logId))) {
      return;
    }
    LogReplica replica = removeReplica(logId);
    CompletableFuture<Void> closed = replica == null ? CompletableFuture.completedFuture(null) : replica.stop();
    deletions.put(logId, closed.thenRunAsync(() -> {
      try {
        bootNonce.recordDeletion(logId);
        deleteDurabilityMarker(logId);
        if (replica != null) {
          LOGGER.info("removing the files of the deleted log with id {}", logId);
        }
        dataDirectory.deleteReplica(logId);
        dataDirectory.deleteTombstone(logId);
      } catch (IOException | UncheckedIOException e) {
        LOGGER.warn("cannot remove the files of the deleted log with id {} until the next start: {}", logId,
            e.toString());
      }
    }, environment.storage().maintenanceExecutor()));
    while (deletions.size() > MAX_DELETION_COUNT && deletions.firstEntry().getValue().isDone()) {
      forgottenLogId = Math.max(forgottenLogId, deletions.pollFirstEntry().getKey());
    }
  }

  /**
   * Stops the replica of a log that has moved away and replaces its files by a tombstone. The caller starts no replica
   * of the log until the result has completed, which it always does normally.
   *
   * @param removal a committed membership without this node
   */
  public synchronized CompletableFuture<?> retireReplica(long logId, Membership removal) {
    if (stopped) {
      return CompletableFuture.completedFuture(null);
    }
    LogReplica replica = replicas.get(logId);
    CompletableFuture<Boolean> retired = replica != null
        ? replica.retire(removal)
        : CompletableFuture.supplyAsync(() -> retireFiles(logId, removal), environment.storage().maintenanceExecutor());
    return retired.exceptionally(error -> {
      LOGGER.warn("cannot remove the files of the moved log with id {} until the next start: {}", logId,
          error.toString());
      return true;
    }).thenAccept(isStopped -> {
      if (isStopped) {
        removeReplica(logId);
      }
    });
  }

  /**
   * Notes that every log with an id above {@code logId} is newer than this process. Without that, a node that crashes
   * before it has created its first replica would take itself to have lost it.
   */
  public synchronized void recordNewestLog(long logId) {
    if (!stopped) {
      environment.storage().maintenanceExecutor().execute(() -> {
        try {
          dataDirectory.recordNewestLog(logId);
        } catch (IOException e) {
          LOGGER.warn("cannot store the id of the newest log: {}", e.toString());
        }
      });
    }
  }

  public synchronized CompletableFuture<Void> stopAll() {
    stopped = true;
    return CompletableFuture.allOf(replicas.values().stream().map(LogReplica::stop).toArray(CompletableFuture[]::new))
        .thenCompose(_ -> markers.close());
  }

  /** Damaged files may exist without a replica. */
  private boolean retireFiles(long logId, Membership removal) {
    try {
      dataDirectory.retireReplica(logId, removal);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable LogReplica removeReplica(long logId) {
    logNames.remove(logId);
    Objects.requireNonNull(replicasByLoop.get(getLoopContext(logId))).remove(logId);
    return replicas.remove(logId);
  }
}
