package io.tidemark.archive;

import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.codec.Codec;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The state from which the replicas of a restored log start. While its object exists, the instance {@code source}
 * deletes nothing that the restored log refers to.
 */
public record RestorePoint(ArchiveKeys source, long firstOffset, RaftSnapshot checkpoint) {
  private static final Codec<RestorePoint> CODEC = Codec.of(RestorePoint.class);

  public static CompletableFuture<RestorePoint> readPoint(ObjectStore store, String key) {
    return SealedObjects.readValue(store, key, CODEC);
  }

  /** Returns the instance whose {@link ArchiveKeys#getRestoreDirectory} holds {@code key}; empty for any other key. */
  public static Optional<ArchiveKeys> parseSource(String key) {
    String[] segments = key.split("/", -1);
    return Optional.of(segments).filter(_ -> segments.length == 4).map(_ -> new ArchiveKeys(segments[0], segments[1]))
        .filter(keys -> key.startsWith(keys.getRestoreDirectory()));
  }

  CompletableFuture<Void> putPoint(ObjectStore store, String key) {
    return SealedObjects.putValue(store, key, CODEC, this);
  }
}
