package io.tidemark.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads the entries under an index's {@code roots}. Thread-safe; futures complete on any thread. */
public record ArchiveTree(ObjectStore store, SliceCache cache, List<ArchiveRef> roots) {
  /** How many blocks a sequential reader loads in parallel. */
  private static final int PREFETCH_BLOCK_COUNT = 16;
  /** How many blocks a search for a byte position passes. */
  private static final int MAX_SKIPPED_BLOCK_COUNT = 128;

  /**
   * Follows the first subtree of each level that {@code selects} accepts, down to {@code minLevel}. The path is shorter
   * if a level has none.
   */
  public CompletableFuture<List<ArchiveRef>> findPath(Predicate<ArchiveRange> selects, int minLevel) {
    return extendPath(new ArrayList<>(), roots, selects, minLevel);
  }

  /** Returns the first block that {@code selects} accepts, which must also accept every range that contains it. */
  public CompletableFuture<Optional<ArchiveRef>> findBlock(Predicate<ArchiveRange> selects) {
    return findPath(selects, 0).thenCompose(path -> {
      if (path.isEmpty() || path.getLast().level() == 0) {
        return CompletableFuture.completedFuture(path.reversed().stream().findFirst());
      }
      // A subtree can match without any of its blocks, as when a restore has ended the log within it.
      long lastIndex = path.getLast().range().lastIndex();
      return findBlock(selects.and(range -> range.lastIndex() > lastIndex));
    });
  }

  /**
   * Returns the first result of {@code searchEntry} in the blocks that {@code selects} accepts. The times of a block
   * that a restore has shortened are only upper bounds, so an accepted block may have no result.
   */
  public <T> CompletableFuture<Optional<T>> searchBlocks(Predicate<ArchiveRange> selects,
      Function<Entry, Optional<T>> searchEntry) {
    return findBlock(selects).thenCompose(block -> block.isEmpty()
        ? CompletableFuture.completedFuture(Optional.<T>empty())
        : readBlock(block.get()).thenCompose(entries -> {
          Optional<T> found = entries.stream().flatMap(entry -> searchEntry.apply(entry).stream()).findFirst();
          long lastIndex = block.get().range().lastIndex();
          return found.isPresent()
              ? CompletableFuture.completedFuture(found)
              : searchBlocks(range -> range.lastIndex() > lastIndex && selects.test(range), searchEntry);
        }));
  }

  /** Returns the last checkpoint before the archived {@code offset}. */
  public CompletableFuture<RaftSnapshot> readCheckpointBefore(long offset) {
    return readCheckpoint(range -> range.endOffset() > offset);
  }

  /** Returns the checkpoint from which the first object that {@code selects} accepts is replayed. */
  CompletableFuture<RaftSnapshot> readCheckpoint(Predicate<ArchiveRange> selects) {
    return findCheckpointNode(selects).thenCompose(node -> SliceCache.loadSlice(store, node.checkpoint().orElseThrow()))
        .thenApply(RaftSnapshot.CODEC::decode);
  }

  /** Returns the node that has {@link #readCheckpoint}. A segment lacks its own if a full disk had removed that. */
  CompletableFuture<IndexNode> findCheckpointNode(Predicate<ArchiveRange> selects) {
    return readObjectNode(selects).thenCompose(node -> {
      if (node.checkpoint().isPresent()) {
        return CompletableFuture.completedFuture(node);
      }
      long firstIndex = node.children().getFirst().range().firstIndex();
      if (firstIndex <= roots.getFirst().range().firstIndex()) {
        throw new ArchiveException(ArchiveException.Kind.DAMAGED, store.getUri(), roots.getFirst().slice().key(),
            "the first object has no state checkpoint");
      }
      long index = Math.min(node.checkpointIndex() + 1, firstIndex - 1);
      return findCheckpointNode(range -> range.lastIndex() >= index);
    });
  }

  /**
   * Fails if the store is another one, or an older copy: it must hold the last root, or without roots its marker. A
   * damaged root shows the right store. A missing one proves nothing, even beside a manifest that names it.
   */
  public CompletableFuture<?> checkStore() {
    if (!roots.isEmpty()) {
      return SliceCache.loadSlice(store, roots.getLast().slice()).<Void>thenApply(_ -> null)
          .exceptionallyCompose(error -> ArchiveException.hasKind(error, ArchiveException.Kind.DAMAGED)
              ? CompletableFuture.completedFuture(null)
              : CompletableFuture.failedFuture(error));
    }
    return store instanceof IdentifiedStore identified
        ? identified.checkMarker()
        : CompletableFuture.completedFuture(null);
  }

  /** Returns the node of the first object that {@code selects} accepts, which must exist. */
  public CompletableFuture<IndexNode> readObjectNode(Predicate<ArchiveRange> selects) {
    return findPath(selects, 1).thenCompose(path -> readNode(path.getLast()));
  }

  /** Returns the instances that stored the objects, the latest first. It omits those under an unreadable node. */
  CompletableFuture<List<ArchiveKeys>> listOwners() {
    Set<ArchiveKeys> owners = new LinkedHashSet<>();
    return collectOwners(roots, owners).thenApply(_ -> List.copyOf(owners));
  }

