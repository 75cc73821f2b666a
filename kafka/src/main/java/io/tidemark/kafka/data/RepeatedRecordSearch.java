package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.BatchScan;
import io.tidemark.kafka.access.Caller;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Searches stored batches for a record with the timestamp and the content of a new batch's first record. */
final class RepeatedRecordSearch implements BatchScan.Visitor {
  private final ByteBuf newBatch;
  private boolean mayRepeat;

  /** {@code newBatch} must stay valid until the search completes. */
  RepeatedRecordSearch(ByteBuf newBatch) {
    this.newBatch = newBatch;
  }

  /** Completes with {@link Response#DONE}, or with a {@link Failure} if the search must be repeated. */
  CompletableFuture<Response> searchBatches(Caller caller, long logId, List<Long> baseOffsets) {
    if (mayRepeat || baseOffsets.isEmpty()) {
      return CompletableFuture.completedFuture(Response.DONE);
    }
    return BatchScan.scanLog(caller, logId, baseOffsets.getFirst(), 0, this).thenCompose(response -> {
      if (response instanceof Failure failure) {
        if (failure.code() != ErrorCode.BELOW_FLOOR) {
          return CompletableFuture.completedFuture(response);
        }
        mayRepeat = true;
      }
      return searchBatches(caller, logId, baseOffsets.subList(1, baseOffsets.size()));
    });
  }

  /** Returns whether an equal record was found, or a batch could not be compared. */
  boolean mayRepeatRecord() {
    return mayRepeat;
  }

  @Override
  public boolean visitBatch(ByteBuf batch, long startOffset, long leaderEpochId) {
    try {
      RecordCursor first = new RecordCursor(newBatch.nioBuffer());
      RecordCursor stored = new RecordCursor(batch.nioBuffer());
      first.advance();
      while (!mayRepeat && stored.advance()) {
        mayRepeat = stored.getTimestamp() == first.getTimestamp() && sliceContent(stored).equals(sliceContent(first));
      }
    } catch (MalformedDataException | CodecUnavailableException _) {
      mayRepeat = true; // The log reports the cause when it validates newBatch.
    }
    return false;
  }

  private static ByteBuffer sliceContent(RecordCursor cursor) {
    return cursor.getBuffer().slice(cursor.getKeyIndex(), cursor.getEndIndex() - cursor.getKeyIndex());
  }
}
