package io.tidemark.simulation.fault;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.simulation.cluster.FileDamage;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.runtime.SeededRandom;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;

/**
 * Empties, rolls back and corrupts disks, so that at most a minority of any set of voters is faulty at any time. A node
 * with an emptied or old disk is faulty until it has rejoined or left every log; one with a damaged file stays faulty.
 */
final class DiskDamage {
  private static final int MAX_POSITION_DRAWS = 20;
  private static final int MAX_TRANSIENT_READ_COUNT = 6;
  /** In a cluster of at least this size. */
  private static final int MIN_VOTER_COUNT = 5;

  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final Set<Integer> rejoiningNodeIds = new TreeSet<>();
  private final Set<Integer> corruptedNodeIds = new TreeSet<>();
  private final Map<Integer, List<SimulatedFileSystem.Image>> images = new TreeMap<>();
  private int knownLogCount;

  DiskDamage(SimulatedCluster cluster, SeededRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Keeps a copy of the node's disk to roll back to. */
  void copyDisk(SimulatedNode node) {
    images.computeIfAbsent(node.getNodeId(), _ -> new ArrayList<>()).add(node.getFileSystem().copyImage());
  }

  /** Returns {@code preferred} if it may become faulty now, and otherwise a node that already is, if that is safe. */
  Optional<SimulatedNode> selectNode(SimulatedNode preferred) {
    if (knownLogCount != cluster.getCommittedLogs().size()) {
      // A node that was once emptied cannot tell that it never had a new log, so it starts as lost.
      knownLogCount = cluster.getCommittedLogs().size();
      cluster.getNodes().stream().filter(node -> node.getLastDamageNanos() >= 0)
          .forEach(node -> rejoiningNodeIds.add(node.getNodeId()));
    }
    rejoiningNodeIds.removeIf(nodeId -> hasRejoined(cluster.getNode(nodeId)));
    Set<Integer> faultyNodeIds = new TreeSet<>(rejoiningNodeIds);
    faultyNodeIds.addAll(corruptedNodeIds);
    int spareCount = (Math.min(cluster.getNodes().size(), MIN_VOTER_COUNT) - 1) / 2 - faultyNodeIds.size();
    if (spareCount < 0) {
      return Optional.empty();
    }
    return Optional.of(spareCount > 0 || faultyNodeIds.contains(preferred.getNodeId())
        ? preferred
        : cluster.getNode(random.drawElement(List.copyOf(faultyNodeIds))));
  }

  void eraseDisk(SimulatedNode node) {
    rejoiningNodeIds.add(node.getNodeId());
    node.eraseDisk();
  }

  void rollBackDisk(SimulatedNode node) {
    rejoiningNodeIds.add(node.getNodeId());
    if (!images.containsKey(node.getNodeId())) {
      // The node has joined since the faults began.
      copyDisk(node);
    }
    node.restoreDisk(random.drawElement(Objects.requireNonNull(images.get(node.getNodeId()))));
  }

  boolean isCorrupted(SimulatedNode node) {
    return corruptedNodeIds.contains(node.getNodeId());
  }

  /** Spares the identity, without which a node refuses to start by design. */
  void damageFile(SimulatedNode node) {
    List<Path> files = node.getFileSystem().listFiles().stream().filter(file -> !file.endsWith("identity")).toList();
    if (!files.isEmpty()) {
      corruptedNodeIds.add(node.getNodeId());
      node.damageFile(random.drawElement(files), random.drawElement(List.of(FileDamage.values())));
    }
  }

  void flipBit(SimulatedNode node) {
    damageRandomByte(node, node::flipBit);
  }

  /** Fails a few reads of a block, or all of them until it is written. */
  void failReads(SimulatedNode node) {
    int readCount = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, MAX_TRANSIENT_READ_COUNT + 1);
    damageRandomByte(node, (file, position) -> node.damageInPlace(file,
        "fails " + readCount + " reads at " + position,
        () -> node.getFileSystem().markUnreadable(file, position, readCount)));
  }

  /** Prefers nonzero bytes, since much of each file is padding. */
  private void damageRandomByte(SimulatedNode node, ObjLongConsumer<Path> damage) {
    SimulatedFileSystem fileSystem = node.getFileSystem();
    List<Path> files = fileSystem.listFiles().stream().filter(file -> fileSystem.getFileSize(file) > 0).toList();
    if (files.isEmpty()) {
      return;
    }
    List<Path> segments = files.stream().filter(file -> file.toString().endsWith(".segment")).toList();
    Path file = random.drawElement(segments.isEmpty() || random.nextBoolean() ? files : segments);
    // A node refuses to start, by design, when both copies of its identity are damaged.
    long sizeBytes = file.endsWith("identity") ? 1 : fileSystem.getFileSize(file);
    ByteBuffer content = fileSystem.readDurable(file).orElse(ByteBuffer.allocate(0));
    int position = 0;
    for (int count = 0; count < MAX_POSITION_DRAWS; count++) {
      position = (int) random.nextLong(Math.max(1, sizeBytes >> count / 2));
      if (position >= content.limit() || content.get(position) != 0) {
        break;
      }
    }
    corruptedNodeIds.add(node.getNodeId());
    damage.accept(file, position);
  }

  /** An idle write queue shows that the replica's flag for lost state has been cleared on the disk too. */
  private boolean hasRejoined(SimulatedNode node) {
    return node.isWriteQueueIdle() && cluster.getCommittedLogs().stream().filter(log -> !isRemoved(log))
        .allMatch(log -> node.isActive(log.getLogId()) && node.holdsBlobs(log) || hasLeft(node, log));
  }

  /** Returns whether the node is no voter, and can no longer take itself for one of an outdated membership. */
  private boolean hasLeft(SimulatedNode node, CommittedLog log) {
    int nodeId = node.getNodeId();
    if (!log.hasMembership() || log.getMembership().voters().contains(nodeId)
        || log.getMembership().targetVoters().contains(nodeId)) {
      return false;
    }
    return !log.wasVoterOrLearner(nodeId) || !node.storesReplica(log.getLogId())
        && node.getCatalogOffset() >= cluster.getCommittedLog(LogDescriptor.METADATA_LOG_ID).getCommitOffset();
  }

  /** A log that is marked as deleted needs a leader, to complete the deletion, until the catalog has removed it. */
  private boolean isRemoved(CommittedLog log) {
    var removal = new CatalogRecord.LogDeleted(log.getLogId(), log.getCommitOffset());
    return log.isDeleted() && cluster.getCommittedLog(LogDescriptor.METADATA_LOG_ID).listRecords().stream()
        .anyMatch(stored -> CatalogRecord.CODEC.decode(stored.value()).equals(removal));
  }
}
