package io.tidemark.core.consensus;

import static io.tidemark.core.Invariants.checkInvariant;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogStorage;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.core.watermark.DurablePoint;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** One replica's entries and hard state, in memory and on their way to disk. It alone moves the durable point. */
final class ReplicaLog {

  /** A flush in progress. A truncation lowers its position, so it never vouches for entries written after it. */
  private static final class PendingFlush {
    private final HardState hardState;
    private final long sizeBytes;
    private final long startNanos;
    private LogPosition position;

    PendingFlush(HardState hardState, long sizeBytes, long startNanos, LogPosition position) {
      this.hardState = hardState;
      this.sizeBytes = sizeBytes;
      this.startNanos = startNanos;
      this.position = position;
    }
  }

  private final ConsensusConfig config;
  private final ReplicaHost host;
  private final LogStorage storage;
  private final Watermarks watermarks;
  private final SegmentTable segments;
  private final MembershipLog memberships;
  private final MemoryShare memory;
  private final TermIndex terms = new TermIndex();
  private final EntryCache cache = new EntryCache();
  private final Deque<PendingFlush> pendingFlushes = new ArrayDeque<>();
  private final Deque<Long> readStartNanos = new ArrayDeque<>();

  private LogTail tail;
  /** The prefix of this log that is known to be committed: the commit point, limited to matching entries held. */
  private LogPosition committedPrefix;
  /** See {@link RecoveredLog#committedTerm}. No truncation removes the first entry of this term. */
  private long committedTerm;
  private HardState hardState;
  private HardState durableHardState;
  private boolean flushRequired;
  /** Whether the running turn has yet to call {@link #startFlush}, so that a write needs no further turn. */
  private boolean flushPlanned;
  private long unflushedBytes;
  private long bytesSinceFlushStart;
  private boolean closed;

  ReplicaLog(ConsensusConfig config, ReplicaHost host, LogStorage storage, RecoveredLog recovered) {
    this.config = config;
    this.host = host;
    this.storage = storage;
    memory = new MemoryShare(host.getReplicationMemory());
    tail = recovered.tail();
    committedPrefix = recovered.checkpoint().tail().position();
    committedTerm = recovered.committedTerm();
    hardState = recovered.hardState();
    durableHardState = hardState;
    watermarks = new Watermarks(recovered.checkpoint().tail(), new DurablePoint(tail.position()));
    segments = new SegmentTable(recovered.segmentStarts());
    memberships = new MembershipLog(config.initialMembership(), recovered);
    terms.resetTo(committedPrefix);
    recovered.termStarts().forEach(terms::addEntry);
    cache.resetTo(tail.getIndex() + 1);
    if (hardState.term() < tail.position().term()) {
      // The hard state was lost, but the entries show that the replica took part in this term.
      saveHardState(hardState.withVote(tail.position().term(), true));
    }
  }

  Watermarks getWatermarks() {
    return watermarks;
  }

  SegmentTable getSegments() {
    return segments;
  }

  TermIndex getTerms() {
    return terms;
  }

  MembershipLog getMemberships() {
    return memberships;
  }

  /** Returns the membership that decides quorums. */
  Membership getMembership() {
    return memberships.getCurrent();
  }

  LogStorage getStorage() {
    return storage;
  }

  LogTail getTail() {
    return tail;
  }

  LogPosition getCommittedPrefix() {
    return committedPrefix;
  }

  /** Returns the highest term of an entry that is known to be committed, also after a reboot. */
  long getCommittedTerm() {
    return Math.max(committedTerm, committedPrefix.term());
  }

  HardState getHardState() {
    return hardState;
  }

  HardState getDurableHardState() {
    return durableHardState;
  }

  long getTerm() {
    return hardState.term();
  }

  /** Returns whether the disk knows the current term; until then a restart could accept an older leader. */
  boolean isTermDurable() {
    return durableHardState.term() == hardState.term();
  }

  MemoryShare getMemory() {
    return memory;
  }

  long getUnflushedBytes() {
    return unflushedBytes;
  }

