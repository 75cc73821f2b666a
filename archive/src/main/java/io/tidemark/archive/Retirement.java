package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.protocol.codec.Codec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's statement that an instance will never run again. The only log that was restored from it then deletes
 * its expired objects.
 *
 * @param pointKey the {@link RestorePoint} from which the retired instance was itself restored
 */
public record Retirement(Optional<String> pointKey) {
  private static final Codec<Retirement> CODEC = Codec.of(Retirement.class);

  /** Returns whether a log that was restored from {@code source} has stored a manifest. Blocks. */
  public static boolean hasSuccessor(ArchiveReader reader, ArchiveKeys source) {
    return reader.listManifests(source.logName()).stream().flatMap(other -> reader.findRestorePoint(other).stream())
        .anyMatch(point -> point.source().equals(source));
  }

  /** Returns whether a log that is not deleted was restored from {@code source} with all of its records. Blocks. */
  public static boolean hasCompleteSuccessor(ArchiveReader reader, Manifest source) {
    return reader.listManifests(source.keys().logName()).stream()
        .anyMatch(other -> !other.deleted() && reader.isRestoredFromEnd(other, source));
  }

  /** Stores the statement and removes the manifests, so that nothing more is restored from the instance. Blocks. */
  public static void retireInstance(ArchiveReader reader, Manifest source) {
    ObjectStore store = reader.getStore();
    ArchiveKeys keys = source.keys();
    Optional<String> pointKey = reader.findRestorePoint(source)
        .map(_ -> ArchiveReader.awaitResult(RestorePoint.resolveKey(store, source.descriptor())));
    ArchiveReader.awaitResult(SealedObjects.putValue(store, keys.getRetirementKey(), CODEC, new Retirement(pointKey))
        .thenCompose(_ -> store.listNames(keys.getManifestDirectory(), "", Integer.MAX_VALUE))
        .thenCompose(
            names -> Futures.runInSequence(names, name -> store.deleteObject(keys.getManifestDirectory() + name))));
  }

  /**
   * Returns the retirement of {@code source} if nothing but the log with {@code ownPointKey} can need its objects: it
   * has no other restore, and no manifest, which would show that it still runs.
   */
  static CompletableFuture<Optional<Retirement>> findExclusive(ObjectStore store, ArchiveKeys source,
      String ownPointKey, long timeMillis) {
    return store.listNames(source.getManifestDirectory(), "", 1)
        .thenCompose(manifests -> manifests.isEmpty()
            ? new Pins(store, source).listPins(timeMillis)
            : CompletableFuture.completedFuture(List.<ArchiveKeys.Name>of()))
        .thenCompose(
            pins -> pins.size() == 1 && ownPointKey.equals(source.getRestoreDirectory() + pins.getFirst().text())
                ? ArchiveException.recoverMissing(SealedObjects.readValue(store, source.getRetirementKey(), CODEC))
                : CompletableFuture.completedFuture(Optional.empty()));
  }
}
