package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.replica.Responder;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the nodes' disks between logs during one term of the metadata log's leader. Each round asks logs for their
 * use, computes a {@link SpaceDivision} and sends the changed budgets. A log grows only into space that others have
 * confirmed as released. Runs on the metadata log's event loop, and keeps nothing on disk.
 */
final class BudgetController {
  private static final Logger LOGGER = LoggerFactory.getLogger(BudgetController.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SETTLING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  /** Bounds the controller's queries to 500 per second, whatever the number of logs. */
  private static final long POLL_INTERVAL_PER_LOG_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final long term;
  private final ReplicaManager replicas;
  private final AsyncClient client;
  private final EventLoop eventLoop;
  private final MetadataLog metadataLog;
  private final NodeCapacities capacities;
  private final SpaceReservations reservations = new SpaceReservations();
  private final Map<Long, TrackedLog> logsById = new TreeMap<>();
  private long fencingToken;
  private EventLoop.@Nullable Timer timer;
  private boolean closed;

  BudgetController(long term, ReplicaManager replicas, AsyncClient client, MetadataLog metadataLog) {
    this.term = term;
    this.replicas = replicas;
    this.client = client;
    this.metadataLog = metadataLog;
    eventLoop = client.getEventLoop();
    capacities = new NodeCapacities(replicas.getConfig(), client);
    fencingToken = term << Integer.SIZE;
    scheduleRound(0);
  }

  long getTerm() {
    return term;
  }

  void reserveSpace(LogRequest.ReserveSpace request, Responder responder) {
    if (metadataLog.getCatalog().findByName(request.name()).isPresent()) {
      responder.respond(
          Failure.of(ErrorCode.OVERLOADED, "log " + Names.quote(request.name()) + " was just created; retry"));
      return;
    }
    reservations.addRequest(request, responder, eventLoop.getNanoTime());
    if (timer != null) {
      timer.cancel();
      scheduleRound(0);
    }
  }

  /** Takes note of a log as soon as it is created, so that its reservation ends even if it is deleted at once. */
  void trackLog(LogDescriptor log) {
    logsById.computeIfAbsent(log.logId(), _ -> new TrackedLog(log, replicas.locateForNode(log),
        reservations.consumeReservation(log), eventLoop.getNanoTime()));
  }

  void close() {
    closed = true;
    reservations.failAll(Failure.of(ErrorCode.NOT_LEADER, "the controller has changed"));
  }

  private void scheduleRound(long delayNanos) {
    timer = eventLoop.schedule(delayNanos, () -> {
      timer = null;
      if (!closed) {
        runRound();
      }
    });
  }

  /** Reading the catalog needs the metadata log's majority, so a controller that is cut off changes nothing. */
  private void runRound() {
    capacities.refreshCapacities().thenCompose(_ -> metadataLog.readCurrentCatalog(CALL_TIMEOUT))
        .thenCompose(this::pollLogs).thenCompose(_ -> divideSpace()).whenComplete((_, error) -> {
          if (error != null && !(error.getCause() instanceof TidemarkException)) {
            LOGGER.error("dividing the disks between the logs failed", error);
          }
          reservations.removeExpired(eventLoop.getNanoTime());
          boolean isSettling = error == null
              && (reservations.hasWaitingRequests() || logsById.values().stream().anyMatch(TrackedLog::isSettling));
          scheduleRound(isSettling ? SETTLING_INTERVAL_NANOS : ROUND_INTERVAL_NANOS);
        });
  }

  private CompletableFuture<Void> pollLogs(Catalog catalog) {
    logsById.keySet().removeIf(logId -> catalog.findById(logId).isEmpty());
    catalog.getItems().forEach(item -> trackLog(item.descriptor()));
    long now = eventLoop.getNanoTime();
    long intervalNanos = Math.max(ROUND_INTERVAL_NANOS, logsById.size() * POLL_INTERVAL_PER_LOG_NANOS);
    return awaitAll(logsById.values().stream().filter(log -> log.isPollDue(now))
        .map(log -> client.queryLog(log.getLocation(), new Query.GetUsage(), CALL_TIMEOUT).handle((response, _) -> {
          if (response instanceof Response.Usage usage) {
            log.recordUsage(usage, now, intervalNanos);
          } else {
            log.recordSilence(eventLoop.getNanoTime() + 4 * intervalNanos);
          }
          return log;
        })));
  }

  private CompletableFuture<Void> divideSpace() {
    if (closed) {
      return CompletableFuture.completedFuture(null);
    }
    List<TrackedLog> logs = List.copyOf(logsById.values());
    long now = eventLoop.getNanoTime();
    boolean areAllFenced = logs.stream().allMatch(TrackedLog::isFenced);
    List<SpaceDivision.Allocation> allocations = computeAllocations(logs);
    while (reservations.hasWaitingRequests() && reservations.answerFirstWaiting(allocations.getLast(),
        areAllFenced && !reservations.hasSharingGrants(), now)) {
      allocations = computeAllocations(logs);
    }
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 0; index < logs.size(); index++) {
      TrackedLog log = logs.get(index);
      log.prepareCommand(allocations.get(index), fencingToken + 1, now).ifPresent(command -> {
        fencingToken++;
        // The next poll shows whether the command took effect.
        calls.add(client.commitCommand(log.getLocation(), command, CALL_TIMEOUT).exceptionally(_ -> {
          log.recordSilence(eventLoop.getNanoTime() + ROUND_INTERVAL_NANOS);
          return Response.DONE;
        }));
      });
    }
    return awaitAll(calls.stream());
  }

  private List<SpaceDivision.Allocation> computeAllocations(List<TrackedLog> logs) {
    return SpaceDivision.divideSpace(
        Stream.concat(logs.stream().map(TrackedLog::toClaim), reservations.listClaims().stream()).toList(),
        capacities.getUsableBytes());
  }

  private static CompletableFuture<Void> awaitAll(Stream<? extends CompletableFuture<?>> calls) {
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
  }
}
