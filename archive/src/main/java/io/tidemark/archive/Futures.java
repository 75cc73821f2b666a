package io.tidemark.archive;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Asynchronous loops whose stack does not grow. */
public final class Futures {
  private Futures() {}

  /** Runs {@code step} until it completes with false or fails. */
  public static CompletableFuture<Void> repeatWhile(Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    continueLoop(step, CompletableFuture.completedFuture(true), result);
    return result;
  }

  /** Runs {@code action} for one element at a time, until the first failure. */
  public static <T> CompletableFuture<Void> runInSequence(List<T> elements, Function<T, CompletableFuture<?>> action) {
    Iterator<T> iterator = elements.iterator();
    return repeatWhile(() -> iterator.hasNext()
        ? action.apply(iterator.next()).thenApply(_ -> true)
        : CompletableFuture.completedFuture(false));
  }

  /** Runs {@code action} for all elements at once. */
  public static <T> CompletableFuture<Void> runInParallel(List<T> elements, Function<T, CompletableFuture<?>> action) {
    return CompletableFuture.allOf(elements.stream().map(action).toArray(CompletableFuture<?>[]::new));
  }

  private static void continueLoop(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> previous,
      CompletableFuture<Void> result) {
    CompletableFuture<Boolean> current = previous;
    while (current.isDone()) {
      if (current.isCompletedExceptionally()) {
        result.completeExceptionally(current.exceptionNow());
        return;
      }
      if (!current.join()) {
        result.complete(null);
        return;
      }
      current = current.thenCompose(_ -> step.get());
    }
    CompletableFuture<Boolean> pending = current;
    pending.whenComplete((_, _) -> continueLoop(step, pending, result));
  }
}
