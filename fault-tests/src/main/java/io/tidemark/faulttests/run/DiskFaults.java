package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.fault.FaultInjector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Empties, restores and corrupts disks within the limit of the guarantee. A node is faulty from such a fault until it
 * has rejoined and its damaged bytes are gone, and at most two nodes are faulty at once.
 */
final class DiskFaults {
  private static final int MAX_FAULTY_NODE_COUNT = 2;
  private static final int DAMAGED_FILE_COUNT = 3;

  private final LocalCluster cluster;
  private final FaultInjector injector;
  private final PowerLossDisks disks;
  private final Map<Integer, List<FileDamage>> damageByFaultyNode = new TreeMap<>();
  private final Map<Integer, Path> oldDisks = new TreeMap<>();

  DiskFaults(LocalCluster cluster, FaultInjector injector, PowerLossDisks disks) {
    this.disks = disks;
    this.cluster = cluster;
    this.injector = injector;
  }

  /** Clears the nodes that are no longer faulty, and copies the disk of each healthy node that has no old copy. */
  void updateNodes(Set<Integer> activeNodeIds) throws IOException {
    damageByFaultyNode.entrySet().removeIf(
        node -> activeNodeIds.contains(node.getKey()) && node.getValue().stream().allMatch(FileDamage::isRepaired));
    for (int nodeId : activeNodeIds) {
      if (!damageByFaultyNode.containsKey(nodeId) && !oldDisks.containsKey(nodeId)) {
        oldDisks.put(nodeId, injector.copyDisk(nodeId));
        // The copy is on the node's disk, where a power loss would otherwise destroy it.
        disks.flushDisk(nodeId);
      }
    }
  }

  boolean hasFaultyNode() {
    return !damageByFaultyNode.isEmpty();
  }

  /** Returns up to {@code count} of {@code candidates}, in their order, that the limit allows to be faulty. */
  List<Integer> selectNodes(FaultKind kind, List<Integer> candidates, int count) {
    List<Integer> selected = new ArrayList<>();
    for (int nodeId : candidates) {
      if (selected.size() < count && (kind != FaultKind.RESTORE_OLD_DISK || oldDisks.containsKey(nodeId))
          && (damageByFaultyNode.containsKey(nodeId) || damageByFaultyNode.size() < MAX_FAULTY_NODE_COUNT)) {
        damageByFaultyNode.putIfAbsent(nodeId, new ArrayList<>());
        selected.add(nodeId);
      }
    }
    return selected;
  }

  /** Applies the fault to a killed node that {@link #selectNodes} returned, and returns the damaged positions. */
  List<String> damageDisk(FaultKind kind, int nodeId, RandomGenerator random) throws IOException {
    List<FileDamage> damages = Objects.requireNonNull(damageByFaultyNode.get(nodeId));
    Path dataDirectory = cluster.getNode(nodeId).loadConfig().dataDirectory();
    List<String> positions = new ArrayList<>();
    switch (kind) {
      case EMPTY_DISK -> injector.wipeDisk(nodeId);
      case RESTORE_OLD_DISK -> injector.restoreDisk(nodeId, Objects.requireNonNull(oldDisks.remove(nodeId)));
      default -> {
        for (int attempt = 0; attempt < DAMAGED_FILE_COUNT; attempt++) {
          // A node whose identity is damaged in both blocks refuses to start, so each file is damaged only once.
          FileDamage damage = FileDamage.damageRandomFile(dataDirectory, random,
              damages.stream().map(FileDamage::file).collect(Collectors.toSet()));
          damages.add(damage);
          positions.add(dataDirectory.relativize(damage.file()) + "@" + damage.position());
        }
      }
    }
    return positions;
  }
}
