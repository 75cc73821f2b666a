package io.tidemark.protocol.block;

import io.tidemark.protocol.model.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which source is asked for each <em>unit</em> of a log, from one position on. It has no clock and no I/O.
 * journal/decisions/410-block-cache.md has the measurements.
 *
 * <ol>
 * <li>The earliest missing unit comes first, within a window for all sources and one for each. Only <em>due</em> units
 * count, which are known to exist. Later ones are asked for ahead of time, and arrive as they are committed.
 * <li>A unit comes from the least busy peer that holds it; or else from a {@linkplain PeerRanking higher-ranked} peer
 * that is about to fetch it; or else from a replica.
 * <li>A request is repeated elsewhere only once clearly later ones were answered, or nothing arrives at all. A host
 * that is slow itself therefore repeats nothing.
 * </ol>
 */
public final class BlockScheduler {
  /** A quarter of a block, since each hop over a slow link delays a unit by its transmission time. */
  public static final int UNIT_BYTES = 64 << 10;
  /** While {@link #hasDueUnits}, {@link #scheduleFetches} must be called at least this often. */
  public static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MIN_WINDOW_BYTES = 1 << 20;
  /** Keeps the requests to one source below the limit of the protocol. */
  private static final long MAX_WINDOW_BYTES = 32 << 20;
  /** The number of sources that can fill the window. */
  private static final int MAX_WINDOW_SHARE_COUNT = 8;
  private static final int YIELDING_WINDOW_COUNT = 2;
  private static final long LOOKAHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  /** A peer that is further behind is not about to fetch the same units. Its announcement can be 150 ms old. */
  private static final long MAX_PEER_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  /** A peer may wait for a replica, and gets the time to replace that itself. */
  private static final long REPLICA_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long PEER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(90);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 6;
  /** Peers that disagree about the members can wait for each other. */
  private static final int MAX_WAITING_PEER_COUNT = 2;
  /** A source whose latency exceeds twice the mean by this much is avoided, until its estimate has decayed. */
  private static final long SLOW_SOURCE_NANOS = TimeUnit.MILLISECONDS.toNanos(35);
  private static final double LATENCY_DECAY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long NOT_DUE = -1;

  /** Sends the scheduler's messages. It must not call the scheduler. */
  public interface Effects {
    void sendFetch(Address source, long fetchId, long fromPosition, long endPosition);

    void cancelFetch(Address source, long fetchId);
  }

  private static final class Source {
    private final Address address;
    private final boolean isReplica;
    private final Map<Long, Fetch> fetches = new LinkedHashMap<>();
    private List<BlockRange> ranges = List.of();
    /** The end of the log as far as this source has shown it. */
    private long endPosition;
    private int dueCount;
    /** By how much its latencies have exceeded twice the mean. */
    private long excessLatencyNanos;
    /** When {@link #excessLatencyNanos} last decayed. */
    private long decayNanos;
    /** Whether it has an overdue request, and has sent no part since. */
    private boolean isStalled;

    Source(Address address, boolean isReplica) {
      this.address = address;
      this.isReplica = isReplica;
    }
  }

  private static final class Unit {
    private final long endPosition;
    /** The end of the consecutive parts that have arrived. */
    private long position;
    /** The latest request, unless that has ended. */
    private @Nullable Fetch fetch;
    private Set<Address> refusingPeers = Set.of();
    private int timeoutCount;
    private boolean needsReplica;

    Unit(long position) {
      this.position = position;
      endPosition = (position / UNIT_BYTES + 1) * UNIT_BYTES;
    }
  }

  private static final class Fetch {
    private final long id;
    private final Source source;
    private final Unit unit;
    private long dueNanos = NOT_DUE;
    /** Whether all of the unit existed when it became due. */
    private boolean isForCompleteUnit;
    /** Whether the unit was complete at a source when it was sent, so that its latency includes a round trip. */
    private boolean measuresRoundTrip;
    /** An overdue request stays open, since its answer shows that the source is back. */
    private boolean isOverdue;

