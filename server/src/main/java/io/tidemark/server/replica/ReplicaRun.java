package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.core.consensus.ConsensusConfig;
import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.WitnessStore;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.NodeEnvironment;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.read.FanOut;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.retention.RetentionService;
import io.tidemark.server.shard.PeerLink;
import io.tidemark.server.shard.Shard;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a replica, under one nonce: gives the deterministic core its clocks, its connections and its turns. */
final class ReplicaRun implements ReplicaHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRun.class);
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  record Setup(NodeConfig config, NodeEnvironment environment, Shard shard, LogDescriptor descriptor,
      Response.LogLocation location, ReplicaStore store) {}

  private final LogReplica owner;
  private final Setup setup;
  private final EventLoop eventLoop;
  private final Replica replica;
  private final RepairService repairService;
  private final List<ReplicaService> services;
  private final FanOut fanOut;
  private final ReplicaRequests requests;

  private boolean closed; final io.tidemark.server.shard.RackRelay relay; static final boolean RELAY = Boolean.getBoolean("x.relay");
  private boolean failed;
  private boolean drainQueued;
  private EventLoop.@Nullable Timer timer;
  private long timerNanos;
  private long nextTickNanos;

  ReplicaRun(LogReplica owner, Setup setup, WitnessStore witnessStore, boolean founding) {
    this.owner = owner;
    this.setup = setup;
    eventLoop = setup.shard().eventLoop();
    NodeConfig config = setup.config();
    relay = new io.tidemark.server.shard.RackRelay(eventLoop, (n, m, p) -> setup.shard().links().get(n).send(m, p), n -> config.nodes().get(n - 1).rack(), 150_000_000);
    LogDescriptor descriptor = setup.descriptor();
    ConsensusConfig consensusConfig = new ConsensusConfig(descriptor.logId(), config.nodeId(), descriptor.voters(),
        setup.shard().random().nextLong() | 1, config.heartbeatInterval().toNanos(), config.electionTimeout().toNanos(),
        config.leaderStallTimeout().toNanos(), config.tailCacheBytes(), config.maxUnflushedBytes());
    replica = new Replica(consensusConfig, descriptor, this, setup.store(), setup.store().getRecoveredLog(),
        witnessStore, founding);
    ReplicaContext context = new ReplicaContext(config, descriptor, setup.location(), replica, setup.store(), eventLoop,
        task -> eventLoop.execute(() -> runGuarded(task)), getAllocator(), setup.shard().client());
    repairService = new RepairService(context, owner::restart);
    services = List.of(new RetentionService(context), repairService, new GapService(context, owner::discardFiles),
        new TrustService(context));
    fanOut = new FanOut(context);
    requests = new ReplicaRequests(context, services);
    nextTickNanos = getNanoTime();
  }

  Replica getReplica() {
    return replica;
  }

  RepairService getRepairService() {
    return repairService;
  }

  boolean isClosed() {
    return closed || failed;
  }

  void start() {
    requestDrain();
  }

  void handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    requests.handleRequest(request, payload, responder);
  }

  void openSubscription(Subscription subscription) {
    fanOut.openSubscription(subscription);
  }

  /** Runs a task unless the run has ended. An exception means that its state can no longer be trusted. */
  void runGuarded(Runnable task) {
    if (isClosed()) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | OutOfMemoryError e) {
      failed = true;
      setup.environment().onFatalError().accept(e);
    }
  }

  void close(Runnable onClosed) {
    closed = true;
    if (timer != null) {
      timer.cancel();
    }
    replica.close();
    fanOut.close();
    services.forEach(ReplicaService::close);
    requests.close();
    setup.store().close(onClosed);
  }

  @Override
  public long getNanoTime() {
    return eventLoop.getNanoTime();
  }

  @Override
  public long getTimeMillis() {
    return eventLoop.getTimeMillis();
  }

  @Override
  public long nextRandom(long bound) {
    return setup.shard().random().nextLong(bound);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return setup.environment().network().getAllocator();
  }

  @Override
  public void sendMessage(int nodeId, PeerMessage.Consensus message, List<ByteBuf> payload) {
    PeerLink link = setup.shard().links().get(nodeId);
    if (link == null) {
      payload.forEach(ByteBuf::release);
    } else {
      if (RELAY) relay.send(nodeId, message, payload); else link.send(message, payload);
    }
  }

  @Override
  public void requestDrain() {
    if (!drainQueued) {
      drainQueued = true;
      eventLoop.execute(() -> runGuarded(this::drain));
    }
  }

  @Override
  public boolean holdsRequiredSnapshots() {
    return services.stream().allMatch(ReplicaService::isComplete);
  }

  @Override
  public void onEntryApplied(Entry entry) {
    fanOut.onEntryApplied(entry);
    for (ReplicaService service : services) {
      service.onEntryApplied(entry.header());
    }
  }

  @Override
  public void reportEvent(ReplicaEvent event, String details) {
    LOGGER.info("log {}: {}: {}", setup.descriptor().name(), event, details);
    setup.environment().onReplicaEvent().accept(event);
  }

  private void drain() {
    drainQueued = false;
    if (getNanoTime() - nextTickNanos >= 0) {
      nextTickNanos = getNanoTime() + TICK_NANOS;
      services.forEach(ReplicaService::onTick);
      fanOut.onTick();
    }
    replica.drain();
    fanOut.publishRecords();
    services.forEach(ReplicaService::onDrained);
    if (owner.getLeaderId() != replica.getRaft().getLeaderId()) {
      owner.setLeaderId(replica.getRaft().getLeaderId());
    }
    scheduleTimer();
  }

  /** A follower's deadline moves with every message, so an early timer is left to fire rather than replaced. */
  private void scheduleTimer() {
    long deadlineNanos = replica.getDeadline();
    long dueNanos = deadlineNanos - nextTickNanos < 0 ? deadlineNanos : nextTickNanos;
    if (timer != null && timerNanos - dueNanos <= 0) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer = eventLoop.schedule(Math.max(0, dueNanos - getNanoTime()), () -> {
      timer = null;
      requestDrain();
    });
  }
}
