package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The true history of one log: every entry that a leader has sent, and the chain of them up to the highest commit point
 * that any replica has had. It survives all crashes and deletions, and the replicas are compared with it.
 */
public final class CommittedLog {
  /** A committed record. {@code key} is empty if the record has none. */
  public record StoredRecord(long offset, byte[] key, byte[] value) {}

  private record EntryId(long index, long term) {}

  private final long logId;
  private final Map<EntryId, Entry> sentEntries = new HashMap<>();
  private final NavigableMap<EntryId, Long> leaderTailNanos = new TreeMap<>(
      Comparator.comparingLong(EntryId::term).thenComparingLong(EntryId::index));
  private final List<Entry> entries = new ArrayList<>();
  private final NavigableMap<Long, ByteBuf> batchesByOffset = new TreeMap<>();
  private final NavigableMap<Long, LogTail> segmentStartsByIndex = new TreeMap<>(Map.of(0L, LogTail.START));
  private final NavigableMap<Long, RetentionView> retentionByCommandIndex = new TreeMap<>();
  private final TreeSet<Long> commandIndexes = new TreeSet<>(Set.of(0L));
  private final List<Decision> decisions = new ArrayList<>();
  private final Map<Long, SnapshotInfo> publishedSnapshots = new HashMap<>();
  private final NavigableMap<Long, Membership> membershipsByIndex = new TreeMap<>();
  private long committerMembershipIndex;
  private boolean deleted;
  private long firstOffset;

  CommittedLog(long logId) {
    this.logId = logId;
  }

  /** Returns the records of the whole batches in {@code batches}. */
  public static List<StoredRecord> decodeRecords(ByteBuf batches) {
    List<StoredRecord> records = new ArrayList<>();
    for (RecordCursor cursor = new RecordCursor(batches.nioBuffer()); cursor.advance();) {
      records.add(new StoredRecord(cursor.getOffset(), Objects.requireNonNullElse(cursor.copyKey(), new byte[0]),
          Objects.requireNonNullElse(cursor.copyValue(), new byte[0])));
    }
    return records;
  }

  public long getLogId() {
    return logId;
  }

  /** Returns the offset at which the log was created, or 0 until a replica has run. */
  public long getFirstOffset() {
    return firstOffset;
  }

  public long getCommitIndex() {
    return entries.size();
  }

  public long getCommitOffset() {
    return getPosition(getCommitIndex()).endOffset();
  }

  /** Returns all committed records, including those below the floor. */
  public List<StoredRecord> listRecords() {
    return batchesByOffset.values().stream().flatMap(batch -> decodeRecords(batch).stream()).toList();
  }

  /** Returns the batches that have a record from {@code fromOffset} to {@code toOffset}. */
  public Collection<ByteBuf> listBatches(long fromOffset, long toOffset) {
    return fromOffset >= toOffset ? List.of()
        : batchesByOffset.subMap(Objects.requireNonNullElse(batchesByOffset.floorKey(fromOffset), fromOffset), toOffset)
            .values();
  }

  /** Returns the retention state of the most advanced replica so far. */
  public RetentionView getRetention() {
    return retentionByCommandIndex.isEmpty()
        ? RetentionView.createEmpty(firstOffset)
        : retentionByCommandIndex.lastEntry().getValue();
  }

  public List<Decision> getDecisions() {
    return Collections.unmodifiableList(decisions);
  }

  /** Returns whether a replica of the log has run, so that its membership is known. */
  public boolean hasMembership() {
    return !membershipsByIndex.isEmpty();
  }

  /** Returns the last committed membership. */
  public Membership getMembership() {
    return getMembershipAt(getCommitIndex());
  }

  /** Returns whether the node was a voter or learner in any committed membership. */
  public boolean wasVoterOrLearner(int nodeId) {
    return membershipsByIndex.values().stream()
        .anyMatch(membership -> membership.voters().contains(nodeId) || membership.targetVoters().contains(nodeId));
  }

  public boolean isDeleted() {
    return deleted;
  }

  /** Records an entry on the wire, and returns the first one that was sent with its index and term. */
  Entry addSentEntry(Entry entry) {
    return sentEntries.computeIfAbsent(identify(entry), _ -> entry);
  }

  @Nullable
  Entry findSentEntry(long index, long term) {
    return sentEntries.get(new EntryId(index, term));
  }

