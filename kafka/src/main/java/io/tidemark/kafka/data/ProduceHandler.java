package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.server.metrics.KafkaRefusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes the batches of one connection to their logs, in the order of arrival. Used on the connection's loop. */
public final class ProduceHandler {
  /** Earlier versions carry message sets. They are advertised only because librdkafka otherwise does not compress. */
  private static final int FIRST_SERVED_VERSION = 3;
  public static final String NO_TRANSACTIONS = "Tidemark has no transactions; remove transactional.id";

  private record Outcome(KafkaError error, long baseOffset, @Nullable String message) {}

  private final Caller caller;
  private final Refusals refusals;
  private boolean resolving;

  public ProduceHandler(Caller caller, Refusals refusals) {
    this.caller = caller;
    this.refusals = refusals;
  }

  /** Returns whether the last request is with its logs, so that the next one cannot overtake it. */
  public boolean isSubmitted() {
    return !resolving;
  }

  /** Every value of acks waits for the commit. Only closing the connection can refuse acks=0. */
  public CompletableFuture<Reply> handleProduce(Request request) {
    if (request.getVersion() < FIRST_SERVED_VERSION) {
      throw new MalformedDataException("version " + request.getVersion() + " of Produce has no record batches");
    }
    boolean isTransactional = request.readNullableString() != null;
    int acks = request.readShort();
    request.skipBytes(Integer.BYTES); // The timeout: a leader without a majority steps down, and answers then.
    List<Partition<ByteBuf>> batches = request.readPartitions(request::readSlice);
    if (acks == 0) {
      refusals.recordRefusal(KafkaRefusal.ACKS_ZERO, request, batches.isEmpty() ? "" : batches.getFirst().topic(),
          "acks=0 cannot report a lost record, so nothing was stored; set acks=all");
      caller.getChannel().close();
      return CompletableFuture.completedFuture(_ -> {});
    }
    if (isTransactional) {
      Outcome refusal = new Outcome(KafkaError.INVALID_RECORD, -1, NO_TRANSACTIONS);
      return CompletableFuture.completedFuture(createReply(batches.stream().map(it -> it.withValue(refusal)).toList()));
    }
    resolving = false;
    return Futures.mapPartitions(batches, batch -> submitBatch(request, batch)).thenApply(ProduceHandler::createReply);
  }

  private CompletableFuture<Outcome> submitBatch(Request request, Partition<ByteBuf> batch) {
    ByteBuf bytes = batch.value();
    boolean hasOneRecord = bytes.readableBytes() >= RecordBatches.HEADER_BYTES
        && RecordBatches.getRecordCount(bytes, bytes.readerIndex()) == 1;
    Response.LogLocation known = caller.findKnownLog(batch);
    CompletableFuture<Response> result;
    if (known != null) {
      result = caller.getChannel().submitRequest(new LogRequest.Produce(known.logId()), bytes);
    } else {
      resolving = true;
      bytes.retain();
      result = caller.resolvePartition(batch).thenComposeAsync(response -> {
        try {
          return response instanceof Response.LogLocation location
              ? caller.getChannel().submitRequest(new LogRequest.Produce(location.logId()), bytes)
              : CompletableFuture.completedFuture(response);
        } finally {
          bytes.release();
        }
      }, caller.getChannel());
    }
    return result.thenApply(response -> response instanceof Failure failure
        ? translateFailure(request, batch.topic(), failure, hasOneRecord)
        : new Outcome(KafkaError.NONE, ((Response.Appended) response).baseOffset(), null));
  }

  private Outcome translateFailure(Request request, String topic, Failure failure, boolean hasOneRecord) {
    caller.checkLocation(topic, failure);
    KafkaError error = switch (failure.code()) {
      case NOT_LEADER, REPLICA_UNAVAILABLE -> KafkaError.NOT_LEADER_OR_FOLLOWER;
      case SESSION_EXPIRED, SESSION_FENCED -> KafkaError.PRODUCER_FENCED;
      case OUTCOME_UNKNOWN -> KafkaError.INVALID_RECORD;
      // The Java client answers MESSAGE_TOO_LARGE by splitting to batch.size, which may never isolate the record.
      case RECORD_TOO_LARGE -> hasOneRecord ? KafkaError.MESSAGE_TOO_LARGE : KafkaError.INVALID_RECORD;
      default -> KafkaError.fromResponse(failure, KafkaError.NOT_ENOUGH_REPLICAS, KafkaError.INVALID_RECORD);
    };
    if (!failure.code().isRetriable()) {
      refusals.recordRefusal(KafkaRefusal.PRODUCE, request, topic, failure.message());
    }
    return new Outcome(error, -1, failure.message());
  }

  private static Reply createReply(List<Partition<Outcome>> outcomes) {
    return output -> output.writePartitions(outcomes, outcome -> output.writeError(outcome.error())
        .writeLong(outcome.baseOffset())
        .writeLong(-1) // Log append time.
        .writeLongSince(5, -1) // Log start offset.
        .writeIntSince(8, 0) // Errors of single records.
        .writeStringSince(8, outcome.message())).writeThrottleTime(1);
  }
}
