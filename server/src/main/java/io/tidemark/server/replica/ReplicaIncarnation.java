package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.core.consensus.ConsensusConfig;
import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.consensus.ReplicationMemory;
import io.tidemark.core.consensus.Timeouts;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.leadership.SleepController;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.peer.RackRelay;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.repair.RepairService;
import io.tidemark.server.runtime.CoalescingPolicy;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.Responder;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a replica, under one nonce: gives the deterministic core its clocks, its connections and its turns. */
final class ReplicaIncarnation implements ReplicaHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaIncarnation.class);
  private static final long TICK_NANOS = CoalescingPolicy.WINDOW_NANOS;
  /** The same deadline is computed from different readings of the clock. */
  private static final long TIMER_TOLERANCE_NANOS = Duration.ofMillis(1).toNanos();
  /** Ticks go on for this long after the last entry, until the tail cache has expired and old blobs are deleted. */
  private static final long TICK_LINGER_NANOS = Duration.ofMillis(2500).toNanos();
  /** The interval of those ticks while the replica sleeps and no service has work. */
  private static final long LINGER_TICK_NANOS = Duration.ofSeconds(1).toNanos();

  record Setup(NodeConfig config, NodeEnvironment environment, NodeServices services, EventLoopContext loop,
      LogDescriptor descriptor, ReplicaStore store) {}

  private final LogReplica owner;
  private final Setup setup;
  private final EventLoop eventLoop;
  private final Timeouts timeouts;
  private final Replica replica;
  private final ReplicaServices services;
  private final RackRelay relay;
  private final SleepController sleep;
  private final Runnable scrubTurn;
  private boolean closed;
  private boolean failed;
  private boolean drainQueued;
  /** Whether the timer is due no later than the next tick. */
  private boolean ticking;
  private EventLoop.@Nullable Timer timer;
  private long timerNanos;
  private long nextTickNanos;
  private long lastTickedIndex;
  private long lingerEndNanos;
  private long lastFrameProgressNanos;

  ReplicaIncarnation(LogReplica owner, Setup setup, DurabilityMarkerStore durabilityMarkerStore, boolean founding) {
    this.owner = owner;
    this.setup = setup;
    eventLoop = setup.loop().eventLoop();
    NodeConfig config = setup.config();
    timeouts = config.getTimeouts();
    relay = new RackRelay(setup.loop().eventLoop(), setup.loop().peerLinks(), setup.services().nodeDirectory(),
        config.rackRelay(), timeouts.getRelayReplyTimeoutNanos());
    LogDescriptor descriptor = setup.descriptor();
    ConsensusConfig consensusConfig = new ConsensusConfig(descriptor.logId(), config.nodeId(), descriptor.membership(),
        setup.loop().random().nextLong() | 1, timeouts, config.tailCacheBytes(), config.maxUnflushedBytes());
    sleep = new SleepController(consensusConfig, setup.services().peerMonitor(), eventLoop, this::requestDrain);
    replica = new Replica(consensusConfig, descriptor, this, setup.store(), setup.store().getRecoveredLog(),
        durabilityMarkerStore, founding);
    services = new ReplicaServices(owner, setup, replica, task -> eventLoop.execute(() -> runGuarded(task)));
    nextTickNanos = eventLoop.getNanoTime();
    lingerEndNanos = nextTickNanos;
    lastFrameProgressNanos = nextTickNanos;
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
    requestDrain();
  }

  void handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (request instanceof ReplicaRequest.DescribeReplica describe && describe.maxWaitMillis() > 0
        && describe.knownTerm() == replica.getRaft().getTerm()) {
      // The client waits for the successor of the current leader.
      sleep.suspectLeader();
    }
    services.getRequests().handleRequest(request, payload, responder);
  }

  void handlePeerMessage(int senderId, PeerMessage.Consensus envelope, List<Entry> entries) {
    relay.onMessage(senderId, envelope.body());
    if (envelope.body() instanceof ConsensusMessage.PreVoteRequest) {
      sleep.suspectLeader();
    }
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
    if (!ticking) {
      // The task may have given a service of an idle log something to do.
      requestDrain();
    }
  }

  private void runOrFail(Runnable task) {
    if (isClosed()) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      failed = true;
      setup.environment().onFatalError().accept(e);
    }
  }

  void close(Runnable onClosed) {
    closed = true;
    if (timer != null) {
      timer.cancel();
    }
    sleep.close();
    setup.services().scrubScheduler().removeReplica(scrubTurn);
    replica.close();
    services.close();
    setup.store().close(onClosed);
  }

  @Override
  public long getNanoTime() {
    return sleep.getNanoTime();
  }

  @Override
  public long getUptimeNanos() {
    return eventLoop.getNanoTime();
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
  public void sendMessage(int nodeId, PeerMessage.Consensus message, List<ByteBuf> payload) {
    relay.send(nodeId, message, payload);
  }

  @Override
  public void requestDrain() {
    if (!drainQueued) {
      drainQueued = true;
      eventLoop.execute(() -> runOrFail(this::drain));
    }
  }

  @Override
  public boolean isCoalescing() {
    return setup.loop().coalescing().isActive();
  }

  @Override
  public int getClusterFormat() {
    return setup.services().nodeDirectory().getClusterFormat();
  }

  @Override
  public boolean hasReaders() {
    return services.getFanOut().hasReaders();
  }

  @Override
  public void paceCatchUp(long readBytes, Runnable onResume) {
    eventLoop.schedule(setup.services().catchUpBudget().chargeRead(readBytes, eventLoop.getNanoTime()),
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
    drainQueued = false;
    setup.loop().countReplicaTurn();
    boolean isTick = eventLoop.getNanoTime() - nextTickNanos >= 0;
    if (isTick) {
      runTick();
    }
    replica.drain();
    services.onDrained();
    if (owner.getLeaderId() != replica.getRaft().getLeaderId()) {
      owner.setLeaderId(replica.getRaft().getLeaderId());
    }
    sleep.updateState(replica.getRaft(), isTick);
    ticking = !sleep.isAsleep() || !isTick || services.hasPendingWork();
    long now = eventLoop.getNanoTime();
    if (!sleep.isAsleep()) {
      long delayNanos = replica.getRaft().getDeadlineNanos() - getNanoTime();
      scheduleTimer(Math.min(delayNanos, nextTickNanos - now));
    } else if (ticking) {
      scheduleTimer(nextTickNanos - now);
    } else if (now - lingerEndNanos < 0) {
      scheduleTimer(LINGER_TICK_NANOS - Math.floorMod(now, LINGER_TICK_NANOS));
    } else {
      setup.store().startWriteBack();
    }
  }

  private void runTick() {
    long now = eventLoop.getNanoTime();
    // The replicas of an event loop tick at the same instants, so that they share one wakeup.
    nextTickNanos = now + TICK_NANOS - Math.floorMod(now, TICK_NANOS);
    setup.loop().coalescing().recordEntries(replica.getRaft().getTail().getIndex() - lastTickedIndex, now);
    if (lastTickedIndex != replica.getRaft().getTail().getIndex()) {
      lastTickedIndex = replica.getRaft().getTail().getIndex();
      lingerEndNanos = now + TICK_LINGER_NANOS;
    }
    services.onTick();
  }

  private void takeScrubTurn() {
    services.onScrubTurn(() -> setup.services().scrubScheduler().requestTurn(scrubTurn));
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
      requestDrain();
    });
  }
}
