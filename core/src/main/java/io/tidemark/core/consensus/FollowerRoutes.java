package io.tidemark.core.consensus;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.LogPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** What the leader has measured about the routes to one run of one follower. No safety rule depends on it. */
final class FollowerRoutes {
  private static final long MIN_RESEND_TIMEOUT_NANOS = Duration.ofMillis(4).toNanos();
  /** A queue that drains within this time costs less than sending its entries twice. */
  private static final long MAX_DRAIN_NANOS = Duration.ofMillis(500).toNanos();
  private static final int SMOOTHING_DIVISOR = 16;
  private static final long INITIAL_DIRECT_WINDOW_BYTES = 512 << 10;
  private static final int CATCH_UP_AGE_DIVISOR = 200;
  private static final int RUNS_PER_CATCH_UP_WINDOW = 8;
  private static final long MIN_CATCH_UP_WINDOW_BYTES = (long) RUNS_PER_CATCH_UP_WINDOW * RoutePlanner.MIN_RUN_BYTES;

  private final ConsensusContext context;
  private final int nodeId;
  private final ByteWindow unreceived;
  private final CongestionDetector directLink;
  private final Map<Integer, Route> routesByRelayId = new HashMap<>();

  private boolean relayed;
  private boolean behind;
  private boolean reachable;
  private boolean resending;
  private long responsiveUntilNanos;
  private long sentIndex;
  private long receivedIndex;
  /** The last entry that may be in transit without a {@link Route.Transmission}. */
  private long lastUntrackedIndex;
  private LogPosition lastUntrackedSend = LogPosition.START;
  private long lastRelayedIndex;
  /** The size of this turn's runs, which get their routes at its end. */
  private long unroutedBytes;
  /** The smoothed time from a message to its receipt and its mean deviation, as in RFC 6298; 0 without a sample. */
  private long latencyNanos;
  private long deviationNanos;
  /** When the follower was last sent every entry. */
  private long lastCurrentNanos;
  private long catchUpWindowBytes = MIN_CATCH_UP_WINDOW_BYTES;

  FollowerRoutes(ConsensusContext context, int nodeId, ByteWindow unreceived) {
    this.context = context;
    this.nodeId = nodeId;
    this.unreceived = unreceived;
    directLink = new CongestionDetector(context);
    responsiveUntilNanos = context.getNanoTime();
    lastCurrentNanos = responsiveUntilNanos;
    restartAfter(context.log().getTail().getIndex());
  }

  int getNodeId() {
    return nodeId;
  }

  CongestionDetector getDirectLink() {
    return directLink;
  }

  Route getRoute(int relayId) {
    return routesByRelayId.computeIfAbsent(relayId, _ -> new Route());
  }

  void removeRoute(int relayId) {
    routesByRelayId.remove(relayId);
  }

  /** Returns whether the follower's entries are spread over its routes. */
  boolean isRelayed() {
    return relayed;
  }

  void setRelayed(boolean isRelayed) {
    relayed = isRelayed;
  }

  /** Returns whether any route is usable. If none is, the follower itself is slow, and no resend would help. */
  boolean isReachable() {
    return reachable;
  }

  void setReachable(boolean isReachable) {
    reachable = isReachable;
  }

  /** Returns whether entries are being read for a resend. */
  boolean isResending() {
    return resending;
  }

  void setResending(boolean isResending) {
    resending = isResending;
  }

  boolean isResponsive(long nowNanos) {
    return nowNanos - responsiveUntilNanos < 0;
  }

  /** Takes the follower out of use as a relay until its next report. */
  void markUnresponsive() {
    responsiveUntilNanos = context.getNanoTime();
  }

  long getSentIndex() {
    return sentIndex;
  }

  void setSentIndex(long index) {
    sentIndex = index;
  }

  boolean hasReceived(long index) {
    return receivedIndex >= index;
  }

  void restartAfter(long index) {
    sentIndex = index;
    lastUntrackedIndex = index;
    lastUntrackedSend = LogPosition.START;
    lastRelayedIndex = 0;
  }

  void startTurn(boolean isBehind, long nowNanos) {
    behind = isBehind;
    unroutedBytes = 0;
    if (!isBehind) {
      lastCurrentNanos = nowNanos;
    }
  }

  /** Returns whether the follower was behind at the start of this turn. */
  boolean wasBehind() {
    return behind;
  }

  void addUnroutedBytes(long sizeBytes) {
    unroutedBytes += sizeBytes;
  }

  void recordUntrackedSend(LogPosition last) {
    lastUntrackedIndex = last.index();
    lastUntrackedSend = last;
  }

  /**
   * Returns the entry that a direct message may follow without a rejection, unless {@code missingIndex} is lost. Such a
   * message waits behind the untracked ones, but can overtake those that were relayed after them.
   */
  LogPosition findLastOrderedSend(long missingIndex, LogPosition lastSent) {
    return missingIndex <= lastUntrackedSend.index() ? lastUntrackedSend : lastSent;
  }

  /** Returns whether a direct message could overtake a relayed one that the follower still needs. */
  boolean mayReorder() {
    return relayed || receivedIndex < lastRelayedIndex;
  }

