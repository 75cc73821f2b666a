package io.tidemark.server.controller;

import io.tidemark.core.placement.NodeLoad;
import io.tidemark.core.retention.SpaceDivision;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the nodes' disks between logs. Leaders report changes of their use; a round then computes a
 * {@link SpaceDivision} and sends the changed budgets. Without changes there is no round, and the only logs that are
 * asked for their use are those about to lose space. A log grows only into space that the others on its nodes have
 * confirmed as released to this controller.
 */
final class BudgetController {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  /** A round takes about a microsecond per replica, so this bounds its share of a core at any size. */
  private static final long INTERVAL_PER_LOG_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
  /** While a creation waits, rounds follow this much faster. */
  private static final int URGENCY_FACTOR = 5;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_CALL_COUNT = 250;

  private final ControllerContext context;
  private final TrackedLogs logs;
  private final SpaceReservations reservations;
  private long fencingToken;
  private long lastRoundNanos;
  private long previousRoundNanos;
  private EventLoop.@Nullable Timer timer;
  private long dueNanos;
  private boolean dividedInBurst;
  private int callCount;
  private boolean hasSkippedCalls;

  BudgetController(ControllerContext context, TrackedLogs logs, long epoch) {
    this.context = context;
    this.logs = logs;
    reservations = new SpaceReservations(logs);
    fencingToken = epoch << Integer.SIZE;
    lastRoundNanos = context.eventLoop.getNanoTime();
  }

  /** Completes with a new log's budget, which is held until the log is in the catalog or {@link #releaseSpace}. */
  CompletableFuture<Long> reserveSpace(String name, List<Integer> voters, long maxBytes) {
    CompletableFuture<Long> budget = reservations.reserveSpace(name, voters, maxBytes, context.eventLoop.getNanoTime());
    requestDivision();
    return budget;
  }

  void releaseSpace(String name) {
    logs.removeGrant(name).ifPresent(_ -> requestDivision());
  }

  void requestDivision() {
    long now = context.eventLoop.getNanoTime();
    long intervalNanos = Math.max(MIN_INTERVAL_NANOS, logs.getAll().size() * INTERVAL_PER_LOG_NANOS);
    long newDueNanos = lastRoundNanos + intervalNanos / (reservations.hasWaitingRequests() ? URGENCY_FACTOR : 1);
    if (timer == null || newDueNanos - dueNanos < 0) {
      if (timer != null) {
        timer.cancel();
      }
      dueNanos = newDueNanos;
      timer = context.eventLoop.schedule(Math.max(0, dueNanos - now), () -> context.runGuarded(this::runRound));
    }
  }

  void onTick() {
    if (dividedInBurst && !reservations.isInBurst(context.eventLoop.getNanoTime())) {
      requestDivision();
    }
  }

  void close() {
    reservations.listWaitingRequests()
        .forEach(request -> reservations.failRequest(request, ControllerContext.createClosedException()));
  }

  private void runRound() {
    timer = null;
    previousRoundNanos = lastRoundNanos;
    lastRoundNanos = context.eventLoop.getNanoTime();
    dividedInBurst = reservations.isInBurst(lastRoundNanos);
    hasSkippedCalls = false;
    List<TrackedLog> tracked = List.copyOf(logs.getAll());
    List<SpaceReservations.Request> requests = reservations.listWaitingRequests();
    List<SpaceDivision.Allocation> allocations = computeAllocations(tracked, requests);
    Set<Integer> unfencedNodeIds = tracked.stream().filter(log -> !log.isFenced())
        .flatMap(log -> log.getEntry().listHosts().stream()).collect(Collectors.toSet());
    // Fencing wakes every log on a node, so after a failover it is done only where a budget has to grow.
    Set<Integer> nodeIdsToFence = new TreeSet<>();
    Predicate<List<Integer>> mayGrow = nodeIds -> {
      boolean isFenced = unfencedNodeIds.isEmpty() || Collections.disjoint(unfencedNodeIds, nodeIds);
      if (!isFenced) {
        nodeIdsToFence.addAll(nodeIds);
      }
      return isFenced;
    };
    for (int index = 0; index < tracked.size(); index++) {
      adjustBudget(tracked.get(index), allocations.get(index), mayGrow);
    }
    answerRequests(requests, allocations.subList(allocations.size() - requests.size(), allocations.size()), mayGrow);
    nodeIdsToFence.stream().flatMap(nodeId -> logs.getLogsOn(nodeId).stream()).filter(log -> !log.isFenced()).toList()
        .forEach(this::fenceLog);
    reservations.failExpiredRequests(lastRoundNanos);
    if (reservations.hasWaitingRequests() || hasSkippedCalls) {
      requestDivision();
    }
  }

