package io.tidemark.kafka.data;

import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.runtime.NodeResources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the fetches of one connection to a read proxy, one at a time. A fetch that fails closes the connection, so
 * that the client gets the error from a node. Used on the connection's loop.
 */
public final class ProxyFetchHandler {
  private record OpenFetch(FetchRequest request, List<FetchBuffer> buffers, CompletableFuture<Reply> reply) {}

  private final NativeChannel channel;
  private final FetchBuffers buffers;
  /** A name is resolved once, so that no position in a deleted log is used in a later log of that name. */
  private final Map<String, CompletableFuture<Response>> locationsByKey = new HashMap<>();
  private @Nullable OpenFetch openFetch;

  public ProxyFetchHandler(NativeChannel channel, NodeResources resources, BooleanSupplier hasReadQuota) {
    this.channel = channel;
    buffers = new FetchBuffers(channel, resources, hasReadQuota, this::completeIfReady);
  }

  public CompletableFuture<Reply> handleFetch(Request header) {
    FetchRequest request = FetchRequest.parse(header);
    return Futures
        .mapAll(request.partitions(), partition -> locationsByKey.computeIfAbsent(partition.formatKey(),
            key -> channel.submitRequest(new NodeRequest.ResolveLog(key))))
        .thenComposeAsync(locations -> startFetch(request, locations), channel);
  }

  public void close() {
    openFetch = null;
    buffers.close();
  }

  private CompletableFuture<Reply> startFetch(FetchRequest request, List<Response> locations) {
    var fetch = new OpenFetch(request, new ArrayList<>(), new CompletableFuture<>());
    for (int index = 0; index < locations.size(); index++) {
      Partition<FetchRequest.Range> partition = request.partitions().get(index);
      FetchRequest.Range range = partition.value();
      // Only a node checks the characters of a topic, without which two partitions could name one log.
      if (channel.isClosed() || !(locations.get(index) instanceof Response.LogLocation location) || range.offset() < 0
          || partition.topic().contains(":")) {
        channel.close();
        return CompletableFuture.completedFuture(Reply.NONE);
      }
      fetch.buffers()
          .add(buffers.openBuffer(request, location, location.resolveOffset(range.offset()), range.maxBytes()));
    }
    openFetch = fetch;
    completeIfReady();
    if (openFetch != null) {
      buffers.startWait(request);
    }
    return fetch.reply();
  }

  private void completeIfReady() {
    OpenFetch fetch = openFetch;
    if (fetch == null) {
      return;
    }
    if (fetch.buffers().stream().anyMatch(buffer -> buffer.getFailure() != null)) {
      channel.close();
    } else if (!buffers.isRefreshing() && buffers.isReady(fetch.request())) {
      List<Partition<FetchResult>> results = takeResults(fetch);
      openFetch = null;
      buffers.finishFetch();
      fetch.reply().complete(output -> FetchResult.writeResults(output, results));
    }
  }

  private static List<Partition<FetchResult>> takeResults(OpenFetch fetch) {
    long maxBytes = Math.min(fetch.request().maxBytes(), FetchBuffers.MAX_RESPONSE_BYTES);
    long totalBytes = 0;
    List<Partition<FetchResult>> results = new ArrayList<>();
    for (FetchBuffer buffer : fetch.buffers()) {
      Partition<FetchRequest.Range> partition = fetch.request().partitions().get(results.size());
      var result = new FetchResult(KafkaError.NONE, buffer.getVisibleOffset(), RackRouter.NO_REPLICA,
          buffer.takeBatches(Math.min(maxBytes - totalBytes, partition.value().maxBytes()), totalBytes == 0));
      totalBytes += result.sumBatchBytes();
      results.add(partition.withValue(result));
    }
    return results;
  }
}
