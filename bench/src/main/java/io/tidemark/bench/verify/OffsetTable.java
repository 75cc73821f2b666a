package io.tidemark.bench.verify;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * One atomic {@code long} per offset, initially 0. It takes 8 bytes per offset: 720 MB for 10 minutes at 150,000
 * records per second. Only the allocation of a chunk takes a lock.
 */
final class OffsetTable {
  /** Offsets from here on are not stored; a server that reports one is wrong. */
  static final long MAX_OFFSET = 1L << 35;

  private static final int CHUNK_SHIFT = 13;
  private static final int CHUNK_LENGTH = 1 << CHUNK_SHIFT;

  private volatile AtomicReferenceArray<AtomicLongArray> chunks = new AtomicReferenceArray<>(16);

  long get(long offset) {
    AtomicLongArray chunk = findChunk(offset);
    return chunk == null ? 0 : chunk.get(getSlot(offset));
  }

  /** Stores {@code value} if the offset holds {@code expected}, and returns whether it did. */
  boolean compareAndSet(long offset, long expected, long value) {
    AtomicLongArray chunk = findChunk(offset);
    return (chunk == null ? createChunk(offset) : chunk).compareAndSet(getSlot(offset), expected, value);
  }

  private @Nullable AtomicLongArray findChunk(long offset) {
    AtomicReferenceArray<AtomicLongArray> current = chunks;
    long index = offset >>> CHUNK_SHIFT;
    return index < current.length() ? current.get((int) index) : null;
  }

  private synchronized AtomicLongArray createChunk(long offset) {
    int index = (int) (offset >>> CHUNK_SHIFT);
    if (index >= chunks.length()) {
      AtomicReferenceArray<AtomicLongArray> larger = new AtomicReferenceArray<>(2 * index);
      for (int copied = 0; copied < chunks.length(); copied++) {
        larger.set(copied, chunks.get(copied));
      }
      chunks = larger;
    }
    if (chunks.get(index) == null) {
      chunks.set(index, new AtomicLongArray(CHUNK_LENGTH));
    }
    return chunks.get(index);
  }

  private static int getSlot(long offset) {
    return (int) (offset & CHUNK_LENGTH - 1);
  }
}
