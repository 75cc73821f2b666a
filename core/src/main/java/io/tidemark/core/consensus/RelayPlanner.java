package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsensusMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Sends each run of entries to one follower, which forwards it to the others. The leader then sends every byte once,
 * and no link carries the whole stream. Relaying is only a route: commits still count each follower's own report.
 *
 * <p>
 * A route delivers in order, so a follower confirms all its messages with one sequence number. The next run takes the
 * route with the fewest unconfirmed bytes, and a run that is overdue is sent again by another, and then directly.
 */
final class RelayPlanner {
  /** A relay forwards only whole messages, so small ones let both hops, and all routes, work at the same time. */
  static final int MAX_RUN_BYTES = 16 << 10;

  private static final long MIN_RESEND_TIMEOUT_NANOS = Duration.ofMillis(8).toNanos();
  private static final long ROUTE_RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int RESEND_LATENCY_FACTOR = 4;
  private static final int LATENCY_SMOOTHING_DIVISOR = 16;
  private static final int MIN_CATCH_UP_WINDOW_BYTES = 4 * MAX_RUN_BYTES;

  private record IndexRange(long firstIndex, long lastIndex) {}

  /** Holds one reference to each entry while it is in {@link #unsentRuns}. */
  private record Run(List<Entry> entries, Set<Integer> targetIds) {}

  /** A message that the followers in {@code pendingIds} have yet to confirm. */
  private static final class Transmission {
    private final long sequence;
    private final IndexRange range;
    private final long sizeBytes;
    private final long sentNanos;
    private final Set<Integer> pendingIds;
    private final boolean isRepetition;
    private boolean isResent;

    Transmission(long sequence, IndexRange range, long sizeBytes, long sentNanos, Set<Integer> pendingIds,
        boolean isRepetition) {
      this.isRepetition = isRepetition;
      this.sequence = sequence;
      this.range = range;
      this.sizeBytes = sizeBytes;
      this.sentNanos = sentNanos;
      this.pendingIds = pendingIds;
    }
  }

  /** The messages through one relay, oldest first, and their unconfirmed bytes by follower. */
  private record Route(Deque<Transmission> transmissions, Map<Integer, Long> pendingBytes) {
    long getPendingBytes(int nodeId) {
      return pendingBytes.getOrDefault(nodeId, 0L);
    }
  }

  private final ConsensusContext context;
  private final Map<Integer, Replicator> replicators;
  private final Map<IndexRange, Run> unsentRuns = new LinkedHashMap<>();
  private final Map<Integer, Route> routesByRelay = new TreeMap<>();
  private final Map<Integer, Long> receiptNanosByNode = new TreeMap<>();
  private long lastSequence;
  private long highestSentIndex;
  private long lastReceiptNanos;
  /** The smoothed time from a message to its receipt, or 0 before the first. */
  private long latencyNanos;

  RelayPlanner(ConsensusContext context, Map<Integer, Replicator> replicators) {
    this.context = context;
    this.replicators = replicators;
  }

  boolean isEnabled() {
    return context.host().rotatesRelays() && context.host().getClusterFormat() >= FormatVersion.V3;
  }

  /** Returns how much to read for {@link #addEntries}. One disk read serves several runs. */
  static int getReadBytes(boolean isCached) {
    return isCached ? MAX_RUN_BYTES : MIN_CATCH_UP_WINDOW_BYTES;
  }

  /** A follower that catches up gets twice the window of the others, so that it gains without filling their routes. */
  boolean hasCapacity(int nodeId, long nextIndex) {
    if (nextIndex > highestSentIndex) {
      return true;
    }
    long lowestBytes = replicators.keySet().stream().filter(otherId -> otherId != nodeId && isReceiving(otherId))
        .mapToLong(this::sumPendingBytes).min().orElse(0);
    long unsentBytes = unsentRuns.values().stream().filter(run -> run.targetIds().contains(nodeId))
        .flatMap(run -> run.entries().stream()).mapToLong(Entry::getSize).sum();
    return sumPendingBytes(nodeId) + unsentBytes < Math.max(MIN_CATCH_UP_WINDOW_BYTES, 2 * lowestBytes);
  }

