package io.tidemark.server.archive;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveTree;
import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.IndexExtension;
import io.tidemark.archive.Manifest;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.runtime.ArchiveResources;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.service.ReplicaAccess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the archived point during one leadership. It divides the committed entries into uploads, then stores the index
 * and a manifest, and only then proposes the commit. A new leader continues from the committed point alone.
 */
final class ArchiveCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCoordinator.class);
  private static final int MAX_ENTRY_TASK_COUNT = 16;
  private static final int MAX_ACTIVE_BLOB_COUNT = 4;
  /** After this many failures, the records no longer wait for a blob that a restored log has yet to copy. */
  private static final int MAX_INHERITED_BLOB_FAILURE_COUNT = 6;

  /** Failures are recorded in the log once no commit has succeeded for this long. */
  private static final long PROBLEM_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A call to a store that hangs fails much later than this. */
  private static final long STALL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ArchiveAccess archive;
  private final ReplicaAccess replica;
  private final Leader leader;
  private final long term;
  private final long epoch;
  private final UploadDispatcher dispatcher;
  private final ArchiveCleaner cleaner;
  private final SiteAccessUploader siteAccess;
  private final StoreProbe storeProbe;
  private final InstanceClaim claim;
  private final FloorSnapshots floorSnapshots;
  private final Predicate<String> isBlobVerified;
  private final Deque<UploadDispatcher.Task> entryTasks = new ArrayDeque<>();
  private final Map<String, UploadDispatcher.Task> blobTasks = new TreeMap<>();
  /** The blobs that commits omit until this replica has them. A restore finds them in the source, if intact. */
  private final Set<String> deferredBlobNames = new TreeSet<>();
  private long plannedIndex;
  /** That of the last archived object. This replica's segment can start earlier, if a full disk has merged two. */
  private long minCheckpointIndex;

  /** The last entry that is a reason to upload. The archive's own commands are none, or no log would be idle. */
  private long dueIndex;

  /** An index at or after the deletion of the log, or {@link Long#MAX_VALUE}. */
  private long deletionIndex = Long.MAX_VALUE;
  private long intervalStartNanos;
  /** When the last commit completed, or when there was last nothing to upload. */
  private long progressNanos;
  private long manifestCount;

  /** Whether a majority of the voters has read the store's marker during this leadership. */
  private boolean storeConfirmed;
  private boolean instanceClaimed;
  /** Whether this leadership has stored the object that tells a lost manifest from one that was never written. */
  private boolean startStored;
  private boolean probingAfterFailure;
  private boolean committing;
  private int commitFailureCount;
  private long commitRetryNanos;
  private OptionalLong firstFailureNanos = OptionalLong.empty();
  private boolean problemReported;
  private ArchivedAccess access = ArchivedAccess.EMPTY;
  private long grantVersion = -1;
  private long grantCheckNanos;

  ArchiveCoordinator(ArchiveAccess archive, Leader leader, Predicate<String> isBlobVerified) {
    this.isBlobVerified = isBlobVerified;
    this.archive = archive;
    this.leader = leader;
    replica = archive.replica();
    term = replica.getRaft().getTerm();
    ArchiveState state = archive.findState().orElseThrow();
    epoch = state.epoch();
    dispatcher = new UploadDispatcher(archive, leader, this::isCurrent, this::continueUploads, this::recordFailure);
    cleaner = new ArchiveCleaner(archive, this::isCurrent);
    siteAccess = new SiteAccessUploader(archive);
    storeProbe = new StoreProbe(archive, leader, this::isCurrent);
    claim = new InstanceClaim(archive, this::isCurrent, this::proposeCommit, this::onInstanceClaimed, this::failCommit);
    floorSnapshots = new FloorSnapshots(archive);
    dueIndex = replica.getVisibleTail().getIndex();
    // The previous leader may have waited for most of an interval.
    intervalStartNanos = replica.getNanoTime() - getIntervalNanos();
    commitRetryNanos = replica.getNanoTime();
    grantCheckNanos = replica.getNanoTime();
    progressNanos = replica.getNanoTime();
  }

  /** Returns false once the leadership or the archive has ended. */
  boolean isCurrent() {
    return replica.findReadyLeader() == leader
        && archive.findState().filter(state -> state.epoch() == epoch && !state.closed()).isPresent();
  }

  void close() {
    siteAccess.releaseClaim();
  }

  void onEntryApplied(EntryHeader header) {
    if (header.type() != EntryType.LEADER_COMMAND
        || archive.findState().filter(state -> state.commandIndex() == header.index()).isEmpty()) {
      markDue(header.index());
    }
  }

  OptionalLong getDeadlineNanos() {
    if (!entryTasks.isEmpty() || !instanceClaimed || replica.getState().isDeleted()
        || replica.getRaft().getSegments().getLastStart().getIndex() > plannedIndex) {
      return OptionalLong.of(replica.getNanoTime());
    }
    return Deadlines.findEarliest(cleaner.getDeadlineNanos(),
        Deadlines.createIf(replica.context().config().security().tlsFiles().isPresent() || !deferredBlobNames.isEmpty(),
            grantCheckNanos + getIntervalNanos()),
        Deadlines.createIf(dueIndex > plannedIndex, intervalStartNanos + getIntervalNanos()));
  }

  void continueUploads() {
    if (!isCurrent()) {
      return;
    }
    if (instanceClaimed && entryTasks.isEmpty()) {
      progressNanos = replica.getNanoTime();
    } else if (replica.getNanoTime() - progressNanos > STALL_DELAY_NANOS) {
      probeAfterFailure();
    }
    boolean canCommit = !committing && replica.getNanoTime() - commitRetryNanos >= 0;
    if (!instanceClaimed) {
      if (canCommit && storeConfirmed) {
        committing = true;
        claim.claimInstance();
      } else if (canCommit) {
        confirmStore();
      }
      return;
    }
    if (replica.getState().isDeleted() && deletionIndex == Long.MAX_VALUE) {
      deletionIndex = replica.getVisibleTail().getIndex();
      dueIndex = deletionIndex;
    }
    if (deferredBlobNames.removeIf(isBlobVerified)) {
      markDue(replica.getVisibleTail().getIndex());
    }
    refreshGrants();
    floorSnapshots.refreshSelection();
    planEntryTasks();
    entryTasks.forEach(dispatcher::continueTask);
    if (!entryTasks.isEmpty() && continueBlobTasks() && canCommit) {
      commitUploads();
    }
    cleaner.runDueWork();
  }

  /** The log can change to another store for as long as nothing is archived. */
  private void confirmStore() {
    ArchiveState state = archive.findState().orElseThrow();
    boolean isRevisable = state.isStoreRevisable(replica.context().nodeDirectory().getClusterFormat());
    Runnable onConfirmed = () -> {
      committing = false;
      storeConfirmed = true;
      continueUploads();
    };
    committing = true;
    storeProbe.findStore(isRevisable ? 0 : state.storeId(), storeId -> {
      if (storeId == state.storeId()) {
        onConfirmed.run();
      } else {
        proposeCommit(new LeaderCommand.IdentifyArchiveStore(epoch, storeId), onConfirmed);
      }
    }, this::failCommit);
  }

  private void onInstanceClaimed() {
    ArchiveState state = archive.findState().orElseThrow();
    if (state.roots().isEmpty()) {
      startUploads(0);
    } else {
      archive.runOnTree(tree -> tree.readObjectNode(range -> range.lastIndex() == state.archived().index()),
          node -> startUploads(node.checkpointIndex()), failure -> {
            if (failure.code() == ErrorCode.CORRUPT_DATA) {
              startUploads(0);
            } else if (isCurrent()) {
              failCommit(failure);
            }
          });
    }
  }

  private void startUploads(long lastCheckpointIndex) {
    if (!isCurrent()) {
      return;
    }
    ArchiveState state = archive.findState().orElseThrow();
    minCheckpointIndex = lastCheckpointIndex;
    cleaner.keepObjectsUpTo(claim.getStoredIndex());
    plannedIndex = state.roots().isEmpty()
        ? replica.getExtent().findSegmentStart(state.archived().offset()).getIndex()
        : state.archived().index();
    committing = false;
    instanceClaimed = true;
    continueUploads();
  }

  /** The probe moves the leadership if this node is the reason why uploads fail or stall. */
  private void probeAfterFailure() {
    if (storeConfirmed && !probingAfterFailure) {
      probingAfterFailure = true;
      storeProbe.checkWrites(archive.findState().orElseThrow().storeId(),
          () -> replica.scheduleTask(PROBLEM_DELAY_NANOS, () -> probingAfterFailure = false));
    }
  }

  /** Grants are not entries of this log, so a change causes an upload of the last commit's own entry. */
  private void refreshGrants() {
    grantCheckNanos = replica.getNanoTime();
    siteAccess.uploadIfChanged();
    ArchiveResources.GrantSource source = archive.resources().getGrantSource();
    long version = source.getVersion().getAsLong();
    if (version != grantVersion && !committing) {
      grantVersion = version;
      ArchivedAccess current = source.describeAccess().apply(replica.context().descriptor().name());
      if (!current.hasSameContent(access)) {
        markDue(replica.getVisibleTail().getIndex());
      }
      access = current;
    }
  }

  private void onHostsChanged() {
    markDue(replica.getVisibleTail().getIndex());
    replica.context().requestDeadlineCheck();
  }

  private void markDue(long index) {
    if (dueIndex <= plannedIndex) {
      intervalStartNanos = replica.getNanoTime();
    }
    dueIndex = index;
  }

  /** The removal of a deleted log waits for its last upload. */
  private long getIntervalNanos() {
    return replica.getState().isDeleted() ? 0
        : TimeUnit.MILLISECONDS.toNanos(replica.getState().getSettings().archiveIntervalMillis());
  }

  /** A task ends with its segment, or with the applied entries once the interval has passed. */
  private void planEntryTasks() {
    SegmentTable segments = replica.getRaft().getSegments();
    while (entryTasks.size() < MAX_ENTRY_TASK_COUNT) {
      int segmentIndex = segments.findSegmentAfterIndex(plannedIndex);
      boolean isComplete = segmentIndex + 1 < segments.getStarts().size();
      if (!isComplete && floorSnapshots.getRequiredIndex() <= plannedIndex
          && (dueIndex <= plannedIndex || replica.getNanoTime() - intervalStartNanos < getIntervalNanos())) {
        return;
      }
      LogTail start = segments.getStarts().get(segmentIndex);
      LogTail end = isComplete ? segments.getStarts().get(segmentIndex + 1) : replica.getVisibleTail();
      if (start.getIndex() > plannedIndex) {
        recordFailure(
            "the leader, node " + replica.getNodeId() + ", has lost the segment of entry " + (plannedIndex + 1)
                + "; transfer the leadership");
        return;
      }
      claim.refreshHosts(this::onHostsChanged);
      entryTasks.add(new UploadDispatcher.Task(new ArchiveMessage.UploadEntries(replica.getLogId(), term, epoch,
          Math.max(start.getIndex(), minCheckpointIndex), plannedIndex + 1, end.getIndex()),
          end.bytePosition() - start.bytePosition()));
      plannedIndex = end.getIndex();
      intervalStartNanos = replica.getNanoTime();
    }
  }

  /** Returns whether the archive has every retained snapshot and decision page that the planned entries introduce. */
  private boolean continueBlobTasks() {
    ArchiveState state = archive.findState().orElseThrow();
    Map<String, Long> sizesByName = new LinkedHashMap<>();
    listPlannedSnapshots().stream().filter(snapshot -> !state.snapshotIds().contains(snapshot.snapshotId()))
        .forEach(
            snapshot -> sizesByName.put(BlobNames.formatSnapshotName(snapshot.snapshotId()), snapshot.sizeBytes()));
    DecisionLog decisions = replica.getState().getDecisions();
    LongStream.range(Math.max(state.nextPageIndex(), decisions.getFirstPageIndex()), decisions.getNextPageIndex())
        .forEach(pageIndex -> sizesByName.put(BlobNames.formatPageName(pageIndex), 0L));
    blobTasks.keySet().retainAll(sizesByName.keySet());
    sizesByName.forEach((name, sizeBytes) -> blobTasks.computeIfAbsent(name,
        _ -> new UploadDispatcher.Task(new ArchiveMessage.UploadBlob(replica.getLogId(), term, epoch, name),
            sizeBytes)));
    // Once one blob is deferred, the others that wait behind its copy need no attempts of their own.
    boolean defers = archive.isRestored() && blobTasks.entrySet().stream()
        .anyMatch(task -> task.getValue().getFailureCount() >= MAX_INHERITED_BLOB_FAILURE_COUNT
            && task.getValue().objects.isEmpty() && !isBlobVerified.test(task.getKey()));
    deferredBlobNames.clear();
    blobTasks.forEach((name, task) -> {
      if (defers && task.objects.isEmpty() && !isBlobVerified.test(name)) {
        deferredBlobNames.add(name);
      }
    });
    List<UploadDispatcher.Task> unfinished = blobTasks.entrySet().stream()
        .filter(task -> task.getValue().objects.isEmpty() && !deferredBlobNames.contains(task.getKey()))
        .map(Map.Entry::getValue).limit(MAX_ACTIVE_BLOB_COUNT).toList();
    unfinished.forEach(dispatcher::continueTask);
    return unfinished.isEmpty();
  }

  private List<SnapshotInfo> listPlannedSnapshots() {
    List<Long> archivedIds = archive.findState().orElseThrow().snapshotIds();
    return replica.getState().getSnapshots().listSnapshots().stream()
        .filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED && (snapshot.snapshotId() <= plannedIndex
            || floorSnapshots.isSelected(snapshot) || archivedIds.contains(snapshot.snapshotId())))
        .toList();
  }

  private void commitUploads() {
    ArchiveState state = archive.findState().orElseThrow();
    List<UploadDispatcher.Task> finished = entryTasks.stream().takeWhile(task -> task.objects.isPresent()).toList();
    if (finished.isEmpty()) {
      return;
    }
    List<ArchiveRef> objects = finished.stream().flatMap(task -> task.objects.orElseThrow().stream()).toList();
    // A longer backlog is committed in steps, because only a commit lets the disks free space.
    long requiredIndex = floorSnapshots.getRequiredIndex();
    if (objects.getLast().range().lastIndex() < requiredIndex && requiredIndex <= plannedIndex) {
      return;
    }
    ArchiveKeys keys = archive.getKeys();
    var index = IndexExtension.appendObjects(state.roots(), objects, keys, term, archive.random().nextLong());
    List<Long> snapshotIds = listPlannedSnapshots().stream().map(SnapshotInfo::snapshotId)
        .filter(id -> !deferredBlobNames.contains(BlobNames.formatSnapshotName(id))).toList();
    long nextPageIndex = deferredBlobNames.stream().flatMapToLong(name -> BlobNames.parsePageIndex(name).stream()).min()
        .orElse(replica.getState().getDecisions().getNextPageIndex());
    boolean closes = objects.getLast().range().lastIndex() >= deletionIndex;
    var manifest = new Manifest(keys, replica.context().descriptor(), index.roots(),
        archive.getView().getReadableOffset(), snapshotIds, replica.context().replica().getTimeMillis(), access,
        closes, claim.describeWriter(), state.missingEndOffset());
    String manifestName = ArchiveKeys.formatName(term, ++manifestCount);
    var command = new LeaderCommand.CommitArchive(epoch, state.archived().index(), index.keptRootCount(),
        index.listAddedRoots(), snapshotIds, nextPageIndex, closes);
    boolean hasCommitted = startStored;
    committing = true;
    archive.runOnTree(
        tree -> (commitFailureCount == 0 ? CompletableFuture.completedFuture(null) : tree.checkStore())
            .thenCompose(_ -> index.putNodes(tree.store()))
            .thenCompose(_ -> manifest.putManifest(tree.store(), manifestName))
            .thenCompose(_ -> hasCommitted
                ? CompletableFuture.completedFuture(null)
                : tree.store().putObject(keys.getStartKey(), List.of(new byte[1])))
            // The store may have been replaced by an older copy since the upload was verified.
            .thenCompose(_ -> new ArchiveTree(tree.store(), tree.cache(), objects).checkStore())
            .thenCompose(_ -> manifest.isNewest(tree.store(), manifestName)),
        isNewest -> {
          if (isNewest) {
            proposeCommit(command, () -> {
              entryTasks.removeAll(finished);
              completeCommit(manifestName);
            });
          } else if (isCurrent()) {
            claim.forkInstance("it has a manifest of a higher term");
          }
        }, this::failCommit);
  }

  /** A later leader may have stored a newer manifest, so this one must be committed within its term or never. */
  private void proposeCommit(LeaderCommand command, Runnable onCommitted) {
    if (!isCurrent()) {
      return;
    }
    replica.proposeCommand(command, response -> replica.scheduleTask(0, () -> {
      if (response instanceof Failure failure) {
        failCommit(failure);
      } else if (isCurrent()) {
        onCommitted.run();
      }
    }));
  }

  private void completeCommit(String manifestName) {
    if (problemReported) {
      LOGGER.info("log {}: uploads to the archive succeed again", replica.context().descriptor().name());
    }
    committing = false;
    startStored = true;
    commitFailureCount = 0;
    progressNanos = replica.getNanoTime();
    firstFailureNanos = OptionalLong.empty();
    problemReported = false;
    ArchiveState state = archive.findState().orElseThrow();
    if (state.expiredOffset() < replica.getState().getFloor().offset()) {
      markDue(replica.getVisibleTail().getIndex());
    }
    cleaner.onCommit(manifestName);
    continueUploads();
  }

  private void failCommit(Failure failure) {
    committing = false;
    commitRetryNanos = replica.getNanoTime() + UploadDispatcher.computeRetryDelayNanos(++commitFailureCount);
    recordFailure(failure.message());
  }

  private void recordFailure(String problem) {
    long nowNanos = replica.getNanoTime();
    archive.uploadFailures().recordFailure(nowNanos);
    firstFailureNanos = OptionalLong.of(firstFailureNanos.orElse(nowNanos));
    if (nowNanos - firstFailureNanos.getAsLong() < PROBLEM_DELAY_NANOS || !isCurrent()) {
      return;
    }
    probeAfterFailure();
    if (!problemReported) {
      problemReported = true;
      LOGGER.warn("log {}: uploads to the archive fail, and are retried: {}", replica.context().descriptor().name(),
          problem);
      replica.proposeCommand(new LeaderCommand.RecordArchiveProblem(epoch,
          problem.substring(0, Math.min(problem.length(), Limits.MAX_TEXT_LENGTH))), _ -> {});
    }
  }
}