  /** Returns the age of the oldest flush in progress, or 0. */
  long getFlushAgeNanos() {
    return pendingFlushes.isEmpty() ? 0 : host.getNanoTime() - pendingFlushes.getFirst().startNanos;
  }

  /** Returns the age of the oldest disk read in progress, or 0. */
  long getReadAgeNanos() {
    return readStartNanos.isEmpty() ? 0 : host.getNanoTime() - readStartNanos.getFirst();
  }

  /** Returns whether the log includes {@code position}. Committed entries are taken to match, as Raft guarantees. */
  boolean contains(LogPosition position) {
    return position.index() < committedPrefix.index()
        || (position.index() <= tail.getIndex() && terms.getTerm(position.index()) == position.term());
  }

  /**
   * Returns an index up to which this log is known to equal one that has {@code committed}, or 0. Committed entries
   * need not match, because a restore may have discarded the history of either log.
   *
   * @param isCurrent whether this replica is active and has a leader
   */
  long findSharedIndex(LogPosition committed, boolean isCurrent) {
    long index = Math.min(committed.index(), tail.getIndex());
    if (index >= terms.getBaseIndex() && terms.getTerm(index) == committed.term()) {
      return index;
    }
    boolean isSameHistory = committedPrefix.term() == committed.term()
        || isCurrent && !RecoveryTerms.isOfLaterHistory(committed.term(), committedPrefix.term())
            && !RecoveryTerms.isOfLaterHistory(committedPrefix.term(), committed.term());
    return isSameHistory ? Math.min(committed.index(), committedPrefix.index()) : 0;
  }

  void saveHardState(HardState newState) {
    hardState = newState;
    storage.saveHardState(newState);
    requireFlush();
  }

  void appendEntry(Entry entry) {
    checkInvariant(entry.header().follows(tail), "%s does not follow %s", entry.header(), tail);
    tail = entry.header().getTailAfter();
    terms.addEntry(entry.getIndex(), entry.header().term());
    if (entry.header().type().provesCommittedTerm()) {
      committedTerm = entry.header().term();
    }
    memberships.onEntryAppended(entry);
    cache.addEntry(entry, host.getNanoTime());
    storage.appendEntry(entry);
    unflushedBytes += entry.getSize();
    bytesSinceFlushStart += entry.getSize();
    recordMemoryUsage();
    requireFlush();
  }

  /** Forgets that any entry after {@code lastKept} is or will be durable. Precedes the removal of those entries. */
  void limitDurable(LogPosition lastKept) {
    checkInvariant(lastKept.index() >= committedPrefix.index(), "%s is below committed %s", lastKept, committedPrefix);
    watermarks.limitDurable(lastKept);
    for (PendingFlush flush : pendingFlushes) {
      flush.position = flush.position.min(lastKept);
    }
  }

  void truncateAfter(LogTail newTail) {
    checkInvariant(watermarks.getDurable().getIndex() <= newTail.getIndex(), "%s is above the truncation to %s",
        watermarks.getDurable(), newTail);
    tail = newTail;
    terms.truncateAfter(newTail.getIndex());
    memberships.truncateAfter(newTail.getIndex());
    cache.truncateAfter(newTail.getIndex());
    storage.truncateAfter(newTail);
    requireFlush();
  }

  void installCheckpoint(RaftSnapshot checkpoint) {
    tail = checkpoint.tail();
    terms.resetTo(tail.position());
    cache.resetTo(tail.getIndex() + 1);
    segments.resetTo(tail);
    memberships.resetTo(checkpoint);
    advanceCommit(new CommitPoint(tail.position()), tail.position());
    storage.installCheckpoint(checkpoint);
    requireFlush();
  }

  /** Learns a commit point from a log that is known to equal this one up to {@code matched}. */
  void advanceCommit(CommitPoint commit, LogPosition matched) {
    if (advanceCommitInTurn(commit, matched)) {
      host.requestDrain();
    }
  }

