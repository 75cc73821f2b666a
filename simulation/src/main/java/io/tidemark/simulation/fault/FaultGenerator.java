package io.tidemark.simulation.fault;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedMarkerStore;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.invariant.RarePath;
import io.tidemark.simulation.network.BandwidthLimits;
import io.tidemark.simulation.network.Envelope;
import io.tidemark.simulation.network.SimulatedNetwork;
import io.tidemark.simulation.runtime.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Injects faults at random times, and right after the steps of the protocol at which a fault is most harmful. Each
 * fault ends after a random time.
 */
public final class FaultGenerator {
  private static final long UNLIMITED_CAPACITY_BYTES = 1L << 40;
  private static final long SUPERVISOR_INTERVAL_NANOS = 200_000_000;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final double UPGRADE_POWER_LOSS_PROBABILITY = 0.3;

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final long logId;
  private final SeededRandom random;
  private final DiskDamage damage;
  private final FaultParameters parameters;
  private final Map<Integer, Long> restartNanosByNodeId = new TreeMap<>();
  private int remainingTriggerCount = 25;
  private boolean stopped;

  /** Starts to inject faults. They favor the leader of the log. */
  public FaultGenerator(SimulatedCluster cluster, long logId, FaultParameters parameters, SeededRandom random) {
    this.cluster = cluster;
    this.logId = logId;
    this.random = random;
    network = cluster.getNetwork();
    this.parameters = parameters;
    damage = new DiskDamage(cluster, random);
    if (parameters.kinds().contains(FaultKind.ROLLED_BACK_DISK)) {
      cluster.getNodes().forEach(damage::copyDisk);
    }
    network.addObserver(this::triggerFault);
    scheduleRandomFault();
    restartStoppedNodes();
  }

  /**
   * Upgrades the nodes, which run {@code previousFormat}, one by one in a random order. Power losses come between and
   * after the steps, besides the run's other faults.
   */
  public void startRollingUpgrade(int previousFormat) {
    scheduleUpgradeStep(random.drawElements(cluster.getNodes(), cluster.getNodes().size()), previousFormat);
  }

  /** Returns whether a file of the node was damaged, so that it may need any of its peers for the repair. */
  public boolean isCorrupted(SimulatedNode node) {
    return damage.isCorrupted(node);
  }

  /**
   * Injects no more faults, ends those of the given nodes and of the links between them, and starts those nodes. The
   * other nodes keep their current faults until a later call. Damage stays on the disks.
   */
  public void healNodes(List<SimulatedNode> nodes) {
    stopped = true;
    List<Integer> hostIds = new ArrayList<>(nodes.stream().map(SimulatedNode::getNodeId).toList());
    cluster.getTrace().writeLine(() -> "the faults of the nodes " + hostIds + " end");
    cluster.getClients().forEach(client -> hostIds.add(client.getHostId()));
    hostIds.forEach(sender -> hostIds.forEach(receiver -> network.restoreLink(sender, receiver)));
    network.setConditions(network.getConditions().withoutFaults());
    network.getBandwidthLimits().removeLimits();
    for (SimulatedNode node : nodes) {
      node.getFileSystem().cancelFaults();
      node.getFileSystem().setCapacityBytes(UNLIMITED_CAPACITY_BYTES);
      node.resumeDisk();
      node.resume();
    }
    // A disk task that has just failed stops its node or replica when it completes.
    cluster.runFor(cluster.getMaxDiskLatency().multipliedBy(2).plusMillis(50));
    cluster.runUntil("the nodes to stop", () -> nodes.stream().noneMatch(SimulatedNode::isStopping), STOP_TIMEOUT);
    nodes.forEach(SimulatedNode::start);
  }

  private void scheduleUpgradeStep(List<SimulatedNode> remaining, int previousFormat) {
    schedule(random.drawNanos(100, 800), () -> {
      if (remaining.isEmpty() || random.drawChance(UPGRADE_POWER_LOSS_PROBABILITY)) {
        cluster.getCoverage().recordEvent(
            remaining.isEmpty() ? RarePath.POWER_LOSS_AFTER_UPGRADE : RarePath.POWER_LOSS_DURING_UPGRADE);
        List<SimulatedNode> group = !remaining.isEmpty() && random.nextBoolean()
            ? cluster.getNodes()
            : selectGroup(random.drawElement(cluster.getNodes()));
        group.forEach(node -> stopNode(node, node::losePower));
      }
      if (!remaining.isEmpty()) {
        SimulatedNode node = remaining.getFirst();
        cluster.getTrace().writeLine(() -> "FAULT node " + node.getNodeId() + " is upgraded");
        ReleaseUpgrade.upgradeNode(node, previousFormat);
        scheduleUpgradeStep(remaining.subList(1, remaining.size()), previousFormat);
      }
    });
  }

