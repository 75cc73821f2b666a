package io.tidemark.server.replica;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.NodeEnvironment;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.shard.Shard;
import io.tidemark.storage.DataDirectory;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of a node, by log id. Thread-safe. */
public final class ReplicaManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaManager.class);
  private static final int INGEST_LOOPS_PER_LOG = Integer.getInteger("x.ingest", 2);

  private final AtomicInteger ingestConnectionCount = new AtomicInteger();
  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final DataDirectory dataDirectory;
  private final List<Shard> shards;
  private final Map<Long, LogReplica> replicas = new ConcurrentHashMap<>();
  private final Set<Long> deletedLogIds = new HashSet<>();
  private boolean stopped;

  public ReplicaManager(NodeConfig config, NodeEnvironment environment, DataDirectory dataDirectory,
      List<Shard> shards) {
    this.config = config;
    this.environment = environment;
    this.dataDirectory = dataDirectory;
    this.shards = shards;
  }

  public NodeConfig getConfig() {
    return config;
  }

  /** Returns the shard that owns the log's replica. */
  public Shard getShard(long logId) {
    return shards.get((int) (logId % shards.size()));
  }

  /**
   * Returns a loop for a connection that appends to the log. The log's own loop is the busiest, so it is spared; few
   * others are used, so that one wakeup serves the acknowledgements of many connections.
   */
  public EventLoop chooseIngestLoop(long logId) {
    if (INGEST_LOOPS_PER_LOG == 0) return getShard(logId).eventLoop();
    int loopCount = Math.clamp(shards.size() - 1, 1, INGEST_LOOPS_PER_LOG);
    return getShard(logId + 1 + Math.floorMod(ingestConnectionCount.getAndIncrement(), loopCount)).eventLoop();
  }

  public @Nullable LogReplica findReplica(long logId) {
    return replicas.get(logId);
  }

  /** Returns the log's replicas under the addresses at which this node reaches them. */
  public Response.LogLocation locateForNode(LogDescriptor descriptor) {
    List<NodeInfo> nodes = config.nodes().stream().filter(node -> descriptor.voters().contains(node.nodeId()))
        .map(node -> new NodeInfo(node.nodeId(), node.rack(), config.getDialAddress(node))).toList();
    return new Response.LogLocation(descriptor.logId(), descriptor.name(), nodes, 0);
  }

  /**
   * Starts a replica unless it exists.
   *
   * @param founding whether the log was created for this process, so that an empty replica has lost nothing
   */
  public synchronized void startReplica(LogDescriptor descriptor, boolean founding) {
    if (!stopped && !replicas.containsKey(descriptor.logId())) {
      LogReplica replica = new LogReplica(config, environment, dataDirectory, getShard(descriptor.logId()), descriptor,
          locateForNode(descriptor));
      replicas.put(descriptor.logId(), replica);
      replica.start(founding);
    }
  }

  /** Stops the replica of a deleted log and removes its files. Damaged files may exist without a replica. */
  public synchronized void deleteReplica(long logId) {
    if (stopped || !deletedLogIds.add(logId)) {
      return;
    }
    LogReplica replica = replicas.remove(logId);
    CompletableFuture<Void> closed = replica == null ? CompletableFuture.completedFuture(null) : replica.stop();
    closed.thenRunAsync(() -> {
      try {
        if (replica != null) {
          environment.witnessStores().apply(logId).deleteWitness();
          LOGGER.info("removing the files of the deleted log with id {}", logId);
        }
        dataDirectory.deleteReplica(logId);
      } catch (IOException | UncheckedIOException e) {
        LOGGER.warn("cannot remove the files of the deleted log with id {} until the next start: {}", logId,
            e.toString());
      }
    }, environment.storage().maintenanceExecutor());
  }

  public synchronized CompletableFuture<Void> stopAll() {
    stopped = true;
    return CompletableFuture.allOf(replicas.values().stream().map(LogReplica::stop).toArray(CompletableFuture[]::new));
  }
}
