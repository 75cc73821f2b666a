package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.LogPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the route of each run of entries from the leader to its followers. A follower gets its runs directly until
 * that link is congested. Each run then goes to the follower with the least backlog, which forwards it, so that no link
 * carries the whole stream. An overdue run is sent again by another route. Relaying is only a route: commits count each
 * follower's own report. See journal/decisions/110-route-planner.md.
 */
final class RoutePlanner {
  static final int MIN_RUN_BYTES = 16 << 10;

  /** A relay forwards only whole messages, so a run holds the appends of about this time. */
  private static final long RUN_NANOS = Duration.ofMillis(1).toNanos();
  /** The time of a run on two links that each carry a quarter of the stream. */
  private static final long RUN_TRANSIT_NANOS = 8 * RUN_NANOS;
  private static final long RATE_SAMPLE_NANOS = Duration.ofMillis(50).toNanos();
  /** A catch-up takes from the leader mainly what the followers cannot send, since new entries need its bandwidth. */
  private static final int DIRECT_CATCH_UP_COST_FACTOR = 4;

  /** Consecutive entries, and the followers that have yet to be sent them. */
  private record Run(List<Entry> entries, List<FollowerRoutes> targets) {
    long getFirstIndex() {
      return entries.getFirst().getIndex();
    }

    long getLastIndex() {
      return entries.getLast().getIndex();
    }
  }

  private final ConsensusContext context;
  private final ReplicaLog log;
  private final RelayMode mode;
  private final List<FollowerRoutes> followers = new ArrayList<>();
  /** Ordered by first index. Holds one reference to each entry. */
  private final List<Run> unsentRuns = new ArrayList<>();
  /** Whether any follower's messages may be reordered in this turn. */
  private boolean relaying;
  /** Whether a follower that is not behind is relayed. A catch-up then begins with relays too. */
  private boolean hasSlowLinks;
  private boolean closed;
  /** The last entry that could be sent before this turn. A follower that was not sent it is behind. */
  private long previousSendableIndex;
  private long sendableIndex;
  private long lastSequence;
  private int firstCandidatePosition;
  private long sampleStartNanos;
  private long sampleStartPosition;
  private long sampleCommittedIndex;
  private long sampleLastIndex;
  private double appendBytesPerNano;
  /** Whether an entry has stayed uncommitted for a whole sample, because of stalled disks or the leader's bandwidth. */
  private boolean commitsLate;

  RoutePlanner(ConsensusContext context) {
    this.context = context;
    log = context.log();
    mode = context.host().getRelayMode();
    sendableIndex = log.getTail().getIndex();
    sampleStartNanos = context.getNanoTime();
    sampleStartPosition = log.getTail().bytePosition();
  }

  void addFollower(FollowerRoutes follower) {
    followers.add(follower);
  }

  void removeFollower(FollowerRoutes follower) {
    followers.remove(follower);
    followers.forEach(other -> other.removeRoute(follower.getNodeId()));
  }

  boolean isRelaying() {
    return relaying;
  }

  /** Returns the size up to which new entries share a message. */
  int getMaxRunBytes() {
    return relaying
        ? Math.clamp((long) (appendBytesPerNano * RUN_NANOS), MIN_RUN_BYTES, EntrySender.MAX_MESSAGE_BYTES)
        : EntrySender.MAX_MESSAGE_BYTES;
  }

  /** Returns the size of the follower's next run, or 0 if it must wait. */
  int getNextRunBytes(FollowerRoutes follower) {
    // One that has every committed entry is no slower than the quorum. The small window of a catch-up would keep it
    // from reaching the others' runs for as long as those are queued.
    if (!isBehind(follower) || (relaying && follower.hasReceived(log.getCommittedPrefix().index()))) {
      return getMaxRunBytes();
    }
    return follower.isRelayed() ? follower.getCatchUpRunBytes(appendBytesPerNano) : follower.getSlowStartRunBytes();
  }

  /** Returns where the follower's next run must end. One that is behind stops where it can join the others' runs. */
  long getLastSendableIndex(FollowerRoutes follower) {
    return relaying && isBehind(follower) ? previousSendableIndex : sendableIndex;
  }