  /** Returns whether an unconfirmed message to the follower holds the entry at {@code index}. */
  boolean isInTransit(int nodeId, long index) {
    return routesByRelay.values().stream().flatMap(route -> route.transmissions().stream())
        .anyMatch(sent -> sent.pendingIds.contains(nodeId) && sent.range.firstIndex() <= index
            && index <= sent.range.lastIndex());
  }

  /** Queues entries for a follower until {@link #sendRuns}. Followers that need the same run share one message. */
  void addEntries(int nodeId, List<Entry> entries) {
    for (int start = 0, end = 0; start < entries.size(); start = end) {
      long runBytes = entries.get(end++).getSize();
      while (end < entries.size() && runBytes + entries.get(end).getSize() <= MAX_RUN_BYTES) {
        runBytes += entries.get(end++).getSize();
      }
      List<Entry> run = entries.subList(start, end);
      unsentRuns.computeIfAbsent(new IndexRange(run.getFirst().getIndex(), run.getLast().getIndex()),
          _ -> new Run(run.stream().map(Entry::retain).toList(), new TreeSet<>())).targetIds().add(nodeId);
    }
  }

  void sendRuns() {
    for (int relayId : List.copyOf(routesByRelay.keySet())) {
      resendOverdueRuns(relayId);
    }
    unsentRuns.forEach((range, run) -> sendRun(range, run, chooseRelay(run.targetIds(), 0), false));
    releaseUnsentRuns();
  }

  /** Returns the earlier of {@code deadlineNanos} and the time at which the next message is overdue. */
  long limitDeadline(long deadlineNanos) {
    if (latencyNanos == 0) {
      return deadlineNanos;
    }
    return routesByRelay.values().stream()
        .flatMap(route -> route.transmissions().stream().filter(sent -> !sent.isResent).limit(1))
        .mapToLong(sent -> sent.sentNanos + getResendTimeoutNanos())
        .reduce(deadlineNanos, (first, second) -> second - first < 0 ? second : first);
  }

  void onReceipt(int nodeId, ConsensusMessage.RelayReceipt receipt) {
    lastReceiptNanos = context.getNanoTime();
    receiptNanosByNode.put(nodeId, lastReceiptNanos);
    routesByRelay.forEach((relayId, route) -> {
      long sequence = receipt.sequencesByRelay().getOrDefault(relayId, 0L);
      for (Iterator<Transmission> iterator = route.transmissions().iterator(); iterator.hasNext();) {
        Transmission transmission = iterator.next();
        if (transmission.sequence > sequence) {
          break;
        }
        if (transmission.pendingIds.remove(nodeId)) {
          route.pendingBytes().merge(nodeId, -transmission.sizeBytes, Long::sum);
          recordLatency(lastReceiptNanos - transmission.sentNanos);
        }
        if (transmission.pendingIds.isEmpty()) {
          iterator.remove();
        }
      }
    });
  }

  void releaseUnsentRuns() {
    unsentRuns.values().forEach(run -> run.entries().forEach(Entry::release));
    unsentRuns.clear();
  }

  /** A sample counts for at most the timeout, so that the receipts after one follower's pause do not inflate it. */
  private void recordLatency(long sampleNanos) {
    latencyNanos = latencyNanos == 0
        ? Math.max(1, sampleNanos)
        : latencyNanos + (Math.min(sampleNanos, getResendTimeoutNanos()) - latencyNanos) / LATENCY_SMOOTHING_DIVISOR;
  }

  private long getResendTimeoutNanos() {
    return Math.max(MIN_RESEND_TIMEOUT_NANOS, RESEND_LATENCY_FACTOR * latencyNanos);
  }

  /** An overdue message still counts against its route, until it is forgotten so that the route is tried again. */
  private void resendOverdueRuns(int relayId) {
    Route route = getRoute(relayId);
    long timeoutNanos = getResendTimeoutNanos();
    List<Transmission> overdue = new ArrayList<>();
    for (Iterator<Transmission> iterator = route.transmissions().iterator(); iterator.hasNext();) {
      Transmission transmission = iterator.next();
      long ageNanos = context.getNanoTime() - transmission.sentNanos;
      if (ageNanos < timeoutNanos) {
        break;
      }
      if (!transmission.isResent && latencyNanos > 0) {
        transmission.isResent = true;
        overdue.add(transmission);
      }
      if (ageNanos > timeoutNanos + ROUTE_RETRY_NANOS) {
        transmission.pendingIds.forEach(id -> route.pendingBytes().merge(id, -transmission.sizeBytes, Long::sum));
        iterator.remove();
      }
    }
    overdue.forEach(transmission -> resendRun(transmission, relayId));
  }

