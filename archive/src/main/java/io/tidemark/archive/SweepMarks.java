package io.tidemark.archive;

import io.tidemark.archive.store.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The objects under {@link ArchiveKeys#getSweepDirectory}, by which a successor announces up to which index it deletes
 * the entries of a retired instance. The successor stores its mark and then lists the pins; a backup of the instance
 * stores its pin and then lists the marks. So at least one of them finds the other.
 */
record SweepMarks(ObjectStore store, ArchiveKeys keys) {
  /** Returns the highest announced index, or 0. */
  CompletableFuture<Long> findSweptIndex() {
    return listMarks().thenApply(marks -> marks.isEmpty() ? 0 : marks.getLast().first());
  }

  /** Announces {@code index}, unless the instance has no entry object up to it. Completes with whether it did. */
  CompletableFuture<Boolean> announceSweep(long index) {
    return store.listNames(keys.getEntryDirectory(), ArchiveKeys.formatName(0, 0), 1)
        .thenCompose(names -> ArchiveKeys.parseNames(names).stream().anyMatch(name -> name.first() <= index)
            ? store.putObject(keys.getSweepDirectory() + ArchiveKeys.formatName(index, 0), List.of(new byte[1]))
                .thenApply(_ -> true)
            : CompletableFuture.completedFuture(false));
  }

  /** The mark of {@code index} must have preceded every pin, or a concurrent listing could miss both marks. */
  CompletableFuture<Void> deleteMarksBelow(long index) {
    return listMarks().thenCompose(marks -> Futures.runInSequence(
        marks.stream().filter(mark -> mark.first() < index).toList(),
        mark -> store.deleteObject(keys.getSweepDirectory() + mark.text())));
  }

  private CompletableFuture<List<ArchiveKeys.Name>> listMarks() {
    return store.listNames(keys.getSweepDirectory(), "", Integer.MAX_VALUE).thenApply(ArchiveKeys::parseNames);
  }
}
