package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EventLoopTest extends LoopbackTest {
  private final List<String> events = new CopyOnWriteArrayList<>();

  @Test
  void runsATimerAfterItsDelayUnlessItWasCancelled() throws Exception {
    EventLoop eventLoop = fixture.getClientLoop();
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(20);
    long startNanos = eventLoop.getNanoTime();
    CompletableFuture<Long> elapsedNanos = new CompletableFuture<>();

    eventLoop.execute(() -> {
      eventLoop.schedule(0, () -> events.add("cancelled")).cancel();
      eventLoop.schedule(Long.MAX_VALUE, () -> events.add("never due"));
      eventLoop.schedule(delayNanos, () -> elapsedNanos.complete(eventLoop.getNanoTime() - startNanos));
    });

    assertThat(elapsedNanos.get()).isGreaterThanOrEqualTo(delayNanos);
    assertThat(events).isEmpty();
  }

  @Test
  void startsAtMostOneIterationPerInterval() throws Exception {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(10);
    EventLoop eventLoop = fixture.getClientLoop();
    CompletableFuture.runAsync(() -> eventLoop.setMinIterationInterval(intervalNanos), eventLoop).get();
    long startNanos = System.nanoTime();

    for (int count = 0; count < 10; count++) {
      // Timers become due only between iterations.
      CompletableFuture<Boolean> fired = new CompletableFuture<>();
      eventLoop.schedule(TimeUnit.MILLISECONDS.toNanos(1), () -> fired.complete(true));
      fired.get();
    }

    assertThat(System.nanoTime() - startNanos).isGreaterThan(5 * intervalNanos);
  }

  @Test
  void runsTasksQueuedBeforeCloseAndDropsLaterOnes() {
    EventLoop eventLoop = fixture.getClientLoop();

    eventLoop.execute(() -> events.add("first"));
    eventLoop.execute(() -> {
      throw new IllegalStateException("task failure");
    });
    eventLoop.execute(() -> events.add("second"));
    fixture.network.close();
    eventLoop.execute(() -> events.add("late task"));
    eventLoop.schedule(0, () -> events.add("late timer")).cancel();

    assertThat(events).containsExactly("first", "second");
  }

  @Test
  void closesFromItsOwnEventLoopAndEndsItsDaemonThread() throws Exception {
    Thread thread = CompletableFuture.supplyAsync(() -> {
      fixture.network.close();
      return Thread.currentThread();
    }, fixture.getClientLoop()).get();

    assertThat(thread.isDaemon()).isTrue();
    assertThat(thread.getName()).startsWith("loopback-test");
    thread.join();
  }
}
