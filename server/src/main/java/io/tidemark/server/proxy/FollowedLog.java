package io.tidemark.server.proxy;

import io.tidemark.client.internal.Failures;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One history of a log that a proxy follows, as the source of its readers. */
final class FollowedLog implements RecordSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowedLog.class);
  /** The staleness above which the readers are sent to the replicas. It outlasts an election and a paused replica. */
  private static final Duration STALENESS_TIMEOUT = Duration.ofSeconds(3);
  /** A read that waits this long for a congested replica sends its readers to the replicas themselves. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  /** How old the floor and the evictions may be by which a read behind the end of the log is checked. */
  private static final long MAX_STATE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  /** How long a log is followed without readers, for those that poll. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ProxyContext context;
  private final Response.LogLocation location;
  private final Runnable onClosed;
  private final TailCache cache;
  private final ReadStateTracker tracker;
  private final LagMonitor lagMonitor;
  private final FanOut fanOut;
  private @Nullable UpstreamStream upstream;
  private @Nullable Failure closeReason;
  private long lastUseNanos;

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
        new CatchUpBudget(0, lastUseNanos), STALENESS_TIMEOUT, READ_TIMEOUT));
  }

  Response.LogLocation getLocation() {
    return location;
  }

  int getReaderCount() {
    return fanOut.getSubscriptionCount();
  }

  long getLagRecords() {
    return lagMonitor.getLagRecords();
  }

  void openSubscription(Subscription subscription, boolean isLocal) {
    LogRequest.Subscribe request = subscription.getRequest();
    if (isLocal && request.fromOffset() == LogRequest.FROM_END && request.creditBytes() == 0 && upstream != null
        && closeReason == null) {
      // Another proxy opens a stripe, which must not wait until this one is current.
      fanOut.openUncheckedSubscription(subscription);
    } else if (isLocal) {
      // Only a barrier updates the floor and the history here, so a local reader needs one too.
      addReadBarrier(passed -> {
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
    if (nowNanos - lastUseNanos > LINGER_NANOS || measureStalenessNanos(nowNanos) > STALENESS_TIMEOUT.toNanos()) {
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
    context.cursors().closeCursors(location.logId());
    cache.clear();
  }

  @Override
  public Floor getFloor() {
    return new Floor(tracker.getState().floorOffset());
  }

  @Override
  public long getVisibleOffset() {
    return tracker.getReceivedOffset();
  }

  @Override
  public LogVersion getVersion() {
    LogVersion version = tracker.getState().version();
    return new LogVersion(findLeaderEpochId(getVisibleOffset()), version.settingsEpoch(), version.restoredEndOffset());
  }

  @Override
  public boolean isLeader() {
    return false;
  }

  @Override
  public boolean canServeReads() {
    return tracker.isConsistent();
  }

  @Override
  public void addReadBarrier(Consumer<Boolean> onDone) {
    tracker.addBarrier(Long.MAX_VALUE, passed -> {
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
    return cache.containsOffset(offset);
  }

  @Override
  public void readRecords(long offset, int maxBytes, Consumer<ReadResult> onRead) {
    if (isCached(offset)) {
      completeRead(RecordChunk.retainPrefix(cache.getChunksFrom(offset), maxBytes), onRead);
    } else {
      context.cursors().fetchRecords(location, offset, tracker.getReceivedLeaderEpochId(), maxBytes,
          chunks -> completeRead(chunks, onRead));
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
    upstream = new UpstreamStream(context, location, start, fanOut, this::addChunk, this::close);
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
    if (closeReason != null || chunks.isEmpty()
        || chunks.getLast().endOffset() <= getVisibleOffset() && tracker.getStateAgeNanos() <= MAX_STATE_AGE_NANOS) {
      deliverChunks.accept(true);
    } else {
      tracker.addBarrier(chunks.getLast().endOffset(), deliverChunks);
    }
  }
}
