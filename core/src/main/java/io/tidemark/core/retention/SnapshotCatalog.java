package io.tidemark.core.retention;

import io.tidemark.core.space.Budget;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The retained snapshots and the open uploads of a log. Invariant: no retained snapshot is below the floor. */
public final class SnapshotCatalog {
  /** The kind of the snapshots that the log publishes itself under {@code snapshot-policy=position}. */
  static final String POSITION_KIND = "position";

  private static final Pattern SHARD_KIND = Pattern.compile("(?<kind>.*)\\.(?<index>\\d{1,4})-of-(?<count>\\d{1,4})");
  /** The suffixes are those that {@link io.tidemark.protocol.model.RecordFilter} adds to a kind. */
  private static final Pattern FILTERED_KIND = Pattern.compile(".*\\.[0-9a-f]{16}(\\.\\d+-of-\\d+)?");
  private static final Comparator<SnapshotInfo> ORDER = Comparator.comparingLong(SnapshotInfo::offset)
      .thenComparingLong(SnapshotInfo::snapshotId);

  /** Bytes reserved for a stored snapshot. Only the leader of {@code term} receives its chunks. */
  public record Upload(long snapshotId, long term, String kind, long offset, long sizeBytes, String actor,
      boolean unrestricted) {}

  record Image(List<SnapshotInfo> snapshots, List<Upload> uploads, List<Long> unrestrictedIds) {
    Image(List<SnapshotInfo> snapshots, List<Upload> uploads) {
      this(snapshots, uploads, List.of());
    }
  }

  private final List<SnapshotInfo> snapshots;
  private final List<Upload> uploads;
  /** Kept outside of {@link SnapshotInfo}, which is part of each decision. May name removed snapshots. */
  private final Set<Long> unrestrictedIds;

  SnapshotCatalog(Image image) {
    snapshots = new ArrayList<>(image.snapshots());
    uploads = new ArrayList<>(image.uploads());
    unrestrictedIds = new HashSet<>(image.unrestrictedIds());
  }

  /** Keeps the marks of {@code archivedSnapshots} too, since a restore can return to those. */
  Image toImage(List<SnapshotInfo> archivedSnapshots) {
    return new Image(List.copyOf(snapshots), List.copyOf(uploads), listUnrestrictedIds(archivedSnapshots));
  }

  /** Returns the retained snapshots in the order of their offsets. */
  public List<SnapshotInfo> listSnapshots() {
    return List.copyOf(snapshots);
  }

  /** Returns the ids of the snapshots whose publisher could publish any kind, and thus did not become its owner. */
  public List<Long> listUnrestrictedIds() {
    return listUnrestrictedIds(List.of());
  }

  private List<Long> listUnrestrictedIds(List<SnapshotInfo> archivedSnapshots) {
    return Stream.concat(snapshots.stream(), archivedSnapshots.stream()).map(SnapshotInfo::snapshotId)
        .filter(unrestrictedIds::contains).distinct().toList();
  }

  public List<Upload> listUploads() {
    return List.copyOf(uploads);
  }

  /** Returns the open uploads of {@code kind}; an empty one stands for the default kind. */
  public List<Upload> listUploadsOf(String kind) {
    return uploads.stream().filter(upload -> upload.kind().equals(kind.isEmpty() ? SnapshotInfo.DEFAULT_KIND : kind))
        .toList();
  }

  public Optional<SnapshotInfo> findSnapshot(long snapshotId) {
    return snapshots.stream().filter(snapshot -> snapshot.snapshotId() == snapshotId).findAny();
  }

  public Optional<Upload> findUpload(long snapshotId) {
    return uploads.stream().filter(upload -> upload.snapshotId() == snapshotId).findAny();
  }

  /** Returns the snapshot of {@code kind} with the highest offset; an empty kind matches all. */
  Optional<SnapshotInfo> findNewest(String kind) {
    return snapshots.reversed().stream().filter(snapshot -> kind.isEmpty() || snapshot.kind().equals(kind)).findFirst();
  }

