package io.tidemark.kafka.topic;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.BatchScan;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import java.util.concurrent.CompletableFuture;

/** Finds the first record with a given timestamp or a later one, and adds what it reads to the index. */
final class TimestampScan implements BatchScan.Visitor {
  /** kafkajs computes a batch's maximum by sorting text, so a lower one may have fewer digits than the true one. */
  private static final long MIN_RELIABLE_MAX_TIMESTAMP = 1_000_000_000_000L;

  private final TimestampIndex index;
  private final long logId;
  private final long minTimestamp;
  private long foundOffset = -1;
  private long foundTimestamp = -1;

  TimestampScan(TimestampIndex index, long logId, long minTimestamp) {
    this.index = index;
    this.logId = logId;
    this.minTimestamp = minTimestamp;
  }

  /** Completes with {@link Response#DONE} or a {@link Failure}. */
  CompletableFuture<Response> searchLog(Caller caller) {
    var query = new LogRequest.Inspect(logId, new Query.GetOffsets());
    return Futures.chainResponse(caller.getChannel().submitRequest(query), Response.Offsets.class, offsets -> {
      TimestampIndex.ScanStart start = index.findScanStart(logId, offsets.floorOffset(), minTimestamp);
      long fromOffset = start.offset() == offsets.floorOffset() ? LogRequest.FROM_FLOOR : start.offset();
      return BatchScan.scanLog(caller, logId, fromOffset, start.historyId(), this).thenCompose(response -> {
        if (response instanceof Failure failure && failure.code() == ErrorCode.HISTORY_DIVERGED) {
          index.removeLog(logId);
          return BatchScan.scanLog(caller, logId, LogRequest.FROM_FLOOR, 0, this);
        }
        return CompletableFuture.completedFuture(response);
      });
    });
  }

  /** Returns -1 if no record matches. */
  long getFoundOffset() {
    return foundOffset;
  }

  /** Returns -1 if no record matches. */
  long getFoundTimestamp() {
    return foundTimestamp;
  }

  @Override
  public boolean visitBatch(ByteBuf batch, long startOffset, long historyId) {
    ProducerHeader header = ProducerHeader.readHeader(batch, 0);
    long maxTimestamp = header.maxTimestamp();
    if (maxTimestamp >= minTimestamp || maxTimestamp < Math.max(header.firstTimestamp(), MIN_RELIABLE_MAX_TIMESTAMP)) {
      maxTimestamp = searchRecords(batch, startOffset);
    }
    index.addBatch(logId, new TimestampIndex.Range(RecordBatches.getBaseOffset(batch, 0),
        RecordBatches.getEndOffset(batch, 0), batch.readableBytes(), maxTimestamp, historyId));
    return foundOffset < 0;
  }

  /** Returns the highest timestamp in the batch. */
  private long searchRecords(ByteBuf batch, long startOffset) {
    long maxTimestamp = Long.MIN_VALUE;
    RecordCursor cursor = new RecordCursor(batch.nioBuffer());
    while (cursor.advance()) {
      maxTimestamp = Math.max(maxTimestamp, cursor.getTimestamp());
      if (foundOffset < 0 && cursor.getOffset() >= startOffset && cursor.getTimestamp() >= minTimestamp) {
        foundOffset = cursor.getOffset();
        foundTimestamp = cursor.getTimestamp();
      }
    }
    return maxTimestamp;
  }
}
