package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.BlockRange;
import io.tidemark.protocol.block.BlockScheduler;
import io.tidemark.protocol.block.PeerRanking;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a log from one offset on, from several replicas and peers as a {@link BlockScheduler} decides, and delivers
 * the parts of one history in order. Used on the client's event loop.
 */
public final class BlockFetcher {
  /** Bounds the memory of the parts that wait for an earlier one. It covers a request's timeout at 150 MB/s. */
  private static final long MAX_EARLY_BYTES = 64 << 20;
  /** Below this rate and this backlog, one replica is enough. */
  private static final long MIN_BUSY_BYTES = 1 << 20;
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RANKING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long AT_OFFSET_FETCH_ID = 0;
  private static final long UNKNOWN_EPOCH_ID = 0;

  /** Receives the results. Each {@code batches} is valid only during the call, unless the listener retains it. */
  public interface Listener {
    /** Delivers the part that follows the previous one. The first may begin before the start offset. */
    void onPart(BlockPart part, ByteBuf batches);

    /** Called last, if no replica can supply the next part. */
    void onFailure(Failure failure);

    /** Reports a part that must wait for an earlier one, so that its history is not checked yet. */
    default void onEarlyPart(BlockPart part, ByteBuf batches) {}

    /** Reports how far the log reaches at a source. */
    default void onEndOffset(long endOffset) {}

    /** Returns whether more urgent traffic needs the host's link. */
    default boolean shouldYield() {
      return false;
    }

    /** Returns whether a replica has said that the leadership of a peer's {@code part} wrote its last offset. */
    default boolean isConfirmed(BlockPart part) {
      return false;
    }
  }

  /** A verified part with its batches. */
  public record ReceivedPart(BlockPart part, ByteBuf batches, boolean isFromReplica) {}

  private final AsyncClient client;
  private final EventLoop loop;
  private final Response.LogLocation location;
  private final long queueNanos;
  private final Listener listener;
  private final Map<Address, Source> sources = new LinkedHashMap<>();
  /** When each source that has failed may be tried again. */
  private final Map<Address, Long> retryNanos = new HashMap<>();
  /** The replicas that have said since the last part that they cannot supply the next. */
  private final Map<Address, Failure> refusals = new HashMap<>();
  /** By first position. */
  private final NavigableMap<Long, ReceivedPart> earlyParts = new TreeMap<>();
  private final Timer tickTimer;
  /** Absent until the position of the start offset is known. */
  private @Nullable BlockScheduler scheduler;
  private @Nullable PeerRanking ranking;
  private List<Address> rankedReplicas = List.of();
  private String consumerName = "";
  private long nextRankingNanos;
  private long nextReviewNanos;
  private long position = FetchBlocks.AT_OFFSET;
  private long limitPosition = Long.MAX_VALUE;
  private long offset;
  private long leaderEpochId;
  /** Whether {@link #leaderEpochId} came with the latest part, and the streams may have opened before that. */
  private boolean checksLeaderEpoch;
  /** The leadership of the latest records from a replica. */
  private long replicaLeaderEpochId;
  private boolean updateQueued;
  private boolean closed;

  /**
   * Creates a fetcher that sends nothing before {@link #start}.
   *
   * @param leaderEpochId as in {@link LogRequest.Subscribe}
   * @param queueNanos as in {@link BlockScheduler}
   */
  public BlockFetcher(AsyncClient client, Response.LogLocation location, long offset, long leaderEpochId,
      long queueNanos, Listener listener) {
    this.client = client;
    this.location = location;
    this.offset = offset;
    this.leaderEpochId = leaderEpochId;
    this.queueNanos = queueNanos;
    this.listener = listener;
    loop = client.getEventLoop();
    tickTimer = new Timer(loop, this::update);
    nextRankingNanos = loop.getNanoTime();
  }

  /** Makes the replicas refuse blocks once that consumer is evicted. Call it before {@link #start}. */
  void setConsumerName(String name) {
    consumerName = name;
  }

  /** {@code startPosition} is that of the start offset, or {@link FetchBlocks#AT_OFFSET} if a record follows that. */
  public void start(long startPosition) {
    if (startPosition != FetchBlocks.AT_OFFSET) {
      startScheduler(startPosition);
    }
    queueReview();
  }

  /** Returns the end of the delivered parts, or {@link FetchBlocks#AT_OFFSET} before it is known. */
  public long getPosition() {
    return position;
  }

