package io.tidemark.server.replica;

import io.netty.buffer.Unpooled;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.state.DataEntries;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.server.read.BlockSource;
import io.tidemark.server.read.RecordChunk;
import io.tidemark.server.read.RecordSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The applied records of a replica. */
abstract class ReplicaRecordSource implements RecordSource, BlockSource {
  private final Replica replica;
  private final RaftReplica raft;
  private long lastVisibleIndex;
  private boolean wasBehindCommit;
  /** When the visible point last advanced, or had nothing committed to advance to. */
  private long lastProgressNanos;

  ReplicaRecordSource(Replica replica) {
    this.replica = replica;
    raft = replica.getRaft();
  }

  /** Returns a retained view of the records of an applied entry. */
  RecordChunk retainChunk(Entry entry) {
    long firstOffset = entry.header().firstOffset();
    long endOffset = entry.header().getEndOffset();
    long position = entry.header().bytePosition();
    return new RecordChunk(firstOffset, endOffset, findLeaderEpochId(endOffset),
        hasRecords(entry) ? DataEntries.retainBatches(entry, firstOffset) : Unpooled.EMPTY_BUFFER,
        new RecordChunk.Span(position, position + entry.getSize(), findLeaderEpochId(firstOffset)));
  }

  static boolean hasRecords(Entry entry) {
    return entry.header().type().hasBatches();
  }

  @Override
  public Optional<BlockSource> findBlockSource() {
    return Optional.of(this);
  }

  @Override
  public long getVisiblePosition() {
    return raft.getWatermarks().getVisible().tail().bytePosition();
  }

  @Override
  public boolean isStored(long position) {
    return position >= raft.getSegments().getFirstStart().bytePosition();
  }

  @Override
  public boolean isPositionCached(long position) {
    return raft.isCached(new ReadTarget(ReadTarget.Key.POSITION, position));
  }

  @Override
  public void readStoredEntries(long position, int maxBytes, Consumer<ReadResult> onRead) {
    raft.readVisibleEntries(new ReadTarget(ReadTarget.Key.POSITION, position), maxBytes,
        entries -> deliverEntries(entries, _ -> true, onRead));
  }

  @Override
  public Floor getFloor() {
    return raft.getWatermarks().getFloor();
  }

  @Override
  public long getVisibleOffset() {
    return raft.getWatermarks().getVisible().getOffset();
  }

  @Override
  public LogVersion getVersion() {
    return replica.getVersion();
  }

  @Override
  public boolean isLeader() {
    return raft.getLeader() != null;
  }

  @Override
  public boolean canServeReads() {
    return raft.canServeReads();
  }

  @Override
  public void addReadBarrier(Consumer<Boolean> onDone) {
    raft.addReadBarrier(onDone);
  }

  @Override
  public Optional<Failure> checkRead(long offset, String consumerName) {
    return replica.getRetention().checkPosition(offset, consumerName);
  }

  @Override
  public long findLeaderEpochId(long endOffset) {
    return replica.getHistory().findLeaderEpochId(endOffset);
  }

  @Override
  public boolean hasDiverged(long endOffset, long leaderEpochId) {
    return replica.getHistory().hasDiverged(endOffset, leaderEpochId);
  }

  @Override
  public boolean isCached(long offset) {
    return raft.isCached(new ReadTarget(ReadTarget.Key.OFFSET, offset));
  }

  @Override
  public void readRecords(long offset, int maxBytes, Consumer<ReadResult> onRead) {
    raft.readVisibleEntries(new ReadTarget(ReadTarget.Key.OFFSET, offset), maxBytes,
        entries -> deliverEntries(entries, ReplicaRecordSource::hasRecords, onRead));
  }

  final void deliverEntries(List<Entry> entries, Predicate<Entry> selects, Consumer<ReadResult> onRead) {
    List<RecordChunk> chunks =
        entries.stream().filter(selects).map(this::retainChunk).toList();
    try {
      onRead.accept(new ReadResult(chunks, entries.stream().mapToLong(Entry::getSize).sum()));
    } finally {
      RecordChunk.releaseAll(chunks);
    }
  }

  @Override
  public long measureStalenessNanos(long nowNanos) {
    long visibleIndex = raft.getWatermarks().getVisible().getIndex();
    // An idle log is not checked, so a wait is measured from the first check that sees it.
    if (visibleIndex != lastVisibleIndex || !wasBehindCommit) {
      lastVisibleIndex = visibleIndex;
      lastProgressNanos = nowNanos;
    }
    wasBehindCommit = visibleIndex != raft.getWatermarks().getCommit().getIndex();
    return Math.max(raft.getLeaderSilenceNanos(), nowNanos - lastProgressNanos);
  }

  @Override
  public Failure createUnavailableFailure() {
    return replica.createUnavailableFailure();
  }
}
