package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Adds the decision records of one entry, each with the evidence that the state holds at the time of the call. */
record DecisionWriter(RetentionData data, EntryHeader entry, String actor) {
  /** The actor of the decisions that a log makes by its own rules. */
  static final String SYSTEM_ACTOR = "tidemark";

  /** Records a decision that leaves the floor where it is, and returns its id. */
  long addDecision(Decision.Type type, String subject, String reason) {
    return addDecision(type, subject, reason, data.floorOffset, 0, List.of());
  }

  long addDecision(Decision.Type type, String subject, String reason, long previousFloorOffset, long freedBytes,
      List<Integer> replicasLeftBehind) {
    DecisionEvidence evidence = data.seriesEvidence == null ? new DecisionEvidence(data) : data.seriesEvidence;
    evidence.startDecision(subject);
    Map<String, Long> checkpoints = evidence.copyCheckpoints();
    ConsumerRecord consumer = data.consumers.get(subject);
    if (consumer != null && (type == Decision.Type.EVICTION || type == Decision.Type.UNREGISTRATION)) {
      checkpoints.put(subject, consumer.getCheckpointOffset());
    }
    List<SnapshotInfo> snapshots = evidence.listSnapshots();
    long decisionId = data.decisions.getNextDecisionId();
    data.decisions.addDecision(DecisionChain.addHash(new Decision(decisionId, type, entry.timeMillis(), actor, subject,
        reason, previousFloorOffset, data.floorOffset, freedBytes, Collections.unmodifiableMap(checkpoints), snapshots,
        replicasLeftBehind, data.decisions.getLastHash(), "")));
    return decisionId;
  }
}