  private void resendRun(Transmission transmission, int lateRelayId) {
    IndexRange range = transmission.range;
    Set<Integer> targetIds = new TreeSet<>(transmission.pendingIds);
    targetIds.removeIf(nodeId -> !isReceiving(nodeId) || (transmission.isRepetition && nodeId == lateRelayId)
        || Objects.requireNonNull(replicators.get(nodeId)).hasReceived(range.lastIndex()));
    if (!targetIds.isEmpty() && context.log().isCached(range.firstIndex())) {
      List<Entry> entries = LongStream.rangeClosed(range.firstIndex(), range.lastIndex())
          .mapToObj(context.log()::getCachedEntry).toList();
      sendRun(range, new Run(entries, targetIds), transmission.isRepetition ? 0 : chooseRelay(targetIds, lateRelayId),
          true);
    }
  }

  /** Sends directly to each target if {@code relayId} is 0. */
  private void sendRun(IndexRange range, Run run, int relayId, boolean isRepetition) {
    if (relayId != 0) {
      transmitRun(range, run.entries(), run.targetIds(), relayId, isRepetition);
      return;
    }
    for (int nodeId : run.targetIds()) {
      transmitRun(range, run.entries(), new TreeSet<>(Set.of(nodeId)), nodeId, isRepetition);
    }
  }

  private void transmitRun(IndexRange range, List<Entry> entries, Set<Integer> targetIds, int relayId,
      boolean isRepetition) {
    long sizeBytes = entries.stream().mapToLong(Entry::getSize).sum();
    highestSentIndex = Math.max(highestSentIndex, range.lastIndex());
    Route route = getRoute(relayId);
    route.transmissions()
        .add(new Transmission(++lastSequence, range, sizeBytes, context.getNanoTime(), targetIds, isRepetition));
    targetIds.forEach(nodeId -> route.pendingBytes().merge(nodeId, sizeBytes, Long::sum));
    var append = new ConsensusMessage.AppendEntries(entries.getFirst().header().getTailBefore().position(),
        context.log().getWatermarks().getCommit().position());
    context.outbox().sendThroughRelay(relayId, targetIds.stream().filter(nodeId -> nodeId != relayId).toList(),
        new ConsensusMessage.RoutedEntries(append, relayId, lastSequence),
        entries.stream().map(Entry::retainFrame).toList());
  }

  /** Returns 0 if no follower can relay or no target is receiving. Relays without a backlog take turns. */
  private int chooseRelay(Set<Integer> targetIds, int excludedRelayId) {
    List<Integer> receivingIds = replicators.keySet().stream().filter(this::isReceiving).toList();
    int bestId = 0;
    long bestBytes = Long.MAX_VALUE;
    for (int turn = 0; turn < receivingIds.size(); turn++) {
      int relayId = receivingIds.get((int) ((lastSequence + turn) % receivingIds.size()));
      long backlogBytes = 0;
      for (int nodeId : receivingIds) {
        backlogBytes += nodeId == relayId || targetIds.contains(nodeId) ? getRoute(relayId).getPendingBytes(nodeId) : 0;
      }
      if (relayId != excludedRelayId && backlogBytes < bestBytes) {
        bestId = relayId;
        bestBytes = backlogBytes;
      }
    }
    return targetIds.stream().anyMatch(receivingIds::contains) ? bestId : 0;
  }

  /** Returns whether a follower has confirmed a message about as recently as any other has. */
  private boolean isReceiving(int nodeId) {
    Long receiptNanos = receiptNanosByNode.get(nodeId);
    return receiptNanos != null && replicators.containsKey(nodeId)
        && lastReceiptNanos - receiptNanos < 2 * getResendTimeoutNanos();
  }

  private long sumPendingBytes(int nodeId) {
    long pendingBytes = 0;
    for (Route route : routesByRelay.values()) {
      pendingBytes += route.getPendingBytes(nodeId);
    }
    return pendingBytes;
  }

  private Route getRoute(int relayId) {
    return routesByRelay.computeIfAbsent(relayId, _ -> new Route(new ArrayDeque<>(), new TreeMap<>()));
  }
}
