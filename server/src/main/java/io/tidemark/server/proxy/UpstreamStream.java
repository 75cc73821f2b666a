package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.read.RecordChunk;
import java.util.function.Consumer;

/** The one subscription by which a proxy receives the new records of a log. */
final class UpstreamStream implements SubscriptionListener {
  private final ByteBufAllocator allocator;
  private final Consumer<RecordChunk> onChunk;
  private final Consumer<Failure> onEnded;
  private final AsyncSubscription subscription;
  private long leaderEpochId;

  /**
   * Subscribes at the end of the log in {@code start}.
   *
   * @param onChunk takes over one reference to each chunk; they are consecutive and of one history
   * @param onEnded called if the stream cannot continue on any source
   */
  UpstreamStream(ProxyContext context, Response.LogLocation location, ReadResponse.ReadState start,
      Consumer<RecordChunk> onChunk, Consumer<Failure> onEnded) {
    allocator = context.client().getAllocator();
    this.onChunk = onChunk;
    this.onEnded = onEnded;
    subscription = context.client().subscribe(location,
        SubscriptionSpec.followFrom(start.endOffset()).withLeaderEpochId(start.version().endLeaderEpochId()), this);
  }

  void close() {
    subscription.close();
  }

  @Override
  public void onHistory(long id) {
    leaderEpochId = id;
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    int sizeBytes = batches.readableBytes();
    // A slice would keep the socket's whole read buffer in the cache.
    ByteBuf copy = allocator.directBuffer(sizeBytes, sizeBytes).writeBytes(batches, batches.readerIndex(), sizeBytes);
    onChunk.accept(new RecordChunk(fromOffset, toOffset, leaderEpochId, copy));
    subscription.returnCredit(sizeBytes);
  }

  @Override
  public void onFailure(TidemarkException exception) {
    onEnded.accept(exception.getFailure());
  }
}
