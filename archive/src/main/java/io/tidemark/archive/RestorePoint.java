package io.tidemark.archive;

import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.state.LogState;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.ArchiveRef;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * The state from which the replicas of a restored log start. While its object exists, the instance {@code source}
 * deletes nothing that the restored log refers to.
 */
public record RestorePoint(ArchiveKeys source, long firstOffset, RaftSnapshot checkpoint) {
  private static final Codec<RestorePoint> CODEC = Codec.of(RestorePoint.class);
  private static final Codec<PartitionKeys> PARTITIONS_CODEC = Codec.of(PartitionKeys.class);

  /** What {@code archive-origin} names in a partitioned log, whose partitions share their initial settings. */
  private record PartitionKeys(List<String> keys) {}

  /** Returns the key of the point from which the log or partition {@code descriptor} was restored. */
  public static CompletableFuture<String> resolveKey(ObjectStore store, LogDescriptor descriptor) {
    String origin = descriptor.initialSettings().archiveOrigin();
    OptionalInt partition = Partitions.findIndex(descriptor.name());
    return partition.isEmpty()
        ? CompletableFuture.completedFuture(origin)
        : SealedObjects.readValue(store, origin, PARTITIONS_CODEC)
            .thenApply(all -> all.keys().get(partition.getAsInt()));
  }

  public static CompletableFuture<RestorePoint> readPoint(ObjectStore store, LogDescriptor descriptor) {
    return resolveKey(store, descriptor).thenCompose(key -> readPoint(store, key));
  }

  public static CompletableFuture<RestorePoint> readPoint(ObjectStore store, String key) {
    return SealedObjects.readValue(store, key, CODEC);
  }

  /** Returns the roots with which the restored log starts. {@code descriptor} is that of any log of its name. */
  List<ArchiveRef> decodeRoots(LogDescriptor descriptor) {
    var state = new LogState(descriptor, (_, _) -> {});
    state.restoreState(checkpoint.state());
    return state.getRetention().findArchive().orElseThrow().roots();
  }

  static CompletableFuture<Void> putPartitionKeys(ObjectStore store, String origin, List<String> keys) {
    return SealedObjects.putValue(store, origin, PARTITIONS_CODEC, new PartitionKeys(keys));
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
