package io.tidemark.protocol.model;

/**
 * A consumer of a log.
 *
 * @param checkpointOffset the next offset that the consumer needs
 * @param epoch identifies the instance that may move the checkpoint
 * @param snapshotKind the kind of snapshot that it can restore from, or empty
 * @param lagBytes the estimated size of the log from the checkpoint to the end
 * @param lagMillis the estimated age of the record at the checkpoint; 0 at the end of the log
 * @param evictionDecisionId the decision that evicted the consumer, or 0
 */
public record ConsumerInfo(String name, State state, long checkpointOffset, long epoch, boolean evictable,
    String snapshotKind, String owner, long lagRecords, long lagBytes, long lagMillis, long evictionDecisionId) {
  /** Only a registered consumer holds the floor. */
  public enum State {
    REGISTERED, EVICTED
  }
}