  /** Returns the offset that follows the delivered parts. */
  public long getOffset() {
    return offset;
  }

  /** Returns how far the delivered parts are behind the end of the log, as far as the sources have shown it. */
  public long getLagBytes() {
    return scheduler == null ? 0 : Math.max(0, scheduler.getEndPosition() - position);
  }

  public long getLogBytesPerSecond() {
    return scheduler == null ? 0 : scheduler.getLogBytesPerSecond();
  }

  public long getLimitPosition() {
    return limitPosition;
  }

  /** Asks for no unit that begins at or after {@code newLimitPosition}. */
  public void setLimitPosition(long newLimitPosition) {
    if (newLimitPosition != limitPosition) {
      limitPosition = newLimitPosition;
      queueUpdate();
    }
  }

  /** Sets the peers, or with null leaves them. */
  public void setRanking(@Nullable PeerRanking newRanking) {
    if (!Objects.equals(ranking, newRanking)) {
      ranking = newRanking;
      queueReview();
    } else if (getLogBytesPerSecond() > 0) {
      // The rate of a log that has become idle decays only in updates.
      queueUpdate();
    }
  }

  /** Returns the part that covers {@code partPosition} and waits for an earlier one, or null. */
  public @Nullable ReceivedPart findEarlyPart(long partPosition) {
    Map.Entry<Long, ReceivedPart> entry = earlyParts.floorEntry(partPosition);
    return entry != null && partPosition < entry.getValue().part().endPosition() ? entry.getValue() : null;
  }

  /** Ends all streams without calling the listener. */
  public void close() {
    closed = true;
    tickTimer.cancel();
    closeSources();
  }

  private void startScheduler(long startPosition) {
    position = startPosition;
    scheduler = new BlockScheduler(startPosition, queueNanos, new BlockScheduler.Effects() {
      @Override
      public void sendFetch(Address source, long fetchId, long fromPosition, long endPosition) {
        getStream(source).fetchBlocks(new FetchBlocks(fetchId, fromPosition, endPosition, offset));
      }

      @Override
      public void cancelFetch(Address source, long fetchId) {
        getStream(source).cancelFetch(fetchId);
      }
    }, loop.getNanoTime());
  }

  private BlockStream getStream(Address address) {
    return Objects.requireNonNull(sources.get(address)).stream;
  }

  private void queueReview() {
    nextReviewNanos = loop.getNanoTime();
    queueUpdate();
  }

  /** All events of one iteration of the loop share an update. */
  private void queueUpdate() {
    if (!updateQueued) {
      updateQueued = true;
      loop.execute(() -> {
        updateQueued = false;
        update();
      });
    }
  }

  private void update() {
    if (closed) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    if (nowNanos - nextReviewNanos >= 0) {
      nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
      retryNanos.values().removeIf(dueNanos -> nowNanos - dueNanos >= 0);
      reviewReplicas(nowNanos);
      reviewPeers();
    }
    boolean hasDueUnits = false;
    if (scheduler != null) {
      long fetchLimitPosition = Math.min(limitPosition, position + MAX_EARLY_BYTES);
      scheduler.setRanking(ranking);
      scheduler.setYielding(listener.shouldYield());
      scheduler.scheduleFetches(fetchLimitPosition, nowNanos);
      hasDueUnits = scheduler.hasDueUnits(fetchLimitPosition);
    }
    if (hasDueUnits || !retryNanos.isEmpty()) {
      tickTimer.scheduleIfIdle(BlockScheduler.TICK_INTERVAL_NANOS);
    }
  }

  /** A busy log uses all replicas but the last, which is the leader unless another has failed. */
  private void reviewReplicas(long nowNanos) {
    if (nowNanos - nextRankingNanos >= 0) {
      nextRankingNanos = nowNanos + RANKING_INTERVAL_NANOS;
      rankedReplicas = client.rankReplicas(location, getLogBytesPerSecond() > MIN_BUSY_BYTES);
      sources.values().stream().filter(source -> source.isReplica && !rankedReplicas.contains(source.address)).toList()
          .forEach(this::removeSource);
    }
    boolean isBusy =
        Math.max(getLogBytesPerSecond(), Math.min(getLagBytes(), limitPosition - position)) > MIN_BUSY_BYTES;
    long usableCount = sources.values().stream().filter(source -> source.isReplica && !isStalled(source)).count();
    for (int index = 0; index < rankedReplicas.size(); index++) {
      Address address = rankedReplicas.get(index);
      Source source = sources.get(address);
      boolean isLast = index == rankedReplicas.size() - 1;
      if (source == null && !retryNanos.containsKey(address)
          && (usableCount == 0 || isBusy && (!isLast || usableCount < 2))) {
        sources.put(address, new Source(address, true));
        usableCount++;
      } else if (source != null && isLast && usableCount > 2) {
        removeSource(source);
      }
    }
  }

