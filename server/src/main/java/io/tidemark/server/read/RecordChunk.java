package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive whole record batches, the first of which holds {@code firstOffset}. {@code batches} is reference-counted
 * and shared between threads, so nobody moves its indexes.
 *
 * @param leaderEpochId that of the record before {@code endOffset}
 * @param span present in the results of a source that serves blocks
 */
public record RecordChunk(long firstOffset, long endOffset, long leaderEpochId, ByteBuf batches,
    @Nullable Span span) {
  /**
   * The positions of the one entry whose records a chunk has.
   *
   * @param previousLeaderEpochId that of the record before {@code firstOffset}
   */
  public record Span(long fromPosition, long endPosition, long previousLeaderEpochId) {}

  /** What a read's start measures. */
  enum Key {
    OFFSET, POSITION;

    long getStart(RecordChunk chunk) {
      return this == OFFSET ? chunk.firstOffset() : chunk.getSpan().fromPosition();
    }

    long getEnd(RecordChunk chunk) {
      return this == OFFSET ? chunk.endOffset() : chunk.getSpan().endPosition();
    }
  }

  /** Creates a chunk without positions. */
  public RecordChunk(long firstOffset, long endOffset, long leaderEpochId, ByteBuf batches) {
    this(firstOffset, endOffset, leaderEpochId, batches, null);
  }

  /** Releases one reference to each chunk. */
  public static void releaseAll(List<RecordChunk> chunks) {
    chunks.forEach(chunk -> chunk.batches().release());
  }

  /** Retains and returns the leading {@code chunks} that fit in {@code maxBytes}, but at least one. */
  public static List<RecordChunk> retainPrefix(Iterable<RecordChunk> chunks, int maxBytes) {
    List<RecordChunk> prefix = new ArrayList<>();
    long sizeBytes = 0;
    for (RecordChunk chunk : chunks) {
      sizeBytes += chunk.batches().readableBytes();
      if (sizeBytes > maxBytes && !prefix.isEmpty()) {
        break;
      }
      chunk.batches().retain();
      prefix.add(chunk);
    }
    return prefix;
  }

  Span getSpan() {
    return Objects.requireNonNull(span);
  }

  /** Returns the base offset of the batch that holds {@code offset}, or {@code endOffset} if none does. */
  long findBatchOffset(long offset) {
    return offset >= endOffset ? endOffset : RecordBatches.getBaseOffset(batches, findBatchIndex(offset));
  }

  /** Like {@link #sliceFrom}, but retains the view. */
  RecordChunk retainFrom(long fromOffset) {
    batches.retain();
    return sliceFrom(fromOffset);
  }

  /** Returns a view without the batches before {@code fromOffset}, which is below {@code endOffset}. */
  RecordChunk sliceFrom(long fromOffset) {
    int index = findBatchIndex(fromOffset);
    return new RecordChunk(Math.max(fromOffset, firstOffset), endOffset, leaderEpochId,
        batches.slice(index, batches.writerIndex() - index));
  }

  private int findBatchIndex(long offset) {
    int index = batches.readerIndex();
    while (RecordBatches.getEndOffset(batches, index) <= offset) {
      index += RecordBatches.getSize(batches, index);
    }
    return index;
  }
}
