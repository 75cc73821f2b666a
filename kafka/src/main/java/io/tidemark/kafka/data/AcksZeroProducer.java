package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.transport.MemoryQuota;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stands in for a producer with acks=0, which neither numbers its batches nor sends them again. Under an id and
 * sequences of this connection, the log stores them in order although those that it asks to retry are retried. Used on
 * the connection's loop.
 */
final class AcksZeroProducer {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  /** Below the request timeouts of clients, which would otherwise continue on a second connection. */
  private static final long RETRY_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final Caller caller;
  private final ProducerIds producerIds;
  private final Map<Long, LogRequest.ProducerSequence> nextSequencesByLogId = new HashMap<>();

  AcksZeroProducer(Caller caller, ProducerIds producerIds) {
    this.caller = caller;
    this.producerIds = producerIds;
  }

  /** After a failure the log accepts no later batch of this object, so the connection must close. */
  CompletableFuture<Response> submitBatch(Response.LogLocation location, ByteBuf batch, int recordCount) {
    LogRequest.ProducerSequence next = nextSequencesByLogId.computeIfAbsent(location.logId(),
        _ -> new LogRequest.ProducerSequence(producerIds.allocateId(), 0));
    nextSequencesByLogId.put(location.logId(),
        new LogRequest.ProducerSequence(next.producerId(), (next.sequence() + recordCount) & Integer.MAX_VALUE));
    CompletableFuture<Response> result = new CompletableFuture<>();
    sendAttempt(location, new LogRequest.Produce(location.logId(), 0, Optional.of(next)), batch.retain(),
        caller.getChannel().getEventLoop().getNanoTime() + RETRY_TIMEOUT_NANOS, result);
    return result.whenComplete((_, _) -> batch.release());
  }

  private void sendAttempt(Response.LogLocation location, LogRequest.Produce request, ByteBuf batch, long deadlineNanos,
      CompletableFuture<Response> result) {
    NativeChannel channel = caller.getChannel();
    caller.submitBatch(location, request, batch).thenAccept(response -> {
      if (response instanceof Failure failure
          && (failure.code() == ErrorCode.OVERLOADED || failure.code() == ErrorCode.SEQUENCE_GAP)
          && channel.getEventLoop().getNanoTime() - deadlineNanos < 0) {
        // A batch counts between its attempts too, so that the node stops reading further ones.
        MemoryQuota.Reservation reservation = caller.getRequestQuota().tryOverdraw(batch.readableBytes());
        channel.schedule(RETRY_DELAY_NANOS, () -> {
          if (reservation != null) {
            reservation.close();
          }
          sendAttempt(location, request, batch, deadlineNanos, result);
        });
      } else {
        result.complete(response);
      }
    });
  }
}
