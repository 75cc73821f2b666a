package io.tidemark.storage.io;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The background tasks and callbacks of one replica. The first failure, or closing, stops the scope: from then on no
 * task starts and no callback runs, but every cleanup action does.
 */
public final class TaskScope {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskScope.class);

  /** Blocking work whose exception is a failure of the replica's storage. */
  public interface IoTask {
    void run() throws IOException;
  }

  private final Executor eventLoop;
  private final StorageListener listener;
  private final AtomicBoolean stopped = new AtomicBoolean();
  /** The number of unfinished tasks, plus one until the scope is closed. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private boolean closed;

  public TaskScope(Executor eventLoop, StorageListener listener) {
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  public boolean isStopped() {
    return stopped.get();
  }

  public void submitTask(Executor executor, IoTask task) {
    submitTask(executor, task, () -> {});
  }

  /** Called on the event loop or within a task. {@code cleanup} runs afterwards, even if the task is skipped. */
  public void submitTask(Executor executor, IoTask task, Runnable cleanup) {
    if (isStopped()) {
      cleanup.run();
      return;
    }
    acquireReference();
    executor.execute(() -> {
      try {
        if (!isStopped()) {
          task.run();
        }
      } catch (IOException e) {
        reportFailure(e);
      } catch (RuntimeException | Error e) {
        reportFailure(new IOException("a storage task failed: " + e, e));
      } finally {
        cleanup.run();
        releaseReference();
      }
    });
  }

  public void postCallback(Runnable callback) {
    postCallback(callback, () -> {});
  }

  /** Runs {@code callback} on the event loop. {@code cleanup} runs afterwards, even if the callback is skipped. */
  public void postCallback(Runnable callback, Runnable cleanup) {
    eventLoop.execute(() -> {
      try {
        if (!isStopped()) {
          callback.run();
        }
      } finally {
        cleanup.run();
      }
    });
  }

  /** Once no task is left, closes {@code resources} on {@code executor}, then runs {@code onClosed} on the loop. */
  public void close(Executor executor, List<Closeable> resources, Runnable onClosed) {
    released.thenRun(() -> eventLoop.execute(onClosed));
    if (closed) {
      return;
    }
    closed = true;
    stopped.set(true);
    drained.thenRun(() -> executor.execute(() -> {
      resources.forEach(TaskScope::closeResource);
      released.complete(true);
    }));
    releaseReference();
  }

  private static void closeResource(Closeable resource) {
    try {
      resource.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close a file of a stopped replica", e);
    }
  }

  /** Keeps the scope from closing its resources until {@link #releaseReference}, as an unfinished task does. */
  public void acquireReference() {
    referenceCount.incrementAndGet();
  }

  public void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      drained.complete(true);
    }
  }

  public void reportFailure(IOException cause) {
    if (!stopped.getAndSet(true)) {
      eventLoop.execute(() -> {
        if (!closed) {
          listener.onFailure(cause);
        }
      });
    }
  }
}