  private boolean isStalled(Source source) {
    return scheduler != null && scheduler.isStalled(source.address);
  }

  private void reviewPeers() {
    Set<Address> peers = ranking == null || scheduler == null ? Set.of() : ranking.getPeers();
    sources.values().stream().filter(source -> !source.isReplica && !peers.contains(source.address)).toList()
        .forEach(this::removeSource);
    for (Address peer : peers) {
      if (!sources.containsKey(peer) && !retryNanos.containsKey(peer)) {
        sources.put(peer, new Source(peer, false));
      }
    }
  }

  private void removeSource(Source source) {
    source.stream.close();
    sources.remove(source.address);
    if (scheduler != null) {
      scheduler.removeSource(source.address);
    }
  }

  private void closeSources() {
    List.copyOf(sources.values()).forEach(this::removeSource);
    earlyParts.values().forEach(early -> early.batches().release());
    earlyParts.clear();
  }

  private void handleFailure(Source source, Failure failure) {
    removeSource(source);
    retryNanos.put(source.address, loop.getNanoTime() + RETRY_DELAY_NANOS);
    queueReview();
    if (!source.isReplica) {
      return;
    }
    rankedReplicas = client.rankReplicas(location, true);
    if (!Failures.isTransient(failure) || failure.waitsForArchive()) {
      refusals.put(source.address, failure);
      // One replica may have damaged records, or outdated rights.
      boolean isFaultOfReplica = failure.code() == ErrorCode.CORRUPT_DATA && !failure.conclusive()
          || failure.waitsForArchive() || Failures.isDenial(failure);
      if (!isFaultOfReplica || refusals.keySet().containsAll(rankedReplicas)) {
        fail(failure);
      }
    }
  }

  private void fail(Failure failure) {
    close();
    listener.onFailure(failure);
  }

  private void handlePart(Source source, ReadResponse.BlockData data, ByteBuf batches) {
    BlockPart part = data.part();
    if (source.isReplica && batches.isReadable()) {
      replicaLeaderEpochId = part.leaderEpochId();
    }
    listener.onEndOffset(data.visibleOffset());
    if (scheduler == null) {
      startScheduler(part.endPosition());
      sources.values().stream().filter(other -> other.isOpen).forEach(other -> {
        other.stream.cancelFetch(AT_OFFSET_FETCH_ID);
        other.addToScheduler();
      });
      queueReview();
      deliverPart(part, batches);
      return;
    }
    queueUpdate();
    boolean isRequested = scheduler.recordPart(source.address, data.fetchId(), part.endPosition(),
        batches.readableBytes(), loop.getNanoTime());
    scheduler.recordEnd(source.address, data.visiblePosition());
    if (!isRequested || part.endPosition() <= position) {
      return;
    }
    var received = new ReceivedPart(part, batches, source.isReplica);
    if (part.fromPosition() > position) {
      addEarlyPart(received);
      return;
    }
    boolean isAccepted = acceptPart(received);
    while (isAccepted && !earlyParts.isEmpty() && earlyParts.firstKey() <= position) {
      ReceivedPart next = earlyParts.pollFirstEntry().getValue();
      try {
        isAccepted = next.part().endPosition() <= position || acceptPart(next);
      } finally {
        next.batches().release();
      }
    }
  }

  private void addEarlyPart(ReceivedPart received) {
    BlockPart part = received.part();
    ReceivedPart previous = earlyParts.get(part.fromPosition());
    if (previous == null || previous.part().endPosition() < part.endPosition()) {
      earlyParts.put(part.fromPosition(),
          new ReceivedPart(part, received.batches().retain(), received.isFromReplica()));
      if (previous != null) {
        previous.batches().release();
      }
      listener.onEarlyPart(part, received.batches());
    }
  }

