package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.state.DataEntries;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads an archive without a cluster. Its methods block, and throw {@link ArchiveException}. */
public final class ArchiveReader {
  private static final long CACHE_BYTES = 48 << 20;

  private final ObjectStore store;
  private final SliceCache cache = new SliceCache(CACHE_BYTES);

  public ArchiveReader(ObjectStore store) {
    this.store = store;
  }

  /** Omits what no log can be named, such as the {@code lost+found} of a file system. */
  public List<String> listLogNames() {
    return awaitResult(store.listNames("", "", Integer.MAX_VALUE)).stream()
        .filter(name -> Names.isValidLogName(Partitions.getLogName(name))).toList();
  }

  /** Returns the newest manifest of each instance of a log. */
  public List<Manifest> listManifests(String logName) {
    return listManifests(logName, (_, damage) -> {
      throw damage;
    });
  }

  /**
   * Like {@link #listManifests(String, BiConsumer)}, but an instance that has lost its manifest counts as damaged too.
   */
  List<Manifest> listRequiredManifests(String logName, BiConsumer<ArchiveKeys, ArchiveException> onDamage) {
    return listManifests(logName, keys -> findManifest(keys).or(() -> findRequiredManifest(keys)), onDamage);
  }

  /** Like {@link #listManifests(String)}, but passes each instance with a damaged manifest to {@code onDamage}. */
  List<Manifest> listManifests(String logName, BiConsumer<ArchiveKeys, ArchiveException> onDamage) {
    return listManifests(logName, this::findManifest, onDamage);
  }

  private List<Manifest> listManifests(String logName, Function<ArchiveKeys, Optional<Manifest>> find,
      BiConsumer<ArchiveKeys, ArchiveException> onDamage) {
    List<Manifest> manifests = new ArrayList<>();
    for (String instance : awaitResult(store.listNames(logName + "/", "", Integer.MAX_VALUE))) {
      var keys = new ArchiveKeys(logName, instance);
      try {
        find.apply(keys).ifPresent(manifests::add);
      } catch (ArchiveException e) {
        onDamage.accept(keys, e.requireDamage());
      }
    }
    return manifests;
  }

  /**
   * Returns nothing only for an instance that is retired or has yet to store its first manifest. Release 0.3.0 stored
   * neither claims nor the start object, so its entries must do as the evidence of a manifest.
   */
  private Optional<Manifest> findRequiredManifest(ArchiveKeys keys) {
    // The directory of another URI can be among the instances, and has no entries.
    if (!hasNames(keys.getEntryDirectory()) || hasNames(keys.getWriterDirectory()) && !hasObject(keys.getStartKey())) {
      return Optional.empty();
    }
    // The first manifest or a retirement may have been stored meanwhile.
    Optional<Manifest> manifest = findManifest(keys);
    if (manifest.isEmpty() && !hasObject(keys.getRetirementKey())) {
      throw new ArchiveException(ArchiveException.Kind.MISSING, store.getUri(), keys.getManifestDirectory(),
          "the instance has no manifest. Put it back, or give the instance up with 'archive retire "
              + keys.getClusterId() + " --instance " + keys.instance() + " --force'");
    }
    return manifest;
  }

  private boolean hasObject(String key) {
    return awaitResult(ArchiveException.recoverMissing(store.readObject(key, 0, 1))).isPresent();
  }

  private boolean hasNames(String directory) {
    return !awaitResult(store.listNames(directory, "", 1)).isEmpty();
  }

  /** Selects as an {@link InstanceSelector} does. {@code instance} may be empty. */
  public Manifest selectManifest(String logName, String instance) {
    return new InstanceSelector(this, instance.isEmpty() ? List.of() : List.of(instance)).selectManifest(logName);
  }

  /** Returns whether the log was deleted, or went on without this archive. */
  public boolean isClosed(Manifest manifest) {
    return manifest.deleted() || hasObject(manifest.getEndKey());
  }

  /** Passes the entries from the one with {@code fromOffset} on to {@code visitor}, until it returns false. */
  public void visitEntries(Manifest manifest, long fromOffset, Predicate<Entry> visitor) {
    awaitResult(createTree(manifest).findBlock(range -> range.endOffset() > fromOffset))
        .ifPresent(block -> visitFromIndex(manifest, block.range().firstIndex(),
            entry -> entry.header().getEndOffset() <= fromOffset || visitor.test(entry)));
  }

  /** Returns the lost range that a reader whose next offset is {@code position} is inside, as its entry's header. */
  public Optional<EntryHeader> findLostRange(Manifest manifest, long position) {
    List<EntryHeader> headers = new ArrayList<>();
    visitEntries(manifest, position, entry -> !headers.add(entry.header()));
    return headers.stream().filter(header -> header.type() == EntryType.LOST_RANGE && header.firstOffset() < position)
        .findFirst();
  }

