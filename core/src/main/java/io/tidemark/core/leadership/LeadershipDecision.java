package io.tidemark.core.leadership;

/** The result of {@link LeadershipPolicy#decideLeadership}. */
public sealed interface LeadershipDecision {
  /** Nothing changes; a transfer in progress continues. */
  record Stay() implements LeadershipDecision {}

  /** The leader stops appending, and tells {@code nodeId} to campaign. */
  record Transfer(int nodeId, LeadershipReason reason) implements LeadershipDecision {}

  /** The leader becomes a follower, and leaves the choice of a successor to an election. */
  record StepDown(LeadershipReason reason) implements LeadershipDecision {}
}
