package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.state.LeaderEpochIndex;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A source without a replica. The test completes its barriers and its uncached reads. */
final class InMemoryRecordSource implements RecordSource {
  private static final int STORED_CHUNK_BYTES = 16 << 10;
  static final long LEADER_EPOCH_ID = 7;

  final List<RecordChunk> chunks = new ArrayList<>();
  final Deque<Consumer<Boolean>> pendingBarriers = new ArrayDeque<>();
  final Deque<Runnable> pendingReads = new ArrayDeque<>();
  final Deque<Consumer<Boolean>> deferredReads = new ArrayDeque<>();
  Floor floor = new Floor(0);
  long firstCachedOffset;
  long stalenessNanos;
  Optional<Long> restoredEndOffset = Optional.empty();
  boolean serving = true;
  int chunksPerRead = 1;
  boolean corrupt;
  boolean defersReads;

  /** Commits a chunk of {@code batchCount} batches with one record each. */
  RecordChunk appendChunk(int batchCount) {
    long firstOffset = getVisibleOffset();
    ByteBuf batches = Unpooled.buffer();
    for (int index = 0; index < batchCount; index++) {
      var builder = new RecordBatchBuilder(Unpooled.buffer());
      builder.addRecord(0, null, new byte[10], List.of());
      ByteBuf batch = builder.finishBatch();
      RecordBatches.setBaseOffset(batch, 0, firstOffset + index);
      batches.writeBytes(batch);
    }
    chunks.add(new RecordChunk(firstOffset, firstOffset + batchCount, LEADER_EPOCH_ID, batches));
    return chunks.getLast();
  }

  @Override
  public Floor getFloor() {
    return floor;
  }

  @Override
  public long getVisibleOffset() {
    return chunks.isEmpty() ? 0 : chunks.getLast().endOffset();
  }

  @Override
  public LogVersion getVersion() {
    return new LogVersion(LEADER_EPOCH_ID, 0, restoredEndOffset);
  }

  @Override
  public boolean isLeader() {
    return false;
  }

  @Override
  public boolean canServeReads() {
    return serving;
  }

  @Override
  public void addReadBarrier(Consumer<Boolean> onDone) {
    pendingBarriers.add(onDone);
  }

  @Override
  public Optional<Failure> checkRead(long offset, String consumerName) {
    return offset < floor.offset()
        ? Optional.of(Failure.of(ErrorCode.BELOW_FLOOR, "offset " + offset + " is below " + floor))
        : Optional.empty();
  }

  @Override
  public long findLeaderEpochId(long endOffset) {
    return LEADER_EPOCH_ID;
  }

  @Override
  public boolean hasDiverged(long endOffset, long leaderEpochId) {
    return leaderEpochId != LeaderEpochIndex.UNKNOWN && leaderEpochId != LEADER_EPOCH_ID;
  }

  @Override
  public boolean isCached(long offset) {
    return offset >= firstCachedOffset;
  }

  @Override
  public boolean prepareRead(long offset, Consumer<Boolean> onDone) {
    if (defersReads) {
      deferredReads.add(onDone);
    }
    return !defersReads;
  }

  @Override
  public void readRecords(long offset, int maxBytes, Consumer<ReadResult> onRead) {
    List<RecordChunk> read =
        chunks.stream().filter(stored -> stored.endOffset() > offset).limit(chunksPerRead).toList();
    var result = new ReadResult(corrupt ? List.of() : read,
        read.stream().mapToLong(_ -> STORED_CHUNK_BYTES).sum());
    if (isCached(offset)) {
      onRead.accept(result);
    } else {
      pendingReads.add(() -> onRead.accept(result));
    }
  }

  @Override
  public long measureStalenessNanos(long nowNanos) {
    return stalenessNanos;
  }

  @Override
  public Failure createUnavailableFailure() {
    return Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "the source is unavailable");
  }
}
