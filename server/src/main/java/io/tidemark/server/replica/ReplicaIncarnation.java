package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.core.consensus.CampaignPermit;
import io.tidemark.core.consensus.ConsensusConfig;
import io.tidemark.core.consensus.FailureDetector;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.consensus.RelayMode;
import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.consensus.ReplicationMemory;
import io.tidemark.core.consensus.SleepController;
import io.tidemark.core.consensus.Timeouts;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.leadership.ReplicaFailureDetector;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.repair.RepairService;
import io.tidemark.server.runtime.CampaignLimiter;
import io.tidemark.server.runtime.CoalescingPolicy;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.runtime.RoundScheduler;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.transport.EventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a replica, under one nonce: gives the deterministic core its clocks, its connections and its turns. */
final class ReplicaIncarnation implements ReplicaHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaIncarnation.class);
  /** The same deadline is computed from different readings of the clock. */
  private static final long TIMER_TOLERANCE_NANOS = Duration.ofMillis(1).toNanos();
  /** A sleeping replica has turns for this long after its last entry, until the tail cache has expired. */
  private static final long LINGER_NANOS = Duration.ofMillis(2500).toNanos();

  record Setup(NodeConfig config, NodeEnvironment environment, NodeServices services, EventLoopContext loop,
      LogDescriptor descriptor, ReplicaStore store) {}

  private final LogReplica owner;
  private final Setup setup;
  private final EventLoop eventLoop;
  private final Timeouts timeouts;
  private final Replica replica;
  private final ReplicaServices services;
  private final ReplicaFailureDetector failureDetector;
  private final CampaignLimiter.Permit campaignPermit;
  private final SleepController sleep;
  private final Runnable scrubTurn;
  private final Runnable turn = this::drain;
  private final Runnable queuedTurn = this::runQueuedTurn;
  private final RoundScheduler.Participant ticks;
  private final long checkPhaseNanos;
  private boolean closed;
  private boolean failed;
  private boolean drainQueued;
  /**
   * Whether the replica has been awake or has handled an event since the last check of its services. Their deadlines
   * may then have changed, and are read at {@code nextCheckNanos}, which costs less than reading them in every turn.
   */
  private boolean active;
  private EventLoop.@Nullable Timer timer;
  private long timerNanos;
  private long nextCheckNanos;
  private long lastCheckedIndex;
  private long lingerEndNanos;
  private long lastFrameProgressNanos;

  ReplicaIncarnation(LogReplica owner, Setup setup, DurabilityMarkerStore durabilityMarkerStore, boolean founding) {
    this.owner = owner;
    this.setup = setup;
    eventLoop = setup.loop().eventLoop();
    NodeConfig config = setup.config();
    timeouts = config.getTimeouts();
    LogDescriptor descriptor = setup.descriptor();
    ConsensusConfig consensusConfig = new ConsensusConfig(descriptor.logId(), config.nodeId(), descriptor.membership(),
        setup.loop().random().nextLong() | 1, timeouts, config.tailCacheBytes(), config.maxUnflushedBytes(),
        descriptor.isRestored());
    failureDetector = new ReplicaFailureDetector(descriptor.logId(), setup.services(), eventLoop, this::executeAndDrain,
        this::onPeersChanged);
    ticks = setup.loop().getRoundScheduler().createParticipant(() -> {
      active = true;
      runOrFail(turn);
    });
    campaignPermit = setup.loop().getCampaignLimiter().createPermit(this::requestDrain);
    replica = new Replica(consensusConfig, descriptor, this, setup.store(), setup.store().getRecoveredLog(),
        durabilityMarkerStore, founding);
    sleep = replica.getRaft().getSleep();
    services = new ReplicaServices(owner, setup, replica, task -> eventLoop.execute(() -> runGuarded(task)));
    nextCheckNanos = eventLoop.getNanoTime();
    checkPhaseNanos = Math.floorMod(consensusConfig.nonce(), Deadlines.RESOLUTION_NANOS);
    lingerEndNanos = nextCheckNanos;
    lastFrameProgressNanos = nextCheckNanos;
    scrubTurn = () -> eventLoop.execute(() -> runGuarded(this::takeScrubTurn));
  }

  Replica getReplica() {
    return replica;
  }

  RepairService getRepairService() {
    return services.getRepair();
  }

  LeaderSampler getSampler() {
    return services.getSampler();
  }

  boolean isClosed() {
    return closed || failed;
  }

  void start() {
    setup.services().scrubScheduler().addReplica(scrubTurn);
    if (replica.getRaft().isRolledBack() && !replica.getRaft().isLost()) {
      setup.services().rollbackFound().complete(null);
    }
    requestDrain();
  }

  void handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (request instanceof ReplicaRequest.DescribeReplica describe && describe.maxWaitMillis() > 0) {
      campaignPermit.raisePriority(TimeUnit.MILLISECONDS.toNanos(describe.maxWaitMillis()));
    }
    services.getRequests().handleRequest(request, payload, responder);
  }

  void handlePeerMessage(int senderId, PeerMessage.Consensus envelope, List<Entry> entries) {
    replica.getRaft().onMessage(senderId, envelope, entries);
  }

  /** A sleeping follower answers too, because the frame may be what wakes it, but less often: there can be many. */
  void handleFrameProgress(int senderId, long frameAgeNanos) {
    long now = eventLoop.getNanoTime();
    if (!sleep.isAsleep() || now - lastFrameProgressNanos >= timeouts.getSleepingReportIntervalNanos()) {
      lastFrameProgressNanos = now;
      replica.getRaft().onFrameProgress(senderId, frameAgeNanos);
    }
  }

  void openSubscription(Subscription subscription) {
    services.getFanOut().openSubscription(subscription);
  }

  /** Runs a task unless the run has ended. An exception means that its state can no longer be trusted. */
  void runGuarded(Runnable task) {
    runOrFail(task);
    if (!active) {
      // The task may have given a service of an idle log something to do.
      requestDrain();
    }
  }

  private void executeAndDrain(Runnable task) {
    eventLoop.execute(() -> {
      runOrFail(task);
      requestDrain();
    });
  }

  private void onPeersChanged(boolean isLoss) {
    sleep.onPeersChanged(isLoss);
  }

  private void runOrFail(Runnable task) {
    if (isClosed()) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      handleTaskFailure(e);
    }
  }

  /**
   * Ends this run, whose state can no longer be trusted. A violated invariant, a failed write of a marker and an error
   * of the JVM also stop the node. After any other exception the replica recovers from its files.
   */
  void handleTaskFailure(Throwable failure) {
    failed = true;
    if (failure instanceof RuntimeException exception && !(failure instanceof IllegalStateException)
        && !(failure instanceof UncheckedIOException)) {
      LOGGER.error("log {}: the replica restarts after an unexpected exception", setup.descriptor().name(), failure);
      setup.environment().onReplicaError().accept(exception);
      owner.restart("an unexpected exception, of which the node's log has the stack trace: " + failure);
    } else {
      setup.environment().onFatalError().accept(failure);
    }
  }

  void close(Runnable onClosed) {
    closed = true;
    if (timer != null) {
      timer.cancel();
    }
    failureDetector.close();
    setup.services().scrubScheduler().removeReplica(scrubTurn);
    replica.close();
    services.close();
    setup.store().close(onClosed);
  }

  @Override
  public long getNanoTime() {
    return eventLoop.getNanoTime();
  }

  @Override
  public FailureDetector getFailureDetector() {
    return failureDetector;
  }

  @Override
  public CampaignPermit getCampaignPermit() {
    return campaignPermit;
  }

  @Override
  public ReplicationMemory getReplicationMemory() {
    return setup.services().resources().getReplicationMemory();
  }

  @Override
  public long getTimeMillis() {
    return setup.services().clock().getTimeMillis();
  }

  @Override
  public long nextRandom(long bound) {
    return setup.loop().random().nextLong(bound);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return setup.environment().network().getAllocator();
  }

  @Override
  public void sendMessage(int nodeId, PeerMessage message, List<ByteBuf> payload) {
    if (failed) {
      payload.forEach(ByteBuf::release);
    } else {
      setup.loop().peerLinks().sendToPeer(nodeId, message, payload);
    }
  }

  @Override
  public RelayMode getRelayMode() {
    return setup.config().rackRelay();
  }

  @Override
  public void requestDrain() {
    active = true;
    queueDrain();
  }

  @Override
  public void requestDrainFromAnyThread() {
    executeAndDrain(() -> {});
  }

  @Override
  public void runInBackground(Runnable task, Runnable onDone) {
    setup.environment().computeExecutor().execute(() -> {
      try {
        task.run();
      } catch (RuntimeException | OutOfMemoryError e) {
        LOGGER.error("log {}: a background task failed", setup.descriptor().name(), e);
      } finally {
        eventLoop.execute(() -> {
          onDone.run();
          requestDrain();
        });
      }
    });
  }

  private void queueDrain() {
    if (!drainQueued) {
      drainQueued = true;
      eventLoop.execute(queuedTurn);
    }
  }

  private void runQueuedTurn() {
    drainQueued = false;
    runOrFail(turn);
  }

  @Override
  public boolean isCoalescing() {
    return setup.loop().coalescing().isActive();
  }

  @Override
  public boolean pollTick() {
    return ticks.pollTick();
  }

  @Override
  public int getClusterFormat() {
    return setup.services().nodeDirectory().getClusterFormat();
  }

  @Override
  public int getNodeFormat() {
    return setup.environment().formatVersion();
  }

  @Override
  public boolean hasReaders() {
    return services.getFanOut().hasReaders();
  }

  @Override
  public void paceCatchUp(long readBytes, long readNanos, Runnable onResume) {
    eventLoop.schedule(services.getCatchUpBudget().chargeRead(readBytes, readNanos, eventLoop.getNanoTime()),
        () -> runGuarded(onResume));
  }

  @Override
  public boolean mustDelayCatchUp(long endBytePosition) {
    return services.getSpace().mustDelayCatchUp(endBytePosition);
  }

  @Override
  public boolean holdsRequiredSnapshots() {
    return services.isComplete();
  }

  @Override
  public Optional<String> findRack(int nodeId) {
    return setup.services().nodeDirectory().findNode(nodeId).map(NodeInfo::rack);
  }

  @Override
  public void onEntryApplied(Entry entry) {
    services.onEntryApplied(entry);
  }

  @Override
  public void recordFlush(long elapsedNanos) {
    setup.loop().meters().getFlushLatency().addDuration(elapsedNanos);
    RaftReplica raft = replica.getRaft();
    // No append waits for the large flushes of a replica that is catching up.
    if (raft.getWatermarks().getCommit().getIndex() <= raft.getTail().getIndex()) {
      setup.services().backgroundReads().recordFlush(elapsedNanos, eventLoop.getNanoTime());
    }
  }

  @Override
  public void restartReplica(String reason) {
    owner.restart(reason);
  }

  @Override
  public void discardReplica(String reason) {
    owner.discardFiles(reason);
  }

  @Override
  public void setInitialMembership(Membership membership) {
    owner.setInitialMembership(membership);
  }

  @Override
  public void reportEvent(ReplicaEvent event, String details) {
    LOGGER.info("log {}: {}: {}", setup.descriptor().name(), event, details);
    setup.loop().meters().countEvent(event);
    setup.environment().onReplicaEvent().accept(event);
  }

  private void drain() {
    setup.loop().countReplicaTurn();
    boolean isCheckDue = eventLoop.getNanoTime() - nextCheckNanos >= 0;
    if (isCheckDue) {
      checkServices();
    }
    replica.drain();
    services.onDrained(isCheckDue || !isCoalescing());
    if (setup.config().busyPolling()) {
      eventLoop.setReplyDue(!isCoalescing() && replica.isReplyDue());
    }
    if (owner.getLeaderId() != replica.getRaft().getLeaderId()) {
      owner.setKnownLeader(replica.getRaft().getTerm(), replica.getRaft().getLeaderId());
    }
    sleep.updateState(isCheckDue);
    active |= !sleep.isAsleep() || !isCheckDue;
    long now = eventLoop.getNanoTime();
    if (!sleep.isAsleep()) {
      long delayNanos = replica.getRaft().getDeadlineNanos() - now;
      scheduleTimer(Math.min(delayNanos, nextCheckNanos - now));
    } else if (active) {
      scheduleTimer(nextCheckNanos - now);
    } else {
      scheduleIdleTimer(now);
    }
  }

  private void checkServices() {
    long now = eventLoop.getNanoTime();
    // Idle logs share wakeups. Busy ones take turns anyway, and their checks would together delay a whole tick.
    long phaseNanos = isCoalescing() && !sleep.isAsleep() ? checkPhaseNanos : 0;
    nextCheckNanos = Deadlines.roundUp(now + 1 - phaseNanos, Deadlines.RESOLUTION_NANOS) + phaseNanos;
    long lastIndex = replica.getRaft().getTail().getIndex();
    // An overload puts the same records into few entries, and must not end the coalescing.
    boolean isBacklogged = replica.getRaft().getLeader() != null && isCoalescing()
        && replica.getRaft().getWatermarks().getCommit().getIndex() < lastCheckedIndex;
    setup.loop().coalescing()
        .recordEntries(isBacklogged ? CoalescingPolicy.BUSY_ENTRY_COUNT : lastIndex - lastCheckedIndex, now);
    if (lastCheckedIndex != lastIndex) {
      lastCheckedIndex = lastIndex;
      lingerEndNanos = now + LINGER_NANOS;
    }
    if (active) {
      active = false;
      services.onActivity();
    }
    services.runDueServices();
  }

  /** Sets the timer of a sleeping replica to the earliest deadline. Without one, only an event causes a turn. */
  private void scheduleIdleTimer(long now) {
    boolean isLingering = now - lingerEndNanos < 0;
    if (!isLingering) {
      setup.store().markIdle();
    }
    OptionalLong deadline = Deadlines.findEarliest(services.getDeadlineNanos(),
        Deadlines.createIf(isLingering, Deadlines.roundUp(now + 1, Deadlines.CLEANUP_RESOLUTION_NANOS)));
    if (deadline.isPresent()) {
      long alignedNanos = Deadlines.roundUp(deadline.getAsLong(), Deadlines.RESOLUTION_NANOS);
      scheduleTimer(Math.max(alignedNanos - now, nextCheckNanos - now));
    }
  }

  private void takeScrubTurn() {
    Runnable requestNextTurn = () -> setup.services().scrubScheduler().requestTurn(scrubTurn);
    if (setup.services().backgroundReads().isYielding(eventLoop.getNanoTime())) {
      requestNextTurn.run();
    } else {
      services.onScrubTurn(requestNextTurn);
    }
  }

  /** A follower's deadline moves with every message, so an early timer is left to fire rather than replaced. */
  private void scheduleTimer(long delayNanos) {
    long dueNanos = eventLoop.getNanoTime() + delayNanos;
    if (timer != null && timerNanos - dueNanos < TIMER_TOLERANCE_NANOS) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer = eventLoop.schedule(Math.max(0, delayNanos), () -> {
      timer = null;
      queueDrain();
    });
  }
}
