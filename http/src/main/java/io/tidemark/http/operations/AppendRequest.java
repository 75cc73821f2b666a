package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.OperationFailure;
import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.record.RecordBatchBuilder;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The records of one request.
 *
 * @param firstNumber the number of the first record, or {@link AppendSession#NO_NUMBER}
 * @param allowsGaps whether {@code firstNumber} may be above the session's next number
 * @param condition present if the records are one atomic append
 */
record AppendRequest(List<NewRecord> records, long firstNumber, boolean allowsGaps,
    Optional<AppendCondition> condition) {
  AppendRequest {
    // Submitting too much would fail the session, and with it the requests that share it.
    if (condition.isPresent() && (records.size() > Limits.MAX_ATOMIC_RECORDS
        || records.stream().mapToLong(AppendRequest::computeContentBytes).sum() > Limits.MAX_RECORD_BYTES)) {
      throw new HttpFailure(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, ErrorCode.LIMIT_EXCEEDED.name(),
          "an atomic append takes at most " + Limits.MAX_ATOMIC_RECORDS + " records and "
              + Units.formatSize(Limits.MAX_RECORD_BYTES) + "; none of the " + records.size() + " records was stored");
    }
    if (records.isEmpty() && !condition.orElse(AppendCondition.NONE).equals(AppendCondition.NONE)) {
      throw new IllegalArgumentException("the body has no record, so the condition was not checked");
    }
  }

  /** Returns the index of the first record above {@code maxRecordBytes}, or -1. */
  int findOversizedRecord(int maxRecordBytes) {
    return IntStream.range(0, records.size()).filter(index -> computeContentBytes(records.get(index)) > maxRecordBytes)
        .findFirst().orElse(-1);
  }

  /** Refuses the whole request if a record is above {@code maxRecordBytes}. */
  void requireRecordSizes(int maxRecordBytes) {
    int index = findOversizedRecord(maxRecordBytes);
    if (index >= 0) {
      throw new OperationFailure(ErrorCode.RECORD_TOO_LARGE.name(), "record " + (index + 1) + " exceeds "
          + "max-record-bytes=" + maxRecordBytes + ", so no record was stored; split it, or raise the log's setting");
    }
  }

  private static long computeContentBytes(NewRecord record) {
    return RecordBatchBuilder.computeContentBytes(record.key(), record.value(), record.headers());
  }
}
