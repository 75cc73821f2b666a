package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.space.Budget;
import io.tidemark.core.space.SegmentOverhead;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.ArchiveEndMark;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.SnapshotInfo;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a {@link RetentionState}, and the values derived from them. The command classes change them. */
final class RetentionData {
  private static final int READ_EPOCH_BITS = 53;
  private static final Codec<Image> CODEC = Codec.of(Image.class);

  /** A refusal of appends that is in force, with the facts at its start. */
  record Refusal(long decisionId, long headroomBytes, long bytePosition, long endOffset) {}

  private record Image(long floorOffset, LogSettings settings, long budgetBytes, long fencingToken, boolean canGrow,
      boolean deleted, long originTimeMillis, Optional<Refusal> refusal, List<ConsumerRecord> consumers,
      SnapshotCatalog.Image snapshots, DecisionLog.Image decisions, int formatVersion, long generationId,
      List<String> unregisteredNames, List<Long> abortedUploadIds, Map<String, Long> restoredEndOffsetsByName,
      long extraUploadBytes, boolean unusedFlag, long epochBase, Optional<ArchiveState> archive,
      Optional<PendingRestore> pendingRestore, ConsumerDeclarations.Image declarations,
      Optional<RestoreMark> restoreMark, List<Long> formerLogIds, List<ArchiveEndMark> endMarks,
      Optional<ForgottenNames.Image> forgottenNames, long lastTrustIndex, LostRanges lostRanges,
      Optional<PendingLoss> pendingLoss) {}

  final LogDescriptor descriptor;
  final NavigableMap<String, ConsumerRecord> consumers = new TreeMap<>();
  /** Set during {@link #runRemovals}. */
  @Nullable
  DecisionEvidence seriesEvidence;
  /** The last names that were unregistered and are not in use again, oldest first. Their readers may still run. */
  final SequencedSet<String> unregisteredNames;
  /** {@link Ownership#restoredEndOffset} of those {@link #unregisteredNames} that have one. */
  final Map<String, Long> restoredEndOffsetsByName;
  /** The last uploads that ended without a snapshot, oldest first; empty in format 1. */
  final SequencedSet<Long> abortedUploadIds;
  /** The marks that their stores may lack, oldest first; empty before format 4. */
  final SequencedSet<ArchiveEndMark> endMarks;
  final ForgottenNames forgottenNames = new ForgottenNames();
  final ConsumerDeclarations declarations;
  final SnapshotCatalog snapshots;
  final DecisionLog decisions;
  /** The rules by which entries are applied. A rule that format 1 lacks must not be used before this is raised. */
  int formatVersion;
  /** Changes whenever the log may have been restored, to a value that no discarded history has had. */
  long generationId;
  /** Added to an entry index, which a restore repeats, for a consumer's epoch. Grows with each generation. */
  long epochBase;
  /** The index of the last entry that recorded a trusted disk of an archived log; 0 before format 4. */
  long lastTrustIndex;
  long floorOffset;
  Budget budget;
  long fencingToken;
  boolean canGrow;
  /** What the controller has granted beyond max-bytes, for uploads that free the log; 0 in format 1. */
  long extraUploadBytes;
  boolean deleted;
  /** The time of the first record; until there is one, that of the first retention entry, or 0. */
  long originTimeMillis;
  Optional<Refusal> refusal;
  Optional<ArchiveState> archive;
  Optional<PendingRestore> pendingRestore;
  LostRanges lostRanges;
  Optional<PendingLoss> pendingLoss;
  /** From format 5 on, only the metadata log has one. */
  Optional<RestoreMark> restoreMark;
  /** The logs from whose archives this one was restored, oldest first. No entry reads or changes them. */
  List<Long> formerLogIds;
  /** Not replicated: the budget for which an append or upload has lately waited on this leader, or 0. */
  long requestedBudgetBytes;

  // Caches for the append path; negative until computed.
  private long cachedSafeLimit = -1;
  private long cachedBlobBytes = -1;

