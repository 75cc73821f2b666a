package io.tidemark.bench.fault;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.workload.Fault;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Injects single faults into a {@link TemporaryCluster}, and notices nodes that exit by themselves. Thread-safe. */
public final class FaultInjector {
  private static final int REPORTED_LOG_LINES = 15;

  private final LocalCluster cluster;
  private final @Nullable FlushStallShim shim;
  private final @Nullable PeerProxies proxies;
  private final Duration startTimeout;
  private final Set<Integer> killedNodeIds = new HashSet<>();
  private final List<String> unexpectedExits = new ArrayList<>();
  private final LoggedExceptions loggedExceptions = new LoggedExceptions();
  private final AtomicInteger copyCount = new AtomicInteger();
  /** Shared by operations that create processes or files; {@link #disable} waits for them. */
  private final ReentrantReadWriteLock operations = new ReentrantReadWriteLock();
  private boolean disabled;

  /** A stall of one node's flushes. */
  public interface Stall {
    /** Ends the stall, and returns whether it blocked a flush. Call it once. */
    boolean end();
  }

  private interface Operation {
    void run() throws IOException;
  }

  FaultInjector(LocalCluster cluster, @Nullable FlushStallShim shim, @Nullable PeerProxies proxies,
      Duration startTimeout) {
    this.cluster = cluster;
    this.shim = shim;
    this.proxies = proxies;
    this.startTimeout = startTimeout;
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killNode(int nodeId) throws IOException {
    expectExit(nodeId);
    cluster.getNode(nodeId).kill();
  }

  /** Sends SIGTERM and waits for the exit. */
  public void terminateNode(int nodeId) throws IOException {
    expectExit(nodeId);
    cluster.getNode(nodeId).stop();
  }

  /** Starts a killed node, and returns once it answers requests. */
  public void restartNode(int nodeId) throws IOException {
    runUnlessDisabled(() -> cluster.getNode(nodeId).start(startTimeout));
    synchronized (this) {
      killedNodeIds.remove(nodeId);
    }
  }

  public void pauseNode(int nodeId) throws IOException {
    cluster.getNode(nodeId).pause();
  }

  public void resumeNode(int nodeId) throws IOException {
    cluster.getNode(nodeId).resume();
  }

  /** Drops the traffic between {@code nodeIds} and the other nodes until the returned action runs. */
  public Runnable isolateNodes(Collection<Integer> nodeIds, Fault.Direction direction) {
    return Objects.requireNonNull(proxies, "the cluster was started without partitions").isolateNodes(nodeIds,
        direction);
  }

  /** Limits what one node sends to another. A {@code bytesPerSecond} of 0 removes the limit. */
  public void limitLink(int sourceId, int destinationId, long bytesPerSecond) {
    Objects.requireNonNull(proxies, "the cluster was started without partitions").limitLink(sourceId, destinationId,
        bytesPerSecond);
  }

  /** Blocks the flushes of the node's current process, if it has one. */
  public Stall stallFlushes(int nodeId) throws IOException {
    return Objects.requireNonNull(shim, "the cluster was started without flush stalls").stallFlushes(nodeId,
        cluster.getNode(nodeId).findProcess().map(ProcessHandle::pid).orElse(0L));
  }

  /** Deletes the data directory of a killed node. */
  public void wipeDisk(int nodeId) throws IOException {
    DirectoryTrees.delete(getDataDirectory(nodeId));
  }

  /** Copies the data directory of a running node, which is paused meanwhile, and returns the copy. */
  public Path copyDisk(int nodeId) throws IOException {
    Path copy = getDataDirectory(nodeId).resolveSibling("data-copy-" + copyCount.incrementAndGet());
    pauseNode(nodeId);
    try {
      runUnlessDisabled(() -> DirectoryTrees.copyWhenUnchanged(getDataDirectory(nodeId), copy));
    } finally {
      resumeNode(nodeId);
    }
    return copy;
  }

  /** Replaces the data directory of a killed node with a result of {@link #copyDisk}. */
  public void restoreDisk(int nodeId, Path copy) throws IOException {
    wipeDisk(nodeId);
    Files.move(copy, getDataDirectory(nodeId));
  }

  /** Damages a file of a killed node, chosen in proportion to its size, and returns where. */
  public String corruptFile(int nodeId, RandomGenerator random) throws IOException {
    return FileCorruption.corruptRandomBytes(getDataDirectory(nodeId), random);
  }

  /** Describes each exit that this object did not cause and each unexpected exception, since the last call. */
  public synchronized List<String> takeUnexpectedExits() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      checkNode(node.getNodeId());
      unexpectedExits.addAll(loggedExceptions.takeLines(node.getLogFile()));
    }
    List<String> exits = List.copyOf(unexpectedExits);
    unexpectedExits.clear();
    return exits;
  }

  /** Waits for restarts and copies in progress and refuses later ones, so that the cluster can be destroyed. */
  void disable() {
    operations.writeLock().lock();
    try {
      disabled = true;
    } finally {
      operations.writeLock().unlock();
    }
    synchronized (this) {
      cluster.getNodes().forEach(node -> killedNodeIds.add(node.getNodeId()));
    }
  }

  private void runUnlessDisabled(Operation operation) throws IOException {
    Lock lock = operations.readLock();
    lock.lock();
    try {
      if (disabled) {
        throw new IOException("the cluster in " + cluster.getDirectory() + " is being removed");
      }
      operation.run();
    } finally {
      lock.unlock();
    }
  }

  private synchronized void expectExit(int nodeId) throws IOException {
    checkNode(nodeId);
    killedNodeIds.add(nodeId);
  }

  private void checkNode(int nodeId) throws IOException {
    LocalNode node = cluster.getNode(nodeId);
    if (!killedNodeIds.contains(nodeId) && node.findProcess().isEmpty()) {
      killedNodeIds.add(nodeId);
      List<String> lines = new String(Files.readAllBytes(node.getLogFile()), StandardCharsets.UTF_8).lines().toList();
      unexpectedExits.add("node " + nodeId + " exited by itself; the end of its log:\n"
          + String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size())));
    }
  }

  private Path getDataDirectory(int nodeId) throws IOException {
    return cluster.getNode(nodeId).loadConfig().dataDirectory();
  }
}
