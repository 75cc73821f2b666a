package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.cluster.LocalProcess;
import io.tidemark.bench.cluster.NodeStatus;
import io.tidemark.bench.fault.FaultInjector;
import io.tidemark.bench.workload.Fault;
import io.tidemark.faulttests.history.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Starts faults on given nodes, and records each with the interval during which it was surely in effect. */
final class FaultActions {
  private static final int MINORITY = 2;
  /** A signal, or bytes that a proxy has already forwarded, can take effect after the call that blocks them. */
  private static final Duration SETTLE_TIME = Duration.ofMillis(100);

  private final LocalCluster cluster;
  private final FaultInjector injector;
  private final Recording recording;
  private final Consumer<String> progress;
  private final Set<String> persistentProcessNames;

  /** An operation on files or processes. */
  interface Action {
    void run() throws IOException, InterruptedException;
  }

  private interface NodeAction {
    void run(int nodeId) throws IOException;
  }

  /** A kill only pauses the processes in {@code persistentProcessNames}, so that no restart hides their leaks. */
  FaultActions(LocalCluster cluster, FaultInjector injector, Recording recording, Consumer<String> progress,
      Set<String> persistentProcessNames) {
    this.persistentProcessNames = persistentProcessNames;
    this.cluster = cluster;
    this.injector = injector;
    this.recording = recording;
    this.progress = progress;
  }

  /** Kills the nodes at the same time, runs {@code duringFault}, and restarts them. */
  void killNodes(String description, List<Integer> nodeIds, Action duringFault)
      throws IOException, InterruptedException {
    killNodesWithoutRestart(description, nodeIds, duringFault);
    restartNodes(nodeIds);
  }

  void killNodesWithoutRestart(String description, List<Integer> nodeIds, Action duringFault)
      throws IOException, InterruptedException {
    runInParallel(nodeIds.stream().filter(this::canKill).toList(), injector::killNode);
    List<Integer> pausedNodeIds = nodeIds.stream().filter(nodeId -> !canKill(nodeId)).toList();
    if (!pausedNodeIds.isEmpty()) {
      runInParallel(pausedNodeIds, injector::pauseNode);
      Thread.sleep(SETTLE_TIME);
    }
    recordFault(description + " " + nodeIds, leavesNoMajority(nodeIds), duringFault);
  }

  /** Starts those of the nodes that do not run. */
  void restartNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    runInParallel(listRunningNodes(nodeIds).stream().filter(nodeId -> !canKill(nodeId)).toList(), injector::resumeNode);
    runInParallel(nodeIds, injector::restartNode);
  }

  boolean canKill(LocalProcess process) {
    return !persistentProcessNames.contains(process.getName());
  }

  boolean canKill(int nodeId) {
    return canKill(cluster.getNode(nodeId));
  }

  /**
   * Limits the link from each node to the node {@code idDistance} ids after it, so that every leader has a slow
   * follower, and removes all other limits.
   */
  void limitLinks(int idDistance, long bytesPerSecond) {
    int nodeCount = cluster.getNodes().size();
    for (int sourceId = 1; sourceId <= nodeCount; sourceId++) {
      for (int distance = 1; distance < nodeCount; distance++) {
        injector.limitLink(sourceId, (sourceId - 1 + distance) % nodeCount + 1,
            distance == idDistance ? bytesPerSecond : 0);
      }
    }
  }

  void pauseNodes(List<Integer> nodeIds, Action duringFault) throws IOException, InterruptedException {
    runInParallel(listRunningNodes(nodeIds), injector::pauseNode);
    Thread.sleep(SETTLE_TIME);
    recordFault("pause " + nodeIds, leavesNoMajority(nodeIds), duringFault);
    runInParallel(listRunningNodes(nodeIds), injector::resumeNode);
  }

  /** Cuts each group off from all other nodes. */
  void isolateGroups(List<List<Integer>> groups, Fault.Direction direction, boolean majorityDown, Action duringFault)
      throws IOException, InterruptedException {
    List<Runnable> healers = groups.stream().map(group -> injector.isolateNodes(group, direction)).toList();
    Thread.sleep(SETTLE_TIME);
    recordFault("partition " + groups + " " + direction, majorityDown, duringFault);
    healers.forEach(Runnable::run);
  }

  /** With three nodes stalled, an acknowledgement proves that a replica reported an entry before flushing it. */
  void stallFlushes(List<Integer> nodeIds, Action duringFault) throws IOException, InterruptedException {
    List<FaultInjector.Stall> stalls = new ArrayList<>();
    for (int nodeId : nodeIds) {
      stalls.add(injector.stallFlushes(nodeId));
    }
    recordFault("flush stall " + nodeIds, leavesNoMajority(nodeIds), duringFault);
    stalls.forEach(FaultInjector.Stall::end);
  }

  /** Records each node that exited by itself as a defect, and starts it again. */
  void restartExitedNodes() throws IOException, InterruptedException {
    List<String> exits = injector.takeUnexpectedExits();
    exits.forEach(this::recordDefect);
    if (!exits.isEmpty()) {
      restartNodes(cluster.getNodes().stream().map(LocalNode::getNodeId).toList());
    }
  }

  void recordDefect(String description) {
    printProgress(description);
    recording.writeEvent(new Event.Defect(recording.getClock().measureInstant(), description));
  }

  void recordFault(String description, boolean majorityDown, Action duringFault)
      throws IOException, InterruptedException {
    printProgress(description);
    long start = recording.getClock().getTimeMicros();
    if (majorityDown) {
      recording.setMajorityDown(true);
    }
    duringFault.run();
    recording.writeEvent(new Event.Fault(recording.getClock().measureSince(start), description, majorityDown));
    if (majorityDown) {
      recording.setMajorityDown(false);
    }
  }

  /** Holds wherever the five voters of a log are. */
  private boolean leavesNoMajority(List<Integer> affectedNodeIds) {
    return cluster.getNodes().size() - affectedNodeIds.size() <= MINORITY;
  }

  private void printProgress(String message) {
    progress.accept(String.format(Locale.ROOT, "%7.1f s  %s", recording.getClock().getTimeMicros() / 1e6, message));
  }

  private List<Integer> listRunningNodes(List<Integer> nodeIds) throws IOException {
    return cluster.getStatus().stream().filter(NodeStatus::isRunning).map(NodeStatus::nodeId).filter(nodeIds::contains)
        .toList();
  }

  private static void runInParallel(List<Integer> nodeIds, NodeAction action) throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (var result : nodeIds.stream().map(nodeId -> executor.submit(() -> {
        action.run(nodeId);
        return nodeId;
      })).toList()) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }
}
