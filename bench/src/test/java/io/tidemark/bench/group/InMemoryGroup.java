package io.tidemark.bench.group;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A group whose processes are threads. */
public final class InMemoryGroup implements ProcessGroup {
  private final int index;
  private final int count;
  private final Map<String, CompletableFuture<Object>> values;

  /** The body of each process. */
  public interface Task<T> {
    T run(ProcessGroup group) throws IOException, InterruptedException;
  }

  private InMemoryGroup(int index, int count, Map<String, CompletableFuture<Object>> values) {
    this.index = index;
    this.count = count;
    this.values = values;
  }

  /** Runs {@code task} in {@code count} processes, and returns their results by index. */
  public static <T> List<T> runProcesses(int count, Task<T> task) throws InterruptedException, ExecutionException {
    Map<String, CompletableFuture<Object>> values = new ConcurrentHashMap<>();
    List<T> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<T> result : executor.invokeAll(IntStream.range(0, count)
          .<Callable<T>>mapToObj(index -> () -> task.run(new InMemoryGroup(index, count, values))).toList())) {
        results.add(result.get());
      }
    }
    return results;
  }

  @Override
  public int getIndex() {
    return index;
  }

  @Override
  public int getCount() {
    return count;
  }

  @Override
  public <T> List<T> exchangeValues(String phase, T value, Class<T> type) {
    getValue(phase, index).complete(value);
    return IntStream.range(0, count).mapToObj(sender -> type.cast(getValue(phase, sender).join())).toList();
  }

  @Override
  public long getClockNanos() {
    return System.nanoTime();
  }

  @Override
  public List<ClockOffset> measureClockOffsets(String phase) {
    return exchangeValues(phase, ClockOffset.ZERO, ClockOffset.class);
  }

  @Override
  public void checkProcesses() {}

  private CompletableFuture<Object> getValue(String phase, int sender) {
    return values.computeIfAbsent(phase + "/" + sender, _ -> new CompletableFuture<>().orTimeout(1, TimeUnit.MINUTES));
  }
}
