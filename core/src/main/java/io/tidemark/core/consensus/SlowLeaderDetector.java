package io.tidemark.core.consensus;

import io.tidemark.core.leadership.LeadershipPolicy;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.Membership;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares the links and the processors of one term's leader with those of the other voters. Only slow commits cause
 * probes.
 */
final class SlowLeaderDetector {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  /** After this time without a slow commit, earlier probes no longer count. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(5).toNanos();
  /** Link probes that find no faster voter take at most this fraction of the time, since they compete with the log. */
  private static final int PROBE_TIME_DIVISOR = 20;
  private static final long MAX_PROBE_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

  private final ConsensusContext context;
  private final ReplicaHost host;
  private final ReplicaLog log;
  private final ProbeSeries linkProbes = new ProbeSeries();
  private final ProbeSeries cpuProbes = new ProbeSeries();
  /** The entry whose commit is being timed, and since when. */
  private long timedIndex;
  private long timedNanos;
  /** Whether a commit was slow within {@link #EXPIRY_NANOS}, and when. */
  private boolean slow;
  private long lastSlowCommitNanos;
  /** The start of the interval over which the next link probe measures the log's throughput. */
  private long sampleNanos;
  private long sampleBytePosition;

  SlowLeaderDetector(ConsensusContext context) {
    this.context = context;
    host = context.host();
    log = context.log();
  }

  /** Finds the voters that would commit much sooner than this leader does now. */
  ProbeSeries getLinkProbes() {
    return linkProbes;
  }

  /** Finds the voters whose threads wait much less for a processor than this leader's. */
  ProbeSeries getCpuProbes() {
    return cpuProbes;
  }

  /** Times one commit after another, and starts the probes that are due. Call it each turn. */
  void timeCommits() {
    long now = host.getNanoTime();
    if (slow && now - lastSlowCommitNanos >= EXPIRY_NANOS) {
      slow = false;
    }
    if (!slow) {
      linkProbes.restartAt(now + PROBE_INTERVAL_NANOS);
      cpuProbes.restartAt(now);
    }
    if (timedIndex != 0 && now - timedNanos >= LeadershipPolicy.MIN_SLOW_NANOS) {
      recordSlowCommit(now);
    }
    long commitIndex = log.getCommittedPrefix().index();
    if (commitIndex >= timedIndex) {
      timedIndex = log.getTail().getIndex() > commitIndex ? log.getTail().getIndex() : 0;
      timedNanos = now;
    }
  }

  private void recordSlowCommit(long now) {
    if (!slow) {
      startThroughputSample();
    }
    slow = true;
    lastSlowCommitNanos = now;
    if (host.getClusterFormat() < FormatVersion.V3) {
      return;
    }
    if (linkProbes.tryStartProbe(now)) {
      host.getFailureDetector().probeLinks(listVoters(), this::recordLinkProbe);
    }
    if (cpuProbes.tryStartProbe(now)) {
      host.getFailureDetector().probeCpus(listVoters(), this::recordCpuProbe);
    }
  }

  private void recordLinkProbe(Map<Integer, Long> durationsByNodeId) {
    long now = host.getNanoTime();
    long ownNanos = durationsByNodeId.getOrDefault(context.config().nodeId(), 0L);
    Set<Integer> foundIds = LeadershipPolicy.findFasterNodes(durationsByNodeId, ownNanos,
        (double) (getAppliedBytePosition() - sampleBytePosition) / Math.max(1, now - sampleNanos));
    linkProbes.recordResult(foundIds, now, foundIds.isEmpty()
        ? Math.clamp(PROBE_TIME_DIVISOR * ownNanos, EXPIRY_NANOS, MAX_PROBE_DELAY_NANOS)
        : PROBE_INTERVAL_NANOS);
    startThroughputSample();
    host.requestDrain();
  }

  private void recordCpuProbe(Map<Integer, Long> delaysByNodeId) {
    Set<Integer> foundIds = LeadershipPolicy.findUnstarvedNodes(delaysByNodeId,
        delaysByNodeId.getOrDefault(context.config().nodeId(), 0L));
    cpuProbes.recordResult(foundIds, host.getNanoTime(), foundIds.isEmpty() ? PROBE_INTERVAL_NANOS : 0);
    host.requestDrain();
  }

  private void startThroughputSample() {
    sampleNanos = host.getNanoTime();
    sampleBytePosition = getAppliedBytePosition();
  }

  private List<Integer> listVoters() {
    return log.getMembership().listMembers(Membership.Role.VOTER);
  }

  private long getAppliedBytePosition() {
    return log.getWatermarks().getVisible().tail().bytePosition();
  }
}