  /** Delivers a part that covers {@link #position} if it continues the history, and returns whether it does. */
  private boolean acceptPart(ReceivedPart received) {
    ReceivedPart trimmed = trimPart(received);
    BlockPart part = trimmed.part();
    boolean isAccepted = received.isFromReplica()
        ? part.follows(offset, checksLeaderEpoch ? leaderEpochId : part.previousLeaderEpochId())
        // A peer that has missed a restore has records that continue the common prefix.
        : part.follows(offset, leaderEpochId) && (!trimmed.batches().isReadable() || listener.isConfirmed(part)
            || part.leaderEpochId() == replicaLeaderEpochId && replicaLeaderEpochId != UNKNOWN_EPOCH_ID);
    if (isAccepted) {
      position = part.endPosition();
      deliverPart(part, trimmed.batches());
    } else if (!received.isFromReplica()) {
      Objects.requireNonNull(scheduler).refetchUnit(position);
    } else if (checksLeaderEpoch) {
      // Replicas forget old leaderships at different times, so new subscriptions decide whether the history differs.
      closeSources();
      checksLeaderEpoch = false;
      replicaLeaderEpochId = UNKNOWN_EPOCH_ID;
      startScheduler(position);
      queueReview();
    } else {
      fail(Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "a replica of log " + location.name() + " has offset "
          + part.firstOffset() + " at position " + position + ", expected " + offset));
    }
    return isAccepted && !closed;
  }

  /** Removes what was delivered already, since two sources divide a unit differently. */
  private ReceivedPart trimPart(ReceivedPart received) {
    BlockPart part = received.part();
    if (part.fromPosition() == position) {
      return received;
    }
    ByteBuf batches = received.batches();
    int index = batches.readerIndex();
    long firstOffset = part.firstOffset();
    while (firstOffset < offset && index < batches.writerIndex()) {
      firstOffset = RecordBatches.getEndOffset(batches, index);
      index += RecordBatches.getSize(batches, index);
    }
    ByteBuf rest = batches.slice(index, batches.writerIndex() - index);
    var restPart = new BlockPart(position, part.endPosition(), firstOffset, part.endOffset(),
        firstOffset == part.firstOffset() ? part.previousLeaderEpochId() : part.leaderEpochId(), part.leaderEpochId(),
        false, 0);
    return new ReceivedPart(restPart.withChecksum(List.of(rest)), rest, received.isFromReplica());
  }

  private void deliverPart(BlockPart part, ByteBuf batches) {
    offset = Math.max(offset, part.endOffset());
    leaderEpochId = part.leaderEpochId();
    checksLeaderEpoch = true;
    refusals.clear();
    listener.onPart(part, batches);
  }

  private final class Source implements BlockStream.Listener {
    private final Address address;
    private final boolean isReplica;
    private final BlockStream stream;
    private long initialEndPosition;
    private boolean isOpen;

    Source(Address address, boolean isReplica) {
      this.address = address;
      this.isReplica = isReplica;
      stream = client.openBlockStream(address, isReplica
          ? new LogRequest.Subscribe(location.logId(), offset, false, consumerName, 0, leaderEpochId)
          : new ProxyRequest.SubscribePeer(location.logId()), this);
    }

    @Override
    public void onOpened(ReadResponse.Subscribed subscribed) {
      if (subscribed.endPosition().isEmpty()) {
        onFailure(Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "the node at " + address + " serves no blocks"));
        return;
      }
      isOpen = true;
      initialEndPosition = subscribed.endPosition().get();
      if (scheduler == null) {
        stream.fetchBlocks(new FetchBlocks(AT_OFFSET_FETCH_ID, FetchBlocks.AT_OFFSET, 0, offset));
      } else {
        addToScheduler();
      }
    }

    @Override
    public void onRanges(List<BlockRange> ranges) {
      Objects.requireNonNull(scheduler).recordRanges(address, ranges);
      // Otherwise the next part or tick causes the update.
      if (!tickTimer.isScheduled()) {
        queueUpdate();
      }
    }

    @Override
    public void onPart(ReadResponse.BlockData data, ByteBuf batches) {
      handlePart(this, data, batches);
    }

    @Override
    public void onRefused(ReadResponse.FetchRefused refusal) {
      if (isReplica) {
        onFailure(refusal.failure());
      } else {
        Objects.requireNonNull(scheduler).recordRefusal(address, refusal.fetchId());
        queueUpdate();
      }
    }

    @Override
    public void onFailure(Failure failure) {
      handleFailure(this, failure);
    }

    private void addToScheduler() {
      Objects.requireNonNull(scheduler).addSource(address, isReplica);
      scheduler.recordEnd(address, initialEndPosition);
      queueUpdate();
    }
  }
}
