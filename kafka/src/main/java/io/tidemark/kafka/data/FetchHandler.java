package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.kafka.wire.ResponseWriter;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.FetchRange;
import io.tidemark.server.metrics.KafkaRefusal;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers the fetches of one connection, one at a time. Used on the connection's loop. */
public final class FetchHandler {
  private static final int MAX_RESPONSE_BYTES = 32 << 20;
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final int MIN_CREDIT_BYTES = 16 << 10;
  private static final long IDLE_CHECK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_IDLE_CHECK_COUNT = 20;

  /** What can answer for one partition: the buffer of a log, or the failure to resolve it. */
  private record Source(Partition<FetchRequest.Range> partition, long logId, @Nullable FetchBuffer buffer,
      @Nullable Failure resolveFailure) {
    @Nullable
    Failure getFailure() {
      return buffer == null ? resolveFailure : buffer.getFailure();
    }
  }

  private record Result(KafkaError error, long visibleOffset, int preferredReplicaId, List<ByteBuf> batches) {
    Result withError(KafkaError newError) {
      return new Result(newError, visibleOffset, preferredReplicaId, batches);
    }
  }

  private static final class OpenFetch {
    private final FetchRequest request;
    private final List<Source> sources = new ArrayList<>();
    private final CompletableFuture<Reply> reply = new CompletableFuture<>();
    private EventLoop.@Nullable Timer timer;
    private boolean expired;

    OpenFetch(FetchRequest request) {
      this.request = request;
      expired = request.maxWaitMillis() <= 0;
    }
  }

  private final Cluster cluster;
  private final NodeResources resources;
  private final Caller caller;
  private final NativeChannel channel;
  private final Refusals refusals;
  private final RepeatedRefusals repeatedRefusals;
  private final RackRouter router;
  private final FetchPositions positions;
  private final FetchRangeRecorder rangeRecorder;
  private final Map<Long, FetchBuffer> buffers = new HashMap<>();
  private @Nullable OpenFetch openFetch;
  private EventLoop.@Nullable Timer idleTimer;
  private boolean closed;

  public FetchHandler(Cluster cluster, Caller caller, Refusals refusals, ClientSoftware software) {
    this.cluster = cluster;
    resources = cluster.getResources();
    this.caller = caller;
    this.refusals = refusals;
    channel = caller.getChannel();
    repeatedRefusals = new RepeatedRefusals(software);
    router = new RackRouter(cluster, caller, this::completeIfReady);
    positions = new FetchPositions(cluster.getEventLoop()::getNanoTime);
    rangeRecorder = new FetchRangeRecorder(cluster.getFetchRanges(), caller);
  }

  public CompletableFuture<Reply> handleFetch(Request header) {
    FetchRequest request = FetchRequest.parse(header);
    return Futures.mapAll(request.partitions(), caller::resolvePartition).thenComposeAsync(
        locations -> Futures
            .mapAll(IntStream.range(0, locations.size()).boxed().toList(),
                index -> verifyPosition(header, request.partitions().get(index), locations.get(index)))
            .thenCompose(verified -> startFetch(request, verified)),
        channel);
  }

  public void close() {
    closed = true;
    if (openFetch != null) {
      finishFetch(openFetch, false, _ -> {});
    }
    if (idleTimer != null) {
      idleTimer.cancel();
    }
    buffers.values().forEach(FetchBuffer::close);
    buffers.clear();
  }

  /**
   * Completes on the loop with {@code resolved}, or with the failure of a stale position. A member that has started
   * over may have the same offset as before, so a checkpoint of the current log is never stale. Nor is the
   * offset at which the client stands on another connection, if it has read the current log from its start.
   */
  private CompletableFuture<Response> verifyPosition(Request header, Partition<FetchRequest.Range> partition,
      Response resolved) {
    long offset = partition.value().offset();
    Failure failure = positions.checkOffset(partition.formatKey(), offset, resolved);
    if (failure == null || !(resolved instanceof Response.LogLocation location)) {
      return CompletableFuture.completedFuture(failure == null ? resolved : failure);
    }
    CompletableFuture<List<FetchRange>> fetched = positions.hasMoved(partition.formatKey())
        ? caller.listFetchRanges(location, header.getClientId())
        : CompletableFuture.completedFuture(List.of());
    return caller.queryLog(location, new Query.ListConsumers()).thenCombineAsync(fetched, (response, ranges) -> {
      boolean hasStartedOver =
          ranges.stream().anyMatch(range -> range.isContinuedAt(offset))
              && FetchRange.isReachedFrom(ranges, location.firstOffset(), offset);
      if (hasStartedOver
          || caller.checkLocation(partition.formatKey(), response) instanceof ConsumerResponse.ConsumerList list
              && list.consumers().stream().anyMatch(consumer -> consumer.checkpointOffset() == offset)) {
        positions.forgetPosition(partition.formatKey());
        return location;
      }
      return failure;
    }, channel);
  }

