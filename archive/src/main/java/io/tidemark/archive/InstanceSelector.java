package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the instance that a read or a restore means. It omits an instance only if its own cluster has replaced it,
 * and throws {@link IllegalArgumentException} if several remain. Its methods block, and it reads each manifest once.
 */
public final class InstanceSelector {
  private static final String SITE_SEPARATOR = "@";
  private static final int MAX_LISTED_INSTANCE_COUNT = 20;

  private final ArchiveReader reader;
  private final List<String> selectors;
  private final Map<String, List<Manifest>> manifestsByLogName = new HashMap<>();
  private final Map<ArchiveKeys, ArchiveException> damagesByInstance = new LinkedHashMap<>();
  private @Nullable ArchiveSites sites;

  /** Each of {@code selectors} is the name of an instance, a cluster id or a site name. None selects all. */
  public InstanceSelector(ArchiveReader reader, List<String> selectors) {
    this.reader = reader;
    this.selectors = selectors;
  }

  /** Returns the newest manifest of each instance of {@code logName} that a selector matches. */
  public List<Manifest> listManifests(String logName) {
    List<Manifest> manifests = listAllManifests(logName).stream().filter(this::isSelected).toList();
    boolean hasNamed = manifests.stream().anyMatch(this::isNamed);
    requireIntact(logName, keys -> selectors.isEmpty() || selectors.contains(keys.instance())
        || !hasNamed && selectors.stream().anyMatch(selector -> (selector + SITE_SEPARATOR)
            .startsWith(keys.getClusterId() + SITE_SEPARATOR)));
    return manifests;
  }

  /** Returns the intact instances of {@code logName} that have ended, and that no selector matches. */
  public List<Manifest> listOtherClosed(String logName) {
    return listAllManifests(logName).stream().filter(manifest -> !isSelected(manifest) && reader.isClosed(manifest))
        .toList();
  }

  /** Returns whether the archive has the deletion of the log, or of its first partition, with {@code logId}. */
  public boolean isDeleted(String logName, long logId) {
    return listFirstNames(logName).flatMap(name -> listAllManifests(name).stream())
        .anyMatch(manifest -> manifest.deleted() && manifest.descriptor().logId() == logId);
  }

  /** Returns the instances that a selector names, and whose newest manifest is damaged. */
  public List<ArchiveKeys> listNamedDamaged() {
    reader.listLogNames().forEach(this::listAllManifests);
    return damagesByInstance.keySet().stream().filter(keys -> selectors.contains(keys.instance())).toList();
  }

  /** Returns whether a selector is the name of that instance. */
  public boolean isNamed(Manifest manifest) {
    return selectors.contains(manifest.keys().instance());
  }

  /** Returns the instances of a log, or of its first partition, that could be meant. */
  public List<Manifest> listCandidates(String logName) {
    return omitReplaced(listFirstNames(logName).flatMap(name -> listManifests(name).stream()).toList());
  }

  /** Returns the only candidate that is archived under exactly {@code logName}. */
  public Manifest selectManifest(String logName) {
    List<Manifest> manifests = listManifests(logName);
    return requireOne(logName, addAbandoned(omitReplaced(manifests), manifests), listAllManifests(logName));
  }

  /** Returns the manifest of an unpartitioned log, or those of all partitions, whose log ids are consecutive. */
  public List<Manifest> selectPartitions(String logName) {
    List<Manifest> manifests = listFirstNames(logName).flatMap(name -> listManifests(name).stream()).toList();
    if (manifests.isEmpty() && hasLaterPartition(logName)) {
      throw createMissingPartition(Partitions.formatName(logName, 0), "log " + Names.quote(logName));
    }
    Manifest first = requireOne(logName, addAbandoned(omitReplaced(manifests), manifests),
        listFirstNames(logName).flatMap(name -> listAllManifests(name).stream()).toList());
    return Stream.concat(Stream.of(first), IntStream.range(1, first.descriptor().partitionCount())
        .mapToObj(index -> selectPartition(first, Partitions.formatName(logName, index), index))).toList();
  }

  /**
   * Throws if a site is selected, and a log that no selector matches may be of the same cluster: logs without a common
   * voter have different sites. A site that has another instance of a selected log is known to be a copy.
   */
  public void requireWholeSites() {
    if (selectors.stream().noneMatch(selector -> selector.contains(SITE_SEPARATOR))) {
      return;
    }
    List<Manifest> all = listSiteManifests();
    List<Manifest> selected = all.stream().filter(manifest -> selectors.contains(getSiteName(manifest))).toList();
    Set<String> clusterIds =
        selected.stream().map(manifest -> manifest.keys().getClusterId()).collect(Collectors.toSet());
    Set<Long> logIds = selected.stream().map(manifest -> manifest.descriptor().logId()).collect(Collectors.toSet());
    Set<String> copies = all.stream().filter(manifest -> logIds.contains(manifest.descriptor().logId()))
        .map(this::getSiteName).collect(Collectors.toSet());
    for (Manifest manifest : all) {
      String logName = manifest.keys().logName();
      if (clusterIds.contains(manifest.keys().getClusterId()) && !copies.contains(getSiteName(manifest))
          && listAllManifests(logName).stream().noneMatch(this::isSelected)) {
        requireOne(logName, List.of(), listAllManifests(logName));
      }
    }
  }

