package io.tidemark.protocol.stripe;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which source sends which slots to one receiver. While there is a replica, each slot has exactly one source.
 *
 * <p>
 * A <em>replica</em> can send any slot. A <em>peer</em> sends only its {@link PeerShare}, and is preferred for that.
 * Capacity is measured as lag behind the most advanced source: slots move from a source that lags to the replica that
 * lags least, and all at once from one that has stalled. A peer's delay is usually inherited, and is left to the
 * receiver next to its cause: if all those behind it turned to the replicas too, they would overload them. Time is
 * counted in ticks, so a pause of the receiver is not attributed to a source. See
 * journal/decisions/115-striped-subscriptions.md.
 *
 * @param <K> identifies a source
 */
public final class StripeScheduler<K> {
  /** The interval at which the receiver calls {@link #onTick} while records arrive or are missing. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int BALANCE_INTERVAL_TICKS = 10;
  private static final double MIN_STALL_TIMEOUT_TICKS = 5;
  private static final double MAX_STALL_TIMEOUT_TICKS = 75;
  /** The stall timeout doubles when it expires, and this factor per tick halves it in about 5 s. */
  private static final double STALL_TIMEOUT_DECAY = 0.9986;
  /** The stall timeout covers the transfer of the largest recent message at this rate, 2 MB/s. */
  private static final double MIN_BYTES_PER_TICK = 20_000;
  private static final double REPLICA_LAG_TOLERANCE_TICKS = 0.5;
  private static final double LAG_TOLERANCE_FACTOR = 1.5;
  /** From this lag on, a source loses the slots that it is too slow for, and a further part to drain its queue. */
  private static final double OVERLOAD_LAG_TICKS = 3;
  private static final double DRAIN_FRACTION = 0.15;
  private static final double MAX_MOVED_FRACTION = 0.6;
  /** How long a peer may lag or stall although it answers pings and its connection is not congested. */
  private static final int MAX_INHERITED_DELAY_TICKS = 100;
  private static final int PING_DELAY_TICKS = 2;
  /** Longer than a connection takes to detect a paused node, so that such a node is not tried again. */
  private static final int MIN_BACKOFF_TICKS = 100;
  private static final int MAX_BACKOFF_TICKS = 800;

  private static final class Source {
    final boolean isReplica;
    PeerShare share = PeerShare.NONE;
    long slotMask;
    long lastSlotMask;
    long lastOffset;
    int stalledTickCount;
    /** The part of {@link #stalledTickCount} that preceded a peer's latest answer to a ping. */
    int excusedTickCount;
    /** Whether the source has advanced since its slots changed, which shows that it is not far behind. */
    boolean hasAdvanced;
    /** In this balance interval, the messages that waited for the connection minus those that did not. */
    int congestionBalance;
    boolean isCongested;
    /** The sum, over the ticks of this balance interval, of the distance to the most advanced source. */
    double offsetLagSum;
    /** The mean lag in the previous balance interval. */
    double lagTicks;
    long intervalStartOffsetLag;
    /** The part of the frontier's speed that the source lacked: the recent maximum. */
    double speedDeficit;
    /** The effect of a move shows only after the data that was in transit, so the next one waits until this tick. */
    long nextReductionTick;
    long backoffEndTick = -MAX_BACKOFF_TICKS;
    int backoffTicks;

    Source(boolean isReplica) {
      this.isReplica = isReplica;
    }

    int countSlots() {
      return Long.bitCount(slotMask);
    }
  }

  private final Map<K, Source> sources = new LinkedHashMap<>();
  private double stallTimeoutTicks = MIN_STALL_TIMEOUT_TICKS;
  /** The lag that all peers share while they catch up, and that moving slots cannot reduce. 0 without peers. */
  private double medianLagTicks;
  private long tick;
  private long intervalStartTick;
  private long intervalStartOffset;
  private long intervalStartFrontierOffset;

  /** Starts with all slots at {@code firstReplica}. */
  public StripeScheduler(K firstReplica, long startOffset) {
    var source = new Source(true);
    source.slotMask = Slots.ALL;
    sources.put(firstReplica, source);
    intervalStartOffset = startOffset;
    intervalStartFrontierOffset = startOffset;
  }

  /** Returns the slots of a source, or 0 if it is unknown. */
  public long getSlotMask(K key) {
    Source source = sources.get(key);
    return source == null ? 0 : source.slotMask;
  }

  public boolean hasReplica() {
    return streamReplicas().findAny().isPresent();
  }

  /** Adds a replica, which takes about an equal part of the slots that replicas send. */
  public void addReplica(K key) {
    var added = new Source(true);
    sources.put(key, added);
    assignEqualShare(added);
  }

  private void assignEqualShare(Source added) {
    while (true) {
      Source largest = streamReplicas().max(Comparator.comparingInt(Source::countSlots)).orElseThrow();
      if (largest.countSlots() - added.countSlots() <= Slots.GROUP_SIZE) {
        return;
      }
      int groupIndex = Long.numberOfTrailingZeros(largest.slotMask) / Slots.GROUP_SIZE;
      moveSlots(largest.slotMask & Slots.getGroupMask(groupIndex), added);
    }
  }

