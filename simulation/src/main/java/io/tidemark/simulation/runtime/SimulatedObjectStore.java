package io.tidemark.simulation.runtime;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One store that all nodes share. It can be slow, lose replies, and apply a write long after it has failed. */
public final class SimulatedObjectStore {
  /** The only URI that it serves. */
  public static final String URI = "s3://archive/simulation";

  private static final long MAX_LATE_NANOS = 3_000_000_000L;
  /** The timeout of a call to a real store. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(90);

  /** A kind of request. */
  public enum Operation {
    PUT, READ, LIST, DELETE
  }

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final NavigableMap<String, byte[]> replacementObjects = new TreeMap<>();
  private final NavigableMap<String, byte[]> unmountedObjects = new TreeMap<>();
  private final Map<Operation, Long> requestCounts = new EnumMap<>(Operation.class);
  private final Scheduler scheduler;
  private final SeededRandom random;
  private BiPredicate<Operation, String> isRefused = (_, _) -> false;
  private long minLatencyNanos;
  private long maxLatencyNanos = 5_000_000;
  private double failureProbability;
  private long deletionCount;
  private BiPredicate<Operation, String> startsReplacement = (_, _) -> false;
  private int replacedRequestCount;
  private List<Integer> unmountedNodeIds = List.of();
  private List<Integer> readOnlyNodeIds = List.of();
  private List<Integer> hungNodeIds = List.of();
  private BiFunction<Operation, String, Duration> extraLatency = (_, _) -> Duration.ZERO;

  public SimulatedObjectStore(Scheduler scheduler, long seed) {
    this.scheduler = scheduler;
    random = new SeededRandom(seed);
  }

  /** Returns the store as {@code process} of the node {@code nodeId} sees it. */
  public ObjectStore connectProcess(SimulatedProcess process, int nodeId) {
    return new Connection(process, nodeId);
  }

  /** Returns a view without delays and faults. */
  public ObjectStore getDirectView() {
    return new Connection(null, 0);
  }

  /** Returns the content, which a test may change. */
  public NavigableMap<String, byte[]> getObjects() {
    return objects;
  }

  public long getRequestCount(Operation operation) {
    return requestCounts.getOrDefault(operation, 0L);
  }

  /** Returns the number of deletions that have taken effect. */
  public long getDeletionCount() {
    return deletionCount;
  }

  public void setLatency(Duration minimum, Duration maximum) {
    minLatencyNanos = minimum.toNanos();
    maxLatencyNanos = maximum.toNanos();
  }

  /** A failed request takes effect before its failure, up to 3 s after it, or never. */
  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  /** Fails the requests that {@code filter} selects by operation and key, without an effect. */
  public void refuseRequests(BiPredicate<Operation, String> filter) {
    isRefused = filter;
  }

  /** From the first request that {@code starts} selects, {@code requestCount} reach another, initially empty store. */
  public void replaceContent(BiPredicate<Operation, String> starts, int requestCount) {
    startsReplacement = starts;
    replacedRequestCount = requestCount;
  }

  /** These nodes reach another, initially empty store, as if they shared a host that lacks the mount. */
  public void setUnmountedNodes(List<Integer> nodeIds) {
    unmountedNodeIds = nodeIds;
  }

  /** The writes of these nodes fail, without an effect. */
  public void setReadOnlyNodes(List<Integer> nodeIds) {
    readOnlyNodeIds = nodeIds;
  }

  /** The requests of these nodes fail after {@link #CALL_TIMEOUT}, without an effect. */
  public void setHungNodes(List<Integer> nodeIds) {
    hungNodeIds = nodeIds;
  }

  /** Adds a latency that depends on the operation and the key. */
  public void setExtraLatency(BiFunction<Operation, String, Duration> latency) {
    extraLatency = latency;
  }

  public NavigableMap<String, byte[]> getUnmountedObjects() {
    return unmountedObjects;
  }

  private final class Connection implements ObjectStore {
    private final @Nullable SimulatedProcess process;
    private final int nodeId;

    Connection(@Nullable SimulatedProcess process, int nodeId) {
      this.nodeId = nodeId;
      this.process = process;
    }

    @Override
    public String getUri() {
      return URI;
    }

    @Override
    public CompletableFuture<Void> putObject(String key, List<byte[]> parts) {
      byte[] content = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts.toArray(byte[][]::new)));
      return sendRequest(Operation.PUT, key,
          () -> selectObjects(Operation.PUT, key).merge(key, content, (_, newer) -> newer))
          .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<byte[]> readObject(String key, int position, int maxBytes) {
      return sendRequest(Operation.READ, key, () -> Optional.ofNullable(selectObjects(Operation.READ, key).get(key)))
          .thenApply(found -> {
            byte[] content = found.orElseThrow(() -> new ArchiveException(ArchiveException.Kind.MISSING, URI, key, ""));
            return Arrays.copyOfRange(content, Math.min(position, content.length),
                Math.min(position + maxBytes, content.length));
          });
    }

    @Override
    public CompletableFuture<List<String>> listNames(String directory, String afterName, int maxCount) {
      return sendRequest(Operation.LIST, directory,
          () -> selectObjects(Operation.LIST, directory).tailMap(directory).keySet().stream()
              .takeWhile(key -> key.startsWith(directory))
              .map(key -> key.substring(directory.length()).split("/", 2)[0]).distinct().sorted()
              .filter(name -> name.compareTo(afterName) > 0).limit(maxCount).toList());
    }

    @Override
    public CompletableFuture<Void> deleteObject(String key) {
      return sendRequest(Operation.DELETE, key, () -> {
        selectObjects(Operation.DELETE, key).remove(key);
        return ++deletionCount;
      }).thenAccept(_ -> {});
    }

    private NavigableMap<String, byte[]> selectObjects(Operation operation, String key) {
      if (unmountedNodeIds.contains(nodeId)) {
        return unmountedObjects;
      }
      if (process == null || replacedRequestCount == 0 || !startsReplacement.test(operation, key)) {
        return objects;
      }
      replaceContent((_, _) -> true, replacedRequestCount - 1);
      return replacementObjects;
    }

    private <T> CompletableFuture<T> sendRequest(Operation operation, String key, Supplier<T> effect) {
      SimulatedProcess caller = process;
      if (caller == null) {
        return CompletableFuture.completedFuture(effect.get());
      }
      requestCounts.merge(operation, 1L, Long::sum);
      CompletableFuture<T> result = new CompletableFuture<>();
      boolean isHung = hungNodeIds.contains(nodeId);
      long latencyNanos = random.nextLong(minLatencyNanos, maxLatencyNanos + 1)
          + (isHung ? CALL_TIMEOUT : extraLatency.apply(operation, key)).toNanos();
      boolean refused =
          isHung || isRefused.test(operation, key) || operation == Operation.PUT && readOnlyNodeIds.contains(nodeId);
      if (refused || random.drawChance(failureProbability)) {
        if (!refused && random.drawChance(0.7)) {
          scheduler.schedule(random.nextBoolean() ? 0 : random.nextLong(MAX_LATE_NANOS), () -> {
            var _ = effect.get();
          });
        }
        caller.schedule(latencyNanos, () -> caller.runAsThread(this, null, () -> result.completeExceptionally(
            new ArchiveException(ArchiveException.Kind.UNAVAILABLE, URI, key, "simulated failure"))));
      } else {
        scheduler.schedule(latencyNanos / 2, () -> {
          T value = effect.get();
          caller.schedule(latencyNanos / 2, () -> caller.runAsThread(this, null, () -> result.complete(value)));
        });
      }
      return result;
    }
  }
}
