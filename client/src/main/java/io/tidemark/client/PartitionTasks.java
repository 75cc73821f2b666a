package io.tidemark.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.client.internal.ConcurrentCalls;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs a blocking operation for each partition of a log, on a bounded number of temporary threads. */
public final class PartitionTasks {
  private static final int MAX_THREAD_COUNT = 64;

  private PartitionTasks() {}

  /**
   * Returns the results of {@code task} for the partitions below {@code partitionCount}, in that order. After a failure
   * no task starts, and the failure is thrown once the running ones have ended.
   */
  public static <T> List<T> runAll(int partitionCount, IntFunction<T> task) {
    if (partitionCount == 1) {
      return List.of(task.apply(0));
    }
    ExecutorService executor =
        Executors.newFixedThreadPool(MAX_THREAD_COUNT, new DefaultThreadFactory("tidemark-partitions", true));
    try {
      return ConcurrentCalls.callEach(IntStream.range(0, partitionCount).boxed().toList(),
          partition -> CompletableFuture.supplyAsync(() -> task.apply(partition), executor)).get();
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    } catch (ExecutionException e) {
      throw BlockingClient.recreateOnThisThread(Objects.requireNonNull(e.getCause()));
    } finally {
      executor.shutdownNow();
    }
  }
}