  /**
   * Returns whether entries are stuck on the direct link from before it was found congested, and a relay could supply
   * them. They have no {@link Route.Transmission}, and so are never overdue.
   */
  boolean hasStrandedEntries(long nowNanos) {
    return relayed && reachable && directLink.isCongested() && receivedIndex < lastUntrackedIndex
        && unreceived.getSizeBytes() > 0
        && nowNanos - unreceived.getOldestSentNanos() > directLink.getTargetLatencyNanos() + MAX_DRAIN_NANOS;
  }

  /** Returns whether the direct link has a queue, which may consist of the messages that showed its congestion. */
  boolean isDirectRouteStalled(long nowNanos) {
    return (directLink.isCongested() && receivedIndex < lastUntrackedIndex)
        || getRoute(nodeId).isStalled(nowNanos, getResendTimeoutNanos());
  }

  void addTransmission(int relayId, Route.Transmission transmission) {
    getRoute(relayId).addTransmission(transmission);
    if (relayId != nodeId) {
      lastRelayedIndex = Math.max(lastRelayedIndex, transmission.lastIndex());
    }
  }

  boolean isInTransit(long index) {
    for (Route route : routesByRelayId.values()) {
      if (route.isAwaited(index)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the entry was sent on a route that has since delivered a later message, but not this one. */
  boolean isLost(long index) {
    return index > Math.max(lastUntrackedIndex, receivedIndex) && index <= sentIndex && !isInTransit(index);
  }

  long getResendTimeoutNanos() {
    return latencyNanos == 0
        ? 2 * directLink.getTargetLatencyNanos()
        : Math.max(MIN_RESEND_TIMEOUT_NANOS, latencyNanos + Math.max(latencyNanos, 4 * deviationNanos));
  }

  /**
   * Returns the size of the next run while the follower is behind, or 0 if it must wait. The window keeps the routes'
   * queues short, but always allows more than the append rate, or the catch-up would never end.
   */
  int getCatchUpRunBytes(double appendBytesPerNano) {
    // The window's own queue raises the latency, so the latency counts in full only in a catch-up that takes long.
    long maxLatencyNanos =
        2 * directLink.getTargetLatencyNanos() + (context.getNanoTime() - lastCurrentNanos) / CATCH_UP_AGE_DIVISOR;
    long windowBytes =
        Math.max(catchUpWindowBytes, (long) (2 * appendBytesPerNano * Math.min(latencyNanos, maxLatencyNanos)));
    return sumPendingBytes() + unroutedBytes < windowBytes
        ? (int) Math.min(windowBytes / RUNS_PER_CATCH_UP_WINDOW, EntrySender.MAX_MESSAGE_BYTES) : 0;
  }

  /**
   * Like {@link #getCatchUpRunBytes}, for direct sends. The window doubles with each round trip, so that a slow link is
   * found to be congested before it has queued entries for seconds.
   */
  int getSlowStartRunBytes() {
    long windowBytes = INITIAL_DIRECT_WINDOW_BYTES + unreceived.getRecentlyConfirmedBytes();
    return unreceived.getSizeBytes() < windowBytes ? (int) Math.min(windowBytes, EntrySender.MAX_MESSAGE_BYTES) : 0;
  }

  /** Returns the unconfirmed bytes on the usable routes, or on all if none is usable. */
  long sumPendingBytes() {
    long pendingBytes = 0;
    for (Route route : routesByRelayId.values()) {
      pendingBytes += route.isUsable() || !reachable ? route.getPendingBytes() : 0;
    }
    return pendingBytes;
  }

  void recordReceivedIndex(long index) {
    receivedIndex = Math.max(receivedIndex, index);
    responsiveUntilNanos = context.getNanoTime() + context.config().timeouts().getRelayReplyTimeoutNanos();
  }

  void onReceipt(ConsensusMessage.RelayReceipt receipt) {
    recordReceivedIndex(receipt.receivedIndex());
    receipt.sequencesByRelay().forEach(this::confirmRoute);
  }

  private void confirmRoute(int relayId, long sequence) {
    Route route = routesByRelayId.get(relayId);
    if (route == null) {
      return;
    }
    long now = context.getNanoTime();
    long previousBytes = route.getPendingBytes();
    Route.Transmission confirmed = route.confirmUpTo(sequence, now, getResendTimeoutNanos());
    // A probe is faster than entries, so it counts only while nothing else can correct a timeout that is too short.
    if (confirmed != null && (confirmed.sizeBytes() > 0 || !reachable)) {
      long sampleNanos = now - confirmed.sentNanos();
      long confirmedBytes = previousBytes - route.getPendingBytes();
      catchUpWindowBytes = Math.clamp(
          catchUpWindowBytes
              + (sampleNanos <= directLink.getTargetLatencyNanos() ? confirmedBytes : -confirmedBytes) / 4,
          MIN_CATCH_UP_WINDOW_BYTES, Math.max(MIN_CATCH_UP_WINDOW_BYTES, 2 * unreceived.getSizeBytes()));
      recordLatency(sampleNanos);
    }
  }

  /** A sample counts for at most the timeout, so that the receipts after a pause do not inflate it. */
  private void recordLatency(long sampleNanos) {
    if (latencyNanos == 0) {
      latencyNanos = directLink.getTargetLatencyNanos();
    }
    long errorNanos = Math.min(sampleNanos, getResendTimeoutNanos()) - latencyNanos;
    latencyNanos += errorNanos / SMOOTHING_DIVISOR;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / SMOOTHING_DIVISOR;
  }
}
