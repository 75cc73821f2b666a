package io.tidemark.kafka.group;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What shows that a member which joins in the background no longer commits records from before a rewind. Its fetches
 * show nothing, since they run in the background too. All keys are log ids. Used on the coordinator's loop.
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
  private boolean hasPolled;

  void inheritFrom(ReplayEvidence predecessor) {
    formerOffsets.putAll(predecessor.committedOffsets);
    formerMinimumPositions.putAll(predecessor.minimumPositions.getPositions());
    outlastedSuspensionIds.putAll(predecessor.outlastedSuspensionIds);
    if (predecessor.hasPolled) {
      outlastedSuspensionIds.putAll(predecessor.refusedSuspensionIds);
    }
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
