package io.tidemark.server.controller;

import io.tidemark.client.LogStatus;
import io.tidemark.client.internal.LogStatusQuery;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the learners of one move whose nodes are up, but which store nothing more or keep failing, as on a full disk.
 */
final class LearnerWatchdog {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** A learner that fails again within this time has not recovered, although a cut may let it advance in between. */
  private static final long MIN_RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

  private record FailurePeriod(long startNanos, long endNanos) {}

  /** The highest durable offset of a learner, and when it last advanced or had nothing to copy. */
  private record Progress(long durableOffset, long nanoTime) {}

  private final ControllerContext context;
  private final long timeoutNanos;
  private final Map<Integer, Progress> progressByNodeId = new HashMap<>();
  private final Map<Integer, FailurePeriod> failuresByNodeId = new HashMap<>();
  private final Set<Integer> stalledNodeIds = new HashSet<>();
  private long lastSampleNanos;

  LearnerWatchdog(ControllerContext context, Duration timeout) {
    this.context = context;
    timeoutNanos = timeout.toNanos();
    lastSampleNanos = context.eventLoop.getNanoTime();
  }

  /** Returns the stalled ones among {@code learnerIds}, and samples the replicas again if that is due. */
  List<Integer> findStalledLearners(Response.LogLocation location, List<Integer> learnerIds) {
    if (!learnerIds.isEmpty() && context.eventLoop.getNanoTime() - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      lastSampleNanos = context.eventLoop.getNanoTime();
      LogStatusQuery.describeReplicas(context.client, location).thenAccept(this::recordSample);
    }
    return learnerIds.stream().filter(stalledNodeIds::contains).toList();
  }

  private void recordSample(List<LogStatus.Replica> replicas) {
    long now = context.eventLoop.getNanoTime();
    long commitOffset = replicas.stream().flatMap(replica -> replica.status().stream())
        .mapToLong(ReplicaStatus::commitOffset).max().orElse(0);
    for (LogStatus.Replica replica : replicas) {
      int nodeId = replica.node().nodeId();
      long durableOffset = replica.status().filter(status -> status.state() != ReplicaStatus.State.FAILED)
          .map(ReplicaStatus::durableOffset).orElse(-1L);
      Progress previous = progressByNodeId.get(nodeId);
      // A learner that holds every record may be copying a large snapshot.
      if (previous == null || durableOffset > previous.durableOffset() || durableOffset >= commitOffset) {
        progressByNodeId.put(nodeId, new Progress(durableOffset, now));
        stalledNodeIds.remove(nodeId);
      } else if (now - previous.nanoTime() >= timeoutNanos) {
        stalledNodeIds.add(nodeId);
      }
      if (replica.status().filter(status -> status.state() == ReplicaStatus.State.FAILED).isPresent()) {
        FailurePeriod period = failuresByNodeId.merge(nodeId, new FailurePeriod(now, now),
            (last, next) -> now - last.endNanos() < MIN_RECOVERY_NANOS ? new FailurePeriod(last.startNanos(), now)
                : next);
        if (now - period.startNanos() >= timeoutNanos) {
          stalledNodeIds.add(nodeId);
        }
      }
    }
  }
}
