package io.tidemark.core.consensus;

import io.tidemark.protocol.message.ConsensusMessage;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Confirms that a leader still leads, and answers the read requests that wait for that. Each heartbeat that requires a
 * reply has a new round, so that a delayed reply confirms no later request.
 */
final class HeartbeatRounds {
  private record ReadRequest(int nodeId, long nonce, long requestId, long round) {}

  private final ConsensusContext context;
  private final ReadBarriers ownBarriers;
  private final Deque<ReadRequest> readRequests = new ArrayDeque<>();
  private long round;
  /** The latest round that a majority of active voters has answered. */
  private long confirmedRound;
  private long lastConfirmationNanos;
  private long nextRoundNanos;
  private long lastRoundNanos;

  HeartbeatRounds(ConsensusContext context, ReadBarriers ownBarriers) {
    this.context = context;
    this.ownBarriers = ownBarriers;
    lastConfirmationNanos = context.getNanoTime();
    nextRoundNanos = lastConfirmationNanos;
  }

  long getRound() {
    return round;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  long getNextRoundNanos() {
    return nextRoundNanos;
  }

  /** Returns whether the latest round is confirmed and no read request waits. */
  boolean isSettled() {
    return confirmedRound == round && readRequests.isEmpty();
  }

  /** Returns when a majority last answered a new round, or when the leadership began. */
  long getLastConfirmationNanos() {
    return lastConfirmationNanos;
  }

  /** Returns the time that the unconfirmed rounds would have taken if each had started when it was due. */
  long getUnconfirmedRoundsNanos() {
    return (round - confirmedRound) * getIntervalNanos();
  }

  long getIntervalNanos() {
    return context.config().timeouts().getHeartbeatIntervalNanos(context.host().isCoalescing());
  }

  /** Makes the next round due now. */
  void requestRound() {
    nextRoundNanos = context.getNanoTime();
  }

  /** Restarts the interval after a turn's {@link #startRoundIfDue}, unless a confirmation could then come too late. */
  void postponeRound() {
    long now = context.getNanoTime();
    if (now + 2 * getIntervalNanos() - lastRoundNanos < context.config().timeouts().getQuorumTimeoutNanos()) {
      nextRoundNanos = now + getIntervalNanos();
    }
  }

  void addReadRequest(int nodeId, long nonce, long requestId) {
    readRequests.add(new ReadRequest(nodeId, nonce, requestId, round + 1));
  }

  /** Returns whether a round has started. Requests that arrive while a round is unanswered share the next one. */
  boolean startRoundIfDue() {
    long now = context.getNanoTime();
    boolean isDue = now - nextRoundNanos >= 0 || isFirstRequestWaitingForNextRound();
    if (isDue) {
      round++;
      lastRoundNanos = now;
      nextRoundNanos = now + getIntervalNanos();
    }
    return isDue;
  }

  /** Records that a majority of active voters has answered {@code reachedRound}. */
  void confirmRound(long reachedRound) {
    if (reachedRound > confirmedRound) {
      confirmedRound = reachedRound;
      lastConfirmationNanos = context.getNanoTime();
    }
  }

  void answerReadRequests(long termStartIndex) {
    long commitIndex = context.log().getWatermarks().getCommit().getIndex();
    // Until its first entry commits, a leader may know a lower commit point than its predecessor announced.
    while (commitIndex >= termStartIndex && !readRequests.isEmpty()
        && readRequests.getFirst().round() <= confirmedRound) {
      ReadRequest request = readRequests.removeFirst();
      var reply = new ConsensusMessage.ReadIndexReply(request.nonce(), request.requestId(), commitIndex);
      if (request.nodeId() == context.config().nodeId()) {
        ownBarriers.onReply(reply);
      } else {
        context.outbox().send(request.nodeId(), reply);
      }
      if (isFirstRequestWaitingForNextRound()) {
        context.host().requestDrain();
      }
    }
  }

  private boolean isFirstRequestWaitingForNextRound() {
    return !readRequests.isEmpty() && readRequests.getFirst().round() > round;
  }
}
