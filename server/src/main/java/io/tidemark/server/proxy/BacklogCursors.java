package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.server.read.RecordChunk;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Fetches the records that are older than a proxy's cache. A cursor is a subscription that stays open between reads, so
 * that a sequential reader finds its next records prefetched, and readers at nearby offsets share them.
 */
final class BacklogCursors {
  /** The read window of the client. A cursor holds up to twice as much: the previous read and the next. */
  static final int WINDOW_BYTES = 2 << 20;

  private static final int MAX_CURSOR_COUNT = 12;
  /** Readers that converge leave cursors behind, whose prefetched records a lagging proxy has no memory for. */
  private static final int MAX_IDLE_CURSORS_PER_LOG = 4;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Fetch(Response.LogLocation location, long offset, long leaderEpochId, int maxBytes,
      Consumer<List<RecordChunk>> onFetched) {}

  private final AsyncClient client;
  /** The fetches that need a new cursor while all are in use. The reader of a log has one per read policy at most. */
  private final Deque<Fetch> queuedFetches = new ArrayDeque<>();
  /** The least recently used first. */
  private final SequencedSet<Cursor> cursors = new LinkedHashSet<>();

  BacklogCursors(AsyncClient client) {
    this.client = client;
  }

  /**
   * Calls back with retained chunks, the first of which holds {@code offset}, or with none if they are unavailable.
   *
   * @param leaderEpochId that of a record at or after {@code offset}
   */
  void fetchRecords(Response.LogLocation location, long offset, long leaderEpochId, int maxBytes,
      Consumer<List<RecordChunk>> onFetched) {
    var fetch = new Fetch(location, offset, leaderEpochId, maxBytes, onFetched);
    findCursor(fetch).ifPresentOrElse(cursor -> startFetch(fetch, cursor), () -> {
      queuedFetches.add(fetch);
      startQueuedFetches();
    });
  }

  void closeCursors(long logId) {
    List<Fetch> cancelled = queuedFetches.stream().filter(fetch -> fetch.location().logId() == logId).toList();
    queuedFetches.removeAll(cancelled);
    cancelled.forEach(fetch -> fetch.onFetched().accept(List.of()));
    cursors.stream().filter(cursor -> cursor.logId == logId).toList().forEach(Cursor::close);
  }

  void closeIdleCursors(long nowNanos) {
    cursors.stream().filter(cursor -> cursor.waiters.isEmpty() && nowNanos - cursor.lastReadNanos > IDLE_TIMEOUT_NANOS)
        .toList().forEach(Cursor::close);
  }

  private Optional<Cursor> findCursor(Fetch fetch) {
    return cursors.stream()
        .filter(cursor -> cursor.logId == fetch.location().logId() && cursor.canSupply(fetch.offset())).findFirst();
  }

  private void startFetch(Fetch fetch, Cursor cursor) {
    cursors.addLast(cursor);
    cursor.readRecords(fetch.offset(), fetch.maxBytes(), fetch.onFetched());
  }

  private void startQueuedFetches() {
    while (!queuedFetches.isEmpty()) {
      if (cursors.size() >= MAX_CURSOR_COUNT) {
        Optional<Cursor> idle = cursors.stream().filter(cursor -> cursor.waiters.isEmpty()).findFirst();
        if (idle.isEmpty()) {
          return;
        }
        idle.get().close();
      }
      Fetch fetch = queuedFetches.remove();
      closeSurplusCursors(fetch.location().logId());
      startFetch(fetch, new Cursor(fetch.location(), fetch.offset(), fetch.leaderEpochId()));
    }
  }

  private void closeSurplusCursors(long logId) {
    cursors.reversed().stream().filter(cursor -> cursor.logId == logId && cursor.waiters.isEmpty())
        .skip(MAX_IDLE_CURSORS_PER_LOG).toList().forEach(Cursor::close);
  }

  private final class Cursor implements SubscriptionListener {
    private final long logId;
    private final AsyncSubscription subscription;
    private final Deque<RecordChunk> chunks = new ArrayDeque<>();
    /** The reads of {@code receivedOffset}. */
    private final Deque<Runnable> waiters = new ArrayDeque<>();
    private long receivedOffset;
    /** The end of the chunks whose credit has been returned. */
    private long creditedOffset;
    private long leaderEpochId;
    private long lastReadNanos;
    private boolean ended;

    Cursor(Response.LogLocation location, long offset, long expectedLeaderEpochId) {
      logId = location.logId();
      receivedOffset = offset;
      subscription = client.subscribe(location,
          new SubscriptionSpec(offset, false, false, 0, "", FETCH_TIMEOUT).withLeaderEpochId(expectedLeaderEpochId),
          this);
    }

    boolean canSupply(long offset) {
      return offset == receivedOffset
          ? !ended
          : offset < receivedOffset && !chunks.isEmpty() && chunks.getFirst().firstOffset() <= offset;
    }

    void readRecords(long offset, int maxBytes, Consumer<List<RecordChunk>> onFetched) {
      lastReadNanos = client.getEventLoop().getNanoTime();
      while (!chunks.isEmpty() && chunks.getFirst().endOffset() <= offset) {
        returnCredit(chunks.getFirst());
        chunks.remove().batches().release();
      }
      if (chunks.isEmpty() && !ended) {
        waiters.add(() -> readRecords(offset, maxBytes, onFetched));
      } else {
        List<RecordChunk> fetched = RecordChunk.retainPrefix(chunks, maxBytes);
        fetched.forEach(this::returnCredit);
        onFetched.accept(fetched);
      }
    }

    void close() {
      cursors.remove(this);
      subscription.close();
      RecordChunk.releaseAll(List.copyOf(chunks));
      chunks.clear();
      onCompleted();
    }

    @Override
    public void onHistory(long id) {
      leaderEpochId = id;
    }

    @Override
    public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
      // The last message may hold batches beyond the offset at which the subscription stops.
      int endIndex = batches.readerIndex();
      while (endIndex < batches.writerIndex() && RecordBatches.getBaseOffset(batches, endIndex) < toOffset) {
        endIndex += RecordBatches.getSize(batches, endIndex);
      }
      chunks.add(new RecordChunk(fromOffset, toOffset, leaderEpochId,
          batches.slice(batches.readerIndex(), endIndex - batches.readerIndex()).retain()));
      receivedOffset = toOffset;
      resumeWaiters();
    }

    @Override
    public void onCompleted() {
      ended = true;
      resumeWaiters();
    }

    @Override
    public void onFailure(TidemarkException exception) {
      close();
    }

    private void returnCredit(RecordChunk chunk) {
      if (chunk.endOffset() > creditedOffset) {
        creditedOffset = chunk.endOffset();
        subscription.returnCredit(chunk.batches().readableBytes());
      }
    }

    private void resumeWaiters() {
      for (int count = waiters.size(); count > 0; count--) {
        waiters.remove().run();
      }
      if (!queuedFetches.isEmpty()) {
        // It may close this cursor, so it must not run inside a callback of its subscription.
        client.getEventLoop().execute(BacklogCursors.this::startQueuedFetches);
      }
    }
  }
}