  private void scheduleRandomFault() {
    schedule(random.nextLong(2 * parameters.meanIntervalNanos()), () -> {
      if (parameters.kinds().contains(FaultKind.ROLLED_BACK_DISK)) {
        damage.copyDisk(random.drawElement(cluster.getNodes()));
      }
      injectFault(cluster.findLeader(logId).filter(_ -> random.drawChance(0.4))
          .orElseGet(() -> random.drawElement(cluster.getNodes())));
      scheduleRandomFault();
    });
  }

  private void triggerFault(Envelope envelope) {
    if (!stopped && remainingTriggerCount > 0
        && random.drawChance(parameters.triggerProbability() * getHazard(envelope))) {
      remainingTriggerCount--;
      int nodeId = random.nextBoolean() || envelope.receiverId() > cluster.getNodes().size()
          ? envelope.senderId()
          : envelope.receiverId();
      schedule(random.drawNanos(0.001, 5), () -> injectFault(cluster.getNode(nodeId)));
    }
  }

  /** Returns the relative chance of a fault at one end of a frame that a node sends. */
  private static double getHazard(Envelope envelope) {
    return switch (envelope.message()) {
      case PeerMessage.Consensus consensus -> switch (consensus.body()) {
        case ConsensusMessage.InstallSnapshot _,ConsensusMessage.StreamSnapshot _ -> 3;
        case ConsensusMessage.ChangeProgress progress -> progress.holdsSnapshots() ? 0.2 : 0.05;
        case ConsensusMessage.Vote _,ConsensusMessage.TimeoutNow _ -> 1;
        case ConsensusMessage.AppendRejected _,ConsensusMessage.VoteRequest _ -> 0.3;
        case ConsensusMessage.AppendEntries _ -> 0.02;
        default -> 0;
      };
      case PeerMessage.Relay _ -> envelope.payload().isReadable() ? 0.05 : 0;
      case SnapshotResponse.SnapshotFlushed _,Response.Trimmed _ -> 0.5;
      case SessionResponse.Appended _ -> 0.05;
      default -> 0;
    };
  }

  private void injectFault(SimulatedNode target) {
    FaultKind kind = random.drawElement(parameters.kinds());
    cluster.getCoverage().recordEvent(kind);
    switch (kind) {
      case ORDERLY_STOP -> selectGroup(target).forEach(node -> stopNode(node, node::stop));
      case KILL -> selectGroup(target).forEach(node -> stopNode(node, node::kill));
      case POWER_LOSS -> selectGroup(target).forEach(node -> stopNode(node, node::losePower));
      case CRASH_AT_DISK_OPERATION -> target.crashAfterDiskOperations(random.drawLogUniform(1, 40) - 1,
          random.drawChance(0.6));
      case PAUSE -> selectGroup(target).forEach(node -> injectTemporarily(node::pause, node::resume));
      case DISK_STALL -> selectGroup(target).forEach(node -> injectTemporarily(node::stallDisk, node::resumeDisk));
      case MAINTENANCE_STALL -> injectTemporarily(target::stallMaintenance, target::resumeDisk);
      case READ_STALL -> injectTemporarily(target::stallReads, target::resumeDisk);
      case FAILED_FLUSH -> target.getFileSystem().failNextFlush();
      case DISK_FULL -> selectGroup(target).forEach(this::fillDisk);
      case ERASED_DISK -> replaceDisk(target, damage::eraseDisk);
      case ROLLED_BACK_DISK -> replaceDisk(target, damage::rollBackDisk);
      case MARKER_FAULT -> selectGroup(target).forEach(this::failMarkerStore);
      case BIT_FLIP -> damage.selectNode(target).ifPresent(damage::flipBit);
      case READ_ERROR -> damage.selectNode(target).ifPresent(damage::failReads);
      case DAMAGED_FILE -> replaceDisk(target, damage::damageFile);
      case PARTITION -> partitionNodes(selectGroup(target), true, true);
      case ONE_WAY_PARTITION -> {
        boolean outbound = random.nextBoolean();
        partitionNodes(selectGroup(target), outbound, !outbound);
      }
      case CUT_LINK -> cutLinks(List.of(target.getNodeId()), List.of(drawHostId()), true, random.nextBoolean());
      case CONNECTION_RESET -> network.resetConnections(target.getNodeId(), drawHostId());
      case LIMITED_BANDWIDTH -> (random.nextBoolean() ? cluster.getNodes() : List.of(target)).forEach(this::limitLinks);
      case CLOCK_JUMP -> target.shiftWallClock(
          Duration.ofMillis(random.drawLogUniform(1, 100_000_000) * (random.nextBoolean() ? 1 : -1)));
    }
  }

  /** Returns {@code target}, often alone and otherwise with any number of other nodes. */
  private List<SimulatedNode> selectGroup(SimulatedNode target) {
    List<SimulatedNode> others = cluster.getNodes().stream().filter(node -> node != target).toList();
    int otherCount = random.drawChance(0.6) ? 0 : random.nextInt(others.size()) + 1;
    return Stream.concat(Stream.of(target), random.drawElements(others, otherCount).stream()).toList();
  }

