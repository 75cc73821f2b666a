package io.tidemark.server.proxy;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ProxyInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The logs that a proxy follows: each from its first reader until it is idle, stale, restored or deleted. */
final class FollowedLogs {
  private static final int MAX_LOG_COUNT = 4_096;

  private final ProxyContext context;
  private final Map<Long, CompletableFuture<FollowedLog>> lookups = new HashMap<>();
  private final Map<Long, FollowedLog> logs = new LinkedHashMap<>();

  FollowedLogs(ProxyContext context) {
    this.context = context;
  }

  /** Returns the log, after looking it up in the catalog if it is not followed yet. */
  CompletableFuture<FollowedLog> openLog(long logId) {
    if (logId == LogDescriptor.METADATA_LOG_ID) {
      return CompletableFuture.failedFuture(TidemarkException.of(ErrorCode.INVALID_ARGUMENT,
          "a read proxy does not serve the metadata log; read it from a node"));
    }
    FollowedLog log = logs.get(logId);
    if (log != null) {
      return CompletableFuture.completedFuture(log);
    }
    CompletableFuture<FollowedLog> lookup = lookups.get(logId);
    if (lookup != null) {
      return lookup;
    }
    if (logs.size() + lookups.size() >= MAX_LOG_COUNT) {
      return CompletableFuture.failedFuture(
          TidemarkException.of(ErrorCode.OVERLOADED, "it follows " + MAX_LOG_COUNT + " other logs"));
    }
    // No read depends on the metadata log, so only the absence of a log needs its confirmation.
    lookup = findLog(logId, true)
        .thenCompose(found -> found.isPresent() ? CompletableFuture.completedFuture(found) : findLog(logId, false))
        .thenApply(found -> addLog(
            found.orElseThrow(() -> TidemarkException.of(ErrorCode.UNKNOWN_LOG, "no log has the id " + logId))));
    lookups.put(logId, lookup);
    lookup.whenComplete((_, _) -> lookups.remove(logId));
    return lookup;
  }

  ProxyInfo describeProxy() {
    long nowNanos = context.getEventLoop().getNanoTime();
    Collection<FollowedLog> all = logs.values();
    return new ProxyInfo(context.config().address(), context.config().rack(),
        all.stream().mapToInt(FollowedLog::getReaderCount).sum(),
        all.stream().mapToLong(FollowedLog::getLagRecords).max().orElse(0),
        TimeUnit.NANOSECONDS
            .toMillis(all.stream().mapToLong(log -> log.measureStalenessNanos(nowNanos)).max().orElse(0)),
        all.stream().sorted(Comparator.comparingInt(FollowedLog::getReaderCount).reversed())
            .limit(Limits.MAX_ANNOUNCED_LOG_COUNT)
            .map(log -> new ProxyInfo.LogLag(log.getLocation().logId(), log.getLagRecords())).toList(),
        context.config().httpAddress(), context.config().kafkaAddress(), FormatVersion.CURRENT);
  }

  void onTick(long nowNanos) {
    List.copyOf(logs.values()).forEach(log -> log.onTick(nowNanos));
  }

  void close() {
    List.copyOf(logs.values()).forEach(log -> log.close(log.createUnavailableFailure()));
  }

  private CompletableFuture<Optional<Response.LogLocation>> findLog(long logId, boolean acceptsUnconfirmed) {
    return context.client()
        .callAnyNode(new NodeRequest.ListLogs(logId, 1, 0, acceptsUnconfirmed), ReadStateTracker.BARRIER_TIMEOUT)
        .thenApply(response -> Failures.castResponse(response, Response.LogList.class).logs().stream()
            .filter(listed -> listed.logId() == logId).findFirst());
  }

  private FollowedLog addLog(Response.LogLocation location) {
    long logId = location.logId();
    var log = new FollowedLog(context, location, () -> logs.remove(logId));
    logs.put(logId, log);
    return log;
  }
}