  private RetentionData(LogDescriptor descriptor, Image image) {
    this.descriptor = descriptor;
    image.consumers().forEach(this::putConsumer);
    declarations = new ConsumerDeclarations(image.declarations());
    restoreMark = image.restoreMark();
    lostRanges = image.lostRanges();
    pendingLoss = image.pendingLoss();
    snapshots = new SnapshotCatalog(image.snapshots());
    decisions = new DecisionLog(image.decisions());
    formatVersion = FormatVersion.fromField(image.formatVersion());
    generationId = image.generationId();
    epochBase = image.epochBase();
    lastTrustIndex = image.lastTrustIndex();
    unregisteredNames = new LinkedHashSet<>(image.unregisteredNames());
    restoredEndOffsetsByName = new TreeMap<>(image.restoredEndOffsetsByName());
    abortedUploadIds = new LinkedHashSet<>(image.abortedUploadIds());
    image.forgottenNames().ifPresent(forgottenNames::restoreImage);
    floorOffset = image.floorOffset();
    archive = image.archive();
    pendingRestore = image.pendingRestore();
    formerLogIds = image.formerLogIds();
    endMarks = new LinkedHashSet<>(image.endMarks());
    budget = pendingRestore.isPresent()
        ? new Budget(descriptor.initialBudgetBytes(), descriptor.initialSettings())
        : new Budget(image.budgetBytes(), image.settings());
    fencingToken = image.fencingToken();
    canGrow = image.canGrow();
    extraUploadBytes = image.extraUploadBytes();
    deleted = image.deleted();
    originTimeMillis = image.originTimeMillis();
    refusal = image.refusal();
  }

  static RetentionData create(LogDescriptor descriptor) {
    return new RetentionData(descriptor,
        new Image(descriptor.firstOffset(), descriptor.initialSettings(), descriptor.initialBudgetBytes(), 0, false,
            false, 0, Optional.empty(), List.of(), new SnapshotCatalog.Image(List.of(), List.of()),
            DecisionLog.Image.EMPTY,
            FormatVersion.V1, 0, List.of(), List.of(), Map.of(), 0, false, 0,
            Optional.of(ArchiveState.createEmpty(0, descriptor.firstOffset()))
                .filter(_ -> !descriptor.initialSettings().archiveUri().isEmpty()),
            Optional.empty(), ConsumerDeclarations.Image.EMPTY, Optional.empty(), List.of(), List.of(),
            Optional.empty(), 0, LostRanges.NONE, Optional.empty()));
  }

  static RetentionData decode(LogDescriptor descriptor, byte[] bytes) {
    return new RetentionData(descriptor, CODEC.decode(bytes));
  }

  List<SnapshotInfo> listArchivedSnapshots() {
    return archive.map(ArchiveState::archivedSnapshots).orElse(List.of());
  }

  Supplier<byte[]> captureState() {
    Image image = new Image(floorOffset, budget.settings(), budget.totalBytes(), fencingToken, canGrow, deleted,
        originTimeMillis, refusal, List.copyOf(consumers.values()), snapshots.toImage(listArchivedSnapshots()),
        decisions.toImage(),
        formatVersion, generationId, List.copyOf(unregisteredNames), List.copyOf(abortedUploadIds),
        new TreeMap<>(restoredEndOffsetsByName), extraUploadBytes, false, epochBase, archive, pendingRestore,
        declarations.createImage(), restoreMark, formerLogIds, List.copyOf(endMarks),
        forgottenNames.createImage(), lastTrustIndex, lostRanges, pendingLoss);
    return () -> CODEC.encode(image);
  }

  void invalidateCaches() {
    cachedSafeLimit = -1;
    cachedBlobBytes = -1;
  }

  /** Returns the registered consumers, and those of the pending {@link #declarations}. */
  List<ConsumerRecord> listHolders() {
    return Stream.concat(consumers.values().stream().filter(ConsumerRecord::isRegistered), streamPendingConsumers())
        .toList();
  }

  Stream<ConsumerRecord> streamPendingConsumers() {
    return declarations.streamPending(consumers, floorOffset);
  }

  Optional<ConsumerRecord> findPendingConsumer(String name) {
    return declarations.findPending(name, consumers, floorOffset);
  }

  /** Returns the element of {@link #listHolders} with this name. */
  Optional<ConsumerRecord> findHolder(String name) {
    return Optional.ofNullable(consumers.get(name)).filter(ConsumerRecord::isRegistered)
        .or(() -> findPendingConsumer(name));
  }

  /** Runs evictions or unregistrations, and nothing else, without visiting all consumers for each of them. */
  void runRemovals(Runnable removals) {
    seriesEvidence = new DecisionEvidence(this);
    try {
      removals.run();
    } finally {
      seriesEvidence = null;
    }
  }

  /** Returns whether this is partition 0 of a log that has others. */
  boolean isFirstPartition() {
    return descriptor.partitionCount() > 1 && !descriptor.isLaterPartition();
  }

