package io.tidemark.client.internal;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows about the replicas and the leader of one log.
 *
 * <p>
 * The leader is found with {@link ReplicaRequest.DescribeReplica}, never by sending the work itself to a guess: a write
 * that is answered with {@link ErrorCode#NOT_LEADER} has an unknown outcome, and one that was never sent has none.
 */
final class LogRoute {
  private static final long SUSPICION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  /** A node that acknowledges other appends is probably overloaded, and probes for all its logs would add to that. */
  private static final long OVERLOAD_SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** A replica answers as soon as it has news. Shorter waits would add load to logs that are slow because of load. */
  private static final int PROBE_WAIT_MILLIS = 1_000;
  private static final int LOW_BUDGET_PROBE_WAIT_MILLIS = 3_000;
  private static final int MAX_LOW_BUDGET_PROBES = 2;
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(5);
  /**
   * Opening connections during a failover would delay appends; this many amortize them. See
   * journal/decisions/29-warm-up-and-standby-connections.md.
   */
  private static final int BATCHES_PER_STANDBY_PING = 1_000;

  /** Followers first get the time to take over the leadership, which helps all kinds of requests. */
  private static final long FORWARDING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Work that needs the leader. */
  interface Watcher {
    /** Called when another node is known to lead, or none is. Requests to the previous leader should be given up. */
    void onLeaderChanged();

    void onLogDeleted(Failure failure);

    /** Returns how long the oldest request to the leader has been unanswered, or 0. */
    long getWaitNanos(long nowNanos);
  }

  private final ClientContext context;
  private final Set<Watcher> watchers = new LinkedHashSet<>();
  private final Set<Integer> probedNodeIds = new HashSet<>();
  /** The replicas whose latest answer denied the log without proof of its deletion. */
  private final Set<Address> denyingAddresses = new HashSet<>();
  private final Timer probeTimer;
  private final Backoff backoff;
  private final ProbeBudget probeBudget;
  private Response.LogLocation location;
  private @Nullable NodeInfo leader;
  /** While {@code leader} is null, a follower that reaches the leader and forwards the requests of sessions. */
  private @Nullable NodeInfo forwarder;
  private long leaderChangeNanos;
  /** A node that served a reader as the leader, after {@code leader} was last set. */
  private @Nullable Address reportedLeaderAddress;
  /** The highest version that a confirmed lookup has since contradicted, as after a restore; or -1. */
  private long discardedVersion = -1;
  private long term;
  /** The leader of {@code term}, even if it has failed since. */
  private int lastLeaderId;
  private long lastRefreshNanos;
  /** When the leader was last known and not overdue, or the present work began. */
  private long lastAnsweredNanos;
  private long acknowledgedBatchCount;
  private boolean refreshing;
  /** False until a replica has answered after the loss of a leader. That answer is immediate, and gives the reason. */
  private boolean hasReport;
  private String lastProblem = "";
  /** The last reason of a failed replica since the last commit. The elections that it causes must not hide it. */
  private String replicaFailure = "";
  private boolean overloaded;
  /** The highest commit offset that a replica has reported, and when; and whether this leader has moved it. */
  private long commitOffset;
  private long commitNanos;
  private boolean isCommitting;
  /** When a replica last reported, and when one did so before {@code commitNanos}. */
  private long reportNanos;
  private long reportBeforeCommitNanos;

  LogRoute(ClientContext context, Response.LogLocation location) {
    this.context = context;
    this.location = location;
    probeTimer = new Timer(context.loop, this::checkLeader);
    backoff = new Backoff(context.random);
    reportNanos = context.loop.getNanoTime();
    probeBudget = new ProbeBudget(context.loop.getNanoTime());
    lastRefreshNanos = context.loop.getNanoTime();
  }

  /** Returns the log as error messages name it. */
  static String describeLog(Response.LogLocation location) {
    return "log " + Names.quote(location.name());
  }

  /** Ignores a location that is older than the known one, such as the one with which a session was opened. */
  void updateLocation(Response.LogLocation newLocation) {
    if (newLocation.placementVersion() >= location.placementVersion()
        && newLocation.placementVersion() > discardedVersion) {
      location = newLocation;
    }
  }

  /** Takes over the answer to a lookup, even with a lower version if the metadata log has confirmed it. */
  void replaceLocation(Response.LogLocation resolved, boolean isConfirmed) {
    if (isConfirmed && resolved.placementVersion() < location.placementVersion()) {
      discardedVersion = Math.max(discardedVersion, location.placementVersion());
      location = resolved;
    } else if (resolved.placementVersion() >= location.placementVersion()) {
      location = resolved;
    }
  }

  @Nullable
  NodeInfo getLeader() {
    return leader;
  }

  /** Returns the node for appends and session commands: the leader, or else a follower that forwards them. */
  @Nullable
  NodeInfo getSessionTarget() {
    return leader != null ? leader : forwarder;
  }

  /**
   * Returns whether the present leader was the last to fail a request, and did so with {@code OVERLOADED}; or whether
   * it answers, and its replicas report that it commits other records.
   */
  boolean isOverloaded() {
    return leader != null && (overloaded || isCommitting && !isLeaderSuspected()
        && context.loop.getNanoTime() - commitNanos < REFRESH_TIMEOUT.toNanos());
  }

  /**
   * Returns when the leader, which answers, was last seen to commit records since {@code sinceNanos}. A request that it
   * has held for all that time waits for its turn.
   */
  OptionalLong findCommitNanos(long sinceNanos) {
    return leader != null && isCommitting && !isLeaderSuspected() && reportBeforeCommitNanos - sinceNanos > 0
        ? OptionalLong.of(commitNanos)
        : OptionalLong.empty();
  }

  /** Returns the latest reason why no leader is known and any earlier failure of a replica, or an empty string. */
  String getLastProblem() {
    if (replicaFailure.isEmpty() || replicaFailure.equals(lastProblem)) {
      return lastProblem;
    }
    return (lastProblem.isEmpty() ? "" : lastProblem + "; ") + "earlier, " + replicaFailure;
  }

  /**
   * Returns the replicas in the order in which to read from them: the leader last, the own rack first, and within that
   * read replicas before followers.
   */
  List<Address> rankReplicas() {
    int leaderId = leader != null ? leader.nodeId() : location.leaderId();
    return context.copyShuffled(location.replicas()).stream()
        .sorted(Comparator.<NodeInfo, Boolean>comparing(node -> context.connections.isSuspected(node.address()))
            .thenComparing(node -> reportedLeaderAddress == null
                ? node.nodeId() == leaderId
                : node.address().equals(reportedLeaderAddress))
            .thenComparing(node -> !node.rack().equals(context.options.getRack()))
            .thenComparing(this::isVoterOrLearner))
        .map(NodeInfo::address).toList();
  }

  /** Ranks the node at {@code address} as the leader. Writes are not routed by this. */
  void reportLeader(Address address) {
    reportedLeaderAddress = address;
  }

  Optional<NodeInfo> findReplica(int nodeId) {
    return location.replicas().stream().filter(node -> node.nodeId() == nodeId).findFirst();
  }

  void addWatcher(Watcher watcher) {
    if (watchers.add(watcher) && !probeTimer.isScheduled()) {
      lastAnsweredNanos = context.loop.getNanoTime();
      if (leader == null) {
        // Usually one replica's answer is enough, which saves the connections to the others.
        Stream.concat(findReplica(location.leaderId()).stream(), context.copyShuffled(location.replicas()).stream())
            .min(Comparator.comparing(node -> context.connections.isSuspected(node.address())))
            .ifPresent(this::probeReplica);
      } else if (isLeaderSuspected()) {
        streamPossibleSuccessors().forEach(this::probeReplica);
      }
      probeTimer.scheduleIfIdle(PROBE_INTERVAL_NANOS);
    }
  }

  void removeWatcher(Watcher watcher) {
    watchers.remove(watcher);
  }

  /** Forgets the leader if {@code failure} shows that {@code node} does not lead, or cannot be reached. */
  void reportFailure(NodeInfo node, Failure failure) {
    lastProblem = failure.message();
    overloaded = failure.code() == ErrorCode.OVERLOADED || overloaded && failure.code() == ErrorCode.SEQUENCE_GAP;
    boolean isLeaderLost = failure.code() != ErrorCode.OVERLOADED && failure.code() != ErrorCode.SEQUENCE_GAP;
    if (isLeaderLost && node.equals(leader)) {
      // Asking only the named successor saves every client its connections to the other replicas.
      Optional<NodeInfo> successor = findReplica(failure.leaderId());
      probeTimer.reschedule(successor.isPresent() ? PROBE_INTERVAL_NANOS : 0);
      changeLeader(null);
      // An immediate answer would only describe the election, and take the successor's time to win it.
      hasReport = successor.isPresent();
      successor.ifPresent(this::probeReplica);
    } else if (isLeaderLost && node.equals(forwarder)) {
      changeLeader(null);
    }
  }

  /**
   * Returns whether {@code response} denies the log without proof, and most voters have not done so too. A restored
   * node may deny a log that the other replicas hold.
   */
  boolean isUnprovenDenial(Address address, Response response) {
    if (!(response instanceof Failure failure && failure.code() == ErrorCode.UNKNOWN_LOG && failure.isUnconfirmed())) {
      denyingAddresses.remove(address);
      return false;
    }
    denyingAddresses.add(address);
    List<Address> voters = location.replicas().stream().filter(this::isVoterOrLearner).map(NodeInfo::address).toList();
    return voters.stream().filter(denyingAddresses::contains).count() <= voters.size() / 2;
  }

  /** Counts an acknowledged batch. A busy log's client keeps connections to all replicas that may lead next. */
  void countAcknowledgement() {
    replicaFailure = "";
    if (++acknowledgedBatchCount % BATCHES_PER_STANDBY_PING == 0) {
      streamPossibleSuccessors()
          .forEach(node -> context.connections.send(node.address(), new NodeRequest.Ping(), List.of(),
              (response, unused) -> {}));
    }
  }

  /** Returns whether the known leader has failed a request of any log recently, and has not answered since. */
  boolean isLeaderSuspected() {
    return leader != null && context.connections.isSuspected(leader.address());
  }

  /** Takes over the leader of a later term than the known one. */
  void learnLeader(StatusResponse.KnownLeader known) {
    if (known.term() > term) {
      findReplica(known.leaderId()).ifPresent(node -> acceptLeader(known.term(), node));
    }
  }

  void stopProbing() {
    probeTimer.cancel();
  }

  /** Asks the cluster where the log is, at most once per second. A log of the same name and another id is ignored. */
  void refreshLocation() {
    if (context.loop.getNanoTime() - lastRefreshNanos >= REFRESH_INTERVAL_NANOS) {
      // A node that is cut off keeps answering with an old location, so no node is preferred.
      resolveLocation(() -> Stream.concat(context.shuffleContacts().stream(), rankReplicas().stream()).toList());
    }
  }

  private void resolveLocation(Supplier<List<Address>> ranking) {
    if (refreshing) {
      return;
    }
    refreshing = true;
    lastRefreshNanos = context.loop.getNanoTime();
    NodeRequest request = new NodeRequest.ResolveLog(location.name());
    new AnyNodeCall(context, describeLog(location), () -> request, REFRESH_TIMEOUT, ranking).submit()
        .whenComplete((response, unused) -> {
          refreshing = false;
          if (response instanceof Response.LogLocation resolved && resolved.logId() == location.logId()) {
            context.updateRoute(resolved);
          }
        });
  }

  private void checkLeader() {
    if (watchers.isEmpty()) {
      backoff.reset();
      return;
    }
    long nowNanos = context.loop.getNanoTime();
    if (leader == null || isOverdue(leader, nowNanos)) {
      probeWithinBudget(nowNanos);
    } else {
      backoff.reset();
      lastRefreshNanos = nowNanos;
      lastAnsweredNanos = nowNanos;
    }
    // A lookup waits for a quarter of the outage so far.
    if (nowNanos - lastRefreshNanos >= Math.min((nowNanos - lastAnsweredNanos) / 4, REFRESH_TIMEOUT.toNanos())) {
      refreshLocation();
    }
    probeTimer.scheduleIfIdle(leader == null ? backoff.nextDelayNanos() : PROBE_INTERVAL_NANOS);
  }

  /** Every replica that reaches a majority learns the next leader, so a low budget asks only a few. */
  private void probeWithinBudget(long nowNanos) {
    for (NodeInfo node : context.copyShuffled(streamPossibleSuccessors().toList())) {
      int maxOpenCount = context.connections.isSuspected(node.address()) ? 1 : MAX_LOW_BUDGET_PROBES;
      if (!probedNodeIds.contains(node.nodeId())
          && (!probeBudget.isLow(nowNanos) || probedNodeIds.size() < maxOpenCount) && probeBudget.trySpend(nowNanos)) {
        probeReplica(node);
      }
    }
  }

  private boolean isOverdue(NodeInfo node, long nowNanos) {
    long timeoutNanos = context.connections.hasAcknowledgedAppendWithin(node.address(), SUSPICION_NANOS)
        ? OVERLOAD_SUSPICION_NANOS
        : SUSPICION_NANOS;
    return watchers.stream().anyMatch(watcher -> watcher.getWaitNanos(nowNanos) >= timeoutNanos);
  }

  private void probeReplica(NodeInfo node) {
    if (!probedNodeIds.add(node.nodeId())) {
      return;
    }
    boolean isBudgetLow = probeBudget.isLow(context.loop.getNanoTime());
    int waitMillis = isBudgetLow ? LOW_BUDGET_PROBE_WAIT_MILLIS : PROBE_WAIT_MILLIS;
    var request = new ReplicaRequest.DescribeReplica(location.logId(), term, hasReport ? waitMillis : 0,
        findReplica(lastLeaderId).filter(last -> context.connections.isSuspected(last.address())).map(NodeInfo::nodeId)
            .orElse(0));
    context.connections.send(node.address(), node.nodeId(), request, List.of(),
        (response, unused) -> {
          probedNodeIds.remove(node.nodeId());
          if (isUnprovenDenial(node.address(), response)) {
            lastProblem = Failures.toFailure(response).message();
          } else if (response instanceof StatusResponse.ReplicaReport report) {
            if (report.status().term() > term && report.status().leaderId() != 0) {
              suspectReplacedLeader(report);
            }
            handleReport(report.status());
            selectForwarder(node, request, report.status());
            if (leader == null && request.maxWaitMillis() == 0 && !watchers.isEmpty()) {
              // An election can end long before the backoff does.
              probeReplica(node);
            }
          } else if (response instanceof Failure failure && failure.code() == ErrorCode.UNKNOWN_LOG) {
            List.copyOf(watchers).forEach(watcher -> watcher.onLogDeleted(failure));
          } else if (lastProblem.isEmpty()) {
            lastProblem = Failures.toFailure(response).message();
          }
        }).setTimeout(REFRESH_TIMEOUT.toNanos())
        .setQuietNanos(isBudgetLow ? TimeUnit.MILLISECONDS.toNanos(request.maxWaitMillis()) : 0);
  }

  /** A follower forwards on the connection on which it was told that its leader is unreachable. */
  private void selectForwarder(NodeInfo node, ReplicaRequest.DescribeReplica request, ReplicaStatus status) {
    if (leader == null && forwarder == null && request.unreachableLeaderId() != 0
        && request.unreachableLeaderId() == status.leaderId() && status.term() == term
        && context.loop.getNanoTime() - leaderChangeNanos >= FORWARDING_DELAY_NANOS) {
      forwarder = node;
      List.copyOf(watchers).forEach(Watcher::onLeaderChanged);
    }
  }

  private void handleReport(ReplicaStatus status) {
    hasReport = true;
    if (status.commitOffset() > commitOffset) {
      isCommitting = leader != null && status.term() == term;
      commitOffset = status.commitOffset();
      commitNanos = context.loop.getNanoTime();
      reportBeforeCommitNanos = reportNanos;
    }
    reportNanos = context.loop.getNanoTime();
    if (!status.waitingFor().isEmpty()) {
      lastProblem = "node " + status.nodeId() + ": " + status.waitingFor();
      if (status.state() == ReplicaStatus.State.FAILED) {
        replicaFailure = lastProblem;
      }
    }
    // Followers name a dead leader until they notice its death, so a lost leader has to speak for itself.
    boolean isCredible = status.term() > term || leader == null && status.leaderId() == status.nodeId();
    Optional<NodeInfo> reported = findReplica(status.leaderId());
    if (reported.isEmpty() && status.leaderId() != 0) {
      // The log has moved to a node that this client does not know, and the replica that says so knows where it is.
      findReplica(status.nodeId()).ifPresent(node -> resolveLocation(
          () -> Stream.concat(Stream.of(node.address()), context.shuffleContacts().stream()).toList()));
    }
    if (isCredible && reported.isPresent()) {
      acceptLeader(status.term(), reported.get());
    } else if (leader == null && status.leaderId() != status.nodeId()) {
      // A voter that is becoming a read replica may still lead.
      reported.filter(node -> !isVoterOrLearner(node)).ifPresent(this::probeReplica);
    }
  }

  /** A leader that was replaced while it left this client's request unanswered has probably failed for all logs. */
  private void suspectReplacedLeader(StatusResponse.ReplicaReport report) {
    if (leader != null && isOverdue(leader, context.loop.getNanoTime())) {
      context.connections.suspectIfSilent(leader.address(), SUSPICION_NANOS);
    }
    if (report.listsLeaders()
        && findReplica(lastLeaderId).filter(last -> context.connections.isSuspected(last.address())).isPresent()) {
      context.leaderDiscovery.onLeaderReplaced();
    }
  }

  private void acceptLeader(long leaderTerm, NodeInfo node) {
    term = leaderTerm;
    lastLeaderId = node.nodeId();
    lastProblem = "";
    if (!node.equals(leader)) {
      changeLeader(node);
    }
  }

  /** Returns the voters and learners other than the known leader. */
  Stream<NodeInfo> streamPossibleSuccessors() {
    return location.replicas().stream().filter(node -> !node.equals(leader) && isVoterOrLearner(node));
  }

  private boolean isVoterOrLearner(NodeInfo node) {
    return !location.readReplicaIds().contains(node.nodeId());
  }

  private void changeLeader(@Nullable NodeInfo newLeader) {
    leader = newLeader;
    forwarder = null;
    leaderChangeNanos = context.loop.getNanoTime();
    hasReport = newLeader != null;
    reportedLeaderAddress = null;
    List.copyOf(watchers).forEach(Watcher::onLeaderChanged);
  }
}
