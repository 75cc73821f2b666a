package io.tidemark.simulation.campaign;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedSite;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One history of an archived log, on the site that runs it.
 *
 * @param values those of the acknowledged records, by offset
 * @param hiddenRestoreOffset the end of the log at its last restore that may look like a power loss, or -1. Until a
 *        lost range follows, the history may reuse offsets
 */
record ArchivedHistory(SimulatedSite site, Response.LogLocation log, NavigableMap<Long, String> values,
    long hiddenRestoreOffset) {
  /** Returns the state of a leader that has applied all earlier entries. */
  Optional<RetentionState> findState() {
    return site.getNodes().stream().flatMap(node -> node.findReplica(log.logId()).stream())
        .filter(replica -> replica.getRaft().getLeader() != null && replica.getRaft().getLeader().isReady())
        .map(Replica::getRetention).findFirst();
  }

  /** Returns the end of the last acknowledged record. */
  long getRecordEndOffset() {
    return values.isEmpty() ? 0 : values.lastKey() + 1;
  }

  /** Returns the last durable index of the log {@code logId} on each node that runs its replica, by node id. */
  Map<Integer, Long> getDurableIndexes(long logId) {
    Map<Integer, Long> indexesByNodeId = new TreeMap<>();
    site.getNodes().forEach(node -> node.findReplica(logId).ifPresent(
        replica -> indexesByNodeId.put(node.getNodeId(), replica.getRaft().getWatermarks().getDurable().getIndex())));
    return indexesByNodeId;
  }

  /** Returns the metadata log's id first. */
  List<Long> listLogIds() {
    return List.of(LogDescriptor.METADATA_LOG_ID, log.logId());
  }

  Optional<ArchiveState> findArchive() {
    return findState().flatMap(RetentionState::findArchive);
  }

  ArchiveKeys getInstance(ArchiveState archive) {
    return ArchiveKeys.create(log.name(), site.getClusterId(), log.logId(), archive.epoch());
  }

  /** Returns whether the instance has committed an upload of its own. Until then, its source has its records. */
  boolean hasUploaded(ArchiveState archive) {
    return !archive.roots().isEmpty()
        && archive.roots().getLast().slice().key().startsWith(getInstance(archive).getEntryDirectory());
  }
}
