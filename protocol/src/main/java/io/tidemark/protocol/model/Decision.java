package io.tidemark.protocol.model;

import java.util.List;
import java.util.Map;

/**
 * A committed retention decision. Decisions are numbered from 1, hash-chained, and kept after their entries are gone.
 *
 * @param subject the consumer, node or log that the decision is about
 * @param reason the rule that applied, or the operator's words
 * @param floorOffset the floor after the decision
 * @param checkpoints the lowest consumer checkpoints at the time, by consumer name
 * @param snapshots the snapshots that justified the floor
 * @param replicasLeftBehind the nodes that had not stored the entries below the new floor
 * @param previousHash the {@code hash} of the previous decision, or empty for the first
 * @param hash lowercase hexadecimal SHA-256 of all other components, as {@link DecisionChain} defines it
 */
public record Decision(long decisionId, Type type, long timeMillis, String actor, String subject, String reason,
    long previousFloorOffset, long floorOffset, long freedBytes, Map<String, Long> checkpoints,
    List<SnapshotInfo> snapshots, List<Integer> replicasLeftBehind, String previousHash, String hash) {
  /** What was decided. */
  public enum Type {
    FLOOR_ADVANCE, EVICTION, UNREGISTRATION, POLICY_CHANGE, LOG_DELETION, REFUSAL_START, REFUSAL_END, DISK_TRUSTED,
    DECISION_EXPIRY
  }
}
