package io.tidemark.server.read;

import io.tidemark.server.read.DiskReadQueue.Policy;
import io.tidemark.server.read.DiskReadQueue.Request;
import io.tidemark.server.runtime.Deadlines;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * One source's reads from disk by one {@link RecordChunk.Key}, within the node's budget. Readers at the same records
 * share a read. Used on the source's event loop.
 */
final class DiskReads {
  /** Reads from the disk. */
  interface Storage {
    void readChunks(long start, int maxBytes, Consumer<RecordSource.ReadResult> onRead);
  }

  private final RecordChunk.Key key;
  private final ReadContext context;
  private final Storage storage;
  private final IntSupplier getReaderCount;
  private final BiConsumer<PendingRead, RecordSource.ReadResult> onRead;
  private final RecentReads recentReads;
  private final DiskReadQueue<PendingRead> queue = new DiskReadQueue<>();
  /** The policies that have a read in progress, or wait for the budget after one. */
  private final Set<Policy> busyPolicies = EnumSet.noneOf(Policy.class);
  private final Map<Policy, Long> readStartNanos = new EnumMap<>(Policy.class);

  /** {@code onRead} gets chunks from the one that holds the read's start. */
  DiskReads(RecordChunk.Key key, ReadContext context, Storage storage, IntSupplier getReaderCount,
      BiConsumer<PendingRead, RecordSource.ReadResult> onRead) {
    this.key = key;
    this.context = context;
    this.storage = storage;
    this.getReaderCount = getReaderCount;
    this.onRead = onRead;
    recentReads = new RecentReads(key, context);
  }

  void addRead(PendingRead read, long start) {
    List<RecordChunk> recentChunks = RecordChunk.retainPrefix(recentReads.findChunks(start), read.maxBytes());
    if (!recentChunks.isEmpty()) {
      onRead.accept(read, new RecordSource.ReadResult(recentChunks, 0));
      RecordChunk.releaseAll(recentChunks);
    } else {
      queue.addRequest(new Request<>(read, start, read.maxBytes()));
      for (Policy policy : Policy.values()) {
        startRead(policy);
      }
    }
  }

  void cancelRead(Subscription subscription) {
    queue.removeRequests(read -> read.subscription() == subscription);
  }

  void close() {
    recentReads.clear();
  }

  /** Returns when the waiting readers should be sent elsewhere, because the disk is blocked. */
  OptionalLong getDeadlineNanos() {
    if (queue.isEmpty()) {
      return OptionalLong.empty();
    }
    long timeoutNanos = context.readTimeout().toNanos();
    return readStartNanos.values().stream().mapToLong(startNanos -> startNanos + timeoutNanos)
        .reduce(Deadlines::selectEarlier);
  }

  /** Removes and returns the waiting reads if {@link #getDeadlineNanos} has passed. */
  List<PendingRead> removeExpiredReads(long nowNanos) {
    return Deadlines.isDue(getDeadlineNanos(), nowNanos)
        ? queue.removeAllRequests().stream().map(Request::reader).toList()
        : List.of();
  }

  private void startRead(Policy policy) {
    if (busyPolicies.contains(policy)) {
      return;
    }
    queue.startRead(policy).ifPresent(request -> {
      busyPolicies.add(policy);
      readStartNanos.put(policy, context.eventLoop().getNanoTime());
      storage.readChunks(request.offset(), request.maxBytes(), result -> {
        recentReads.addRead(result, request.reader().subscription().getQuota(), getReaderCount.getAsInt());
        completeRead(policy, result);
      });
    });
  }

  private void completeRead(Policy policy, RecordSource.ReadResult result) {
    readStartNanos.remove(policy);
    List<RecordChunk> chunks = result.chunks();
    for (Request<PendingRead> request : queue.completeRead(policy,
        chunks.isEmpty() ? 0 : key.getEnd(chunks.getLast()))) {
      onRead.accept(request.reader(), new RecordSource.ReadResult(
          chunks.stream().dropWhile(chunk -> key.getEnd(chunk) <= request.offset()).toList(), 0, result.failure()));
    }
    long delayNanos = context.catchUpBudget().chargeRead(result.readBytes(), context.eventLoop().getNanoTime());
    context.eventLoop().schedule(delayNanos, () -> context.guardedExecutor().execute(() -> {
      busyPolicies.remove(policy);
      startRead(policy);
    }));
  }
}
