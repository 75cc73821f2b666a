package io.tidemark.client;

import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.protocol.record.RecordMatcher;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed records of one log in order, without gaps or repetitions, and moves to another replica when one
 * fails. One thread polls; any thread may close it.
 */
public final class LogReader implements AutoCloseable {
  private final BlockingClient client;
  private final ChunkQueue queue;
  private final AsyncSubscription subscription;
  private final long stopOffset;
  private final Consumer<LogReader> onClose;
  private volatile long nextOffset;
  private volatile long leaderEpochId;
  private volatile PositionToken token;
  private @Nullable RecordBatch currentBatch;
  private boolean closed;
  private @Nullable Predicate<RecordCursor> selector;

  private LogReader(BlockingClient client, ChunkQueue queue, AsyncSubscription subscription, PositionToken token,
      ReadResponse.Subscribed opened, long stopOffset, Consumer<LogReader> onClose) {
    this.client = client;
    this.queue = queue;
    this.token = token;
    this.subscription = subscription;
    this.stopOffset = stopOffset;
    this.onClose = onClose;
    nextOffset = opened.startOffset();
    leaderEpochId = opened.leaderEpochId();
  }

  static LogReader open(BlockingClient client, Response.LogLocation location, SubscriptionSpec spec,
      long consumerEpoch, @Nullable StartTimeSearch search, @Nullable ReadMemory memory, Consumer<LogReader> onClose) {
    CompletableFuture<LogReader> opening = openAsync(client, location, spec, consumerEpoch, search, memory, onClose);
    try {
      return client.await(opening);
    } catch (RuntimeException e) {
      cancelOpening(opening);
      throw e;
    }
  }

  /** The caller closes the reader, or passes the result to {@link #cancelOpening}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets the failure.
  static CompletableFuture<LogReader> openAsync(BlockingClient client, Response.LogLocation location,
      SubscriptionSpec spec, long consumerEpoch, @Nullable StartTimeSearch search, @Nullable ReadMemory memory,
      Consumer<LogReader> onClose) {
    ChunkQueue queue = new ChunkQueue(client.async.getAllocator(), search, memory);
    AsyncSubscription subscription = client.async.subscribe(location, spec, queue);
    CompletableFuture<LogReader> opening = queue.getOpened().thenApply(opened -> {
      LogVersion version =
          subscription.findVersion().orElse(new LogVersion(opened.leaderEpochId(), 0, Optional.empty()));
      PositionToken token = new PositionToken(location.logId(), version.endLeaderEpochId(), consumerEpoch,
          Optional.of(version.settingsEpoch()));
      LogReader reader = new LogReader(client, queue, subscription, token, opened,
          spec.follow() ? Long.MAX_VALUE : opened.endOffset(), onClose);
      // A source of release 0.2.0 ignores the filter.
      reader.selector = spec.filter().matchesAll() ? null : new RecordMatcher(spec.filter());
      return reader;
    });
    opening.whenComplete((reader, error) -> {
      if (error != null) {
        subscription.close();
        queue.close();
      }
    });
    return opening;
  }

  /** Ends the subscription of a result of {@link #openAsync}, whether or not it has opened. */
  static void cancelOpening(CompletableFuture<LogReader> opening) {
    if (!opening.cancel(false) && !opening.isCompletedExceptionally()) {
      opening.join().close();
    }
  }

  /**
   * Returns the next records, and invalidates the previous batch. The batch is empty if none arrive within
   * {@code timeout}, if they are all before {@link ReadOptions#fromTime}, or if the reader
   * {@linkplain #isAtEnd() is at its end}.
   *
   * @throws BelowFloorException if the next record was deleted before it was read
   */
  public RecordBatch poll(Duration timeout) {
    if (!timeout.isZero()) {
      client.checkMayBlock();
    }
    replaceCurrentBatch(null);
    List<Chunk> chunks;
    try {
      chunks = queue.pollChunks(TimeUnit.NANOSECONDS.convert(timeout));
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    }
    RecordBatch batch = new RecordBatch(chunks, nextOffset, selector);
    if (!replaceCurrentBatch(batch)) {
      batch.release();
      throw TidemarkException.of(ErrorCode.CLOSED, "the reader is closed");
    }
    subscription.returnCredit(batch.getSizeBytes());
    if (!chunks.isEmpty()) {
      leaderEpochId = chunks.get(chunks.size() - 1).leaderEpochId();
      token = token.withLeaderEpochId(leaderEpochId);
    }
    nextOffset = batch.nextOffset();
    return batch;
  }

  /** Returns the offset of the first record that {@link #poll} has not returned. */
  public long getNextOffset() {
    return nextOffset;
  }

  /**
   * Returns the token for the offsets up to {@link #getNextOffset()}; before the first record, for those up to the end
   * that the log had when the reader opened. An offset alone means other records once the log is restored, so store
   * both, and resume with {@link ReadOptions#positionToken}.
   */
  public PositionToken getPositionToken() {
    return token;
  }

  /** Returns the text of a position token that names only the log and the records below {@link #getNextOffset()}. */
  public String getHistory() {
    return token.withLeaderEpochId(leaderEpochId).formatHistory();
  }

  /** See {@link ChunkQueue#setListener}. */
  void setListener(Runnable listener) {
    queue.setListener(listener);
  }

  /** Invalidates the last batch without a poll. */
  void releaseBatch() {
    replaceCurrentBatch(null);
  }

  /** Omits the records that {@code other} rejects from later polls. */
  void addSelector(Predicate<RecordCursor> other) {
    selector = selector == null ? other : selector.and(other);
  }

  long getLeaderEpochId() {
    return leaderEpochId;
  }

  boolean isAboveRestore(long offset) {
    return subscription.findVersion().flatMap(version -> version.findRestoreBelow(offset)).isPresent();
  }

  /** Returns the lost ranges that the log had when the reader opened. The reader crosses them as empty batches. */
  public LostRanges getLostRanges() {
    return subscription.findVersion().map(LogVersion::lostRanges).orElse(LostRanges.NONE);
  }

  /** Returns the highest end of the log that a replica has reported to this reader. */
  public long getEndOffset() {
    return queue.getEndOffset();
  }

  /** Returns whether all records have been returned. Never true for a reader that follows the log. */
  public boolean isAtEnd() {
    return nextOffset >= stopOffset;
  }

  /** Ends the subscription and invalidates the last batch. A waiting {@link #poll} fails with the code CLOSED. */
  @Override
  public synchronized void close() {
    replaceCurrentBatch(null);
    closed = true;
    subscription.close();
    queue.close();
    onClose.accept(this);
  }

  private synchronized boolean replaceCurrentBatch(@Nullable RecordBatch batch) {
    if (currentBatch != null) {
      currentBatch.release();
    }
    currentBatch = closed ? null : batch;
    return !closed;
  }
}
