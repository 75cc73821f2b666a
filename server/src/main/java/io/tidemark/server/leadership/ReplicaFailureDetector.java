package io.tidemark.server.leadership;

import io.tidemark.core.consensus.FailureDetector;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.peer.PeerHealth;
import io.tidemark.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
/** Connects one replica to the node's {@link PeerHealth}. Used on the replica's event loop. */
public final class ReplicaFailureDetector implements FailureDetector {
  private final long logId;
  private final PeerHealth health;
  private final NodeDirectory nodeDirectory;
  private final EventLoop eventLoop;
  private final Executor guardedExecutor;
  private final PeerHealth.Watcher watcher;
  private final Runnable sleepListener;

  /**
   * Creates the view of one run of a replica, which must {@link #close} it.
   *
   * @param guardedExecutor runs a task on {@code eventLoop}, followed by a turn of the replica, unless that has stopped
   */
  public ReplicaFailureDetector(long logId, NodeServices services, EventLoop eventLoop, Executor guardedExecutor,
      PeerHealth.Watcher replicaWatcher) {
    this.logId = logId;
    this.eventLoop = eventLoop;
    this.guardedExecutor = guardedExecutor;
    health = services.peerHealth();
    nodeDirectory = services.nodeDirectory();
    watcher = isLoss -> guardedExecutor.execute(() -> replicaWatcher.onPeersChanged(isLoss));
    sleepListener = () -> guardedExecutor.execute(() -> {});
    health.addSleepListener(logId, sleepListener);
  }

  @Override
  public void watchPeers(Set<Integer> nodeIds) {
    health.watchPeers(this, nodeIds, watcher);
  }

  @Override
  public boolean isUp(int nodeId) {
    return health.isUp(nodeId);
  }

  @Override
  public boolean isDown(int nodeId) {
    return health.isDown(nodeId);
  }

  @Override
  public long getSilenceNanos(int nodeId) {
    return health.getActivity().getSilenceNanos(nodeId, eventLoop.getNanoTime());
  }

  @Override
  public boolean watchOverdueAnswer(int nodeId) {
    return health.watchOverdueAnswer(nodeId, sleepListener);
  }

  @Override
  public boolean isDrained(int nodeId) {
    return nodeDirectory.isDrained(nodeId);
  }

  @Override
  public void suspectPeer(int nodeId) {
    health.suspectPeer(nodeId);
  }

  @Override
  public void probeDisks(List<Integer> nodeIds, Consumer<Map<Integer, Long>> onDone) {
    health.getProbes().probeDisks(nodeIds).thenAccept(guardCallback(onDone));
  }

  @Override
  public void probeLinks(List<Integer> voterIds, Consumer<Map<Integer, Long>> onDone) {
    health.getProbes().probeLinks(voterIds.stream().filter(nodeId -> !isDown(nodeId)).toList(), voterIds.size() / 2)
        .thenAccept(guardCallback(onDone));
  }

  @Override
  public void probeCpus(List<Integer> voterIds, Consumer<Map<Integer, Long>> onDone) {
    health.getProbes().probeCpus(voterIds.stream().filter(nodeId -> !isDown(nodeId) && !isDrained(nodeId)).toList())
        .thenAccept(guardCallback(onDone));
  }

  @Override
  public void retainCpuProbe() {
    health.getProbes().retainCpuProbe();
  }

  @Override
  public void announceSleep(long term, Set<Integer> followerIds) {
    health.announceSleep(logId, term, followerIds, eventLoop, () -> watcher.onPeersChanged(false));
  }

  @Override
  public void withdrawSleep(Set<Integer> followerIds) {
    health.withdrawSleep(logId, followerIds);
  }

  @Override
  public long getSleepTerm(int nodeId) {
    return health.getSleepTerm(nodeId, logId);
  }

  @Override
  public List<Integer> listSleepingLeaders() {
    return health.listSleepingLeaders(logId);
  }

  public void close() {
    health.removeSleepListener(logId, sleepListener);
  }

  /** {@code thenAcceptAsync} would store an exception of the replica in the future, and so hide it from the node. */
  private <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return value -> guardedExecutor.execute(() -> callback.accept(value));
  }
}
