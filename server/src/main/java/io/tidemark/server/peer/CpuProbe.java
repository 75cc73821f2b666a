package io.tidemark.server.peer;

import io.tidemark.core.leadership.LeadershipPolicy;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Measures for how long this node's threads are runnable but get no processor, by the delay of a chain of timers on
 * each event loop. That covers a hypervisor's steal, other processes, a container's quota and pauses alike, and needs
 * nothing from the operating system. See journal/decisions/215-starved-leader.md.
 */
final class CpuProbe {
  /** Long against the timer's own precision, and short against a scheduler's time slice. */
  private static final long TIMER_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  private CpuProbe() {}

  /**
   * Completes on {@code resultLoop} with the delay within {@link LeadershipPolicy#CPU_PROBE_NANOS}. It is the median of
   * {@code eventLoops}, because a loop that a log's own work saturates is late on any leader.
   */
  static CompletableFuture<Long> measureDelayNanos(List<? extends EventLoop> eventLoops, EventLoop resultLoop) {
    List<CompletableFuture<Long>> delays = eventLoops.stream().map(eventLoop -> {
      CompletableFuture<Long> delay = new CompletableFuture<>();
      eventLoop.execute(() -> scheduleTimer(eventLoop, eventLoop.getNanoTime() + LeadershipPolicy.CPU_PROBE_NANOS,
          LeadershipPolicy.CPU_PROBE_NANOS, delay));
      return delay;
    }).toList();
    return CompletableFuture.allOf(delays.toArray(CompletableFuture[]::new)).thenApplyAsync(
        _ -> delays.stream().map(CompletableFuture::join).sorted().toList().get((delays.size() - 1) / 2),
        resultLoop);
  }

  /** {@code delayNanos} is the probe's duration less the intervals of the timers that have fired. */
  private static void scheduleTimer(EventLoop eventLoop, long endNanos, long delayNanos,
      CompletableFuture<Long> result) {
    if (eventLoop.getNanoTime() - endNanos >= 0) {
      result.complete(Math.max(0, delayNanos));
    } else {
      eventLoop.schedule(TIMER_INTERVAL_NANOS,
          () -> scheduleTimer(eventLoop, endNanos, delayNanos - TIMER_INTERVAL_NANOS, result));
    }
  }
}
