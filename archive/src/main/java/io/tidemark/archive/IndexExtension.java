package io.tidemark.archive;

import io.tidemark.archive.store.ObjectStore;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The roots of an index after objects are appended. As in a counter, {@link #FAN_OUT} roots of one level become one of
 * the next, so a node is written once and never changed.
 *
 * @param keptRootCount how many of the first {@code roots} are unchanged
 * @param nodesByKey the new index objects, which must be stored before anything refers to {@code roots}
 */
public record IndexExtension(List<ArchiveRef> roots, int keptRootCount, Map<String, byte[]> nodesByKey) {
  /** With 250 million objects, there are 7 levels and at most 105 roots. */
  static final int FAN_OUT = 16;

  /** Appends {@code objects}, which must follow {@code previousRoots} without a gap. */
  public static IndexExtension appendObjects(List<ArchiveRef> previousRoots, List<ArchiveRef> objects, ArchiveKeys keys,
      long term, long attemptId) {
    List<ArchiveRef> roots = new ArrayList<>(previousRoots);
    Map<String, byte[]> nodesByKey = new TreeMap<>();
    int keptRootCount = roots.size();
    for (ArchiveRef object : objects) {
      roots.add(object);
      while (roots.size() >= FAN_OUT && roots.get(roots.size() - FAN_OUT).level() == roots.getLast().level()) {
        List<ArchiveRef> children = roots.subList(roots.size() - FAN_OUT, roots.size());
        ArchiveRange range = children.stream().map(ArchiveRef::range).reduce(ArchiveRange::concat).orElseThrow();
        int level = roots.getLast().level() + 1;
        String key = keys.formatEntryKey(range.lastIndex(), term, level, attemptId);
        byte[] node = IndexNode.CODEC.encode(new IndexNode(children, 0, Optional.empty()));
        nodesByKey.put(key, node);
        children.clear();
        keptRootCount = Math.min(keptRootCount, roots.size());
        roots.add(new ArchiveRef(level, SliceCache.describeSlice(key, 0, node), range));
      }
    }
    return new IndexExtension(List.copyOf(roots), keptRootCount, nodesByKey);
  }

  public List<ArchiveRef> listAddedRoots() {
    return roots.subList(keptRootCount, roots.size());
  }

  public CompletableFuture<Void> putNodes(ObjectStore store) {
    return Futures.runInParallel(List.copyOf(nodesByKey.entrySet()),
        node -> store.putObject(node.getKey(), List.of(node.getValue())));
  }
}
