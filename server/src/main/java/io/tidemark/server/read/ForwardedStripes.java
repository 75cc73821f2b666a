package io.tidemark.server.read;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/**
 * The stripes that a source has forwarded recently, in their order of arrival. They may reach beyond the published
 * offset, and further back than the source's cache. A peer that is behind continues from them.
 */
final class ForwardedStripes {
  private final Deque<RecordChunk> chunks = new ArrayDeque<>();

  /** Takes over one reference to {@code chunk}. */
  void addChunk(RecordChunk chunk) {
    chunks.add(chunk);
  }

  Collection<RecordChunk> getChunks() {
    return chunks;
  }

  /** Releases the oldest chunks, up to the first that ends above {@code offset}. */
  void releaseBelow(long offset) {
    while (!chunks.isEmpty() && chunks.getFirst().endOffset() <= offset) {
      chunks.remove().batches().release();
    }
  }
}
