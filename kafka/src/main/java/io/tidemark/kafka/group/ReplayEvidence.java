package io.tidemark.kafka.group;

import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What shows that a member which joins in the background no longer commits records from before a rewind. Its fetches
 * show nothing, since they run in the background too. Numeric keys are log ids. Used on the coordinator's loop.
 */
final class ReplayEvidence {
  final MinimumPositions minimumPositions = new MinimumPositions();
  private final Map<Long, Long> committedOffsets = new HashMap<>();
  /** Those of the previous member on the same connection. */
  private final Map<Long, Long> formerOffsets = new HashMap<>();
  private final Map<Long, Long> formerMinimumPositions = new HashMap<>();
  /** The ends of the logs at some time after the join. No earlier record lies beyond. */
  private final Map<Long, Long> endOffsets = new HashMap<>();
  private final Set<Long> replayedLogIds = new HashSet<>();
  private final Set<Long> refusedLogIds = new HashSet<>();
  private final Map<Long, Long> refusedSuspensionIds = new HashMap<>();
  /** The suspensions whose rewinds precede every record that the application holds. */
  private final Map<Long, Long> outlastedSuspensionIds = new HashMap<>();
  private final Map<String, Collection<ConsumerLease>> leasesByTopic = new HashMap<>();
  /** Those of the earliest membership on this connection whose records the application may hold. */
  private final Map<String, Collection<ConsumerLease>> formerLeasesByTopic = new HashMap<>();
  private boolean hasPolled;

  void inheritFrom(ReplayEvidence predecessor) {
    formerOffsets.putAll(predecessor.committedOffsets);
    formerMinimumPositions.putAll(predecessor.minimumPositions.getPositions());
    outlastedSuspensionIds.putAll(predecessor.outlastedSuspensionIds);
    if (predecessor.hasPolled) {
      outlastedSuspensionIds.putAll(predecessor.refusedSuspensionIds);
    } else {
      formerLeasesByTopic.putAll(predecessor.formerLeasesByTopic);
    }
    predecessor.leasesByTopic.forEach(formerLeasesByTopic::putIfAbsent);
  }

  void recordSubscription(String topic, Collection<ConsumerLease> leases) {
    if (!leases.isEmpty()) {
      leasesByTopic.put(topic, leases);
    }
  }

  /** Returns false if the application may hold records of a deleted log whose offsets {@code location} reuses. */
  boolean verifyLog(Response.LogLocation location) {
    Collection<ConsumerLease> leases =
        formerLeasesByTopic.getOrDefault(Partitions.getLogName(location.name()), List.of());
    if (leases.stream().limit(1).allMatch(
        lease -> LeaseTable.computeFirstId(lease.getLocation()) == LeaseTable.computeFirstId(location))
        || leases.stream().noneMatch(lease -> lease.getLocation().name().equals(location.name())
            && lease.getEndOffset() > location.firstOffset())) {
      return true;
    }
    refusedLogIds.add(location.logId());
    return false;
  }

  /** An offset below the former minimum position shows that the application has started over. */
  void recordAttempt(long logId, long offset) {
    if (offset < formerMinimumPositions.getOrDefault(logId, 0L)) {
      replayedLogIds.add(logId);
    }
  }

  void recordCommit(long logId, long offset) {
    minimumPositions.recordCommit(logId, offset, committedOffsets.getOrDefault(logId, -1L));
    committedOffsets.put(logId, offset);
    refusedLogIds.remove(logId);
  }

  /** Returns whether {@code offset} is the client's last commit in the log, as this member or as the previous one. */
  boolean isLastCommit(long logId, long offset) {
    return committedOffsets.getOrDefault(logId, formerOffsets.getOrDefault(logId, -1L)) == offset;
  }

  /** Returns whether the last commit in some log was refused for lack of evidence. */
  boolean hasRefusedCommit() {
    return !refusedLogIds.isEmpty();
  }

  /**
   * Records that the application has polled since the join, and so has finished its earlier records. Its client may
   * still store an offset of theirs, until the next join.
   */
  void recordPoll() {
    hasPolled = true;
  }

  /** Returns whether {@code offset} is known to follow the rewind that started the suspension. */
  boolean verifyOffset(long logId, long offset, long endOffset, long suspensionId) {
    if (offset > endOffsets.computeIfAbsent(logId, _ -> endOffset)) {
      replayedLogIds.add(logId);
    }
    if (replayedLogIds.contains(logId) || Long.valueOf(suspensionId).equals(outlastedSuspensionIds.get(logId))) {
      return true;
    }
    refusedSuspensionIds.put(logId, suspensionId);
    refusedLogIds.add(logId);
    return false;
  }
}
