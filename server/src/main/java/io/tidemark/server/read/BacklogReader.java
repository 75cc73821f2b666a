package io.tidemark.server.read;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.server.read.DiskReadQueue.Policy;
import io.tidemark.server.read.DiskReadQueue.Request;
import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.server.service.ReplicaContext;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Reads for the subscriptions that are behind: at once from the tail cache, and otherwise from disk within the node's
 * budget. Disk reads never enter the tail cache. Used on the replica's event loop.
 */
final class BacklogReader {
  static final int MIN_READ_BYTES = 256 << 10;
  static final int MAX_READ_BYTES = 4 << 20;

  private final ReplicaContext context;
  private final Replica replica;
  private final RaftReplica raft;
  private final CatchUpBudget budget;
  private final DiskReadQueue<Subscription> queue = new DiskReadQueue<>();
  /** The policies that have a read in progress, or wait for the budget after one. */
  private final Set<Policy> busyPolicies = EnumSet.noneOf(Policy.class);
  private final Map<Policy, Long> readStartNanos = new EnumMap<>(Policy.class);

  BacklogReader(ReplicaContext context, CatchUpBudget budget) {
    this.context = context;
    this.budget = budget;
    replica = context.replica();
    raft = replica.getRaft();
  }

  /** Ends in one call of {@link Subscription#onReadCompleted} or {@link Subscription#fail}. */
  void readRecords(Subscription subscription, long offset, long creditBytes) {
    if (!checkOffset(subscription, offset)) {
      return;
    }
    var request = new Request<>(subscription, offset, Math.clamp(creditBytes, MIN_READ_BYTES, MAX_READ_BYTES));
    if (raft.isCached(createTarget(request))) {
      raft.readVisibleEntries(createTarget(request), request.maxBytes(), entries -> deliverRecords(request, entries));
    } else {
      queue.addRequest(request);
      for (Policy policy : Policy.values()) {
        startDiskRead(policy);
      }
    }
  }

  /** Fails the subscription if it may not read {@code offset}, and returns whether it may. */
  boolean checkOffset(Subscription subscription, long offset) {
    Optional<Failure> failure = replica.getRetention().checkRead(offset, subscription.getRequest().consumerName());
    failure.ifPresent(subscription::fail);
    return failure.isEmpty();
  }

  void cancelRead(Subscription subscription) {
    queue.removeRequest(subscription);
  }

  boolean hasPendingReads() {
    return !queue.isEmpty();
  }

  /** Sends the waiting readers elsewhere if the disk is blocked. */
  void checkTimeout(long nowNanos) {
    long timeoutNanos = context.config().leaderStallTimeout().toNanos();
    if (readStartNanos.values().stream().anyMatch(startNanos -> nowNanos - startNanos > timeoutNanos)) {
      queue.removeAllRequests().forEach(request -> request.reader().fail(replica.createUnavailableFailure()));
    }
  }

  private void startDiskRead(Policy policy) {
    if (busyPolicies.contains(policy)) {
      return;
    }
    queue.startRead(policy).ifPresent(request -> {
      busyPolicies.add(policy);
      readStartNanos.put(policy, context.eventLoop().getNanoTime());
      raft.readVisibleEntries(createTarget(request), request.maxBytes(), entries -> completeDiskRead(policy, entries));
    });
  }

  private void completeDiskRead(Policy policy, List<Entry> entries) {
    readStartNanos.remove(policy);
    long endOffset = entries.isEmpty() ? 0 : entries.getLast().header().getEndOffset();
    queue.completeRead(policy, endOffset).forEach(request -> deliverRecords(request, entries));
    long delayNanos = budget.chargeRead(entries.stream().mapToLong(Entry::getSize).sum(),
        context.eventLoop().getNanoTime());
    context.eventLoop().schedule(delayNanos, () -> context.guardedExecutor().execute(() -> {
      busyPolicies.remove(policy);
      startDiskRead(policy);
    }));
  }

  private void deliverRecords(Request<Subscription> request, List<Entry> entries) {
    Subscription subscription = request.reader();
    if (!checkOffset(subscription, request.offset())) {
      return;
    }
    List<RecordChunk> chunks = entries.stream()
        .filter(entry -> entry.header().type() == EntryType.DATA && entry.header().getEndOffset() > request.offset())
        .map(entry -> RecordChunk.retainFrom(entry, request.offset(), replica.getHistory())).toList();
    if (chunks.isEmpty()) {
      // The record exists but is damaged or not stored here, so another replica must serve it.
      subscription.fail(replica.createUnavailableFailure());
    } else {
      ReadResponse.Records header = FanOut.createRecordsHeader(raft);
      subscription.getEventLoop().execute(() -> subscription.onReadCompleted(chunks, header));
    }
  }

  private static ReadTarget createTarget(Request<Subscription> request) {
    return new ReadTarget(ReadTarget.Key.OFFSET, request.offset());
  }
}
