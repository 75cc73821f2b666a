package io.tidemark.core.log;

import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import java.util.Map;
import java.util.Optional;

/**
 * What a replica must remember besides its log. A vote is never repeated, so its recipient is not recorded.
 *
 * @param lost whether the replica started without its state and has not been active since
 * @param rollback what the replica had reported as durable on another disk, until it is active on this one; from then
 *        on {@link LogPosition#START}, until it knows that its activation is committed. A copy that may be current
 *        has that value from its start
 * @param activations the newest activation of each node that any entry has named, by node id
 * @param restoredLast the end of the log when the {@code rollback} was found, for as long as that is present
 * @param copyCount {@link DurabilityMarkerStore#getCopyCount} at the last start
 */
public record HardState(long term, boolean voted, boolean lost, Optional<LogPosition> rollback,
    Map<Integer, Activation> activations, Optional<LogPosition> restoredLast, int copyCount) {
  /** The state of a founding replica. */
  public static final HardState FOUNDING = new HardState(0, false, false);

  /** The state of a replica whose disk is empty or unreadable. */
  public static final HardState LOST = new HardState(0, false, true);

  public HardState(long term, boolean voted, boolean lost) {
    this(term, voted, lost, Optional.empty(), Map.of(), Optional.empty(), 0);
  }

  public Activation getActivation(int nodeId) {
    return activations.getOrDefault(nodeId, Activation.FOUNDING);
  }

  /** Returns whether the state says that the disk may lack entries that the replica has reported. */
  public boolean isFaulty() {
    return lost || isRolledBack();
  }

  public boolean isRolledBack() {
    return rollback.isPresent() && rollback.get().index() > 0;
  }

  public HardState withVote(long newTerm, boolean newVoted) {
    return new HardState(newTerm, newVoted, lost, rollback, activations, restoredLast, copyCount);
  }

  public HardState withRollback(Optional<LogPosition> position) {
    return new HardState(term, voted, lost, position, activations, position.flatMap(_ -> restoredLast), copyCount);
  }

  /** Keeps an earlier value, because the log may have been extended since then. */
  public HardState withRestoredLast(LogPosition last) {
    return new HardState(term, voted, lost, rollback, activations, rollback.map(_ -> restoredLast.orElse(last)),
        copyCount);
  }

  public HardState withoutFault() {
    return new HardState(term, voted, false, rollback.map(_ -> LogPosition.START), activations, restoredLast,
        copyCount);
  }

  public HardState withCopyCount(int count) {
    return new HardState(term, voted, lost, rollback, activations, restoredLast, count);
  }

  public HardState withActivations(Map<Integer, Activation> newActivations) {
    return new HardState(term, voted, lost, rollback, newActivations, restoredLast, copyCount);
  }
}
