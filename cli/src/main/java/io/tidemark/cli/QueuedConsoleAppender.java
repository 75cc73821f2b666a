package io.tidemark.cli;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Writes log lines on a thread of its own, so that blocked output stops nothing else. An event loop never waits for its
 * line. Other threads wait for a bounded time, so that the last lines before an exit are written.
 */
public final class QueuedConsoleAppender extends ConsoleAppender<ILoggingEvent> {
  private static final int MAX_QUEUED_LINES = 16_384;
  private static final long WRITE_TIMEOUT_MILLIS = 1_000;

  private final Executor writer = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS,
      new ArrayBlockingQueue<>(MAX_QUEUED_LINES), Thread.ofPlatform().daemon().name("log-output").factory(),
      new ThreadPoolExecutor.DiscardPolicy());
  /** Set from a timeout until the next line is written. No thread waits meanwhile. */
  private volatile boolean blocked;

  @Override
  protected void append(ILoggingEvent event) {
    event.prepareForDeferredProcessing();
    CountDownLatch written = new CountDownLatch(1);
    writer.execute(() -> {
      super.append(event);
      blocked = false;
      written.countDown();
    });
    if (!blocked && !(Thread.currentThread() instanceof FastThreadLocalThread)) {
      try {
        blocked = !written.await(WRITE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
