package io.tidemark.server.runtime;

import io.tidemark.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Gives the replicas of a node turns to scrub, one at a time, so that the node has one scrub rate and one timer however
 * many replicas it holds. Thread-safe.
 */
public final class ScrubScheduler {
  public static final int TURNS_PER_SECOND = 10;
  private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(1) / TURNS_PER_SECOND;
  private static final long MIN_PASS_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  /** Keeps many small replicas from taking the turns that a large one needs, and an idle node cheap. */
  private static final long PASS_INTERVAL_PER_REPLICA_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final EventLoop eventLoop;
  private final Set<Runnable> turns = new LinkedHashSet<>();
  private final LinkedHashSet<Runnable> waitingTurns = new LinkedHashSet<>();
  private boolean turnScheduled;
  private boolean passScheduled;

  public ScrubScheduler(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Runs {@code turn} soon and at the start of every later pass, on any thread. It must not block. */
  public synchronized void addReplica(Runnable turn) {
    turns.add(turn);
    requestTurn(turn);
    schedulePass();
  }

  public synchronized void removeReplica(Runnable turn) {
    turns.remove(turn);
    waitingTurns.remove(turn);
  }

  /** Asks for another turn, after those of the other waiting replicas. */
  public synchronized void requestTurn(Runnable turn) {
    if (turns.contains(turn)) {
      waitingTurns.add(turn);
      scheduleTurn();
    }
  }

  private void scheduleTurn() {
    if (!turnScheduled && !waitingTurns.isEmpty()) {
      turnScheduled = true;
      eventLoop.schedule(TURN_NANOS, this::runTurn);
    }
  }

  private synchronized void runTurn() {
    turnScheduled = false;
    if (!waitingTurns.isEmpty()) {
      waitingTurns.removeFirst().run();
      scheduleTurn();
    }
  }

  private void schedulePass() {
    if (!passScheduled && !turns.isEmpty()) {
      passScheduled = true;
      eventLoop.schedule(Math.max(MIN_PASS_INTERVAL_NANOS, turns.size() * PASS_INTERVAL_PER_REPLICA_NANOS),
          this::startPass);
    }
  }

  private synchronized void startPass() {
    passScheduled = false;
    waitingTurns.addAll(turns);
    scheduleTurn();
    schedulePass();
  }
}