  /** Adds a peer, or changes its share. It takes the slots that are new in its share at once. */
  public void putPeer(K key, PeerShare share) {
    Source peer = sources.computeIfAbsent(key, unused -> new Source(false));
    moveSlots(share.slotMask() & ~peer.share.slotMask(), peer);
    moveToReplicas(peer.slotMask & ~share.slotMask(), List.of());
    peer.share = share;
  }

  /** Moves the slots of a source, if it is known, to the remaining replicas. */
  public void removeSource(K key) {
    Source removed = sources.remove(key);
    if (removed != null) {
      moveToReplicas(removed.slotMask, List.of());
    }
  }

  /** {@code isCongested} is whether the message waited for the connection from the source. */
  public void recordMessage(K key, int sizeBytes, boolean isCongested) {
    stallTimeoutTicks = Math.max(stallTimeoutTicks, Math.min(sizeBytes / MIN_BYTES_PER_TICK, MAX_STALL_TIMEOUT_TICKS));
    Source source = sources.get(key);
    if (source != null) {
      source.congestionBalance += isCongested ? 1 : -1;
    }
  }

  /** Returns whether a ping must show if a peer is paused, or waits for its own source. */
  public boolean needsPing(K key) {
    Source source = sources.get(key);
    return source != null && !source.isReplica
        && source.stalledTickCount - source.excusedTickCount >= PING_DELAY_TICKS
        && (source.hasAdvanced || hasCongestedReplica());
  }

  public void recordPingAnswer(K key) {
    Source source = Objects.requireNonNull(sources.get(key));
    source.excusedTickCount = Math.min(source.stalledTickCount, MAX_INHERITED_DELAY_TICKS);
  }

  /**
   * Measures the sources, and may move slots.
   *
   * @param frontierOffset the highest offset that any source has scanned
   * @param hasCredit whether flow control lets a source send
   */
  public void onTick(SlotOffsets receivedOffsets, long frontierOffset, Predicate<K> hasCredit) {
    tick++;
    sources.forEach((key, source) -> {
      long offset = Math.min(receivedOffsets.findMinOffset(source.slotMask), frontierOffset);
      boolean isStalled = offset < frontierOffset && offset == source.lastOffset && hasCredit.test(key);
      source.stalledTickCount = isStalled ? source.stalledTickCount + 1 : 0;
      source.excusedTickCount = isStalled ? source.excusedTickCount : 0;
      source.hasAdvanced = source.slotMask == source.lastSlotMask && (source.hasAdvanced || offset > source.lastOffset);
      source.lastSlotMask = source.slotMask;
      source.lastOffset = offset;
      source.offsetLagSum += (double) (frontierOffset - offset);
    });
    replaceStalledSources();
    streamReplicas().filter(replica -> replica.backoffEndTick == tick).forEach(this::assignEqualShare);
    long completeOffset = receivedOffsets.findMinOffset(Slots.ALL);
    if (tick - intervalStartTick >= BALANCE_INTERVAL_TICKS && completeOffset > intervalStartOffset) {
      for (Source source : sources.values()) {
        // Little's law: the mean delay is the mean backlog divided by the throughput.
        source.lagTicks = source.offsetLagSum / (double) (completeOffset - intervalStartOffset);
        source.offsetLagSum = 0;
        // A large batch can take longer than the interval.
        source.isCongested = source.congestionBalance == 0
            ? source.isCongested && source.slotMask != 0
            : source.congestionBalance > 0;
        source.congestionBalance = 0;
        long offsetLag = frontierOffset - source.lastOffset;
        source.speedDeficit = Math.max(source.speedDeficit / 2, (double) (offsetLag - source.intervalStartOffsetLag)
            / (double) Math.max(1, frontierOffset - intervalStartFrontierOffset));
        source.intervalStartOffsetLag = offsetLag;
      }
      intervalStartTick = tick;
      intervalStartOffset = completeOffset;
      intervalStartFrontierOffset = frontierOffset;
      medianLagTicks = computeMedianLagTicks();
      reduceSlowestSource();
      sources.values().forEach(this::restorePeerSlot);
    }
  }

  private void replaceStalledSources() {
    List<Source> stalled = sources.values().stream()
        .filter(source -> source.stalledTickCount - source.excusedTickCount >= stallTimeoutTicks
            * (source.isReplica ? 1 : 2))
        .toList();
    // If most replicas stall together, the timeout is probably too short, and the rest could not carry their slots.
    boolean isTimeoutTooShort = stallTimeoutTicks < MAX_STALL_TIMEOUT_TICKS
        && 2 * stalled.stream().filter(source -> source.isReplica).count() > streamReplicas().count();
    for (Source source : isTimeoutTooShort ? List.<Source>of() : stalled) {
      source.stalledTickCount = 0;
      source.excusedTickCount = 0;
      startBackoff(source);
      moveToReplicas(source.slotMask, stalled);
    }
    stallTimeoutTicks = stalled.isEmpty()
        ? Math.max(MIN_STALL_TIMEOUT_TICKS, stallTimeoutTicks * STALL_TIMEOUT_DECAY)
        : Math.min(MAX_STALL_TIMEOUT_TICKS, stallTimeoutTicks * 2);
  }

