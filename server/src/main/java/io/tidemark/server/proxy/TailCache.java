package io.tidemark.server.proxy;

import io.tidemark.server.read.RecordChunk;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The newest records of one log. Whether they may be read is not its concern. */
final class TailCache {
  private final CacheBudget budget;
  private final NavigableMap<Long, RecordChunk> chunksByEndOffset = new TreeMap<>();

  TailCache(CacheBudget budget) {
    this.budget = budget;
  }

  /** Appends the chunk that follows the previous one, and takes over one reference to it. */
  void addChunk(RecordChunk chunk) {
    chunksByEndOffset.put(chunk.endOffset(), chunk);
    budget.addEntry(this, chunk.batches().readableBytes(), this::evictOldestChunk);
  }

  boolean containsOffset(long offset) {
    Map.Entry<Long, RecordChunk> entry = chunksByEndOffset.higherEntry(offset);
    return entry != null && entry.getValue().firstOffset() <= offset;
  }

  OptionalLong findFirstOffset() {
    return chunksByEndOffset.values().stream().mapToLong(RecordChunk::firstOffset).findFirst();
  }

  /** Returns a view of the chunks that end after {@code offset}. */
  Collection<RecordChunk> getChunksFrom(long offset) {
    return chunksByEndOffset.tailMap(offset, false).values();
  }

  void clear() {
    budget.removeEntries(this);
    while (!chunksByEndOffset.isEmpty()) {
      evictOldestChunk();
    }
  }

  private void evictOldestChunk() {
    chunksByEndOffset.pollFirstEntry().getValue().batches().release();
  }
}
