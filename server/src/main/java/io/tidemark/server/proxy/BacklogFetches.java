package io.tidemark.server.proxy;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.BlockFetcher;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.Blocks;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import io.tidemark.server.proxy.Segment.Entry;
import io.tidemark.server.read.RecordChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the records that a reader needs and the cache lacks, for all logs of a proxy. A fetch runs ahead of its
 * fastest reader, and ends where the cache has the records. Slower readers follow in the cache, so none waits for
 * another. Only if more fetches are needed than may run, they take turns.
 */
final class BacklogFetches {
  /** Each can hold two records of the largest size outside the cache. */
  private static final int MAX_FETCH_COUNT = 8;
  /** For all partitions of a log together. */
  private static final int MAX_STALLED_COUNT_PER_LOG = 32;
  private static final long MAX_READ_AHEAD_BYTES = 32 << 20;
  private static final long TURN_BYTES = 8 << 20;
  /** Old records delay the new ones on the host's link by about this much. */
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long MAX_NEW_RECORD_LAG_MILLIS = 70;
  private static final long YIELD_TICK_COUNT = 2;
  private static final long IDLE_TICK_COUNT = ReadProxy.countTicks(5);

  /** {@code onDone} gets a failure, or nothing once the reader should look again. */
  private record Waiter(LogBlocks log, String logName, long offset, Consumer<Optional<Failure>> onDone) {}

  private final AsyncClient client;
  private final BlockCache cache;
  private final BooleanSupplier isMemoryLow;
  private final List<Fetch> fetches = new ArrayList<>();
  private final Deque<Waiter> queuedWaiters = new ArrayDeque<>();
  private long yieldEndNanos;

  BacklogFetches(AsyncClient client, BlockCache cache, BooleanSupplier isMemoryLow) {
    this.client = client;
    this.cache = cache;
    this.isMemoryLow = isMemoryLow;
    yieldEndNanos = client.getEventLoop().getNanoTime();
  }

  /** Fetches the record at {@code offset}. Calls back in a later task, unless the log is closed first. */
  void awaitRecord(LogBlocks log, long offset, Consumer<Optional<Failure>> onDone) {
    var waiter = new Waiter(log, Partitions.getLogName(log.getLocation().name()), offset, onDone);
    if (!tryJoinFetch(waiter)) {
      queuedWaiters.add(waiter);
      startFetches();
    }
  }

  /** Returns the unretained records at {@code offset} that a reader has waited for, even after their eviction. */
  Optional<RecordChunk> findAwaitedChunk(LogBlocks log, long offset) {
    return fetches.stream().filter(fetch -> fetch.log.equals(log))
        .flatMap(fetch -> Optional.ofNullable(fetch.awaitedChunk).stream())
        .filter(chunk -> chunk.firstOffset() <= offset && offset < chunk.endOffset()).findFirst();
  }

  /** Moves the read-ahead for a reader that has been given the records below {@code endOffset}. */
  void recordRead(LogBlocks log, long endOffset) {
    if (fetches.isEmpty()) {
      return;
    }
    for (Fetch fetch : fetches) {
      if (fetch.log.equals(log) && fetch.startOffset < endOffset && endOffset <= fetch.getFetcher().getOffset()) {
        Entry entry = log.getIndex().findByOffset(endOffset - 1);
        fetch.extendLimit(entry == null ? 0 : entry.part().endPosition());
        fetch.idleTickCount = 0;
        fetch.wasRead = true;
      }
    }
    startFetches();
  }

  /** Gives the host's link to a log's new records, which {@code fetcher} receives, if those are late. */
  void yieldIfLate(BlockFetcher fetcher) {
    if (!fetches.isEmpty() && fetcher.getLagBytes() > Math.max(Blocks.SIZE_BYTES,
        fetcher.getLogBytesPerSecond() * MAX_NEW_RECORD_LAG_MILLIS / 1000)) {
      yieldEndNanos = client.getEventLoop().getNanoTime() + QUEUE_NANOS;
    }
  }

  void onTick() {
    for (Fetch fetch : List.copyOf(fetches)) {
      fetch.idleTickCount++;
      if (fetch.waiters.isEmpty() ? fetch.idleTickCount > IDLE_TICK_COUNT
          : fetch.idleTickCount > FollowedLog.READ_TIMEOUT_TICK_COUNT) {
        fetch.fail(FollowedLog.createTimeoutFailure());
      }
    }
    startFetches();
  }

  void closeFetches(LogBlocks log) {
    queuedWaiters.removeIf(waiter -> waiter.log().equals(log));
    fetches.stream().filter(fetch -> fetch.log.equals(log)).toList().forEach(Fetch::close);
  }

  private boolean tryJoinFetch(Waiter waiter) {
    for (Fetch fetch : fetches) {
      if (fetch.log.equals(waiter.log()) && fetch.getFetcher().getOffset() == waiter.offset() && !fetch.isFinished) {
        fetch.idleTickCount = fetch.waiters.isEmpty() ? 0 : fetch.idleTickCount;
        fetch.waiters.add(waiter);
        fetch.extendLimit(fetch.getFetcher().getPosition());
        return true;
      }
    }
    return false;
  }

