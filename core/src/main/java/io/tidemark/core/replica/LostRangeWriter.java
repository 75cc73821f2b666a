package io.tidemark.core.replica;

import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.log.OffsetSchedule;
import io.tidemark.core.retention.LossCommands;
import io.tidemark.core.retention.PendingLoss;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.core.state.DataEntries;
import io.tidemark.core.state.LogState;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.record.RecordBatches;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * During one leadership, appends the lost range that a restore has made due, and keeps the later records within the
 * {@link OffsetSchedule}.
 */
final class LostRangeWriter {
  private static final long NANOS_PER_OFFSET = TimeUnit.MILLISECONDS.toNanos(1) / OffsetSchedule.OFFSETS_PER_MILLI;

  private final Leader leader;
  private final LogState state;
  private final ReplicaHost host;
  private boolean hasAppendedRange;
  /** Where and when this leader could append its first record. */
  private long startOffset;
  private long startNanos;

  LostRangeWriter(Leader leader, LogState state, ReplicaHost host) {
    this.leader = leader;
    this.state = state;
    this.host = host;
    startOffset = leader.getTermStartOffset();
    startNanos = leader.getTermStartNanos();
  }

  /** Returns whether the log needs an entry although nothing is proposed. */
  boolean isRangeDue(int clusterFormat) {
    return findPendingLoss().isPresent() && clusterFormat >= FormatVersion.V5;
  }

  /** Returns whether proposals must wait until the range is applied, so that they are checked against it. */
  boolean appendRangeIfDue(int clusterFormat) {
    if (!isRangeDue(clusterFormat)) {
      return false;
    }
    if (!hasAppendedRange && leader.canAppend()) {
      long toOffset = chooseEndOffset(findPendingLoss().orElseThrow());
      if (toOffset > OffsetSchedule.MAX_START_OFFSET) {
        return false;
      }
      int payloadBytes = DataEntries.computePayloadBytes(1, RecordBatches.HEADER_BYTES, false, 0);
      leader.appendLostRange(toOffset,
          DataEntries.writeGapPayload(leader.allocateFrame(payloadBytes), leader.getTail().getEndOffset(), toOffset));
      hasAppendedRange = true;
      startOffset = toOffset;
      startNanos = host.getNanoTime();
    }
    return true;
  }

  /** Returns why the log may not take records up to {@code endOffset} now, or null. */
  @Nullable
  Failure checkAppend(long endOffset) {
    RetentionState retention = state.getRetention();
    Optional<PendingLoss> loss = findPendingLoss();
    if (loss.isPresent()) {
      return retention.getFormatVersion() >= FormatVersion.V5
          ? Failure.of(ErrorCode.LIMIT_EXCEEDED,
              OffsetSchedule.describeExhaustion(retention.getLogName(), chooseEndOffset(loss.get())))
          : Failure.of(ErrorCode.OVERLOADED, "log '" + retention.getLogName() + "' was restored, and cannot skip its "
              + "lost offsets until the cluster has format 5; upgrade every node, or decommission the lost ones");
    }
    // The monotonic clock grants the schedule's rate too, so that a wall clock which is behind stops no append.
    if (retention.getLostRanges().ranges().isEmpty()
        || endOffset - startOffset <= (host.getNanoTime() - startNanos) / NANOS_PER_OFFSET
        || endOffset <= OffsetSchedule.computeLimit(retention.getFirstOffset(), host.getTimeMillis())) {
      return null;
    }
    return Failure.of(ErrorCode.OVERLOADED, "log '" + retention.getLogName() + "' may average at most "
        + OffsetSchedule.OFFSETS_PER_MILLI + " records per millisecond since its restore; retry the append");
  }

  private Optional<PendingLoss> findPendingLoss() {
    return host.getNodeFormat() < FormatVersion.V5 ? Optional.empty()
        : new LossCommands(state.getRetention()).findPendingLoss();
  }

  private long chooseEndOffset(PendingLoss loss) {
    long endOffset = leader.getTail().getEndOffset();
    return loss.claimedOffset() > endOffset ? loss.claimedOffset()
        : OffsetSchedule.chooseStartOffset(state.getRetention().getFirstOffset(),
            Math.max(endOffset, loss.usedEndOffset()), host.getTimeMillis());
  }
}
