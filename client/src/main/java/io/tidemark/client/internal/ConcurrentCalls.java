package io.tidemark.client.internal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes one call for each item of a list, such as the partitions of a log, with a bounded number in flight. */
public final class ConcurrentCalls {
  private static final int MAX_CONCURRENCY = 128;

  private ConcurrentCalls() {}

  /**
   * Returns the results in the order of {@code items}, once every call has ended. After a failure no call starts, and
   * the result fails like the first call that failed.
   */
  public static <T, R> CompletableFuture<List<R>> callEach(List<T> items, Function<T, CompletableFuture<R>> call) {
    AtomicReference<@Nullable Throwable> firstError = new AtomicReference<>();
    List<CompletableFuture<R>> results = new ArrayList<>();
    for (T item : items) {
      CompletableFuture<?> predecessor = results.size() < MAX_CONCURRENCY
          ? CompletableFuture.completedFuture(item)
          : results.get(results.size() - MAX_CONCURRENCY);
      results.add(predecessor.<R>thenCompose(unused -> {
        Throwable error = firstError.get();
        return error == null ? call.apply(item) : CompletableFuture.failedFuture(error);
      }).whenComplete((unused, error) -> firstError.compareAndSet(null, error)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .exceptionallyCompose(unused -> CompletableFuture.failedFuture(Objects.requireNonNull(firstError.get())))
        .thenApply(unused -> results.stream().map(CompletableFuture::join).toList());
  }
}
