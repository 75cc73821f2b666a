package io.tidemark.kafka.topic;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a bounded part of a log to find the first record with a given timestamp or a later one. */
final class TimestampScan implements NativeChannel.Receiver {
  private static final int CREDIT_BYTES = 256 << 10;

  sealed interface Result {}

  record Found(long offset, long timestamp) implements Result {}

  /** The scan reached the end of the log. */
  record NotFound() implements Result {}

  /** The scan reached its limit of bytes before {@code nextOffset}. */
  record Unfinished(long nextOffset) implements Result {}

  record Failed(Failure failure) implements Result {}

  private final NativeChannel channel;
  private final long minTimestamp;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private long streamId;
  private long remainingBytes;
  private long nextOffset;
  private long endOffset;

  private TimestampScan(NativeChannel channel, long minTimestamp, long maxBytes) {
    this.channel = channel;
    this.minTimestamp = minTimestamp;
    remainingBytes = maxBytes;
  }

  /** Scans on the channel's loop, from an offset or from {@link LogRequest#FROM_FLOOR}. */
  static CompletableFuture<Result> scanLog(NativeChannel channel, long logId, long fromOffset, long minTimestamp,
      long maxBytes) {
    TimestampScan scan = new TimestampScan(channel, minTimestamp, maxBytes);
    channel.execute(() -> scan.streamId = channel
        .openStream(new LogRequest.Subscribe(logId, fromOffset, false, "", CREDIT_BYTES), Unpooled.EMPTY_BUFFER, scan));
    return scan.result;
  }

  @Override
  public void onResponse(Response response, List<ByteBuf> payload) {
    Result outcome = response instanceof Failure failure ? new Failed(failure) : null;
    if (response instanceof Response.Subscribed subscribed) {
      nextOffset = subscribed.startOffset();
      endOffset = subscribed.endOffset();
    }
    int receivedBytes = 0;
    for (ByteBuf chunk : payload) {
      receivedBytes += chunk.readableBytes();
      outcome = outcome == null ? searchBatches(chunk) : outcome;
      chunk.release();
    }
    remainingBytes -= receivedBytes;
    if (outcome == null && nextOffset < endOffset && remainingBytes > 0) {
      channel.addCredit(streamId, receivedBytes);
      return;
    }
    channel.closeStream(streamId);
    result.complete(outcome != null ? outcome : nextOffset < endOffset ? new Unfinished(nextOffset) : new NotFound());
  }

  private @Nullable Result searchBatches(ByteBuf chunk) {
    for (int index = chunk.readerIndex(); index < chunk.writerIndex(); index += RecordBatches.getSize(chunk, index)) {
      ProducerHeader header = ProducerHeader.readHeader(chunk, index);
      // Some Kafka producers leave the maximum unset.
      if (header.maxTimestamp() >= minTimestamp || header.maxTimestamp() < header.firstTimestamp()) {
        RecordCursor cursor = new RecordCursor(chunk.nioBuffer(index, RecordBatches.getSize(chunk, index)));
        while (cursor.advance()) {
          if (cursor.getOffset() >= nextOffset && cursor.getTimestamp() >= minTimestamp) {
            return new Found(cursor.getOffset(), cursor.getTimestamp());
          }
        }
      }
      nextOffset = RecordBatches.getEndOffset(chunk, index);
    }
    return null;
  }
}