  void putConsumer(ConsumerRecord consumer) {
    consumers.put(consumer.name(), consumer);
  }

  /**
   * Returns the epoch of the readers that do not open {@code consumer}. It is a hash, because entry indexes repeat
   * after a restore and in a log that is created again. It has at most 53 bits, so that JavaScript represents it
   * exactly.
   */
  long computeReadEpoch(ConsumerRecord consumer) {
    byte[] input = ByteBuffer.allocate(3 * Long.BYTES).putLong(descriptor.logId()).putLong(generationId)
        .putLong(consumer.getOwnership().takeoverEpoch()).array();
    return ByteBuffer.wrap(Checksums.createSha256().digest(input)).getLong() >>> (Long.SIZE - READ_EPOCH_BITS) | 1;
  }

  /** Returns the epoch that {@code entry} starts, which exceeds all earlier ones. */
  ConsumerRecord.Epoch computeEpoch(EntryHeader entry) {
    return new ConsumerRecord.Epoch(entry.index(), epochBase);
  }

  void updateOwnerships(UnaryOperator<Ownership> change) {
    consumers.replaceAll((_, consumer) -> consumer.withOwnership(change.apply(consumer.getOwnership())));
  }

  void removeObsoleteSnapshots() {
    // Only the consumers at a snapshot that has a successor affect the result.
    Set<String> seenKinds = new HashSet<>();
    Set<Long> offsets =
        snapshots.listSnapshots().reversed().stream().filter(snapshot -> !seenKinds.add(snapshot.kind()))
            .map(SnapshotInfo::offset).collect(Collectors.toSet());
    snapshots.removeObsolete(floorOffset, budget, offsets.isEmpty() ? List.of()
        : consumers.values().stream().filter(consumer -> offsets.contains(consumer.getCheckpointOffset())).toList(),
        formatVersion);
  }

  /**
   * Returns the stored snapshots that have a successor and from which no consumer restores, in the order of removal:
   * those at the checkpoint of a consumer that declares another kind come last.
   */
  List<SnapshotInfo> listOlderSnapshots() {
    Set<SnapshotInfo> essential = Set.copyOf(listPinnedSnapshots());
    Set<SnapshotInfo> checkpointed = snapshots.findCheckpointed(consumers.values());
    return snapshots.listSnapshots().stream()
        .filter(snapshot -> formatVersion >= FormatVersion.V2 && SnapshotCatalog.getStoredSize(snapshot) > 0
            && !essential.contains(snapshot))
        .sorted(Comparator.comparing(checkpointed::contains)).toList();
  }

  /** Returns the stored snapshots that have a successor, and stay because a consumer restores from them. */
  List<SnapshotInfo> listReplacedSnapshots() {
    Set<String> seenKinds = new HashSet<>();
    return listPinnedSnapshots().stream()
        .filter(snapshot -> !seenKinds.add(snapshot.kind()) && SnapshotCatalog.getStoredSize(snapshot) > 0).toList();
  }

  /** Returns the replaced snapshots that only evictable consumers restore from; none before format 3. */
  List<SnapshotInfo> listEvictableSnapshots() {
    return listReplacedSnapshots().stream().filter(snapshot -> formatVersion >= FormatVersion.V3
        && listRestoringConsumers(snapshot).stream().allMatch(ConsumerRecord::evictable)).toList();
  }

  /** Returns the consumers that keep {@code snapshot} although it has a successor. */
  List<ConsumerRecord> listRestoringConsumers(SnapshotInfo snapshot) {
    return consumers.values().stream().filter(consumer -> consumer.getCheckpointOffset() == snapshot.offset()
        && snapshots.listPinned(List.of(consumer), formatVersion).contains(snapshot)).toList();
  }

  List<SnapshotInfo> listPinnedSnapshots() {
    return snapshots.listPinned(consumers.values(), formatVersion);
  }

  /**
   * Returns whether a cut to {@code targetOffset} evicts the consumer: it is evictable, and its checkpoint or, from
   * format 2 on, the snapshot that it restores from is below the target.
   */
  boolean isEvictableBelow(ConsumerRecord consumer, long targetOffset) {
    return consumer.isRegistered() && consumer.evictable() && (consumer.getCheckpointOffset() < targetOffset
        || formatVersion >= FormatVersion.V2 && !consumer.snapshotKind().isEmpty()
            && snapshots.findNewest(consumer.snapshotKind()).map(SnapshotInfo::offset)
                .orElse(floorOffset) < targetOffset);
  }

