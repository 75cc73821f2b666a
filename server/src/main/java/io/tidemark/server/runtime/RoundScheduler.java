package io.tidemark.server.runtime;

import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts the rounds of all logs of an event loop in one task, so that each peer gets one frame and its disk one flush.
 * The ticks are multiples of the {@link CoalescingPolicy}'s interval, and so the same on all loops of a node. Used on
 * that loop.
 */
public final class RoundScheduler {
  /** One replica's part in the ticks. */
  public final class Participant {
    private final Runnable turn;

    private boolean waiting;
    private boolean ticking;

    private Participant(Runnable turn) {
      this.turn = turn;
    }

    /** Returns whether a round may start now. If not, the participant's turn runs at the next tick. */
    public boolean pollTick() {
      if (ticking || waiting) {
        return ticking;
      }
      if (participants.isEmpty()) {
        long nowNanos = eventLoop.getNanoTime();
        long tickNanos = policy.getTickNanos(nowNanos);
        if (tickNanos == 0) {
          return true;
        }
        eventLoop.schedule(Deadlines.roundUp(nowNanos, tickNanos) - nowNanos, RoundScheduler.this::runTick);
      }
      participants.add(this);
      waiting = true;
      return false;
    }

    private void runTurn() {
      waiting = false;
      ticking = true;
      turn.run();
      ticking = false;
    }
  }

  private final EventLoop eventLoop;
  private final CoalescingPolicy policy;

  private List<Participant> participants = new ArrayList<>();

  public RoundScheduler(EventLoop eventLoop, CoalescingPolicy policy) {
    this.eventLoop = eventLoop;
    this.policy = policy;
  }

  /** {@code turn} must not throw, since the turns of other logs follow it. */
  public Participant createParticipant(Runnable turn) {
    return new Participant(turn);
  }

  private void runTick() {
    List<Participant> due = participants;
    participants = new ArrayList<>(due.size());
    due.forEach(Participant::runTurn);
  }
}