  /** Like {@link #advanceCommit}, in a turn that has yet to apply entries. Returns whether more are committed. */
  boolean advanceCommitInTurn(CommitPoint commit, LogPosition matched) {
    watermarks.advanceCommit(commit);
    LogPosition prefix = commit.position().min(matched);
    boolean hasAdvanced = prefix.index() > committedPrefix.index();
    if (hasAdvanced) {
      committedPrefix = prefix;
    }
    return hasAdvanced;
  }

  /** Announces that the running turn will call {@link #startFlush}. */
  void planFlush() {
    flushPlanned = true;
  }

  /** Starts one flush for all writes since the last one, if there are any. */
  void startFlush(Runnable onDurable) {
    flushPlanned = false;
    if (!flushRequired) {
      return;
    }
    pendingFlushes.add(new PendingFlush(hardState, bytesSinceFlushStart, host.getNanoTime(), tail.position()));
    flushRequired = false;
    bytesSinceFlushStart = 0;
    storage.flush(() -> {
      PendingFlush flush = pendingFlushes.removeFirst();
      host.recordFlush(host.getNanoTime() - flush.startNanos);
      unflushedBytes -= flush.sizeBytes;
      recordMemoryUsage();
      durableHardState = flush.hardState;
      watermarks.advanceDurable(new DurablePoint(flush.position));
      onDurable.run();
    });
  }

  boolean isCached(long index) {
    return cache.contains(index);
  }

  /** Returns whether the entry is neither stored nor cached any longer. */
  boolean isDeleted(long index) {
    return index <= segments.getFirstStart().getIndex() && !isCached(index);
  }

  /** Returns false if records above the floor may be missing: the first checkpoint would remove a peer's copies. */
  boolean canOfferCheckpoint() {
    return storage.isStartVerified() || LocalFloor.of(segments).covers(watermarks.getLocalFloor());
  }

  boolean isCached(ReadTarget target) {
    return cache.findIndex(target) >= 0;
  }

  Entry getCachedEntry(long index) {
    return cache.getEntry(index);
  }

  /** Like {@link LogStorage#readEntries}, but calls back at once if the entries are in memory or cannot exist. */
  void readEntries(ReadTarget target, long maxIndex, int maxBytes, Consumer<List<Entry>> onRead) {
    long cachedIndex = cache.findIndex(target);
    long maxStoredIndex = Math.min(maxIndex, Math.min(cache.getFirstIndex(), watermarks.getDurable().getIndex()));
    if (cachedIndex >= 0) {
      onRead.accept(cache.getEntries(target, cachedIndex, maxIndex, maxBytes));
    } else if (maxStoredIndex <= segments.getFirstStart().getIndex()) {
      onRead.accept(List.of());
    } else {
      Long startNanos = host.getNanoTime();
      readStartNanos.add(startNanos);
      storage.readEntries(target, maxStoredIndex, maxBytes, entries -> {
        readStartNanos.remove(startNanos);
        onRead.accept(entries);
      });
    }
  }

  /**
   * Drops old entries from memory, and those up to {@code unneededIndex}. Those that are not yet both durable and
   * committed stay.
   */
  void trimCache(long unneededIndex) {
    long maxIndex = Math.min(watermarks.getDurable().getIndex(), committedPrefix.index());
    while (cache.getFirstIndex() <= Math.min(maxIndex, unneededIndex)) {
      cache.removeFirst();
    }
    long nowNanos = host.getNanoTime();
    long maxBytes = Math.min(config.tailCacheBytes(), memory.getFreeCacheBytes());
    while (cache.getFirstIndex() <= maxIndex
        && (cache.getSizeBytes() > maxBytes || nowNanos - cache.getFirstArrivalNanos() > config.getCacheAgeNanos())) {
      cache.removeFirst();
    }
    recordMemoryUsage();
  }

  void close() {
    closed = true;
    cache.resetTo(tail.getIndex() + 1);
    recordMemoryUsage();
  }

  private void recordMemoryUsage() {
    memory.recordUsage(cache.getSizeBytes(), closed ? 0 : unflushedBytes);
  }

  private void requireFlush() {
    flushRequired = true;
    if (!flushPlanned) {
      host.requestDrain();
    }
  }
}