  String getLogName() {
    return descriptor.name();
  }

  /** Returns the offset that a client's {@code offset} stands for: 0 is the log's first offset. */
  long resolveOffset(long offset) {
    return offset == 0 ? descriptor.firstOffset() : offset;
  }

  boolean isMetadataLog() {
    return descriptor.logId() == LogDescriptor.METADATA_LOG_ID;
  }

  /** Ledgers have this policy, and so do Kafka's compacted topics, whose old records hold current values. */
  boolean keepsEveryRecord() {
    return budget.settings().snapshotPolicy() == LogSettings.SnapshotPolicy.NONE;
  }

  boolean hasPositionPolicy() {
    return budget.settings().snapshotPolicy() == LogSettings.SnapshotPolicy.POSITION;
  }

  /** Returns the part of the budget that snapshots, uploads and decision pages take. */
  long getBlobBytes() {
    if (cachedBlobBytes < 0) {
      cachedBlobBytes = getSnapshotBytes() + Math.min(decisions.getPageBytes(), budget.getPageBytes());
    }
    return cachedBlobBytes;
  }

  /** Returns the snapshot quota, or what snapshots, uploads and the room for the next one take if that is more. */
  long getSnapshotBytes() {
    boolean declaresKind =
        archive.isEmpty() && streamLimits(_ -> false).anyMatch(limit -> limit.isSnapshot() && !limit.name().isEmpty());
    return Math.max(snapshots.getReservedBytes(), budget.getSnapshotQuotaBytes(declaresKind));
  }

  /** Returns the part of the default snapshot quota that nothing uses. It counts toward a refusal, not an eviction. */
  long getUnusedDefaultQuotaBytes() {
    return budget.settings().snapshotBytes() > 0 ? 0 : getSnapshotBytes() - snapshots.getReservedBytes();
  }

  /** Returns the use at which evictable consumers are evicted. */
  long getEvictionBytes() {
    return budget.getEvictionBytes() + getUnusedDefaultQuotaBytes();
  }

  /** Returns the space that the controller has set aside for the log. */
  long getGrantedBytes() {
    return budget.totalBytes() + extraUploadBytes;
  }

  /** Returns whether a new snapshot of {@code kind} would move a limit that is within the first segment. */
  boolean isHoldingKind(SegmentTable segments, String kind) {
    return !kind.isEmpty() && listPinningLimits().stream().anyMatch(
        limit -> limit.isReleasedBy(kind) && segments.findSegment(limit.offset()) == segments.findSegment(floorOffset));
  }

  /** Returns the use of the budget by a log that ends at {@code endBytePosition} and is cut at {@code offset}. */
  long getUsedBytes(SegmentTable segments, long offset, long endBytePosition) {
    int segmentIndex = segments.findSegment(Math.max(offset, getLocalFloorOffset()));
    if (archive.isPresent()) {
      // Segments without records lie below the offset, but stay until they are archived.
      segmentIndex = Math.min(segmentIndex, segments.findSegmentAfterIndex(archive.get().archived().index()));
    }
    return endBytePosition - SegmentOverhead.getChargedPosition(segments, segmentIndex) + getBlobBytes();
  }

  /** Returns the floor, or the end of the missing records above it. */
  long getReadableOffset() {
    return archive.isPresent() ? Math.max(floorOffset, archive.get().missingEndOffset()) : floorOffset;
  }

  /** Returns the mark that is due if the log leaves its archive now. */
  Optional<ArchiveEndMark> findEndMark() {
    String uri = budget.settings().archiveUri();
    return archive.filter(state -> state.storeId() != 0 && !uri.isEmpty()).map(
        state -> new ArchiveEndMark(uri, state.storeId(), getLogName(), descriptor.logId(), state.epoch(), generationId,
            0, state.getLastUploadedIndex(descriptor.logId())));
  }

  long getLocalFloorOffset() {
    return archive.isPresent() ? Math.max(floorOffset, archive.get().localFloorOffset()) : floorOffset;
  }

  /** Returns the offset from which records must stay on the disks. With an archive, nothing else pins them. */
  long getPinnedOffset() {
    return archive.isPresent() ? archive.get().archived().offset() : getSafeLimit();
  }

  /** Returns the limits that pin records on the disks, lowest first. */
  List<FloorLimit> listPinningLimits() {
    return listLimits().stream().filter(limit -> archive.isPresent() == limit.isArchive()).toList();
  }