  private CompletableFuture<Reply> startFetch(FetchRequest request, List<Response> locations) {
    if (closed) {
      return CompletableFuture.completedFuture(_ -> {});
    }
    OpenFetch fetch = new OpenFetch(request);
    for (int index = 0; index < locations.size(); index++) {
      fetch.sources.add(findSource(request, request.partitions().get(index), locations.get(index)));
    }
    openFetch = fetch;
    completeIfReady();
    if (openFetch == fetch && !fetch.expired) {
      long waitMillis = Math.min(request.maxWaitMillis(), MAX_WAIT_MILLIS);
      fetch.timer = channel.schedule(TimeUnit.MILLISECONDS.toNanos(waitMillis), () -> {
        fetch.expired = true;
        completeIfReady();
      });
    }
    if (idleTimer == null) {
      idleTimer = channel.schedule(IDLE_CHECK_NANOS, this::closeIdleBuffers);
    }
    return fetch.reply;
  }

  private Source findSource(FetchRequest request, Partition<FetchRequest.Range> partition, Response resolved) {
    long offset = partition.value().offset();
    if (!(resolved instanceof Response.LogLocation location)) {
      return new Source(partition, 0, null, (Failure) resolved);
    }
    if (offset < 0) {
      return new Source(partition, 0, null,
          Failure.of(ErrorCode.INVALID_ARGUMENT, "offset " + offset + " is negative"));
    }
    router.searchReplica(location, request.rack());
    FetchBuffer buffer = buffers.get(location.logId());
    if (buffer == null || buffer.getNextOffset() != location.resolveOffset(offset)) {
      closeBuffer(location.logId());
      // Twice the size of a fetch, so that the next one is read while the client processes this one.
      long creditBytes = Math.min(2L * partition.value().maxBytes(), MAX_RESPONSE_BYTES / request.partitions().size());
      buffer = new FetchBuffer(channel, location.logId(), location.resolveOffset(offset),
          (int) Math.max(creditBytes, MIN_CREDIT_BYTES), this::completeIfReady);
      buffers.put(location.logId(), buffer);
    }
    buffer.markUsed();
    buffer.refreshVisibleOffset();
    return new Source(partition, location.logId(), buffer, null);
  }

  private void completeIfReady() {
    OpenFetch fetch = openFetch;
    if (fetch == null || !isReady(fetch)) {
      return;
    }
    long maxBytes = Math.min(fetch.request.maxBytes(), MAX_RESPONSE_BYTES);
    long totalBytes = 0;
    boolean repeatsRefusal = false;
    List<Partition<Result>> results = new ArrayList<>(fetch.sources.size());
    for (Source source : fetch.sources) {
      Result result = takeResult(fetch.request, source, maxBytes - totalBytes, totalBytes == 0);
      for (ByteBuf batches : result.batches()) {
        totalBytes += batches.readableBytes();
      }
      Partition<FetchRequest.Range> partition = source.partition();
      if (result.error() == KafkaError.NONE && result.visibleOffset() < 0) {
        // Another topic has completed the fetch before this one has an outcome, so its refusals keep their count.
        results.add(partition.withValue(result));
        continue;
      }
      KafkaError error =
          repeatedRefusals.recordOutcome(partition.formatKey(), partition.value().offset(), result.error());
      repeatsRefusal |= repeatedRefusals.isRepeated(partition.formatKey());
      results.add(partition.withValue(result.withError(error)));
    }
    finishFetch(fetch, repeatsRefusal && totalBytes == 0, output -> writeResults(output, results));
  }

  /** An empty answer waits for the subscriptions' barriers, so that its high watermarks are current. */
  private boolean isReady(OpenFetch fetch) {
    for (Source source : fetch.sources) {
      if (source.buffer() != null && source.buffer().isRefreshing()) {
        return false;
      }
    }
    long bufferedBytes = 0;
    boolean isOpening = false;
    for (Source source : fetch.sources) {
      Failure failure = source.getFailure();
      FetchBuffer buffer = source.buffer();
      if (failure != null) {
        // The client repeats a fetch at a stale position at once, so that one waits like an empty fetch.
        if (failure.code() != ErrorCode.OFFSET_OUT_OF_RANGE && failure.code() != ErrorCode.HISTORY_DIVERGED) {
          return true;
        }
      } else if (buffer != null) {
        if (buffer.isFull() || router.hasReplica(source.logId())) {
          return true;
        }
        bufferedBytes += buffer.getBufferedBytes();
        isOpening |= buffer.getVisibleOffset() < 0;
      }
    }
    boolean hasEnough = fetch.expired || bufferedBytes >= fetch.request.minBytes();
    return hasEnough && (bufferedBytes > 0 || !isOpening);
  }