  private void reduceSlowestSource() {
    Source fastest = streamReplicas()
        .min(Comparator.<Source, Boolean>comparing(replica -> replica.isCongested).thenComparing(this::isBackingOff)
            .thenComparingDouble(replica -> replica.lagTicks).thenComparingInt(Source::countSlots))
        .orElseThrow();
    sources.values().stream()
        .filter(source -> source.slotMask != 0 && tick >= source.nextReductionTick && isLagging(source, fastest))
        .filter(source -> source.isReplica || !hasCongestedReplica())
        .max(Comparator.comparingDouble(source -> source.lagTicks)).ifPresent(slowest -> {
          double fraction = slowest.isCongested && slowest.lagTicks >= OVERLOAD_LAG_TICKS
              ? Math.min(slowest.speedDeficit + DRAIN_FRACTION, MAX_MOVED_FRACTION)
              : 0;
          for (int count = Math.max(1, (int) (fraction * slowest.countSlots())); count > 0; count--) {
            moveSlots(Long.lowestOneBit(slowest.slotMask), fraction == 0 ? fastest : selectTarget(fastest));
          }
          slowest.nextReductionTick = tick + (long) Math.min(slowest.lagTicks, MIN_BACKOFF_TICKS);
          if (!slowest.isReplica) {
            startBackoff(slowest);
          }
        });
  }

  private Source selectTarget(Source fastest) {
    return streamReplicas().filter(replica -> !isBackingOff(replica) && !isLagging(replica, fastest))
        .min(Comparator.comparingInt(Source::countSlots)).orElse(fastest);
  }

  private boolean isLagging(Source source, Source fastest) {
    double referenceTicks = Math.max(fastest.lagTicks, medianLagTicks);
    return source.lagTicks > LAG_TOLERANCE_FACTOR * referenceTicks + getLagToleranceTicks(source);
  }

  private double computeMedianLagTicks() {
    if (sources.values().stream().allMatch(source -> source.isReplica)) {
      return 0;
    }
    double[] lagsTicks = sources.values().stream().filter(source -> source.slotMask != 0)
        .mapToDouble(source -> source.lagTicks).sorted().toArray();
    return lagsTicks[(lagsTicks.length - 1) / 2];
  }

  private void restorePeerSlot(Source source) {
    if (!isBackingOff(source) && source.lagTicks < medianLagTicks + getLagToleranceTicks(source) / 2) {
      moveSlots(Long.lowestOneBit(source.share.slotMask() & ~source.slotMask), source);
    }
  }

  /** A peer is later than a replica by design, and is replaced only if its queue grows. */
  private double getLagToleranceTicks(Source source) {
    if (source.isReplica) {
      return REPLICA_LAG_TOLERANCE_TICKS;
    }
    return source.isCongested ? 2 * stallTimeoutTicks * source.share.hopCount() : MAX_INHERITED_DELAY_TICKS;
  }

  private void moveToReplicas(long slotMask, List<Source> excluded) {
    for (int groupIndex = 0; groupIndex < Slots.GROUP_COUNT; groupIndex++) {
      long movedMask = slotMask & Slots.getGroupMask(groupIndex);
      streamReplicas().filter(replica -> !excluded.contains(replica))
          .min(Comparator.comparing(this::isBackingOff).thenComparingInt(Source::countSlots))
          .ifPresent(target -> moveSlots(movedMask, target));
    }
  }

  private void moveSlots(long slotMask, Source target) {
    sources.values().forEach(source -> source.slotMask &= ~slotMask);
    target.slotMask |= slotMask;
  }

  private void startBackoff(Source source) {
    if (!isBackingOff(source)) {
      boolean isRepeated = tick - source.backoffEndTick < 2 * MIN_BACKOFF_TICKS;
      source.backoffTicks = isRepeated ? Math.min(2 * source.backoffTicks, MAX_BACKOFF_TICKS) : MIN_BACKOFF_TICKS;
    }
    source.backoffEndTick = tick + source.backoffTicks;
  }

  private boolean isBackingOff(Source source) {
    return tick < source.backoffEndTick;
  }

  /** Returns whether the replicas lack the capacity to replace a peer that is merely late. */
  private boolean hasCongestedReplica() {
    return streamReplicas().anyMatch(replica -> replica.isCongested);
  }

  private Stream<Source> streamReplicas() {
    return sources.values().stream().filter(source -> source.isReplica);
  }
}
