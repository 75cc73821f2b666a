package io.tidemark.protocol.model;

/**
 * How a consumer's epoch concerns Kafka readers outside a group, whose commits name no epoch.
 *
 * @param awaitsReader an operator has moved the checkpoint, and no reader has continued from it since
 * @param isShared such readers took the epoch, and commit under it from any connection
 * @param previousEpoch an earlier epoch whose readers are not replaced by this one, or 0
 * @param isFirst nothing but a Kafka client's registration of a new consumer precedes this shared epoch. False before
 *        format 4
 */
public record EpochUse(boolean awaitsReader, boolean isShared, long previousEpoch, boolean isFirst) {
  /** The epoch belongs to whoever registered or opened the consumer. */
  public static final EpochUse EXCLUSIVE = new EpochUse(false, false, 0, false);
  public static final EpochUse SHARED = new EpochUse(false, true, 0, false);
  public static final EpochUse AWAITING_READER = new EpochUse(true, false, 0, false);
}
