package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;

/** Sent with the request id of a subscription. */
public sealed interface StreamControl extends Message {
  /** Allows the replica to send this many more payload bytes. */
  @WireTag(60)
  record AddCredit(int creditBytes) implements StreamControl {}

  /** Ends the subscription. */
  @WireTag(61)
  record Unsubscribe() implements StreamControl {}

  /**
   * Asks for the {@linkplain io.tidemark.protocol.block.Blocks blocks'} parts from {@code fromPosition} to
   * {@code endPosition}. Only for an unfiltered subscription whose {@link ReadResponse.Subscribed#endPosition} is
   * present. From the first such request on, the subscription sends no {@link ReadResponse.Records}; it keeps its
   * checks of rights, history and staleness, and its credit.
   *
   * <p>
   * The answers are {@link ReadResponse.BlockData} whose parts cover the range in order and without a gap, unless a
   * {@link ReadResponse.FetchRefused} ends them. Positions beyond the end of the log are sent as they become visible,
   * and delay no other request. Otherwise a source serves a subscription's requests in order. A proxy's first part may
   * begin before {@code fromPosition}.
   *
   * @param fetchId chosen by the sender, and repeated in the answers
   * @param fromPosition a position, or {@link #AT_OFFSET}
   * @param fromOffset the lowest offset that the sender needs; the source may omit the batches below it. The higher of
   *        it and a part's first offset is checked against the floor. A position in the archive is searched from here,
   *        and must be within 128 MiB
   */
  @WireTag(7)
  record FetchBlocks(long fetchId, long fromPosition, long endPosition, long fromOffset) implements StreamControl {
    /**
     * Selects the block that holds {@code fromOffset}, whatever {@code endPosition} is. The first part is trimmed, and
     * has the block's first position.
     */
    public static final long AT_OFFSET = -1;
    /** The most requests that a subscription may have open. */
    public static final int MAX_OPEN_COUNT = 1024;
  }

  /** Ends a {@link FetchBlocks} without an answer. Parts that were already sent still arrive. */
  @WireTag(8)
  record CancelFetch(long fetchId) implements StreamControl {}
}