  /** Returns the entries of a block. They are on the heap, and need no release. */
  public CompletableFuture<List<Entry>> readBlock(ArchiveRef block) {
    return cache.readSlice(store, block.slice()).thenApply(bytes -> {
      // The block's checksum covers the payloads, so only the headers are verified again.
      ByteBuf frames = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(bytes));
      List<Entry> entries = new ArrayList<>();
      while (entries.size() <= block.range().lastIndex() - block.range().firstIndex()) {
        EntryHeader header = EntryHeader.read(frames, frames.readerIndex());
        entries.add(new Entry(header, frames.readSlice(header.getFrameBytes())));
      }
      return entries;
    });
  }

  /** Returns the entries from the one with {@code offset} to the end of its block; none if it is not archived. */
  public CompletableFuture<List<Entry>> readFromOffset(long offset) {
    return readAhead(range -> range.firstOffset() <= offset && offset < range.endOffset())
        .thenApply(entries -> entries.stream().dropWhile(entry -> entry.header().getEndOffset() <= offset).toList());
  }

  /**
   * Returns a block's entries from the one that covers the byte {@code position}. The index has no positions, so they
   * are counted from the block with {@code minOffset}. The result is that block if it is later, and empty if it is too
   * much earlier.
   */
  public CompletableFuture<List<Entry>> readFromPosition(long position, long minOffset) {
    return readAhead(range -> range.firstOffset() <= minOffset && minOffset < range.endOffset())
        .thenCompose(entries -> skipEntries(entries, position, MAX_SKIPPED_BLOCK_COUNT));
  }

  private CompletableFuture<List<Entry>> skipEntries(List<Entry> entries, long position, int maxBlockCount) {
    if (entries.isEmpty() || entries.getLast().header().getTailAfter().bytePosition() > position) {
      return CompletableFuture.completedFuture(
          entries.stream().dropWhile(entry -> entry.header().getTailAfter().bytePosition() <= position).toList());
    }
    LogTail tail = entries.getLast().header().getTailAfter();
    return skipBlocks(tail.getIndex(), tail.bytePosition(), position, maxBlockCount);
  }

  /** A block that a restore has shortened counts as too large, so the search may read an earlier one and go on. */
  private CompletableFuture<List<Entry>> skipBlocks(long lastIndex, long endPosition, long position,
      int maxBlockCount) {
    return findBlock(range -> range.lastIndex() > lastIndex).thenCompose(next -> {
      if (next.isEmpty() || maxBlockCount == 0) {
        return CompletableFuture.completedFuture(List.of());
      }
      long nextEndPosition = endPosition + next.get().slice().sizeBytes();
      return nextEndPosition > position
          ? readFromIndex(lastIndex + 1).thenCompose(entries -> skipEntries(entries, position, maxBlockCount - 1))
          : skipBlocks(next.get().range().lastIndex(), nextEndPosition, position, maxBlockCount - 1);
    });
  }

  /** Like {@link #readFromOffset}, by index. */
  CompletableFuture<List<Entry>> readFromIndex(long index) {
    return readAhead(range -> range.firstIndex() <= index && index <= range.lastIndex())
        .thenApply(entries -> entries.stream().dropWhile(entry -> entry.getIndex() < index).toList());
  }

  private CompletableFuture<List<Entry>> readAhead(Predicate<ArchiveRange> selects) {
    return findBlock(selects).thenCompose(block -> {
      if (block.isEmpty()) {
        return CompletableFuture.completedFuture(List.of());
      }
      CompletableFuture<List<Entry>> entries = readBlock(block.get());
      prefetchAfter(block.get(), PREFETCH_BLOCK_COUNT);
      return entries;
    });
  }

  /** A failure is left to the read that needs the block. */
  private void prefetchAfter(ArchiveRef block, int blockCount) {
    if (blockCount > 0) {
      findBlock(range -> range.lastIndex() > block.range().lastIndex()).thenAccept(next -> next.ifPresent(found -> {
        cache.prefetchSlice(store, found.slice());
        prefetchAfter(found, blockCount - 1);
      }));
    }
  }

  private CompletableFuture<List<ArchiveRef>> extendPath(List<ArchiveRef> path, List<ArchiveRef> candidates,
      Predicate<ArchiveRange> selects, int minLevel) {
    Optional<ArchiveRef> selected = candidates.stream()
        .map(child -> path.isEmpty() ? child : child.limitTo(path.getLast().range()))
        .filter(child -> child.range().firstIndex() <= child.range().lastIndex() && selects.test(child.range()))
        .findFirst();
    selected.ifPresent(path::add);
    return selected.isEmpty() || selected.get().level() <= minLevel
        ? CompletableFuture.completedFuture(path)
        : readNode(selected.get()).thenCompose(node -> extendPath(path, node.children(), selects, minLevel));
  }

  private CompletableFuture<Void> collectOwners(List<ArchiveRef> refs, Set<ArchiveKeys> owners) {
    return Futures.runInSequence(refs.reversed(), ref -> {
      owners.add(ArchiveKeys.parseOwner(ref.slice().key()));
      return ref.level() == 1
          ? CompletableFuture.completedFuture(null)
          : ArchiveException.recoverDamage(readNode(ref))
              .thenCompose(node -> collectOwners(node.map(IndexNode::children).orElse(List.of()), owners));
    });
  }

  private CompletableFuture<IndexNode> readNode(ArchiveRef ref) {
    return cache.readSlice(store, ref.slice()).thenApply(IndexNode.CODEC::decode);
  }
}
