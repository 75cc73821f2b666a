package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.Blocks;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import java.util.concurrent.TimeUnit;

/**
 * Continues an open subscription with blocks from several replicas. It reports no errors: whatever its
 * {@link BlockFetcher} cannot solve makes it stop, and the single subscription that follows gets the authoritative
 * answer at the exact offset.
 */
final class BlockReader implements BlockFetcher.Listener {
  /** The listener may hold this many read windows, with what is requested for it. */
  private static final int WINDOW_COUNT = 3;
  /** The time for which requests may queue at the replicas, beyond the round trip. */
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  /** An idle log, a hung fetch and a lack of replicas all look alike, and all suit one connection. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** A smaller lag is on its way, and does not show that the links are full. */
  private static final long MIN_CONGESTED_LAG_BYTES = 8L * Blocks.SIZE_BYTES;

  /** The subscription on whose behalf the blocks are read. */
  interface Owner {
    long getNextOffset();

    void deliverRecords(ByteBuf batches, long endOffset, ReadResponse.Records records);

    /** Closes the reader, and continues on one connection. */
    void stopBlocks(String reason);
  }

  private final ClientContext context;
  private final Owner owner;
  private final CreditWindow window;
  private final ThroughputPolicy policy;
  private final BlockFetcher fetcher;
  private final Timer reviewTimer;
  private long visibleOffset;
  private long reviewedOffset;

  /** {@code request} continues after the delivered records, which end with a whole batch. */
  BlockReader(AsyncClient client, ClientContext context, Response.LogLocation location, LogRequest.Subscribe request,
      CreditWindow window, ThroughputPolicy policy, Owner owner) {
    this.context = context;
    this.owner = owner;
    this.window = window;
    this.policy = policy;
    reviewedOffset = request.fromOffset();
    fetcher = new BlockFetcher(client, location, request.fromOffset(), request.leaderEpochId(), QUEUE_NANOS, this);
    fetcher.setConsumerName(request.consumerName());
    fetcher.start(FetchBlocks.AT_OFFSET);
    reviewTimer = new Timer(context.loop, this::reviewProgress);
    reviewTimer.scheduleIfIdle(IDLE_TIMEOUT_NANOS);
  }

  /** Lets the fetcher fill what is free of the window. */
  void updateLimit() {
    if (fetcher.getPosition() != FetchBlocks.AT_OFFSET) {
      fetcher.setLimitPosition(fetcher.getPosition() + window.computeFreeBytes(WINDOW_COUNT));
    }
  }

  void close() {
    reviewTimer.cancel();
    fetcher.close();
  }

  @Override
  public void onEndOffset(long endOffset) {
    visibleOffset = Math.max(visibleOffset, endOffset);
  }

  @Override
  public void onPart(BlockPart part, ByteBuf batches) {
    if (part.firstOffset() != owner.getNextOffset()) {
      owner.stopBlocks(part + " does not begin at offset " + owner.getNextOffset());
      return;
    }
    if (batches.isReadable()) {
      policy.recordMessage(batches.readableBytes(),
          fetcher.getLagBytes() > MIN_CONGESTED_LAG_BYTES && window.isListenerCurrent(), context.loop.getNanoTime());
      owner.deliverRecords(batches, part.endOffset(),
          new ReadResponse.Records(visibleOffset, false, part.leaderEpochId()));
    }
    updateLimit();
  }

  @Override
  public void onFailure(Failure failure) {
    owner.stopBlocks(failure.message());
  }

  private void reviewProgress() {
    if (owner.getNextOffset() == reviewedOffset) {
      owner.stopBlocks("no record has arrived");
    } else if (policy.shouldStopBlocks(context.loop.getNanoTime())) {
      owner.stopBlocks("one connection is as fast");
    } else {
      reviewedOffset = owner.getNextOffset();
      reviewTimer.scheduleIfIdle(IDLE_TIMEOUT_NANOS);
    }
  }
}