  private Result takeResult(FetchRequest request, Source source, long remainingBytes, boolean mustProgress) {
    Failure failure = source.getFailure();
    long fetchOffset = source.partition().value().offset();
    if (failure != null) {
      closeBuffer(source.logId());
      if (failure.code() == ErrorCode.OFFSET_OUT_OF_RANGE) {
        rangeRecorder.recordFetch(request.header(), source.logId(), fetchOffset, FetchRange.BEYOND_END);
      }
      // The replica may have closed because its log was deleted, which only the next subscription is told.
      if (failure.code() == ErrorCode.REPLICA_UNAVAILABLE && source.buffer() != null
          && source.buffer().getVisibleOffset() >= 0 && !cluster.holdsReplica(source.logId())) {
        return new Result(KafkaError.NONE, -1, RackRouter.NO_REPLICA, List.of());
      }
      KafkaError error = translateFailure(request, source.partition(), failure);
      if (error == KafkaError.NOT_LEADER_OR_FOLLOWER && source.buffer() != null && !request.rack().isEmpty()) {
        if (router.hasReplica(source.logId())) {
          return new Result(KafkaError.NONE, -1, router.takeReplica(source.logId()), List.of());
        }
        router.searchSubstitute(source.partition(), source.logId());
      }
      return new Result(error, -1, RackRouter.NO_REPLICA, List.of());
    }
    FetchBuffer buffer = Objects.requireNonNull(source.buffer());
    int replicaId = router.takeReplica(source.logId());
    if (replicaId != RackRouter.NO_REPLICA) {
      closeBuffer(source.logId());
    }
    List<ByteBuf> batches =
        buffer.takeBatches(Math.min(remainingBytes, source.partition().value().maxBytes()), mustProgress);
    if (buffer.getVisibleOffset() >= 0) {
      positions.recordPosition(source.partition().formatKey(), source.logId(), buffer.getNextOffset());
      rangeRecorder.recordFetch(request.header(), source.logId(), fetchOffset, buffer.getNextOffset());
    }
    return new Result(KafkaError.NONE, buffer.getVisibleOffset(), replicaId, batches);
  }

  /** POLICY_VIOLATION reaches the application in most clients, and leaves its position where it is. */
  private KafkaError translateFailure(FetchRequest request, Partition<FetchRequest.Range> partition, Failure failure) {
    String key = partition.formatKey();
    caller.checkLocation(key, failure);
    positions.recordFailure(key, partition.value().offset(), failure);
    // After an error the client would look for the new log's leader, which does not know the position.
    if (failure.code() != ErrorCode.OFFSET_OUT_OF_RANGE && positions.isInGracePeriod(key)) {
      return KafkaError.NONE;
    }
    KafkaError error = failure.code() == ErrorCode.OFFSET_OUT_OF_RANGE
        ? KafkaError.OFFSET_NOT_AVAILABLE
        : KafkaError.fromResponse(failure, KafkaError.NOT_LEADER_OR_FOLLOWER, KafkaError.POLICY_VIOLATION);
    if (error == KafkaError.POLICY_VIOLATION || error == KafkaError.OFFSET_NOT_AVAILABLE) {
      refusals.recordRefusal(KafkaRefusal.FETCH, request.header(), key, failure.message());
    }
    return error;
  }

  private void finishFetch(OpenFetch fetch, boolean isDelayed, Reply reply) {
    openFetch = null;
    if (fetch.timer != null) {
      fetch.timer.cancel();
    }
    if (isDelayed) {
      channel.schedule(RepeatedRefusals.DELAY_NANOS, () -> fetch.reply.complete(reply));
    } else {
      fetch.reply.complete(reply);
    }
  }

  private void closeBuffer(long logId) {
    FetchBuffer buffer = buffers.remove(logId);
    if (buffer != null) {
      buffer.close();
    }
  }

  /**
   * Frees what was read ahead for a consumer that has paused, or has moved to another partition or node. While other
   * readers wait for memory, that happens at the first idle check, and no fetch holds records to reach its minimum
   * size.
   */
  private void closeIdleBuffers() {
    if (openFetch != null) {
      openFetch.sources.stream().map(Source::buffer).filter(Objects::nonNull).forEach(FetchBuffer::markUsed);
    }
    boolean holdsScarceMemory = false;
    for (var entry : List.copyOf(buffers.entrySet())) {
      FetchBuffer buffer = entry.getValue();
      boolean isAwaited = buffer.getBufferedBytes() > 0 && resources.getReadQuota(entry.getKey()).hasWaiters();
      holdsScarceMemory |= isAwaited;
      if (buffer.countIdleCheck() > (isAwaited ? 1 : MAX_IDLE_CHECK_COUNT)) {
        closeBuffer(entry.getKey());
      }
    }
    idleTimer = buffers.isEmpty() ? null : channel.schedule(IDLE_CHECK_NANOS, this::closeIdleBuffers);
    if (holdsScarceMemory && openFetch != null) {
      openFetch.expired = true;
      completeIfReady();
    }
  }

  private static void writeResults(ResponseWriter output, List<Partition<Result>> results) {
    output.writeThrottleTime(1);
    if (output.hasVersion(7)) {
      output.writeError(KafkaError.NONE).writeInt(0); // Session id 0 keeps the client on full fetches.
    }
    output.writePartitions(results, result -> output.writeError(result.error())
        .writeLong(result.visibleOffset()) // High watermark.
        .writeLong(result.visibleOffset()) // Last stable offset.
        .writeLongSince(5, -1) // Log start offset.
        .writeInt(0) // Aborted transactions.
        .writeIntSince(11, result.preferredReplicaId()).writeRecords(result.batches()));
  }
}