    Fetch(long id, Source source, Unit unit) {
      this.id = id;
      this.source = source;
      this.unit = unit;
    }
  }

  private final Effects effects;
  private final long queueNanos;
  private final Map<Address, Source> sources = new LinkedHashMap<>();
  /** In the same order on all hosts, so that one replica reads a block for all who need a part of it. */
  private final List<Source> replicas = new ArrayList<>();
  /** The incomplete units below {@link #plannedPosition}, in order. */
  private final List<Unit> units = new ArrayList<>();
  private final RateMeter receiveRate;
  private final RateMeter logRate;
  private @Nullable PeerRanking ranking;
  private boolean isYielding;
  private long plannedPosition;
  private long endPosition;
  private long receivedBytes;
  private long lastFetchId;
  private int dueCount;
  private long lastCallNanos;
  /** The time in which this process has run. All other times of this class are on this clock. */
  private long runNanos;
  private long lastPartNanos;
  /** When the latest of the answered requests became due. */
  private long answeredDueNanos;
  private long meanLatencyNanos;
  private long roundTripNanos;

  /** {@code queueNanos} is for how long the requested bytes may queue in the network, and delay its other users. */
  public BlockScheduler(long startPosition, long queueNanos, Effects effects, long nowNanos) {
    this.effects = effects;
    this.queueNanos = queueNanos;
    plannedPosition = startPosition;
    endPosition = startPosition;
    lastCallNanos = nowNanos;
    receiveRate = new RateMeter(0, nowNanos);
    logRate = new RateMeter(startPosition, nowNanos);
  }

  /** Sets the ranks of the peers. Without any, no peer is asked for a unit that it lacks. */
  public void setRanking(@Nullable PeerRanking newRanking) {
    ranking = newRanking;
  }

  /** Sets whether more urgent traffic needs the host's link, so that only a few requests may be open. */
  public void setYielding(boolean yielding) {
    isYielding = yielding;
  }

  /** Adds a source whose stream has opened. */
  public void addSource(Address address, boolean isReplica) {
    var source = new Source(address, isReplica);
    sources.put(address, source);
    if (isReplica) {
      replicas.add(source);
      replicas.sort(Comparator.comparing(replica -> replica.address.toString()));
    }
  }

  /** Forgets a source whose stream has ended, if it was added. */
  public void removeSource(Address address) {
    Source source = sources.remove(address);
    if (source != null) {
      replicas.remove(source);
      List.copyOf(source.fetches.values()).forEach(this::removeFetch);
      // The source may have been of another history.
      endPosition = sources.values().stream().mapToLong(other -> other.endPosition).reduce(getPosition(), Math::max);
    }
  }

  /** Records a peer's announcement. */
  public void recordRanges(Address peer, List<BlockRange> ranges) {
    getSource(peer).ranges = ranges;
    ranges.forEach(range -> recordEnd(peer, range.endPosition()));
  }

  /** Records that a source has the log up to {@code position}. */
  public void recordEnd(Address address, long position) {
    Source source = getSource(address);
    source.endPosition = Math.max(source.endPosition, position);
    endPosition = Math.max(endPosition, position);
  }

  /** Records a part that ends at {@code partEndPosition}, and returns whether its request is still open. */
  public boolean recordPart(Address address, long fetchId, long partEndPosition, int sizeBytes, long nowNanos) {
    advanceClock(nowNanos);
    Source source = getSource(address);
    source.isStalled = false;
    receivedBytes += sizeBytes;
    lastPartNanos = runNanos;
    Fetch fetch = source.fetches.get(fetchId);
    if (fetch == null) {
      return false;
    }
    // An empty part overtakes the large entry that covers its positions.
    if (sizeBytes > 0) {
      recordLatency(fetch);
    }
    // The further parts of a complete unit are no later requests.
    fetch.dueNanos = fetch.isForCompleteUnit ? fetch.dueNanos : NOT_DUE;
    fetch.measuresRoundTrip = false;
    Unit unit = fetch.unit;
    unit.position = Math.max(unit.position, partEndPosition);
    endPosition = Math.max(endPosition, partEndPosition);
    if (partEndPosition >= unit.endPosition) {
      removeFetch(fetch);
      cancelLatestFetch(unit);
    }
    return true;
  }

