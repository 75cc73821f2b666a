package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which archived rights a restore gives to the target cluster. The archive records each such decision, so that
 * a later restore does not undo a revocation in the target. Its methods block, and throw {@link ArchiveException}.
 */
public final class AccessRestore {
  private static final Codec<ArchivedAccess> CODEC = Codec.of(ArchivedAccess.class);
  private static final Codec<Omission> OMISSION_CODEC = Codec.of(Omission.class);
  private static final String RESTORED_DIRECTORY = "@restored-access/";
  private static final String UNCONFIRMED_DIRECTORY = "@unconfirmed-access/";

  private final ArchiveReader reader;
  private final ObjectStore store;
  private final String targetId;
  private final String targetUuid;

  /**
   * @param current the rights that were valid at the last upload
   * @param unrefuted those and the rights that a damaged object, or an archive of release 0.3.0, leaves in doubt
   * @param archived those and the rights that a later upload lacks, or that the target cluster itself has archived
   * @param timeMillis of the last upload that shows rights
   */
  public record Selection(ArchivedAccess current, ArchivedAccess unrefuted, ArchivedAccess archived, long timeMillis) {
    /** Returns the selection of an operator who has confirmed the rights that the archive cannot verify. */
    public Selection confirmRights() {
      return new Selection(unrefuted, unrefuted, archived, timeMillis);
    }

    /** Returns the grants and tokens that only {@link #confirmRights} selects. */
    public ArchivedAccess getUnconfirmed() {
      return new ArchivedAccess(unrefuted.grants().stream().filter(grant -> !current.grants().contains(grant)).toList(),
          unrefuted.tokens().stream().filter(token -> !current.tokens().contains(token)).toList(), List.of());
    }
  }

  /**
   * Rights that a restore omitted for lack of a confirmation. Its encoding is a disk format.
   *
   * @param logId of the restored log to which the grants are limited, or 0 for the rights of a whole site
   * @param metadataOffset the target's revocations at lower offsets of its metadata log preceded the restore
   */
  public record Omission(ArchivedAccess access, long logId, long metadataOffset) {}

  /** {@code targetUuid} is empty if the target's nodes state none. */
  public AccessRestore(ArchiveReader reader, String targetId, String targetUuid) {
    this.reader = reader;
    this.targetId = targetId;
    this.targetUuid = targetUuid;
    store = reader.getStore();
  }

  /** Returns the rights on the logs of {@code manifests}, which are the instances that are restored. */
  public Selection selectAccess(List<Manifest> manifests) {
    Set<String> logNames = manifests.stream().map(AccessRestore::getLogName).collect(Collectors.toSet());
    List<Manifest> foreign = manifests.stream().filter(manifest -> !isOfTarget(manifest)).toList();
    List<AccessView> sources = new ArrayList<>(foreign.stream().map(AccessView::new).toList());
    List<AccessView> views = new ArrayList<>(manifests.stream().map(AccessView::new).toList());
    List<AccessView> unreadable = new ArrayList<>();
    for (String clusterId : listNames(SiteAccess.DIRECTORY)) {
      List<Manifest> own = foreign.stream().filter(manifest -> manifest.keys().isOfCluster(clusterId)).toList();
      for (String uuid : own.isEmpty() ? List.<String>of() : listSiteUuids(clusterId, own)) {
        // Any other writer may belong to a copy of the cluster, so it can withhold a right but add none.
        SiteAccess.readLatest(store, clusterId, uuid,
            name -> own.stream().anyMatch(manifest -> SiteAccess.isWrittenBy(name, manifest.keys())), _ -> false)
            .forEach(site -> (site.isUnreadable() ? unreadable : sources).add(new AccessView(site)));
        SiteAccess.readLatest(store, clusterId, uuid, _ -> true, site -> isOfOtherHistory(site, own))
            .forEach(site -> (site.isUnreadable() ? unreadable : views).add(new AccessView(site)));
      }
    }
    views.addAll(sources.subList(foreign.size(), sources.size()));
    listUnversionedSiblings(foreign, logNames).forEach(manifest -> views.add(new AccessView(manifest)));
    ArchivedAccess unrefuted = AccessView.mergeViews(sources, views, logNames);
    views.addAll(unreadable);
    return new Selection(AccessView.omitUnverified(AccessView.mergeViews(sources, views, logNames), views), unrefuted,
        AccessView.mergeViews(Stream.concat(manifests.stream().map(AccessView::new), sources.stream()).toList(),
            List.of(), logNames),
        views.stream().mapToLong(AccessView::getTimeMillis).max().orElse(0));
  }

  /** Returns the rights that earlier restores from this archive gave to the target. */
  public List<ArchivedAccess> listRestoredAccess() {
    return readRecords(RESTORED_DIRECTORY, CODEC);
  }

  /** Records that the target has received {@code access}. */
  public void recordRestoredAccess(ArchivedAccess access) {
    if (!access.hasSameContent(ArchivedAccess.EMPTY)) {
      putRecord(RESTORED_DIRECTORY, CODEC, access);
    }
  }

