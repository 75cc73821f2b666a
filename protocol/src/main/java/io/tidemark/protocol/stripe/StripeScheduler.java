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
 * A <em>replica</em> can send any slot, and a <em>peer</em> only its {@link PeerShare}, for which it is preferred.
 * Capacity is measured as lag behind the most advanced source. Slots move gradually from a replica that lags to the one
 * that lags least, and all at once from a source that has stalled or a peer that lags. A peer's slots go to its
 * backups, and return after a trial. Time is counted in ticks, so a pause of the receiver is not attributed to a
 * source. See journal/decisions/115-striped-subscriptions.md and 161-slow-hosts.md.
 *
 * @param <K> identifies a source
 */
public final class StripeScheduler<K> {
  /** The interval at which the receiver calls {@link #onTick} while records arrive or are missing. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int BALANCE_INTERVAL_TICKS = 10;
  private static final int RATE_AVERAGING_TICKS = 100;
  private static final double MIN_STALL_TIMEOUT_TICKS = 5;
  private static final double MAX_STALL_TIMEOUT_TICKS = 75;
  /** Below the time that a proxy's window covers. */
  private static final double MAX_PEER_STALL_TIMEOUT_TICKS = 30;
  /** The stall timeout doubles when it expires, and this factor per tick halves it in about 5 s. */
  private static final double STALL_TIMEOUT_DECAY = 0.9986;
  /**
   * The stall timeout covers the transfer of the largest recent message at an eighth of the stream's rate, or else at 2
   * MB/s.
   */
  private static final double MIN_BYTES_PER_TICK = 20_000;
  private static final double REPLICA_LAG_TOLERANCE_TICKS = 0.5;
  private static final double LAG_TOLERANCE_FACTOR = 1.5;
  /** From this lag on, a source loses the slots that it is too slow for, and a further part to drain its queue. */
  private static final double OVERLOAD_LAG_TICKS = 3;
  private static final double DRAIN_FRACTION = 0.15;
  private static final double MAX_MOVED_FRACTION = 0.6;
  /**
   * How long a peer may lag, or stall although it answers pings. The replicas must still have its slots in their caches
   * afterwards, since a stripe from disk costs a read of all slots.
   */
  private static final int MAX_INHERITED_DELAY_TICKS = 20;
  /** The same while a replacement would be slow too. */
  private static final int MAX_SHARED_DELAY_TICKS = 100;
  /** A peer is later than a replica by design. This must stay well below the time that the receiver's window covers. */
  private static final double PEER_LAG_TOLERANCE_TICKS = 12;
  private static final int MAX_ROOT_SLOT_COUNT = 16;
  /** While this many slots are not at their own peers, further peers are replaced only after a long delay. */
  private static final int MAX_FALLBACK_SLOT_COUNT = 20;
  private static final int TRIAL_TICKS = 50;
  private static final int PING_DELAY_TICKS = 2;
  private static final int MAX_REDUCTION_DELAY_TICKS = 100;

  private final Map<K, StripeSource> sources = new LinkedHashMap<>();
  private double stallTimeoutTicks = MIN_STALL_TIMEOUT_TICKS;
  /** The lag that all peers share while they catch up, and that moving slots cannot reduce. 0 without peers. */
  private double medianLagTicks;
  private long plannedRootSlotMask;
  /** Empty while the replicas send most slots, for which all of them are needed. */
  private long rootSlotMask;
  private boolean isFarBehind;
  private long tickBytes;
  private double meanBytesPerTick;
  private long tick;
  private long intervalStartTick;
  private long intervalStartOffset;
  private long intervalStartFrontierOffset;

  /** Starts with all slots at {@code firstReplica}. */
  public StripeScheduler(K firstReplica, long startOffset) {
    var source = new StripeSource(true);
    source.slotMask = Slots.ALL;
    sources.put(firstReplica, source);
    intervalStartOffset = startOffset;
    intervalStartFrontierOffset = startOffset;
  }

  /** Returns the slots of a source, or 0 if it is unknown. */
  public long getSlotMask(K key) {
    StripeSource source = sources.get(key);
    return source == null ? 0 : source.slotMask | source.trialSlotMask;
  }

  /**
   * Names the slots that no peer is meant to send. If they are few, one replica sends them and nothing else: the
   * receiver forwards each replica's messages separately, and no backlog of other slots may delay them.
   */
  public void setRootSlots(long slotMask) {
    plannedRootSlotMask = Long.bitCount(slotMask) <= MAX_ROOT_SLOT_COUNT ? slotMask : 0;
  }

