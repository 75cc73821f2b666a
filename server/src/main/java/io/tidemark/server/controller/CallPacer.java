package io.tidemark.server.controller;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Starts queued calls a few per iteration of the event loop. Each may open a connection, and hundreds in one iteration
 * would delay the metadata log's heartbeats until this node had lost its leadership. See
 * journal/decisions/88-election-storm.md.
 */
final class CallPacer {
  private static final int CALLS_PER_BATCH = 16;
  private static final long BATCH_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private final ControllerContext context;
  private final Queue<Runnable> calls = new ArrayDeque<>();
  private boolean batchScheduled;

  CallPacer(ControllerContext context) {
    this.context = context;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  /** Runs {@code startCall} in a later task, unless the controller has ended by then. */
  void submitCall(Runnable startCall) {
    calls.add(startCall);
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (!batchScheduled && !calls.isEmpty()) {
      batchScheduled = true;
      context.scheduleTask(BATCH_INTERVAL_NANOS, this::startBatch);
    }
  }

  private void startBatch() {
    batchScheduled = false;
    for (int count = 0; count < CALLS_PER_BATCH && !calls.isEmpty(); count++) {
      calls.remove().run();
    }
    scheduleBatch();
  }
}
