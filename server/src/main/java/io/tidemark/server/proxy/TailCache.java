package io.tidemark.server.proxy;

import io.tidemark.server.read.RecordChunk;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The newest records of one log. Whether they may be read is not its concern. */
final class TailCache {
  /** The heap objects of a cached chunk, so that tiny chunks are bounded in number. */
  private static final int CHUNK_OVERHEAD_BYTES = 2 << 10;

  /** The memory of all caches of a proxy. The oldest chunk of any log is evicted first. */
  static final class Budget {
    private final long capacityBytes;
    /** The cache of each chunk, in the order of arrival. */
    private final Deque<TailCache> owners = new ArrayDeque<>();
    private long usedBytes;

    Budget(long capacityBytes) {
      this.capacityBytes = capacityBytes;
    }
  }

  private final Budget budget;
  private final NavigableMap<Long, RecordChunk> chunksByEndOffset = new TreeMap<>();

  TailCache(Budget budget) {
    this.budget = budget;
  }

  /** Appends the chunk that follows the previous one, and takes over one reference to it. */
  void addChunk(RecordChunk chunk) {
    chunksByEndOffset.put(chunk.endOffset(), chunk);
    budget.owners.add(this);
    budget.usedBytes += computeRetainedBytes(chunk);
    while (budget.usedBytes > budget.capacityBytes) {
      budget.owners.remove().evictOldestChunk();
    }
  }

  boolean containsOffset(long offset) {
    Map.Entry<Long, RecordChunk> entry = chunksByEndOffset.higherEntry(offset);
    return entry != null && entry.getValue().firstOffset() <= offset;
  }

  /** Returns a view of the chunks that end after {@code offset}. */
  Collection<RecordChunk> getChunksFrom(long offset) {
    return chunksByEndOffset.tailMap(offset, false).values();
  }

  void clear() {
    budget.owners.removeIf(this::equals);
    while (!chunksByEndOffset.isEmpty()) {
      evictOldestChunk();
    }
  }

  private void evictOldestChunk() {
    RecordChunk chunk = chunksByEndOffset.pollFirstEntry().getValue();
    budget.usedBytes -= computeRetainedBytes(chunk);
    chunk.batches().release();
  }

  private static int computeRetainedBytes(RecordChunk chunk) {
    return chunk.batches().readableBytes() + CHUNK_OVERHEAD_BYTES;
  }
}
