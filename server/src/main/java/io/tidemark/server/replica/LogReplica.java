package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.WitnessStore;
import io.tidemark.core.replica.Proposal;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.NodeEnvironment;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.shard.Shard;
import io.tidemark.storage.DataDirectory;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
  private static final long REOPEN_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final DataDirectory dataDirectory;
  private final Shard shard;
  private final EventLoop eventLoop;
  private final LogDescriptor descriptor;
  private final Response.LogLocation location;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  private @Nullable ReplicaRun run;
  /** Whether a store is being opened, is open or is being closed. */
  private boolean filesInUse;
  private boolean stopping;
  private volatile boolean discardingFiles;
  private String failureReason = "";
  private volatile int leaderId;

  LogReplica(NodeConfig config, NodeEnvironment environment, DataDirectory dataDirectory, Shard shard,
      LogDescriptor descriptor, Response.LogLocation location) {
    this.config = config;
    this.environment = environment;
    this.dataDirectory = dataDirectory;
    this.shard = shard;
    this.descriptor = descriptor;
    this.location = location;
    eventLoop = shard.eventLoop();
  }

  /** Returns the leader that the replica last knew, or 0. May be called from any thread. */
  public int getLeaderId() {
    return leaderId;
  }

  /** Returns the state machine while the replica runs. Only for use on the replica's event loop. */
  public Optional<Replica> getRunningReplica() {
    return Optional.ofNullable(run).map(ReplicaRun::getReplica);
  }

  /** Only for use on the replica's event loop. */
  public ReplicaStatus getStatus() {
    if (run != null) {
      return run.getReplica().getStatus();
    }
    ReplicaStatus.State state = failureReason.isEmpty() ? ReplicaStatus.State.RECOVERING : ReplicaStatus.State.FAILED;
    return new ReplicaStatus(config.nodeId(), 0, state, 0, 0, 0, 0, 0, 0, 0, 0,
        failureReason.isEmpty() ? "reading its data directory" : failureReason);
  }

  public void submitBatch(Proposal.Batch batch) {
    submit(current -> current.getReplica().propose(batch), () -> {
      batch.bytes().release();
      batch.onResponse().accept(createUnavailableFailure());
    });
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
      responder.respond(request instanceof LogRequest.DescribeReplica
          ? new Response.ReplicaReport(getStatus())
          : createUnavailableFailure());
    });
  }

  public void submitSubscription(Subscription subscription) {
    submit(current -> current.openSubscription(subscription), () -> subscription.fail(createUnavailableFailure()));
  }

  /** Takes over one reference to {@code frames}, which holds {@code entries}. */
  public void submitPeerMessage(int senderId, PeerMessage.Consensus envelope, List<Entry> entries, ByteBuf frames) {
    submit(current -> {
      try {
        current.relay.onMessage(senderId, envelope.body());
        current.getReplica().getRaft().onMessage(senderId, envelope, entries);
      } finally {
        frames.release();
      }
    }, frames::release);
  }

  public void submitPeerDisconnection(int nodeId) {
    submit(current -> current.getReplica().getRaft().onPeerDisconnected(nodeId), () -> {});
  }

  void start(boolean founding) {
    eventLoop.execute(() -> openStore(founding));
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

  void setLeaderId(int nodeId) {
    leaderId = nodeId;
  }

  /** Like {@link #restart}, but the next run starts empty, as a replica that has lost its state. */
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

  /**
   * Only a full disk is retried: after any other failed write or flush, the kernel's view of the files is unreliable.
   */
  void onStorageFailure(IOException cause) {
    if (cause instanceof DiskFullException) {
      restart(describeFullDisk(cause));
    } else {
      environment.onFatalError().accept(cause);
    }
  }

  private void submit(Consumer<ReplicaRun> task, Runnable onUnavailable) {
    eventLoop.dispatch(() -> {
      ReplicaRun current = run;
      if (current == null || current.isClosed()) {
        onUnavailable.run();
      } else {
        current.runGuarded(() -> task.accept(current));
      }
    });
  }

  private void openStore(boolean founding) {
    if (stopping) {
      return;
    }
    filesInUse = true;
    StoreEvents events = new StoreEvents(this, eventLoop, environment.onFatalError());
    environment.storage().maintenanceExecutor().execute(() -> {
      try {
        if (discardingFiles) {
          dataDirectory.deleteReplica(descriptor.logId());
          discardingFiles = false;
        }
        if (founding) {
          dataDirectory.createReplica(descriptor, HardState.FOUNDING);
        }
        WitnessStore witnessStore = environment.witnessStores().apply(descriptor.logId());
        ReplicaStore store = dataDirectory.openReplica(descriptor, events, events);
        events.execute(() -> startRun(store, witnessStore, events, founding));
      } catch (DiskFullException e) {
        eventLoop.execute(() -> {
          reportFailure(describeFullDisk(e));
          onFilesReleased();
        });
      } catch (IOException | RuntimeException e) {
        environment.onFatalError().accept(e);
      }
    });
  }

  private void startRun(ReplicaStore store, WitnessStore witnessStore, StoreEvents events, boolean founding) {
    if (stopping) {
      store.close(this::onFilesReleased);
      return;
    }
    failureReason = "";
    run = new ReplicaRun(this, new ReplicaRun.Setup(config, environment, shard, descriptor, location, store),
        witnessStore, founding);
    events.setRepairService(run.getRepairService());
    run.start();
  }

  private void endRun(ReplicaRun current) {
    run = null;
    leaderId = 0;
    current.close(this::onFilesReleased);
  }

  private void onFilesReleased() {
    filesInUse = false;
    if (stopping) {
      stopped.complete(null);
    } else {
      eventLoop.schedule(REOPEN_DELAY_NANOS, () -> openStore(false));
    }
  }

  private void reportFailure(String reason) {
    if (!reason.equals(failureReason)) {
      failureReason = reason;
      LOGGER.error("log {}: the replica is stopped and keeps retrying: {}", descriptor.name(), reason);
    }
  }

  private String describeFullDisk(IOException cause) {
    return "the disk is full; free space on the file system of " + config.dataDirectory() + " (" + cause.getMessage()
        + ")";
  }

  private Failure createUnavailableFailure() {
    return Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "the replica of log " + descriptor.name() + " on node "
        + config.nodeId() + " is not running: " + (stopping ? "it is stopping" : getStatus().waitingFor()));
  }
}
