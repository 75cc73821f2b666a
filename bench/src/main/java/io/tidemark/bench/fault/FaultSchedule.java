package io.tidemark.bench.fault;

import io.tidemark.bench.group.RunAbortedException;
import io.tidemark.bench.load.LoadRun;
import io.tidemark.bench.load.RunClock;
import io.tidemark.bench.load.TaskGroup;
import io.tidemark.bench.workload.Fault;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.model.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Injects the faults of a workload at their times. Every fault ends when the load stops, if not before. On an existing
 * cluster each process derives the same schedule of stalls from the seed, and applies it to the nodes of its machine.
 */
public final class FaultSchedule {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Null on an existing cluster. */
  private final @Nullable FaultInjector localInjector;
  private final Optional<StallableNodes> stallableNodes;
  private final Workload workload;
  private final LoadRun run;
  private final RunClock clock;
  private final Consumer<String> notices;
  private final TargetSelector selector;
  private final TaskGroup tasks;
  private final Map<String, Long> injectedCounts = new TreeMap<>();
  private final StallStatistics stalls = new StallStatistics();
  /** The nodes that the schedule has chosen for a stall, but this process cannot stall. */
  private final Set<Integer> skippedNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> controlledNodeIds = new HashSet<>();

  private FaultSchedule(@Nullable FaultInjector localInjector, Optional<StallableNodes> stallableNodes,
      Workload workload, LoadRun run, Consumer<String> notices) {
    this.localInjector = localInjector;
    this.stallableNodes = stallableNodes;
    this.workload = workload;
    this.run = run;
    this.notices = notices;
    clock = run.getClock();
    selector = new TargetSelector(run.getClient().getAdmin().describeCluster().nodes().stream()
        .sorted(Comparator.comparingInt(NodeInfo::nodeId)).toList(), this::findLeader);
    tasks = TaskGroup.ofPlatformThreads("fault", run::recordFailure);
  }

  public static FaultSchedule forTemporaryCluster(TemporaryCluster cluster, Workload workload, LoadRun run,
      Consumer<String> notices) {
    return new FaultSchedule(cluster.getFaults(), Optional.empty(), workload, run, notices);
  }

  /** Returns a schedule that injects only stalls. Every process of the run must call it. */
  public static FaultSchedule forExistingCluster(Optional<StallableNodes> nodes, Workload workload, LoadRun run,
      Consumer<String> notices) throws IOException, InterruptedException {
    FaultSchedule schedule = new FaultSchedule(null, nodes, workload, run, notices);
    nodes.ifPresent(own -> own.requireClusterId(run.getClient().getAdmin().describeCluster().clusterId()));
    Integer[] ownIds = nodes.map(StallableNodes::getNodeIds).orElse(Set.of()).toArray(Integer[]::new);
    for (Integer[] nodeIds : run.getGroup().exchangeValues("stallable-nodes", ownIds, Integer[].class)) {
      for (Integer nodeId : nodeIds) {
        if (!schedule.controlledNodeIds.add(nodeId)) {
          throw new RunAbortedException("two processes would stall node " + nodeId + ": only one needs --stall-shim");
        }
      }
    }
    if (workload.hasFault(Fault.Kind.FLUSH_STALL) && schedule.controlledNodeIds.isEmpty()) {
      notices.accept("warning: no process has --stall-shim, so a run with flush_stall cannot be verified");
    }
    if (!schedule.listIgnoredKinds().isEmpty()) {
      notices.accept("warning: the 'faults' " + schedule.listIgnoredKinds() + " are ignored on an existing cluster");
    }
    return schedule;
  }

  /** Starts the schedule after the run has started, and returns at once. */
  public void start() {
    SplittableRandom seeds = new SplittableRandom(workload.seed());
    for (Fault fault : workload.faults()) {
      SplittableRandom random = seeds.split();
      if (isIgnored(fault)) {
        continue;
      }
      tasks.start(() -> {
        if (fault.independent()) {
          repeatOnEachNode(fault, random);
        } else {
          repeatOnTarget(fault, random);
        }
      });
    }
  }

