package io.tidemark.server.replica;

import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.PersistentMarker;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.storage.marker.NodeMarker;
import io.tidemark.storage.marker.PersistentMarkerStore;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the markers of a node's replicas and writes them together: about once a second while they change, sooner
 * after an activation, election or membership change, and at an orderly stop. No replica waits for them.
 * Thread-safe.
 */
public final class PersistentMarkerService {
  private static final long WRITE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long URGENT_WRITE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long CLOSE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final NodeConfig config;
  private final PersistentMarkerStore store;
  private final NodeDirectory directory;
  private final EventLoop eventLoop;
  /** What an earlier process wrote, possibly for another cluster UUID. */
  private final Optional<NodeMarker> stored;
  private final Map<Long, PersistentMarker> storedMarkers = new ConcurrentHashMap<>();
  private final Map<Long, PersistentMarker> currentMarkers = new ConcurrentHashMap<>();
  private final long newHostId;
  private final boolean storesHostId;
  private final int copyCount;
  private volatile boolean dirty;

  // The remaining fields are used only on the event loop.
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
  private EventLoop.@Nullable Timer timer;
  private long lastWriteNanos;
  private boolean writing;
  private boolean urgent;
  private boolean closed;

  /** Reads the stored marker, which blocks for a bounded time. */
  PersistentMarkerService(NodeConfig config, NodeEnvironment environment, EventLoopContext loop, long bootNonce) {
    this.config = config;
    store = environment.markerStore();
    storesHostId = environment.formatVersion() >= FormatVersion.V4;
    long nonce = bootNonce != 0 ? bootNonce : environment.random().nextLong();
    newHostId = (nonce ^ config.dataDirectory().toString().hashCode()) >>> 1 | 1;
    directory = loop.nodeDirectory();
    eventLoop = loop.eventLoop();
    lastWriteNanos = eventLoop.getNanoTime() - WRITE_INTERVAL_NANOS;
    // A copy that runs beside its original has both another data directory and another address.
    stored = store.readPersistentMarker().filter(marker -> hasSameDataDirectory(marker, config)
        || hasSameAddress(marker, config));
    stored.ifPresent(marker -> marker.logs().forEach(log -> storedMarkers.put(log.logId(), log.marker())));
    copyCount = CopyCounter.updateCount(environment.storage().fileSystem(), config.dataDirectory(), stored.isPresent());
  }

  /** Returns the other members of the cluster that an only founder last had in its data directory. Blocks. */
  public static List<NodeInfo> listFormerPeers(NodeConfig config, PersistentMarkerStore store) {
    return config.nodes().size() != 1
        ? List.of()
        : store.readPersistentMarker().filter(marker -> hasSameDataDirectory(marker, config))
            .map(NodeMarker::joinedNodes).orElse(List.of());
  }

  /**
   * Returns a number that only the marker keeps across reboots, so that no copy of the data directory has it. It is
   * negative on a host that ran this cluster before format 4, but not on one that rehearsed its copies.
   */
  long getHostId() {
    return findStoredMarker().filter(marker -> hasSameDataDirectory(marker, config))
        .filter(marker -> marker.hostId() != 0 || !directory.mayBeCopy())
        .map(marker -> marker.hostId() != 0 ? marker.hostId() : -newHostId).orElse(newHostId);
  }

  /** Returns {@code durabilityMarkerStore} extended by the log's marker, for one run of its replica. */
  DurabilityMarkerStore attachMarker(long logId, DurabilityMarkerStore durabilityMarkerStore) {
    return new MarkedDurabilityMarkerStore(logId, durabilityMarkerStore);
  }

  void putMarker(long logId, PersistentMarker marker, boolean isUrgent) {
    currentMarkers.put(logId, marker);
    requestWrite(isUrgent);
  }

  void deleteMarker(long logId) {
    boolean wasStored = storedMarkers.remove(logId) != null;
    if (currentMarkers.remove(logId) != null || wasStored) {
      requestWrite(false);
    }
  }

