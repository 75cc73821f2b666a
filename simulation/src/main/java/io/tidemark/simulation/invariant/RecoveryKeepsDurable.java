package io.tidemark.simulation.invariant;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A replica whose files are undamaged restarts with every entry that it had reported as durable. Bytes that are on the
 * disk but that recovery does not find, such as shared records behind replaced ones, count as lost.
 */
final class RecoveryKeepsDurable extends Invariant {
  private record ReplicaId(long logId, int nodeId) {}

  private final List<? extends NodeDisk> disks;
  private final Map<ReplicaId, Long> durableIndexes = new HashMap<>();

  RecoveryKeepsDurable(List<? extends NodeDisk> disks) {
    this.disks = disks;
  }

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    Long durableIndex =
        durableIndexes.put(new ReplicaId(log.getLogId(), current.nodeId()), current.durable().getIndex());
    if (previous != null || durableIndex == null
        || disks.get(current.nodeId() - 1).getLastEntryLossNanos(log.getLogId()) >= 0) {
      return;
    }
    NodeDisk disk = disks.get(current.nodeId() - 1);
    Path discardedPath = disk.getReplicaPath(log.getLogId()).resolveSibling(log.getLogId() + ".discarded");
    require(disk.getFileSystem().readDurable(discardedPath.resolve("hard-state")).isEmpty(),
        "%s of log %s has discarded its undamaged files", current, log.getLogId());
    // A node that was removed from the log and added again starts with an empty replica.
    boolean isAddedAgain = current.tail().getIndex() == 0 && current.membership().index() > 0;
    require(isAddedAgain || current.tail().getIndex() >= durableIndex,
        "%s of log %s was durable to index %s before its restart", current, log.getLogId(), durableIndex);
  }
}
