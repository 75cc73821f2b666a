package io.tidemark.bench.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;

/** Threads that are joined together. A task that throws is reported as a failure; an interrupt ends it silently. */
public final class TaskGroup {
  private final Thread.Builder builder;
  private final Consumer<String> failures;
  private final List<Thread> threads = new ArrayList<>();

  /** The body of a thread. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private TaskGroup(Thread.Builder builder, Consumer<String> failures) {
    this.builder = builder;
    this.failures = failures;
  }

  /** Returns a group of platform threads, for tasks whose timing matters. */
  public static TaskGroup ofPlatformThreads(String name, Consumer<String> failures) {
    return new TaskGroup(Thread.ofPlatform().daemon().name(name + "-", 0), failures);
  }

  static TaskGroup ofVirtualThreads(String name, Consumer<String> failures) {
    return new TaskGroup(Thread.ofVirtual().name(name + "-", 0), failures);
  }

  /** Applies {@code action} to all items concurrently, waits for all, and throws the first exception. */
  public static <T> void runForEach(Collection<T> items, Function<T, Task> action)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<T>> calls = items.stream().<Callable<T>>map(item -> () -> {
        action.apply(item).run();
        return item;
      }).toList();
      for (Future<T> result : executor.invokeAll(calls)) {
        if (result.state() == Future.State.FAILED) {
          switch (result.exceptionNow()) {
            case IOException e -> throw e;
            case InterruptedException e -> throw e;
            case RuntimeException e -> throw e;
            case Throwable e -> throw new IllegalStateException(e);
          }
        }
      }
    }
  }

  /** Like the other {@code runForEach}, with at most {@code maxConcurrency} actions in progress. */
  public static <T> void runForEach(Collection<T> items, int maxConcurrency, Function<T, Task> action)
      throws IOException, InterruptedException {
    Semaphore permits = new Semaphore(maxConcurrency);
    runForEach(items, item -> () -> {
      permits.acquire();
      try {
        action.apply(item).run();
      } finally {
        permits.release();
      }
    });
  }

  public synchronized void start(Task task) {
    threads.add(builder.start(() -> {
      try {
        task.run();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } catch (IOException | RuntimeException e) {
        if (!Thread.currentThread().isInterrupted()) {
          failures.accept(Thread.currentThread().getName() + " ended with " + e);
        }
      }
    }));
  }

  /** Waits for all tasks. Those that still run after {@code timeout} are interrupted first. */
  public void join(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Thread thread : getThreads()) {
      thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
    interrupt();
    for (Thread thread : getThreads()) {
      thread.join();
    }
  }

  void interrupt() {
    getThreads().forEach(Thread::interrupt);
  }

  private synchronized List<Thread> getThreads() {
    return List.copyOf(threads);
  }
}
