package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.util.NetUtil;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.Blocks;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.record.RecordBatches;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Continues an open subscription with blocks, from several replicas or from another reader of the process
 * ({@link SharedBlocks}). It reports no errors: whatever it cannot solve makes it stop, and the single subscription
 * that follows gets the authoritative answer at the exact offset.
 */
final class BlockReader implements BlockFetcher.Listener {
  /** The listener may hold this many read windows, with what is requested for it. */
  private static final int WINDOW_COUNT = 3;
  /** The time for which requests may queue at the replicas, beyond the round trip. */
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  /** An idle log, a hung fetch and a lack of replicas all look alike, and all suit one connection. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** Ends before the next review would replace the request. */
  private static final long PERMIT_TIMEOUT_NANOS = IDLE_TIMEOUT_NANOS * 9 / 10;
  /** A smaller lag is on its way, and does not show that the links are full. */
  private static final long MIN_CONGESTED_LAG_BYTES = 8L * Blocks.SIZE_BYTES;

  /** The subscription on whose behalf the blocks are read. */
  interface Owner {
    long getNextOffset();

    /** Returns a request without credit that continues after the delivered records, which end with a whole batch. */
    LogRequest.Subscribe createRequest();

    void deliverRecords(ByteBuf batches, long endOffset, ReadResponse.Records records);

    /** Closes the reader, and continues on one connection. */
    void stopBlocks(String reason);
  }

  private final AsyncClient client;
  private final ClientContext context;
  private final Response.LogLocation location;
  private final Owner owner;
  private final CreditWindow window;
  private final ThroughputPolicy policy;
  private final Timer reviewTimer;
  private final SharedBlocks.@Nullable Member member;
  /** Absent while another reader supplies the parts. */
  private @Nullable BlockFetcher fetcher;
  /** Present while another reader supplies the parts: a subscription by which a replica checks this one. */
  private @Nullable Exchange permit;
  private boolean isPermitted;
  private long position = FetchBlocks.AT_OFFSET;
  private long supplierPosition;
  private long visibleOffset;
  private boolean hasAdvanced;
  private boolean closed;

  BlockReader(AsyncClient client, ClientContext context, Response.LogLocation location, Address source,
      CreditWindow window, ThroughputPolicy policy, Owner owner) {
    this.client = client;
    this.context = context;
    this.location = location;
    this.owner = owner;
    this.window = window;
    this.policy = policy;
    member = context.options.sharesReads() && !isLoopback(source.host())
        ? context.sharedBlocks.join(
            new SharedBlocks.LogKey(context.identifyClusterCopy(), context.usesTls, location.logId()),
            () -> context.loop.execute(this::continueReading))
        : null;
    reviewTimer = new Timer(context.loop, this::reviewProgress);
    reviewTimer.scheduleIfIdle(IDLE_TIMEOUT_NANOS);
    startFetcher();
  }

  /** Fills what is free of the window, by this reader's fetcher or from another's. */
  void continueReading() {
    while (!closed && position != FetchBlocks.AT_OFFSET) {
      long freeBytes = window.computeFreeBytes(WINDOW_COUNT);
      if (member != null) {
        member.setBlocked(freeBytes == 0);
      }
      if (fetcher == null && (freeBytes == 0 || !isPermitted)) {
        return;
      }
      SharedBlocks.Step step = member == null ? null : member.chooseStep(owner.getNextOffset(), position);
      if (step == null || step.supplierPosition() == SharedBlocks.Step.FETCH) {
        (fetcher == null ? startFetcher() : fetcher).setLimitPosition(position + freeBytes);
        return;
      }
      hasAdvanced |= step.supplierPosition() != supplierPosition;
      supplierPosition = step.supplierPosition();
      if (fetcher != null) {
        closeSource();
        context.connections.closeAbandonedConnections();
        requestPermit();
      }
      SharedBlocks.CachedPart next = step.next();
      if (next == null) {
        return;
      }
      try {
        if (isPermitted) {
          deliverSharedPart(next.part(), next.batches());
        }
      } finally {
        next.batches().release();
      }
    }
  }

