package io.tidemark.server.metadata;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.replica.FoundingProof;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and removes this node's replicas as the catalog says. Runs on the metadata log's event loop. */
public final class ReplicaReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaReconciler.class);
  private static final long TOMBSTONE_CHECK_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final ReplicaManager replicas;
  private final Catalog catalog;
  private final EventLoop eventLoop;
  private final long processNonce;
  /** The logs that have a directory or a tombstone on this node. */
  private final Set<Long> localLogIds;
  /** The logs whose tombstone is being written or removed. */
  private final Set<Long> retiringLogIds = new HashSet<>();
  /** The logs for which a check of the tombstone is scheduled or running. */
  private final Set<Long> blockedLogIds = new HashSet<>();
  private boolean hasSeenCatalog;
  private boolean active;
  private boolean closed;

  public ReplicaReconciler(ReplicaManager replicas, Catalog catalog, long processNonce, Collection<Long> storedLogIds) {
    this.replicas = replicas;
    this.catalog = catalog;
    this.processNonce = processNonce;
    eventLoop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).eventLoop();
    localLogIds = new TreeSet<>(storedLogIds);
    localLogIds.add(LogDescriptor.METADATA_LOG_ID);
  }

  /** Does nothing until the catalog lists this node at its address: two processes must never act as one node. */
  public void reconcileChanges(Catalog.Changes changes) {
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

  public void close() {
    closed = true;
  }

  private Optional<LogMetadata> findBlockedLog(long logId) {
    return catalog.findById(logId).filter(log -> !closed && !retiringLogIds.contains(logId)
        && log.listHosts().contains(replicas.getConfig().nodeId()) && replicas.isBlockedByTombstone(log.descriptor()));
  }

  private void scheduleTombstoneCheck(long logId) {
    if (findBlockedLog(logId).isPresent() && blockedLogIds.add(logId)) {
      eventLoop.schedule(TOMBSTONE_CHECK_DELAY_NANOS, () -> checkTombstone(logId).whenCompleteAsync((_, _) -> {
        blockedLogIds.remove(logId);
        scheduleTombstoneCheck(logId);
      }, eventLoop));
    }
  }

  /**
   * A tombstone that is newer than the catalog is either of a discarded history, or only the catalog was restored. The
   * log's leader tells which.
   */
  private CompletableFuture<Void> checkTombstone(long logId) {
    Optional<LogMetadata> log = findBlockedLog(logId);
    if (log.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return MembershipQuery.readMembership(replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).client(),
        log.get().toLocation(replicas.getNodeDirectory()::listDialedNodes, 0)).thenAcceptAsync(membership -> {
          if (membership.isPresent() && membership.get().listMembers().contains(replicas.getConfig().nodeId())
              && findBlockedLog(logId).equals(log)) {
            replaceTombstone(log.get().descriptor().withMembership(membership.get()));
          }
        }, eventLoop);
  }

  private void replaceTombstone(LogDescriptor descriptor) {
    LOGGER.warn("log {}: its leader confirms that this node is a member, so the node removes its tombstone",
        descriptor.name());
    retiringLogIds.add(descriptor.logId());
    replicas.deleteTombstone(descriptor.logId()).thenRunAsync(() -> {
      retiringLogIds.remove(descriptor.logId());
      replicas.startReplica(descriptor, FoundingProof.NONE);
      reconcileLog(descriptor.logId());
    }, eventLoop);
  }

  private FoundingProof findFounding(LogMetadata log) {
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
    Optional<LogMetadata> log = catalog.findById(logId);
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
      scheduleTombstoneCheck(logId);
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
