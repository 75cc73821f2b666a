package io.tidemark.simulation.workload;

import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.runtime.SeededRandom;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * What the users of one workload share.
 *
 * @param idleNanos how long all users stay idle after each second of activity, so that the log falls asleep
 */
record WorkloadContext(SimulatedCluster cluster, Response.LogLocation log, WorkloadParameters parameters,
    SeededRandom random, BooleanSupplier isStopped, long idleNanos) {
  static final List<String> SNAPSHOT_KINDS = List.of("default", "ledger");
  private static final long ACTIVE_NANOS = 1_000_000_000;

  CommittedLog getCommittedLog() {
    return cluster.getCommittedLog(log.logId());
  }

  /** Returns {@code delayNanos}, extended to the end of the idle period in which it would end. */
  long skipIdlePeriod(long delayNanos) {
    long phaseNanos = (cluster.getScheduler().getNowNanos() + delayNanos) % (ACTIVE_NANOS + idleNanos);
    return phaseNanos < ACTIVE_NANOS ? delayNanos : delayNanos + ACTIVE_NANOS + idleNanos - phaseNanos;
  }

  /** Returns an offset that is usually between the floor and the end, and otherwise anywhere up to just beyond it. */
  long drawOffset() {
    long endOffset = getCommittedLog().getCommitOffset();
    return random.drawChance(0.8)
        ? random.nextLong(getCommittedLog().getRetention().floorOffset(), endOffset + 1)
        : random.nextLong(Math.max(0, log.firstOffset() - 2), endOffset + 3);
  }

  static String formatConsumerName(int consumerIndex) {
    return "consumer-" + consumerIndex;
  }
}