  /** Returns the last committed membership at or before {@code index}. */
  Membership getMembershipAt(long index) {
    return Objects.requireNonNull(membershipsByIndex.floorEntry(index)).getValue();
  }

  /** Returns the index of the newest membership in the log of the leader that committed last. */
  long getCommitterMembershipIndex() {
    return committerMembershipIndex;
  }

  void setCommitterMembershipIndex(long index) {
    committerMembershipIndex = index;
  }

  /** The first replica that runs has the membership and the first offset with which the log was created. */
  void addInitialState(Membership membership, long initialOffset) {
    if (membershipsByIndex.putIfAbsent(0L, membership) == null) {
      firstOffset = initialOffset;
      segmentStartsByIndex.put(0L, LogTail.createEmpty(firstOffset));
    }
  }

  void addLeaderTail(LogPosition tail, long nowNanos) {
    leaderTailNanos.putIfAbsent(new EntryId(tail.index(), tail.term()), nowNanos);
  }

  /** Returns when the leader appended the entry. */
  long getAppendNanos(Entry entry) {
    return Objects.requireNonNull(leaderTailNanos.ceilingEntry(identify(entry))).getValue();
  }

  void commitEntry(Entry entry) {
    EntryHeader header = entry.header();
    entries.add(entry);
    if (header.startsSegment()) {
      segmentStartsByIndex.put(header.index() - 1, header.getTailBefore());
    }
    if (header.type() == EntryType.CLIENT_COMMAND || header.type() == EntryType.LEADER_COMMAND
        || header.type() == EntryType.LOST_RANGE) {
      commandIndexes.add(header.index());
    }
    if (header.type() == EntryType.MEMBERSHIP) {
      membershipsByIndex.put(header.index(), Membership.CODEC.decode(entry.slicePayload()));
    }
    int start = EntryHeader.BYTES;
    for (long offset = header.firstOffset(); offset < header.getEndOffset();) {
      ByteBuf batch = entry.frame().slice(start, RecordBatches.getSize(entry.frame(), start));
      batchesByOffset.put(offset, batch);
      offset = RecordBatches.isGap(batch, 0) ? header.getEndOffset() : offset + RecordBatches.getRecordCount(batch, 0);
      start += batch.readableBytes();
    }
  }

  Entry getEntry(long index) {
    return entries.get((int) index - 1);
  }

  LogPosition getPosition(long index) {
    return index == 0 ? LogTail.createEmpty(firstOffset).position() : getEntry(index).header().getPosition();
  }

  boolean contains(LogPosition position) {
    return position.index() <= getCommitIndex() && getPosition(position.index()).equals(position);
  }

  /** Returns the committed batch whose first record has the offset. */
  @Nullable
  public ByteBuf findBatch(long baseOffset) {
    return batchesByOffset.get(baseOffset);
  }

  Collection<ByteBuf> getBatches(Entry entry) {
    return batchesByOffset.subMap(entry.header().firstOffset(), entry.header().getEndOffset()).values();
  }

  /** Returns the log before the segment that holds the entry at {@code index}. */
  LogTail getSegmentStart(long index) {
    return Objects.requireNonNull(segmentStartsByIndex.lowerEntry(index)).getValue();
  }

  Collection<LogTail> getSegmentStarts() {
    return segmentStartsByIndex.values();
  }

  /** Returns the index of the last command entry at or before {@code index}, or 0. */
  long findCommandIndex(long index) {
    return Objects.requireNonNull(commandIndexes.floor(index));
  }

  NavigableMap<Long, RetentionView> getRetentionByCommandIndex() {
    return retentionByCommandIndex;
  }

  void addDecisions(List<Decision> addedDecisions) {
    decisions.addAll(addedDecisions);
    deleted |= addedDecisions.stream().anyMatch(decision -> decision.type() == Decision.Type.LOG_DELETION);
  }

  void addPublishedSnapshots(RetentionView view) {
    view.snapshots().forEach(snapshot -> publishedSnapshots.put(snapshot.snapshotId(), snapshot));
  }

  boolean wasPublished(SnapshotInfo snapshot) {
    return snapshot.equals(publishedSnapshots.get(snapshot.snapshotId()));
  }

  private static EntryId identify(Entry entry) {
    return new EntryId(entry.getIndex(), entry.header().term());
  }
}
