package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.state.LeaderEpochIndex;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * The subscriptions to one {@link RecordSource}. It hands new records once to each event loop that has subscribers, and
 * reads for those that are behind. Used on the source's event loop, except where noted.
 */
public final class FanOut {
  /**
   * Each push costs a system call and a wakeup per reader, so commits that follow one closely share the next, for an
   * interval that grows with the number of readers. The first commit after a pause is pushed at once, and so are enough
   * bytes to make that cost small. See journal/measurements/40-fan-out.md.
   */
  private static final long INTERVAL_NANOS_PER_READER = TimeUnit.MICROSECONDS.toNanos(250);
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final int MAX_UNPUBLISHED_BYTES = 512 << 10;
  /** From this many readers on, one copy of small chunks costs less than a view of each for each reader. */
  private static final int MIN_JOINING_READER_COUNT = 4;
  private static final int READER_LINGER_CHECK_COUNT = 50;

  /** A subscription, which has been sent the records below {@code nextOffset}. */
  public record ReaderPosition(String consumerName, long nextOffset) {}

  private final RecordSource source;
  private final ReadContext context;
  private final long intervalNanosPerReader;
  private final Map<EventLoop, SubscriberGroup> groups = new LinkedHashMap<>();
  private final BacklogReader backlog;
  private final DecompressedBatches decompressedBatches = new DecompressedBatches();
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private List<RecordChunk> unpublished = new ArrayList<>();
  private long unpublishedBytes;
  /** The subscriptions that opened with credit. The others fetch blocks, and take nothing from a push but its end. */
  private int pushedCount;
  private int remainingLingerCheckCount;
  private long publishedOffset;
  private long nextPublishNanos;
  private boolean publishScheduled;

  public FanOut(RecordSource source, ReadContext context) {
    this(source, context, INTERVAL_NANOS_PER_READER);
  }

  /** Lets each reader lengthen the interval between pushes by {@code intervalNanosPerReader}, within its limits. */
  public FanOut(RecordSource source, ReadContext context, long intervalNanosPerReader) {
    this.intervalNanosPerReader = intervalNanosPerReader;
    this.source = source;
    this.context = context;
    backlog = new BacklogReader(source, context, this::getSubscriptionCount);
    nextPublishNanos = context.eventLoop().getNanoTime();
  }

