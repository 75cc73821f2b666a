package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.kafka.access.ProxyBrokers;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.FetchRange;
import io.tidemark.server.metrics.KafkaRefusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers the fetches of one connection, one at a time. Used on the connection's loop. */
public final class FetchHandler {
  /** What can answer for one partition: the buffer of a log, or the failure to resolve it. */
  private record Source(Partition<FetchRequest.Range> partition, long logId, @Nullable FetchBuffer buffer,
      @Nullable Failure resolveFailure) {
    @Nullable
    Failure getFailure() {
      return buffer == null ? resolveFailure : buffer.getFailure();
    }
  }

  private record OpenFetch(FetchRequest request, List<Source> sources, CompletableFuture<Reply> reply) {}

  private final Cluster cluster;
  private final Caller caller;
  private final NativeChannel channel;
  private final Refusals refusals;
  private final RepeatedRefusals repeatedRefusals;
  private final RackRouter router;
  private final FetchPositions positions;
  private final PauseDetector pauseDetector;
  private final FetchRangeRecorder rangeRecorder;
  private final FetchBuffers buffers;
  private @Nullable OpenFetch openFetch;
  private boolean closed;

  public FetchHandler(Cluster cluster, Caller caller, Refusals refusals, ClientSoftware software) {
    this.cluster = cluster;
    this.caller = caller;
    this.refusals = refusals;
    channel = caller.getChannel();
    repeatedRefusals = new RepeatedRefusals(software);
    buffers = new FetchBuffers(channel, cluster.getResources(), caller::hasReadQuota, this::completeIfReady);
    router = new RackRouter(cluster, caller, new ProxyBrokers(channel, software), this::completeIfReady);
    positions = new FetchPositions(cluster.getEventLoop()::getNanoTime);
    pauseDetector = new PauseDetector(cluster.getEventLoop()::getNanoTime);
    rangeRecorder = new FetchRangeRecorder(cluster.getFetchRanges(), caller);
  }

  public CompletableFuture<Reply> handleFetch(Request header) {
    FetchRequest request = FetchRequest.parse(header);
    pauseDetector.recordRequest();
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
    buffers.close();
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
    OpenFetch fetch = new OpenFetch(request, new ArrayList<>(), new CompletableFuture<>());
    for (int index = 0; index < locations.size(); index++) {
      fetch.sources().add(findSource(request, request.partitions().get(index), locations.get(index)));
    }
    openFetch = fetch;
    completeIfReady();
    if (openFetch != null) {
      buffers.startWait(request);
    }
    return fetch.reply();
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
    FetchBuffer buffer =
        buffers.openBuffer(request, location, location.resolveOffset(offset), partition.value().maxBytes());
    return new Source(partition, location.logId(), buffer, null);
  }

  private void completeIfReady() {
    OpenFetch fetch = openFetch;
    if (fetch == null || !isReady(fetch)) {
      return;
    }
    long maxBytes = Math.min(fetch.request().maxBytes(), FetchBuffers.MAX_RESPONSE_BYTES);
    long totalBytes = 0;
    boolean repeatsRefusal = false;
    boolean withholdsError = false;
    List<Partition<FetchResult>> results = new ArrayList<>(fetch.sources().size());
    for (Source source : fetch.sources()) {
      FetchResult result = takeResult(fetch.request(), source, maxBytes - totalBytes, totalBytes == 0);
      totalBytes += result.sumBatchBytes();
      Partition<FetchRequest.Range> partition = source.partition();
      if (result.error() == KafkaError.NONE && result.visibleOffset() < 0) {
        // Another topic has completed the fetch before this one has an outcome, so its refusals keep their count.
        results.add(partition.withValue(result));
        withholdsError |= isBelowFloor(source.getFailure());
        continue;
      }
      KafkaError error =
          repeatedRefusals.recordOutcome(partition.formatKey(), partition.value().offset(), result.error());
      repeatsRefusal |= repeatedRefusals.isRepeated(partition.formatKey());
      results.add(partition.withValue(result.withError(error)));
    }
    pauseDetector.recordResponse(withholdsError);
    finishFetch(fetch, (repeatsRefusal || withholdsError) && totalBytes == 0,
        output -> FetchResult.writeResults(output, results));
  }

