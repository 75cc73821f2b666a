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
import java.util.concurrent.CompletableFuture;

/** Sends a batch again on behalf of a client that would not, or not to the same log. Used on the connection's loop. */
record BatchRetrier(Caller caller) {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  /** Below the request timeout of 2 s that the guide recommends: kafkajs asks for Metadata only after a response. */
  private static final long RETRY_TIMEOUT_NANOS = Duration.ofMillis(1_500).toNanos();

  /** Submits an idempotent producer's {@code batch} until its log has a leader that answers, or the timeout ends. */
  CompletableFuture<Response> submitBatch(LogRequest.Produce request, ByteBuf batch) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    sendAttempt(request, batch.retain(), caller.getChannel().getEventLoop().getNanoTime(), result);
    return result.whenComplete((_, _) -> batch.release());
  }

  /** {@code batch} counts against the request quota meanwhile, so that the node stops reading further ones. */
  void scheduleRetry(ByteBuf batch, Runnable attempt) {
    MemoryQuota.Reservation reservation = caller.getRequestQuota().tryOverdraw(batch.readableBytes());
    caller.getChannel().schedule(RETRY_DELAY_NANOS, () -> {
      if (reservation != null) {
        reservation.close();
      }
      attempt.run();
    });
  }

  private void sendAttempt(LogRequest.Produce request, ByteBuf batch, long startNanos,
      CompletableFuture<Response> result) {
    NativeChannel channel = caller.getChannel();
    channel.submitRequest(request, batch).thenAccept(response -> {
      // Only the client can fill a gap, and only the caller can replace a claim.
      if (response instanceof Failure failure && failure.code() != ErrorCode.SEQUENCE_GAP
          && (failure.code().isRetriable() || failure.code() == ErrorCode.NO_QUORUM)
          && (request.claim().isEmpty() || failure.code() != ErrorCode.REPLICA_UNAVAILABLE)
          && channel.getEventLoop().getNanoTime() - startNanos < RETRY_TIMEOUT_NANOS) {
        scheduleRetry(batch, () -> sendAttempt(request, batch, startNanos, result));
      } else {
        result.complete(response);
      }
    });
  }
}
