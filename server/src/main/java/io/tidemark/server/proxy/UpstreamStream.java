package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.protocol.stripe.ForwardingPlan;
import io.tidemark.server.read.FanOut;
import io.tidemark.server.read.RecordChunk;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The one subscription by which a proxy receives the new records of a log. It takes most stripes from the other proxies
 * that follow the log, and forwards each on arrival.
 */
final class UpstreamStream implements SubscriptionListener {
  private record EarlyStripe(long endOffset, int sizeBytes) {}

  private final ProxyContext context;
  private final long logId;
  private final FanOut fanOut;
  private final LagMonitor lagMonitor;
  private final PeerLags peerLags;
  private final Consumer<RecordChunk> onChunk;
  private final Consumer<Failure> onEnded;
  private final AsyncSubscription subscription;
  private final UpstreamPacer pacer;
  /** The forwarded stripes that the subscription still buffers. They must not displace those that late peers need. */
  private final Queue<EarlyStripe> earlyStripes = new PriorityQueue<>(Comparator.comparingLong(EarlyStripe::endOffset));
  private Set<Address> peers = Set.of();
  private long forwardedSlotMask;
  private long leaderEpochId;

  /**
   * Subscribes at the end of the log in {@code start}.
   *
   * @param onChunk takes over one reference to each chunk; they are consecutive and of one history
   * @param onEnded called if the stream cannot continue on any source
   */
  UpstreamStream(ProxyContext context, Response.LogLocation location, ReadResponse.ReadState start, FanOut fanOut,
      LagMonitor lagMonitor, LongSupplier getMinCachedOffset,
      Consumer<RecordChunk> onChunk, Consumer<Failure> onEnded) {
    this.context = context;
    this.fanOut = fanOut;
    this.lagMonitor = lagMonitor;
    peerLags = new PeerLags(context.stripeBudget().getCapacityBytes());
    logId = location.logId();
    this.onChunk = onChunk;
    this.onEnded = onEnded;
    subscription = context.streamClient().subscribe(location,
        SubscriptionSpec.followFrom(start.endOffset()).withLeaderEpochId(start.version().endLeaderEpochId()), this);
    // The window and its largest message arrive without further credit.
    long maxUnreadBytes =
        Math.max(1, context.cacheBudget().getCapacityBytes() - ReadProxy.UPSTREAM_WINDOW_BYTES * 3 / 2);
    pacer = new UpstreamPacer(
        context.getEventLoop(), maxUnreadBytes, minOffset -> fanOut.getReaderPositions()
            .summarize(Math.min(minOffset, getMinCachedOffset.getAsLong()), context.getEventLoop().getNanoTime()),
        subscription::returnCredit);
  }

  /** Recomputes the sources of the stripes if other proxies follow the log than before, or are out of reach. */
  void updatePeers() {
    Map<Address, Long> lagsByPeer = new HashMap<>();
    for (ProxyInfo peer : context.getPeers().get()) {
      peer.logs().stream().filter(log -> log.logId() == logId)
          .forEach(log -> lagsByPeer.put(peer.address(), log.lagRecords()));
    }
    peerLags.addSample(context.getEventLoop().getNanoTime(), lagMonitor.getEndOffset(), lagMonitor.getLagRecords(),
        List.copyOf(lagsByPeer.values()));
    pacer.setGroupState(peerLags.isAheadOfGroup(), peerLags.getGroupLagNanos());
    Set<Address> announced = peerLags.isIsolated() ? Set.of() : lagsByPeer.keySet();
    if (!announced.equals(peers)) {
      peers = announced;
      ForwardingPlan.Role<Address> role = ForwardingPlan.computeRole(context.config().address(), peers);
      forwardedSlotMask = role.forwardedSlotMask();
      subscription.setPeerShares(role.sharesByParent());
    }
  }

  void close() {
    subscription.close();
    context.stripeBudget().removeEntries(this);
  }

  @Override
  public void onHistory(long id) {
    leaderEpochId = id;
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    int sizeBytes = batches.readableBytes();
    lagMonitor.recordEndOffset(visibleOffset);
    peerLags.recordChunk(sizeBytes, toOffset - fromOffset);
    onChunk.accept(new RecordChunk(fromOffset, toOffset, leaderEpochId, OwnedBuffers.retainOrCopy(batches)));
    while (!earlyStripes.isEmpty() && earlyStripes.element().endOffset() <= toOffset) {
      EarlyStripe stripe = earlyStripes.remove();
      context.stripeBudget().addEntry(this, stripe.sizeBytes(), () -> fanOut.expireStripes(stripe.endOffset()));
    }
    pacer.addChunk(toOffset, sizeBytes, visibleOffset);
  }

  @Override
  public void onStripe(ByteBuf batches, long slotMask, long fromOffset, long scannedOffset, long stripeEpochId,
      boolean isFromReplica) {
    // A backup forwards what it takes from a replica in place of its parent.
    if ((slotMask & forwardedSlotMask) != 0 || isFromReplica && !peers.isEmpty()) {
      fanOut.forwardStripe(new RecordChunk(fromOffset, scannedOffset, stripeEpochId, batches.retain(), slotMask));
      earlyStripes.add(new EarlyStripe(scannedOffset, batches.readableBytes()));
    }
  }

  @Override
  public void onStripesDiscarded() {
    fanOut.discardStripes();
  }

  @Override
  public void onFailure(TidemarkException exception) {
    onEnded.accept(exception.getFailure());
  }
}
