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
}