  void close() {
    closed = true;
    reviewTimer.cancel();
    closeSource();
    if (member != null) {
      member.leave();
    }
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
    if (member != null) {
      member.addPart(part, batches);
    }
    deliverPart(part, batches, fetcher != null && fetcher.getLagBytes() > MIN_CONGESTED_LAG_BYTES);
    continueReading();
  }

  @Override
  public void onFailure(Failure failure) {
    owner.stopBlocks(failure.message());
  }

  private BlockFetcher startFetcher() {
    closeSource();
    LogRequest.Subscribe request = owner.createRequest();
    var started = new BlockFetcher(client, location, request.fromOffset(), request.leaderEpochId(), QUEUE_NANOS, this);
    started.setConsumerName(request.consumerName());
    started.start(position);
    fetcher = started;
    return started;
  }

  /** The request uses the connection without records, so that its answer and its pings wait behind none. */
  private void requestPermit() {
    if (permit != null) {
      permit.cancel();
    }
    List<Address> replicas = client.rankReplicas(location, false);
    permit = context.connections.sendWithoutCredit(replicas.get(0), owner.createRequest(), (response, unused) -> {
      if (response instanceof ReadResponse.Subscribed subscribed) {
        isPermitted = true;
        onEndOffset(subscribed.endOffset());
        continueReading();
      } else {
        onFailure(Failures.toFailure(response));
      }
    }).setTimeout(PERMIT_TIMEOUT_NANOS);
  }

  private void closeSource() {
    if (fetcher != null) {
      fetcher.close();
      fetcher = null;
    }
    if (permit != null) {
      permit.cancel();
      permit = null;
    }
    isPermitted = false;
  }

  /** This reader's own source may have divided the log differently, so the part may begin earlier. */
  private void deliverSharedPart(BlockPart part, ByteBuf batches) {
    LogRequest.Subscribe request = owner.createRequest();
    while (RecordBatches.getEndOffset(batches, batches.readerIndex()) <= request.fromOffset()) {
      batches.skipBytes(RecordBatches.getSize(batches, batches.readerIndex()));
    }
    long previousEpochId =
        part.firstOffset() == request.fromOffset() ? part.previousLeaderEpochId() : part.leaderEpochId();
    if (previousEpochId != request.leaderEpochId()
        || RecordBatches.getBaseOffset(batches, batches.readerIndex()) != request.fromOffset()) {
      owner.stopBlocks(part + " of another reader does not continue offset " + request.fromOffset());
    } else {
      onEndOffset(part.endOffset());
      deliverPart(part, batches, false);
    }
  }

  private void deliverPart(BlockPart part, ByteBuf batches, boolean isCongested) {
    position = part.endPosition();
    if (batches.isReadable()) {
      hasAdvanced = true;
      policy.recordMessage(batches.readableBytes(), isCongested && window.isListenerCurrent(),
          context.loop.getNanoTime());
      owner.deliverRecords(batches, part.endOffset(),
          new ReadResponse.Records(visibleOffset, false, part.leaderEpochId()));
    }
  }

  private void reviewProgress() {
    if (!hasAdvanced) {
      // A proxy's reader cannot tell beforehand whether the replicas serve blocks.
      if (position == FetchBlocks.AT_OFFSET) {
        policy.delayRetry(context.loop.getNanoTime());
      }
      owner.stopBlocks("no record has arrived");
    } else if (policy.shouldStopBlocks(context.loop.getNanoTime())) {
      owner.stopBlocks("one connection is as fast");
    } else {
      hasAdvanced = false;
      // The floor and the evictions are checked only when a subscription opens or reads.
      if (isPermitted) {
        requestPermit();
      }
      reviewTimer.scheduleIfIdle(IDLE_TIMEOUT_NANOS);
    }
  }

  private static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }
}
