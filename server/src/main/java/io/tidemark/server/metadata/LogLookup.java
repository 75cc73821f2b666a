package io.tidemark.server.metadata;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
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
final class LogLookup {
  private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(500);
  /** For this long after a barrier, a known log is located without another, so lookups do not load the controller. */
  private static final long BARRIER_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final ReplicaManager replicas;
  private final MetadataLog metadataLog;
  private final MetadataLocator locator;
  private final Catalog catalog;
  private final EventLoop eventLoop;
  private final List<LogDescriptor> storedLogs;
  private @Nullable CompletableFuture<?> barrier;
  private long barrierNanos;

  /** {@code storedLogs} are the replicas that the node found on its disk, which its stored catalog may lack. */
  LogLookup(ReplicaManager replicas, MetadataLog metadataLog, MetadataLocator locator,
      List<LogDescriptor> storedLogs) {
    this.replicas = replicas;
    this.metadataLog = metadataLog;
    this.locator = locator;
    this.storedLogs = storedLogs;
    catalog = metadataLog.getCatalog();
    eventLoop = replicas.getShard(LogDescriptor.METADATA_LOG_ID).eventLoop();
  }

  /** Existing logs stay usable without the metadata log; only the claim that a log does not exist needs it. */
  CompletableFuture<Response> resolveLog(String name) {
    if (name.equals(MetadataLocator.METADATA_LOG_NAME) && locator.getMembership().isPresent()) {
      return CompletableFuture.completedFuture(locator.getAdvertisedLocation());
    }
    boolean isKnown = findLog(name).isPresent();
    return (isKnown ? awaitRecentBarrier() : metadataLog.readCurrentCatalog(BARRIER_TIMEOUT)).thenCompose(_ -> {
      Optional<LogEntry> log = findLog(name);
      if (log.isPresent()) {
        return CompletableFuture.completedFuture(locateLog(log.get()));
      }
      // A shared barrier may have begun before the log was created again.
      return isKnown
          ? resolveLog(name)
          : CompletableFuture.completedFuture(Failure.of(ErrorCode.UNKNOWN_LOG,
              "log '" + name + "' does not exist; see 'log list', or create it with 'log create " + name + "'"));
    });
  }

  CompletableFuture<Response> listLogs(NodeRequest.ListLogs request) {
    if (request.maxCount() < 1) {
      throw new IllegalArgumentException("maxCount=" + request.maxCount() + " must be at least 1");
    }
    return metadataLog.readCurrentCatalog(BARRIER_TIMEOUT).thenApply(_ -> {
      List<LogEntry> logs = catalog.streamLogsFrom(request.fromLogId())
          .filter(log -> request.nodeId() == 0
              ? log.getLogId() != LogDescriptor.METADATA_LOG_ID
              : log.listHosts().contains(request.nodeId()))
          .limit(request.maxCount() + 1L).toList();
      return new Response.LogList(logs.stream().limit(request.maxCount()).map(this::locateLog).toList(),
          logs.size() > request.maxCount() ? logs.getLast().getLogId() : 0);
    });
  }

  Response.LogLocation locateLog(LogEntry log) {
    LogReplica replica = replicas.findReplica(log.getLogId());
    return log.toLocation(replicas.getNodeDirectory()::listNodes, replica == null ? 0 : replica.getLeaderId());
  }

  private Optional<LogEntry> findLog(String name) {
    Optional<LogEntry> listed = catalog.findByName(name);
    if (metadataLog.isCurrent()) {
      return listed;
    }
    return Stream.concat(listed.stream(), storedLogs.stream()
        .filter(log -> log.name().equals(name) && log.logId() > catalog.getNextOffset()).map(LogEntry::of))
        .max(Comparator.comparingLong(LogEntry::getLogId));
  }

  /** Completes normally even without a majority. */
  private CompletableFuture<?> awaitRecentBarrier() {
    long now = eventLoop.getNanoTime();
    if (barrier == null || now - barrierNanos >= BARRIER_INTERVAL_NANOS) {
      barrierNanos = now;
      barrier = metadataLog.readCurrentCatalog(BARRIER_TIMEOUT).exceptionally(_ -> catalog);
    }
    return barrier;
  }
}
