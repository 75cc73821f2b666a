package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.NodeStatus;
import io.tidemark.bench.workload.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Injects every kind of fault once in a seeded order, and then repeats. The seed fixes the kinds and durations; the
 * targets also depend on which node leads.
 */
final class RandomFaults {
  private static final int MIN_FAULT_MILLIS = 300;
  private static final int MAX_FAULT_MILLIS = 2_000;
  private static final int LONG_FAULT_MILLIS = 6_000;
  private static final int MAX_GAP_MILLIS = 1_000;
  private static final int MAJORITY = 3;
  private static final int MINORITY = 2;
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  private final LocalCluster cluster;
  private final FaultActions actions;
  private final DiskFaults diskFaults;
  private final PowerLossDisks disks;
  private final ClusterMonitor monitor;
  private final MembershipChanges changes;
  private final List<NodeStatus> nodes;

  RandomFaults(LocalCluster cluster, FaultActions actions, DiskFaults diskFaults, PowerLossDisks disks,
      ClusterMonitor monitor) throws IOException {
    this.cluster = cluster;
    this.diskFaults = diskFaults;
    nodes = cluster.getStatus();
    changes = new MembershipChanges(monitor, actions, nodes);
    this.actions = actions;
    this.disks = disks;
    this.monitor = monitor;
  }

  /**
   * Returns with all faults ended, once {@code duration} has passed and each kind was injected, or earlier if the
   * cluster does not recover from a fault.
   */
  void injectFaults(List<FaultKind> kinds, long seed, Duration duration) throws IOException, InterruptedException {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<FaultKind> remainingKinds = new ArrayList<>();
    long endNanos = System.nanoTime() + duration.toNanos();
    for (int count = 0; count < kinds.size() || System.nanoTime() - endNanos < 0; count++) {
      if (remainingKinds.isEmpty()) {
        remainingKinds.addAll(kinds);
        Collections.shuffle(remainingKinds, seeds);
      }
      SplittableRandom random = seeds.split();
      Thread.sleep(random.nextInt(MAX_GAP_MILLIS));
      actions.restartExitedNodes();
      Set<Integer> activeNodeIds = monitor.findActiveNodes();
      diskFaults.updateNodes(activeNodeIds);
      if (nodes.size() > MAJORITY + MINORITY) {
        changes.startChanges(random.split());
      }
      injectOverlappingFaults(remainingKinds.removeLast(),
          activeNodeIds.size() == nodes.size() && !diskFaults.hasFaultyNode(), random.split());
      // Sometimes the next fault hits while nodes are still electing a leader or recovering.
      int requiredNodeCount =
          List.of(0, nodes.size() - MINORITY, nodes.size() - MINORITY, nodes.size()).get(random.nextInt(4));
      if (requiredNodeCount > 0 && !waitForRecovery(requiredNodeCount)) {
        return;
      }
    }
    if (waitForRecovery(nodes.size()) && !monitor.waitUntilMoved(RECOVERY_TIMEOUT)) {
      actions.recordDefect("moves did not finish within " + RECOVERY_TIMEOUT + ":\n" + monitor.describeLogs());
    }
  }

  private boolean waitForRecovery(int nodeCount) throws IOException, InterruptedException {
    boolean recovered = monitor.waitUntilActive(nodeCount, RECOVERY_TIMEOUT);
    if (!recovered) {
      actions.recordDefect("no leader with " + nodeCount + " active nodes within " + RECOVERY_TIMEOUT
          + " after all faults ended:\n" + monitor.describeLogs());
    }
    actions.restartExitedNodes();
    return recovered;
  }

  /** Half of the faults happen while one follower is already killed, paused, cut off or stalled, and so is behind. */
  private void injectOverlappingFaults(FaultKind kind, boolean healthy, SplittableRandom random)
      throws IOException, InterruptedException {
    List<Integer> nodeIds = new ArrayList<>(nodes.stream().map(NodeStatus::nodeId).toList());
    Collections.shuffle(nodeIds, random);
    int leaderIndex = nodeIds.indexOf(monitor.findLeader(random.split()));
    Collections.swap(nodeIds, 0, Math.max(0, leaderIndex));
    List<Integer> follower = List.of(nodeIds.getLast());
    FaultActions.Action delayedFault = () -> {
      Thread.sleep(random.nextInt(MAX_GAP_MILLIS));
      injectFault(kind, nodeIds, false, random);
    };
    switch (random.nextInt(8)) {
      case 0 -> actions.killNodes("kill", follower, delayedFault);
      case 1 -> actions.pauseNodes(follower, delayedFault);
      case 2 -> actions.isolateGroups(List.of(follower), Fault.Direction.BOTH, false, delayedFault);
      case 3 -> actions.stallFlushes(follower, delayedFault);
      default -> injectFault(kind, nodeIds, healthy, random);
    }
  }

