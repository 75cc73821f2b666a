package io.tidemark.server.snapshot;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.archive.ArchiveAccess;
import io.tidemark.server.repair.SpaceService;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.service.ReplicaAccess;
import io.tidemark.storage.blob.BlobStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a replica's blobs match its applied state: writes pages, fetches what is missing, deletes what is not. */
public final class BlobReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobReconciler.class);
  private static final long RECONCILE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Each attempt fills the disk, which the node's other replicas need too. */
  private static final long DISK_FULL_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The parts of the state that decide which blobs are required. */
  private record Requirements(List<SnapshotInfo> snapshots, long firstPageIndex, long nextPageIndex) {}

  private final ReplicaAccess replica;
  private final BlobVerifier verifier;
  private final SnapshotReceiver receiver;
  private final SpaceService space;
  private final ArchiveAccess archive;
  /** Required blobs that are absent, damaged or of another history, in the order in which they will be fetched. */
  private final Set<String> fetchQueue = new LinkedHashSet<>();
  private final Set<String> damagedNames = new TreeSet<>();
  /** The blobs of {@code fetchQueue} for which the disk had no room. */
  private final Set<String> oversizedNames = new TreeSet<>();
  private final Set<String> writingPages = new TreeSet<>();
  private @Nullable Requirements reconciledRequirements;
  private long reconciledIndex;
  private long nextReconcileNanos;
  private long nextFetchNanos;
  private boolean fetching;
  private boolean unreferencedBlobsDeleted;
  /** The peer that supplied the last blob. The next fetch begins there, so that a dead peer costs only one timeout. */
  private int sourceNodeId;

  public BlobReconciler(ReplicaAccess replica, BlobVerifier verifier, SnapshotReceiver receiver, SpaceService space,
      ArchiveAccess archive) {
    this.archive = archive;
    this.space = space;
    this.replica = replica;
    this.verifier = verifier;
    this.receiver = receiver;
    nextReconcileNanos = replica.getNanoTime();
    nextFetchNanos = nextReconcileNanos;
  }

  /**
   * Stores the page that the state has filled. It is durable before any later checkpoint, so a replica that applies
   * the entry which removes those decisions from the state cannot lose them in a crash. A blob of an earlier run with
   * the same name is read first, and replaced only if it is of another history: replay must need no free space.
   */
  public void writeDuePage() {
    DecisionLog decisions = replica.getState().getDecisions();
    if (!decisions.isPageDue()) {
      return;
    }
    String name = BlobNames.formatPageName(decisions.getNextPageIndex());
    BlobVerifier.Identity identity = BlobVerifier.Identity.ofPage(decisions.listRecent());
    if ((verifier.isLoading(name) || needsWrite(name, identity)) && writingPages.add(name)) {
      byte[] content = decisions.encodeNextPage();
      verifier.loadIdentity(name, this::reportDamage, () -> {
        if (needsWrite(name, identity)) {
          // Set before the write, so that the older pages stay verified during it.
          verifier.setIdentity(name, identity);
          replica.getBlobStore().putBlob(name, content, () -> writingPages.remove(name));
        } else {
          writingPages.remove(name);
        }
      });
    }
  }

  public boolean holdsRequiredBlobs() {
    deleteUnreferencedBlobsAtRejoin();
    reconcileBlobs();
    BlobStore store = replica.getBlobStore();
    // A page that is listed while it is written still has the content of another history.
    return !verifier.hasLoadingBlobs() && verifier.listMismatchedNames().isEmpty()
        && writingPages.stream().noneMatch(store::containsBlob) && fetchQueue.stream().allMatch(store::containsBlob);
  }

  /** {@link #maintainBlobs} polls while a blob is missing, unverified or being written. */
  public OptionalLong getDeadlineNanos() {
    if (reconciledRequirements == null || !fetchQueue.isEmpty() || !writingPages.isEmpty()
        || verifier.hasLoadingBlobs()) {
      return OptionalLong.of(replica.getNanoTime());
    }
    // An entry that aborts an upload makes a blob obsolete without changing the requirements.
    return Deadlines.createIf(reconciledIndex != replica.getVisibleTail().getIndex(),
        Deadlines.roundUp(nextReconcileNanos, Deadlines.CLEANUP_RESOLUTION_NANOS));
  }

  public void maintainBlobs() {
    reconcileBlobs();
    startFetch();
  }

  /** Reads part of a blob, and schedules its repair if that part is damaged. */
  public void readBlob(String name, long position, int maxBytes, Consumer<Optional<ByteBuf>> onRead) {
    replica.getBlobStore().readBlob(name, position, maxBytes, detectDamage(name, onRead));
  }

  /** Returns a callback for a read that starts now, which reports damage and then calls {@code onRead}. */
  Consumer<Optional<ByteBuf>> detectDamage(String name, Consumer<Optional<ByteBuf>> onRead) {
    boolean wasHeld = replica.getBlobStore().containsBlob(name);
    return content -> {
      if (content.isEmpty() && wasHeld) {
        reportDamage(name);
      }
      onRead.accept(content);
    };
  }

  /** Remembers the damage even if the blob is not required yet: after a start, replay has yet to reach its manifest. */
  public void reportDamage(String name) {
    if (damagedNames.add(name)) {
      reconciledRequirements = null;
      replica.context().requestDeadlineCheck();
      LOGGER.warn("Blob {} of log {} is damaged; fetching it from peers", name, replica.context().descriptor().name());
    }
  }

  /**
   * A blob is written only after the entry that introduces it is committed, and the rejoin entry of this run follows
   * every entry that was committed before its start. Once that entry is applied, a blob of an earlier run that the
   * state does not refer to is therefore obsolete or of a discarded history.
   */
  private void deleteUnreferencedBlobsAtRejoin() {
    ReplicaStatus.State replicaState = replica.getRaft().getState();
    boolean isInactive = replicaState == ReplicaStatus.State.RECOVERING || replicaState == ReplicaStatus.State.LOST;
    // An inactive replica waits for snapshots only after it has applied its rejoin entry.
    if (unreferencedBlobsDeleted || !isInactive || !replica.getRaft().isWaitingForSnapshots()) {
      return;
    }
    unreferencedBlobsDeleted = true;
    replica.getBlobStore().listBlobs().stream().filter(name -> verifier.isInherited(name) && isUnreferenced(name))
        .forEach(replica.getBlobStore()::deleteBlob);
  }

  private boolean isUnreferenced(String name) {
    RetentionState state = replica.getState();
    long endIndex = state.getDecisions().getNextPageIndex() + (state.getDecisions().isPageDue() ? 1 : 0);
    return BlobNames.parsePageIndex(name).stream().anyMatch(index -> index >= endIndex)
        || BlobNames.parseSnapshotId(name).stream().anyMatch(
            id -> state.getSnapshots().findSnapshot(id).isEmpty() && state.getSnapshots().findUpload(id).isEmpty());
  }

  private boolean needsWrite(String name, BlobVerifier.Identity identity) {
    return !replica.getBlobStore().containsBlob(name) || verifier.hasOtherHash(name, identity.hash());
  }

  private void reconcileBlobs() {
    RetentionState state = replica.getState();
    Requirements requirements = new Requirements(state.getSnapshots().listSnapshots(),
        state.getDecisions().getFirstPageIndex(), state.getDecisions().getNextPageIndex());
    if (requirements.equals(reconciledRequirements) && replica.getNanoTime() - nextReconcileNanos < 0) {
      return;
    }
    reconciledRequirements = requirements;
    reconciledIndex = replica.getVisibleTail().getIndex();
    nextReconcileNanos = replica.getNanoTime() + RECONCILE_INTERVAL_NANOS;
    BlobStore store = replica.getBlobStore();
    Set<String> requiredNames = state.getRequiredBlobNames();
    fetchQueue.retainAll(requiredNames);
    damagedNames.removeIf(name -> !store.containsBlob(name));
    requiredNames.stream().filter(name -> !store.containsBlob(name) || damagedNames.contains(name))
        .forEach(fetchQueue::add);
    store.listBlobs().stream().filter(name -> !requiredNames.contains(name) && replica.isBlobObsolete(name))
        .forEach(store::deleteBlob);
    verifier.removeIdentities(name -> !store.containsBlob(name) && !writingPages.contains(name));
  }

  private void startFetch() {
    fetchQueue.removeIf(name -> replica.getBlobStore().containsBlob(name) && !damagedNames.contains(name)
        && !verifier.isMismatched(name));
    for (String name : verifier.listMismatchedNames()) {
      if (fetchQueue.add(name)) {
        LOGGER.warn("Blob {} of log {} belongs to another history; fetching it from peers", name,
            replica.context().descriptor().name());
      }
    }
    if (oversizedNames.retainAll(fetchQueue) && oversizedNames.isEmpty()) {
      replica.context().replica().setBlobProblem("");
    }
    if (fetching || fetchQueue.isEmpty() || replica.getNanoTime() - nextFetchNanos < 0
        || space.mustDelayFetch()) {
      return;
    }
    fetchQueue.stream().filter(name -> !isArriving(name) && canStoreFetchedBlob(name)).findFirst().ifPresent(name -> {
      fetching = true;
      new BlobFetch(archive, verifier, name, sourceNodeId, () -> reportFullDisk(name), source -> {
        fetching = false;
        sourceNodeId = source.orElse(0);
        if (source.isPresent()) {
          damagedNames.remove(name);
        } else if (fetchQueue.remove(name)) {
          // A blob that no peer can supply goes to the end, so that it does not block the others.
          fetchQueue.add(name);
          nextFetchNanos = replica.getNanoTime()
              + (oversizedNames.contains(name) ? DISK_FULL_RETRY_DELAY_NANOS : RETRY_DELAY_NANOS);
        }
        maintainBlobs();
      }).requestChunk();
    });
  }

  private void reportFullDisk(String name) {
    if (oversizedNames.add(name)) {
      String problem = "the disk has no room for blob " + name + "; free space on the file system of "
          + replica.context().config().dataDirectory();
      LOGGER.error("log {}: {}", replica.context().descriptor().name(), problem);
      replica.context().replica().setBlobProblem(problem);
    }
  }

  /** An absent page can be verified after its fetch, but only a verified one may replace a file. */
  private boolean canStoreFetchedBlob(String name) {
    return !replica.getBlobStore().containsBlob(name) || verifier.findExpectedHash(name).isPresent();
  }

  private boolean isArriving(String name) {
    return writingPages.contains(name) || BlobNames.parseSnapshotId(name).stream().anyMatch(receiver::isReceiving);
  }
}