  /** Decides which followers are relayed and which entries may be sent, until {@link #finishTurn}. */
  void startTurn() {
    long now = context.getNanoTime();
    sampleAppendRate(now);
    previousSendableIndex = sendableIndex;
    boolean mayRelay =
        mode != RelayMode.OFF && followers.size() > 1 && context.host().getClusterFormat() >= FormatVersion.V3;
    relaying = false;
    hasSlowLinks = false;
    boolean isTrialUnsafe = commitsLate;
    for (FollowerRoutes follower : followers) {
      follower.startTurn(isBehind(follower), now);
      hasSlowLinks |= follower.isRelayed() && !isBehind(follower);
      isTrialUnsafe |= isBehind(follower) || !follower.isResponsive(now);
    }
    for (FollowerRoutes follower : followers) {
      if (!isBehind(follower)) {
        follower.getDirectLink().checkRecovery(appendBytesPerNano, isTrialUnsafe, now);
      }
      follower.setRelayed(mayRelay && (mode != RelayMode.AUTO || follower.getDirectLink().isCongested()
          || (hasSlowLinks && isBehind(follower))));
      relaying |= follower.mayReorder() && (follower.isResponsive(now) || !isBehind(follower));
    }
    sendableIndex = log.getTail().getIndex();
    if (relaying || lastSequence > 0) {
      updateUsableRoutes(now);
    }
  }

  /** Sends entries to a follower by the end of the turn. Followers that need the same run can share a message. */
  void addEntries(FollowerRoutes follower, List<Entry> entries) {
    long firstIndex = entries.getFirst().getIndex();
    follower.setSentIndex(entries.getLast().getIndex());
    if (!relaying) {
      sendDirectly(follower, entries);
      return;
    }
    follower.addUnroutedBytes(Entry.sumSizes(entries));
    int position = unsentRuns.size();
    for (; position > 0 && unsentRuns.get(position - 1).getFirstIndex() >= firstIndex; position--) {
      Run run = unsentRuns.get(position - 1);
      if (run.getFirstIndex() == firstIndex && run.getLastIndex() == follower.getSentIndex()) {
        run.targets().add(follower);
        return;
      }
    }
    entries.forEach(Entry::retain);
    unsentRuns.add(position, createRun(entries, follower));
  }

  /** Sends the overdue runs again, and then the new ones. */
  void finishTurn() {
    if (lastSequence > 0) {
      followers.forEach(this::checkRoutes);
    }
    unsentRuns.forEach(this::sendRun);
    releaseUnsentRuns();
  }

  /** Returns the earlier of {@code deadlineNanos} and the time at which the next message becomes overdue. */
  long limitDeadline(long deadlineNanos) {
    if (!relaying) {
      return deadlineNanos;
    }
    long now = context.getNanoTime();
    long delayNanos = deadlineNanos - now;
    for (FollowerRoutes target : followers) {
      for (FollowerRoutes relay : followers) {
        Route.Transmission awaited = target.getRoute(relay.getNodeId()).peekAwaited();
        if (awaited != null && canResend(target, now)) {
          delayNanos = Math.min(delayNanos, awaited.getDueNanos(target.getResendTimeoutNanos()) - now);
        }
      }
    }
    return now + delayNanos;
  }

  void onReceipt(FollowerRoutes follower, ConsensusMessage.RelayReceipt receipt) {
    follower.onReceipt(receipt);
    long missingIndex = receipt.receivedIndex() + 1;
    if (missingIndex <= receipt.lastMissingIndex() && !follower.isResending() && follower.isLost(missingIndex)) {
      resendEntries(follower, missingIndex, receipt.lastMissingIndex());
    }
  }

  void close() {
    closed = true;
    releaseUnsentRuns();
  }

  private static Run createRun(List<Entry> entries, FollowerRoutes target) {
    Run run = new Run(entries, new ArrayList<>());
    run.targets().add(target);
    return run;
  }

  private void releaseUnsentRuns() {
    unsentRuns.forEach(run -> run.entries().forEach(Entry::release));
    unsentRuns.clear();
  }

  private boolean isBehind(FollowerRoutes follower) {
    return follower.getSentIndex() < previousSendableIndex;
  }

  private void sampleAppendRate(long now) {
    if (now - sampleStartNanos >= RATE_SAMPLE_NANOS) {
      // While commits wait for stalled disks, the load has not fallen: it is collecting in the producers.
      long committedIndex = log.getCommittedPrefix().index();
      if (committedIndex > sampleCommittedIndex || committedIndex == log.getTail().getIndex()) {
        appendBytesPerNano =
            (double) (log.getTail().bytePosition() - sampleStartPosition) / (now - sampleStartNanos) / 4
                + appendBytesPerNano * 3 / 4;
      }
      commitsLate = committedIndex < sampleLastIndex;
      sampleLastIndex = log.getTail().getIndex();
      sampleCommittedIndex = committedIndex;
      sampleStartNanos = now;
      sampleStartPosition = log.getTail().bytePosition();
    }
  }