  public boolean hasReplica() {
    return streamReplicas().findAny().isPresent();
  }

  /** Adds a replica, which takes about an equal part of the slots that replicas send. */
  public void addReplica(K key) {
    var added = new StripeSource(true);
    sources.put(key, added);
    assignEqualShare(added);
  }

  private void assignEqualShare(StripeSource added) {
    while (true) {
      StripeSource largest = streamReplicas().max(Comparator.comparingInt(StripeSource::countSlots)).orElseThrow();
      if (largest.countSlots() - added.countSlots() <= Slots.GROUP_SIZE || (largest.slotMask & ~rootSlotMask) == 0) {
        return;
      }
      int groupIndex = Long.numberOfTrailingZeros(largest.slotMask) / Slots.GROUP_SIZE;
      moveSlots(largest.slotMask & Slots.getGroupMask(groupIndex), added);
    }
  }

  /** Adds a peer, or changes its share. It takes the slots that are new in its share at once. */
  public void putPeer(K key, PeerShare share) {
    StripeSource peer = sources.computeIfAbsent(key, unused -> new StripeSource(false));
    moveSlots(share.slotMask() & ~peer.share.slotMask(), peer);
    moveToReplicas(peer.slotMask & ~(share.slotMask() | share.backupSlotMask()), List.of());
    peer.trialSlotMask &= share.slotMask();
    peer.share = share;
  }

  /** Moves the slots of a source, if it is known, to the remaining ones. */
  public void removeSource(K key) {
    StripeSource removed = sources.remove(key);
    if (removed != null) {
      moveToFallback(removed.slotMask, List.of());
    }
  }

  /** {@code isCongested} is whether the message waited for the connection from the source. */
  public void recordMessage(K key, int sizeBytes, long scannedOffset, boolean isCongested) {
    tickBytes += sizeBytes;
    double transferTicks = sizeBytes / Math.max(MIN_BYTES_PER_TICK, meanBytesPerTick / Slots.GROUP_COUNT);
    stallTimeoutTicks = Math.max(stallTimeoutTicks, Math.min(transferTicks, MAX_STALL_TIMEOUT_TICKS));
    StripeSource source = sources.get(key);
    if (source != null) {
      source.recordMessage(scannedOffset, isCongested);
    }
  }

  /** Returns whether a ping must show if a peer is paused, or waits for its own source. */
  public boolean needsPing(K key) {
    StripeSource source = sources.get(key);
    return source != null && !source.isReplica
        && source.stalledTickCount - source.excusedTickCount >= PING_DELAY_TICKS;
  }

  public void recordPingAnswer(K key) {
    StripeSource source = Objects.requireNonNull(sources.get(key));
    source.excusedTickCount = Math.min(source.stalledTickCount, getMaxInheritedDelayTicks());
  }

  /**
   * Measures the sources, and may move slots.
   *
   * @param frontierOffset the highest offset that any source has scanned
   * @param hasCredit whether flow control lets a source send
   * @param isFarBehind whether the missing batches have probably left the replicas' caches
   */
  public void onTick(SlotOffsets receivedOffsets, long frontierOffset, Predicate<K> hasCredit, boolean isFarBehind) {
    tick++;
    meanBytesPerTick += ((double) tickBytes - meanBytesPerTick) / RATE_AVERAGING_TICKS;
    tickBytes = 0;
    this.isFarBehind = isFarBehind;
    rootSlotMask = countReplicaSlots() <= Slots.COUNT / 2 ? plannedRootSlotMask : 0;
    sources.forEach((key, source) -> source.recordTick(
        Math.min(receivedOffsets.findMinOffset(source.slotMask), frontierOffset), frontierOffset, hasCredit.test(key)));
    replaceStalledSources();
    streamReplicas().filter(replica -> replica.backoffEndTick == tick).forEach(this::assignEqualShare);
    long completeOffset = receivedOffsets.findMinOffset(Slots.ALL);
    if (tick - intervalStartTick >= BALANCE_INTERVAL_TICKS && completeOffset > intervalStartOffset) {
      sources.values().forEach(source -> source.finishInterval(frontierOffset, completeOffset - intervalStartOffset,
          frontierOffset - intervalStartFrontierOffset));
      medianLagTicks = computeMedianLagTicks();
      StripeSource fastest = findFastestReplica();
      sources.values().forEach(source -> source.laggingTickCount =
          isLagging(source, fastest) ? source.laggingTickCount + tick - intervalStartTick : 0);
      sources.values().forEach(this::updateTrial);
      intervalStartTick = tick;
      intervalStartOffset = completeOffset;
      intervalStartFrontierOffset = frontierOffset;
      replaceLaggingPeers();
      reduceSlowestReplica(fastest);
      isolateRootSlots(fastest);
    }
  }

