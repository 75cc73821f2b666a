package io.tidemark.server.metadata;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.MetadataLogDefinition;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers where logs are, from this node's catalog. Runs on the metadata log's event loop. */
public final class LogLookup {
  private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(500);
  private static final long FAILURE_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  private final ReplicaManager replicas;
  private final MetadataLog metadataLog;
  private final MetadataLocator locator;
  private final Catalog catalog;
  private final EventLoop eventLoop;
  private final List<LogDescriptor> storedLogs;
  /** The latest barrier that lookups share. Completes with whether it has confirmed the catalog. */
  private CompletableFuture<Boolean> barrier = CompletableFuture.completedFuture(false);
  /** Shared by the lookups that have arrived while {@code barrier} is running. */
  private @Nullable CompletableFuture<Boolean> nextBarrier;
  private boolean lastBarrierFailed;
  private long failureNanos;

  /** {@code storedLogs} are the replicas that the node found on its disk, which its stored catalog may lack. */
  public LogLookup(ReplicaManager replicas, MetadataLog metadataLog, MetadataLocator locator,
      List<LogDescriptor> storedLogs) {
    this.replicas = replicas;
    this.metadataLog = metadataLog;
    this.locator = locator;
    this.storedLogs = storedLogs;
    catalog = metadataLog.getCatalog();
    eventLoop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).eventLoop();
  }

  /**
   * Existing logs stay usable without the metadata log; only the claim that a log does not exist needs it. An answer
   * without it is marked as unconfirmed, so that the client compares it with those of other nodes.
   */
  public CompletableFuture<Response> resolveLog(String name, boolean requiresConfirmation) {
    if (name.equals(MetadataLogDefinition.NAME) && locator.getMembership().isPresent()) {
      return CompletableFuture.completedFuture(locator.getAdvertisedLocation());
    }
    if (requiresConfirmation) {
      return metadataLog.readCurrentCatalog(BARRIER_TIMEOUT)
          .thenApply(_ -> findLog(name).<Response>map(this::locateLog).orElseGet(() -> describeUnknownLog(name, true)));
    }
    boolean isKnown = findLog(name).isPresent() || catalog.findFirstPartition(name).isPresent();
    return (isKnown ? awaitSharedBarrier() : startBarrier()).thenApply(isConfirmed -> {
      Optional<LogMetadata> log = findLog(name);
      if (log.isEmpty()) {
        return describeUnknownLog(name, isConfirmed);
      }
      // A stored replica may be newer than the stored catalog.
      long version = Math.max(catalog.getNextOffset(), getCreationVersion(log.get())) + 1;
      return locateLog(log.get()).withUnconfirmedVersion(isConfirmed ? 0 : version);
    });
  }

  public CompletableFuture<Response> listLogs(NodeRequest.ListLogs request) {
    if (request.maxCount() < 1) {
      throw new IllegalArgumentException("maxCount=" + request.maxCount() + " must be at least 1");
    }
    CompletableFuture<?> confirmation =
        request.acceptsUnconfirmed() ? awaitSharedBarrier() : metadataLog.readCurrentCatalog(BARRIER_TIMEOUT);
    return confirmation.thenApply(_ -> {
      if (request.equals(NodeRequest.ListLogs.CATALOG_END)) {
        return new Response.LogList(List.of(), catalog.getNextOffset() + 1);
      }
      List<LogMetadata> logs = catalog.streamLogsFrom(request.fromLogId())
          .filter(log -> request.nodeId() == 0
              ? log.getLogId() != LogDescriptor.METADATA_LOG_ID
              : log.listHosts().contains(request.nodeId()))
          .limit(request.maxCount() + 1L).toList();
      return new Response.LogList(logs.stream().limit(request.maxCount()).map(this::locateLog).toList(),
          logs.size() > request.maxCount() ? logs.getLast().getLogId() : 0);
    });
  }

  public Response.LogLocation locateLog(LogMetadata log) {
    LogReplica replica = replicas.findReplica(log.getLogId());
    return log.toLocation(replicas.getNodeDirectory()::listNodes, replica == null ? 0 : replica.getLeaderId());
  }

  /** An unpartitioned log is its own partition 0. */
  private Optional<LogMetadata> findLog(String name) {
    return findExactLog(name).or(
        () -> Partitions.findIndex(name).orElse(-1) == 0 ? findExactLog(Partitions.getLogName(name))
            : Optional.empty());
  }

  private Optional<LogMetadata> findExactLog(String name) {
    Optional<LogMetadata> listed = catalog.findByName(name);
    if (metadataLog.isCurrent()) {
      return listed;
    }
    return Stream.concat(listed.stream(), storedLogs.stream()
        .filter(log -> log.name().equals(name)).map(LogMetadata::of)
        .filter(log -> getCreationVersion(log) > catalog.getNextOffset()))
        .max(Comparator.comparingLong(LogLookup::getCreationVersion));
  }

  private static long getCreationVersion(LogMetadata log) {
    return LogDescriptor.getCreationVersion(log.getLogId());
  }

  private Failure describeUnknownLog(String requestedName, boolean isConfirmed) {
    String name = Partitions.getLogName(requestedName);
    int count = catalog.findFirstPartition(name).or(() -> findExactLog(Partitions.formatName(name, 0)))
        .map(log -> Math.max(1, log.descriptor().partitionCount())).orElse(0);
    // A client that knows partitions then resolves partition 0, which has the usual confirmation.
    if (count > 0 && name.equals(requestedName)) {
      return Failure.of(ErrorCode.INVALID_ARGUMENT, "log '" + name + "' has " + count + " partition(s), and this "
          + "operation needs one of them; pass --partition P, or use the name '" + name + ":P'");
    }
    if (count > 0 && isConfirmed) {
      int partition = Partitions.findIndex(requestedName).orElseThrow();
      return Failure.of(ErrorCode.UNKNOWN_LOG, "log '" + name + "' has no partition " + partition
          + (partition < count
              ? " in the catalog until that has a leader. Start all nodes; if a restore has discarded it, unregister "
                  + "the consumers of the others with 'consumer unregister " + name + ":P CONSUMER', and then run "
                  + "'log delete " + name + "'"
              : "; use one in [0, " + (count - 1) + "]"));
    }
    return isConfirmed
        ? Failure.of(ErrorCode.UNKNOWN_LOG,
            "log '" + name + "' does not exist; see 'log list', or create it with 'log create " + name + "'")
        : Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "node " + replicas.getConfig().nodeId() + " knows no log '" + name
            + "', and cannot confirm that with a majority of log " + MetadataLogDefinition.NAME)
            .withUnconfirmedVersion(catalog.getNextOffset() + 1);
  }

  /**
   * Only a barrier that starts after a lookup can confirm it. One runs at a time, which bounds the controller's load.
   * During an outage of the metadata log, no lookup waits for a barrier that is likely to fail too.
   */
  private CompletableFuture<Boolean> awaitSharedBarrier() {
    CompletableFuture<Boolean> result = nextBarrier != null ? nextBarrier : queueBarrier();
    return lastBarrierFailed && eventLoop.getNanoTime() - failureNanos < FAILURE_MEMORY_NANOS
        ? CompletableFuture.completedFuture(false)
        : result;
  }

  private CompletableFuture<Boolean> queueBarrier() {
    if (barrier.isDone()) {
      barrier = startBarrier();
      return barrier;
    }
    CompletableFuture<Boolean> queued = barrier.thenCompose(wasConfirmed -> {
      nextBarrier = null;
      return wasConfirmed ? queueBarrier() : CompletableFuture.completedFuture(false);
    });
    nextBarrier = queued;
    return queued;
  }

  private CompletableFuture<Boolean> startBarrier() {
    return metadataLog.readCurrentCatalog(BARRIER_TIMEOUT).handle((_, error) -> {
      lastBarrierFailed = error != null;
      failureNanos = eventLoop.getNanoTime();
      return error == null;
    });
  }
}
