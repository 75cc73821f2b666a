package io.tidemark.server.controller;

import io.tidemark.client.TidemarkException;
import io.tidemark.core.space.Budget;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds the initial budgets of new logs: at once where space is free, and otherwise from a division. */
final class SpaceReservations {
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** This many creations within {@code BURST_WINDOW_NANOS} are a burst, and more are expected. */
  private static final int BURST_COUNT = 8;
  private static final long BURST_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Up to this number of logs, a division is cheap enough to give each new log its exact share. */
  private static final int MAX_LOG_COUNT_FOR_DIVISION = 64;

  /** The k-th log of a node gets at least 1/(8k) of it, and those fractions sum to 1 only after 1,600 logs. */
  private static final int MIN_SHARE_DIVISOR = 8;

  /** A creation that waits until other logs have released space. */
  record Request(String name, List<Integer> voters, long maxBytes, long startNanos, CompletableFuture<Long> budget) {
    long getRequiredBytes() {
      return SpaceDivision.computeRequiredBytes(maxBytes);
    }
  }

  private final TrackedLogs logs;
  private final Set<Request> waitingRequests = new LinkedHashSet<>();
  private final Deque<Long> recentRequestNanos = new ArrayDeque<>();

  SpaceReservations(TrackedLogs logs) {
    this.logs = logs;
  }

  /**
   * Reserves a budget for a log, or for each of its partitions. Each is held under its name until the log is tracked or
   * the grant is removed. Partitions are judged together, so that the first ones leave the others an equal share.
   */
  List<CompletableFuture<Long>> reserveSpace(Map<String, List<Integer>> votersByName, long maxBytes, long nanoTime) {
    recentRequestNanos.add(nanoTime);
    if (recentRequestNanos.size() > BURST_COUNT) {
      recentRequestNanos.removeFirst();
    }
    List<Request> requests = votersByName.entrySet().stream()
        .map(log -> new Request(log.getKey(), log.getValue(), maxBytes, nanoTime, new CompletableFuture<>())).toList();
    long budgetBytes = computeFreeBudget(requests, maxBytes, nanoTime);
    if (budgetBytes > 0) {
      requests.forEach(request -> grantRequest(request, budgetBytes));
    } else {
      waitingRequests.addAll(requests);
    }
    return requests.stream().map(Request::budget).toList();
  }

  boolean isInBurst(long nanoTime) {
    return recentRequestNanos.size() == BURST_COUNT && nanoTime - recentRequestNanos.getFirst() < BURST_WINDOW_NANOS;
  }

  List<Request> listWaitingRequests() {
    return List.copyOf(waitingRequests);
  }

  boolean hasWaitingRequests() {
    return !waitingRequests.isEmpty();
  }

  void grantRequest(Request request, long budgetBytes) {
    waitingRequests.remove(request);
    logs.addGrant(new TrackedLogs.Grant(request.name(), request.voters(), request.maxBytes(), budgetBytes));
    request.budget().complete(budgetBytes);
  }

  void refuseRequest(Request request, long availableBytes) {
    failRequest(request, TidemarkException.of(ErrorCode.DISK_FULL, "log " + Names.quote(request.name()) + " needs "
        + Units.formatSize(request.getRequiredBytes()) + ", but a node can make room for only "
        + Units.formatSize(availableBytes) + "; lower max-bytes, or see 'tidemark retention explain'"));
  }

  void failExpiredRequests(long nanoTime) {
    listWaitingRequests().stream().filter(request -> nanoTime - request.startNanos() > WAIT_TIMEOUT_NANOS)
        .forEach(request -> failRequest(request, TidemarkException.of(ErrorCode.OVERLOADED,
            "other logs have not yet released space for log " + Names.quote(request.name())
                + "; " + Limits.SPACE_WAIT_ADVICE)));
  }

  void failRequest(Request request, TidemarkException exception) {
    waitingRequests.remove(request);
    request.budget().completeExceptionally(exception);
  }

  /** Returns a budget that is free on every voter now, or 0 if the request needs a division. */
  private long computeFreeBudget(List<Request> requests, long maxBytes, long nanoTime) {
    Map<Integer, Integer> countsByNodeId = new TreeMap<>();
    requests.forEach(request -> request.voters().forEach(nodeId -> countsByNodeId.merge(nodeId, 1, Integer::sum)));
    long freeBytes = Long.MAX_VALUE;
    // A log whose max-bytes was raised has the first claim on free space.
    long unfixedBytes = Long.MAX_VALUE;
    long equalShareBytes = Long.MAX_VALUE;
    for (Map.Entry<Integer, Integer> node : countsByNodeId.entrySet()) {
      int count = node.getValue();
      TrackedLogs.NodeSpace space = logs.computeSpace(node.getKey(), count);
      freeBytes = Math.min(freeBytes, space.fenced() ? (space.capacityBytes() - space.occupiedBytes()) / count : 0);
      unfixedBytes = Math.min(unfixedBytes, (space.capacityBytes() - space.fixedBytes()) / count);
      equalShareBytes = Math.min(equalShareBytes,
          (space.capacityBytes() - space.fixedBytes()) / (space.sharedCount() + count));
    }
    long budgetBytes = maxBytes;
    if (budgetBytes == 0) {
      budgetBytes = Math.max(Budget.MIN_BYTES, equalShareBytes / MIN_SHARE_DIVISOR);
      if (!isInBurst(nanoTime)) {
        budgetBytes = logs.getAll().size() < MAX_LOG_COUNT_FOR_DIVISION
            ? 0
            : Math.max(budgetBytes, Math.min(freeBytes, equalShareBytes) / 2);
      }
    }
    return budgetBytes <= Math.min(freeBytes, unfixedBytes) ? budgetBytes : 0;
  }
}