  /**
   * @param nodeIds the leader, and then the other nodes in random order
   * @param healthy whether all nodes are intact, so that the log has to commit while a minority is affected
   */
  private void injectFault(FaultKind kind, List<Integer> nodeIds, boolean healthy, SplittableRandom random)
      throws IOException, InterruptedException {
    // A long fault outlasts the leader's stall timeout, and leaves a replica behind the floor.
    int durationMillis =
        random.nextInt(MIN_FAULT_MILLIS, random.nextInt(6) == 0 ? LONG_FAULT_MILLIS : MAX_FAULT_MILLIS);
    FaultActions.Action sleep = () -> Thread.sleep(durationMillis);
    FaultActions.Action requireCommit = () -> {
      sleep.run();
      if (healthy && !monitor.waitUntilCommit(COMMIT_TIMEOUT)) {
        actions.recordDefect("an intact majority committed nothing for " + COMMIT_TIMEOUT + " during " + kind + ":\n"
            + monitor.describeLogs());
      }
    };
    List<Integer> leader = nodeIds.subList(0, 1);
    // With the leader left out, it has to notice by itself that it has no majority.
    List<Integer> rotated = new ArrayList<>(nodeIds);
    Collections.rotate(rotated, random.nextBoolean() ? 0 : -1);
    // Three of five nodes; in a larger cluster, as many as include a majority of every log.
    List<Integer> majority = rotated.subList(0, rotated.size() - MINORITY);
    switch (kind) {
      case KILL_LEADER -> actions.killNodes("kill leader", leader, requireCommit);
      case KILL_RACK -> actions.killNodes("kill rack",
          listRacks().stream().filter(rack -> rack.contains(rotated.getFirst())).findAny().orElseThrow(),
          requireCommit);
      case KILL_THREE -> {
        actions.killNodesWithoutRestart("kill", majority, sleep);
        actions.restartNodes(majority.subList(0, majority.size() - MINORITY));
        // The durability marker lets a restarted node complete the majority.
        actions.recordFault("still killed " + majority.subList(majority.size() - MINORITY, majority.size()), false,
            requireCommit);
        actions.restartNodes(majority);
      }
      case KILL_ALL -> actions.killNodes("kill", nodeIds, sleep);
      case PAUSE_LEADER -> actions.pauseNodes(leader, requireCommit);
      case PAUSE_THREE -> actions.pauseNodes(majority, sleep);
      case PARTITION_MINORITY -> actions.isolateGroups(List.of(nodeIds.subList(0, 2)), Fault.Direction.BOTH, false,
          requireCommit);
      case PARTITION_ONE_WAY -> actions.isolateGroups(List.of(leader),
          random.nextBoolean() ? Fault.Direction.INBOUND : Fault.Direction.OUTBOUND, false, requireCommit);
      case PARTITION_RACKS -> actions.isolateGroups(listRacks(), Fault.Direction.BOTH, true, sleep);
      case STALL_LEADER -> actions.stallFlushes(leader, requireCommit);
      case STALL_THREE -> actions.stallFlushes(majority, sleep);
      case EMPTY_DISK, RESTORE_OLD_DISK, CORRUPT_FILES -> damageDisks(kind, rotated, random, sleep);
      case POWER_LOSS_ONE -> losePower(rotated.subList(0, 1), requireCommit);
      case POWER_LOSS_ALL -> losePower(nodeIds, sleep);
    }
  }

  private void damageDisks(FaultKind kind, List<Integer> candidates, SplittableRandom random, FaultActions.Action sleep)
      throws IOException, InterruptedException {
    List<Integer> nodeIds =
        diskFaults.selectNodes(kind, candidates.stream().filter(actions::canKill).toList(), 1 + random.nextInt(2));
    actions.killNodes("kill", nodeIds, () -> {
      for (int nodeId : nodeIds) {
        String positions = String.join(" ", diskFaults.damageDisk(kind, nodeId, random));
        actions.recordFault(kind.name().toLowerCase(Locale.ROOT) + " on node " + nodeId + " " + positions, false,
            () -> disks.flushDisk(nodeId));
      }
      sleep.run();
    });
  }

  private void losePower(List<Integer> nodeIds, FaultActions.Action sleep) throws IOException, InterruptedException {
    actions.killNodes("power loss", nodeIds, () -> {
      disks.losePower(nodeIds.stream().map(cluster::getNode).toList());
      sleep.run();
    });
  }

  private List<List<Integer>> listRacks() {
    return List.copyOf(nodes.stream().collect(Collectors.groupingBy(NodeStatus::rack, TreeMap::new,
        Collectors.mapping(NodeStatus::nodeId, Collectors.toList()))).values());
  }
}
