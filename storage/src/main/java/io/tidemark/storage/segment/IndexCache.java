package io.tidemark.storage.segment;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The recently used indexes of a node's sealed segments. Bounds their heap use whatever the size of the logs. */
public final class IndexCache {
  private static final int MAX_INDEX_COUNT = 64;

  private final LinkedHashMap<Segment, SparseIndex> indexes = new LinkedHashMap<>(16, 0.75f, true);

  synchronized @Nullable SparseIndex getIndex(Segment segment) {
    return indexes.get(segment);
  }

  synchronized void putIndex(Segment segment, SparseIndex index) {
    indexes.put(segment, index);
    if (indexes.size() > MAX_INDEX_COUNT) {
      indexes.pollFirstEntry();
    }
  }
}
