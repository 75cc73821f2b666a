package io.tidemark.server.peer;

import io.tidemark.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Withdraws the sleep announcements of an event loop that has stopped running tasks. The node's heartbeats come from
 * another loop, and would otherwise keep those logs' followers from electing a leader. Used on the monitor's loop.
 */
final class LoopWatchdog {
  /** Checks are counted, not timed, so that a pause of the whole process blames no loop. */
  private static final int MAX_UNANSWERED_CHECKS = 3;

  /** The announcements of one loop: for each log, what withdraws it. */
  private static final class WatchedLoop {
    private final Map<Long, Runnable> withdrawals = new TreeMap<>();
    private final AtomicInteger unansweredCount = new AtomicInteger();
  }

  private final Map<EventLoop, WatchedLoop> loops = new LinkedHashMap<>();

  void addAnnouncement(EventLoop loop, long logId, Runnable withdraw) {
    loops.computeIfAbsent(loop, _ -> new WatchedLoop()).withdrawals.put(logId, withdraw);
  }

  void removeAnnouncement(long logId) {
    loops.values().forEach(watched -> watched.withdrawals.remove(logId));
  }

  /** Called once per interval of the node's heartbeats. */
  void checkLoops() {
    loops.forEach((loop, watched) -> {
      if (watched.withdrawals.isEmpty()) {
        return;
      }
      int unansweredCount = watched.unansweredCount.getAndIncrement();
      if (unansweredCount == 0) {
        loop.execute(() -> watched.unansweredCount.set(0));
      } else if (unansweredCount >= MAX_UNANSWERED_CHECKS) {
        watched.withdrawals.values().forEach(Runnable::run);
        watched.withdrawals.clear();
      }
    });
  }
}
