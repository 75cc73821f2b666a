package io.tidemark.http.operations;

import io.tidemark.api.RecordJson;
import io.tidemark.client.LogRecord;
import io.tidemark.client.PositionToken;
import io.tidemark.client.RecordBatch;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.JsonResponse;
import java.io.IOException;
import java.util.Iterator;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Writes the response of a read, as its arguments {@code base64} and {@code progress} ask. */
final class RecordLines {
  private final Call call;
  private final RecordMemory recordMemory;
  private final boolean base64;
  private final boolean reportsProgress;
  private long remainingCount;
  private long reportedOffset = -1;
  private @Nullable JsonResponse lines;

  RecordLines(Call call, RecordMemory recordMemory, long maxCount) {
    this.call = call;
    this.recordMemory = recordMemory;
    remainingCount = maxCount;
    base64 = call.getArguments().isSet("base64");
    reportsProgress = call.getArguments().isSet("progress");
  }

  /** Sends the status, after which a failure is reported as a line. */
  JsonResponse start() {
    lines = call.startLines();
    return lines;
  }

  boolean acceptsRecords() throws IOException {
    return remainingCount > 0 && call.getExchange().isClientConnected();
  }

  void flush() throws IOException {
    Objects.requireNonNull(lines).flush();
  }

  /** Returns the offset below which all records of {@code batch} are written. No copy outlives this call. */
  long writeRecords(OptionalInt partition, RecordBatch batch, PositionToken token) {
    if (batch.isEmpty()) {
      return batch.nextOffset();
    }
    String tokenText = token.toString();
    try (var _ = recordMemory.reserveHeap(batch, call.getExchange())) {
      Iterator<LogRecord> records = batch.iterator();
      for (; remainingCount > 0 && records.hasNext(); remainingCount--) {
        Objects.requireNonNull(lines)
            .writeLine(generator -> RecordJson.writeRecord(generator, partition, records.next(), tokenText, base64));
      }
      return records.hasNext() ? records.next().offset() : batch.nextOffset();
    }
  }

  /** Reports a position that has changed, also one that a filter has reached without any record. */
  void writeProgress(long nextOffset, PositionToken token) {
    if (reportsProgress && nextOffset > reportedOffset) {
      reportedOffset = nextOffset;
      Objects.requireNonNull(lines).writeLine(generator -> generator.writeStartObject()
          .writeNumberProperty("next_offset", nextOffset).writeStringProperty("position_token", token.toString())
          .writeEndObject());
    }
  }
}