  /** Returns the newest snapshot that covers all keys: alone, or with snapshots of the other shards that are as new. */
  Optional<SnapshotInfo> findNewestOfAllKeys() {
    Map<String, Set<String>> indexesByFamily = new HashMap<>();
    for (SnapshotInfo snapshot : snapshots.reversed()) {
      if (hasFilterSuffix(snapshot.kind())) {
        continue;
      }
      Matcher shard = SHARD_KIND.matcher(snapshot.kind());
      if (!shard.matches()) {
        return Optional.of(snapshot);
      }
      Set<String> indexes =
          indexesByFamily.computeIfAbsent(shard.group("kind") + "/" + shard.group("count"), _ -> new HashSet<>());
      indexes.add(shard.group("index"));
      if (indexes.size() >= Integer.parseInt(shard.group("count"))) {
        return Optional.of(snapshot);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns what a reader restores from: its own kind, else what needs no particular kind of reader, else any of all
   * records.
   */
  Optional<SnapshotInfo> findRestorable(String kind) {
    return findRestorable(kind, _ -> true);
  }

  /** Like {@link #findRestorable(String)}, among the newest snapshots of each kind that {@code isEligible} accepts. */
  Optional<SnapshotInfo> findRestorable(String kind, Predicate<SnapshotInfo> isEligible) {
    Stream<SnapshotInfo> preferred =
        Stream.of(kind.isEmpty() ? POSITION_KIND : kind, POSITION_KIND, SnapshotInfo.DEFAULT_KIND)
            .flatMap(candidate -> findNewest(candidate).stream());
    Stream<SnapshotInfo> other = snapshots.reversed().stream().filter(SnapshotCatalog::coversAllRecords).limit(1);
    return Stream.concat(preferred, other).filter(isEligible).findFirst();
  }

  private static boolean coversAllRecords(SnapshotInfo snapshot) {
    return !SHARD_KIND.matcher(snapshot.kind()).matches() && !hasFilterSuffix(snapshot.kind());
  }

  static boolean hasFilterSuffix(String kind) {
    return FILTERED_KIND.matcher(kind).matches();
  }

  boolean hasSnapshotAt(long offset) {
    return snapshots.stream().anyMatch(snapshot -> snapshot.offset() == offset);
  }

  long getStoredBytes() {
    return snapshots.stream().mapToLong(SnapshotCatalog::getStoredSize).sum();
  }

  long getUploadBytes() {
    return uploads.stream().mapToLong(Upload::sizeBytes).sum();
  }

  /** Returns the bytes stored, plus room for the open uploads or else for one more of the largest size so far. */
  long getReservedBytes() {
    return getStoredBytes()
        + Math.max(getUploadBytes(), snapshots.stream().mapToLong(SnapshotCatalog::getStoredSize).max().orElse(0));
  }

  void addSnapshot(SnapshotInfo snapshot) {
    snapshots.add(snapshot);
    snapshots.sort(ORDER);
  }

  void markUnrestricted(long snapshotId, List<SnapshotInfo> archivedSnapshots) {
    unrestrictedIds.retainAll(new HashSet<>(listUnrestrictedIds(archivedSnapshots)));
    unrestrictedIds.add(snapshotId);
  }

  void removeSnapshots(List<SnapshotInfo> removed) {
    snapshots.removeAll(removed);
  }

  void addUpload(Upload upload) {
    uploads.add(upload);
  }

  void removeUpload(long snapshotId) {
    uploads.removeIf(upload -> upload.snapshotId() == snapshotId);
  }

  /**
   * Returns the snapshots that only the floor removes: the newest of each kind, and those being restored from. Among
   * several of one kind at a consumer's checkpoint, format 2 takes the newest, and the newest when it was opened.
   */
  List<SnapshotInfo> listPinned(Collection<ConsumerRecord> consumers, int formatVersion) {
    Set<String> seenKinds = new HashSet<>();
    List<SnapshotInfo> essential = new ArrayList<>();
    Map<String, SnapshotInfo> successorsByKind = new HashMap<>();
    Map<Long, List<ConsumerRecord>> consumersByOffset =
        consumers.stream().collect(Collectors.groupingBy(ConsumerRecord::getCheckpointOffset));
    for (SnapshotInfo snapshot : snapshots.reversed()) {
      Optional<SnapshotInfo> newerCopy = Optional.ofNullable(successorsByKind.put(snapshot.kind(), snapshot))
          .filter(successor -> formatVersion >= FormatVersion.V2 && successor.offset() == snapshot.offset());
      List<ConsumerRecord> readers = consumersByOffset.getOrDefault(snapshot.offset(), List.of());
      if (seenKinds.add(snapshot.kind()) || readers.stream().anyMatch(consumer -> isRestoring(consumer, snapshot)
          && newerCopy.filter(copy -> copy.snapshotId() < consumer.getEpochIndex()
              || snapshot.snapshotId() > consumer.getEpochIndex())
              .isEmpty())) {
        essential.add(snapshot);
      }
    }
    return essential;
  }

  /**
   * Removes snapshots below the floor, and then older ones that exceed the count per kind or the byte budget. One at
   * the checkpoint of a consumer that restores from another kind is exempt from both.
   */
  void removeObsolete(long floorOffset, Budget budget, Collection<ConsumerRecord> consumers, int formatVersion) {
    snapshots.removeIf(snapshot -> snapshot.offset() < floorOffset);
    Set<SnapshotInfo> essential = new HashSet<>(listPinned(consumers, formatVersion));
    Set<SnapshotInfo> checkpointed = formatVersion >= FormatVersion.V2 ? findCheckpointed(consumers) : Set.of();
    Map<String, Integer> countsByKind = new HashMap<>();
    for (SnapshotInfo snapshot : listSnapshots().reversed()) {
      if (countsByKind.merge(snapshot.kind(), 1, Integer::sum) > budget.settings().snapshotsPerKind()
          && !essential.contains(snapshot) && !checkpointed.contains(snapshot)) {
        snapshots.remove(snapshot);
      }
    }
    for (SnapshotInfo snapshot : listSnapshots()) {
      if (getStoredSize(snapshot) > 0 && !essential.contains(snapshot) && !checkpointed.contains(snapshot)) {
        if (getReservedBytes() <= budget.getSnapshotBytes()) {
          return;
        }
        snapshots.remove(snapshot);
      }
    }
  }

  /** Returns the newest snapshot of each kind at each checkpoint of a registered consumer. */
  Set<SnapshotInfo> findCheckpointed(Collection<ConsumerRecord> consumers) {
    Set<Long> offsets = consumers.stream().filter(ConsumerRecord::isRegistered)
        .map(ConsumerRecord::getCheckpointOffset).collect(Collectors.toSet());
    Map<Map.Entry<String, Long>, SnapshotInfo> newest = new HashMap<>();
    snapshots.stream().filter(snapshot -> offsets.contains(snapshot.offset()))
        .forEach(snapshot -> newest.put(Map.entry(snapshot.kind(), snapshot.offset()), snapshot));
    return new HashSet<>(newest.values());
  }

  static long getStoredSize(SnapshotInfo snapshot) {
    return snapshot.form() == SnapshotInfo.Form.STORED ? snapshot.sizeBytes() : 0;
  }

  private static boolean isRestoring(ConsumerRecord consumer, SnapshotInfo snapshot) {
    return consumer.isRegistered() && consumer.getCheckpointOffset() == snapshot.offset()
        && (consumer.snapshotKind().isEmpty() || consumer.snapshotKind().equals(snapshot.kind()));
  }

  /** Returns {@code kind}, or throws {@link IllegalArgumentException} if no client may publish it. */
  public static String requireValidKind(String kind) {
    if (Names.requireValidName("snapshot kind", kind).equals(POSITION_KIND)) {
      throw new IllegalArgumentException(
          "snapshot kind '" + kind + "' is reserved for snapshot-policy=position; choose another");
    }
    return kind;
  }
}
