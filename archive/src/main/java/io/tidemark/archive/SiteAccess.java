package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.protocol.codec.Codec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All grants, tokens and quotas of a cluster. They show the revocations that the manifest of a log which no longer
 * uploads lacks. An object is named by the version of its rights and by the instance that wrote it.
 *
 * @param timeMillis when the object was written
 */
public record SiteAccess(long timeMillis, ArchivedAccess access, ArchiveKeys writer) {
  /** No log can have this name. */
  static final String DIRECTORY = "@access/";
  private static final Codec<SiteAccess> CODEC = Codec.of(SiteAccess.class);
  private static final int MAX_LISTING_COUNT = 3;
  private static final ArchiveKeys UNKNOWN_WRITER = new ArchiveKeys("", "");

  /** Stores this object, and deletes the earlier ones of {@code writer}, which no other instance may delete. */
  public CompletableFuture<Void> putAccess(ObjectStore store) {
    String directory = formatDirectory(writer.getClusterId(), access.clusterUuid());
    String name = ArchiveKeys.formatName(access.position(), access.changeMillis()) + formatWriterSuffix(writer);
    return SealedObjects.putValue(store, directory + name, CODEC, this)
        .thenCompose(_ -> store.listNames(directory, "", Integer.MAX_VALUE))
        .thenCompose(names -> CompletableFuture.allOf(ArchiveKeys.parseNames(names).stream()
            .filter(other -> isWrittenBy(other, writer) && other.first() < access.position())
            .map(other -> store.deleteObject(directory + other.text())).toArray(CompletableFuture[]::new)));
  }

  /**
   * Returns the objects whose version no other exceeds, among those that {@code filter} accepts and {@code isIgnored}
   * does not. One that cannot be read is returned as {@link #isUnreadable}, and hides no other.
   */
  static List<SiteAccess> readLatest(ObjectStore store, String clusterId, String clusterUuid,
      Predicate<ArchiveKeys.Name> filter, Predicate<SiteAccess> isIgnored) {
    String directory = formatDirectory(clusterId, clusterUuid);
    for (int listingCount = 1;; listingCount++) {
      List<SiteAccess> latest = new ArrayList<>();
      boolean isReplaced = false;
      long maxChangeMillis = -1;
      for (ArchiveKeys.Name name : ArchiveKeys
          .parseNames(ArchiveReader.awaitResult(store.listNames(directory, "", Integer.MAX_VALUE))).reversed()) {
        if (name.second() <= maxChangeMillis || !filter.test(name)) {
          continue;
        }
        try {
          SiteAccess site = ArchiveReader.awaitResult(SealedObjects.readValue(store, directory + name.text(), CODEC));
          if (isIgnored.test(site)) {
            continue;
          }
          latest.add(site);
        } catch (ArchiveException e) {
          if (e.getKind() == ArchiveException.Kind.UNAVAILABLE) {
            throw e;
          }
          isReplaced |= e.getKind() == ArchiveException.Kind.MISSING;
          latest.add(new SiteAccess(name.second(),
              new ArchivedAccess(List.of(), List.of(), List.of(), clusterUuid, name.first(), name.second()),
              UNKNOWN_WRITER));
          continue;
        }
        maxChangeMillis = name.second();
      }
      if (!isReplaced || listingCount == MAX_LISTING_COUNT) {
        return latest;
      }
    }
  }

  /** Returns whether this stands for an unreadable object. It has no rights, since it may hold any revocation. */
  boolean isUnreadable() {
    return writer.equals(UNKNOWN_WRITER);
  }

  /** Reads the objects of all clusters, and passes each damaged one to {@code onDamage}. Blocks. */
  static void verifyObjects(ObjectStore store, Consumer<ArchiveException> onDamage) {
    listKeys(store, DIRECTORY).flatMap(cluster -> listKeys(store, cluster + "/"))
        .flatMap(uuid -> listKeys(store, uuid + "/")).forEach(key -> {
          try {
            // A later version may have replaced it.
            ArchiveReader.awaitResult(ArchiveException.recoverMissing(SealedObjects.readValue(store, key, CODEC)));
          } catch (ArchiveException e) {
            onDamage.accept(e.requireDamage());
          }
        });
  }

  private static Stream<String> listKeys(ObjectStore store, String directory) {
    return ArchiveReader.awaitResult(store.listNames(directory, "", Integer.MAX_VALUE)).stream()
        .map(name -> directory + name);
  }

  static boolean isWrittenBy(ArchiveKeys.Name name, ArchiveKeys writer) {
    return name.text().endsWith(formatWriterSuffix(writer));
  }

  static String formatDirectory(String clusterId, String clusterUuid) {
    return DIRECTORY + clusterId + "/" + clusterUuid + "/";
  }

  /** A log's name and its instance together can exceed the length of a file name. */
  private static String formatWriterSuffix(ArchiveKeys writer) {
    return "-" + UUID.nameUUIDFromBytes((writer.logName() + "/" + writer.instance()).getBytes(StandardCharsets.UTF_8));
  }
}
