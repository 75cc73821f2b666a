package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.server.runtime.ReadMeter;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.MemoryQuota;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One reader's position and credit, owned by its connection's event loop. A reader at the end of the log is sent the
 * buffers that all such readers share; one that is behind asks the source for records until it has caught up. One
 * that fetches blocks is sent only what it requests.
 */
public final class Subscription {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  /** No subscription adds to a connection that has queued this much, so one client cannot take the node's quota. */
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  /** Less may only be waiting for the end of the event loop's iteration. */
  private static final int MIN_CONGESTED_BYTES = 16 << 10;
  /** The heap objects with which a connection queues a shared buffer. */
  private static final int VIEW_BYTES = 256;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  /** For how long a reader counts as current after it was. */
  private static final long CURRENT_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Connection connection;
  private final long requestId;
  private final LogRequest.Subscribe request;
  private final Runnable onClosed;
  private final MemoryQuota quota;
  /** The number of reservations whose records have yet to leave the node. */
  private final AtomicInteger unsentCount = new AtomicInteger();
  /** The end of the records that were sent, for other threads. */
  private volatile long sentOffset;

  private @Nullable SubscriberGroup group;
  private @Nullable FilteredSender filteredSender;
  /** Present from the first request for blocks. */
  private @Nullable BlockCursor blocks;
  private long nextOffset;
  private boolean hasExhaustedCredit;
  private long visibleOffset;
  private long visiblePosition = SourceState.NO_POSITION;
  private long currentUntilNanos;
  private long creditBytes;
  /** Set from the request for a read's memory until the read completes. */
  private MemoryQuota.@Nullable Reservation readReservation;
  /** An entry is read whole, so a read can be larger than requested. */
  private long lastReadBytes;
  private volatile boolean retryScheduled;
  private boolean closed;

  public Subscription(Connection connection, long requestId, LogRequest.Subscribe request, MemoryQuota quota,
      Runnable onClosed) {
    this.quota = quota;
    this.connection = connection;
    this.requestId = requestId;
    this.request = request;
    this.onClosed = onClosed;
    currentUntilNanos = connection.getEventLoop().getNanoTime();
    creditBytes = Math.min(request.creditBytes(), Limits.MAX_CREDIT_BYTES);
  }

  public void addCredit(int bytes) {
    creditBytes = Math.min(creditBytes + bytes, Limits.MAX_CREDIT_BYTES);
    readIfBehind();
  }

  public void fetchBlocks(StreamControl.FetchBlocks fetch) {
    blocks = blocks == null ? new BlockCursor() : blocks;
    if (visiblePosition == SourceState.NO_POSITION || filteredSender != null || !blocks.addFetch(fetch)) {
      fail(Failure.of(ErrorCode.INVALID_ARGUMENT, fetch + " needs an open, unfiltered subscription to a source of"
          + " blocks, a range and an offset from 0, an unused fetchId, and at most "
          + StreamControl.FetchBlocks.MAX_OPEN_COUNT + " open requests"));
    } else {
      readIfBehind();
    }
  }

  public void cancelFetch(long fetchId) {
    if (blocks != null) {
      blocks.removeFetch(fetchId);
    }
  }

  /** Ends the subscription with an error, in a later task. May be called from any thread. */
  public void fail(Failure failure) {
    getEventLoop().execute(() -> failImmediately(failure));
  }

  /** Ends the request for blocks that {@code read} continues, or else the subscription. Callable from any thread. */
  void refuseRead(PendingRead read, Failure failure) {
    getEventLoop().execute(() -> {
      if (blocks == null || closed) {
        failImmediately(failure);
        return;
      }
      if (read.fetch() != null && blocks.isOpen(read.fetch())) {
        blocks.removeFetch(read.fetch().fetchId());
        connection.send(requestId, new ReadResponse.FetchRefused(read.fetch().fetchId(), failure));
      }
      onReadDeferred();
      resumeRead();
    });
  }

