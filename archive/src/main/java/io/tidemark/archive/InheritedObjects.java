package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.protocol.model.ArchiveRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Finds which objects of a restored disk's archive index the history that continued after the backup has deleted. */
public final class InheritedObjects {
  private final ArchiveTree tree;
  private final long floorOffset;
  private final long sweptOffset;
  private final Map<ArchiveKeys, CompletableFuture<Long>> sweptIndexesByInstance = new HashMap<>();
  private long intactOffset;
  private Predicate<ArchiveRange> selectsNext;

  private InheritedObjects(ArchiveTree tree, long floorOffset, long highestFloorOffset, long sweptOffset) {
    this.sweptOffset = sweptOffset;
    this.tree = tree;
    this.floorOffset = floorOffset;
    ArchiveRange last = tree.roots().getLast().range();
    intactOffset = Math.min(highestFloorOffset, last.endOffset());
    selectsNext = range -> range.endOffset() > highestFloorOffset || range.lastIndex() == last.lastIndex();
  }

  /**
   * Returns the offset from which {@code tree} is complete, if a cut has deleted an object that it needs. Without such
   * a cut, a missing object is damage, which must not cost any record.
   *
   * @param floorOffset the floor of the log that has {@code tree}
   * @param highestFloorOffset the highest floor of any instance that shares objects with it
   * @param sweptOffset the segments below it count as deleted, because a sweep may be deleting them
   */
  public static CompletableFuture<OptionalLong> findIntactOffset(ArchiveTree tree, long floorOffset,
      long highestFloorOffset, long sweptOffset) {
    if (tree.roots().isEmpty()
        || highestFloorOffset <= floorOffset && highestFloorOffset < tree.roots().getLast().range().endOffset()) {
      return CompletableFuture.completedFuture(OptionalLong.empty());
    }
    var objects = new InheritedObjects(tree, floorOffset, highestFloorOffset, sweptOffset);
    if (sweptOffset >= tree.roots().getLast().range().endOffset()) {
      return CompletableFuture.completedFuture(OptionalLong.of(objects.intactOffset));
    }
    return ArchiveException.recoverMissing(Futures.repeatWhile(objects::readPreviousObject).thenApply(_ -> true))
        .thenApply(complete -> complete.isPresent() && objects.intactOffset <= floorOffset
            ? OptionalLong.empty()
            : OptionalLong.of(objects.intactOffset));
  }

  /** Reads past the cache. Completes with false at the start of the first segment that is needed and kept. */
  private CompletableFuture<Boolean> readPreviousObject() {
    return tree.findPath(selectsNext, 1).thenCompose(path -> {
      ArchiveRange range = path.getLast().range();
      selectsNext = earlier -> earlier.lastIndex() >= range.firstIndex() - 1;
      return Futures.runInSequence(path, ref -> requireUnswept(ref.slice().key()))
          .thenCompose(_ -> SliceCache.loadSlice(tree.store(), path.getLast().slice())).thenApply(bytes -> {
            boolean startsSegment = IndexNode.CODEC.decode(bytes).checkpoint().isPresent();
            intactOffset = startsSegment ? range.firstOffset() : intactOffset;
            return !startsSegment || range.firstOffset() > Math.max(floorOffset, sweptOffset);
          });
    });
  }

  /** An object counts as missing once a sweep has announced its deletion. */
  private CompletableFuture<Void> requireUnswept(String key) {
    return sweptIndexesByInstance.computeIfAbsent(ArchiveKeys.parseOwner(key),
        owner -> new SweepMarks(tree.store(), owner).findSweptIndex()).thenAccept(sweptIndex -> {
          if (ArchiveKeys.parseNames(List.of(key.substring(key.lastIndexOf('/') + 1))).getFirst()
              .first() <= sweptIndex) {
            throw new ArchiveException(ArchiveException.Kind.MISSING, tree.store().getUri(), key, "a sweep deletes it");
          }
        });
  }
}
