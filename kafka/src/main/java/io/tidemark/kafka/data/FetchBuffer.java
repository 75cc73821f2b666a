package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.server.runtime.DecompressionScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A native subscription that runs ahead of one connection's fetches from one log. At the end of the log it holds the
 * buffers that all readers share, so a fetch is answered on the connection's loop without a visit to the replica.
 */
final class FetchBuffer implements NativeChannel.Receiver {
  private final NativeChannel channel;
  private final Runnable onChanged;
  private final Response.LogLocation log;
  private final long streamId;
  private final Deque<ByteBuf> chunks = new ArrayDeque<>();
  private int creditBytes;
  /** The part of {@code creditBytes} that was added for a backlog. */
  private int addedCreditBytes;
  private long nextOffset;
  private long visibleOffset = -1;
  private long bufferedBytes;
  /** Below it, release 0.1.0 may have stored batches that Kafka clients cannot decompress. */
  private long unverifiedEndOffset;
  private @Nullable Failure failure;
  private int idleCheckCount;
  /** Whether the credit has run out since the reader last caught up. No message then reports the visible offset. */
  private boolean mayLag;
  private boolean refreshing;
  /** The end of the last lost range that was dropped. The client stays at its start until it gets a batch. */
  private long gapEndOffset;

  FetchBuffer(NativeChannel channel, Response.LogLocation log, long fromOffset, int creditBytes,
      Runnable onChanged) {
    this.channel = channel;
    this.onChanged = onChanged;
    this.creditBytes = creditBytes;
    this.log = log;
    nextOffset = fromOffset;
    streamId = channel.openStream(new LogRequest.Subscribe(log.logId(), fromOffset, false, "", creditBytes),
        Unpooled.EMPTY_BUFFER, this);
  }

  @Override
  public void onResponse(Response response, List<ByteBuf> payload) {
    switch (response) {
      case ReadResponse.Subscribed subscribed -> {
        visibleOffset = subscribed.endOffset();
        unverifiedEndOffset = hasFormat1Origin(subscribed) ? subscribed.endOffset() : 0;
      }
      case ReadResponse.Records records -> visibleOffset = Math.max(visibleOffset, records.visibleOffset());
      default -> failure = (Failure) response;
    }
    for (ByteBuf chunk : payload) {
      // The sender may share the buffer, indexes included, with other subscriptions.
      chunks.add(chunk.slice());
      bufferedBytes += chunk.readableBytes();
    }
    mayLag |= bufferedBytes >= creditBytes;
    onChanged.run();
  }

  /** Only the id of a log that was created in format 1 has no random part. */
  private boolean hasFormat1Origin(ReadResponse.Subscribed subscribed) {
    return Stream
        .concat(Stream.of(log.logId()), subscribed.version().stream().flatMap(it -> it.formerLogIds().stream()))
        .anyMatch(logId -> LogDescriptor.getCreationVersion(logId) == logId);
  }

  /**
   * Asks the replica for the visible offset, unless the subscription keeps it current.
   *
   * @param hasReadQuota whether the subscription's credit may be withheld
   */
  void refreshVisibleOffset(boolean hasReadQuota) {
    if (!mayLag && !hasReadQuota || getVisibleOffset() < 0 || refreshing || failure != null) {
      return;
    }
    refreshing = true;
    channel.submitRequest(new LogRequest.Inspect(log.logId(), new Query.GetOffsets()), Unpooled.EMPTY_BUFFER)
        .thenAccept(response -> {
          refreshing = false;
          if (response instanceof Response.Offsets offsets) {
            visibleOffset = Math.max(visibleOffset, offsets.endOffset());
            mayLag = nextOffset < visibleOffset;
          } else {
            failure = (Failure) response;
            close();
          }
          onChanged.run();
        });
  }

  boolean isRefreshing() {
    return refreshing;
  }