  private void updateUsableRoutes(long now) {
    followers.forEach(target -> target.setReachable(false));
    for (FollowerRoutes relay : followers) {
      boolean isReceiving = !relay.isDirectRouteStalled(now);
      boolean canForward =
          isReceiving && relay.isResponsive(now) && !isBehind(relay) && !relay.getDirectLink().mayBeBacklogged(now);
      for (FollowerRoutes target : followers) {
        Route route = target.getRoute(relay.getNodeId());
        route.setUsable(target.equals(relay) ? isReceiving
            : canForward && isPermitted(relay, target) && !route.isStalled(now, target.getResendTimeoutNanos()));
        target.setReachable(target.isReachable() || route.isUsable());
      }
    }
  }

  private boolean isPermitted(FollowerRoutes relay, FollowerRoutes target) {
    return mode != RelayMode.ALWAYS
        || context.host().findRack(relay.getNodeId()).equals(context.host().findRack(target.getNodeId()));
  }

  /** Resends share the window of a catch-up, so that they cannot congest the routes that still work. */
  private boolean canResend(FollowerRoutes target, long now) {
    return target.isReachable() && target.isResponsive(now) && !target.isResending()
        && target.getCatchUpRunBytes(appendBytesPerNano) > 0;
  }

  private void checkRoutes(FollowerRoutes target) {
    long now = context.getNanoTime();
    long timeoutNanos = target.getResendTimeoutNanos();
    for (FollowerRoutes relay : followers) {
      Route route = target.getRoute(relay.getNodeId());
      for (Route.Transmission late = route.peekAwaited(); late != null
          && (now - late.getDueNanos(timeoutNanos) >= 0 || !relay.isResponsive(now)); late = route.peekAwaited()) {
        boolean isNeeded = !target.hasReceived(late.lastIndex());
        if (isNeeded && !canResend(target, now)) {
          break;
        }
        route.markReplaced();
        if (isNeeded) {
          resendEntries(target, late.firstIndex(), late.lastIndex());
        }
      }
      if (route.isProbeDue(now, timeoutNanos, context.config().timeouts().getRetryIntervalNanos())
          && (target.mayReorder() || target.equals(relay)) && !target.hasReceived(sendableIndex)
          && target.isResponsive(now) && relay.isResponsive(now)) {
        sendProbe(relay, target);
      }
    }
  }

  private void resendEntries(FollowerRoutes target, long firstIndex, long lastIndex) {
    if (log.isDeleted(firstIndex)) {
      return;
    }
    target.setResending(true);
    log.readEntries(new ReadTarget(ReadTarget.Key.INDEX, firstIndex), Math.min(lastIndex, log.getTail().getIndex()),
        EntrySender.MAX_MESSAGE_BYTES, entries -> {
          target.setResending(false);
          if (!closed && !entries.isEmpty() && followers.contains(target)) {
            transmitRun(entries, target.mayReorder() ? chooseRelay(List.of(target), entries) : target, List.of(target));
          }
        });
  }

  private void sendRun(Run run) {
    List<FollowerRoutes> relayedTargets = new ArrayList<>(run.targets());
    relayedTargets.removeIf(target -> !target.isRelayed() || !followers.contains(target));
    while (!relayedTargets.isEmpty()) {
      FollowerRoutes relay = chooseRelay(relayedTargets, run.entries());
      List<FollowerRoutes> receivers = new ArrayList<>(run.targets());
      receivers.removeIf(target -> !target.equals(relay) && !(target.isRelayed() && canServe(relay, target)));
      transmitRun(run.entries(), relay, receivers);
      relayedTargets.removeAll(receivers);
      run.targets().removeAll(receivers);
    }
    run.targets().forEach(target -> sendDirectly(target, run.entries()));
  }

  /** A follower without a usable route takes any, so that it adds no message to those for the others. */
  private boolean canServe(FollowerRoutes relay, FollowerRoutes target) {
    return target.isReachable()
        ? target.getRoute(relay.getNodeId()).isUsable()
        : target.equals(relay) || (relay.isResponsive(context.getNanoTime()) && isPermitted(relay, target));
  }

  /** Returns the relay with the lowest cost that can serve one of {@code targets}. Equal ones take turns. */
  private FollowerRoutes chooseRelay(List<FollowerRoutes> targets, List<Entry> entries) {
    FollowerRoutes best = targets.getFirst();
    long lastIndex = entries.getLast().getIndex();
    // A catch-up must not load the links from the leader to the followers that commit.
    boolean isCatchUp = targets.stream().allMatch(FollowerRoutes::wasBehind);
    if (isCatchUp && !log.isCached(lastIndex) && isDirectRouteIdle(best)) {
      return best;
    }
    double lowestCost = Double.POSITIVE_INFINITY;
    for (int turn = 0; turn < followers.size(); turn++) {
      FollowerRoutes relay = followers.get((firstCandidatePosition + turn) % followers.size());
      boolean usesLeaderBandwidth = isCatchUp && hasSlowLinks && targets.contains(relay);
      double cost = computeCost(relay, targets) * (usesLeaderBandwidth ? DIRECT_CATCH_UP_COST_FACTOR : 1);
      if (cost < lowestCost && (!isCatchUp || targets.contains(relay) || relay.hasReceived(lastIndex))) {
        best = relay;
        lowestCost = cost;
      }
    }
    firstCandidatePosition = followers.indexOf(best) + 1;
    return best;
  }