  /**
   * Throws unless each of {@code sources} is selected by name or site, or all are of one site that has not taken its
   * cluster id over from another. Otherwise a cluster that still runs may share the id of the lost one. A selected site
   * must have one history of each log.
   */
  public void requireOneSite(List<Manifest> sources) {
    // A copy that runs on one former host of its original has the same site.
    sources.stream().filter(source -> !isNamed(source) && selectors.contains(getSiteName(source)))
        .collect(Collectors.groupingBy(source -> source.descriptor().logId(), TreeMap::new, Collectors.toList()))
        .values().forEach(same -> requireOne(same.getFirst().keys().logName(), omitReplaced(same), same));
    if (sources.stream().anyMatch(source -> !isNamed(source) && !selectors.contains(getSiteName(source)))
        && (countSites(sources) > 1
            || sources.stream().anyMatch(this::isCopyOfOtherSite))) {
      throw new IllegalArgumentException("several sites may have used the cluster id "
          + Names.quote(sources.getFirst().keys().getClusterId())
          + ", so nothing was retired; pass --instance with each site or instance that is lost: "
          + sources.stream().limit(MAX_LISTED_INSTANCE_COUNT).map(this::describeInstance)
              .collect(Collectors.joining(", ")));
    }
  }

  /**
   * A manifest of format 3 names no host. It is of an upgraded site's idle or deleted log, unless a log was restored
   * under the same cluster id, which could then have been that of two sites.
   */
  private long countSites(List<Manifest> sources) {
    List<Manifest> upgraded = sources.stream().filter(source -> source.writer().isPresent()).toList();
    boolean isOneHistory = upgraded.stream().anyMatch(Manifest::hasHostOfFormat3)
        && sources.stream().noneMatch(source -> reader.findPinKey(source).flatMap(RestorePoint::parseSource)
            .filter(origin -> origin.isOfCluster(source.keys().getClusterId())).isPresent());
    return (isOneHistory ? upgraded : sources).stream().map(this::getSiteName).distinct().count();
  }

  private boolean isCopyOfOtherSite(Manifest manifest) {
    return reader.findPinKey(manifest).flatMap(RestorePoint::parseSource)
        .filter(source -> source.isOfCluster(manifest.keys().getClusterId()))
        .filter(source -> listAllManifests(source.logName()).stream()
            .noneMatch(other -> other.keys().equals(source) && hasSameSite(manifest, other)))
        .filter(source -> Retirement.findRetirement(reader, source).stream()
            .flatMap(retired -> retired.hostIds().stream()).noneMatch(manifest::isOfHost))
        .isPresent();
  }

  /** Returns {@code first}, and the selected instances of the later partitions of its log name. */
  public Stream<Manifest> streamPartitions(Manifest first) {
    String logName = Partitions.getLogName(first.keys().logName());
    return Stream.concat(Stream.of(first), IntStream.range(1, first.descriptor().partitionCount()).boxed()
        .flatMap(index -> listManifests(Partitions.formatName(logName, index)).stream()));
  }

  /** Unless they are named, later partitions follow the first one to its site, but not into a replaced history. */
  private Manifest selectPartition(Manifest first, String name, int index) {
    List<Manifest> all = listAllManifests(name).stream()
        .filter(manifest -> manifest.descriptor().logId() == first.descriptor().logId() + index
            && manifest.keys().getClusterId().equals(first.keys().getClusterId()))
        .toList();
    boolean hasNamed = all.stream().anyMatch(this::isNamed);
    requireIntact(name, keys -> selectors.contains(keys.instance()) || !hasNamed && keys.instance()
        .startsWith(first.keys().getClusterId() + "-" + (first.descriptor().logId() + index) + "-"));
    if (all.isEmpty()) {
      throw createMissingPartition(name, "instance " + first.keys().instance());
    }
    if (all.size() > 1 && all.stream().noneMatch(this::isNamed)
        && isReplaced(first, listAllManifests(first.keys().logName()))) {
      return requireOne(name, all, all);
    }
    List<Manifest> candidates = addAbandoned(omitReplaced(all), all);
    return requireOne(name, candidates.size() == 1 || selectors.isEmpty() ? candidates
        : candidates.stream().filter(manifest -> getSiteName(manifest).equals(getSiteName(first))
            || selectors.contains(getSiteName(manifest))).toList(),
        all);
  }

  private boolean hasLaterPartition(String logName) {
    return reader.listLogNames().stream().filter(name -> Partitions.getLogName(name).equals(logName))
        .flatMap(name -> listManifests(name).stream()).anyMatch(manifest -> !isNamed(manifest));
  }

  private ArchiveException createMissingPartition(String name, String owner) {
    return new ArchiveException(ArchiveException.Kind.MISSING, reader.getStore().getUri(), name + "/",
        "the archive lacks partition " + name + " of " + owner);
  }