  /** Records that a peer will not answer a request. */
  public void recordRefusal(Address peer, long fetchId) {
    Fetch fetch = getSource(peer).fetches.get(fetchId);
    if (fetch != null) {
      removeFetch(fetch);
      fetch.source.isStalled = false;
      fetch.unit.refusingPeers = new HashSet<>(fetch.unit.refusingPeers);
      fetch.unit.refusingPeers.add(peer);
    }
  }

  /** Asks a replica again for the rest of the unit from {@code position} on, because its parts were not usable. */
  public void refetchUnit(long position) {
    var replacement = new Unit(position);
    replacement.needsReplica = true;
    for (Unit unit : units) {
      if (unit.endPosition == replacement.endPosition) {
        cancelLatestFetch(unit);
        unit.position = unit.endPosition;
      }
    }
    units.add(0, replacement);
    plannedPosition = Math.max(plannedPosition, replacement.endPosition);
  }

  /** Returns the end of the log, as far as the sources have shown it. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Returns the rate at which the log grows. */
  public long getLogBytesPerSecond() {
    return logRate.estimateBytes(TimeUnit.SECONDS.toNanos(1));
  }

  /** Returns whether a source has left a request unanswered for too long, and has sent nothing since. */
  public boolean isStalled(Address address) {
    Source source = sources.get(address);
    return source != null && source.isStalled;
  }

  /** Returns whether bytes below {@code limitPosition} are known to exist, and are missing. */
  public boolean hasDueUnits(long limitPosition) {
    return getPosition() < Math.min(endPosition, limitPosition);
  }

  /** Sends the requests that the events so far allow, for units that begin below {@code limitPosition}. */
  public void scheduleFetches(long limitPosition, long nowNanos) {
    advanceClock(nowNanos);
    receiveRate.addSample(receivedBytes, nowNanos);
    logRate.addSample(endPosition, nowNanos);
    units.removeIf(unit -> unit.position >= unit.endPosition);
    checkFetches();
    long windowNanos = queueNanos + 2 * roundTripNanos;
    int windowCount = (int) (Math.min(MAX_WINDOW_BYTES, Math.max(MIN_WINDOW_BYTES,
        Math.max(receiveRate.estimateBytes(windowNanos), logRate.estimateBytes(windowNanos)))) / UNIT_BYTES);
    int sourceWindowCount = windowCount / Math.max(1, Math.min(MAX_WINDOW_SHARE_COUNT, sources.size()));
    int maxDueCount = isYielding ? YIELDING_WINDOW_COUNT : windowCount;
    // The earliest units are repeated outside the window, since they hold up all others.
    for (Unit unit : units) {
      if (unit.fetch == null || unit.fetch.isOverdue || unit.fetch.source.isStalled && unit.fetch.dueNanos == NOT_DUE) {
        assignUnit(unit, unit.position < endPosition ? windowCount : sourceWindowCount);
      }
    }
    long lookaheadBytes = Math.min(MAX_WINDOW_BYTES / 2,
        Math.max(UNIT_BYTES, logRate.estimateBytes(LOOKAHEAD_NANOS + 2 * roundTripNanos)));
    // Requests for future units are sent in bursts, which share their packets.
    if (plannedPosition > endPosition + lookaheadBytes * 2 / 3) {
      return;
    }
    while (plannedPosition < Math.min(limitPosition, endPosition + lookaheadBytes) && dueCount < maxDueCount) {
      var unit = new Unit(plannedPosition);
      if (!assignUnit(unit, sourceWindowCount)) {
        return;
      }
      units.add(unit);
      plannedPosition = unit.endPosition;
    }
  }

