package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.OperationFailure;
import io.tidemark.api.RecordJson;
import io.tidemark.client.AppendException;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PartitionOffset;
import io.tidemark.client.PartitionedSession;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.routing.Call;
import io.tidemark.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Appends to a partitioned log as a whole. */
final class PartitionedRecords {
  private PartitionedRecords() {}

  /** Returns whether {@code refusal} is that of a partitioned log. Asking first would cost every other log a lookup. */
  static boolean isPartitionedLog(Call call, TidemarkException refusal) {
    return refusal.getCode() == ErrorCode.INVALID_ARGUMENT && call.getAdmin().getPartitionCount(call.getLogName()) > 0;
  }

  static void appendRecords(Call call, List<NewRecord> records) {
    var request = new AppendRequest(records, AppendSession.NO_NUMBER, false, Optional.empty());
    List<CompletableFuture<PartitionOffset>> results = new ArrayList<>();
    try (PartitionedSession session = call.getClient().openPartitionedSession(call.getLogName())) {
      records.stream().findFirst()
          .ifPresent(first -> request.requireRecordSizes(session.getMaxRecordBytes(first.key())));
      records.forEach(record -> results.add(session.append(record)));
    } catch (AppendException e) {
      // A failure to close the session changes no record's outcome.
      if (results.isEmpty()) {
        throw e;
      }
    }
    for (int index = 0; index < results.size(); index++) {
      try {
        results.get(index).join();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof AppendException failure)) {
          throw e;
        }
        throw AppendAttempt.selectStatus(
            OperationFailure.fromFailedLine(failure, index + 1L, results.subList(index + 1, results.size())), index);
      }
    }
    call.sendValue(HttpResponseStatus.OK, generator -> {
      generator.writeStartObject().writeStringProperty("log", call.getLogName()).writeArrayPropertyStart("records");
      results.stream().map(CompletableFuture::join).forEach(position -> RecordJson.writeAcknowledgement(generator,
          OptionalInt.of(position.partition()), position.offset(), null));
      generator.writeEndArray().writeEndObject();
    });
  }
}
