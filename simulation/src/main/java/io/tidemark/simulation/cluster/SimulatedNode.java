package io.tidemark.simulation.cluster;

import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.metrics.ReplicaSample;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.server.runtime.WarmUpControl;
import io.tidemark.simulation.disk.SimulatedAsyncWriter;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.invariant.NodeDisk;
import io.tidemark.simulation.invariant.RarePath;
import io.tidemark.simulation.runtime.DiskExecutor;
import io.tidemark.simulation.runtime.DiskTiming;
import io.tidemark.simulation.runtime.SeededRandom;
import io.tidemark.simulation.runtime.SimulatedClock;
import io.tidemark.simulation.runtime.SimulatedEventLoop;
import io.tidemark.simulation.runtime.SimulatedProcess;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A host with a disk, on which the production node starts and fails. A fault on a stopped node affects its disk. */
public final class SimulatedNode implements NodeDisk {
  private static final long STOP_POLL_NANOS = 10_000_000;

  private final World world;
  NodeConfig config;
  private final int hostId;
  private final String hostName;
  private final SeededRandom random;
  private final SimulatedFileSystem fileSystem;
  private final SimulatedClock clock;
  private final DiskTiming diskTiming;
  private final DamageTracker damageTracker;
  private final Map<Long, DurabilityMarkerStore> durabilityMarkerStores = new HashMap<>();
  private final SimulatedMarkerStore markerStore = new SimulatedMarkerStore();
  private final List<DiskExecutor> diskExecutors = new ArrayList<>();
  private final Map<Long, LogReplica> checkedReplicas = new HashMap<>();
  private @Nullable SimulatedProcess process;
  private @Nullable Network sockets;
  @Nullable
  Node node;
  private @Nullable Throwable fatalError;
  private List<SimulatedEventLoop> eventLoops = List.of();
  private boolean stopping;
  private ResourceLimits resourceLimits = ResourceLimits.UNLIMITED;
  private int formatVersion;
  private boolean crashLosesPower;

  SimulatedNode(World world, NodeConfig config, int hostId) {
    this.hostId = hostId;
    this.world = world;
    this.config = config;
    formatVersion = world.parameters().formatVersion;
    hostName = "node " + config.nodeId();
    random = world.scheduler().getRandom().createChild();
    fileSystem = new SimulatedFileSystem(random.nextLong());
    damageTracker = new DamageTracker(fileSystem, world.scheduler()::getNowNanos, this::getReplicaPath);
    clock = world.createClock();
    diskTiming = new DiskTiming(world.scheduler(), world.parameters().maxDiskLatencyNanos);
    world.network().assignAddress(hostId, config.listenAddress());
    if (config.seeds().isEmpty()) {
      formatDisk();
    }
  }