  private void replaceStalledSources() {
    List<StripeSource> stalled = sources.values().stream()
        .filter(source -> source.stalledTickCount - source.excusedTickCount >= getStallTimeoutTicks(source))
        .filter(this::mayReplaceStalled)
        .toList();
    // If most replicas stall together, the timeout is probably too short, and the rest could not carry their slots.
    boolean isTimeoutTooShort = stallTimeoutTicks < MAX_STALL_TIMEOUT_TICKS
        && 2 * stalled.stream().filter(source -> source.isReplica).count() > streamReplicas().count();
    for (StripeSource source : isTimeoutTooShort ? List.<StripeSource>of() : stalled) {
      if (mayReplaceStalled(source)) {
        source.stalledTickCount = 0;
        source.excusedTickCount = 0;
        replaceSource(source, stalled);
      }
    }
    stallTimeoutTicks = stalled.isEmpty()
        ? Math.max(MIN_STALL_TIMEOUT_TICKS, stallTimeoutTicks * STALL_TIMEOUT_DECAY)
        : Math.min(MAX_STALL_TIMEOUT_TICKS, stallTimeoutTicks * 2);
  }

  /** If many peers stall together, the cause is probably this receiver's own link. */
  private boolean mayReplaceStalled(StripeSource source) {
    return source.isReplica || countFallbackSlots() < MAX_FALLBACK_SLOT_COUNT
        || source.stalledTickCount >= MAX_SHARED_DELAY_TICKS;
  }

  private double getStallTimeoutTicks(StripeSource source) {
    return source.isReplica ? stallTimeoutTicks : Math.min(2 * stallTimeoutTicks, MAX_PEER_STALL_TIMEOUT_TICKS);
  }

  private StripeSource findFastestReplica() {
    return streamReplicas()
        .min(Comparator.comparing(this::hasRootSlots).thenComparing(replica -> replica.isCongested)
            .thenComparing(this::isBackingOff)
            .thenComparingDouble(replica -> replica.lagTicks).thenComparingInt(StripeSource::countSlots))
        .orElseThrow();
  }

  /**
   * A full window stops all other sources, so a slow peer's lag does not grow. It is therefore judged by how long it
   * has lagged, and not by how far.
   */
  private void replaceLaggingPeers() {
    for (StripeSource peer : sources.values()) {
      if (!peer.isReplica && peer.laggingTickCount >= getMaxInheritedDelayTicks()) {
        peer.laggingTickCount = 0;
        replaceSource(peer, List.of(peer));
      }
    }
  }

  private void isolateRootSlots(StripeSource fastest) {
    if (rootSlotMask != 0) {
      StripeSource root = streamReplicas()
          .filter(replica -> hasRootSlots(replica) && replica.laggingTickCount < 2 * BALANCE_INTERVAL_TICKS)
          .max(Comparator.comparingInt(replica -> Long.bitCount(replica.slotMask & rootSlotMask))).orElse(fastest);
      streamReplicas().forEach(replica -> moveSlots(replica.slotMask & rootSlotMask, root));
      moveToReplicas(root.slotMask & ~rootSlotMask, streamReplicas().filter(this::isBackingOff).toList());
    }
  }

  private boolean hasRootSlots(StripeSource source) {
    return (source.slotMask & rootSlotMask) != 0;
  }

  private void reduceSlowestReplica(StripeSource fastest) {
    streamReplicas()
        .filter(source -> source.slotMask != 0 && !hasRootSlots(source) && tick >= source.nextReductionTick
            && isLagging(source, fastest))
        .max(Comparator.comparingDouble(source -> source.lagTicks)).ifPresent(slowest -> {
          double fraction = slowest.isCongested && slowest.lagTicks >= OVERLOAD_LAG_TICKS
              ? Math.min(slowest.speedDeficit + DRAIN_FRACTION, MAX_MOVED_FRACTION)
              : 0;
          for (int count = Math.max(1, (int) (fraction * slowest.countSlots())); count > 0; count--) {
            moveSlots(Long.lowestOneBit(slowest.slotMask), fraction == 0 ? fastest : selectTarget(fastest));
          }
          slowest.nextReductionTick = tick + (long) Math.min(slowest.lagTicks, MAX_REDUCTION_DELAY_TICKS);
        });
  }

