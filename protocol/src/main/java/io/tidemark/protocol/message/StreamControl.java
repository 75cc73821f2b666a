package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;

/** Sent with the request id of a subscription; never answered. */
public sealed interface StreamControl extends Message {
  /** Allows the replica to send this many more payload bytes. */
  @WireTag(60)
  record AddCredit(int creditBytes) implements StreamControl {}

  /** Ends the subscription. */
  @WireTag(61)
  record Unsubscribe() implements StreamControl {}

  /**
   * Restricts the subscription to the batches of some {@linkplain io.tidemark.protocol.stripe.Slots slots}; it starts
   * with all of them. Only for a source that {@linkplain ReadResponse.Subscribed#acceptsStripes accepts stripes}.
   *
   * @param fromOffset where the slots start that the previous mask lacked; the others continue
   * @param blockBits selects the slot of a batch; the same in every message of a subscription
   */
  @WireTag(183)
  record AssignSlots(long slotMask, long fromOffset, int blockBits) implements StreamControl {}
}
