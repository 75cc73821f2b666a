package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Runs the file operations of a transfer on the thread that waits for it, so that the event loop never blocks. */
final class CallerExecutor implements Executor {
  private static final long CLOSE_CHECK_MILLIS = 200;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** Runs tasks until {@code result} completes, and returns its value. */
  <T> T runUntilDone(CompletableFuture<T> result, BlockingClient client) {
    result.whenComplete((unused, ignored) -> execute(() -> {}));
    try {
      while (!result.isDone()) {
        if (client.isClosed()) {
          throw TidemarkException.of(ErrorCode.CLOSED, "the client was closed during a snapshot transfer");
        }
        Runnable task = tasks.poll(CLOSE_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        if (task != null) {
          task.run();
        }
      }
    } catch (InterruptedException e) {
      result.cancel(false);
      throw BlockingClient.restoreInterrupt(e);
    }
    return client.await(result);
  }
}
