package io.tidemark.server.proxy;

import io.tidemark.client.internal.BlockFetcher;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.PeerRanking;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.server.read.FanOut;
import io.tidemark.server.read.ReadContext;
import io.tidemark.server.read.RecordChunk;
import io.tidemark.server.read.RecordSource;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One history of a log that a proxy follows, as the source of its readers. The proxy receives the new records whatever
 * its readers do, and each reader takes them from the cache at its own pace.
 */
final class FollowedLog implements RecordSource {
  /** How long readers wait for replicas that answer but send no records. Readers that leave add to their load. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  static final long READ_TIMEOUT_TICK_COUNT = ReadProxy.countTicks(READ_TIMEOUT.toSeconds());

  private static final Logger LOGGER = LoggerFactory.getLogger(FollowedLog.class);
  /** How long a log is followed without readers, for those that poll. */
  private static final long LINGER_TICK_COUNT = ReadProxy.countTicks(10);
  /** A proxy that is behind fills its link, and only its own traffic waits for that. */
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  /** Four times a node's, since the wakeups of the readers take the processors of the same host. */
  private static final long PUSH_INTERVAL_NANOS_PER_READER = TimeUnit.MILLISECONDS.toNanos(1);
  /** Older records may be below the floor, of which peers know nothing, so each read of them is checked. */
  private static final long MAX_PUSHED_LAG_BYTES = 16 << 20;

  /** A read of a record that the proxy has yet to receive. */
  private record PendingRead(long offset, Runnable onReceived) {}

  private final ProxyContext context;
  private final Response.LogLocation location;
  private final Runnable onClosed;
  private final ReadStateTracker tracker;
  private final LagMonitor lagMonitor;
  private final LogBlocks blocks;
  private final FanOut fanOut;
  private final Queue<PendingRead> pendingReads = new PriorityQueue<>(Comparator.comparingLong(PendingRead::offset));
  /** By offset, why no replica supplies a record. Each is kept for a tick, for the readers that waited for it. */
  private final Map<Long, Failure> readFailures = new HashMap<>();
  private Set<Long> expiringFailureOffsets = Set.of();
  private @Nullable Upstream upstream;
  private Set<PeerRanking.Member> rankedPeers = Set.of();
  private @Nullable PeerRanking ranking;
  private @Nullable Failure closeReason;
  private long unusedTickCount;
  /** The end of the log while the callback of {@link #addReadBarrier} runs, and otherwise 0. */
  private long barrierEndOffset;

  FollowedLog(ProxyContext context, Response.LogLocation location, Runnable onClosed) {
    this.context = context;
    this.location = location;
    this.onClosed = onClosed;
    EventLoop loop = context.getEventLoop();
    tracker = new ReadStateTracker(context.client(), location, this::openUpstream, this::close);
    lagMonitor = new LagMonitor(context.client(), location, tracker::getReceivedOffset);
    blocks = new LogBlocks(context, location, tracker, lagMonitor);
    Executor guardedExecutor = task -> loop.execute(() -> {
      if (closeReason == null) {
        task.run();
      }
    });
    fanOut = new FanOut(this, new ReadContext(context.getServerName(), location.name(), loop, guardedExecutor,
        new CatchUpBudget(0, loop.getNanoTime()), READ_TIMEOUT, READ_TIMEOUT), PUSH_INTERVAL_NANOS_PER_READER);
  }

