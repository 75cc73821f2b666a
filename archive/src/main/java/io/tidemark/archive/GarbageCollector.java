package io.tidemark.archive;

import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.ArchiveState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Deletes the objects of one instance that committed entries have made unreachable, and that no restored log refers to.
 * The outcome of an upload or a proposal never causes a deletion. It runs one sweep at a time.
 */
public final class GarbageCollector {
  private static final int PAGE_SIZE = 256;
  private static final int MAX_PARALLEL_DELETIONS = 8;

  /**
   * What a leader knows to be committed.
   *
   * @param manifestName a manifest that covers {@code archive}
   * @param isOwnTerm tells whether a term is of this log's history; a discarded history or a copy of the cluster may
   *        have written objects here too
   */
  public record Input(ArchiveTree tree, ArchiveState archive, String manifestName, LongPredicate isOwnTerm,
      LogDescriptor descriptor, long timeMillis) {}

  private final ObjectStore store;
  private final ArchiveKeys keys;
  private final Pins pins;
  private final AsyncSemaphore deletions = new AsyncSemaphore(MAX_PARALLEL_DELETIONS);
  private volatile long sweptIndex;

  /** Objects of failed attempts are searched after {@code sweptIndex}. */
  public GarbageCollector(ObjectStore store, ArchiveKeys keys, long sweptIndex) {
    this.store = store;
    this.keys = keys;
    this.sweptIndex = sweptIndex;
    pins = new Pins(store, keys);
  }

  /** A restore that begins after the pins are listed reads a manifest that is at least as new as {@code input}. */
  public CompletableFuture<Void> sweepObjects(Input input) {
    return pins.listPins(input.timeMillis()).thenCompose(names -> pins.findPinnedIndex(names, input.descriptor())
        .thenCompose(pinnedIndex -> deleteOrphans(input, pinnedIndex)
            .thenCompose(_ -> deleteExpired(input, keys, pinnedIndex)))
        .thenCompose(_ -> names.isEmpty()
            ? Pins.findOwnKey(store, keys, input.archive().pinKey(), input.descriptor())
                .thenCompose(pointKey -> sweepSources(input, pointKey))
            : CompletableFuture.completedFuture(null)))
        .thenCompose(_ -> deleteNames(keys.getManifestDirectory(), 0,
            name -> name.text().compareTo(input.manifestName()) < 0,
            name -> CompletableFuture.completedFuture(input.isOwnTerm().test(name.first()))));
  }

  /** A commit adds only entries after the archived point, so no later one can refer to an object that ends before. */
  private CompletableFuture<Void> deleteOrphans(Input input, long pinnedIndex) {
    long archivedIndex = input.archive().archived().index();
    return findExpiredIndex(input).thenCompose(expiredIndex -> deleteNames(keys.getEntryDirectory(),
        Math.max(Math.max(sweptIndex, pinnedIndex), expiredIndex) + 1, name -> name.first() <= archivedIndex,
        name -> input.tree().findPath(range -> range.lastIndex() >= name.first(), 1)
            .thenApply(path -> input.isOwnTerm().test(name.second())
                && path.stream().noneMatch(ref -> ref.slice().key().endsWith(name.text())))))
        .thenRun(() -> sweptIndex = archivedIndex);
  }

  /** Follows the chain of restores for as long as each source is retired and has no other successor. */
  private CompletableFuture<Void> sweepSources(Input input, Optional<String> pointKey) {
    if (pointKey.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    ArchiveKeys source = RestorePoint.parseSource(pointKey.get()).orElseThrow();
    return Retirement.findExclusive(store, source, pointKey.get(), input.timeMillis())
        .thenCompose(retirement -> retirement.isEmpty()
            ? CompletableFuture.completedFuture(null)
            : sweepRetired(input, source, pointKey.get()).thenCompose(isExclusive -> isExclusive
                ? sweepSources(input, retirement.get().pointKey())
                : CompletableFuture.completedFuture(null)));
  }

  /** Completes with false if a backup of {@code source} has pinned it meanwhile. */
  private CompletableFuture<Boolean> sweepRetired(Input input, ArchiveKeys source, String pointKey) {
    var marks = new SweepMarks(store, source);
    return findExpiredIndex(input).thenCompose(expiredIndex -> marks.announceSweep(expiredIndex)
        .thenCompose(isAnnounced -> isAnnounced
            ? Retirement.findExclusive(store, source, pointKey, input.timeMillis())
                .thenCompose(retirement -> retirement.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : marks.deleteMarksBelow(expiredIndex).thenApply(_ -> true))
            : CompletableFuture.completedFuture(true)))
        .thenCompose(isExclusive -> isExclusive
            ? deleteExpired(input, source, 0).thenApply(_ -> true)
            : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Void> deleteExpired(Input input, ArchiveKeys instance, long pinnedIndex) {
    return findExpiredIndex(input)
        .thenCompose(expiredIndex -> deleteNames(instance.getEntryDirectory(), pinnedIndex + 1,
            name -> name.first() <= expiredIndex, _ -> CompletableFuture.completedFuture(true)))
        .thenCompose(_ -> deleteNames(instance.getSnapshotDirectory(), 0,
            name -> name.first() < input.archive().expiredOffset(),
            name -> CompletableFuture.completedFuture(name.second() > pinnedIndex)));
  }

  /** A restore replays from a checkpoint, so only whole segments expire. */
  private static CompletableFuture<Long> findExpiredIndex(Input input) {
    ArchiveState archive = input.archive();
    long expiredOffset = Math.max(archive.expiredOffset(), archive.missingEndOffset());
    return input.tree().findCheckpointNode(
        range -> range.endOffset() > expiredOffset || range.lastIndex() == archive.archived().index())
        .thenApply(IndexNode::checkpointIndex);
  }

  /** Deletes the garbage among the names from the number {@code first} on, up to the first that is out of range. */
  private CompletableFuture<Void> deleteNames(String directory, long first, Predicate<ArchiveKeys.Name> isInRange,
      Function<ArchiveKeys.Name, CompletableFuture<Boolean>> isGarbage) {
    AtomicReference<String> afterName = new AtomicReference<>(ArchiveKeys.formatName(first, 0));
    return Futures.repeatWhile(() -> store.listNames(directory, afterName.get(), PAGE_SIZE).thenCompose(page -> {
      List<ArchiveKeys.Name> names = ArchiveKeys.parseNames(page);
      List<ArchiveKeys.Name> selected = names.stream().takeWhile(isInRange).toList();
      page.forEach(afterName::set);
      return Futures.runInParallel(selected, name -> deletions.runTask(1, () -> isGarbage.apply(name).thenCompose(
          garbage -> garbage ? store.deleteObject(directory + name.text()) : CompletableFuture.completedFuture(null))))
          .thenApply(_ -> page.size() == PAGE_SIZE && selected.size() == names.size());
    }));
  }
}