  private Source getSource(Address address) {
    return Objects.requireNonNull(sources.get(address));
  }

  /** Returns the first missing position. */
  private long getPosition() {
    for (Unit unit : units) {
      if (unit.position < unit.endPosition) {
        return unit.position;
      }
    }
    return plannedPosition;
  }

  /** A pause of this process is not blamed on the sources. */
  private void advanceClock(long nowNanos) {
    runNanos += Math.min(nowNanos - lastCallNanos, 2 * TICK_INTERVAL_NANOS);
    lastCallNanos = nowNanos;
  }

  private void markDue(Fetch fetch) {
    fetch.dueNanos = runNanos;
    fetch.isForCompleteUnit = fetch.unit.endPosition <= endPosition;
  }

  private void recordLatency(Fetch fetch) {
    long latencyNanos = fetch.dueNanos == NOT_DUE ? 0 : runNanos - fetch.dueNanos;
    answeredDueNanos = Math.max(answeredDueNanos, runNanos - latencyNanos);
    meanLatencyNanos += (latencyNanos - meanLatencyNanos) / 16;
    // The mean of the present counts, since an avoided source is not measured again when the mean has fallen.
    long excessNanos = Math.min(latencyNanos - 2 * meanLatencyNanos, 3 * SLOW_SOURCE_NANOS);
    fetch.source.excessLatencyNanos += (Math.max(0, excessNanos) - fetch.source.excessLatencyNanos) / 4;
    if (fetch.measuresRoundTrip && (roundTripNanos == 0 || latencyNanos < roundTripNanos)) {
      roundTripNanos = Math.max(1, latencyNanos);
    }
  }

  /** Finds the due and the overdue requests, and counts those that use the windows. */
  private void checkFetches() {
    for (Source source : sources.values()) {
      source.dueCount = 0;
      if (runNanos - source.decayNanos >= TICK_INTERVAL_NANOS) {
        source.excessLatencyNanos =
            (long) (source.excessLatencyNanos / (1 + (runNanos - source.decayNanos) / LATENCY_DECAY_NANOS));
        source.decayNanos = runNanos;
      }
    }
    dueCount = 0;
    long idleNanos = IDLE_TIMEOUT_NANOS + 2 * meanLatencyNanos;
    long evidenceNanos =
        runNanos - lastPartNanos > idleNanos ? Math.max(answeredDueNanos, runNanos - idleNanos) : answeredDueNanos;
    for (Unit unit : units) {
      Fetch fetch = unit.fetch;
      if (fetch == null || unit.position >= endPosition) {
        continue;
      }
      if (fetch.dueNanos == NOT_DUE) {
        markDue(fetch);
      }
      long timeoutNanos = (fetch.source.isReplica ? REPLICA_TIMEOUT_NANOS : PEER_TIMEOUT_NANOS) + 2 * meanLatencyNanos;
      if (!fetch.isOverdue
          && evidenceNanos - fetch.dueNanos > timeoutNanos << Math.min(unit.timeoutCount, MAX_TIMEOUT_DOUBLING_COUNT)) {
        fetch.isOverdue = true;
        fetch.source.isStalled = true;
        unit.timeoutCount++;
      }
      fetch.source.dueCount++;
      dueCount += fetch.source.isStalled ? 0 : 1;
    }
  }

  /** Asks a source that has fewer than {@code sourceWindowCount} due requests, and returns whether there was one. */
  private boolean assignUnit(Unit unit, int sourceWindowCount) {
    Source holder = unit.needsReplica ? null : findHolder(unit, sourceWindowCount);
    Source source = holder;
    if (source == null && !unit.needsReplica && unit.timeoutCount < MAX_WAITING_PEER_COUNT) {
      source = findHigherPeer(unit, sourceWindowCount);
    }
    if (source == null) {
      source = findReplica(unit, sourceWindowCount);
    }
    if (source == null) {
      return false;
    }
    cancelLatestFetch(unit);
    var fetch = new Fetch(++lastFetchId, source, unit);
    if (unit.position < endPosition) {
      markDue(fetch);
      fetch.measuresRoundTrip = holder != null || source.isReplica && unit.endPosition <= source.endPosition;
      source.dueCount++;
      dueCount++;
    }
    unit.fetch = fetch;
    source.fetches.put(fetch.id, fetch);
    effects.sendFetch(source.address, fetch.id, unit.position, unit.endPosition);
    return true;
  }

