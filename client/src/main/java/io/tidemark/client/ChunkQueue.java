package io.tidemark.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.transport.MemoryQuota;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes the messages of a subscription from the event loop to the thread that polls. */
final class ChunkQueue implements SubscriptionListener {
  /** A retained payload keeps its whole socket buffer allocated, so smaller ones are copied. */
  private static final int MIN_RETAINED_BYTES = 32 << 10;
  private static final int MAX_POLL_BYTES = 1 << 20;

  private final ByteBufAllocator allocator;
  private final @Nullable ReadMemory memory;
  private final CompletableFuture<ReadResponse.Subscribed> opened = new CompletableFuture<>();
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private volatile long endOffset;
  private @Nullable TidemarkException failure;
  private boolean completed;
  private Runnable listener = () -> {};
  /** The memory for the next message, from its request until that message arrives. */
  private MemoryQuota.@Nullable Reservation reservation;
  /** Owned by the event loop. */
  private long leaderEpochId;

  /** Absent once the reader's first record is known. */
  private @Nullable StartTimeSearch search;
  private boolean searching;
  /** The records below this offset are before the reader's start time. */
  private long skippedOffset;

  ChunkQueue(ByteBufAllocator allocator, @Nullable StartTimeSearch search, @Nullable ReadMemory memory) {
    this.memory = memory;
    this.allocator = allocator;
    this.search = search;
  }

  CompletableFuture<ReadResponse.Subscribed> getOpened() {
    return opened;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** {@code newListener} runs, under this queue's lock, whenever a poll may have a new result. */
  synchronized void setListener(Runnable newListener) {
    listener = newListener;
  }

  @Override
  public int getMaxWindowBytes() {
    return memory == null ? Integer.MAX_VALUE : memory.maxWindowBytes();
  }

  @Override
  public void onHistory(long id) {
    leaderEpochId = id;
  }

  @Override
  public void onOpened(long startOffset, long logEndOffset) {
    endOffset = logEndOffset;
    opened.complete(new ReadResponse.Subscribed(startOffset, logEndOffset, leaderEpochId));
  }

  @Override
  public boolean allowsBlocks() {
    return memory == null;
  }

  @Override
  public synchronized boolean admitRecords(int sizeBytes, Runnable onCapacity) {
    if (memory == null || failure != null) {
      return true;
    }
    if (reservation != null && sizeBytes <= 2 * reservation.getSizeBytes()) {
      reservation.resize(sizeBytes);
      return true;
    }
    releaseReservation();
    MemoryQuota.Reservation requested = memory.quota().reserve(sizeBytes);
    reservation = requested;
    if (requested.isGranted()) {
      return true;
    }
    requested.runWhenGranted(() -> {
      // While the log is unavailable, other readers can use the memory.
      requested.watchProgress(() -> 0, requested::close);
      onCapacity.run();
    });
    return false;
  }

  @Override
  public synchronized void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    if (failure == null) {
      int size = batches.readableBytes();
      ByteBuf owned = size >= MIN_RETAINED_BYTES
          ? batches.retainedSlice()
          : allocator.ioBuffer(size).writeBytes(batches, batches.readerIndex(), size);
      if (reservation != null && memory != null) {
        reservation.watchProgress(memory.getProgress(), memory.onStalled());
        owned = reservation.attachTo(owned, () -> {});
        reservation = null;
      }
      chunks.addLast(new Chunk(owned, fromOffset, toOffset, leaderEpochId));
      endOffset = Math.max(endOffset, visibleOffset);
      continueSearch();
      notifyReader();
    }
  }

  /** Takes the result of a {@link StartTimeSearch}: {@code isStart} if the record at {@code offset} is the first. */
  synchronized void skipRecords(long offset, boolean isStart) {
    skippedOffset = Math.max(skippedOffset, offset);
    searching = false;
    if (isStart) {
      search = null;
    }
    continueSearch();
    notifyReader();
  }

  @Override
  public synchronized void onCompleted() {
    completed = true;
    notifyReader();
  }

  @Override
  public void onFailure(TidemarkException exception) {
    synchronized (this) {
      failure = exception;
      notifyReader();
    }
    opened.completeExceptionally(exception);
  }

  /**
   * Returns the next chunks, or none after the timeout or at the end. A failure follows the chunks before it. Their
   * records are of one leader epoch, so that one position token is exact for each.
   */
  synchronized List<Chunk> pollChunks(long timeoutNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    long remainingNanos = timeoutNanos;
    while (!hasCheckedChunk() && failure == null && !(completed && chunks.isEmpty()) && remainingNanos > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
    }
    if (!hasCheckedChunk() && failure != null) {
      throw BlockingClient.recreateOnThisThread(failure);
    }
    List<Chunk> polled = new ArrayList<>();
    int polledBytes = 0;
    while (hasCheckedChunk() && polledBytes < MAX_POLL_BYTES
        && (polledBytes == 0 || chunks.getFirst().leaderEpochId() == polled.get(polled.size() - 1).leaderEpochId())) {
      polledBytes += chunks.getFirst().batches().readableBytes();
      polled.add(chunks.removeFirst().skipRecordsBelow(skippedOffset));
    }
    return polled;
  }

  private synchronized void notifyReader() {
    notifyAll();
    listener.run();
  }

  private void releaseReservation() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }

  synchronized void close() {
    releaseReservation();
    chunks.forEach(chunk -> chunk.batches().release());
    chunks.clear();
    failure = TidemarkException.of(ErrorCode.CLOSED, "the reader is closed");
    notifyReader();
  }

  private boolean hasCheckedChunk() {
    return !chunks.isEmpty() && (search == null || chunks.getFirst().toOffset() <= skippedOffset);
  }

  private void continueSearch() {
    if (search != null && !searching && failure == null && !chunks.isEmpty()
        && chunks.getLast().toOffset() > skippedOffset) {
      searching = true;
      search.checkRecords(this, chunks.getLast().toOffset());
    }
  }
}
