package io.tidemark.server.metadata;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.replica.FoundingProof;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.EventLoop;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and removes this node's replicas as the catalog says. Runs on the metadata log's event loop. */
final class ReplicaReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaReconciler.class);

  private final ReplicaManager replicas;
  private final Catalog catalog;
  private final EventLoop eventLoop;
  private final long processNonce;
  /** The logs that have a directory or a tombstone on this node. */
  private final Set<Long> localLogIds;
  private final Set<Long> retiringLogIds = new HashSet<>();
  private boolean hasSeenCatalog;
  private boolean active;

  ReplicaReconciler(ReplicaManager replicas, Catalog catalog, long processNonce, Collection<Long> storedLogIds) {
    this.replicas = replicas;
    this.catalog = catalog;
    this.processNonce = processNonce;
    eventLoop = replicas.getShard(LogDescriptor.METADATA_LOG_ID).eventLoop();
    localLogIds = new TreeSet<>(storedLogIds);
    localLogIds.add(LogDescriptor.METADATA_LOG_ID);
  }

  /** Does nothing until the catalog lists this node at its address: two processes must never act as one node. */
  void reconcileChanges(Catalog.Changes changes) {
    if (active) {
      changes.logIds().forEach(this::reconcileLog);
      return;
    }
    if (!hasSeenCatalog) {
      hasSeenCatalog = true;
      replicas.recordNewestLog(catalog.getNextOffset());
    }
    NodeInfo ownNode = replicas.getConfig().getOwnNode();
    active = catalog.findNode(ownNode.nodeId()).filter(entry -> entry.node().address().equals(ownNode.address()))
        .isPresent();
    if (active) {
      List.copyOf(localLogIds).forEach(this::reconcileLog);
      catalog.getLogs().forEach(log -> reconcileLog(log.getLogId()));
    }
  }

  private FoundingProof findFounding(LogEntry log) {
    if (log.foundingNonces().contains(processNonce)) {
      return FoundingProof.BY_PROCESS;
    }
    return log.foundingNonces().contains(replicas.getBootNonce()) ? FoundingProof.BY_BOOT : FoundingProof.NONE;
  }

  private void reconcileUnlistedLog(long logId, boolean isEmpty) {
    if (isEmpty && catalog.isAbsent(logId) && !retiringLogIds.contains(logId) && localLogIds.remove(logId)) {
      replicas.deleteReplica(logId);
    } else if (catalog.findById(logId).isEmpty()) {
      replicas.findLogName(logId)
          .ifPresent(name -> LOGGER.warn("the catalog has no log {} with id {} and no record of"
              + " its deletion, so this node keeps its replica; the log is listed again once it has a leader", name,
              logId));
    }
  }

  private void reconcileLog(long logId) {
    Optional<LogEntry> log = catalog.findById(logId);
    if (retiringLogIds.contains(logId)) {
      return;
    }
    if (log.isEmpty()) {
      if (catalog.isDeleted(logId) && localLogIds.remove(logId)) {
        replicas.deleteReplica(logId);
      } else if (logId != LogDescriptor.METADATA_LOG_ID) {
        replicas.isLostAndEmpty(logId).thenAcceptAsync(isEmpty -> reconcileUnlistedLog(logId, isEmpty), eventLoop);
      }
    } else if (log.get().listHosts().contains(replicas.getConfig().nodeId())) {
      localLogIds.add(logId);
      replicas.startReplica(log.get().descriptor(), findFounding(log.get()));
    } else if (localLogIds.contains(logId) && log.get().descriptor().membership().index() > 0) {
      retiringLogIds.add(logId);
      replicas.retireReplica(logId, log.get().descriptor().membership()).whenCompleteAsync((_, _) -> {
        retiringLogIds.remove(logId);
        if (!catalog.findById(logId).equals(log)) {
          reconcileLog(logId);
        }
      }, eventLoop);
    }
  }
}
