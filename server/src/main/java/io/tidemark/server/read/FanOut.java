package io.tidemark.server.read;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.server.replica.ReplicaContext;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The replica's side of its subscriptions. It hands new records once to each event loop that has subscribers, and reads
 * for those that are behind. Used on the replica's event loop, except where noted.
 */
public final class FanOut {
  private static final int READ_BYTES = 1 << 20;
  /**
   * Each push costs a system call and a wakeup per reader, so commits that follow one closely share the next. The first
   * commit after a pause is pushed at once. See journal/09.
   */
  private static final long PUBLISH_INTERVAL_NANOS = Duration.ofMillis(Integer.getInteger("x.push", 2)).toNanos();

  private final ReplicaContext context;
  private final Replica replica;
  private final RaftReplica raft;
  private final Map<EventLoop, SubscriberGroup> groups = new LinkedHashMap<>();
  /** The start times of the reads in progress, oldest first. */
  private final SequencedMap<Subscription, Long> readStartNanos = new LinkedHashMap<>();
  private List<RecordChunk> unpublished = new ArrayList<>();
  private long publishedOffset;
  private long nextPublishNanos;
  private boolean publishScheduled;
  private long lastVisibleIndex;
  /** When the visible point last advanced, or had nothing committed to advance to. */
  private long lastProgressNanos;

  public FanOut(ReplicaContext context) {
    this.context = context;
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

  public void onEntryApplied(Entry entry) {
    if (entry.header().type() == EntryType.DATA && !groups.isEmpty()) {
      unpublished.add(RecordChunk.retainFrom(entry, 0));
    }
  }

  /** Hands over the records that became visible since the last call. */
  public void publishRecords() {
    long visibleOffset = raft.getWatermarks().getVisible().getOffset();
    if (visibleOffset == publishedOffset) {
      return;
    }
    long now = context.eventLoop().getNanoTime();
    if (now - nextPublishNanos < 0) {
      if (!publishScheduled) {
        publishScheduled = true;
        context.eventLoop().schedule(nextPublishNanos - now, () -> context.guardedExecutor().execute(() -> {
          publishScheduled = false;
          publishRecords();
        }));
      }
      return;
    }
    nextPublishNanos = groups.isEmpty() ? now : now + PUBLISH_INTERVAL_NANOS;
    publishedOffset = visibleOffset;
    List<RecordChunk> chunks = unpublished;
    unpublished = new ArrayList<>();
    for (SubscriberGroup group : groups.values()) {
      group.publish(chunks, visibleOffset);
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
    if (visibleIndex != lastVisibleIndex || visibleIndex == raft.getWatermarks().getCommit().getIndex()) {
      lastVisibleIndex = visibleIndex;
      lastProgressNanos = now;
    }
    long staleNanos = Math.max(raft.getLeaderSilenceNanos(), now - lastProgressNanos);
    if (staleNanos > 2 * context.config().electionTimeout().toNanos()) {
      Failure failure = replica.createUnavailableFailure();
      groups.values().forEach(group -> group.failSubscriptions(failure, false));
    }
    while (!readStartNanos.isEmpty()
        && now - readStartNanos.firstEntry().getValue() > context.config().leaderStallTimeout().toNanos()) {
      readStartNanos.pollFirstEntry().getKey().fail(replica.createUnavailableFailure());
    }
  }

  public void close() {
    Failure failure = replica.createUnavailableFailure();
    groups.values().forEach(group -> group.failSubscriptions(failure, true));
    groups.clear();
    RecordChunk.releaseAll(unpublished);
    unpublished.clear();
  }

  /** Reads for a subscriber that is behind. May be called from any thread. */
  void submitRead(Subscription subscription, long fromOffset) {
    context.guardedExecutor().execute(() -> {
      if (!checkOffset(subscription, fromOffset)) {
        return;
      }
      readStartNanos.put(subscription, context.eventLoop().getNanoTime());
      raft.readVisibleEntries(new ReadTarget(ReadTarget.Key.OFFSET, fromOffset), READ_BYTES, entries -> {
        readStartNanos.remove(subscription);
        List<RecordChunk> chunks = entries.stream().filter(entry -> entry.header().type() == EntryType.DATA)
            .map(entry -> RecordChunk.retainFrom(entry, fromOffset)).toList();
        long visibleOffset = raft.getWatermarks().getVisible().getOffset();
        if (!chunks.isEmpty()) {
          subscription.getEventLoop().execute(() -> subscription.onReadCompleted(chunks, visibleOffset));
        } else if (checkOffset(subscription, fromOffset)) {
          // The record exists but is damaged or not stored here, so another replica must serve it.
          subscription.fail(replica.createUnavailableFailure());
        }
      });
    });
  }

  /** May be called from any thread. */
  void submitRemoval(SubscriberGroup group) {
    context.guardedExecutor().execute(() -> {
      if (group.countRemoval() == 0) {
        groups.remove(group.getEventLoop());
      }
    });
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
    } else if (checkOffset(subscription, startOffset)) {
      groups.computeIfAbsent(subscription.getEventLoop(), loop -> new SubscriberGroup(this, loop))
          .addSubscription(subscription, startOffset, endOffset);
    }
  }

  private boolean checkOffset(Subscription subscription, long offset) {
    Optional<Failure> failure = replica.getRetention().checkRead(offset, subscription.getRequest().consumerName());
    failure.ifPresent(subscription::fail);
    return failure.isEmpty();
  }
}
