package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.ArchiveRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The objects under {@link ArchiveKeys#getRestoreDirectory}, each of which keeps an instance from deleting what another
 * one refers to. The first number of a name is the highest last index among the objects that it protects.
 */
public final class Pins {
  /** After this time, a temporary pin is taken to be that of a restore that was killed. */
  static final Duration TEMPORARY_PIN_TIMEOUT = Duration.ofMinutes(10);

  /** The first number of a temporary pin, above every index. Its second number is its creation time in seconds. */
  private static final long TEMPORARY_INDEX = 1L << 62;

  /** The second number of a pin of format 3, whose first number is that of an entry, possibly within an object. */
  private static final long ENTRY_INDEX_TYPE = 0;
  private static final long OBJECT_INDEX_TYPE = 1;

  private final ObjectStore store;
  private final ArchiveKeys keys;
  private final Map<String, Long> objectIndexesByName = new ConcurrentHashMap<>();

  Pins(ObjectStore store, ArchiveKeys keys) {
    this.store = store;
    this.keys = keys;
  }

  /** Returns the key of a pin that protects the objects of {@code source} under {@code roots}. */
  public static String formatKey(ArchiveKeys source, List<ArchiveRef> roots, long id) {
    return formatKey(source, computeObjectIndex(roots), OBJECT_INDEX_TYPE, id);
  }

  /** Returns the key of a pin that protects all objects of {@code source}, for {@link #TEMPORARY_PIN_TIMEOUT}. */
  static String formatTemporaryKey(ArchiveKeys source, long timeMillis, long id) {
    return formatKey(source, TEMPORARY_INDEX, timeMillis / 1000, id);
  }

  /**
   * Returns the key of the pin that the instance {@code keys} has on another. An archive that was set later has none.
   *
   * @param forkPinKey its pin if it is a fork, or else empty
   */
  static CompletableFuture<Optional<String>> findOwnKey(ObjectStore store, ArchiveKeys keys, String forkPinKey,
      LogDescriptor descriptor) {
    return forkPinKey.isEmpty() && descriptor.isRestored() && keys.instance().endsWith("-0")
        ? ArchiveException.recoverMissing(RestorePoint.resolveKey(store, descriptor))
        : CompletableFuture.completedFuture(Optional.of(forkPinKey).filter(key -> !key.isEmpty()));
  }

  /** Returns the pins of an instance. It deletes the expired ones, which it still returns. */
  CompletableFuture<List<ArchiveKeys.Name>> listPins(long timeMillis) {
    long minTimeSeconds = timeMillis / 1000 - TEMPORARY_PIN_TIMEOUT.toSeconds();
    return store.listNames(keys.getRestoreDirectory(), "", Integer.MAX_VALUE).thenApply(ArchiveKeys::parseNames)
        .thenCompose(pins -> Futures.runInSequence(
            pins.stream().filter(pin -> pin.first() == TEMPORARY_INDEX && pin.second() < minTimeSeconds).toList(),
            pin -> store.deleteObject(keys.getRestoreDirectory() + pin.text())).thenApply(_ -> pins));
  }

  /** Returns the highest last index of an object that one of {@code pins} protects, or 0. */
  CompletableFuture<Long> findPinnedIndex(List<ArchiveKeys.Name> pins, LogDescriptor descriptor) {
    List<ArchiveKeys.Name> unresolved = pins.stream().filter(pin -> pin.first() != TEMPORARY_INDEX
        && pin.second() == ENTRY_INDEX_TYPE && !objectIndexesByName.containsKey(pin.text())).toList();
    return Futures.runInSequence(unresolved,
        pin -> RestorePoint.readPoint(store, keys.getRestoreDirectory() + pin.text())
            .thenAccept(
                point -> objectIndexesByName.put(pin.text(), computeObjectIndex(point.decodeRoots(descriptor)))))
        .thenApply(_ -> pins.stream().mapToLong(pin -> objectIndexesByName.getOrDefault(pin.text(), pin.first())).max()
            .orElse(0));
  }

  /** A root that a restore has limited is within an object that is named by a later index than its range shows. */
  private static long computeObjectIndex(List<ArchiveRef> roots) {
    List<String> names =
        roots.stream().map(root -> root.slice().key()).map(key -> key.substring(key.lastIndexOf('/') + 1)).toList();
    return ArchiveKeys.parseNames(names).stream().mapToLong(ArchiveKeys.Name::first).max().orElse(0);
  }

  private static String formatKey(ArchiveKeys source, long first, long second, long id) {
    return source.getRestoreDirectory() + ArchiveKeys.formatName(first, second) + "-" + Long.toHexString(id);
  }
}
