package io.tidemark.server.read;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.state.LeaderEpochIndex;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The replica's side of its subscriptions. It hands new records once to each event loop that has subscribers, and reads
 * for those that are behind. Used on the replica's event loop, except where noted.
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
  private static final int READER_LINGER_TICKS = 50;

  private final ReplicaContext context;
  private final Replica replica;
  private final RaftReplica raft;
  private final Map<EventLoop, SubscriberGroup> groups = new LinkedHashMap<>();
  private final CatchUpBudget budget;
  private final BacklogReader backlog;
  private List<RecordChunk> unpublished = new ArrayList<>();
  private long unpublishedBytes;
  private int subscriptionCount;
  private int remainingReaderTicks;
  private long publishedOffset;
  private long nextPublishNanos;
  private boolean publishScheduled;
  private long lastVisibleIndex;
  private boolean wasBehindCommit;
  /** When the visible point last advanced, or had nothing committed to advance to. */
  private long lastProgressNanos;

  public FanOut(ReplicaContext context, CatchUpBudget budget) {
    this.context = context;
    this.budget = budget;
    backlog = new BacklogReader(context, budget);
    replica = context.replica();
    raft = replica.getRaft();
    nextPublishNanos = context.eventLoop().getNanoTime();
    lastProgressNanos = context.eventLoop().getNanoTime();
  }

  public void openSubscription(Subscription subscription) {
    if (subscription.getRequest().local()) {
      startSubscription(subscription, raft.canServeReads());
    } else {
      raft.addReadBarrier(passed -> startSubscription(subscription, passed));
    }
  }

  /** Returns whether there are subscriptions, or were recently, as with a reader that polls. */
  public boolean hasReaders() {
    return subscriptionCount > 0 || remainingReaderTicks > 0;
  }

  public void onEntryApplied(Entry entry) {
    if (entry.header().type() != EntryType.DATA) {
      return;
    }
    budget.recordAppend(entry.getSize(), raft.getUnflushedBytes(), context.eventLoop().getNanoTime());
    if (!groups.isEmpty()) {
      unpublished.add(RecordChunk.retainFrom(entry, 0, replica.getHistory()));
      unpublishedBytes += entry.getSize();
    }
  }

  /** Hands over the records that became visible since the last call. */
  public void publishRecords() {
    long visibleOffset = raft.getWatermarks().getVisible().getOffset();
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
        : now + Math.clamp(subscriptionCount * INTERVAL_NANOS_PER_READER, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    unpublishedBytes = 0;
    publishedOffset = visibleOffset;
    List<RecordChunk> chunks = unpublished;
    unpublished = new ArrayList<>();
    for (SubscriberGroup group : groups.values()) {
      group.publish(chunks, createRecordsHeader(raft));
    }
    RecordChunk.releaseAll(chunks);
  }

  /**
   * Sends readers elsewhere when this replica cannot tell whether it is current, or when a blocked disk keeps it from
   * supplying their records. The node still answers pings then, so their clients would wait indefinitely.
   */
  public void onTick() {
    long now = context.eventLoop().getNanoTime();
    long visibleIndex = raft.getWatermarks().getVisible().getIndex();
    // An idle log has no ticks, so a wait is measured from the first tick that sees it.
    if (visibleIndex != lastVisibleIndex || !wasBehindCommit) {
      lastVisibleIndex = visibleIndex;
      lastProgressNanos = now;
    }
    wasBehindCommit = visibleIndex != raft.getWatermarks().getCommit().getIndex();
    long staleNanos = Math.max(raft.getLeaderSilenceNanos(), now - lastProgressNanos);
    if (staleNanos > 2 * context.config().electionTimeout().toNanos()) {
      Failure failure = replica.createUnavailableFailure();
      groups.values().forEach(group -> group.failSubscriptions(failure, false));
    }
    backlog.checkTimeout(now);
    remainingReaderTicks = Math.max(0, remainingReaderTicks - 1);
  }

  /** Returns whether {@link #onTick} must go on although the log is idle. */
  public boolean hasPendingWork() {
    return backlog.hasPendingReads();
  }

  public void close() {
    Failure failure = replica.createUnavailableFailure();
    groups.values().forEach(group -> group.failSubscriptions(failure, true));
    groups.clear();
    RecordChunk.releaseAll(unpublished);
    unpublished.clear();
  }

  /** Reads for a subscriber that is behind. May be called from any thread. */
  void submitRead(Subscription subscription, long fromOffset, long creditBytes) {
    context.guardedExecutor().execute(() -> backlog.readRecords(subscription, fromOffset, creditBytes));
  }

  /** May be called from any thread. */
  void submitRemoval(SubscriberGroup group, Subscription subscription) {
    context.guardedExecutor().execute(() -> {
      backlog.cancelRead(subscription);
      subscriptionCount--;
      remainingReaderTicks = READER_LINGER_TICKS;
      if (group.countRemoval() == 0) {
        groups.remove(group.getEventLoop());
      }
    });
  }

  static ReadResponse.Records createRecordsHeader(RaftReplica raft) {
    return new ReadResponse.Records(raft.getWatermarks().getVisible().getOffset(), raft.getLeader() != null);
  }

  private void startSubscription(Subscription subscription, boolean canServe) {
    if (!canServe) {
      subscription.fail(replica.createUnavailableFailure());
      return;
    }
    LogRequest.Subscribe request = subscription.getRequest();
    long endOffset = raft.getWatermarks().getVisible().getOffset();
    long startOffset = request.fromOffset() == LogRequest.FROM_END ? endOffset : request.fromOffset();
    if (startOffset == LogRequest.FROM_FLOOR) {
      startOffset = raft.getWatermarks().getFloor().offset();
    }
    if (startOffset < 0 || (startOffset > endOffset && !request.local())) {
      subscription.fail(Failure.of(ErrorCode.OFFSET_OUT_OF_RANGE, "offset " + startOffset + " is outside log "
          + context.descriptor().name() + "; read from an offset between " + raft.getWatermarks().getFloor().offset()
          + " and " + endOffset));
    } else if (startOffset > endOffset && request.leaderEpochId() != LeaderEpochIndex.UNKNOWN) {
      subscription.fail(Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "node " + context.config().nodeId() + " has log "
          + context.descriptor().name() + " only up to offset " + endOffset + ", not up to " + startOffset));
    } else if (replica.getHistory().hasDiverged(startOffset, request.leaderEpochId())) {
      subscription.fail(Failure.of(ErrorCode.HISTORY_DIVERGED, "the records of log " + context.descriptor().name()
          + " below offset " + startOffset + " are not those that were read: the log was restored from an older copy."
          + " Discard what was built from them, and read it again"));
    } else if (backlog.checkOffset(subscription, startOffset)) {
      subscriptionCount++;
      groups.computeIfAbsent(subscription.getEventLoop(), loop -> new SubscriberGroup(this, loop))
          .addSubscription(subscription, new ReadResponse.Subscribed(startOffset, endOffset,
              startOffset > endOffset ? LeaderEpochIndex.UNKNOWN : replica.getHistory().findLeaderEpochId(startOffset),
              Optional.of(replica.getVersion())));
    }
  }
}
