package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * A consumer of a log.
 *
 * @param checkpointOffset the next offset that the consumer needs
 * @param epoch identifies the instance that may move the checkpoint
 * @param snapshotKind the kind of snapshot that it can restore from, or empty
 * @param lagBytes the estimated size of the log from the checkpoint to the end
 * @param lagMillis the estimated age of the record at the checkpoint; 0 at the end of the log
 * @param evictionDecisionId the decision that evicted the consumer, or 0
 * @param kafkaSuspension present while Kafka commits without a generation are refused
 * @param awaitsResume whether that suspension may stall the consumer, because no other kind of reader holds it
 * @param filter the records that it reads; that of a shard includes the shard
 */
public record ConsumerInfo(String name, State state, long checkpointOffset, long epoch, boolean evictable,
    String snapshotKind, String owner, long lagRecords, long lagBytes, long lagMillis, long evictionDecisionId,
    Optional<KafkaSuspension> kafkaSuspension, boolean awaitsResume, RecordFilter filter) {
  /** Describes a consumer without a suspension. */
  public ConsumerInfo(String name, State state, long checkpointOffset, long epoch, boolean evictable,
      String snapshotKind, String owner, long lagRecords, long lagBytes, long lagMillis, long evictionDecisionId) {
    this(name, state, checkpointOffset, epoch, evictable, snapshotKind, owner, lagRecords, lagBytes, lagMillis,
        evictionDecisionId, Optional.empty(), false, RecordFilter.ALL);
  }

  /** Only a registered consumer holds the floor. */
  public enum State {
    REGISTERED, EVICTED
  }
}