  private static boolean isBelowFloor(@Nullable Failure failure) {
    return failure != null && failure.code() == ErrorCode.BELOW_FLOOR;
  }

  private boolean isReady(OpenFetch fetch) {
    if (buffers.isRefreshing()) {
      return false;
    }
    for (Source source : fetch.sources()) {
      Failure failure = source.getFailure();
      // The client repeats a fetch at a stale position at once, so that one waits like an empty fetch.
      if (failure == null ? router.hasReplica(source.logId())
          : failure.code() != ErrorCode.OFFSET_OUT_OF_RANGE && failure.code() != ErrorCode.HISTORY_DIVERGED) {
        return true;
      }
    }
    return buffers.isReady(fetch.request());
  }

  private FetchResult takeResult(FetchRequest request, Source source, long remainingBytes, boolean mustProgress) {
    Failure failure = source.getFailure();
    long fetchOffset = source.partition().value().offset();
    if (failure != null) {
      buffers.closeBuffer(source.logId());
      if (isBelowFloor(failure) && caller.getSoftware() == ClientSoftware.JAVA
          && rangeRecorder.continuesOtherConnection(request.header(), source.logId(), fetchOffset)) {
        pauseDetector.recordReconnection();
      }
      if (failure.code() == ErrorCode.OFFSET_OUT_OF_RANGE) {
        rangeRecorder.recordFetch(request.header(), source.logId(), fetchOffset, FetchRange.BEYOND_END);
      }
      // The replica may have closed because its log was deleted, which only the next subscription is told.
      if (failure.code() == ErrorCode.REPLICA_UNAVAILABLE && source.buffer() != null
          && source.buffer().getVisibleOffset() >= 0 && !cluster.holdsReplica(source.logId())) {
        return new FetchResult(KafkaError.NONE, -1, RackRouter.NO_REPLICA, List.of());
      }
      return new FetchResult(translateFailure(request, source.partition(), failure), -1, RackRouter.NO_REPLICA,
          List.of());
    }
    FetchBuffer buffer = Objects.requireNonNull(source.buffer());
    int replicaId = router.takeReplica(source.logId());
    if (replicaId != RackRouter.NO_REPLICA) {
      buffers.closeBuffer(source.logId());
    }
    List<ByteBuf> batches =
        buffer.takeBatches(Math.min(remainingBytes, source.partition().value().maxBytes()), mustProgress);
    if (buffer.getVisibleOffset() >= 0) {
      positions.recordPosition(source.partition().formatKey(), source.logId(), buffer.getNextOffset());
      rangeRecorder.recordFetch(request.header(), source.logId(), fetchOffset, buffer.getNextOffset());
    }
    if (ProxyBrokers.isProxyId(replicaId)) {
      // The client returns from the proxy with any offset of this log.
      positions.recordPosition(source.partition().formatKey(), source.logId(), Long.MAX_VALUE);
    }
    return new FetchResult(KafkaError.NONE, buffer.getVisibleOffset(), replicaId, batches);
  }

  /** POLICY_VIOLATION reaches the application in most clients, and leaves its position where it is. */
  private KafkaError translateFailure(FetchRequest request, Partition<FetchRequest.Range> partition, Failure failure) {
    String key = partition.formatKey();
    caller.checkLocation(key, failure);
    positions.recordFailure(key, partition.value().offset(), failure);
    // After an error the client would look for the new log's leader, which does not know the position.
    if (failure.code() != ErrorCode.OFFSET_OUT_OF_RANGE && positions.isInGracePeriod(key)
        || isBelowFloor(failure) && pauseDetector.isInGracePeriod()) {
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
    buffers.finishFetch();
    if (isDelayed) {
      channel.schedule(RepeatedRefusals.DELAY_NANOS, () -> fetch.reply().complete(reply));
    } else {
      fetch.reply().complete(reply);
    }
  }
}
