package io.tidemark.core.consensus;

import io.tidemark.core.watermark.VisiblePoint;
import io.tidemark.protocol.message.ConsensusMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Reads that wait until this replica shows everything that was committed when they arrived (ReadIndex). Only messages
 * decide that; the clock decides only when to retry and when to give up.
 */
final class ReadBarriers {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private static final class Barrier {
    private final long minRequestId;
    private final long deadlineNanos;
    private final Consumer<Boolean> onDone;
    private long readIndex = UNKNOWN;

    Barrier(long minRequestId, long deadlineNanos, Consumer<Boolean> onDone) {
      this.minRequestId = minRequestId;
      this.deadlineNanos = deadlineNanos;
      this.onDone = onDone;
    }
  }

  private final ConsensusContext context;
  private final Deque<Barrier> barriers = new ArrayDeque<>();
  private long lastRequestId;
  private long lastRequestNanos;

  ReadBarriers(ConsensusContext context) {
    this.context = context;
  }

  void addBarrier(Consumer<Boolean> onDone) {
    long deadlineNanos = context.getNanoTime() + context.config().timeouts().getReadBarrierTimeoutNanos();
    barriers.add(new Barrier(lastRequestId + 1, deadlineNanos, onDone));
    context.host().requestDrain();
  }

  /** Returns the id of a request to send to the leader now, if one is needed. An id is never used twice. */
  OptionalLong startRequest() {
    if (barriers.isEmpty() || barriers.getLast().readIndex != UNKNOWN
        || (barriers.getLast().minRequestId <= lastRequestId
            && context.getNanoTime() - lastRequestNanos < context.config().timeouts().getRetryIntervalNanos())) {
      return OptionalLong.empty();
    }
    lastRequestNanos = context.getNanoTime();
    return OptionalLong.of(++lastRequestId);
  }

  void onReply(ConsensusMessage.ReadIndexReply reply) {
    if (reply.requesterNonce() != context.config().nonce()) {
      return;
    }
    for (Barrier barrier : barriers) {
      if (barrier.minRequestId <= reply.requestId()) {
        barrier.readIndex = Math.min(barrier.readIndex, reply.readIndex());
      }
    }
    context.host().requestDrain();
  }

  /** Completes the barriers that {@code visible} satisfies, and fails those past their deadline. */
  void completeBarriers(VisiblePoint visible, boolean canServeReads) {
    while (!barriers.isEmpty()) {
      boolean passed = canServeReads && barriers.getFirst().readIndex <= visible.getIndex();
      if (!passed && context.getNanoTime() - barriers.getFirst().deadlineNanos < 0) {
        return;
      }
      barriers.removeFirst().onDone.accept(passed);
    }
  }

  boolean isEmpty() {
    return barriers.isEmpty();
  }

  void failAll() {
    while (!barriers.isEmpty()) {
      barriers.removeFirst().onDone.accept(false);
    }
  }
}