  /** Writes the last changes. Completes normally, at the latest after a timeout. */
  CompletableFuture<Void> close() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    eventLoop.execute(() -> {
      closed = true;
      EventLoop.Timer timeout = eventLoop.schedule(CLOSE_TIMEOUT_NANOS, () -> result.complete(null));
      lastWrite.thenCompose(_ -> dirty ? writeMarkers() : CompletableFuture.completedFuture(true)).thenRunAsync(() -> {
        timeout.cancel();
        result.complete(null);
      }, eventLoop);
    });
    return result;
  }

  private void requestWrite(boolean isUrgent) {
    if (!dirty || isUrgent) {
      dirty = true;
      eventLoop.execute(() -> {
        urgent |= isUrgent;
        scheduleWrite();
      });
    }
  }

  private void scheduleWrite() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (dirty && !writing && !closed) {
      long dueNanos = lastWriteNanos + (urgent ? URGENT_WRITE_INTERVAL_NANOS : WRITE_INTERVAL_NANOS);
      timer = eventLoop.schedule(Math.max(0, dueNanos - eventLoop.getNanoTime()), this::startWrite);
    }
  }

  private void startWrite() {
    timer = null;
    if (closed) {
      return;
    }
    writing = true;
    urgent = false;
    lastWriteNanos = eventLoop.getNanoTime();
    lastWrite = writeMarkers().thenAcceptAsync(isWritten -> {
      writing = false;
      if (!isWritten) {
        dirty = true;
      }
      scheduleWrite();
    }, eventLoop);
  }

  /**
   * Completes with false if the write must be repeated, as it must once the node has a cluster UUID. A node with
   * neither a UUID nor an active replica, as on an emptied disk, keeps the stored marker.
   */
  private CompletableFuture<Boolean> writeMarkers() {
    dirty = false;
    boolean hasUuid = !directory.getIdentity().getUuid().isEmpty();
    return !hasUuid && currentMarkers.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : store.writePersistentMarker(this::createNodeMarker).thenApply(isWritten -> isWritten && hasUuid);
  }

  private NodeMarker createNodeMarker() {
    Optional<NodeMarker> previous = findStoredMarker();
    Map<Long, PersistentMarker> markers = new TreeMap<>(previous.isPresent() ? storedMarkers : Map.of());
    markers.putAll(currentMarkers);
    List<NodeInfo> joinedNodes = config.nodes().size() != 1
        ? List.of()
        : directory.listNodes().stream().filter(node -> node.nodeId() != config.nodeId()).toList();
    if (joinedNodes.isEmpty()) {
      joinedNodes = previous.map(NodeMarker::joinedNodes).orElse(List.of());
    }
    return new NodeMarker(directory.getIdentity().getUuid(), config.dataDirectory().toString(),
        config.getOwnNode().address().toString(), joinedNodes,
        markers.entrySet().stream().map(entry -> new NodeMarker.LogMarker(entry.getKey(), entry.getValue())).toList(),
        storesHostId ? getHostId() : 0);
  }

  /** A backup of release 0.1.0 has no cluster UUID, so both its data directory and its address must match instead. */
  private Optional<NodeMarker> findStoredMarker() {
    String uuid = directory.getIdentity().getUuid();
    return stored.filter(marker -> uuid.isEmpty()
        ? hasSameDataDirectory(marker, config) && hasSameAddress(marker, config)
        : marker.clusterUuid().equals(uuid));
  }

  private static boolean hasSameAddress(NodeMarker marker, NodeConfig config) {
    return marker.address().equals(config.getOwnNode().address().toString());
  }

  private static boolean hasSameDataDirectory(NodeMarker marker, NodeConfig config) {
    return marker.dataDirectory().equals(config.dataDirectory().toString());
  }

  private final class MarkedDurabilityMarkerStore implements DurabilityMarkerStore {
    private final long logId;
    private final DurabilityMarkerStore delegate;
    private @Nullable PersistentMarker lastMarker;

    MarkedDurabilityMarkerStore(long logId, DurabilityMarkerStore delegate) {
      this.logId = logId;
      this.delegate = delegate;
    }

    @Override
    public Optional<DurabilityMarker> readDurabilityMarker() {
      return delegate.readDurabilityMarker();
    }

    @Override
    public void writeDurabilityMarker(DurabilityMarker durabilityMarker) {
      delegate.writeDurabilityMarker(durabilityMarker);
    }

    @Override
    public void clearDurabilityMarker() {
      delegate.clearDurabilityMarker();
    }

    @Override
    public Optional<PersistentMarker> readPersistentMarker() {
      return Optional.ofNullable(currentMarkers.get(logId))
          .or(() -> findStoredMarker().map(_ -> storedMarkers.get(logId)));
    }

    /** Other logs detect such a restore by position tokens, which a current copy leaves valid. Rights have none. */
    @Override
    public int getCopyCount() {
      return logId == LogDescriptor.METADATA_LOG_ID ? copyCount : 0;
    }

    @Override
    public void writePersistentMarker(PersistentMarker marker) {
      boolean isUrgent = lastMarker == null || lastMarker.durable().term() != marker.durable().term()
          || !lastMarker.voters().equals(marker.voters());
      lastMarker = marker;
      putMarker(logId, marker, isUrgent);
    }
  }
}
