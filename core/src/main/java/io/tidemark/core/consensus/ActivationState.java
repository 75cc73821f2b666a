package io.tidemark.core.consensus;

import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link RestartGuard}. It only advances, in the order {@link Recovering}, {@link Proven},
 * {@link Trusted}, {@link Active}, {@link Revoked}, and may skip states.
 */
sealed interface ActivationState {
  /** Returns the kind of the replica's proof, or null if it has none. An operator's trust is not a proof. */
  default @Nullable ReplicaEvent getProof() {
    return switch (this) {
      case Recovering _ -> null;
      case Proven proven -> proven.proof();
      case Trusted trusted -> trusted.proof();
      case Active active -> active.proof();
      case Revoked revoked -> revoked.previous().getProof();
    };
  }

  /** Returns the operator's trust if the replica is {@link Trusted} or was revoked in that state; otherwise null. */
  default @Nullable DiskTrust getTrust() {
    if (this instanceof Revoked revoked) {
      return revoked.previous().getTrust();
    }
    return this instanceof Trusted trusted ? trusted.trust() : null;
  }

  /** Returns whether the replica keeps a durability marker that can activate the next run. */
  default boolean hasActiveMarker() {
    return this instanceof Active || (this instanceof Proven proven && proven.wasLostAndRolledBack());
  }

  /** The replica has no proof, and counts toward no quorum. A read replica stays in this state. */
  record Recovering() implements ActivationState {}

  /**
   * The replica has a proof, and becomes active once its durable hard state no longer marks it as faulty.
   *
   * @param wasLostAndRolledBack whether the hard state had both faults when the proof arrived. The durability marker is
   *        then active already; it activates no run whose disk is still faulty
   */
  record Proven(ReplicaEvent proof, boolean wasLostAndRolledBack) implements ActivationState {}

  /**
   * The replica counts toward quorums by an operator's decision. No durability marker carries that into the next run.
   *
   * @param proof null unless the previous state was {@link Proven}
   */
  record Trusted(DiskTrust trust, @Nullable ReplicaEvent proof) implements ActivationState {}

  /**
   * The replica counts toward quorums, and its durability marker can activate the next run.
   *
   * @param proof null if the previous state was {@link Trusted} without a proof
   */
  record Active(@Nullable ReplicaEvent proof) implements ActivationState {}

  /** This run must end. The replica counts toward no quorum, and sends no more messages. */
  record Revoked(ActivationState previous) implements ActivationState {}
}