  void failImmediately(Failure failure) {
    if (!closed) {
      connection.send(requestId, failure);
      close();
    }
  }

  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (readReservation != null) {
      readReservation.close();
      readReservation = null;
    }
    onClosed.run();
    if (group != null) {
      group.removeSubscription(this);
    }
  }

  public LogRequest.Subscribe getRequest() {
    return request;
  }

  long getSentOffset() {
    return sentOffset;
  }

  void setSentOffset(long offset) {
    sentOffset = offset;
  }

  MemoryQuota getQuota() {
    return quota;
  }

  EventLoop getEventLoop() {
    return connection.getEventLoop();
  }

  void start(SubscriberGroup owner, ReadResponse.Subscribed opening) {
    if (closed) {
      owner.removeSubscription(this);
      return;
    }
    group = owner;
    nextOffset = opening.startOffset();
    visibleOffset = opening.endOffset();
    visiblePosition = opening.endPosition().orElse(SourceState.NO_POSITION);
    if (!request.filter().matchesAll()) {
      filteredSender = owner.getFanOut().createFilteredSender(this, nextOffset, this::sendFilteredMessage);
    }
    connection.send(requestId, opening);
    readIfBehind();
  }

  /** Sends those of {@code chunks} that continue the subscription, as far as the credit and the memory go. */
  void offerRecords(List<RecordChunk> chunks, SourceState state) {
    if (blocks == null ? nextOffset >= visibleOffset : blocks.selectFetch(visibleOffset, visiblePosition) == null) {
      currentUntilNanos = getEventLoop().getNanoTime() + CURRENT_GRACE_NANOS;
    }
    recordState(state);
    pushChunks(chunks, new ReadResponse.Records(state.visibleOffset(), state.isLeader()));
    readIfBehind();
  }

  private void pushChunks(List<RecordChunk> chunks, ReadResponse.Records header) {
    if (readReservation != null || closed || blocks != null || isBackedUp()) {
      return;
    }
    List<RecordChunk> selected = selectChunks(chunks);
    if (!selected.isEmpty()) {
      // These records are in memory already, so a current reader does not wait for the memory that paused ones hold.
      MemoryQuota.Reservation reservation = quota.tryOverdraw(filteredSender != null ? sumBytes(selected) : 0);
      if (reservation != null) {
        shareChunks(selected, reservation);
        sendChunks(selected, header, reservation);
      }
    }
  }

  /** {@code isCached} is whether other readers get the same buffers for these offsets. */
  void onReadCompleted(PendingRead read, List<RecordChunk> chunks, SourceState state, boolean isCached) {
    recordState(state);
    MemoryQuota.Reservation reservation = readReservation;
    readReservation = null;
    if (reservation != null) {
      // The chunks of a read share one buffer, so those beyond the credit stay allocated too.
      lastReadBytes = sumBytes(chunks);
      if (lastReadBytes > 2 * reservation.getSizeBytes()) {
        reservation.close();
        reservation = reserveMemory(lastReadBytes);
      }
      if (reservation.isGranted()) {
        reservation.resize(lastReadBytes);
        if (blocks != null) {
          sendParts(blocks, read.fetch(), chunks, reservation);
        } else {
          List<RecordChunk> selected = selectChunks(chunks);
          if (isCached) {
            shareChunks(selected, reservation);
          }
          sendChunks(selected, new ReadResponse.Records(state.visibleOffset(), state.isLeader()), reservation);
        }
        readIfBehind();
      } else {
        readWhenGranted(read, reservation);
      }
    }
    RecordChunk.releaseAll(chunks);
  }

  /** Returns the memory of a read that waits for the source. {@link #resumeRead} or a failure follows. */
  void onReadDeferred() {
    if (readReservation != null) {
      readReservation.close();
    }
  }

  void resumeRead() {
    readReservation = null;
    readIfBehind();
  }

  private void recordState(SourceState state) {
    visibleOffset = Math.max(visibleOffset, state.visibleOffset());
    visiblePosition = Math.max(visiblePosition, state.visiblePosition());
  }

  /** Like {@link #sendChunks}. The read may have begun before {@code fetch} was cancelled, or before any request. */
  private void sendParts(BlockCursor cursor, BlockCursor.@Nullable Fetch fetch, List<RecordChunk> chunks,
      MemoryQuota.Reservation reservation) {
    List<BlockCursor.Part> parts =
        fetch != null && cursor.isOpen(fetch) ? BlockCursor.createParts(fetch, chunks, creditBytes) : List.of();
    long sizeBytes = parts.stream().mapToLong(BlockCursor.Part::sizeBytes).sum();
    if (fetch == null || parts.isEmpty() || !ReadMeter.admitRecords(connection, sizeBytes)) {
      reservation.close();
      return;
    }
    cursor.recordSent(fetch, parts.getLast().header());
    creditBytes -= sizeBytes;
    if (sizeBytes == 0) {
      reservation.close();
    } else {
      unsentCount.incrementAndGet();
      reservation.watchProgress(connection::getSendProgress, connection::close);
    }
    long remainingBytes = sizeBytes;
    for (BlockCursor.Part part : parts) {
      List<ByteBuf> payload = new ArrayList<>();
      part.batches().forEach(batches -> payload.add(batches.slice().retain()));
      remainingBytes -= part.sizeBytes();
      if (remainingBytes == 0 && !payload.isEmpty()) {
        payload.add(reservation.attachTo(payload.removeLast(), this::onChunksSent));
      }
      connection.send(requestId,
          new ReadResponse.BlockData(fetch.fetchId(), part.header(), visibleOffset, visiblePosition), payload);
    }
  }

  /** Charges {@code chunks} once for all readers, and {@code reservation} only for its views of them. */
  private void shareChunks(List<RecordChunk> chunks, MemoryQuota.Reservation reservation) {
    if (filteredSender != null) {
      return;
    }
    FanOut fanOut = Objects.requireNonNull(group).getFanOut();
    List<MemoryQuota.SharedBuffer> buffers = new ArrayList<>(chunks.size());
    long viewBytes = 0;
    for (RecordChunk chunk : chunks) {
      buffers.add(new MemoryQuota.SharedBuffer(fanOut, chunk.endOffset(), chunk.batches().readableBytes()));
      viewBytes += Math.min(VIEW_BYTES, chunk.batches().readableBytes());
    }
    reservation.shareBuffers(buffers);
    reservation.resize(viewBytes);
  }

  private List<RecordChunk> selectChunks(List<RecordChunk> chunks) {
    List<RecordChunk> selected = new ArrayList<>(chunks.size());
    long offset = nextOffset;
    long remainingBytes = creditBytes;
    for (RecordChunk chunk : chunks) {
      if (chunk.firstOffset() <= offset && offset < chunk.endOffset() && remainingBytes > 0) {
        // A read of the backlog can end within a joined chunk.
        selected.add(chunk.firstOffset() == offset ? chunk : chunk.sliceFrom(offset));
        offset = chunk.endOffset();
        remainingBytes -= selected.getLast().batches().readableBytes();
      }
    }
    return selected;
  }

  /** Takes over {@code reservation}, which lasts until the last of the chunks has left the node. */
  private void sendChunks(List<RecordChunk> chunks, ReadResponse.Records header, MemoryQuota.Reservation reservation) {
    // A filtered message is charged once its size is known.
    if (chunks.isEmpty() || !ReadMeter.admitRecords(connection, filteredSender == null ? sumBytes(chunks) : 0)) {
      reservation.close();
      return;
    }
    unsentCount.incrementAndGet();
    reservation.watchProgress(connection::getSendProgress, connection::close);
    boolean isCongested = hasExhaustedCredit || connection.getQueuedBytes() > MIN_CONGESTED_BYTES;
    int startIndex = 0;
    long messageBytes = 0;
    for (int index = 0; index < chunks.size(); index++) {
      RecordChunk chunk = chunks.get(index);
      messageBytes += chunk.batches().readableBytes();
      boolean isLast = index == chunks.size() - 1;
      // A message has one leadership, so that one position token is exact for each of its records.
      if (isLast || messageBytes >= MAX_MESSAGE_BYTES
          || chunks.get(index + 1).leaderEpochId() != chunk.leaderEpochId()) {
        sendMessage(chunks.subList(startIndex, index + 1), header, isCongested, isLast ? reservation : null);
        creditBytes -= messageBytes;
        startIndex = index + 1;
        messageBytes = 0;
      }
    }
    hasExhaustedCredit = creditBytes <= 0;
    sentOffset = chunks.getLast().endOffset();
  }

  private void sendMessage(List<RecordChunk> chunks, ReadResponse.Records header, boolean isCongested,
      MemoryQuota.@Nullable Reservation reservation) {
    RecordChunk last = chunks.getLast();
    List<ByteBuf> payload = new ArrayList<>();
    chunks.forEach(chunk -> payload.add(chunk.batches().slice().retain()));
    nextOffset = last.endOffset();
    var message =
        new ReadResponse.Records(header.visibleOffset(), header.fromLeader(), last.leaderEpochId(), isCongested);
    if (filteredSender != null) {
      filteredSender.submitMessage(message, payload, reservation, this::onChunksSent);
      return;
    }
    if (reservation != null) {
      payload.add(reservation.attachTo(payload.removeLast(), this::onChunksSent));
    }
    connection.send(requestId, message, payload);
  }

  private void sendFilteredMessage(ReadResponse.Records message, ByteBuf batches) {
    if (closed) {
      batches.release();
    } else {
      connection.send(requestId, message, List.of(batches));
    }
  }

  /** Called on any thread. */
  private void onChunksSent() {
    if (unsentCount.decrementAndGet() == 0 && retryScheduled) {
      getEventLoop().execute(this::readIfBehind);
    }
  }

  /** Returns whether the reader should first take what it was sent. */
  private boolean isBackedUp() {
    return connection.getQueuedBytes() >= MAX_QUEUED_BYTES || (unsentCount.get() > 0 && quota.isUnderPressure());
  }

  private void readIfBehind() {
    if (group == null || closed || readReservation != null || creditBytes <= 0) {
      return;
    }
    BlockCursor.Fetch fetch = blocks == null ? null : blocks.selectFetch(visibleOffset, visiblePosition);
    boolean isBehind = blocks == null ? nextOffset < visibleOffset : fetch != null;
    if (isBackedUp() && isBehind) {
      scheduleRetry();
    } else if (isBehind) {
      int readBytes = quota.isUnderPressure()
          ? BacklogReader.MIN_READ_BYTES
          : Math.clamp(creditBytes,
              BacklogReader.MIN_READ_BYTES, BacklogReader.MAX_READ_BYTES);
      PendingRead read = blocks == null || fetch == null
          ? new PendingRead(this, nextOffset, null, readBytes)
          : new PendingRead(this, fetch.fromOffset(), fetch, blocks.computeReadBytes(fetch, readBytes));
      readWhenGranted(read, reserveMemory(Math.max(read.maxBytes(), lastReadBytes)));
    }
  }

  /** A reader that has only missed a push does not queue behind the paused readers, each of which takes seconds. */
  private MemoryQuota.Reservation reserveMemory(long sizeBytes) {
    MemoryQuota.Reservation overdraft = getEventLoop().getNanoTime() - currentUntilNanos < 0
        ? quota.tryOverdraw(sizeBytes)
        : null;
    return overdraft != null ? overdraft : quota.reserve(sizeBytes);
  }

  private void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      getEventLoop().schedule(RETRY_DELAY_NANOS, () -> {
        retryScheduled = false;
        readIfBehind();
      });
    }
  }

  private void readWhenGranted(PendingRead read, MemoryQuota.Reservation reservation) {
    readReservation = reservation;
    FanOut fanOut = Objects.requireNonNull(group).getFanOut();
    reservation.runWhenGranted(() -> fanOut.submitRead(read));
  }

  private static long sumBytes(List<RecordChunk> chunks) {
    long sizeBytes = 0;
    for (RecordChunk chunk : chunks) {
      sizeBytes += chunk.batches().readableBytes();
    }
    return sizeBytes;
  }
}
