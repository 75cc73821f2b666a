package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.OperationFailure;
import io.tidemark.api.RecordJson;
import io.tidemark.client.AppendException;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PartitionOffset;
import io.tidemark.client.PartitionedSession;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.routing.Call;
import io.tidemark.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** Appends to a partitioned log as a whole. */
final class PartitionedRecords {
  private PartitionedRecords() {}

  /** Returns whether {@code refusal} is that of a partitioned log. Asking first would cost every other log a lookup. */
  static boolean isPartitionedLog(Call call, TidemarkException refusal) {
    return refusal.getCode() == ErrorCode.INVALID_ARGUMENT && call.getAdmin().getPartitionCount(call.getLogName()) > 0;
  }

  static void appendRecords(Call call, List<NewRecord> records) {
    List<CompletableFuture<PartitionOffset>> results = new ArrayList<>();
    try (PartitionedSession session = call.getClient().openPartitionedSession(call.getLogName())) {
      records.forEach(record -> results.add(session.append(record)));
    } catch (AppendException e) {
      boolean isAbsent = results.stream().allMatch(result -> result.isCompletedExceptionally()
          && result.exceptionNow() instanceof AppendException failure && failure.isDefinitelyAbsent());
      throw isAbsent ? e : new OperationFailure(ErrorCode.OUTCOME_UNKNOWN.name(),
          "each partition may have stored a prefix of its records; in one of them, " + e.getMessage());
    }
    call.sendValue(HttpResponseStatus.OK, generator -> {
      generator.writeStartObject().writeStringProperty("log", call.getLogName()).writeArrayPropertyStart("records");
      results.stream().map(CompletableFuture::join).forEach(position -> RecordJson.writeAcknowledgement(generator,
          OptionalInt.of(position.partition()), position.offset(), null));
      generator.writeEndArray().writeEndObject();
    });
  }
}