  /** Formats the empty disk of the stopped node. */
  public void formatDisk() {
    try {
      Node.format(config, createStorage(new SimulatedProcess(world.scheduler(), clock, Runnable::run)), markerStore);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public SimulatedMarkerStore getMarkerStore() {
    return markerStore;
  }

  public int getNodeId() {
    return config.nodeId();
  }

  public NodeInfo getInfo() {
    return config.getOwnNode();
  }

  @Override
  public SimulatedFileSystem getFileSystem() {
    return fileSystem;
  }

  @Override
  public Path getReplicaPath(long logId) {
    return config.dataDirectory().resolve("logs").resolve(Long.toString(logId));
  }

  @Override
  public long getLastDamageNanos() {
    return damageTracker.getLastDamageNanos();
  }

  @Override
  public long getLastEntryLossNanos(long logId) {
    return damageTracker.getLastEntryLossNanos(logId);
  }

  /** Returns whether the process exists. It ends by itself after a failed flush. */
  public boolean isRunning() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Returns whether no write or flush of a log is queued or in progress. */
  public boolean isWriteQueueIdle() {
    return diskExecutors.getFirst().isIdle();
  }

  /** Returns the running replica of a log, for inspection only. */
  public Optional<Replica> findReplica(long logId) {
    return node == null ? Optional.empty() : node.getReplica(logId).flatMap(LogReplica::getRunningReplica);
  }

  /** Returns the replica's own status; empty if the node is stopped or does not know the log. */
  public Optional<ReplicaStatus> findStatus(long logId) {
    return node == null ? Optional.empty() : node.getReplica(logId).map(LogReplica::getStatus);
  }

  public Optional<ReplicaSample> findSample(long logId) {
    return node == null ? Optional.empty() : node.getReplica(logId).map(LogReplica::takeSample);
  }

  public boolean isActive(long logId) {
    return findReplica(logId).filter(replica -> replica.getRaft().getState() == ReplicaStatus.State.ACTIVE).isPresent();
  }

  public boolean isReadReplica(long logId) {
    return findReplica(logId).filter(replica -> replica.getRaft().getState() == ReplicaStatus.State.READ_REPLICA)
        .isPresent();
  }

  /** Returns whether the node runs a replica of the log, or its disk has the files of one. */
  public boolean storesReplica(long logId) {
    return findStatus(logId).isPresent()
        || fileSystem.readDurable(getReplicaPath(logId).resolve("hard-state")).isPresent();
  }

  /** Returns how much of the metadata log the node's catalog covers; 0 if the node is stopped. */
  public long getCatalogOffset() {
    return node == null ? 0 : node.getCatalogOffset();
  }

  /** Returns whether the disk has a durable file for each stored snapshot and decision page of the log. */
  public boolean holdsBlobs(CommittedLog log) {
    return log.getRetention().listBlobFiles().stream()
        .allMatch(file -> fileSystem.readDurable(getReplicaPath(log.getLogId()).resolve(file)).isPresent());
  }

  /** Sets the newest format that the node announces from its next start, as installing another release does. */
  public void setFormatVersion(int newFormatVersion) {
    formatVersion = newFormatVersion;
  }

  /** Returns the memory accounts of the running node. */
  public long countReplicaTurns() {
    return Objects.requireNonNull(node).countReplicaTurns();
  }

  public NodeResources getResources() {
    return Objects.requireNonNull(node).getResources();
  }

  /** Sets the limits that the node has from its next start. */
  public void setResourceLimits(ResourceLimits limits) {
    resourceLimits = limits;
  }

  /** Makes the running node record the history of its replicas. */
  public void startHistory() {
    runTask(Objects.requireNonNull(node)::startHistory);
  }

  /** Returns the cluster's format as the running node knows it. */
  public int getClusterFormat() {
    return Objects.requireNonNull(node).getNodeDirectory().getClusterFormat();
  }

  /** Starts the process unless it is running. An injected disk fault can end it again at once. */
  public void start() {
    if (process != null) {
      return;
    }
    traceAction("starts");
    SimulatedProcess started = new SimulatedProcess(world.scheduler(), clock, this::runTask);
    process = started;
    markerStore.attachProcess(started);
    eventLoops = IntStream.range(0, config.eventLoopCount())
        .mapToObj(_ -> new SimulatedEventLoop(started, world.parameters().maxTaskDelayNanos)).toList();
    sockets = world.network().attachProcess(hostId, started, eventLoops);
    StorageContext storage = createStorage(started);
    NodeEnvironment environment = new NodeEnvironment(sockets, storage,
        logId -> durabilityMarkerStores.computeIfAbsent(logId, _ -> new MemoryDurabilityMarkerStore()),
        random.createChild(),
        error -> fatalError = Objects.requireNonNullElse(fatalError, error), world.coverage()::recordEvent,
        WarmUpControl.NONE, new SimulatedEventLoop(started, world.parameters().maxTaskDelayNanos), formatVersion,
        resourceLimits, markerStore, _ -> world.objectStore().connectProcess(started, config.nodeId()),
        loop -> Optional.of(new SimulatedAsyncWriter(storage.writeExecutor(), loop)),
        error -> fatalError = Objects.requireNonNullElse(fatalError, error));
    runTask(() -> {
      try {
        node = Node.start(config, environment);
      } catch (DiskFullException e) {
        kill();
      } catch (IOException e) {
        fatalError = e;
      }
    });
  }

  /** Ends the process as SIGKILL does: unflushed writes and the durability markers stay in the host's memory. */
  public void kill() {
    if (process != null) {
      traceAction("is killed");
      endProcess(false);
      fileSystem.killProcess();
    }
  }

  /** Loses the durability markers and any part of the unflushed writes, without closing a connection. */
  public void losePower() {
    traceAction("loses power");
    endProcess(true);
    durabilityMarkerStores.clear();
    fileSystem.losePower();
  }

  /** Kills the process, or cuts the power, within the disk task that exceeds {@code operationCount} more changes. */
  public void crashAfterDiskOperations(long operationCount, boolean powerLoss) {
    traceAction("will crash after " + operationCount + " disk operations");
    fileSystem.crashAfterOperations(operationCount);
    crashLosesPower = powerLoss;
  }

  public void pause() {
    if (process != null) {
      traceAction("is paused");
      process.pause();
    }
  }

  public void resume() {
    if (process != null && process.isPaused()) {
      traceAction("is resumed");
      process.resume();
      world.network().retransmit();
    }
  }

  /** Models a process that gets little CPU time; see {@link SimulatedEventLoop#setIterationTime}. */
  public void slowDownEventLoops(Duration iterationTime) {
    traceAction("has event loop iterations of " + iterationTime);
    eventLoops.forEach(loop -> loop.setIterationTime(iterationTime));
  }

  /** Like {@link #slowDownEventLoops}, for one loop. */
  public void slowDownEventLoop(int loopIndex, Duration iterationTime) {
    traceAction("has iterations of " + iterationTime + " on event loop " + loopIndex);
    eventLoops.get(loopIndex).setIterationTime(iterationTime);
  }

  /** Tells the log's replica that a large frame from {@code peerId} is arriving, as the real transport does. */
  public void reportFrameProgress(long logId, int peerId, long ageNanos) {
    Objects.requireNonNull(node).getReplica(logId).ifPresent(replica -> replica.submitFrameProgress(peerId, ageNanos));
  }

  /** Blocks all disk work except reads. */
  public void stallDisk() {
    traceAction("has a stalled disk");
    diskTiming.stall();
  }

  /** Blocks only checkpoints, deletions, spare segments, blobs and the recovery of replicas. */
  public void stallMaintenance() {
    traceAction("has stalled disk maintenance");
    diskTiming.stallMaintenance();
  }

  /** Blocks only reads and scrubs. */
  public void stallReads() {
    traceAction("has stalled disk reads");
    diskTiming.stallReads();
  }

  /** Delivers the completions that a stall holds back, without starting any other disk work. */
  public void reportFinishedDiskWork() {
    traceAction("reports its finished disk work");
    diskTiming.reportFinishedWork();
  }

  public void resumeDisk() {
    traceAction("has a working disk");
    diskTiming.resume();
  }

  public void shiftWallClock(Duration delta) {
    traceAction("shifts its wall clock by " + delta);
    clock.shiftWallClock(delta.toMillis());
  }

  /** Kills the process and empties the disk. The durability markers stay unless {@link #losePower} is also called. */
  public void eraseDisk() {
    kill();
    traceAction("has an emptied disk");
    damageTracker.recordDiskReplacement();
    fileSystem.erase();
  }

  /**
   * Kills the process and restores an image from {@link SimulatedFileSystem#copyImage}. The durability markers stay.
   */
  public void restoreDisk(SimulatedFileSystem.Image image) {
    kill();
    traceAction("has a rolled-back disk");
    damageTracker.recordDiskReplacement();
    fileSystem.restoreImage(image);
  }

  /**
   * Kills the process, and gives the next one other durability markers, as another host does. Returns the previous
   * ones.
   */
  public Map<Long, DurabilityMarkerStore> replaceDurabilityMarkers(Map<Long, DurabilityMarkerStore> replacement) {
    kill();
    traceAction("has other witnesses");
    Map<Long, DurabilityMarkerStore> previous = Map.copyOf(durabilityMarkerStores);
    durabilityMarkerStores.clear();
    durabilityMarkerStores.putAll(replacement);
    return previous;
  }

  public void flipBit(Path file, long position) {
    damageInPlace(file, "has a flipped bit at " + position, () -> fileSystem.flipBit(file, position));
  }

  /** Runs {@code damage}, which changes {@code file} without ending the process, and tells the invariants. */
  public void damageInPlace(Path file, String description, Runnable damage) {
    traceAction(description + " in " + file);
    damageTracker.recordFileDamage(file, process);
    damage.run();
  }

  /** Kills the process, and then damages one file from a random position. */
  public void damageFile(Path file, FileDamage damage) {
    kill();
    fileSystem.cancelFaults();
    int sizeBytes = (int) fileSystem.getFileSize(file);
    int position = random.nextInt(sizeBytes + 1) >> random.nextInt(4);
    traceAction("has a damaged file " + file + ": " + damage + " at " + position);
    damageTracker.recordFileDamage(file, process);
    damage.damageFile(fileSystem, file, position);
  }

  /** Begins an orderly stop. When all work has ended, the process is checked for leaks and ends. */
  public void stop() {
    if (node != null && process != null && !stopping) {
      traceAction("is told to stop");
      stopping = true;
      awaitStop(process, node.stop().thenRun(Objects.requireNonNull(sockets)::close));
    }
  }

  public boolean isStopping() {
    return stopping;
  }

  private void awaitStop(SimulatedProcess stopped, CompletableFuture<Void> completion) {
    stopped.schedule(STOP_POLL_NANOS, () -> {
      if (completion.isDone() && eventLoops.stream().allMatch(SimulatedEventLoop::isIdle)
          && diskExecutors.stream().allMatch(DiskExecutor::isIdle)) {
        completion.join();
        world.checkNoBufferLeak(hostName, stopped);
        world.checkNoFileLeak(hostName, fileSystem);
        kill();
      } else {
        awaitStop(stopped, completion);
      }
    });
  }

  private StorageContext createStorage(SimulatedProcess owner) {
    diskExecutors.clear();
    for (DiskTiming.Work work : DiskTiming.Work.values()) {
      diskExecutors.add(new DiskExecutor(owner, diskTiming, work));
    }
    return new StorageContext(fileSystem, diskExecutors.get(0), diskExecutors.get(1), diskExecutors.get(2),
        owner.getAllocator(), random.createChild());
  }

  private void runTask(Runnable task) {
    world.runTask(hostName, task);
    Throwable error = fatalError;
    if (error != null && !fileSystem.hasCrashed() && !World.isInjected(error)) {
      throw new InvariantViolation("NoUnexpectedError", hostName + " stopped with " + error, error);
    }
    world.checker().checkNode(getNodeId(), this::findCheckedReplica);
    if (fileSystem.hasCrashed() || error != null) {
      boolean crashed = fileSystem.hasCrashed();
      world.coverage().recordEvent(crashed ? RarePath.CRASH_WITHIN_DISK_TASK : RarePath.STOPPED_BY_FAILED_FLUSH);
      if (crashed && crashLosesPower) {
        losePower();
      } else {
        kill();
      }
    }
  }

  /** The replica of a deleted log runs for a few tasks after the node has ceased to list it. */
  private @Nullable Replica findCheckedReplica(long logId) {
    if (node != null) {
      node.getReplica(logId).ifPresent(listed -> checkedReplicas.put(logId, listed));
    }
    LogReplica replica = checkedReplicas.get(logId);
    Replica running = replica == null ? null : replica.getRunningReplica().orElse(null);
    if (damageTracker.hasUnrecoveredFiles()) {
      if (running != null) {
        damageTracker.recordRunningReplica(logId, process);
      } else if (findStatus(logId).isPresent()) {
        damageTracker.recordRecoveringReplica(logId);
      }
    }
    return running;
  }

  private void endProcess(boolean powerLoss) {
    damageTracker.recordProcessEnd(process);
    Optional.ofNullable(process).ifPresent(SimulatedProcess::terminate);
    process = null;
    node = null;
    fatalError = null;
    stopping = false;
    checkedReplicas.clear();
    world.network().detachProcess(hostId, powerLoss);
  }

  private void traceAction(String action) {
    world.trace().writeLine(() -> "FAULT " + hostName + " " + action);
  }
}
