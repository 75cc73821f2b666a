package io.tidemark.storage.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.core.log.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies of a replica's entries that went to the write-ahead log and await their write-back. They wait for seconds, so
 * they are packed into a few chunks: an object per entry would lengthen the garbage collector's pauses
 * (journal/measurements/60-many-logs-profile.md). Used on the replica's event loop.
 */
final class DeferredEntries {
  private static final int MAX_SHARED_CHUNK_BYTES = 32 << 10;

  private final ByteBufAllocator allocator;
  private List<ByteBuf> chunks = new ArrayList<>();
  private long firstIndex;

  DeferredEntries(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** Returns the index of the oldest entry that is held. */
  long getFirstIndex() {
    return firstIndex;
  }

  /** Returns a new reference to a chunk with room for {@code sizeBytes}: the last one, or a new and empty one. */
  ByteBuf retainChunk(int sizeBytes) {
    if (!isEmpty() && chunks.getLast().writableBytes() >= sizeBytes) {
      return chunks.getLast().retain();
    }
    int grownBytes = isEmpty() ? 0 : 2 * Math.min(chunks.getLast().writerIndex(), MAX_SHARED_CHUNK_BYTES / 2);
    int capacity = Math.max(sizeBytes, grownBytes);
    return allocator.buffer(capacity, capacity);
  }

  /** Copies {@code entries} into the result of {@link #retainChunk}. */
  void addEntries(ByteBuf chunk, List<Entry> entries) {
    if (isEmpty()) {
      firstIndex = entries.getFirst().getIndex();
    }
    if (!chunk.isReadable()) {
      chunks.add(chunk.retain());
    }
    entries.forEach(entry -> chunk.writeBytes(entry.frame(), 0, entry.getSize()));
  }

  /** Removes all chunks, oldest first. The caller takes over one reference to each. */
  List<ByteBuf> takeChunks() {
    List<ByteBuf> taken = chunks;
    chunks = new ArrayList<>();
    return taken;
  }
}
