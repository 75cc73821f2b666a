package io.tidemark.server.proxy;

import io.tidemark.client.internal.Failures;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.ErrorCode;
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
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One history of a log that a proxy follows, as the source of its readers. */
final class FollowedLog implements RecordSource, BacklogCursor.Log {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowedLog.class);
  /** How long readers wait for replicas that answer but send no records. Readers that leave add to their load. */
  static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  /** How long a log is followed without readers, for those that poll. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A read of a record that the proxy has yet to receive. */
  private record PendingRead(long offset, Consumer<Boolean> onDone) {}

  private final ProxyContext context;
  private final Response.LogLocation location;
  private final Runnable onClosed;
  private final TailCache cache;
  private final ReadStateTracker tracker;
  private final LagMonitor lagMonitor;
  private final FanOut fanOut;
  private final Queue<PendingRead> pendingReads = new PriorityQueue<>(Comparator.comparingLong(PendingRead::offset));
  private @Nullable UpstreamStream upstream;
  private @Nullable Failure closeReason;
  private long lastUseNanos;
  /** The end of the log while the callback of {@link #addReadBarrier} runs, and otherwise 0. */
  private long barrierEndOffset;

  FollowedLog(ProxyContext context, Response.LogLocation location, Runnable onClosed) {
    this.context = context;
    this.location = location;
    this.onClosed = onClosed;
    EventLoop loop = context.getEventLoop();
    lastUseNanos = loop.getNanoTime();
    cache = new TailCache(context.cacheBudget());
    tracker = new ReadStateTracker(context.client(), location, this::openUpstream, this::close);
    lagMonitor = new LagMonitor(context.client(), location, tracker::getReceivedOffset);
    Executor guardedExecutor = task -> loop.execute(() -> {
      if (closeReason == null) {
        task.run();
      }
    });
    fanOut = new FanOut(this, new ReadContext(context.getServerName(), location.name(), loop, guardedExecutor,
        new CatchUpBudget(0, lastUseNanos), READ_TIMEOUT, READ_TIMEOUT));
  }

  @Override
  public Response.LogLocation getLocation() {
    return location;
  }

  @Override
  public long getReceivedOffset() {
    return tracker.getReceivedOffset();
  }

  @Override
  public long getReceivedLeaderEpochId() {
    return tracker.getReceivedLeaderEpochId();
  }

  @Override
  public long findMinActiveOffset(long minOffset) {
    return fanOut.getReaderPositions().summarize(minOffset, context.getEventLoop().getNanoTime()).minActiveOffset();
  }

  int getReaderCount() {
    return fanOut.getSubscriptionCount();
  }

  long getLagRecords() {
    return lagMonitor.getLagRecords();
  }

  void openSubscription(Subscription subscription, boolean isLocal) {
    if (subscription.isOpenedByPeer() && upstream != null && closeReason == null) {
      // Another proxy opens a stripe, which must not wait until this one is current.
      fanOut.openUncheckedSubscription(subscription);
    } else if (isLocal) {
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

  /** Runs the timeouts. A stale log is closed, so that its next reader starts a new upstream subscription. */
  void onTick(long nowNanos) {
    if (fanOut.hasSubscriptions()) {
      lastUseNanos = nowNanos;
    }
    if (nowNanos - lastUseNanos > LINGER_NANOS || lagMonitor.detectPartition()
        || measureStalenessNanos(nowNanos) > READ_TIMEOUT.toNanos()) {
      close(createUnavailableFailure());
    } else {
      if (upstream != null) {
        upstream.updatePeers();
      }
      lagMonitor.pollIfDue(nowNanos);
      tracker.checkBarriers();
      fanOut.onDeadline();
    }
  }

  void close(Failure reason) {
    if (closeReason != null) {
      return;
    }
    if (fanOut.hasSubscriptions()) {
      LOGGER.warn("ending {} subscriptions to log {}: {}", getReaderCount(), location.name(), reason.message());
    }
    closeReason = reason;
    onClosed.run();
    if (upstream != null) {
      upstream.close();
    }
    tracker.close();
    fanOut.close();
    context.cursors().closeCursors(this);
    cache.clear();
  }

  @Override
  public Floor getFloor() {
    return new Floor(tracker.getState().floorOffset());
  }

  @Override
  public long getVisibleOffset() {
    return Math.max(tracker.getReceivedOffset(), barrierEndOffset);
  }

  @Override
  public LogVersion getVersion() {
    LogVersion version = tracker.getState().version();
    return new LogVersion(findLeaderEpochId(getVisibleOffset()), version.settingsEpoch(), version.restoredEndOffset(),
        version.formerLogIds());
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
        lastUseNanos = context.getEventLoop().getNanoTime();
      }
      onDone.accept(passed);
    });
  }

  @Override
  public Optional<Failure> checkRead(long offset, String consumerName) {
    return offset < getFloor().offset() || tracker.getState().evictedConsumerNames().contains(consumerName)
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

  /** A cursor fetches a new copy each time, while paused readers still hold the earlier ones. */
  @Override
  public boolean hasSingleCopy(long offset) {
    return cache.containsOffset(offset);
  }

  @Override
  public boolean prepareRead(long offset, Consumer<Boolean> onDone) {
    if (offset >= tracker.getReceivedOffset()) {
      pendingReads.add(new PendingRead(offset, onDone));
      return false;
    }
    return cache.containsOffset(offset) || context.cursors().prepareRead(this, offset, onDone);
  }

  @Override
  public long getMinStripeOffset() {
    return cache.findFirstOffset().orElse(tracker.getReceivedOffset());
  }

  @Override
  public void readRecords(long offset, int maxBytes, Consumer<ReadResult> onRead) {
    List<RecordChunk> chunks = cache.containsOffset(offset)
        ? RecordChunk.retainPrefix(cache.getChunksFrom(offset), maxBytes)
        : context.cursors().readChunks(this, offset, maxBytes);
    if (chunks.isEmpty() && closeReason == null) {
      onRead.accept(new ReadResult(chunks, 0, context.cursors().findFailure(this, offset)));
    } else {
      completeRead(chunks, onRead);
    }
  }

  @Override
  public long measureStalenessNanos(long nowNanos) {
    return lagMonitor.measureStalenessNanos(nowNanos);
  }

  @Override
  public Failure createUnavailableFailure() {
    return closeReason != null && closeReason.code() == ErrorCode.UNKNOWN_LOG
        ? closeReason
        : Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
            context.getServerName() + " cannot confirm that it has the current records of log " + location.name());
  }

  private static boolean concernsReader(Failure failure) {
    return failure.missingRange().isPresent() || failure.code() == ErrorCode.UNKNOWN_LOG;
  }

  private void openUpstream(ReadResponse.ReadState start) {
    upstream =
        new UpstreamStream(context, location, start, fanOut, lagMonitor, this::getMinStripeOffset, this::addChunk,
            this::close);
  }

  private void addChunk(RecordChunk chunk) {
    if (fanOut.hasSubscriptions()) {
      chunk.batches().retain();
      fanOut.addRecords(chunk, chunk.batches().readableBytes());
    }
    tracker.recordChunk(chunk);
    cache.addChunk(chunk);
    lagMonitor.recordProgress();
    fanOut.publishRecords();
    while (!pendingReads.isEmpty() && pendingReads.element().offset() < chunk.endOffset()) {
      pendingReads.remove().onDone().accept(true);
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
