package io.tidemark.server.proxy;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.block.PeerRanking;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.server.read.FanOut;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The logs that a proxy follows: each from its first reader until it is idle, stale, restored or deleted. */
final class FollowedLogs {
  private static final int MAX_LOG_COUNT = 4_096;
  /** A log with a smaller share of {@link #directBytesPerSecond} is never worth the peers' messages. */
  private static final int MIN_SHARED_LOG_DIVISOR = 32;
  /** Proxies stop sharing a log only at a load that is lower by this factor. */
  private static final int HYSTERESIS_FACTOR = 4;

  private final ProxyContext context;
  private final long directBytesPerSecond;
  private final Map<Long, CompletableFuture<FollowedLog>> lookups = new HashMap<>();
  private final Map<Long, FollowedLog> logs = new LinkedHashMap<>();

  FollowedLogs(ProxyContext context, long directBytesPerSecond) {
    this.directBytesPerSecond = directBytesPerSecond;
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

  /** Returns the log if it is followed. */
  Optional<FollowedLog> findFollowedLog(long logId) {
    return Optional.ofNullable(logs.get(logId));
  }

  ProxyInfo describeProxy() {
    Collection<FollowedLog> all = logs.values();
    List<ProxyInfo.ReaderLag> readers = listReaders();
    long nowNanos = context.getEventLoop().getNanoTime();
    return new ProxyInfo(context.config().address(), context.config().rack(),
        readers.stream().mapToInt(ProxyInfo.ReaderLag::readerCount).sum(),
        all.stream().mapToLong(log -> log.getLagMonitor().getLagRecords()).max().orElse(0),
        TimeUnit.NANOSECONDS
            .toMillis(all.stream().mapToLong(log -> log.measureStalenessNanos(nowNanos)).max().orElse(0)),
        all.stream().sorted(Comparator.comparingLong(FollowedLog::estimateLoadBytes).reversed())
            .limit(Limits.MAX_ANNOUNCED_LOG_COUNT)
            .map(log -> new ProxyInfo.LogLag(log.getLocation().logId(), log.getLagMonitor().getLagRecords())).toList(),
        context.config().httpAddress(), context.config().kafkaAddress(), FormatVersion.CURRENT,
        new ProxyInfo.Usage(all.stream().anyMatch(log -> log.getLagMonitor().isBehind()),
            context.cache().getMemoryBytes(), context.cache().getDiskBytes(),
            readers.stream().sorted(Comparator.comparingLong(ProxyInfo.ReaderLag::lagRecords).reversed())
                .limit(ProxyInfo.MAX_LISTED_READER_COUNT).toList()),
        0);
  }

  void onTick() {
    List.copyOf(logs.values()).forEach(FollowedLog::onTick);
    Map<Long, Set<PeerRanking.Member>> peersByLogId = new HashMap<>();
    for (ProxyInfo peer : context.getPeers().get()) {
      if (peer.formatVersion() >= FormatVersion.V5) {
        var member = new PeerRanking.Member(peer.address(), peer.rack());
        peer.logs().forEach(log -> peersByLogId.computeIfAbsent(log.logId(), _ -> new HashSet<>()).add(member));
      }
    }
    long totalBytes = logs.values().stream().mapToLong(FollowedLog::estimateLoadBytes).sum();
    logs.forEach((logId, log) -> {
      Set<PeerRanking.Member> peers = peersByLogId.getOrDefault(logId, Set.of());
      long minBytes = directBytesPerSecond / (peers.size() + 1) / (log.usesPeers() ? HYSTERESIS_FACTOR : 1);
      boolean isShared =
          totalBytes >= minBytes && log.estimateLoadBytes() >= minBytes / MIN_SHARED_LOG_DIVISOR;
      log.setPeers(isShared ? peers : Set.of());
    });
  }

  void close() {
    List.copyOf(logs.values()).forEach(log -> log.close(log.createUnavailableFailure()));
  }

  /** A reader has a subscription to each partition of its log, and those are listed as one. */
  private List<ProxyInfo.ReaderLag> listReaders() {
    Map<List<String>, ProxyInfo.ReaderLag> readers = new LinkedHashMap<>();
    for (FollowedLog log : logs.values()) {
      String logName = Partitions.getLogName(log.getLocation().name());
      log.listReaders().stream().collect(Collectors.groupingBy(FanOut.ReaderPosition::consumerName, TreeMap::new,
          Collectors.summarizingLong(reader -> log.countRecordsFrom(reader.nextOffset()))))
          .forEach((consumerName, lags) -> readers.merge(List.of(logName, consumerName),
              new ProxyInfo.ReaderLag(logName, consumerName, (int) lags.getCount(), lags.getMax()),
              (first, second) -> new ProxyInfo.ReaderLag(logName, consumerName,
                  Math.max(first.readerCount(), second.readerCount()), first.lagRecords() + second.lagRecords())));
    }
    return List.copyOf(readers.values());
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
