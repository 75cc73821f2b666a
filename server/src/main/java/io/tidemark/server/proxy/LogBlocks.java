package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.BlockFetcher;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.BlockRange;
import io.tidemark.protocol.block.PeerRanking;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.proxy.Segment.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parts that a proxy has of one history of a log, with the upstreams that add to them and the peers that ask. */
final class LogBlocks implements PeerStreams.Parts {
  private final BlockCache cache;
  private final Response.LogLocation location;
  private final ReadStateTracker tracker;
  private final LagMonitor lagMonitor;
  private final CachedLog index = new CachedLog(this::recordEviction);
  private final PeerStreams peers;
  private final List<Upstream> upstreams = new ArrayList<>();
  private @Nullable PeerRanking ranking;

  LogBlocks(ProxyContext context, Response.LogLocation location, ReadStateTracker tracker, LagMonitor lagMonitor) {
    cache = context.cache();
    this.location = location;
    this.tracker = tracker;
    this.lagMonitor = lagMonitor;
    peers = new PeerStreams(this, context.getEventLoop());
  }

  Response.LogLocation getLocation() {
    return location;
  }

  CachedLog getIndex() {
    return index;
  }

  PeerStreams getPeers() {
    return peers;
  }

  /** Returns whether the cache has the record at {@code offset}. */
  boolean containsOffset(long offset) {
    return index.findByOffset(offset) != null;
  }

  /** Returns how far the upstreams for old records are behind the newest. */
  long sumBacklogBytes() {
    return upstreams.stream().skip(1).mapToLong(upstream -> upstream.getFetcher().getLagBytes()).sum();
  }

  /** Sets the peers of all upstreams, or with null makes them use only the replicas. */
  void setRanking(@Nullable PeerRanking newRanking) {
    ranking = newRanking;
    upstreams.forEach(upstream -> upstream.getFetcher().setRanking(newRanking));
  }

  /** Starts to fetch at {@code offset}. The other parameters are those of {@link BlockFetcher}. */
  Upstream openUpstream(AsyncClient client, long offset, long position, long queueNanos, Consumer<Entry> onCached,
      Consumer<Failure> onFailure) {
    var upstream =
        new Upstream(this, client, offset, tracker.getReceivedLeaderEpochId(), queueNanos, onCached, onFailure);
    upstreams.add(upstream);
    upstream.getFetcher().setRanking(ranking);
    upstream.getFetcher().start(position);
    return upstream;
  }

  void closeUpstream(Upstream upstream) {
    upstreams.remove(upstream);
    upstream.getFetcher().close();
    peers.refuseUnreachableFetches();
  }

  /** Ends the peers' streams, and forgets the parts. The owners of the upstreams close those. */
  void close(Failure reason) {
    peers.close(reason);
    index.clear();
  }

  Entry addPart(BlockPart part, ByteBuf batches) {
    Entry entry = cache.addPart(index, part, batches);
    peers.offerPart(part);
    return entry;
  }

  void recordEndOffset(long endOffset) {
    lagMonitor.recordEndOffset(endOffset);
  }

  boolean isConfirmed(BlockPart part) {
    return tracker.getHistory().findLeaderEpochId(part.endOffset()) == part.leaderEpochId();
  }

  @Override
  public long getEndOffset() {
    return tracker.getReceivedOffset();
  }

  @Override
  public long getEndPosition() {
    return upstreams.isEmpty() ? 0 : upstreams.getFirst().getFetcher().getPosition();
  }

  @Override
  public List<BlockRange> listRanges() {
    List<BlockRange> ranges = new ArrayList<>(upstreams.size());
    upstreams.forEach(upstream -> upstream.findRange().ifPresent(ranges::add));
    return ranges;
  }

  @Override
  public PeerStreams.@Nullable RetainedPart retainPart(long position) {
    Entry entry = index.findByPosition(position);
    if (entry != null) {
      return new PeerStreams.RetainedPart(entry.part(), cache.retainBatches(entry));
    }
    for (Upstream upstream : upstreams) {
      BlockFetcher.ReceivedPart early = upstream.getFetcher().findEarlyPart(position);
      if (early != null && !early.part().isTrimmed()) {
        return new PeerStreams.RetainedPart(early.part(), early.batches().retain());
      }
    }
    return null;
  }

  private void recordEviction(BlockPart part) {
    upstreams.forEach(upstream -> upstream.recordEviction(part));
  }
}
