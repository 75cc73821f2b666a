package io.tidemark.server.metadata;

import io.tidemark.client.internal.Failures;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the controller about the logs that this node leads and that the catalog lacks or locates wrongly, as it does
 * after a restore of the metadata log's nodes alone. Runs on the metadata log's event loop.
 */
public final class AdoptionReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdoptionReporter.class);
  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final ReplicaManager replicas;
  private final MetadataLog metadataLog;
  private final EventLoop eventLoop;
  private final Set<Long> refusedLogIds = new HashSet<>();
  private long lastScanNanos;

  public AdoptionReporter(ReplicaManager replicas, MetadataLog metadataLog) {
    this.replicas = replicas;
    this.metadataLog = metadataLog;
    eventLoop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).eventLoop();
    lastScanNanos = eventLoop.getNanoTime();
  }

  /** Call it a few times a second while the catalog is current. */
  public void onTick() {
    if (eventLoop.getNanoTime() - lastScanNanos < INTERVAL_NANOS
        || metadataLog.getCatalog().getFormatVersion() < FormatVersion.V2) {
      return;
    }
    lastScanNanos = eventLoop.getNanoTime();
    for (EventLoopContext loop : replicas.getLoopContexts()) {
      List<LogReplica> led = replicas.getReplicasOf(loop).values().stream()
          .filter(replica -> replica.getLeaderId() == replicas.getConfig().nodeId()).toList();
      if (!led.isEmpty()) {
        CompletableFuture.supplyAsync(() -> describeLogs(led), loop.eventLoop())
            .thenAcceptAsync(logs -> logs.forEach(this::reportIfUnlisted), eventLoop);
      }
    }
  }

  /** Returns the committed memberships of the logs that are not deleted. Runs on the replicas' event loop. */
  private static List<LogDescriptor> describeLogs(List<LogReplica> led) {
    List<LogDescriptor> logs = new ArrayList<>();
    for (LogReplica owner : led) {
      LogDescriptor stored = owner.getDescriptor();
      owner.getRunningReplica().filter(replica -> !replica.getRetention().isDeleted()).map(Replica::getRaft)
          .filter(raft -> raft.getLeader() != null && raft.getLeader().isReady())
          .ifPresent(raft -> logs.add(stored.withMembership(raft.getCommittedMembership())));
    }
    return logs;
  }

  private void reportIfUnlisted(LogDescriptor log) {
    if (log.logId() == LogDescriptor.METADATA_LOG_ID
        || !metadataLog.getCatalog().isBehind(log.logId(), log.membership())) {
      return;
    }
    var request = new ControllerRequest.AdoptLog(log.logId(), log.name(), log.membership(),
        replicas.getNodeDirectory().listNodes(log.membership().listMembers()), log.initialSettings(),
        log.initialBudgetBytes(), log.firstOffset(), log.partitionCount());
    metadataLog.callController(request, TIMEOUT).whenComplete((_, error) -> {
      if (error != null && Failures.unwrapFailure(error).code() == ErrorCode.LOG_EXISTS
          && refusedLogIds.add(log.logId())) {
        LOGGER.warn("{}", Failures.unwrapFailure(error).message());
      }
    });
  }
}