  /** Passes a cursor at each record from {@code fromOffset} on to {@code visitor}, until it returns false. */
  public void visitRecords(Manifest manifest, long fromOffset, Predicate<RecordCursor> visitor) {
    visitEntries(manifest, fromOffset, entry -> {
      if (entry.header().recordCount() == 0) {
        return true;
      }
      var cursor = new RecordCursor(DataEntries.retainBatches(entry, fromOffset).nioBuffer());
      while (cursor.advance()) {
        if (cursor.getOffset() >= fromOffset && !visitor.test(cursor)) {
          return false;
        }
      }
      return true;
    });
  }

  ObjectStore getStore() {
    return store;
  }

  /** Returns the newest manifest of an instance. */
  public Optional<Manifest> findManifest(ArchiveKeys keys) {
    return awaitResult(Manifest.readNewest(store, keys));
  }

  /** Returns the key of the pin on the instance from which this one was forked or restored. */
  Optional<String> findPinKey(Manifest manifest) {
    return awaitResult(Pins.findOwnKey(store, manifest.keys(), manifest.writer().map(ManifestWriter::pinKey).orElse(""),
        manifest.descriptor()));
  }

  /** The result is also empty if the point was removed after a drill, or is in an earlier {@code archive-uri}. */
  Optional<RestorePoint> findRestorePoint(Manifest manifest) {
    return manifest.descriptor().isRestored()
        ? awaitResult(ArchiveException.recoverMissing(RestorePoint.readPoint(store, manifest.descriptor())))
        : Optional.empty();
  }

  /** Returns whether {@code restored} began with all records of {@code source}. */
  boolean isRestoredFromEnd(Manifest restored, Manifest source) {
    return findRestorePoint(restored).filter(point -> point.source().equals(source.keys())
        && point.checkpoint().tail().getEndOffset() == source.getRange().endOffset()
        && inheritsEntries(restored, point.checkpoint().tail())).isPresent();
  }

  /** Returns whether {@code fork} began with all records of {@code source}. Its pin names its last inherited entry. */
  boolean isForkedFromEnd(Manifest fork, Manifest source) {
    String directory = source.keys().getRestoreDirectory();
    List<String> pinNames = fork.writer().map(ManifestWriter::pinKey).filter(key -> key.startsWith(directory))
        .map(key -> key.substring(directory.length())).stream().toList();
    return ArchiveKeys.parseNames(pinNames).stream().anyMatch(pin -> awaitResult(
        ArchiveException.recoverMissing(createTree(source).findPath(range -> range.lastIndex() >= pin.first(), 1)))
        .filter(path -> !path.isEmpty() && path.getLast().range().lastIndex() == pin.first()
            && path.getLast().range().endOffset() == source.getRange().endOffset())
        .isPresent());
  }

  /** Release 0.3.0 could start a restored log empty, which then stored entries of its own at the restored indexes. */
  private boolean inheritsEntries(Manifest restored, LogTail tail) {
    return restored.getRange().lastIndex() > tail.getIndex() && restored.getRange().endOffset() >= tail.getEndOffset()
        && (restored.floorOffset() >= tail.getEndOffset()
            || !awaitResult(createTree(restored).findPath(range -> range.lastIndex() >= tail.getIndex(), 1)).getLast()
                .slice().key().startsWith(restored.keys().getEntryDirectory()));
  }

  /** Returns the checkpoint before the segment that holds {@code offset}, or else before the last segment. */
  RaftSnapshot readCheckpoint(Manifest manifest, long offset) {
    long lastIndex = manifest.getRange().lastIndex();
    return awaitResult(
        createTree(manifest).readCheckpoint(range -> range.endOffset() > offset || range.lastIndex() == lastIndex));
  }

  /** Returns the instance that stored the segment of {@link #readCheckpoint}. */
  ArchiveKeys findSegmentWriter(Manifest manifest, long offset) {
    long lastIndex = manifest.getRange().lastIndex();
    return ArchiveKeys.parseOwner(awaitResult(createTree(manifest)
        .findPath(range -> range.endOffset() > offset || range.lastIndex() == lastIndex, 1)).getLast().slice().key());
  }

  /** Returns the checkpoint at {@code index}, or the last one before it. */
  RaftSnapshot readCheckpointAt(Manifest manifest, long index) {
    return awaitResult(createTree(manifest).readCheckpoint(range -> range.lastIndex() > index));
  }

  void visitFromIndex(Manifest manifest, long firstIndex, Predicate<Entry> visitor) {
    ArchiveTree tree = createTree(manifest);
    for (long index = firstIndex, lastIndex = manifest.getRange().lastIndex(); index <= lastIndex;) {
      List<Entry> entries = awaitResult(tree.readFromIndex(index));
      if (entries.isEmpty()) {
        throw new ArchiveException(ArchiveException.Kind.DAMAGED, store.getUri(), manifest.keys().getEntryDirectory(),
            "its index lacks entry " + index);
      }
      if (!entries.stream().allMatch(visitor)) {
        return;
      }
      index += entries.size();
    }
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private ArchiveTree createTree(Manifest manifest) {
    return new ArchiveTree(store, cache, manifest.roots());
  }
}
