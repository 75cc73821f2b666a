package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.protocol.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Which history of a log stored a {@link Manifest}, and on which hosts. A copy of a cluster has all ids of its
 * original, except those of its hosts.
 *
 * @param generationId the log's, which changes with every election that may follow a restore
 * @param hostIdsByNodeId those of the voters, as far as they were known
 * @param pinKey the pin on the instance from which this one was forked, or empty
 * @param replaced the manifests of the log's other instances that the same hosts wrote earlier
 * @param beganByTrust whether the instance began after a disk was trusted, so that it may lack confirmed records
 */
public record ManifestWriter(long generationId, Map<Integer, Long> hostIdsByNodeId, String pinKey,
    List<ManifestId> replaced, boolean beganByTrust) {
  private static final Codec<ManifestWriter> CODEC = Codec.of(ManifestWriter.class);

  /** Creates the writer of an instance that began without a trusted disk. */
  public ManifestWriter(long generationId, Map<Integer, Long> hostIdsByNodeId, String pinKey,
      List<ManifestId> replaced) {
    this(generationId, hostIdsByNodeId, pinKey, replaced, false);
  }

  /** Identifies one manifest, so that a statement about it ends when its instance stores another. */
  public record ManifestId(String instance, long lastIndex, long timeMillis) {}

  /**
   * Stores this claim on an instance that has no manifest, and returns the intact claims of other generations. Of two
   * histories that do so at once, at least one finds the other.
   */
  public CompletableFuture<List<ManifestWriter>> claimInstance(ObjectStore store, ArchiveKeys keys) {
    String ownName = Long.toHexString(generationId);
    List<ManifestWriter> others = new ArrayList<>();
    return SealedObjects.putValue(store, keys.getWriterDirectory() + ownName, CODEC, this)
        .thenCompose(_ -> store.listNames(keys.getWriterDirectory(), "", Integer.MAX_VALUE))
        .thenCompose(names -> Futures.runInSequence(names.stream().filter(name -> !name.equals(ownName)).toList(),
            name -> SealedObjects.readValue(store, keys.getWriterDirectory() + name, CODEC).thenAccept(others::add)
                .exceptionallyCompose(error -> ArchiveException.hasKind(error, ArchiveException.Kind.DAMAGED)
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(error))))
        .thenApply(_ -> others);
  }
}