  /** Waits until every node runs again. Call it after the load has stopped. */
  public void finish(Duration timeout) throws IOException, InterruptedException {
    tasks.join(timeout);
    stalls.mergeProcesses(run.getGroup());
    if (run.getGroup().getIndex() > 0) {
      return;
    }
    List<Integer> missedIds = skippedNodeIds.stream().filter(id -> !controlledNodeIds.contains(id)).sorted().toList();
    if (!missedIds.isEmpty()) {
      run.recordFailure("flush_stall did not reach nodes " + missedIds
          + "; start them under 'tidemark stall-shim', and run a process with --stall-shim on their machines");
    } else if (!stalls.hasBlockedFlush() && workload.faults().stream()
        .anyMatch(fault -> fault.kind() == Fault.Kind.FLUSH_STALL && fault.startNanos() < workload.durationNanos())) {
      run.recordFailure("no flush_stall blocked a flush, so the stalls did not reach the storage path");
    }
  }

  public synchronized void addToResult(ObjectNode result) {
    if (stalls.getInjectedCount() > 0) {
      injectedCounts.put("flush_stall", (long) stalls.getInjectedCount());
    }
    injectedCounts.forEach(result.putObject("faults")::put);
    if (workload.hasFault(Fault.Kind.FLUSH_STALL)) {
      stalls.addToResult(result);
    }
    if (!listIgnoredKinds().isEmpty()) {
      listIgnoredKinds().forEach(result.putArray("ignored_faults")::add);
    }
  }

  private boolean isIgnored(Fault fault) {
    return localInjector == null && fault.kind() != Fault.Kind.FLUSH_STALL;
  }

  private List<String> listIgnoredKinds() {
    return workload.faults().stream().filter(this::isIgnored).map(FaultSchedule::getKindName).distinct().toList();
  }

  private static String getKindName(Fault fault) {
    return fault.kind().name().toLowerCase(Locale.ROOT);
  }

  private void repeatOnTarget(Fault fault, SplittableRandom random) throws IOException, InterruptedException {
    for (long timeNanos = fault.startNanos(); clock.waitUntil(timeNanos - fault.copyAgeNanos());) {
      List<Integer> nodeIds = waitForTarget(fault, random);
      injectFault(fault, nodeIds, random);
      selector.releaseNodes(fault, nodeIds);
      if (fault.periodNanos() == 0) {
        return;
      }
      timeNanos += fault.periodNanos();
    }
  }

  private void repeatOnEachNode(Fault fault, SplittableRandom random) throws InterruptedException {
    if (!clock.waitUntil(fault.startNanos())) {
      return;
    }
    TaskGroup nodeTasks = TaskGroup.ofPlatformThreads("node-fault", run::recordFailure);
    for (int nodeId : waitForTarget(fault, random)) {
      SplittableRandom nodeRandom = random.split();
      nodeTasks.start(() -> {
        long periodStartNanos = fault.startNanos();
        while (clock.waitUntil(periodStartNanos + nodeRandom.nextLong(fault.periodNanos() - fault.durationNanos()))) {
          injectFault(fault, List.of(nodeId), nodeRandom);
          periodStartNanos += fault.periodNanos();
        }
      });
    }
    nodeTasks.join(Duration.ofNanos(Fault.UNTIL_END));
  }

  /** Returns no nodes only if the load stops first. */
  private List<Integer> waitForTarget(Fault fault, RandomGenerator random) throws InterruptedException {
    List<Integer> nodeIds = selector.acquireNodes(fault, random);
    while (nodeIds.isEmpty() && clock.waitUntil(clock.getNanos() + RETRY_DELAY_NANOS)) {
      nodeIds = selector.acquireNodes(fault, random);
    }
    return nodeIds;
  }

