package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.message.Failure;

/** Receives the events of a subscription, on the client's event loop. */
public interface SubscriptionListener {
  /** Precedes the other calls, with the id of the history up to the start or to the last of the next records, or 0. */
  default void onHistory(long leaderEpochId) {}

  /**
   * Returns whether the listener has room for the next {@code sizeBytes} of records. If not, they are dropped, and
   * requested again once the listener has run {@code onCapacity}, on any thread.
   */
  default boolean admitRecords(int sizeBytes, Runnable onCapacity) {
    return true;
  }

  /** Returns a limit of the subscription's credit, which applies if it is below the client's read window. */
  default int getMaxWindowBytes() {
    return Integer.MAX_VALUE;
  }

  /** Called once, first. {@code endOffset} is the end of the log at that time. */
  default void onOpened(long startOffset, long endOffset) {}

  /**
   * Delivers the records from {@code fromOffset}, which continues the previous call, up to {@code toOffset}. The
   * listener passes {@code batches.readableBytes()} to {@link AsyncSubscription#returnCredit} once it has used them.
   *
   * @param batches whole batches with verified checksums, which may also hold records outside the range; valid only
   *        during the call, unless the listener retains them
   * @param visibleOffset the end of the log at the replica
   */
  void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset);

  /** Returns whether a subscription that follows the log also fails if it finds no new source within its timeout. */
  default boolean limitsReconnection() {
    return false;
  }

  /** Returns whether the subscription may fetch blocks, which it buffers without {@link #admitRecords}. */
  default boolean allowsBlocks() {
    return true;
  }

  /** Reports why a source has failed, before the next one is tried. The listener may close the subscription. */
  default void onSourceFailure(Failure failure) {}

  /** Called last, when a subscription that does not follow the log has delivered all its records. */
  default void onCompleted() {}

  /** Called last, when the subscription cannot continue or its client closes. */
  void onFailure(TidemarkException exception);
}
