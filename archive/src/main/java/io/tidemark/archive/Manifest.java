package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The entry point to an instance's objects, which needs no cluster. It is stored after all that it refers to, and
 * before the entry that moves the archived point, so the newest one always covers that point.
 *
 * @param floorOffset the log's floor when the manifest was written, which the archived entries may not have reached
 * @param snapshotIds the archived stored snapshots; one that was replaced before its upload is not among them
 * @param deleted whether the entries include the deletion of the log
 * @param writer absent before format 4
 * @param missingEndOffset that of the log's state, which {@code floorOffset} includes
 */
public record Manifest(ArchiveKeys keys, LogDescriptor descriptor, List<ArchiveRef> roots, long floorOffset,
    List<Long> snapshotIds, long timeMillis, ArchivedAccess access, boolean deleted, Optional<ManifestWriter> writer,
    long missingEndOffset) {
  private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);
  private static final long UNKNOWN_GENERATION_ID = -1;

  /** Creates the manifest of a log that lacks no records above its floor. */
  public Manifest(ArchiveKeys keys, LogDescriptor descriptor, List<ArchiveRef> roots, long floorOffset,
      List<Long> snapshotIds, long timeMillis, ArchivedAccess access, boolean deleted,
      Optional<ManifestWriter> writer) {
    this(keys, descriptor, roots, floorOffset, snapshotIds, timeMillis, access, deleted, writer, 0);
  }

  /** Returns the newest manifest of an instance, if it has one. */
  public static CompletableFuture<Optional<Manifest>> readNewest(ObjectStore store, ArchiveKeys keys) {
    return store.listNames(keys.getManifestDirectory(), "", Integer.MAX_VALUE)
        .thenCompose(names -> readLast(store, keys, ArchiveKeys.parseNames(names), ""));
  }

  /** Returns the newest manifests of the other instances of that log name, without the damaged ones. */
  public static CompletableFuture<List<Manifest>> readOthers(ObjectStore store, ArchiveKeys keys) {
    List<Manifest> manifests = new ArrayList<>();
    return store.listNames(keys.logName() + "/", "", Integer.MAX_VALUE)
        .thenCompose(instances -> Futures.runInSequence(
            instances.stream().filter(instance -> !instance.equals(keys.instance())).toList(),
            instance -> readNewest(store, new ArchiveKeys(keys.logName(), instance))
                .exceptionallyCompose(error -> ArchiveException.hasKind(error, ArchiveException.Kind.DAMAGED)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(error))
                .thenAccept(found -> found.ifPresent(manifests::add))))
        .thenApply(_ -> manifests);
  }

  /** Returns whether a restore would select the manifest {@code name} of this instance. */
  public CompletableFuture<Boolean> isNewest(ObjectStore store, String name) {
    return listNames(store, keys, name).thenApply(List::isEmpty);
  }

  /**
   * Returns the names of an instance's manifests after {@code afterName}. It omits directories, which the
   * {@code archive-uri} of another log could create in release 0.3.0.
   */
  public static CompletableFuture<List<ArchiveKeys.Name>> listNames(ObjectStore store, ArchiveKeys keys,
      String afterName) {
    List<ArchiveKeys.Name> manifestNames = new ArrayList<>();
    return store.listNames(keys.getManifestDirectory(), afterName, Integer.MAX_VALUE)
        .thenCompose(names -> Futures.runInSequence(ArchiveKeys.parseNames(names),
            name -> store.listNames(keys.getManifestDirectory() + name.text() + "/", "", 1).thenAccept(children -> {
              if (children.isEmpty()) {
                manifestNames.add(name);
              }
            })))
        .thenApply(_ -> manifestNames);
  }

  /** The high half of a generation id is its time in seconds, which must do for a manifest of format 3. */
  public boolean isOfGeneration(long generationId) {
    return writer.map(known -> known.generationId() == generationId)
        .orElse(generationId >>> Integer.SIZE <= timeMillis / 1000);
  }

  /** A manifest of format 3 names no host, and only the hosts that ran its cluster then have negative ids. */
  public boolean isOfHost(long hostId) {
    return writer.map(known -> known.hostIdsByNodeId().containsValue(hostId)).orElse(hostId < 0);
  }

  /** Returns whether one of the hosts that wrote it ran its cluster before format 4. */
  boolean hasHostOfFormat3() {
    return writer.stream().flatMap(known -> known.hostIdsByNodeId().values().stream()).anyMatch(hostId -> hostId < 0);
  }

  /** Returns the key of the object which states that the writer of this manifest has left the archive. */
  public String getEndKey() {
    return keys.formatEndKey(writer.map(ManifestWriter::generationId).orElse(UNKNOWN_GENERATION_ID));
  }

  public ManifestWriter.ManifestId getId() {
    return new ManifestWriter.ManifestId(keys.instance(), getRange().lastIndex(), timeMillis);
  }

  /** Returns whether the log had archived nothing when it left another instance for this one. */
  boolean isForkWithoutSource() {
    return keys.getEpoch() >= ArchiveKeys.MIN_FORK_EPOCH
        && writer.filter(known -> known.pinKey().isEmpty()).isPresent();
  }

  public boolean beganByTrust() {
    return writer.filter(ManifestWriter::beganByTrust).isPresent();
  }

  public List<ManifestWriter.ManifestId> listReplaced() {
    return writer.map(ManifestWriter::replaced).orElse(List.of());
  }

  public CompletableFuture<Entry> readLastEntry(ObjectStore store, SliceCache cache) {
    return new ArchiveTree(store, cache, roots).readFromIndex(getRange().lastIndex()).thenApply(List::getFirst);
  }

  public CompletableFuture<Void> putManifest(ObjectStore store, String name) {
    return SealedObjects.putValue(store, keys.getManifestDirectory() + name, CODEC, this);
  }

  public ArchiveRange getRange() {
    return roots.stream().map(ArchiveRef::range).reduce(ArchiveRange::concat).orElseThrow();
  }

  /** A running log may replace the listed manifest before it is read, and the last name may be a directory's. */
  private static CompletableFuture<Optional<Manifest>> readLast(ObjectStore store, ArchiveKeys keys,
      List<ArchiveKeys.Name> names, String failedName) {
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    String name = names.getLast().text();
    return SealedObjects.readValue(store, keys.getManifestDirectory() + name, CODEC).thenApply(Optional::of)
        .exceptionallyCompose(
            error -> ArchiveException.hasKind(error, ArchiveException.Kind.UNAVAILABLE) || name.equals(failedName)
                ? CompletableFuture.failedFuture(error)
                : listNames(store, keys, "").thenCompose(current -> readLast(store, keys, current, name)));
  }
}