  private void injectFault(Fault fault, List<Integer> nodeIds, SplittableRandom random)
      throws IOException, InterruptedException {
    if (nodeIds.isEmpty() || clock.getNanos() >= workload.durationNanos()) {
      return;
    }
    if (fault.kind() == Fault.Kind.FLUSH_STALL) {
      stallFlushes(fault, nodeIds);
      return;
    }
    FaultInjector injector = Objects.requireNonNull(localInjector);
    if (fault.kind() == Fault.Kind.RESTART) {
      restartInTurn(injector, fault, nodeIds);
      return;
    }
    String kindName = getKindName(fault);
    synchronized (this) {
      injectedCounts.merge(kindName, 1L, Long::sum);
    }
    printNotice(kindName + " begins on nodes " + nodeIds);
    if (fault.kind() == Fault.Kind.PARTITION) {
      Runnable heal = injector.isolateNodes(nodeIds, fault.direction());
      waitFor(fault.durationNanos());
      heal.run();
    } else if (fault.kind() == Fault.Kind.TRANSFER) {
      run.getClient().getAdmin().transferLeadership(run.getFirstLogName(), nodeIds.getFirst());
    } else {
      long seed = random.nextLong();
      TaskGroup.runForEach(nodeIds,
          nodeId -> () -> stopProcess(injector, fault, nodeId, new SplittableRandom(seed + nodeId)));
    }
    printNotice(kindName + " has ended on nodes " + nodeIds);
  }

  /** Counts each node that became ready again while the load ran. */
  private void restartInTurn(FaultInjector injector, Fault fault, List<Integer> nodeIds)
      throws IOException, InterruptedException {
    var restart = new PlannedRestart(run.getClient().getClusterAdmin(), injector, clock, this::printNotice);
    for (int nodeId : nodeIds) {
      if (!restart.restartNode(nodeId, fault.durationNanos())) {
        printNotice("the load stopped before node " + nodeId + " was restarted and ready");
        return;
      }
      synchronized (this) {
        injectedCounts.merge("restart", 1L, Long::sum);
      }
      printNotice("node " + nodeId + " is ready");
    }
  }

  private void stallFlushes(Fault fault, List<Integer> nodeIds) throws IOException, InterruptedException {
    Map<Integer, FaultInjector.Stall> active = new TreeMap<>();
    for (int nodeId : nodeIds) {
      if (localInjector != null) {
        active.put(nodeId, localInjector.stallFlushes(nodeId));
      } else if (stallableNodes.isPresent() && stallableNodes.get().getNodeIds().contains(nodeId)) {
        active.put(nodeId, stallableNodes.get().stallFlushes(nodeId));
      } else {
        skippedNodeIds.add(nodeId);
      }
    }
    long startNanos = clock.getNanos();
    try {
      waitFor(fault.durationNanos());
    } finally {
      active.forEach((nodeId, stall) -> stalls.recordStall(nodeId, startNanos, clock.getNanos(), stall.end()));
    }
  }

  private void stopProcess(FaultInjector injector, Fault fault, int nodeId, RandomGenerator random)
      throws IOException, InterruptedException {
    if (fault.kind() == Fault.Kind.PAUSE) {
      injector.pauseNode(nodeId);
      waitFor(fault.durationNanos());
      injector.resumeNode(nodeId);
      return;
    }
    if (fault.kind() == Fault.Kind.RESTORE_OLD_DISK) {
      Path copy = injector.copyDisk(nodeId);
      waitFor(fault.copyAgeNanos());
      injector.killNode(nodeId);
      injector.restoreDisk(nodeId, copy);
    } else if (fault.kind() == Fault.Kind.TERMINATE) {
      injector.terminateNode(nodeId);
    } else {
      injector.killNode(nodeId);
    }
    if (fault.kind() == Fault.Kind.WIPE_DISK) {
      injector.wipeDisk(nodeId);
    } else if (fault.kind() == Fault.Kind.CORRUPT_FILE) {
      printNotice("corrupted on node " + nodeId + ": " + injector.corruptFile(nodeId, random));
    }
    waitFor(fault.durationNanos());
    injector.restartNode(nodeId);
    run.measureCatchUp(nodeId);
  }

  private void waitFor(long durationNanos) throws InterruptedException {
    clock.waitUntil(clock.getNanos() + durationNanos);
  }

  private int findLeader() {
    try {
      return run.getClient().getAdmin().getLogStatus(run.getFirstLogName()).leaderId();
    } catch (TidemarkException _) {
      return 0;
    }
  }

  private void printNotice(String message) {
    notices.accept(String.format(Locale.ROOT, "%.1f s: %s", clock.getNanos() / 1e9, message));
  }
}
