package io.tidemark.protocol.stripe;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  /** The stall timeout doubles when it expires, and this factor per tick halves it in about 5 s. */
  private static final double STALL_TIMEOUT_DECAY = 0.9986;
  /**
   * The stall timeout covers the transfer of the largest recent message at an eighth of the stream's rate, or else at 2
   * MB/s.
   */
  private static final double MIN_BYTES_PER_TICK = 20_000;
  private static final double LAG_TOLERANCE_TICKS = 0.5;
  private static final double LAG_TOLERANCE_FACTOR = 1.5;
  /** From this lag on, a source loses the slots that it is too slow for, and a further part to drain its queue. */
  private static final double OVERLOAD_LAG_TICKS = 3;
  private static final double DRAIN_FRACTION = 0.15;
  private static final double MAX_MOVED_FRACTION = 0.6;
  private static final double LONG_QUEUE_LAG_TICKS = 20;
  private static final double LONG_QUEUE_LAG_FACTOR = 4;
  private static final double LONG_QUEUE_SPEED_DEFICIT = 0.3;
  /**
   * How far a peer may be behind the median source, per hop. The replicas must still have its slots in their caches if
   * its backup is late too, since a stripe from disk costs a read of all slots.
   */
  private static final int PEER_TIMEOUT_TICKS = 20;
  /** The same for a receiver whose batches have left those caches, and for peers that stall together. */
  private static final int LONG_PEER_TIMEOUT_TICKS = 100;
  private static final int FAR_BEHIND_TICKS = 120;
  private static final int MAX_ROOT_SLOT_COUNT = 16;
  private static final int MIN_TRIAL_TICKS = 30;
  private static final int MAX_REDUCTION_DELAY_TICKS = 100;

  private final Map<K, StripeSource> sources = new LinkedHashMap<>();
  private double stallTimeoutTicks = MIN_STALL_TIMEOUT_TICKS;
  /** The lag that all peers share while they catch up, and that moving slots cannot reduce. 0 without peers. */
  private double medianLagTicks;
  private long plannedRootSlotMask;
  /** Empty while the replicas send most slots, for which all of them are needed. */
  private long rootSlotMask;
  /** The time that the largest recent message may take. */
  private double transferTicks;
  /** The end of the log at {@link #endSampleTick}. */
  private long endSampleOffset;
  private long endSampleTick;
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
    transferTicks = Math.max(transferTicks, Math.min(MAX_STALL_TIMEOUT_TICKS,
        sizeBytes / Math.max(MIN_BYTES_PER_TICK, meanBytesPerTick / Slots.GROUP_COUNT)));
    stallTimeoutTicks = Math.max(stallTimeoutTicks, transferTicks);
    StripeSource source = sources.get(key);
    if (source != null) {
      source.recordMessage(scannedOffset, isCongested);
    }
  }

  /**
   * Measures the sources, and may move slots.
   *
   * @param frontierOffset the highest offset that any source has scanned
   * @param endOffset the highest known end of the log
   * @param hasCredit whether flow control lets a source send
   */
  public void onTick(SlotOffsets receivedOffsets, long frontierOffset, long endOffset, Predicate<K> hasCredit) {
    tick++;
    meanBytesPerTick += ((double) tickBytes - meanBytesPerTick) / RATE_AVERAGING_TICKS;
    tickBytes = 0;
    transferTicks *= STALL_TIMEOUT_DECAY;
    long completeOffset = receivedOffsets.findMinOffset(Slots.ALL);
    measureOwnLag(completeOffset, endOffset);
    rootSlotMask = countReplicaSlots() <= Slots.COUNT / 2 ? plannedRootSlotMask : 0;
    sources.forEach((key, source) -> source.recordTick(
        Math.min(receivedOffsets.findMinOffset(source.slotMask), frontierOffset), frontierOffset, hasCredit.test(key)));
    replaceStalledReplicas();
    replaceLatePeers(frontierOffset);
    streamReplicas().filter(replica -> replica.backoffEndTick == tick).forEach(this::assignEqualShare);
    if (tick - intervalStartTick >= BALANCE_INTERVAL_TICKS && completeOffset > intervalStartOffset) {
      sources.values().forEach(source -> source.finishInterval(frontierOffset, completeOffset - intervalStartOffset,
          frontierOffset - intervalStartFrontierOffset));
      medianLagTicks = computeMedianLagTicks();
      StripeSource fastest = findFastestReplica();
      streamReplicas().forEach(source -> source.laggingTickCount =
          isLagging(source, fastest) ? source.laggingTickCount + tick - intervalStartTick : 0);
      sources.values().forEach(this::updateTrial);
      intervalStartTick = tick;
      intervalStartOffset = completeOffset;
      intervalStartFrontierOffset = frontierOffset;
      reduceSlowestReplica(fastest);
      isolateRootSlots(fastest);
    }
  }

  private void measureOwnLag(long completeOffset, long endOffset) {
    boolean isOverdue = tick - endSampleTick > FAR_BEHIND_TICKS;
    isFarBehind = isOverdue || isFarBehind && completeOffset < endSampleOffset;
    if (completeOffset >= endSampleOffset) {
      endSampleOffset = endOffset;
      endSampleTick = tick;
    }
  }

  private void replaceStalledReplicas() {
    List<StripeSource> stalled =
        streamReplicas().filter(replica -> replica.stalledTickCount >= stallTimeoutTicks).toList();
    // If most replicas stall together, the timeout is probably too short, and the rest could not carry their slots.
    boolean isTimeoutTooShort =
        stallTimeoutTicks < MAX_STALL_TIMEOUT_TICKS && 2L * stalled.size() > streamReplicas().count();
    for (StripeSource source : isTimeoutTooShort ? List.<StripeSource>of() : stalled) {
      replaceSource(source, stalled);
    }
    stallTimeoutTicks = stalled.isEmpty()
        ? Math.max(MIN_STALL_TIMEOUT_TICKS, stallTimeoutTicks * STALL_TIMEOUT_DECAY)
        : Math.min(MAX_STALL_TIMEOUT_TICKS, stallTimeoutTicks * 2);
  }

  /** The reference is the median, because the receiver's own slots run far ahead whenever it is behind. */
  private void replaceLatePeers(long frontierOffset) {
    long[] offsets = sources.values().stream().filter(source -> source.slotMask != 0)
        .mapToLong(StripeSource::getOffset).sorted().toArray();
    double timeoutTicks = Math.max(isFarBehind ? LONG_PEER_TIMEOUT_TICKS : PEER_TIMEOUT_TICKS, 2 * transferTicks);
    List<StripeSource> latePeers = new ArrayList<>();
    for (StripeSource peer : sources.values()) {
      if (!peer.isReplica && peer.slotMask != 0) {
        peer.pursueOffset(offsets[offsets.length / 2], frontierOffset);
        if (peer.hasMissedOffset(timeoutTicks * peer.share.hopCount(), frontierOffset)
            || peer.stalledTickCount >= timeoutTicks + LONG_PEER_TIMEOUT_TICKS) {
          latePeers.add(peer);
        }
      }
    }
    latePeers.forEach(peer -> replaceSource(peer, latePeers));
  }

  private StripeSource findFastestReplica() {
    return streamReplicas()
        .min(Comparator.comparing(this::hasRootSlots).thenComparing(replica -> replica.isCongested)
            .thenComparing(this::isBackingOff)
            .thenComparingDouble(replica -> replica.lagTicks).thenComparingInt(StripeSource::countSlots))
        .orElseThrow();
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
          // Without a second replica, the rest might not carry the stream and the queue that they send again.
          if (hasLongQueue(slowest, fastest) && streamReplicas().noneMatch(this::isBackingOff)) {
            replaceSource(slowest, List.of(slowest));
            return;
          }
          double fraction = slowest.isCongested && slowest.lagTicks >= OVERLOAD_LAG_TICKS
              ? Math.min(slowest.speedDeficit + DRAIN_FRACTION, MAX_MOVED_FRACTION)
              : 0;
          for (int count = Math.max(1, (int) (fraction * slowest.countSlots())); count > 0; count--) {
            moveSlots(Long.lowestOneBit(slowest.slotMask), fraction == 0 ? fastest : selectTarget(fastest));
          }
          slowest.nextReductionTick = tick + (long) Math.min(slowest.lagTicks, MAX_REDUCTION_DELAY_TICKS);
        });
  }

  /** Returns whether even a few slots would wait behind the replica's queue until the others have filled the window. */
  private boolean hasLongQueue(StripeSource replica, StripeSource fastest) {
    return replica.isCongested && replica.speedDeficit > LONG_QUEUE_SPEED_DEFICIT
        && replica.lagTicks >= Math.max(LONG_QUEUE_LAG_TICKS, 4 * transferTicks)
        && replica.lagTicks > LONG_QUEUE_LAG_FACTOR * fastest.lagTicks;
  }

  private StripeSource selectTarget(StripeSource fastest) {
    return streamReplicas()
        .filter(replica -> !isBackingOff(replica) && !hasRootSlots(replica) && !isLagging(replica, fastest))
        .min(Comparator.comparingInt(StripeSource::countSlots)).orElse(fastest);
  }

  private boolean isLagging(StripeSource replica, StripeSource fastest) {
    return replica.lagTicks > LAG_TOLERANCE_FACTOR * Math.max(fastest.lagTicks, medianLagTicks) + LAG_TOLERANCE_TICKS;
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
    } else if (tick - peer.trialStartTick >= Math.max(MIN_TRIAL_TICKS, peer.backoffTicks)) {
      moveSlots(peer.trialSlotMask, peer);
      peer.trialSlotMask = 0;
    }
  }

  /** A backup may be late only with the slots that it has taken over, so it loses those first. */
  private void replaceSource(StripeSource source, List<StripeSource> excluded) {
    source.resetDelay();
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
    if (slotMask != 0) {
      target.resetTarget();
    }
  }

  private boolean isBackingOff(StripeSource source) {
    return tick < source.backoffEndTick;
  }

  private int countReplicaSlots() {
    return streamReplicas().mapToInt(StripeSource::countSlots).sum();
  }

  private Stream<StripeSource> streamReplicas() {
    return sources.values().stream().filter(source -> source.isReplica);
  }
}
