package io.tidemark.core.consensus;

import io.tidemark.core.leadership.LeadershipPolicy;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.Membership;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
/** Compares the links of one term's leader with those of the other voters. Only slow commits cause probes. */
final class SlowLinkDetector {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  /** After this time without a slow commit, earlier probes no longer count. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(5).toNanos();
  /** Probes that find no faster voter take at most this fraction of the time, since they compete with the log. */
  private static final int PROBE_TIME_DIVISOR = 20;
  private static final long MAX_PROBE_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

  private final ConsensusContext context;
  private final ReplicaHost host;
  private final ReplicaLog log;
  /** The entry whose commit is being timed, and since when. */
  private long timedIndex;
  private long timedNanos;
  private long lastSlowCommitNanos;
  private boolean probing;
  private long nextProbeNanos;
  /** The start of the interval over which the next probe measures the log's throughput. */
  private long sampleNanos;
  private long sampleBytePosition;
  /** The voters that every probe since {@code firstProbeNanos} has found faster. */
  private Set<Integer> fasterIds = Set.of();
  private long firstProbeNanos;

  SlowLinkDetector(ConsensusContext context) {
    this.context = context;
    host = context.host();
    log = context.log();
    lastSlowCommitNanos = host.getNanoTime() - EXPIRY_NANOS;
  }

  /** Returns the voters that would commit much sooner than this leader does now. */
  Set<Integer> getFasterIds() {
    return fasterIds.isEmpty() || host.getNanoTime() - lastSlowCommitNanos >= EXPIRY_NANOS ? Set.of() : fasterIds;
  }

  /** Returns the time between the first and the last probe that found {@link #getFasterIds}. */
  long getDurationNanos() {
    return sampleNanos - firstProbeNanos;
  }

  /** Times one commit after another, and starts a probe if one is due. Call it each turn. */
  void timeCommits() {
    long now = host.getNanoTime();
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
    if (now - lastSlowCommitNanos >= EXPIRY_NANOS) {
      fasterIds = Set.of();
      scheduleProbe(PROBE_INTERVAL_NANOS);
    }
    lastSlowCommitNanos = now;
    if (!probing && now - nextProbeNanos >= 0 && host.getClusterFormat() >= FormatVersion.V3) {
      probing = true;
      host.getFailureDetector().probeLinks(log.getMembership().listMembers(Membership.Role.VOTER),
          durations -> recordProbe(durations, now));
    }
  }

  private void recordProbe(Map<Integer, Long> durationsByNodeId, long startNanos) {
    long now = host.getNanoTime();
    long ownNanos = durationsByNodeId.getOrDefault(context.config().nodeId(), 0L);
    Set<Integer> foundIds = LeadershipPolicy.findFasterNodes(durationsByNodeId, ownNanos,
        (double) (getAppliedBytePosition() - sampleBytePosition) / Math.max(1, now - sampleNanos));
    Set<Integer> confirmedIds = foundIds.stream().filter(fasterIds::contains).collect(Collectors.toSet());
    if (confirmedIds.isEmpty()) {
      firstProbeNanos = startNanos;
    }
    fasterIds = confirmedIds.isEmpty() ? foundIds : confirmedIds;
    probing = false;
    scheduleProbe(foundIds.isEmpty()
        ? Math.clamp(PROBE_TIME_DIVISOR * ownNanos, EXPIRY_NANOS, MAX_PROBE_DELAY_NANOS)
        : PROBE_INTERVAL_NANOS);
    host.requestDrain();
  }

  private void scheduleProbe(long delayNanos) {
    sampleNanos = host.getNanoTime();
    sampleBytePosition = getAppliedBytePosition();
    nextProbeNanos = sampleNanos + delayNanos;
  }

  private long getAppliedBytePosition() {
    return log.getWatermarks().getVisible().tail().bytePosition();
  }
}
