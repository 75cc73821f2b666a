package io.tidemark.kafka.access;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes the stored batches of a log to a visitor, on the loop of a connection and with the rights of the node. */
public final class BatchScan implements NativeChannel.Receiver {
  private static final int CREDIT_BYTES = 256 << 10;
  /** After this time the scan yields the loop, since a small chunk may take seconds to decompress. */
  private static final long TIME_SLICE_NANOS = 5_000_000;
  private static final long YIELD_NANOS = 100_000;

  /** Receives the batches in order. The first one may begin before {@code startOffset}. */
  @FunctionalInterface
  public interface Visitor {
    /** Returns whether the scan continues. {@code batch} begins at index 0, and is valid only during the call. */
    boolean visitBatch(ByteBuf batch, long startOffset, long leaderEpochId);
  }

  private record Chunk(ByteBuf bytes, long leaderEpochId) {}

  private final Caller caller;
  private final NativeChannel channel;
  private final Visitor visitor;
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private final CompletableFuture<Response> result = new CompletableFuture<>();
  private long streamId;
  private long nextOffset;
  private long endOffset;
  private int visitedBytes;
  private boolean isYielding;

  private BatchScan(Caller caller, Visitor visitor) {
    this.caller = caller;
    this.visitor = visitor;
    channel = caller.openNodeChannel();
  }

  /**
   * Scans from an offset or from {@link LogRequest#FROM_FLOOR}, at most to the current end of the log. Completes on the
   * loop, with {@link Response#DONE} or a {@link Failure}.
   *
   * @param leaderEpochId see {@link LogRequest.Subscribe#leaderEpochId}
   */
  public static CompletableFuture<Response> scanLog(Caller caller, long logId, long fromOffset, long leaderEpochId,
      Visitor visitor) {
    BatchScan scan = new BatchScan(caller, visitor);
    var request = new LogRequest.Subscribe(logId, fromOffset, false, "", CREDIT_BYTES, leaderEpochId);
    scan.channel.execute(() -> scan.streamId = scan.channel.openStream(request, Unpooled.EMPTY_BUFFER, scan));
    return scan.result;
  }

  @Override
  public void onResponse(Response response, List<ByteBuf> payload) {
    long leaderEpochId = response instanceof ReadResponse.Records records ? records.leaderEpochId() : 0;
    payload.forEach(bytes -> chunks.add(new Chunk(bytes, leaderEpochId)));
    if (response instanceof ReadResponse.Subscribed subscribed) {
      nextOffset = subscribed.startOffset();
      endOffset = subscribed.endOffset();
    }
    if (response instanceof Failure) {
      finishScan(response);
    } else if (!isYielding) {
      scheduleVisit();
    }
  }

  /** All scans of a loop share its time slices. The connection may move to another loop while the task waits. */
  private void scheduleVisit() {
    isYielding = true;
    caller.getDecompressionScheduler().submitTask(() -> channel.execute(this::visitChunks));
  }

  private void visitChunks() {
    isYielding = false;
    long startNanos = channel.getEventLoop().getNanoTime();
    while (!result.isDone()) {
      if (caller.getChannel().isClosed()) {
        finishScan(Failure.of(ErrorCode.CLOSED, "the Kafka connection is closed"));
      } else if (nextOffset >= endOffset) {
        finishScan(Response.DONE);
      } else if (chunks.isEmpty()) {
        channel.addCredit(streamId, visitedBytes);
        visitedBytes = 0;
        return;
      } else if (channel.getEventLoop().getNanoTime() - startNanos > TIME_SLICE_NANOS) {
        isYielding = true;
        channel.schedule(YIELD_NANOS, this::scheduleVisit);
        return;
      } else {
        visitNextBatch(chunks.getFirst());
      }
    }
  }

  private void visitNextBatch(Chunk chunk) {
    ByteBuf bytes = chunk.bytes();
    if (!bytes.isReadable()) {
      chunks.removeFirst().bytes().release();
      return;
    }
    ByteBuf batch = bytes.readSlice(RecordBatches.getSize(bytes, bytes.readerIndex()));
    visitedBytes += batch.readableBytes();
    try {
      if (RecordBatches.isGap(batch, 0) || visitor.visitBatch(batch, nextOffset, chunk.leaderEpochId())) {
        nextOffset = RecordBatches.getEndOffset(batch, 0);
      } else {
        finishScan(Response.DONE);
      }
    } catch (CodecUnavailableException e) {
      finishScan(Failure.createCodecRefusal(e));
    } catch (MalformedDataException e) {
      finishScan(Failure.of(ErrorCode.CORRUPT_DATA,
          "cannot decode the batch at offset " + nextOffset + ": " + e.getMessage()));
    }
  }

  private void finishScan(Response response) {
    channel.closeStream(streamId);
    chunks.forEach(chunk -> chunk.bytes().release());
    chunks.clear();
    result.complete(response);
  }
}