  /** Returns the lowest limit on the floor, or {@link Long#MAX_VALUE}. The caller bounds it by the visible offset. */
  long getSafeLimit() {
    if (cachedSafeLimit < 0) {
      cachedSafeLimit = computeSafeLimit(_ -> false);
    }
    return cachedSafeLimit;
  }

  /** Returns the safe limit that evicting the consumers that {@code isExcluded} selects would give. */
  long computeSafeLimit(Predicate<ConsumerRecord> isExcluded) {
    return streamLimits(isExcluded).mapToLong(FloorLimit::offset).min().orElse(Long.MAX_VALUE);
  }

  /** Returns all limits on the floor, lowest first. None is below the floor. */
  List<FloorLimit> listLimits() {
    return streamLimits(_ -> false).sorted(FloorLimit.ORDER).toList();
  }

  /** Describes the lowest limit on the floor, with its owner if it has one. */
  String describeHolder() {
    return describeHolder(listLimits().stream().findFirst());
  }

  /**
   * Returns the limit that a refusal's decision names in format 1: the lowest that the log does not evict by itself.
   * Everything else uses {@link RefusalAdvice}.
   */
  Optional<FloorLimit> findRefusalHolder() {
    List<FloorLimit> limits = listLimits();
    return limits.stream().filter(limit -> limit.type() != RetentionExplanation.Type.EVICTABLE_CONSUMER).findFirst()
        .or(() -> limits.stream().findFirst());
  }

  String describeRefusalHolder() {
    return describeHolder(findRefusalHolder());
  }

  private String describeHolder(Optional<FloorLimit> holder) {
    return holder.map(this::describeLimit).orElse("the end of the log");
  }

  String describeLimit(FloorLimit limit) {
    if (limit.isConsumer() && findPendingConsumer(limit.name()).isPresent()) {
      return limit.formatDescription() + " (its registration has not reached this partition; repeat it, or "
          + "unregister it from log '" + Partitions.getLogName(getLogName()) + "')";
    }
    String owner = findOwner(limit);
    return limit.formatDescription() + (owner.isEmpty() ? "" : " (owner: " + owner + ")");
  }

  /** Returns whether {@code limit} is a snapshot that the settings require, whatever consumers there are. */
  boolean outlastsEvictions(FloorLimit limit) {
    return limit.isSnapshot() && (limit.name().isEmpty() || budget.settings().snapshotKinds().contains(limit.name()));
  }

  String findOwner(FloorLimit limit) {
    ConsumerRecord consumer = limit.isConsumer() ? consumers.get(limit.name()) : null;
    return consumer == null ? "" : consumer.owner();
  }

  /** Returns the snapshot that limits the floor for {@code kind}, which is empty for the one that every cut needs. */
  Optional<SnapshotInfo> findCoveringSnapshot(String kind) {
    return kind.isEmpty() && formatVersion >= FormatVersion.V3 ? snapshots.findNewestOfAllKeys()
        : snapshots.findNewest(kind);
  }

  /** Returns the limits of the kinds that holders declare, and of those that the settings require. */
  Stream<FloorLimit> streamSnapshotLimits(Set<String> declaredKinds) {
    Set<String> kinds = new TreeSet<>(budget.settings().snapshotKinds());
    kinds.addAll(declaredKinds);
    if (!hasPositionPolicy()) {
      kinds.add("");
    }
    return kinds.stream().map(kind -> {
      Optional<SnapshotInfo> newest = findCoveringSnapshot(kind);
      return new FloorLimit(RetentionExplanation.Type.SNAPSHOT, kind,
          newest.map(SnapshotInfo::offset).orElse(floorOffset), newest.isPresent());
    });
  }

  private Stream<FloorLimit> streamLimits(Predicate<ConsumerRecord> isExcluded) {
    Stream.Builder<FloorLimit> limits = Stream.builder();
    Set<String> kinds = new TreeSet<>();
    for (ConsumerRecord consumer : listHolders()) {
      if (!isExcluded.test(consumer)) {
        limits.add(FloorLimit.ofConsumer(consumer));
        if (!consumer.snapshotKind().isEmpty()) {
          kinds.add(consumer.snapshotKind());
        }
      }
    }
    streamSnapshotLimits(kinds).forEach(limits::add);
    archive.ifPresent(
        state -> limits
            .add(new FloorLimit(RetentionExplanation.Type.ARCHIVE, "archive", state.archived().offset(), true)));
    return limits.build();
  }
}