  /** Starts the longest waiting fetch of the logs that have the fewest, for as long as there is room. */
  private void startFetches() {
    while (!queuedWaiters.isEmpty() && (hasRoom() || fetches.stream().anyMatch(Fetch::mayYield))) {
      Map<String, Long> stalledCounts =
          fetches.stream().filter(Fetch::isStalled)
              .collect(Collectors.groupingBy(fetch -> fetch.logName, Collectors.counting()));
      Map<String, Long> fetchCounts =
          fetches.stream().collect(Collectors.groupingBy(fetch -> fetch.logName, Collectors.counting()));
      Optional<Waiter> next = queuedWaiters.stream()
          .filter(waiter -> stalledCounts.getOrDefault(waiter.logName(), 0L) < MAX_STALLED_COUNT_PER_LOG)
          .min(Comparator.comparingLong(waiter -> fetchCounts.getOrDefault(waiter.logName(), 0L)));
      if (next.isEmpty()) {
        return;
      }
      queuedWaiters.remove(next.get());
      if (next.get().log().containsOffset(next.get().offset())) {
        notifyWaiter(next.get(), Optional.empty());
      } else {
        makeRoom();
        fetches.add(new Fetch(next.get()));
        queuedWaiters.removeIf(this::tryJoinFetch);
      }
    }
  }

  /** A stalled fetch holds no records, and must not keep other logs waiting for its archive or its replicas. */
  private boolean hasRoom() {
    return fetches.stream().filter(fetch -> !fetch.isStalled())
        .count() < (isMemoryLow.getAsBoolean() ? 1 : MAX_FETCH_COUNT);
  }

  private void makeRoom() {
    if (!hasRoom()) {
      fetches.stream().filter(Fetch::mayYield).findFirst().ifPresent(fetch -> {
        fetch.close();
        queuedWaiters.addAll(fetch.waiters);
      });
    }
  }

  private void notifyWaiter(Waiter waiter, Optional<Failure> failure) {
    client.getEventLoop().execute(() -> waiter.onDone().accept(failure));
  }

  private final class Fetch {
    private final LogBlocks log;
    private final String logName;
    private final long startOffset;
    private final Upstream upstream;
    /** The readers of the fetcher's next offset. */
    private final List<Waiter> waiters = new ArrayList<>();
    /** Lets each turn deliver something, however small the cache is. */
    private @Nullable RecordChunk awaitedChunk;
    private long receivedBytes;
    private int idleTickCount;
    /** Whether a reader has read since the waiters were last notified. */
    private boolean wasRead;
    /** Whether the upstream is closed. */
    private boolean isFinished;

    Fetch(Waiter waiter) {
      log = waiter.log();
      logName = waiter.logName();
      startOffset = waiter.offset();
      waiters.add(waiter);
      upstream = log.openUpstream(client, startOffset, FetchBlocks.AT_OFFSET, QUEUE_NANOS, this::onCached, this::fail);
      upstream.yieldWhile(() -> client.getEventLoop().getNanoTime() - yieldEndNanos < 0);
      getFetcher().setLimitPosition(0);
    }

    private BlockFetcher getFetcher() {
      return upstream.getFetcher();
    }

    /** The read-ahead grows with what was read, so that a short read costs little. */
    private void extendLimit(long readPosition) {
      long readAheadBytes = isMemoryLow.getAsBoolean() ? 1
          : Math.min(Math.min(MAX_READ_AHEAD_BYTES, Blocks.SIZE_BYTES + 2 * receivedBytes),
              cache.getLimitBytes() / 4 / Math.max(1, fetches.size()));
      if (!isFinished && getFetcher().getPosition() >= 0) {
        getFetcher().setLimitPosition(Math.max(getFetcher().getLimitPosition(), readPosition + readAheadBytes));
      }
    }

    private boolean isStalled() {
      return !waiters.isEmpty() && idleTickCount >= YIELD_TICK_COUNT;
    }

    private boolean mayYield() {
      return wasRead && (isFinished || receivedBytes >= TURN_BYTES)
          || waiters.isEmpty() && idleTickCount >= YIELD_TICK_COUNT;
    }

    private void onCached(Entry entry) {
      BlockPart part = entry.part();
      receivedBytes += entry.sizeBytes();
      if (!waiters.isEmpty() && part.endOffset() > waiters.getFirst().offset()) {
        releaseAwaitedChunk();
        awaitedChunk =
            new RecordChunk(part.firstOffset(), part.endOffset(), part.leaderEpochId(), cache.retainBatches(entry));
        wasRead = false;
        idleTickCount = 0;
        notifyWaiters(Optional.empty());
      }
      if (!waiters.isEmpty()) {
        extendLimit(part.endPosition());
      } else if (part.endOffset() >= log.getEndOffset() || log.containsOffset(part.endOffset())) {
        finish();
      }
    }

    private void fail(Failure failure) {
      close();
      notifyWaiters(Optional.of(failure));
      client.getEventLoop().execute(BacklogFetches.this::startFetches);
    }

    private void notifyWaiters(Optional<Failure> failure) {
      waiters.forEach(waiter -> notifyWaiter(waiter, failure));
      waiters.clear();
    }

    private void finish() {
      isFinished = true;
      log.closeUpstream(upstream);
    }

    private void close() {
      fetches.remove(this);
      finish();
      releaseAwaitedChunk();
    }

    private void releaseAwaitedChunk() {
      if (awaitedChunk != null) {
        awaitedChunk.batches().release();
        awaitedChunk = null;
      }
    }
  }
}
