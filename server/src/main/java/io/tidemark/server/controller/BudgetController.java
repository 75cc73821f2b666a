package io.tidemark.server.controller;

import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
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
 * confirmed as released to this controller. None shrinks until every log is accounted for.
 */
final class BudgetController {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  /** A round takes about a microsecond per replica, so this bounds its share of a core at any size. */
  private static final long INTERVAL_PER_LOG_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
  /** While a creation waits, rounds follow this much faster. */
  private static final int URGENCY_FACTOR = 5;
  private static final int MAX_LOG_VISITS_PER_REPORT = 8;
  /** Fewer routine reports get their round after this many of the usual intervals. */
  private static final int ROUTINE_DELAY_FACTOR = 30;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** An upload below this fraction of a neighbor's budget would postpone no eviction noticeably. */
  private static final int MIN_RECLAIMED_DIVISOR = 20;
  private static final int MAX_CALL_COUNT = 250;
  /** A log that has not reported to a new controller within this time is asked for its use. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Duration ESTIMATE_TIMEOUT = Duration.ofMillis(500);
  /** A log that has answered this recently is expected to accept a smaller budget. */
  private static final long MAX_ANSWER_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ControllerContext context;
  private final NodeRegistry nodes;
  private final TrackedLogs logs;
  private final SpaceReservations reservations;
  /** The nodes that were undersized while creations waited. Making room for one must not let them limit it again. */
  private final Set<Integer> omittedNodeIds = new HashSet<>();
  private long fencingToken;
  private long lastRoundNanos;
  private long previousRoundNanos;
  private EventLoop.@Nullable Timer timer;
  private long dueNanos;
  private boolean dividedInBurst;
  private int callCount;
  private int routineReportCount;
  private boolean hasSkippedCalls;
  private boolean reportsOverdue;

  BudgetController(ControllerContext context, NodeRegistry nodes, TrackedLogs logs, long epoch) {
    this.context = context;
    this.nodes = nodes;
    this.logs = logs;
    reservations = new SpaceReservations(logs);
    fencingToken = epoch << Integer.SIZE;
    lastRoundNanos = context.eventLoop.getNanoTime();
    context.scheduleTask(REPORT_TIMEOUT_NANOS, () -> {
      reportsOverdue = true;
      requestDivision();
    });
  }

  /** Completes with a new log's budget, which is held until the log is in the catalog or {@link #releaseSpace}. */
  List<CompletableFuture<Long>> reserveSpace(Map<String, List<Integer>> votersByName, long maxBytes) {
    List<CompletableFuture<Long>> budgets =
        reservations.reserveSpace(votersByName, maxBytes, context.eventLoop.getNanoTime());
    requestDivision();
    return budgets;
  }

  void releaseSpace(String name) {
    logs.removeGrant(name).ifPresent(_ -> requestDivision());
  }

  void requestDivision() {
    long intervalNanos = Math.max(MIN_INTERVAL_NANOS, logs.getAll().size() * INTERVAL_PER_LOG_NANOS);
    scheduleRound(lastRoundNanos + intervalNanos / (reservations.hasWaitingRequests() ? URGENCY_FACTOR : 1));
  }

  /** Does nothing if a round is due earlier. */
  private void scheduleRound(long newDueNanos) {
    long now = context.eventLoop.getNanoTime();
    if (timer == null || newDueNanos - dueNanos < 0) {
      if (timer != null) {
        timer.cancel();
      }
      dueNanos = newDueNanos;
      timer = context.eventLoop.schedule(Math.max(0, dueNanos - now), () -> context.runGuarded(this::runRound));
    }
  }