  /** Returns whether the leader's links have spare bandwidth, so that no relay need read the entries a second time. */
  private boolean isDirectRouteIdle(FollowerRoutes target) {
    Route route = target.getRoute(target.getNodeId());
    return !hasSlowLinks && route.isUsable()
        && !route.isStalled(context.getNanoTime(), target.getDirectLink().getTargetLatencyNanos());
  }

  /**
   * Returns the sum of each target's share of its backlog that is on the route through {@code relay}. Bytes would let
   * the slowest target choose the relay for all. A relay with only stalled routes costs more than any other.
   */
  private double computeCost(FollowerRoutes relay, List<FollowerRoutes> targets) {
    double usableShares = 0;
    double stalledShares = 0;
    boolean hasUsableRoute = false;
    boolean hasStalledRoute = false;
    for (FollowerRoutes target : targets) {
      Route route = target.getRoute(relay.getNodeId());
      double share = route.getPendingBytes() / (target.sumPendingBytes() + 1.0);
      if (route.isUsable()) {
        hasUsableRoute = true;
        usableShares += share;
      } else if (canServe(relay, target)) {
        hasStalledRoute = true;
        stalledShares += share;
      }
    }
    if (hasUsableRoute) {
      return usableShares;
    }
    return hasStalledRoute ? targets.size() + stalledShares : Double.POSITIVE_INFINITY;
  }

  private void sendDirectly(FollowerRoutes target, List<Entry> entries) {
    if (target.mayReorder()) {
      transmitRun(entries, target, List.of(target));
    } else {
      target.recordUntrackedSend(entries.getLast().header().getPosition());
      context.outbox().send(target.getNodeId(), createAppend(entries), Entry.retainFrames(entries));
    }
  }

  /** A relay that has the entries already takes them from its own log, which spares the link from the leader. */
  private void transmitRun(List<Entry> entries, FollowerRoutes relay, List<FollowerRoutes> receivers) {
    long sizeBytes = Entry.sumSizes(entries);
    long lastIndex = entries.getLast().getIndex();
    long extraRunCount = entries.size() == 1 ? Math.max(0, sizeBytes / getMaxRunBytes() - 1) : 0;
    var transmission = new Route.Transmission(++lastSequence, entries.getFirst().getIndex(), lastIndex, sizeBytes,
        context.getNanoTime(), extraRunCount * RUN_TRANSIT_NANOS);
    List<Integer> targetIds = addTransmission(transmission, relay, receivers);
    var message = new ConsensusMessage.RoutedEntries(createAppend(entries), relay.getNodeId(), lastSequence);
    if (relay.hasReceived(lastIndex) && !receivers.contains(relay)) {
      context.outbox().send(relay.getNodeId(), new ConsensusMessage.ForwardEntries(message, lastIndex, targetIds));
    } else {
      context.outbox().sendThroughRelay(relay.getNodeId(), targetIds, message, Entry.retainFrames(entries));
    }
  }

  private void sendProbe(FollowerRoutes relay, FollowerRoutes target) {
    var transmission = new Route.Transmission(++lastSequence, 1, 0, 0, context.getNanoTime(), 0);
    LogPosition commit = log.getWatermarks().getCommit().position();
    context.outbox().sendThroughRelay(relay.getNodeId(), addTransmission(transmission, relay, List.of(target)),
        new ConsensusMessage.RoutedEntries(new ConsensusMessage.AppendEntries(commit, commit), relay.getNodeId(),
            lastSequence),
        List.of());
  }

  /** Returns the ids of the receivers to which the relay must forward the message. */
  private static List<Integer> addTransmission(Route.Transmission transmission, FollowerRoutes relay,
      List<FollowerRoutes> receivers) {
    List<Integer> targetIds = new ArrayList<>(receivers.size());
    for (FollowerRoutes receiver : receivers) {
      receiver.addTransmission(relay.getNodeId(), transmission);
      if (!receiver.equals(relay)) {
        targetIds.add(receiver.getNodeId());
      }
    }
    return targetIds;
  }

  private ConsensusMessage.AppendEntries createAppend(List<Entry> entries) {
    return new ConsensusMessage.AppendEntries(entries.getFirst().header().getTailBefore().position(),
        log.getWatermarks().getCommit().position());
  }
}
