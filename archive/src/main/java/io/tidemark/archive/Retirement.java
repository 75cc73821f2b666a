package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An operator's statement that an instance will never run again. The only log that was restored from it then deletes
 * its expired objects.
 *
 * @param pointKey the pin of the retired instance on the one from which it was itself restored or forked
 * @param descriptor the one by which its entries are replayed; absent before format 4
 * @param floorOffset its last floor, below which it may have deleted objects
 * @param hostIds those that wrote its last manifest; empty before format 4
 */
public record Retirement(Optional<String> pointKey, Optional<LogDescriptor> descriptor, long floorOffset,
    List<Long> hostIds) {
  private static final Codec<Retirement> CODEC = Codec.of(Retirement.class);

  /** Returns whether an operator has retired the instance. */
  public static CompletableFuture<Boolean> isRetired(ObjectStore store, ArchiveKeys keys) {
    return ArchiveException.recoverMissing(store.readObject(keys.getRetirementKey(), 0, 1))
        .thenApply(Optional::isPresent);
  }

  /**
   * Returns {@code keys} and its sources, up to the first that is not retired. Their pins may have been released.
   *
   * @param tree the objects that a fork of {@code keys} inherits
   */
  public static CompletableFuture<List<ArchiveKeys>> listReleasedSources(ArchiveTree tree, ArchiveKeys keys) {
    List<ArchiveKeys> chain = new ArrayList<>(List.of(keys));
    return Futures.repeatWhile(() -> findSource(tree, chain)
        .thenApply(source -> source.filter(found -> !chain.contains(found)).map(chain::add).isPresent()))
        .thenApply(_ -> chain);
  }

  /**
   * Returns the source of the last of {@code chain} if that is retired. If its retirement is damaged, the source is the
   * latest other owner of an object in {@code tree}.
   */
  private static CompletableFuture<Optional<ArchiveKeys>> findSource(ArchiveTree tree, List<ArchiveKeys> chain) {
    return ArchiveException
        .recoverMissing(SealedObjects.readValue(tree.store(), chain.getLast().getRetirementKey(), CODEC))
        .thenApply(found -> found.flatMap(Retirement::pointKey).flatMap(RestorePoint::parseSource))
        .exceptionallyCompose(error -> ArchiveException.hasKind(error, ArchiveException.Kind.DAMAGED)
            ? tree.listOwners().thenApply(owners -> owners.stream().filter(owner -> !chain.contains(owner)).findFirst())
            : CompletableFuture.failedFuture(error));
  }

  /** Returns the highest floor of the retired instances of {@code logName} that began at {@code firstOffset}, or 0. */
  public static CompletableFuture<Long> findHighestFloor(ObjectStore store, String logName, long firstOffset) {
    AtomicLong highestOffset = new AtomicLong();
    return store
        .listNames(logName + "/", "", Integer.MAX_VALUE).thenCompose(instances -> Futures.runInSequence(instances,
            // The damage of an unrelated instance must not stop the uploads of a fork.
            instance -> readIntact(store, new ArchiveKeys(logName, instance))
                .thenAccept(found -> found
                    .filter(retired -> retired.descriptor.filter(log -> log.firstOffset() == firstOffset).isPresent())
                    .ifPresent(retired -> highestOffset.accumulateAndGet(retired.floorOffset, Math::max)))))
        .thenApply(_ -> highestOffset.get());
  }

  /**
   * Pins again what the retired {@code keys} and its retired sources had released, because a backup of it runs.
   * {@code forkPinKey} must be stored. It does nothing if {@code keys} is not retired.
   */
  public static CompletableFuture<Void> restorePins(ArchiveTree tree, ArchiveKeys keys, String forkPinKey) {
    List<ArchiveKeys> chain = new ArrayList<>(List.of(keys));
    // Each source is pinned before its retirement is read, since an operator may retire it meanwhile.
    return Futures.repeatWhile(() -> findSource(tree, chain)
        .thenCompose(found -> found.filter(source -> !chain.contains(source))
            .map(source -> restorePin(tree.store(), chain.getLast(), source, forkPinKey)
                .thenApply(_ -> chain.add(source)))
            .orElseGet(() -> CompletableFuture.completedFuture(false))));
  }

  /** A damaged retirement cannot name the new pin, so nothing releases that. */
  private static CompletableFuture<Void> restorePin(ObjectStore store, ArchiveKeys keys, ArchiveKeys source,
      String forkPinKey) {
    // The former pin may have been a restore point, whose name another content must not take.
    String newKey = source.getRestoreDirectory() + forkPinKey.substring(forkPinKey.lastIndexOf('/') + 1);
    return readIntact(store, keys).thenCompose(found -> found.filter(retired -> retired.pointKey.isPresent())
        .map(retired -> ArchiveException.recoverMissing(store.readObject(retired.pointKey.orElseThrow(), 0, 1))
            .thenCompose(pin -> pin.isPresent() ? CompletableFuture.<Void>completedFuture(null)
                : store.putObject(newKey, List.of(new byte[1]))
                    .thenCompose(_ -> SealedObjects.putValue(store, keys.getRetirementKey(), CODEC,
                        new Retirement(Optional.of(newKey), retired.descriptor, retired.floorOffset,
                            retired.hostIds)))))
        .orElseGet(() -> store.putObject(newKey, List.of(new byte[1]))));
  }

  /** Completes empty if the instance is not retired, or if its retirement is damaged. */
  private static CompletableFuture<Optional<Retirement>> readIntact(ObjectStore store, ArchiveKeys keys) {
    return ArchiveException.recoverDamage(SealedObjects.readValue(store, keys.getRetirementKey(), CODEC));
  }

  /**
   * Stores the statement and removes the manifests, so that nothing more is restored from the instance. If no other one
   * refers to it, as after a drill, its own pin is removed too. Blocks.
   */
  public static void retireInstance(ArchiveReader reader, Manifest source) {
    storeRetirement(reader, source.keys(),
        new Retirement(reader.findPinKey(source), Optional.of(source.descriptor()), source.floorOffset(),
            source.writer().stream().flatMap(writer -> writer.hostIdsByNodeId().values().stream()).toList()));
  }

  /** Like {@link #retireInstance}, without a readable manifest. Its own pin is then unknown, and stays. Blocks. */
  public static void retireDamagedInstance(ArchiveReader reader, ArchiveKeys keys) {
    storeRetirement(reader, keys, new Retirement(Optional.empty(), Optional.empty(), 0, List.of()));
  }

  private static void storeRetirement(ArchiveReader reader, ArchiveKeys keys, Retirement retirement) {
    ObjectStore store = reader.getStore();
    ArchiveReader.awaitResult(SealedObjects.putValue(store, keys.getRetirementKey(), CODEC, retirement)
        .thenCompose(_ -> Manifest.listNames(store, keys, ""))
        .thenCompose(
            names -> Futures.runInSequence(names,
                name -> store.deleteObject(keys.getManifestDirectory() + name.text()))));
    // A restore that stores its pin after this listing finds no manifest.
    releasePins(reader, keys);
  }

  /** Removes the pin of a retired instance to which nothing refers, which may in turn release its source. */
  private static void releasePins(ArchiveReader reader, ArchiveKeys keys) {
    if (listPinKeys(reader, keys).isEmpty()) {
      findRetirement(reader, keys).flatMap(Retirement::pointKey).ifPresent(key -> {
        ArchiveReader.awaitResult(reader.getStore().deleteObject(key));
        RestorePoint.parseSource(key).filter(source -> reader.findManifest(source).isEmpty())
            .ifPresent(source -> releasePins(reader, source));
      });
    }
  }

  static Optional<Retirement> findRetirement(ArchiveReader reader, ArchiveKeys keys) {
    return ArchiveReader.awaitResult(
        ArchiveException.recoverMissing(SealedObjects.readValue(reader.getStore(), keys.getRetirementKey(), CODEC)));
  }

  /** Returns the pins on {@code source}. Blocks. */
  public static List<String> listPinKeys(ArchiveReader reader, ArchiveKeys source) {
    return ArchiveReader.awaitResult(reader.getStore().listNames(source.getRestoreDirectory(), "", Integer.MAX_VALUE))
        .stream().map(name -> source.getRestoreDirectory() + name).toList();
  }

  /**
   * Returns the retirement of {@code source} if nothing but the log with {@code ownPointKey} can need its objects: it
   * has no other restore, and no manifest, which would show that it still runs. A damaged one permits no deletion.
   */
  static CompletableFuture<Optional<Retirement>> findExclusive(ObjectStore store, ArchiveKeys source,
      String ownPointKey, long timeMillis) {
    return store.listNames(source.getManifestDirectory(), "", 1)
        .thenCompose(manifests -> manifests.isEmpty()
            ? new Pins(store, source).listPins(timeMillis)
            : CompletableFuture.completedFuture(List.<ArchiveKeys.Name>of()))
        .thenCompose(
            pins -> pins.size() == 1 && ownPointKey.equals(source.getRestoreDirectory() + pins.getFirst().text())
                ? readIntact(store, source)
                : CompletableFuture.completedFuture(Optional.empty()));
  }
}