  /** Returns the offset of the fetch that this buffer can serve. */
  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the replica's visible offset, or -1 until the subscription has passed its barrier. */
  long getVisibleOffset() {
    return visibleOffset;
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns whether the credit, and not the log, has limited the latest fetches. */
  boolean hasBacklog() {
    return mayLag && nextOffset < visibleOffset;
  }

  int getCreditBytes() {
    return creditBytes;
  }

  int getAddedCreditBytes() {
    return addedCreditBytes;
  }

  /** Lets the subscription run {@code sizeBytes} further ahead. */
  void raiseCredit(int sizeBytes) {
    creditBytes += sizeBytes;
    addedCreditBytes += sizeBytes;
    channel.addCredit(streamId, sizeBytes);
  }

  boolean isFull() {
    return getBufferedBytes() >= creditBytes;
  }

  /** Returns what ended the subscription, once the records before it have been taken. */
  @Nullable
  Failure getFailure() {
    return chunks.isEmpty() ? failure : null;
  }

  /** Returns the number of calls, this one included, since a fetch last used this buffer. */
  int countIdleCheck() {
    return ++idleCheckCount;
  }

  void markUsed() {
    idleCheckCount = 0;
  }

  /**
   * Removes whole batches within {@code maxBytes}; with {@code mustProgress}, at least one if there is any. A batch
   * that Kafka clients cannot decompress is returned alone and uncompressed, and may then exceed {@code maxBytes}.
   */
  List<ByteBuf> takeBatches(long maxBytes, boolean mustProgress) {
    if (chunks.isEmpty() && gapEndOffset > nextOffset && gapEndOffset >= visibleOffset) {
      return List.of(takeEmptyBatch());
    }
    dropLeadingGaps();
    List<ByteBuf> taken = new ArrayList<>();
    int takenBytes = 0;
    long startNanos = channel.getEventLoop().getNanoTime();
    while (!chunks.isEmpty()) {
      ByteBuf chunk = chunks.getFirst();
      int endIndex = chunk.readerIndex();
      while (endIndex < chunk.writerIndex()) {
        int size = RecordBatches.getSize(chunk, endIndex);
        if (takenBytes + size > maxBytes && !(mustProgress && takenBytes == 0)
            || RecordBatches.isGap(chunk, endIndex)) {
          break;
        }
        if (nextOffset < unverifiedEndOffset) {
          Optional<ByteBuf> converted = RecordBatches.convertIfUnportable(chunk.slice(endIndex, size));
          if (takenBytes > 0 && (converted.isPresent()
              || channel.getEventLoop().getNanoTime() - startNanos > DecompressionScheduler.TIME_SLICE_NANOS)) {
            break;
          }
          if (converted.isPresent()) {
            nextOffset = dropFirstBatch();
            return List.of(converted.get());
          }
        }
        nextOffset = RecordBatches.getEndOffset(chunk, endIndex);
        takenBytes += size;
        endIndex += size;
      }
      if (endIndex < chunk.writerIndex()) {
        if (endIndex > chunk.readerIndex()) {
          taken.add(chunk.readSlice(endIndex - chunk.readerIndex()).retain());
        }
        break;
      }
      taken.add(chunks.removeFirst());
    }
    if (takenBytes > 0) {
      bufferedBytes -= takenBytes;
      channel.addCredit(streamId, takenBytes);
    }
    return taken;
  }

  /** Clients cross a lost range as they cross compacted offsets, by the base offset of the next batch. */
  private void dropLeadingGaps() {
    while (!chunks.isEmpty() && RecordBatches.isGap(chunks.getFirst(), chunks.getFirst().readerIndex())) {
      gapEndOffset = dropFirstBatch();
    }
  }

  /**
   * Moves the client to the end of a lost range that no record follows, which Kafka Streams awaits before it runs.
   * kafkajs ignores the batch and fetches again, so it is sent only by a fetch that has waited for records.
   */
  private ByteBuf takeEmptyBatch() {
    var builder = new RecordBatchBuilder(Unpooled.buffer(RecordBatches.HEADER_BYTES));
    builder.skipOffsetsBelow(1);
    ByteBuf batch = builder.finishBatch();
    RecordBatches.setBaseOffset(batch, 0, gapEndOffset - 1);
    nextOffset = gapEndOffset;
    return batch;
  }

  /** Returns the end offset of the dropped batch. */
  private long dropFirstBatch() {
    ByteBuf chunk = chunks.getFirst();
    long endOffset = RecordBatches.getEndOffset(chunk, chunk.readerIndex());
    int sizeBytes = RecordBatches.getSize(chunk, chunk.readerIndex());
    if (!chunk.skipBytes(sizeBytes).isReadable()) {
      chunks.removeFirst().release();
    }
    bufferedBytes -= sizeBytes;
    channel.addCredit(streamId, sizeBytes);
    return endOffset;
  }

  void close() {
    channel.closeStream(streamId);
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    bufferedBytes = 0;
  }
}