  private void stopNode(SimulatedNode node, Runnable stop) {
    stop.run();
    long downtimeNanos = drawDurationNanos();
    restartNanosByNodeId.put(node.getNodeId(), cluster.getScheduler().getNowNanos() + downtimeNanos);
    schedule(downtimeNanos, node::start);
  }

  private void replaceDisk(SimulatedNode target, Consumer<SimulatedNode> replacement) {
    damage.selectNode(target).ifPresent(node -> {
      stopNode(node, random.nextBoolean() ? node::kill : node::losePower);
      replacement.accept(node);
    });
  }

  private void failMarkerStore(SimulatedNode node) {
    SimulatedMarkerStore store = node.getMarkerStore();
    SimulatedMarkerStore.Condition condition = random.drawElement(List.of(SimulatedMarkerStore.Condition.values()));
    boolean isErased = random.drawChance(0.25);
    cluster.getTrace().writeLine(
        () -> "FAULT node " + node.getNodeId() + " has a " + condition + " marker store, isErased=" + isErased);
    // healNodes does not end the condition, because recovery must not depend on this file system.
    store.setCondition(condition);
    if (isErased) {
      store.eraseMarker();
    }
  }

  private void fillDisk(SimulatedNode node) {
    SimulatedFileSystem fileSystem = node.getFileSystem();
    cluster.getTrace().writeLine(() -> "FAULT node " + node.getNodeId() + " has a full disk");
    injectTemporarily(() -> fileSystem.setCapacityBytes(fileSystem.getUsedBytes() + random.nextInt(-4096, 8192)),
        () -> fileSystem.setCapacityBytes(UNLIMITED_CAPACITY_BYTES));
  }

  /** Gives the links from {@code sender} to the other nodes different rates, so that routes reorder entries. */
  private void limitLinks(SimulatedNode sender) {
    int senderId = sender.getNodeId();
    List<Integer> receiverIds = cluster.getNodes().stream().map(SimulatedNode::getNodeId).toList();
    BandwidthLimits limits = network.getBandwidthLimits();
    cluster.getTrace().writeLine(() -> "FAULT limits the bandwidth from node " + senderId);
    injectTemporarily(
        () -> receiverIds
            .forEach(id -> limits.limitLink(senderId, id, (double) random.drawLogUniform(50_000, 3_000_000))),
        () -> receiverIds.forEach(id -> limits.removeLimit(senderId, id)));
  }

  /** Each client is on one side, or reaches both. */
  private void partitionNodes(List<SimulatedNode> group, boolean outbound, boolean inbound) {
    List<Integer> inside = new ArrayList<>();
    List<Integer> outside = new ArrayList<>();
    cluster.getNodes().forEach(node -> (group.contains(node) ? inside : outside).add(node.getNodeId()));
    for (SimulatedClient client : cluster.getClients()) {
      if (random.nextBoolean()) {
        (random.nextBoolean() ? inside : outside).add(client.getHostId());
      }
    }
    cutLinks(inside, outside, outbound, inbound);
  }

  private void cutLinks(List<Integer> inside, List<Integer> outside, boolean outbound, boolean inbound) {
    Consumer<BiConsumer<Integer, Integer>> forEachLink = action -> inside.forEach(first -> outside.forEach(second -> {
      if (outbound) {
        action.accept(first, second);
      }
      if (inbound) {
        action.accept(second, first);
      }
    }));
    String description = "links of " + inside + " and " + outside + ", outbound=" + outbound + ", inbound=" + inbound;
    injectTemporarily(() -> {
      cluster.getTrace().writeLine(() -> "FAULT cuts the " + description);
      forEachLink.accept(network::cutLink);
    }, () -> {
      cluster.getTrace().writeLine(() -> "FAULT restores the " + description);
      forEachLink.accept(network::restoreLink);
    });
  }

  /** Restarts the nodes that have stopped by themselves, as a service manager would. */
  private void restartStoppedNodes() {
    long nowNanos = cluster.getScheduler().getNowNanos();
    cluster.getNodes().stream().filter(node -> restartNanosByNodeId.getOrDefault(node.getNodeId(), 0L) <= nowNanos)
        .forEach(SimulatedNode::start);
    schedule(random.nextLong(SUPERVISOR_INTERVAL_NANOS), this::restartStoppedNodes);
  }

  private int drawHostId() {
    return random.drawChance(0.7)
        ? random.drawElement(cluster.getNodes()).getNodeId()
        : random.drawElement(cluster.getClients()).getHostId();
  }

  private void injectTemporarily(Runnable start, Runnable end) {
    start.run();
    schedule(drawDurationNanos(), end);
  }

  private long drawDurationNanos() {
    return random.nextBoolean()
        ? random.drawNanos(1, parameters.maxDurationMillis())
        : random.drawNanos(parameters.maxDurationMillis() / 3, parameters.maxDurationMillis());
  }

  private void schedule(long delayNanos, Runnable action) {
    cluster.getScheduler().schedule(delayNanos, () -> {
      if (!stopped) {
        action.run();
      }
    });
  }
}
