package io.tidemark.archive;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Limits the total weight of the tasks in progress, first come, first served. Thread-safe. */
public final class AsyncSemaphore {
  private record Waiter(long weight, CompletableFuture<Void> permit) {}

  private final long capacity;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long usedWeight;
  private boolean granting;

  public AsyncSemaphore(long capacity) {
    this.capacity = capacity;
  }

  /** Starts {@code task} once its weight is free. A task that exceeds the capacity runs alone. */
  public <T> CompletableFuture<T> runTask(long weight, Supplier<CompletableFuture<T>> task) {
    Waiter waiter = new Waiter(weight, new CompletableFuture<>());
    CompletableFuture<T> result = waiter.permit().thenCompose(_ -> task.get());
    result.whenComplete((_, _) -> grantPermits(weight));
    synchronized (this) {
      waiters.add(waiter);
    }
    grantPermits(0);
    return result;
  }

  /** One call at a time grants, so that tasks which end at once do not recurse. */
  private void grantPermits(long releasedWeight) {
    synchronized (this) {
      usedWeight -= releasedWeight;
      if (granting) {
        return;
      }
      granting = true;
    }
    for (Waiter next = takeWaiter(); next != null; next = takeWaiter()) {
      next.permit().complete(null);
    }
  }

  private synchronized @Nullable Waiter takeWaiter() {
    granting = !waiters.isEmpty() && (usedWeight == 0 || usedWeight + waiters.getFirst().weight() <= capacity);
    if (!granting) {
      return null;
    }
    usedWeight += waiters.getFirst().weight();
    return waiters.removeFirst();
  }
}
