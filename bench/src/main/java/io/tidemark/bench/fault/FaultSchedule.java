package io.tidemark.bench.fault;

import io.tidemark.bench.load.LoadRun;
import io.tidemark.bench.load.RunClock;
import io.tidemark.bench.load.TaskGroup;
import io.tidemark.bench.workload.Fault;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.TidemarkException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Injects the faults of a workload at their times. Every fault ends when the load stops, if not before. */
public final class FaultSchedule {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final FaultInjector injector;
  private final LoadRun run;
  private final RunClock clock;
  private final Consumer<String> notices;
  private final TargetSelector selector;
  private final TaskGroup tasks;
  private final Map<String, Long> injectedCounts = new TreeMap<>();
  private final StallStatistics stalls = new StallStatistics();

  public FaultSchedule(TemporaryCluster cluster, LoadRun run, Consumer<String> notices) throws IOException {
    this.run = run;
    this.notices = notices;
    injector = cluster.getFaults();
    clock = run.getClock();
    selector = new TargetSelector(cluster.getCluster().getStatus(), this::findLeader);
    tasks = TaskGroup.ofPlatformThreads("fault", run::recordFailure);
  }

  /** Starts the schedule after the run has started, and returns at once. */
  public void start(Workload workload) {
    SplittableRandom seeds = new SplittableRandom(workload.seed());
    for (Fault fault : workload.faults()) {
      SplittableRandom random = seeds.split();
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
  public void finish(Duration timeout) throws InterruptedException {
    tasks.join(timeout);
    if (stalls.isIneffective()) {
      run.recordFailure("no flush_stall blocked a flush, so the stalls did not reach the storage path");
    }
  }

  public synchronized void addToResult(ObjectNode result) {
    ObjectNode counts = result.putObject("faults");
    injectedCounts.forEach(counts::put);
    stalls.addToResult(result);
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
    if (nodeIds.isEmpty()) {
      return;
    }
    if (fault.kind() == Fault.Kind.RESTART) {
      restartInTurn(fault, nodeIds);
      return;
    }
    String kindName = fault.kind().name().toLowerCase(Locale.ROOT);
    synchronized (this) {
      injectedCounts.merge(kindName, 1L, Long::sum);
    }
    if (fault.kind() == Fault.Kind.FLUSH_STALL) {
      stallFlushes(fault, nodeIds);
      return;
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
      TaskGroup.runForEach(nodeIds, nodeId -> () -> stopProcess(fault, nodeId, new SplittableRandom(seed + nodeId)));
    }
    printNotice(kindName + " has ended on nodes " + nodeIds);
  }

  /** Counts each node that became ready again while the load ran. */
  private void restartInTurn(Fault fault, List<Integer> nodeIds) throws IOException, InterruptedException {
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
    List<FaultInjector.Stall> active = new ArrayList<>();
    for (int nodeId : nodeIds) {
      active.add(injector.stallFlushes(nodeId));
      stalls.recordBegin(nodeId, clock.getNanos());
    }
    waitFor(fault.durationNanos());
    for (int index = 0; index < nodeIds.size(); index++) {
      stalls.recordEnd(nodeIds.get(index), clock.getNanos(), active.get(index).end());
    }
  }

  private void stopProcess(Fault fault, int nodeId, RandomGenerator random) throws IOException, InterruptedException {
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