  private StripeSource selectTarget(StripeSource fastest) {
    return streamReplicas()
        .filter(replica -> !isBackingOff(replica) && !hasRootSlots(replica) && !isLagging(replica, fastest))
        .min(Comparator.comparingInt(StripeSource::countSlots)).orElse(fastest);
  }

  private boolean isLagging(StripeSource source, StripeSource fastest) {
    double referenceTicks =
        source.isReplica ? LAG_TOLERANCE_FACTOR * Math.max(fastest.lagTicks, medianLagTicks) : medianLagTicks;
    return source.lagTicks > referenceTicks + getLagToleranceTicks(source);
  }

  private double computeMedianLagTicks() {
    if (sources.values().stream().allMatch(source -> source.isReplica)) {
      return 0;
    }
    double[] lagsTicks = sources.values().stream().filter(source -> source.slotMask != 0)
        .mapToDouble(source -> source.lagTicks).sorted().toArray();
    return lagsTicks[(lagsTicks.length - 1) / 2];
  }

  /** No batch waits for a peer on trial. It fails if it is an interval behind the batches that are complete. */
  private void updateTrial(StripeSource peer) {
    if (peer.trialSlotMask == 0) {
      peer.trialSlotMask = isBackingOff(peer) ? 0 : peer.share.slotMask() & ~peer.slotMask;
      peer.trialStartTick = tick;
    } else if (peer.scannedOffset < intervalStartOffset) {
      peer.trialSlotMask = 0;
      peer.startBackoff(tick);
    } else if (tick - peer.trialStartTick >= TRIAL_TICKS) {
      moveSlots(peer.trialSlotMask, peer);
      peer.trialSlotMask = 0;
    }
  }

  private static double getLagToleranceTicks(StripeSource source) {
    return source.isReplica ? REPLICA_LAG_TOLERANCE_TICKS : PEER_LAG_TOLERANCE_TICKS * source.share.hopCount();
  }

  /** A backup may be late only with the slots that it has taken over, so it loses those first. */
  private void replaceSource(StripeSource source, List<StripeSource> excluded) {
    long backupSlotMask = source.slotMask & source.share.backupSlotMask();
    if (backupSlotMask != 0) {
      moveToReplicas(backupSlotMask, excluded);
    } else {
      source.startBackoff(tick);
      moveToFallback(source.slotMask, excluded);
    }
  }

  private void moveToFallback(long slotMask, List<StripeSource> excluded) {
    moveToReplicas(slotMask, excluded);
    sources.values().stream().filter(peer -> !excluded.contains(peer) && peer.countLostSlots() == 0)
        .forEach(peer -> moveSlots(slotMask & peer.share.backupSlotMask(), peer));
  }

  private void moveToReplicas(long slotMask, List<StripeSource> excluded) {
    for (int groupIndex = 0; groupIndex < Slots.GROUP_COUNT; groupIndex++) {
      long movedMask = slotMask & Slots.getGroupMask(groupIndex);
      streamReplicas().filter(replica -> !excluded.contains(replica))
          .min(Comparator.comparing(this::isBackingOff).thenComparing(this::hasRootSlots)
              .thenComparingInt(StripeSource::countSlots))
          .ifPresent(target -> moveSlots(movedMask, target));
    }
  }

  private void moveSlots(long slotMask, StripeSource target) {
    sources.values().forEach(source -> source.slotMask &= ~slotMask);
    target.slotMask |= slotMask;
  }

  private boolean isBackingOff(StripeSource source) {
    return tick < source.backoffEndTick;
  }

  private int getMaxInheritedDelayTicks() {
    return isFarBehind || countFallbackSlots() >= MAX_FALLBACK_SLOT_COUNT ? MAX_SHARED_DELAY_TICKS
        : MAX_INHERITED_DELAY_TICKS;
  }

  private int countFallbackSlots() {
    return sources.values().stream().mapToInt(StripeSource::countLostSlots).sum();
  }

  private int countReplicaSlots() {
    return streamReplicas().mapToInt(StripeSource::countSlots).sum();
  }

  private Stream<StripeSource> streamReplicas() {
    return sources.values().stream().filter(source -> source.isReplica);
  }
}
