package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.protocol.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * All logs of a cluster, as one of its nodes knew them, by which a restore notices those that the archive lacks. An
 * object is named by the version of the catalog, the time and the host.
 *
 * @param version the position of the catalog in its metadata log, which a restore of that log lowers
 */
public record SiteCatalog(long version, long timeMillis, List<Log> logs) {
  /** No log can have this name. */
  private static final String DIRECTORY = "@catalogs/";
  private static final Codec<SiteCatalog> CODEC = Codec.of(SiteCatalog.class);

  /** A log. {@code logId} is that of its first partition, if it has any. */
  public record Log(String name, long logId, long firstOffset) {}

  /** Stores this object, and deletes the other ones of the host. */
  public CompletableFuture<Void> putCatalog(ObjectStore store, String clusterId, long hostId) {
    String directory = DIRECTORY + clusterId + "/" + hostId + "/";
    String name = ArchiveKeys.formatName(version, timeMillis);
    return SealedObjects.putValue(store, directory + name, CODEC, this)
        .thenCompose(_ -> store.listNames(directory, "", Integer.MAX_VALUE))
        .thenCompose(names -> Futures.runInSequence(names.stream().filter(other -> !other.equals(name)).toList(),
            other -> store.deleteObject(directory + other)));
  }

  /**
   * Returns the intact catalogs of the hosts that wrote {@code manifests}, without those that another exceeds in both
   * its version and its time. A copy of the cluster has other hosts. Blocks.
   */
  public static List<SiteCatalog> readLatest(ArchiveReader reader, String clusterId, List<Manifest> manifests) {
    ObjectStore store = reader.getStore();
    LongPredicate isWriter = hostId -> manifests.stream().anyMatch(manifest -> manifest.isOfHost(hostId));
    List<SiteCatalog> catalogs = new ArrayList<>();
    for (String host : listNames(store, DIRECTORY + clusterId + "/")) {
      String directory = DIRECTORY + clusterId + "/" + host + "/";
      if (host.matches("-?\\d{1,19}") && isWriter.test(Long.parseLong(host))) {
        listNames(store, directory).forEach(name -> ArchiveReader
            .awaitResult(ArchiveException.recoverDamage(SealedObjects.readValue(store, directory + name, CODEC)))
            .ifPresent(catalogs::add));
      }
    }
    return catalogs.stream().filter(catalog -> catalogs.stream()
        .noneMatch(other -> other.version > catalog.version && other.timeMillis > catalog.timeMillis)).toList();
  }

  private static List<String> listNames(ObjectStore store, String directory) {
    return ArchiveReader.awaitResult(store.listNames(directory, "", Integer.MAX_VALUE));
  }
}