  boolean isSelected(Manifest manifest) {
    return selectors.isEmpty() || isNamed(manifest) || selectors.contains(manifest.keys().getClusterId())
        || selectors.stream()
            .anyMatch(selector -> selector.contains(SITE_SEPARATOR) && selector.equals(getSiteName(manifest)));
  }

  private List<Manifest> omitReplaced(List<Manifest> manifests) {
    return manifests.stream().anyMatch(this::isNamed)
        ? manifests.stream().filter(this::isNamed).toList()
        : manifests.stream().filter(manifest -> !isReplaced(manifest, manifests)).toList();
  }

  /**
   * Adds the instances with records that a log has replaced by starting again without any entry, or from a trusted disk
   * that lacked some. Unlike a restored backup, that is no choice between two histories.
   */
  private List<Manifest> addAbandoned(List<Manifest> candidates, List<Manifest> manifests) {
    if (candidates.stream().anyMatch(this::isNamed)) {
      return candidates;
    }
    return manifests.stream().filter(manifest -> candidates.contains(manifest)
        || manifest.getRange().endOffset() > manifest.floorOffset()
            && manifests.stream().anyMatch(fork -> isAbandonedBy(manifest, fork))
            && manifests.stream().noneMatch(other -> reader.isRestoredFromEnd(other, manifest)))
        .toList();
  }

  private boolean isAbandonedBy(Manifest manifest, Manifest fork) {
    return fork.listReplaced().contains(manifest.getId())
        && (fork.isForkWithoutSource() || fork.beganByTrust() && !reader.isForkedFromEnd(fork, manifest));
  }

  private boolean isReplaced(Manifest manifest, List<Manifest> others) {
    return others.stream().anyMatch(other -> other.listReplaced().contains(manifest.getId())
        || isNextLogOfName(other, manifest));
  }

  /**
   * Returns whether the site of {@code earlier} has run {@code later} after it had ended that instance. A copy or a
   * discarded history has the same cluster id, and may have any creation version.
   */
  private boolean isNextLogOfName(Manifest later, Manifest earlier) {
    if (!later.keys().getClusterId().equals(earlier.keys().getClusterId())
        || LogDescriptor.getCreationVersion(later.descriptor().logId()) <= LogDescriptor
            .getCreationVersion(earlier.descriptor().logId())
        || later.timeMillis() < earlier.timeMillis() || !reader.isClosed(earlier)
        || !hasSameSite(later, earlier)) {
      return false;
    }
    if (later.deleted()) {
      return reader.isRestoredFromEnd(later, earlier);
    }
    return later.descriptor().isRestored() || later.descriptor().firstOffset() >= earlier.getRange().endOffset();
  }

  private boolean hasSameSite(Manifest later, Manifest earlier) {
    return later.writer().filter(writer -> writer.hostIdsByNodeId().values().stream().anyMatch(earlier::isOfHost))
        .isPresent() || getSiteName(later).equals(getSiteName(earlier));
  }

  private Manifest requireOne(String logName, List<Manifest> candidates, List<Manifest> all) {
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    String subject = "the archive at " + reader.getStore().getUri();
    throw new IllegalArgumentException(all.isEmpty()
        ? subject + " has no log " + Names.quote(logName)
        : "pass --instance with the name, the cluster id or the site of one of the instances of log "
            + Names.quote(logName) + " in " + subject + ": "
            + all.stream().map(this::describeInstance).collect(Collectors.joining(", ")));
  }

  String describeInstance(Manifest manifest) {
    return manifest.keys().instance() + " (site " + getSiteName(manifest) + ", "
        + reader.findPinKey(manifest).flatMap(RestorePoint::parseSource)
            .map(source -> "copied from " + source.instance() + ", ").orElse("")
        + "end offset " + manifest.getRange().endOffset() + (manifest.deleted() ? ", deleted " : ", written ")
        + Instant.ofEpochMilli(manifest.timeMillis()) + ")";
  }

  private String getSiteName(Manifest manifest) {
    if (sites == null) {
      sites = new ArchiveSites(listSiteManifests());
    }
    return manifest.keys().getClusterId() + SITE_SEPARATOR + Long.toHexString(sites.findSiteId(manifest));
  }

  private List<Manifest> listSiteManifests() {
    return reader.listLogNames().stream().flatMap(name -> listAllManifests(name).stream()).toList();
  }

  /** A damaged manifest fails only the selections that could mean its instance. */
  private void requireIntact(String logName, Predicate<ArchiveKeys> couldBeMeant) {
    damagesByInstance.forEach((keys, damage) -> {
      if (keys.logName().equals(logName) && couldBeMeant.test(keys)) {
        throw damage;
      }
    });
  }

  /** Omits the damaged ones. */
  List<Manifest> listAllManifests(String logName) {
    return manifestsByLogName.computeIfAbsent(logName,
        name -> reader.listRequiredManifests(name, damagesByInstance::put));
  }

  private static Stream<String> listFirstNames(String logName) {
    return Stream.of(logName, Partitions.formatName(logName, 0));
  }
}