  private @Nullable Source findHolder(Unit unit, int sourceWindowCount) {
    Source best = null;
    long bestCost = Long.MAX_VALUE;
    for (Source source : sources.values()) {
      if (unit.endPosition <= source.endPosition && isUsable(source, unit, sourceWindowCount)
          && holdsUnit(source, unit)) {
        // The last term spreads the hosts that need the same unit over equal holders.
        long cost = (2L * source.dueCount + (ranking != null && ranking.isInSameRack(source.address) ? 0 : 3) << 8)
            + (source.address.hashCode() * (lastFetchId * 0x9E3779B9L + 1) >>> 16 & 0xFF);
        if (cost < bestCost) {
          best = source;
          bestCost = cost;
        }
      }
    }
    return best;
  }

  private static boolean holdsUnit(Source peer, Unit unit) {
    for (BlockRange range : peer.ranges) {
      if (range.fromPosition() <= unit.position && unit.endPosition <= range.endPosition()) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Source findHigherPeer(Unit unit, int sourceWindowCount) {
    if (ranking == null) {
      return null;
    }
    long minPeerPosition = getPosition() - Math.max(MIN_WINDOW_BYTES,
        Math.max(logRate.estimateBytes(MAX_PEER_LAG_NANOS), receiveRate.estimateBytes(MAX_PEER_LAG_NANOS)));
    for (Address address : ranking.listHigherPeers(unit.position / UNIT_BYTES)) {
      Source peer = sources.get(address);
      if (peer != null && isUsable(peer, unit, sourceWindowCount) && !isSlow(peer) && peer.ranges.stream()
          .anyMatch(range -> range.fromPosition() <= unit.position && unit.endPosition <= range.limitPosition()
              && range.endPosition() >= minPeerPosition)) {
        return peer;
      }
    }
    return null;
  }

  private @Nullable Source findReplica(Unit unit, int sourceWindowCount) {
    boolean isBacklog = unit.endPosition + MIN_WINDOW_BYTES < endPosition;
    long firstIndex = isBacklog ? Blocks.getNumber(unit.position) : lastFetchId;
    Source best = null;
    long bestCost = Long.MAX_VALUE;
    for (int index = 0; index < replicas.size(); index++) {
      Source replica = replicas.get((int) ((firstIndex + index) % replicas.size()));
      long cost = (isSlow(replica) ? Integer.MAX_VALUE : 0L) + (isBacklog ? 0 : replica.fetches.size());
      if (isUsable(replica, unit, sourceWindowCount) && cost < bestCost) {
        best = replica;
        bestCost = cost;
      }
    }
    return best;
  }

  private static boolean isUsable(Source source, Unit unit, int sourceWindowCount) {
    return !source.isStalled && source.dueCount < sourceWindowCount
        && (unit.fetch == null || !unit.fetch.source.equals(source)) && !unit.refusingPeers.contains(source.address);
  }

  private static boolean isSlow(Source source) {
    return source.excessLatencyNanos > SLOW_SOURCE_NANOS;
  }

  private void cancelLatestFetch(Unit unit) {
    Fetch fetch = unit.fetch;
    if (fetch != null && !fetch.isOverdue) {
      removeFetch(fetch);
      effects.cancelFetch(fetch.source.address, fetch.id);
    }
  }

  private void removeFetch(Fetch fetch) {
    fetch.source.fetches.remove(fetch.id);
    if (fetch.equals(fetch.unit.fetch)) {
      fetch.unit.fetch = null;
    }
  }
}