  /**
   * A round visits every log, so in a large cluster it follows routine reports only once they number a fixed share of
   * the logs. The work for each is then constant.
   */
  void countRoutineReport() {
    int logCount = logs.getAll().size();
    if (++routineReportCount * MAX_LOG_VISITS_PER_REPORT >= logCount) {
      requestDivision();
    } else if (routineReportCount == 1) {
      scheduleRound(context.eventLoop.getNanoTime() + INTERVAL_PER_LOG_NANOS * logCount * ROUTINE_DELAY_FACTOR);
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
    routineReportCount = 0;
    previousRoundNanos = lastRoundNanos;
    lastRoundNanos = context.eventLoop.getNanoTime();
    dividedInBurst = reservations.isInBurst(lastRoundNanos);
    hasSkippedCalls = false;
    List<TrackedLog> tracked = List.copyOf(logs.getAll());
    List<SpaceReservations.Request> requests = reservations.listWaitingRequests();
    logs.acceptEstimates();
    SpaceClaims claims = new SpaceClaims(context.layout, logs);
    nodes.setUndersizedNodes(claims.getUndersizedNodeIds());
    if (requests.isEmpty() && logs.getGrants().isEmpty()) {
      omittedNodeIds.clear();
    }
    omittedNodeIds.addAll(claims.getUndersizedNodeIds());
    List<SpaceDivision.Allocation> allocations =
        claims.divideSpace(tracked, requests, omittedNodeIds, dividedInBurst, lastRoundNanos);
    Set<Integer> unconfirmedNodeIds = findUnconfirmedNodes(tracked, allocations, requests);
    boolean isComplete = tracked.stream().allMatch(TrackedLog::isAccountedFor);
    Predicate<List<Integer>> mayShrink = nodeIds -> isComplete && confirmUsage(nodeIds)
        && Collections.disjoint(unconfirmedNodeIds, nodeIds);
    // A log without a majority can neither be fenced nor grow.
    Set<Integer> unfencedNodeIds = tracked.stream()
        .filter(log -> !log.isFenced() && !(log.isSilent() && log.isAccountedFor()))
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
    List<TrackedLog> uploaders =
        tracked.stream().filter(log -> log.getReclaimableBytes() > 0).toList();
    for (int index = 0; index < tracked.size(); index++) {
      SpaceDivision.Allocation allocation = reclaimSilentUploads(tracked.get(index), allocations.get(index), uploaders);
      adjustBudget(tracked.get(index), allocation, mayGrow, mayShrink);
    }
    answerRequests(requests, allocations.subList(allocations.size() - requests.size(), allocations.size()), mayGrow);
    nodeIdsToFence.stream().flatMap(nodeId -> logs.getLogsOn(nodeId).stream()).filter(log -> !log.isFenced()).toList()
        .forEach(this::fenceLog);
    reservations.failExpiredRequests(lastRoundNanos);
    if (reservations.hasWaitingRequests() || hasSkippedCalls) {
      requestDivision();
    }
  }

  /**
   * Returns the nodes of creations and raised settings on which a log that has to shrink has not answered lately.
   * Should it turn out to be unavailable, the others would have been cut in vain.
   */
  private Set<Integer> findUnconfirmedNodes(List<TrackedLog> tracked, List<SpaceDivision.Allocation> allocations,
      List<SpaceReservations.Request> requests) {
    Set<Integer> claimedNodeIds = new HashSet<>();
    requests.forEach(request -> claimedNodeIds.addAll(request.voters()));
    tracked.stream().filter(log -> log.getUsage().budgetBytes() < log.getUsage().maxBytes())
        .forEach(log -> claimedNodeIds.addAll(log.getEntry().listHosts()));
    Set<Integer> nodeIds = new HashSet<>();
    for (int index = 0; index < tracked.size(); index++) {
      TrackedLog log = tracked.get(index);
      if (allocations.get(index).nextBytes() < log.getBudgetBytes()
          && !log.hasUsageSince(previousRoundNanos - MAX_ANSWER_AGE_NANOS)) {
        log.getEntry().listHosts().stream().filter(claimedNodeIds::contains).forEach(nodeIds::add);
      }
    }
    return nodeIds;
  }

  /** Returns whether the logs on the nodes have confirmed their reported budgets; if not, asks them. */
  private boolean confirmUsage(List<Integer> nodeIds) {
    List<TrackedLog> unconfirmed = nodeIds.stream().flatMap(nodeId -> logs.getLogsOn(nodeId).stream())
        .filter(log -> !log.isConfirmed() && !log.isUnavailable()).toList();
    unconfirmed.forEach(log -> callLog(log, null, true));
    return unconfirmed.isEmpty();
  }

  /** Aborts the silent uploads of the neighbors of a log that lacks space. That log then waits, and does not evict. */
  private SpaceDivision.Allocation reclaimSilentUploads(TrackedLog log, SpaceDivision.Allocation allocation,
      List<TrackedLog> uploaders) {
    if (uploaders.isEmpty() || !log.isAboutToEvict(allocation.targetBytes())) {
      return allocation;
    }
    List<TrackedLog> neighbors = uploaders.stream().filter(uploader -> !uploader.equals(log)
        && uploader.getReclaimableBytes() >= allocation.targetBytes() / MIN_RECLAIMED_DIVISOR
        && !Collections.disjoint(uploader.getEntry().listHosts(), log.getEntry().listHosts())).toList();
    neighbors.forEach(neighbor -> callLog(neighbor, null, new Query.GetUsage(true), true));
    return new SpaceDivision.Allocation(allocation.targetBytes(), allocation.nextBytes(),
        allocation.canGrow() || !neighbors.isEmpty());
  }

  private void adjustBudget(TrackedLog log, SpaceDivision.Allocation allocation, Predicate<List<Integer>> mayGrow,
      Predicate<List<Integer>> mayShrink) {
    if (log.isUnavailable()) {
      if (log.isSilent() || reportsOverdue) {
        callLog(log, null, true);
      }
      return;
    }
    long budgetBytes = log.getUsage().budgetBytes();
    long nextBytes = allocation.nextBytes() > budgetBytes && !mayGrow.test(log.getEntry().listHosts())
        ? budgetBytes
        : allocation.nextBytes();
    // A log whose growth waits for its neighbors to be fenced must wait too, and not evict.
    boolean canGrow = allocation.canGrow() || nextBytes < allocation.nextBytes();
    boolean needsCommand = nextBytes != budgetBytes || canGrow != log.getUsage().canGrow()
        || log.hasUnconfirmedCommand();
    if (log.isChangedByReport() || needsCommand && !log.isConfirmed()
        || nextBytes < budgetBytes && !log.hasUsageSince(previousRoundNanos)) {
      // Reports are coarse, and a budget below the log's real need would evict its consumers.
      callLog(log, null, true);
    } else if (nextBytes < budgetBytes && !mayShrink.test(log.getEntry().listHosts())) {
      hasSkippedCalls = true;
    } else if (needsCommand) {
      callLog(log, new PolicyCommand.SetBudget(nextBytes, fencingToken + 1, canGrow), true);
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
      } else if (allocation.targetBytes() + sumUnavailableBytes(request) < request.getRequiredBytes()
          && !hasSharingGrants && refreshUsage(request)) {
        refusals.add(() -> reservations.refuseRequest(request, allocation.targetBytes()));
      }
    }
    // The earlier half may fit once the later half no longer competes with it.
    answers.addAll(refusals.subList(refusals.size() / 2, refusals.size()));
    answers.forEach(Runnable::run);
  }