  /** The allocations of {@code tracked} come first and those of {@code requests} last. */
  private List<SpaceDivision.Allocation> computeAllocations(List<TrackedLog> tracked,
      List<SpaceReservations.Request> requests) {
    List<SpaceDivision.Claim> claims = new ArrayList<>();
    tracked.forEach(log -> claims.add(log.toClaim()));
    // A grant cannot be changed until the log exists, so it counts as a fixed budget.
    logs.getGrants().forEach(grant -> claims.add(new SpaceDivision.Claim(grant.name(), grant.voters(),
        grant.budgetBytes(), grant.budgetBytes(), grant.budgetBytes(), 0, 0, 0)));
    requests.forEach(request -> claims.add(request.toClaim()));
    Map<Integer, Long> capacities = context.layout.getNodes().stream()
        .collect(Collectors.toMap(NodeLoad::getNodeId, node -> node.getNode().capacityBytes()));
    return SpaceDivision.divideSpace(claims, capacities, dividedInBurst);
  }

  private void adjustBudget(TrackedLog log, SpaceDivision.Allocation allocation, Predicate<List<Integer>> mayGrow) {
    if (!log.isKnown()) {
      return;
    }
    long budgetBytes = log.getUsage().budgetBytes();
    long nextBytes = allocation.nextBytes() > budgetBytes && !mayGrow.test(log.getEntry().listHosts())
        ? budgetBytes
        : allocation.nextBytes();
    if (nextBytes < budgetBytes && !log.hasUsageSince(previousRoundNanos)) {
      // Reports are coarse, and a budget below the log's real need would evict its consumers.
      callLog(log, null, true);
    } else if (nextBytes != budgetBytes || allocation.canGrow() != log.getUsage().canGrow()
        || log.hasUnconfirmedCommand()) {
      callLog(log, new Command.SetBudget(nextBytes, fencingToken + 1, allocation.canGrow()), true);
    } else if (log.isCutting()) {
      callLog(log, null, false);
    }
  }

  private void answerRequests(List<SpaceReservations.Request> requests, List<SpaceDivision.Allocation> allocations,
      Predicate<List<Integer>> mayGrow) {
    boolean hasSharingGrants = logs.getGrants().stream().anyMatch(grant -> grant.maxBytes() == 0);
    List<Runnable> answers = new ArrayList<>();
    List<Runnable> refusals = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      SpaceReservations.Request request = requests.get(index);
      SpaceDivision.Allocation allocation = allocations.get(index);
      if (!mayGrow.test(request.voters())) {
        continue;
      }
      if (allocation.nextBytes() >= Math.max(request.getRequiredBytes(), allocation.targetBytes() / 2)) {
        answers.add(() -> reservations.grantRequest(request, allocation.nextBytes()));
      } else if (allocation.targetBytes() < request.getRequiredBytes() && !hasSharingGrants && refreshUsage(request)) {
        refusals.add(() -> reservations.refuseRequest(request, allocation.targetBytes()));
      }
    }
    // The earlier half may fit once the later half no longer competes with it.
    answers.addAll(refusals.subList(refusals.size() / 2, refusals.size()));
    answers.forEach(Runnable::run);
  }

  /** Returns whether the logs on the request's nodes have told their use since it was made; if not, asks them. */
  private boolean refreshUsage(SpaceReservations.Request request) {
    List<TrackedLog> outdated = request.voters().stream().flatMap(nodeId -> logs.getLogsOn(nodeId).stream())
        .filter(log -> !log.hasUsageSince(request.startNanos()) && !log.isSilent()).toList();
    outdated.forEach(log -> callLog(log, null, true));
    return outdated.isEmpty();
  }

  private void fenceLog(TrackedLog log) {
    Response.Usage usage = log.getUsage();
    callLog(log, log.isKnown() ? new Command.SetBudget(usage.budgetBytes(), fencingToken + 1, usage.canGrow()) : null,
        true);
  }

  /**
   * Sends the command, if there is one, and then asks the log for its use, which shows whether it took effect.
   *
   * @param needsRound whether a round follows even if the answer is nothing new
   */
  private void callLog(TrackedLog log, Command.@Nullable SetBudget command, boolean needsRound) {
    if (!log.canBeCalled(lastRoundNanos) || callCount >= MAX_CALL_COUNT) {
      hasSkippedCalls |= callCount >= MAX_CALL_COUNT;
      return;
    }
    callCount++;
    log.beginCall();
    Response.LogLocation location = logs.locateLog(log.getEntry());
    CompletableFuture<Response> committed = CompletableFuture.completedFuture(Response.DONE);
    if (command != null) {
      fencingToken = command.fencingToken();
      log.recordCommand(command);
      committed = context.client.commitCommand(location, command, ControllerContext.CALL_TIMEOUT);
    }
    var query = new LogRequest.Inspect(location.logId(), new Query.GetUsage());
    context.onResponse(
        committed.thenCompose(_ -> context.client.callLeader(location, query, ControllerContext.CALL_TIMEOUT)),
        response -> {
          callCount--;
          log.endCall(response instanceof Response.Usage, context.eventLoop.getNanoTime() + RETRY_DELAY_NANOS);
          if (response instanceof Response.Usage usage) {
            boolean isNews = !usage.equals(log.getUsage());
            logs.recordUsage(log, usage);
            if (needsRound || isNews && !log.isCutting()) {
              requestDivision();
            }
          } else {
            context.scheduleTask(RETRY_DELAY_NANOS, this::requestDivision);
          }
        });
  }
}
