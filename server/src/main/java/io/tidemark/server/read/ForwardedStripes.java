package io.tidemark.server.read;

import java.util.ArrayList;
import java.util.List;

/**
 * The stripes that have arrived beyond the published offset, in their order of arrival. A subscription that has caught
 * up with that offset needs them before it can take further stripes on arrival.
 */
final class ForwardedStripes {
  private final List<RecordChunk> chunks = new ArrayList<>();

  /** Takes over one reference to {@code chunk}. */
  void addChunk(RecordChunk chunk) {
    chunks.add(chunk);
  }

  List<RecordChunk> getChunks() {
    return chunks;
  }

  void releaseBelow(long offset) {
    if (!chunks.isEmpty()) {
      chunks.stream().filter(chunk -> chunk.endOffset() <= offset).forEach(chunk -> chunk.batches().release());
      chunks.removeIf(chunk -> chunk.endOffset() <= offset);
    }
  }
}
