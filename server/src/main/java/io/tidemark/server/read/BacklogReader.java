package io.tidemark.server.read;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.server.read.DiskReadQueue.Policy;
import io.tidemark.server.read.DiskReadQueue.Request;
import io.tidemark.server.runtime.Deadlines;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Reads for the subscriptions that are behind: at once from the tail cache, and otherwise from disk within the node's
 * budget. Disk reads never enter the tail cache. Used on the source's event loop.
 */
final class BacklogReader {
  static final int MIN_READ_BYTES = 256 << 10;
  static final int MAX_READ_BYTES = 4 << 20;

  private final RecordSource source;
  private final ReadContext context;
  private final IntSupplier getReaderCount;
  private final RecentReads recentReads;
  private final DiskReadQueue<Subscription> queue = new DiskReadQueue<>();
  /** The policies that have a read in progress, or wait for the budget after one. */
  private final Set<Policy> busyPolicies = EnumSet.noneOf(Policy.class);
  private final Map<Policy, Long> readStartNanos = new EnumMap<>(Policy.class);

  BacklogReader(RecordSource source, ReadContext context, IntSupplier getReaderCount) {
    this.getReaderCount = getReaderCount;
    this.source = source;
    this.context = context;
    recentReads = new RecentReads(context);
  }

  /** Ends in one call of the subscription's {@code onReadCompleted}, {@code resumeRead} or {@code fail}. */
  void readRecords(Subscription subscription, long offset, long creditBytes) {
    if (!checkOffset(subscription, offset)) {
      return;
    }
    var request = new Request<>(subscription, offset, Math.clamp(creditBytes, MIN_READ_BYTES, MAX_READ_BYTES));
    if (subscription.isStriped() && offset < source.getMinStripeOffset()) {
      subscription.fail(source.createUnavailableFailure());
      return;
    }
    if (!source.prepareRead(offset, canRetry -> retryRead(subscription, offset, canRetry))) {
      subscription.getEventLoop().execute(subscription::onReadDeferred);
      return;
    }
    if (source.isCached(offset)) {
      boolean hasSingleCopy = source.hasSingleCopy(offset);
      source.readRecords(offset, request.maxBytes(), result -> deliverRecords(request, result, hasSingleCopy));
      return;
    }
    List<RecordChunk> recentChunks = RecordChunk.retainPrefix(recentReads.findChunks(offset), request.maxBytes());
    if (!recentChunks.isEmpty()) {
      deliverRecords(request, new RecordSource.ReadResult(recentChunks, 0), false);
      RecordChunk.releaseAll(recentChunks);
    } else {
      queue.addRequest(request);
      for (Policy policy : Policy.values()) {
        startDiskRead(policy);
      }
    }
  }

  /** Fails the subscription if it may not read {@code offset}, and returns whether it may. */
  boolean checkOffset(Subscription subscription, long offset) {
    String consumerName = subscription.getRequest().consumerName();
    Optional<Failure> failure = source.checkRead(offset, consumerName);
    failure.ifPresent(refusal -> source.explainRefusal(offset, consumerName, refusal, subscription::fail));
    return failure.isEmpty();
  }

  void close() {
    recentReads.clear();
  }

  void cancelRead(Subscription subscription) {
    queue.removeRequest(subscription);
  }

  /** Returns when {@link #checkTimeout} would fail the waiting readers. */
  OptionalLong getDeadlineNanos() {
    if (queue.isEmpty()) {
      return OptionalLong.empty();
    }
    long timeoutNanos = context.readTimeout().toNanos();
    return readStartNanos.values().stream().mapToLong(startNanos -> startNanos + timeoutNanos)
        .reduce(Deadlines::selectEarlier);
  }

  /** Sends the waiting readers elsewhere if the disk is blocked. */
  void checkTimeout(long nowNanos) {
    if (Deadlines.isDue(getDeadlineNanos(), nowNanos)) {
      queue.removeAllRequests().forEach(request -> request.reader().fail(source.createUnavailableFailure()));
    }
  }

  private void retryRead(Subscription subscription, long offset, boolean canRetry) {
    if (canRetry) {
      // The source keeps the records for a reader that advances, which this one could not while it waited.
      subscription.getPosition().update(offset, context.eventLoop().getNanoTime());
      subscription.getEventLoop().execute(subscription::resumeRead);
    } else if (checkOffset(subscription, offset)) {
      subscription.fail(source.createUnavailableFailure());
    }
  }

  private void startDiskRead(Policy policy) {
    if (busyPolicies.contains(policy)) {
      return;
    }
    queue.startRead(policy).ifPresent(request -> {
      busyPolicies.add(policy);
      readStartNanos.put(policy, context.eventLoop().getNanoTime());
      source.readRecords(request.offset(), request.maxBytes(), result -> {
        recentReads.addRead(result, request.reader().getQuota(), getReaderCount.getAsInt());
        completeDiskRead(policy, result);
      });
    });
  }

  private void completeDiskRead(Policy policy, RecordSource.ReadResult result) {
    readStartNanos.remove(policy);
    List<RecordChunk> chunks = result.chunks();
    long endOffset = chunks.isEmpty() ? 0 : chunks.getLast().endOffset();
    queue.completeRead(policy, endOffset).forEach(request -> deliverRecords(request, result, false));
    long delayNanos = context.catchUpBudget().chargeRead(result.readBytes(), context.eventLoop().getNanoTime());
    context.eventLoop().schedule(delayNanos, () -> context.guardedExecutor().execute(() -> {
      busyPolicies.remove(policy);
      startDiskRead(policy);
    }));
  }

  private void deliverRecords(Request<Subscription> request, RecordSource.ReadResult result, boolean isCached) {
    Subscription subscription = request.reader();
    if (!checkOffset(subscription, request.offset())) {
      return;
    }
    List<RecordChunk> chunks = result.chunks().stream().filter(chunk -> chunk.endOffset() > request.offset())
        .map(chunk -> chunk.retainFrom(request.offset())).toList();
    if (chunks.isEmpty()) {
      // The record exists but is damaged or not stored here, so another source must serve it.
      subscription.fail(result.failure().orElseGet(source::createUnavailableFailure));
    } else {
      ReadResponse.Records header = FanOut.createRecordsHeader(source);
      subscription.getEventLoop().execute(() -> subscription.onReadCompleted(chunks, header, isCached));
    }
  }
}
