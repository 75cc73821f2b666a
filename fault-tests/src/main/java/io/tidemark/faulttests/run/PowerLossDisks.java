package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.ExitAction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each node of a cluster its own {@link LoopDisk}. Closing it or ending the JVM removes them. */
final class PowerLossDisks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PowerLossDisks.class);

  private final Path directory;
  private final Map<Integer, LoopDisk> disks = new ConcurrentHashMap<>();
  private final ExitAction removal = new ExitAction(this::removeDisks).register();

  PowerLossDisks(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  /**
   * Returns a directory for durability markers that is outside the cluster's directory, and is removed with the disks.
   */
  Path getWitnessDirectory() {
    return directory.resolve("witness");
  }

  /** Moves the data of a stopped node to a new disk, and gives the node a witness directory of its own. */
  void attachDisk(LocalNode node, long sizeBytes) throws IOException {
    LoopDisk disk = new LoopDisk(directory.resolve("node-" + node.getNodeId()), sizeBytes);
    disks.put(node.getNodeId(), disk);
    Path dataDirectory = disk.getMountPoint().resolve("data");
    LoopDisk.runCommand("mv", node.loadConfig().dataDirectory().toString(), dataDirectory.toString());
    disk.flush();
    node.updateSettings(Map.of("data-directory", dataDirectory.toString(), "witness-directory",
        disk.getMountPoint().resolveSibling("witness").toString()));
  }

  /** Makes a change that the test made to a node's files durable. Does nothing if the node has no such disk. */
  void flushDisk(int nodeId) throws IOException {
    LoopDisk disk = disks.get(nodeId);
    if (disk != null) {
      disk.flush();
    }
  }

  /** Drops what killed nodes had not flushed, and deletes their durability markers, which a reboot invalidates. */
  void losePower(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      getDisk(node).shutDown();
    }
    for (LocalNode node : nodes) {
      getDisk(node).remount();
      DirectoryTrees.delete(node.loadConfig().witnessDirectory().orElseThrow());
    }
  }

  @Override
  public void close() {
    removal.close();
  }

  private LoopDisk getDisk(LocalNode node) {
    return Objects.requireNonNull(disks.get(node.getNodeId()), "the node has no loop disk");
  }

  private void removeDisks() {
    try {
      for (LoopDisk disk : disks.values()) {
        disk.detach();
      }
      DirectoryTrees.delete(directory);
    } catch (IOException e) {
      LOGGER.warn("Cannot remove the disks in {}; unmount and delete them", directory, e);
    }
  }
}
