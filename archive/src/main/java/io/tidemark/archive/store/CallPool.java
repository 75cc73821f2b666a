package io.tidemark.archive.store;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The threads that run the blocking calls of the stores under one root. It has none while it is idle. */
final class CallPool implements AutoCloseable {
  static final int THREAD_COUNT = 48;

  private final ThreadPoolExecutor executor = new ThreadPoolExecutor(THREAD_COUNT, THREAD_COUNT, 5, TimeUnit.SECONDS,
      new LinkedBlockingQueue<>(), Thread.ofPlatform().name("tidemark-archive-", 0).daemon().factory(),
      new ThreadPoolExecutor.DiscardPolicy());
  private final Duration timeout;

  CallPool(Duration timeout) {
    this.timeout = timeout;
    executor.allowCoreThreadTimeOut(true);
  }

  Duration getTimeout() {
    return timeout;
  }

  /** Fails with {@link TimeoutException} if the call has not ended in time. One that has started is not interrupted. */
  <T> CompletableFuture<T> submitCall(Supplier<T> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable task = () -> result.completeAsync(call, Runnable::run);
    executor.execute(task);
    return result.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).whenComplete((_, error) -> {
      if (error instanceof TimeoutException) {
        executor.remove(task);
      }
    });
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
