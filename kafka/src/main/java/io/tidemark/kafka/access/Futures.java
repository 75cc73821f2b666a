package io.tidemark.kafka.access;

import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Combines futures. */
public final class Futures {
  private Futures() {}

  /** Starts {@code operation} for every element, in order, and completes with the results in that order. */
  public static <T, R> CompletableFuture<List<R>> mapAll(List<T> elements,
      Function<T, CompletableFuture<R>> operation) {
    if (elements.size() == 1) {
      return operation.apply(elements.getFirst()).thenApply(List::of);
    }
    List<CompletableFuture<R>> futures = elements.stream().map(operation).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Like {@link #mapAll}, and pairs each result with its partition. */
  public static <T, R> CompletableFuture<List<Partition<R>>> mapPartitions(List<Partition<T>> partitions,
      Function<Partition<T>, CompletableFuture<R>> operation) {
    return mapAll(partitions, partition -> operation.apply(partition).thenApply(partition::withValue));
  }

  /** Continues with {@code next} unless {@code first} gives a {@link Failure}. */
  public static <T extends Response> CompletableFuture<Response> chainResponse(CompletableFuture<Response> first,
      Class<T> type, Function<T, CompletableFuture<Response>> next) {
    return first.thenCompose(response -> response instanceof Failure
        ? CompletableFuture.completedFuture(response)
        : next.apply(type.cast(response)));
  }
}
