package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.PersistentMarker;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.record.KeyHashes;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.metrics.HistoryPoints;
import io.tidemark.server.metrics.ReplicaSample;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.NodeSpace;
import io.tidemark.server.runtime.ReplicaLimit;
import io.tidemark.server.runtime.Responder;
import io.tidemark.storage.DataDirectory;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.MemoryQuota;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log's replica on this node across its runs. A full disk ends a run, and the next one recovers as a restarted
 * process would, so the node's other logs carry on. The {@code submit} methods may be called from any thread.
 */
public final class LogReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReplica.class);
  private static final StatusResponse.KnownLeader NO_LEADER = new StatusResponse.KnownLeader(0, 0, 0);
  private static final long REOPEN_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long REMOVAL_CHECK_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final DataDirectory dataDirectory;
  private final NodeServices services;
  private final EventLoopContext loop;
  private final EventLoop eventLoop;
  private final NodeSpace.Account spaceAccount;
  private final FullDiskStatus fullDisk;
  private final DiscardedFiles discardedFiles;
  private final BootNonce bootNonce;
  private final PersistentMarkerService markers;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  private final ReplicaHistory history = new ReplicaHistory();
  private volatile LogDescriptor descriptor;
  private @Nullable ReplicaIncarnation run;
  /** Whether a store is being opened, is open or is being closed. */
  private boolean filesInUse;
  private boolean stopping;
  private volatile boolean discardingFiles;
  /** Valid until the first run, because a replica that has not run has lost nothing. */
  private volatile FoundingProof foundingProof = FoundingProof.NONE;
  /** Whether existing files are those of an earlier attempt to create the replica. */
  private volatile boolean isCreationStarted;
  private String failureReason = "";
  /** A copy of the setting {@code key-conditions}, so that other threads than the log's hash the keys. */
  private volatile boolean hashesKeys;
  private volatile StatusResponse.KnownLeader leader = NO_LEADER;

  LogReplica(NodeConfig config, NodeEnvironment environment, DataDirectory dataDirectory, NodeServices services,
      EventLoopContext loop, LogDescriptor descriptor, NodeSpace.Account spaceAccount, BootNonce bootNonce,
      PersistentMarkerService markers) {
    this.markers = markers;
    this.bootNonce = bootNonce;
    this.config = config;
    this.environment = environment;
    this.dataDirectory = dataDirectory;
    this.services = services;
    this.loop = loop;
    this.descriptor = descriptor;
    eventLoop = loop.eventLoop();
    this.spaceAccount = spaceAccount;
    stopped.thenRun(() -> spaceAccount.setUsedBytes(0));
    services.resources().getReplicaLimit().addReplica(descriptor.logId());
    stopped.thenRun(() -> services.resources().getReplicaLimit().removeReplica(descriptor.logId()));
    discardedFiles = new DiscardedFiles(descriptor, dataDirectory, eventLoop,
        environment.storage().maintenanceExecutor(), spaceAccount);
    fullDisk = new FullDiskStatus(dataDirectory, eventLoop, environment.storage().maintenanceExecutor());
  }

  /** Returns what the replica was started with. May be called from any thread. */
  public LogDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns the leader that the replica last knew, or 0. May be called from any thread. */
  public int getLeaderId() {
    return leader.leaderId();
  }

  /** Like {@link #getLeaderId}, with the term. */
  public StatusResponse.KnownLeader getKnownLeader() {
    return leader;
  }

  /** Returns the state machine while the replica runs. Only for use on the replica's event loop. */
  public Optional<Replica> getRunningReplica() {
    return Optional.ofNullable(run).map(ReplicaIncarnation::getReplica);
  }

  /** Only for use on the replica's event loop. */
  public ReplicaStatus getStatus() {
    if (run != null) {
      return run.getReplica().getStatus();
    }
    ReplicaStatus.State state = failureReason.isEmpty() ? ReplicaStatus.State.RECOVERING : ReplicaStatus.State.FAILED;
    return new ReplicaStatus(config.nodeId(), 0, state, 0, 0, 0, 0, 0, 0, 0, 0,
        failureReason.isEmpty() ? "reading its data directory" : failureReason,
        MembershipStatus.of(descriptor.membership()));
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Only for use on the replica's event loop. */
  public ReplicaSample takeSample() {
    return new ReplicaSample(descriptor.logId(), descriptor.name(), getStatus(),
        Optional.ofNullable(run).flatMap(current -> current.getSampler().takeSample()));
  }

  /** Returns the running replica's use of its budget, without a barrier. Only for use on its event loop. */
  public RetentionResponse.Usage describeUsage() {
    return Objects.requireNonNull(run).getSampler().describeUsage();
  }

  /** Only for use on the replica's event loop. */
  public List<HistoryPoint> listHistory(long fromMillis) {
    return history.getPoints().listPoints(fromMillis);
  }

  public void submitBatch(Proposal.Batch batch) {
    boolean hasKeys = hashesKeys;
    MemoryQuota.Reservation reservation = services.resources().getRequestQuota().tryOverdraw(
        batch.getSize() + (hasKeys ? (long) KeyHashes.QUOTA_BYTES_PER_RECORD * batch.getRecordCount() : 0));
    long arrivalNanos = eventLoop.getNanoTime();
    KeyHashes keyHashes = hasKeys && reservation != null ? new KeyHashes(batch.bytes()) : null;
    var timedBatch = new Proposal.Batch(batch.append(), batch.bytes(), batch.largestRecordBytes(), batch.conditions(),
        keyHashes, batch.claim(), response -> {
          if (reservation != null) {
            reservation.close();
          }
          long elapsedNanos = eventLoop.getNanoTime() - arrivalNanos;
          loop.meters().countAppend(response, elapsedNanos);
          if (!(response instanceof Failure)) {
            history.addAppendLatency(elapsedNanos);
          }
          batch.onResponse().accept(response);
        });
    if (reservation == null && descriptor.logId() != LogDescriptor.METADATA_LOG_ID) {
      batch.bytes().release();
      eventLoop.execute(() -> timedBatch.onResponse().accept(Failure.of(ErrorCode.OVERLOADED,
          "node " + config.nodeId() + " has no memory for more unanswered appends; retry later")));
      return;
    }
    submit(current -> proposeBatch(current.getReplica(), timedBatch), () -> {
      batch.bytes().release();
      timedBatch.onResponse().accept(createUnavailableFailure());
    });
  }

  public void claimProducer(LogRequest.ClaimProducer request, Responder responder) {
    submit(current -> current.getReplica().claimProducer(request, responder::respond),
        () -> responder.respond(createUnavailableFailure()));
  }

  private void proposeBatch(Replica replica, Proposal.Batch batch) {
    boolean hasKeyConditions = replica.getRetention().getSettings().keyConditions();
    if (hashesKeys != hasKeyConditions) {
      hashesKeys = hasKeyConditions;
    }
    replica.propose(batch);
  }

  /** Takes over one reference to {@code payload}. */
  public void submitRequest(LogRequest request, ByteBuf payload, Responder responder) {
    submit(current -> {
      try {
        current.handleRequest(request, payload, responder);
      } finally {
        payload.release();
      }
    }, () -> {
      payload.release();
      responder.respond(request instanceof ReplicaRequest.DescribeReplica
          ? new StatusResponse.ReplicaReport(getStatus())
          : createUnavailableFailure());
    });
  }

  public void submitSubscription(Subscription subscription) {
    submit(current -> current.openSubscription(subscription), () -> subscription.fail(createUnavailableFailure()));
  }

  /** Takes over one reference to {@code frames}, which holds {@code entries}. */
  public void submitPeerMessage(int senderId, PeerMessage.Consensus envelope, List<Entry> entries, ByteBuf frames) {
    for (Entry entry : entries) {
      environment.warmUp().countRecords(entry.header().recordCount());
    }
    submit(current -> {
      try {
        current.handlePeerMessage(senderId, envelope, entries);
      } finally {
        frames.release();
      }
    }, frames::release);
  }

  /** Reports that the peer's messages wait behind a frame that is still arriving. */
  public void submitFrameProgress(int nodeId, long frameAgeNanos) {
    submit(current -> current.handleFrameProgress(nodeId, frameAgeNanos), () -> {});
  }

  public void submitPeerDisconnection(int nodeId) {
    submit(current -> current.getReplica().getRaft().onPeerDisconnected(nodeId), () -> {});
  }

  void start(FoundingProof founding) {
    foundingProof = descriptor.membership().isFounder(config.nodeId()) ? founding : FoundingProof.NONE;
    eventLoop.execute(() -> openStore(foundingProof));
  }

  CompletableFuture<Void> stop() {
    eventLoop.execute(() -> {
      stopping = true;
      if (run != null) {
        endRun(run);
      } else if (!filesInUse) {
        stopped.complete(null);
      }
    });
    return stopped;
  }

  /**
   * Stops the replica and replaces its files by a tombstone. Waits while the replica reads its data directory.
   *
   * @param removal a committed membership without this node
   * @return false, and the replica keeps running, if it knows that the node was added again after {@code removal}
   */
  public CompletableFuture<Boolean> retire(Membership removal) {
    CompletableFuture<Boolean> isRemoved = new CompletableFuture<>();
    runAfterStart(() -> checkRemoval(removal, isRemoved));
    return isRemoved.thenCompose(removed -> removed
        ? stop().thenApplyAsync(_ -> writeTombstone(removal), environment.storage().maintenanceExecutor())
        : CompletableFuture.completedFuture(false));
  }

  /** Only for use on the replica's event loop. */
  HistoryPoints recordHistory(long nowMillis) {
    history.recordPoint(run == null ? null : run.getSampler(), nowMillis);
    return history.getPoints();
  }

  NodeSpace.Account getSpaceAccount() {
    return spaceAccount;
  }

  void setKnownLeader(long term, int nodeId) {
    leader = new StatusResponse.KnownLeader(descriptor.logId(), term, nodeId);
  }

  /** Only for use on the replica's event loop. */
  void setInitialMembership(Membership membership) {
    descriptor = getDescriptor().withMembership(membership);
  }

  /** Like {@link #restart}, but the next run starts empty and lost, and the files become {@link DiscardedFiles}. */
  void discardFiles(String reason) {
    discardingFiles = true;
    restart(reason);
  }

  /** Ends the current run, and starts another after a delay. */
  void restart(String reason) {
    reportFailure(reason);
    eventLoop.execute(() -> {
      if (run != null) {
        endRun(run);
      }
    });
  }

  /** Restarts the replica after one of the {@link RetriableProblems}, and otherwise stops the node. */
  void onStorageFailure(IOException cause) {
    if (cause instanceof DiskFullException) {
      String problem = RetriableProblems.describeFullDisk(config.dataDirectory(), cause);
      fullDisk.recordFailure(problem, run == null ? 0 : run.getReplica().getRaft().getTail().getIndex());
      restart(problem);
    } else {
      RetriableProblems.describeFailedAccess(cause).ifPresentOrElse(this::restart,
          () -> environment.onFatalError().accept(cause));
    }
  }

  private void submit(Consumer<ReplicaIncarnation> task, Runnable onUnavailable) {
    eventLoop.dispatch(() -> {
      ReplicaIncarnation current = run;
      if (current == null || current.isClosed()) {
        onUnavailable.run();
      } else {
        current.runGuarded(() -> task.accept(current));
      }
    });
  }

  CompletableFuture<Boolean> isLostAndEmpty() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    runAfterStart(() -> result.complete(getRunningReplica().map(Replica::getRaft)
        .filter(raft -> raft.isLost() && raft.getTail().getIndex() == 0).isPresent()));
    return result;
  }

  /** Runs {@code task} on the event loop, once the replica runs, has failed or is stopping. */
  private void runAfterStart(Runnable task) {
    eventLoop.execute(() -> {
      if (run == null && failureReason.isEmpty() && !stopping) {
        eventLoop.schedule(REMOVAL_CHECK_DELAY_NANOS, () -> runAfterStart(task));
      } else {
        task.run();
      }
    });
  }

  private void checkRemoval(Membership removal, CompletableFuture<Boolean> isRemoved) {
    Membership known = run == null ? descriptor.membership() : run.getReplica().getRaft().getMembership();
    boolean isAddedAgain = descriptor.membership().isNewerThan(removal)
        || (known.isNewerThan(removal) && known.getRole(config.nodeId()) != Membership.Role.NONE);
    isRemoved.complete(!isAddedAgain);
  }

  private boolean writeTombstone(Membership removal) {
    try {
      // A restored disk has no tombstone, and former voters must not elect a leader of the outdated membership.
      var position = new LogPosition(removal.index(), removal.term(), 0);
      environment.durabilityMarkerStores().apply(descriptor.logId())
          .writeDurabilityMarker(DurabilityMarker.createRollback(position, 0, true));
      markers.putMarker(descriptor.logId(), PersistentMarker.createRemoval(position), true);
      dataDirectory.retireReplica(descriptor.logId(), removal);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LOGGER.info("log {}: this node is no longer a member, and has removed its files", descriptor.name());
    return true;
  }

  private void openStore(FoundingProof permission) {
    openStore(permission, InitialCheckpoints.findEmptyCheckpoint(descriptor));
  }

  /** A founder of a restored log waits for its archive, since it must not vote with an empty log. */
  private void foundFromArchive(FoundingProof permission) {
    filesInUse = false;
    if (stopping) {
      stopped.complete(null);
      return;
    }
    InitialCheckpoints.loadCheckpoint(descriptor, services.archives(), loop).whenCompleteAsync((initial, error) -> {
      if (error == null) {
        openStore(permission, Optional.of(initial));
      } else {
        reportFailure("cannot restore it: " + ArchiveException.unwrapCause(error).getMessage());
        eventLoop.schedule(REOPEN_DELAY_NANOS, () -> foundFromArchive(permission));
      }
    }, eventLoop);
  }

  private void openStore(FoundingProof permission, Optional<RaftSnapshot> initial) {
    if (stopping) {
      return;
    }
    ReplicaLimit limit = services.resources().getReplicaLimit();
    if (!limit.tryAdmitReplica(descriptor.logId())) {
      reportFailure(RetriableProblems.describeReplicaLimit(limit.getMaxOpenCount()));
      eventLoop.schedule(REOPEN_DELAY_NANOS, () -> openStore(permission, initial));
      return;
    }
    filesInUse = true;
    StoreEvents events = new StoreEvents(this, eventLoop, environment.onFatalError());
    environment.storage().maintenanceExecutor().execute(() -> {
      try {
        if (discardingFiles) {
          dataDirectory.discardReplica(descriptor);
          discardingFiles = false;
        }
        discardedFiles.prepareRun();
        DurabilityMarkerStore durabilityMarkerStore = environment.durabilityMarkerStores().apply(descriptor.logId());
        boolean neverRan = bootNonce.checkNeverRan(descriptor.logId(), durabilityMarkerStore);
        boolean founding = permission == FoundingProof.BY_PROCESS
            || (permission == FoundingProof.BY_BOOT && neverRan && !dataDirectory.containsReplica(descriptor.logId()));
        boolean createsReplica = founding || (descriptor.isRestored() && dataDirectory.isNewFounder(descriptor));
        if (createsReplica && initial.isEmpty()) {
          eventLoop.execute(() -> foundFromArchive(founding ? FoundingProof.BY_PROCESS : FoundingProof.NONE));
          return;
        }
        if (createsReplica && !(isCreationStarted && dataDirectory.containsReplica(descriptor.logId()))) {
          foundingProof = founding ? FoundingProof.BY_PROCESS : FoundingProof.NONE;
          isCreationStarted = true;
          dataDirectory.createReplica(descriptor, HardState.FOUNDING, initial.orElseThrow());
        }
        ReplicaStore store = dataDirectory.openReplica(descriptor, events, events);
        events.execute(() -> startRun(store, durabilityMarkerStore, events, founding));
      } catch (DiskFullException e) {
        String problem = RetriableProblems.describeFullDisk(config.dataDirectory(), e);
        eventLoop.execute(() -> {
          fullDisk.recordFailure(problem, 0);
          onOpeningFailed(problem);
        });
      } catch (IOException | RuntimeException | Error e) {
        RetriableProblems.describeFailedAccess(e).ifPresentOrElse(
            problem -> eventLoop.execute(() -> onOpeningFailed(problem)), () -> environment.onFatalError().accept(e));
      }
    });
  }

  private void onOpeningFailed(String problem) {
    reportFailure(problem);
    onFilesReleased();
  }

  private void startRun(ReplicaStore store, DurabilityMarkerStore durabilityMarkerStore, StoreEvents events,
      boolean founding) {
    if (stopping) {
      store.close(this::onFilesReleased);
      return;
    }
    failureReason = "";
    foundingProof = FoundingProof.NONE;
    if (config.asyncWrites()) {
      environment.asyncWriters().apply(eventLoop).ifPresent(store::setAsyncWriter);
    }
    run = new ReplicaIncarnation(this,
        new ReplicaIncarnation.Setup(config, environment, services, loop, descriptor, store),
        markers.attachMarker(descriptor.logId(), durabilityMarkerStore), founding);
    events.attachRun(run);
    fullDisk.watchRun(run);
    discardedFiles.watchRun(run);
    run.start();
  }

  private void endRun(ReplicaIncarnation current) {
    run = null;
    leader = NO_LEADER;
    current.close(this::onFilesReleased);
  }

  private void onFilesReleased() {
    filesInUse = false;
    if (stopping) {
      stopped.complete(null);
    } else {
      eventLoop.schedule(REOPEN_DELAY_NANOS, () -> openStore(foundingProof));
    }
  }

  private void reportFailure(String reason) {
    if (!reason.equals(failureReason)) {
      failureReason = reason;
      LOGGER.error("log {}: the replica is stopped and keeps retrying: {}", descriptor.name(), reason);
    }
  }

  private Failure createUnavailableFailure() {
    return Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "the replica of log " + descriptor.name() + " on node "
        + config.nodeId() + " is not running: " + (stopping ? "it is stopping" : getStatus().waitingFor()));
  }
}
