package io.tidemark.client.internal;

import io.tidemark.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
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
   * the result fails as that of {@link #combineResults} does.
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
    return combineResults(results);
  }

  /**
   * Returns the results once all have ended. If one has an unknown outcome, so has the whole, since a definite failure
   * of another would deny its effect. Otherwise it fails like the first in the list that failed.
   */
  public static <R> CompletableFuture<List<R>> combineResults(List<CompletableFuture<R>> results) {
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .exceptionallyCompose(ignored -> {
          List<Throwable> errors = results.stream().filter(CompletableFuture::isCompletedExceptionally)
              .map(result -> result.handle((unused, error) -> error).join()).toList();
          return CompletableFuture.failedFuture(
              errors.stream().filter(ConcurrentCalls::hasUnknownOutcome).findFirst().orElse(errors.get(0)));
        })
        .thenApply(unused -> results.stream().map(CompletableFuture::join).toList());
  }

  private static boolean hasUnknownOutcome(Throwable error) {
    return Failures.unwrapFailure(error).code() == ErrorCode.OUTCOME_UNKNOWN;
  }
}