  static Failure createTimeoutFailure() {
    return Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "no source has sent the records in time");
  }

  Response.LogLocation getLocation() {
    return location;
  }

  LagMonitor getLagMonitor() {
    return lagMonitor;
  }

  List<FanOut.ReaderPosition> listReaders() {
    return fanOut.listReaders();
  }

  /** Returns the bytes that the proxy must fetch in the next second to be current. */
  long estimateLoadBytes() {
    return upstream == null ? 0 : upstream.getFetcher().getLogBytesPerSecond() + upstream.getFetcher().getLagBytes()
        + blocks.sumBacklogBytes();
  }

  boolean usesPeers() {
    return ranking != null;
  }

  /** Shares the log with {@code peers}, which may be none. */
  void setPeers(Set<PeerRanking.Member> peers) {
    if (!peers.equals(rankedPeers)) {
      rankedPeers = peers;
      ranking = peers.isEmpty() ? null
          : new PeerRanking(location.logId(),
              new PeerRanking.Member(context.config().address(), context.config().rack()),
              peers);
    }
    blocks.setRanking(ranking);
  }

  /** Returns the streams of the peers, once the proxy receives the log. */
  Optional<PeerStreams> findPeerStreams() {
    return upstream == null ? Optional.empty() : Optional.of(blocks.getPeers());
  }

  void openSubscription(Subscription subscription, boolean isLocal) {
    if (isLocal) {
      // Only a barrier updates the floor and the history here, so a local reader needs one too.
      addBarrier(Long.MAX_VALUE, passed -> {
        if (passed) {
          fanOut.openSubscription(subscription);
        } else {
          subscription.fail(createUnavailableFailure());
        }
      });
    } else {
      fanOut.openSubscription(subscription);
    }
  }

  /** Runs the timeouts. A stale log is closed, so that its next reader starts at the end of the log. */
  void onTick() {
    unusedTickCount = fanOut.hasSubscriptions() ? 0 : unusedTickCount + 1;
    lagMonitor.onTick();
    if (unusedTickCount > LINGER_TICK_COUNT || lagMonitor.isPartitioned()
        || lagMonitor.getStaleTickCount() > READ_TIMEOUT_TICK_COUNT) {
      close(createUnavailableFailure());
      return;
    }
    blocks.getIndex().setMinReaderOffset(
        listReaders().stream().mapToLong(FanOut.ReaderPosition::nextOffset).min().orElse(Long.MAX_VALUE));
    readFailures.keySet().removeAll(expiringFailureOffsets);
    expiringFailureOffsets = Set.copyOf(readFailures.keySet());
    tracker.checkBarriers();
  }

  void close(Failure reason) {
    if (closeReason != null) {
      return;
    }
    if (fanOut.hasSubscriptions()) {
      LOGGER.warn("ending {} subscriptions to log {}: {}", fanOut.getSubscriptionCount(), location.name(),
          reason.message());
    }
    closeReason = reason;
    onClosed.run();
    blocks.close(createUnavailableFailure());
    context.backlogFetches().closeFetches(blocks);
    if (upstream != null) {
      blocks.closeUpstream(upstream);
    }
    tracker.close();
    fanOut.close();
  }

  @Override
  public Floor getFloor() {
    return new Floor(tracker.getState().floorOffset());
  }

  @Override
  public long getVisibleOffset() {
    return Math.max(tracker.getReceivedOffset(), barrierEndOffset);
  }

  /** Returns the number of committed records at or above {@code offset}, as far as the proxy knows of them. */
  long countRecordsFrom(long offset) {
    return tracker.getState().version().lostRanges().countRecords(offset, Math.max(offset, lagMonitor.getEndOffset()));
  }

  @Override
  public LogVersion getVersion() {
    return tracker.getState().version().withEndLeaderEpochId(findLeaderEpochId(getVisibleOffset()));
  }

  @Override
  public boolean isLeader() {
    return false;
  }

  @Override
  public boolean canServeReads() {
    return tracker.isConsistent();
  }

  /** Waits for no record: refused readers would take the bandwidth that the proxy needs to catch up. */
  @Override
  public void addReadBarrier(Consumer<Boolean> onDone) {
    addBarrier(0, passed -> {
      barrierEndOffset = passed ? tracker.getState().endOffset() : 0;
      try {
        onDone.accept(passed);
      } finally {
        barrierEndOffset = 0;
      }
    });
  }

  private void addBarrier(long maxEndOffset, Consumer<Boolean> onDone) {
    tracker.addBarrier(maxEndOffset, passed -> {
      // Refused readers must not keep a stream alive that is too far behind to serve them.
      if (passed) {
        unusedTickCount = 0;
      }
      onDone.accept(passed);
    });
  }

  @Override
  public Optional<Failure> checkRead(long offset, String consumerName) {
    return offset < getFloor().offset() || tracker.getState().evictedConsumerNames().contains(consumerName)
        || tracker.getState().version().lostRanges().findRange(offset).isPresent()
            ? Optional.of(createUnavailableFailure())
            : Optional.empty();
  }

  @Override
  public void explainRefusal(long offset, String consumerName, Failure refusal, Consumer<Failure> onExplained) {
    context.client().callReplicas(location,
        new ReplicaRequest.GetReadState(location.logId(), false, offset, consumerName),
        ReadStateTracker.BARRIER_TIMEOUT).whenComplete(
            (_, error) -> onExplained.accept(
                Optional.ofNullable(error).map(Failures::unwrapFailure).filter(FollowedLog::concernsReader)
                    .orElse(refusal)));
  }

  @Override
  public long findLeaderEpochId(long endOffset) {
    return tracker.getHistory().findLeaderEpochId(endOffset);
  }

  @Override
  public boolean hasDiverged(long endOffset, long leaderEpochId) {
    return tracker.getHistory().hasDiverged(endOffset, leaderEpochId);
  }

  @Override
  public boolean isCached(long offset) {
    return true;
  }

  @Override
  public boolean hasSingleCopy(long offset) {
    Segment.Entry entry = blocks.getIndex().findByOffset(offset);
    return entry != null && context.cache().isShared(entry);
  }

  @Override
  public boolean prepareRead(long offset, Consumer<Boolean> onDone) {
    if (offset >= tracker.getReceivedOffset()) {
      pendingReads.add(new PendingRead(offset, () -> onDone.accept(true)));
      return false;
    }
    if (blocks.containsOffset(offset) || readFailures.containsKey(offset)
        || context.backlogFetches().findAwaitedChunk(blocks, offset).isPresent()) {
      return true;
    }
    fetchRecord(offset, onDone);
    return false;
  }

  @Override
  public void readRecords(long offset, int maxBytes, Consumer<ReadResult> onRead) {
    context.cache().readChunks(blocks.getIndex(), offset, maxBytes, cached -> {
      List<RecordChunk> chunks = cached.isEmpty()
          ? RecordChunk.retainPrefix(context.backlogFetches().findAwaitedChunk(blocks, offset).stream().toList(), 0)
          : cached;
      if (closeReason != null) {
        RecordChunk.releaseAll(chunks);
      } else if (!chunks.isEmpty()) {
        context.backlogFetches().recordRead(blocks, chunks.getLast().endOffset());
        completeRead(chunks, onRead);
      } else if (readFailures.containsKey(offset)) {
        onRead.accept(new ReadResult(chunks, 0, Optional.of(readFailures.get(offset))));
      } else {
        // The cache's disk has failed.
        fetchRecord(offset, canRetry -> {
          if (canRetry) {
            readRecords(offset, maxBytes, onRead);
          } else {
            onRead.accept(new ReadResult(chunks, 0));
          }
        });
      }
    });
  }

  @Override
  public long measureStalenessNanos(long nowNanos) {
    return lagMonitor.getStaleTickCount() * ReadProxy.TICK_INTERVAL_NANOS;
  }

  @Override
  public Failure createUnavailableFailure() {
    return closeReason != null && closeReason.code() == ErrorCode.UNKNOWN_LOG
        ? closeReason
        : Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
            context.getServerName() + " cannot confirm that it has the current records of log " + location.name());
  }

  private static boolean concernsReader(Failure failure) {
    return failure.missingRange().isPresent() || failure.lostPosition().isPresent()
        || failure.code() == ErrorCode.UNKNOWN_LOG;
  }

  private void fetchRecord(long offset, Consumer<Boolean> onDone) {
    context.backlogFetches().awaitRecord(blocks, offset, failure -> {
      // A conclusive BELOW_FLOOR concerns missing records above the floor, of which the proxy knows nothing.
      Optional<Failure> finalFailure = failure.filter(cause -> cause.waitsForArchive()
          || cause.code() == ErrorCode.CORRUPT_DATA || cause.code() == ErrorCode.BELOW_FLOOR && cause.conclusive());
      finalFailure.ifPresent(cause -> readFailures.put(offset, cause));
      if (closeReason == null) {
        onDone.accept(failure.equals(finalFailure));
      }
    });
  }

  private void openUpstream(ReadResponse.ReadState start) {
    upstream = blocks.openUpstream(context.streamClient(), start.endOffset(), start.endPosition().orElseThrow(),
        QUEUE_NANOS, this::publishEntry, this::close);
  }

  private void publishEntry(Segment.Entry entry) {
    if (entry.sizeBytes() == 0) {
      return;
    }
    BlockPart part = entry.part();
    BlockFetcher fetcher = Objects.requireNonNull(upstream).getFetcher();
    context.backlogFetches().yieldIfLate(fetcher);
    if (fanOut.hasSubscriptions() && fetcher.getLagBytes() <= MAX_PUSHED_LAG_BYTES) {
      fanOut.addRecords(new RecordChunk(part.firstOffset(), part.endOffset(), part.leaderEpochId(),
          context.cache().retainBatches(entry)), entry.sizeBytes());
    }
    tracker.recordPart(part);
    lagMonitor.recordProgress();
    fanOut.publishRecords();
    while (!pendingReads.isEmpty() && pendingReads.element().offset() < part.endOffset()) {
      pendingReads.remove().onReceived().run();
    }
    tracker.checkBarriers();
  }

  /** Hands over and releases {@code chunks}, once the state by which their readers are checked is recent. */
  private void completeRead(List<RecordChunk> chunks, Consumer<ReadResult> onRead) {
    Consumer<Boolean> deliverChunks = isConfirmed -> {
      if (closeReason == null) {
        onRead.accept(new ReadResult(isConfirmed ? chunks : List.of(), 0));
      }
      RecordChunk.releaseAll(chunks);
    };
    if (closeReason != null
        || chunks.getLast().endOffset() <= tracker.getReceivedOffset() && tracker.renewStateIfRecent()) {
      deliverChunks.accept(true);
    } else {
      tracker.addBarrier(chunks.getLast().endOffset(), deliverChunks);
    }
  }
}