  public void openSubscription(Subscription subscription) {
    try {
      subscription.getRequest().filter().requireValid();
    } catch (IllegalArgumentException e) {
      subscription.fail(Failure.of(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
      return;
    }
    if (subscription.getRequest().local()) {
      startSubscription(subscription, source.canServeReads());
    } else {
      source.addReadBarrier(passed -> startSubscription(subscription, passed));
    }
  }

  /** Returns whether there are subscriptions, or were recently, as with a reader that polls. */
  public boolean hasReaders() {
    return !subscriptions.isEmpty() || remainingLingerCheckCount > 0;
  }

  public int getSubscriptionCount() {
    return subscriptions.size();
  }

  /** Returns the open subscriptions. */
  public List<ReaderPosition> listReaders() {
    return subscriptions.stream()
        .map(subscription -> new ReaderPosition(subscription.getRequest().consumerName(), subscription.getSentOffset()))
        .toList();
  }

  /** Returns whether any subscription is open; otherwise {@link #addRecords} can be skipped. */
  public boolean hasSubscriptions() {
    return !groups.isEmpty();
  }

  /**
   * Queues committed records for {@link #publishRecords}, and takes over one reference to {@code chunk}.
   *
   * @param retainedBytes the memory that the reference keeps allocated
   */
  public void addRecords(RecordChunk chunk, int retainedBytes) {
    unpublished.add(chunk);
    unpublishedBytes += retainedBytes;
  }

  /** Hands over the records that became visible since the last call. */
  public void publishRecords() {
    long visibleOffset = source.getVisibleOffset();
    if (visibleOffset == publishedOffset) {
      return;
    }
    long now = context.eventLoop().getNanoTime();
    if (now - nextPublishNanos < 0 && unpublishedBytes < MAX_UNPUBLISHED_BYTES) {
      if (!publishScheduled) {
        publishScheduled = true;
        context.eventLoop().schedule(nextPublishNanos - now, () -> context.guardedExecutor().execute(() -> {
          publishScheduled = false;
          publishRecords();
        }));
      }
      return;
    }
    nextPublishNanos = groups.isEmpty()
        ? now
        : now + Math.clamp(pushedCount * intervalNanosPerReader, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    unpublishedBytes = 0;
    publishedOffset = visibleOffset;
    List<RecordChunk> chunks =
        pushedCount < MIN_JOINING_READER_COUNT ? unpublished : ChunkJoiner.joinChunks(unpublished);
    unpublished = new ArrayList<>();
    for (SubscriberGroup group : groups.values()) {
      group.publish(chunks, SourceState.capture(source));
    }
    RecordChunk.releaseAll(chunks);
  }

  /**
   * Sends readers elsewhere when the source cannot tell whether it is current, or when a blocked disk keeps it from
   * supplying their records. The node still answers pings then, so their clients would wait indefinitely.
   */
  public void onActivity() {
    long now = context.eventLoop().getNanoTime();
    if (source.measureStalenessNanos(now) > context.stalenessTimeout().toNanos()) {
      Failure failure = source.createUnavailableFailure();
      groups.values().forEach(group -> group.failSubscriptions(failure, false));
    }
    remainingLingerCheckCount = Math.max(0, remainingLingerCheckCount - 1);
  }

  /** Returns when {@link #onDeadline} must run next, even if the log is idle. */
  public OptionalLong getDeadlineNanos() {
    return backlog.getDeadlineNanos();
  }

  public void onDeadline() {
    backlog.checkTimeout(context.eventLoop().getNanoTime());
  }

  public void close() {
    Failure failure = source.createUnavailableFailure();
    groups.values().forEach(group -> group.failSubscriptions(failure, true));
    groups.clear();
    RecordChunk.releaseAll(unpublished);
    unpublished.clear();
    backlog.close();
  }

  /** Reads for a subscriber that is behind. May be called from any thread. */
  void submitRead(PendingRead read) {
    context.guardedExecutor().execute(() -> backlog.startRead(read));
  }

  /** May be called from any thread. */
  void submitRemoval(SubscriberGroup group, Subscription subscription) {
    context.guardedExecutor().execute(() -> {
      backlog.cancelRead(subscription);
      pushedCount -= subscription.getRequest().creditBytes() > 0 ? 1 : 0;
      subscriptions.remove(subscription);
      remainingLingerCheckCount = READER_LINGER_CHECK_COUNT;
      if (group.countRemoval() == 0) {
        groups.remove(group.getEventLoop());
      }
    });
  }

  /** May be called from any thread. */
  FilteredSender createFilteredSender(Subscription subscription, long startOffset,
      BiConsumer<ReadResponse.Records, ByteBuf> sendMessage) {
    return new FilteredSender(subscription,
        new BatchFilter(subscription.getRequest().filter(), startOffset, decompressedBatches), context.filterExecutor(),
        sendMessage);
  }

  private void startSubscription(Subscription subscription, boolean canServe) {
    if (!canServe) {
      subscription.fail(source.createUnavailableFailure());
      return;
    }
    LogRequest.Subscribe request = subscription.getRequest();
    long endOffset = source.getVisibleOffset();
    long startOffset = request.fromOffset() == LogRequest.FROM_END ? endOffset : request.fromOffset();
    if (startOffset == LogRequest.FROM_FLOOR) {
      startOffset = source.getFloor().offset();
    }
    boolean isBeyondEnd = startOffset > endOffset && !request.local();
    // A reader with a leader epoch id has seen the records before its offset, so only a restore can have removed them.
    boolean hasEpochId = request.leaderEpochId() != LeaderEpochIndex.UNKNOWN;
    if (startOffset < 0 || (isBeyondEnd && !hasEpochId)) {
      subscription.fail(Failure.of(ErrorCode.OFFSET_OUT_OF_RANGE, "offset " + startOffset + " is outside log "
          + context.logName() + "; read from an offset between " + source.getFloor().offset()
          + " and " + endOffset));
    } else if (source.getVersion().lostRanges().findRange(startOffset).isPresent()) {
      // The source's refusal names the range and a snapshot.
      backlog.checkOffset(subscription, startOffset, subscription::fail);
    } else if (startOffset > endOffset && request.local() && hasEpochId) {
      subscription.fail(Failure.of(ErrorCode.REPLICA_UNAVAILABLE, context.serverName() + " has log "
          + context.logName() + " only up to offset " + endOffset + ", not up to " + startOffset));
    } else if (isBeyondEnd || source.hasDiverged(startOffset, request.leaderEpochId())) {
      subscription.fail(Failure.of(ErrorCode.HISTORY_DIVERGED, "the records of log " + context.logName()
          + " below offset " + startOffset + " are not those that were read: the log was restored from an older copy."
          + " Discard what was built from them, and read it again"));
    } else if (!request.checksOffset() && !hasEpochId && request.consumerName().isEmpty()
        && source.getVersion().findRestoreBelow(request.fromOffset()).isPresent()) {
      subscription.fail(
          Failure.createAmbiguousOffset(startOffset, source.getVersion().findRestoreBelow(startOffset).orElseThrow()));
    } else if (backlog.checkOffset(subscription, startOffset, subscription::fail)) {
      pushedCount += request.creditBytes() > 0 ? 1 : 0;
      subscription.setSentOffset(startOffset);
      subscriptions.add(subscription);
      LogVersion version = source.getVersion();
      if (startOffset > endOffset) {
        // The reader's first token covers startOffset, and a later leadership may have written the records before it.
        version = version.withEndLeaderEpochId(LeaderEpochIndex.UNKNOWN);
      }
      groups.computeIfAbsent(subscription.getEventLoop(), loop -> new SubscriberGroup(this, loop))
          .addSubscription(subscription, new ReadResponse.Subscribed(startOffset, endOffset,
              startOffset > endOffset ? LeaderEpochIndex.UNKNOWN : source.findLeaderEpochId(startOffset),
              Optional.of(version),
              source.findBlockSource().map(BlockSource::getVisiblePosition)));
    }
  }
}