  /** Returns the rights that earlier restores into the target omitted for lack of a confirmation. */
  public List<Omission> listOmissions() {
    return readRecords(UNCONFIRMED_DIRECTORY, OMISSION_CODEC);
  }

  /** Records that a later confirmation may give the rights of {@code omission} to the target. */
  public void recordOmission(Omission omission) {
    if (!omission.access().hasSameContent(ArchivedAccess.EMPTY)) {
      putRecord(UNCONFIRMED_DIRECTORY, OMISSION_CODEC, omission);
    }
  }

  private <T> List<T> readRecords(String directory, Codec<T> codec) {
    return listRecordKeys(directory).stream()
        .map(key -> ArchiveReader.awaitResult(SealedObjects.readValue(store, key, codec))).toList();
  }

  private List<String> listRecordKeys(String directory) {
    String prefix = directory + targetUuid + "/";
    return targetUuid.isEmpty() ? List.of() : listNames(prefix).stream().map(name -> prefix + name).toList();
  }

  private <T> void putRecord(String directory, Codec<T> codec, T value) {
    if (!targetUuid.isEmpty()) {
      ArchiveReader
          .awaitResult(SealedObjects.putValue(store, directory + targetUuid + "/" + UUID.randomUUID(), codec, value));
    }
  }

  /**
   * Grants outlive their log, so the cluster that wrote a manifest has revoked those that it lacks. Release 0.3.0
   * stored no UUID; a deletion under the target's name is taken for the target's own.
   */
  private boolean isOfTarget(Manifest manifest) {
    String uuid = manifest.access().clusterUuid();
    return uuid.isEmpty() ? manifest.deleted() && manifest.keys().isOfCluster(targetId) : uuid.equals(targetUuid);
  }

  /**
   * Returns whether a rehearsal or a discarded history wrote {@code site}: its writer is retired or one of several
   * instances of its log, and a restored instance is of that log or has uploaded since. The time alone would not show
   * it, because a node that is cut off from the metadata log uploads old rights late.
   */
  private boolean isOfOtherHistory(SiteAccess site, List<Manifest> restored) {
    ArchiveKeys writer = site.writer();
    long firstLogId = writer.getLogId() - Partitions.findIndex(writer.logName()).orElse(0);
    if (restored.stream().anyMatch(manifest -> manifest.keys().equals(writer))
        || restored.stream().noneMatch(manifest -> manifest.timeMillis() > site.timeMillis()
            || manifest.keys().getLogId() == firstLogId)) {
      return false;
    }
    String prefix = writer.instance().substring(0, writer.instance().lastIndexOf('-') + 1);
    return listNames(writer.logName() + "/").stream().filter(instance -> instance.startsWith(prefix)).count() > 1
        || ArchiveReader.awaitResult(Retirement.isRetired(store, writer));
  }

  /** A manifest of release 0.3.0 may belong to any cluster of that name, except a target that is a successor. */
  private List<String> listSiteUuids(String clusterId, List<Manifest> manifests) {
    Set<String> uuids = manifests.stream().map(manifest -> manifest.access().clusterUuid()).collect(Collectors.toSet());
    return listNames(SiteAccess.DIRECTORY + clusterId + "/").stream().filter(uuid -> uuids.contains(uuid)
        || uuids.contains("") && (!uuid.equals(targetUuid) || !isTargetSuccessor())).toList();
  }

  /** Release 0.3.0 wrote no {@link SiteAccess}, so only the manifests of other logs show revocations. */
  private List<Manifest> listUnversionedSiblings(List<Manifest> manifests, Set<String> logNames) {
    List<ArchiveKeys> unversioned =
        manifests.stream().filter(manifest -> manifest.access().clusterUuid().isEmpty()).map(Manifest::keys).toList();
    if (unversioned.isEmpty()) {
      return List.of();
    }
    Set<String> clusterIds = unversioned.stream().map(ArchiveKeys::getClusterId)
        .collect(Collectors.toSet());
    return reader.listLogNames().stream()
        .filter(name -> Partitions.findIndex(name).orElse(0) == 0 && !logNames.contains(Partitions.getLogName(name)))
        .flatMap(this::listIntactManifests).filter(manifest -> manifest.access().clusterUuid().isEmpty()
            && clusterIds.stream().anyMatch(manifest.keys()::isOfCluster))
        .toList();
  }

  /** The damage of one log must not prevent the restore of another. */
  private Stream<Manifest> listIntactManifests(String logName) {
    try {
      return reader.listManifests(logName).stream();
    } catch (ArchiveException e) {
      var _ = e.requireDamage();
      return Stream.empty();
    }
  }

  private boolean isTargetSuccessor() {
    return !listRecordKeys(RESTORED_DIRECTORY).isEmpty() || !listRecordKeys(UNCONFIRMED_DIRECTORY).isEmpty();
  }

  private List<String> listNames(String directory) {
    return ArchiveReader.awaitResult(store.listNames(directory, "", Integer.MAX_VALUE));
  }

  private static String getLogName(Manifest manifest) {
    return Partitions.getLogName(manifest.keys().logName());
  }
}