  /** Returns the most that the logs on the request's nodes that do not answer could release. */
  private long sumUnavailableBytes(SpaceReservations.Request request) {
    return request.voters().stream().flatMap(nodeId -> logs.getLogsOn(nodeId).stream()).distinct()
        .filter(TrackedLog::isUnavailable).mapToLong(log -> Math.max(0, log.getOccupiedBytes() - log.getFixedBytes()))
        .sum();
  }

  /** Returns whether the logs on the request's nodes have told their use since it was made; if not, asks them. */
  private boolean refreshUsage(SpaceReservations.Request request) {
    List<TrackedLog> outdated = request.voters().stream().flatMap(nodeId -> logs.getLogsOn(nodeId).stream())
        .filter(log -> !log.hasUsageSince(request.startNanos()) && !log.isSilent()).toList();
    outdated.forEach(log -> callLog(log, null, true));
    return outdated.isEmpty();
  }

  private void fenceLog(TrackedLog log) {
    RetentionResponse.Usage usage = log.getUsage();
    callLog(log,
        log.isConfirmed()
            ? new PolicyCommand.SetBudget(usage.budgetBytes(), fencingToken + 1, usage.canGrow())
            : null,
        true);
  }

  /**
   * Sends the command, if there is one, and then asks the log for its use, which shows whether it took effect.
   *
   * @param needsRound whether a round follows even if the answer is nothing new
   */
  private void callLog(TrackedLog log, PolicyCommand.@Nullable SetBudget command, boolean needsRound) {
    callLog(log, command, new Query.GetUsage(), needsRound);
  }

  private void callLog(TrackedLog log, PolicyCommand.@Nullable SetBudget command, Query.GetUsage usageQuery,
      boolean needsRound) {
    // Calls to silent logs last until their timeout, and must leave room for the others.
    boolean isAtLimit = callCount >= (log.isSilent() ? MAX_CALL_COUNT / 2 : MAX_CALL_COUNT);
    if (!log.canBeCalled(lastRoundNanos) || isAtLimit) {
      hasSkippedCalls |= isAtLimit;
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
    var query = new LogRequest.Inspect(location.logId(), usageQuery);
    context.onResponse(
        committed.thenCompose(_ -> context.client.callLeader(location, query, ControllerContext.CALL_TIMEOUT)),
        response -> {
          callCount--;
          log.endCall(response instanceof RetentionResponse.Usage, context.eventLoop.getNanoTime() + RETRY_DELAY_NANOS);
          if (response instanceof RetentionResponse.Usage usage) {
            boolean hasChanged = !usage.equals(log.getUsage());
            logs.recordUsage(log, usage, true);
            if (needsRound || hasChanged && !log.isCutting()) {
              requestDivision();
            }
          } else {
            context.scheduleTask(RETRY_DELAY_NANOS, this::requestDivision);
            if (!log.isAccountedFor()) {
              requestEstimate(log, location);
            }
          }
        });
  }

  /** Asks the replicas of a log that has no leader what it occupies. */
  private void requestEstimate(TrackedLog log, Response.LogLocation location) {
    CompletableFuture<Long> highest = CompletableFuture.completedFuture(0L);
    for (NodeInfo node : location.replicas()) {
      highest = highest.thenCombine(
          context.client.callNode(node, new ReplicaRequest.DescribeReplica(location.logId()), ESTIMATE_TIMEOUT),
          (bytes, response) -> response instanceof StatusResponse.ReplicaReport report
              ? Math.max(bytes, Math.max(report.budgetBytes(), report.status().usedBytes()))
              : bytes);
    }
    highest.thenAccept(bytes -> context.runGuarded(() -> {
      log.reportEstimate(bytes);
      requestDivision();
    }));
  }
}
