package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Stands in for a producer with acks=0, which neither numbers its batches nor sends them again. Under an id and
 * sequences of this connection, the log stores them in order although those that it asks to retry are retried. Used on
 * the connection's loop. It also numbers the batches of Connect's dead letter queues.
 */
final class AcksZeroProducer {
  /** Below the request timeouts of clients, which would otherwise continue on a second connection. */
  private static final long RETRY_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MIN_STALL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Numbers the batches of one log. */
  private final class Session {
    private final Map<Long, LogRequest.ProducerSequence> pendingSequences = new LinkedHashMap<>();
    private LogRequest.ProducerSequence next = new LogRequest.ProducerSequence(producerIds.allocateId(), 0);
    /** Pending batches with an attempt of unknown outcome. Under a new producer id they could be stored twice. */
    private final Set<Long> possiblyStoredIndexes = new HashSet<>();
    private long batchCount;

    /** Returns the batch's key in {@link #pendingSequences}. */
    long addBatch(int recordCount) {
      pendingSequences.put(batchCount, next);
      next = new LogRequest.ProducerSequence(next.producerId(), (next.sequence() + recordCount) & Integer.MAX_VALUE);
      return batchCount++;
    }

    /** Numbers the pending batches from 0 under a new id, unless {@code expiredId} has been replaced already. */
    void replaceProducerId(long expiredId) {
      if (next.producerId() == expiredId) {
        long producerId = producerIds.allocateId();
        int firstSequence = pendingSequences.values().iterator().next().sequence();
        UnaryOperator<LogRequest.ProducerSequence> renumber =
            old -> new LogRequest.ProducerSequence(producerId, (old.sequence() - firstSequence) & Integer.MAX_VALUE);
        pendingSequences.replaceAll((_, sequence) -> renumber.apply(sequence));
        next = renumber.apply(next);
      }
    }
  }

  private final Caller caller;
  private final ProducerIds producerIds;
  private final Map<Long, Session> sessionsByLogId = new HashMap<>();

  AcksZeroProducer(Caller caller, ProducerIds producerIds) {
    this.caller = caller;
    this.producerIds = producerIds;
  }

  /** Returns the stall of this node after which a client with the request timeout {@code timeoutMillis} may be gone. */
  static long computeMaxStallNanos(int timeoutMillis) {
    return timeoutMillis <= 0 ? RETRY_TIMEOUT_NANOS
        : Math.clamp(TimeUnit.MILLISECONDS.toNanos(timeoutMillis) * 3 / 4, MIN_STALL_NANOS, RETRY_TIMEOUT_NANOS);
  }

  /** A failure leaves a gap in the sequences, so the batches that are submitted after it get a new producer id. */
  CompletableFuture<Response> submitBatch(Response.LogLocation location, ByteBuf batch, int recordCount,
      long maxStallNanos) {
    Session session = sessionsByLogId.computeIfAbsent(location.logId(), _ -> new Session());
    CompletableFuture<Response> result = new CompletableFuture<>();
    sendAttempt(location, session, session.addBatch(recordCount), batch.retain(),
        caller.getChannel().getEventLoop().getNanoTime() + RETRY_TIMEOUT_NANOS, maxStallNanos, result);
    return result.whenComplete((_, _) -> batch.release());
  }

  private void sendAttempt(Response.LogLocation location, Session session, long batchIndex, ByteBuf batch,
      long deadlineNanos, long maxStallNanos, CompletableFuture<Response> result) {
    if (caller.hasNodeStalled(maxStallNanos)) {
      result.complete(Failure.of(ErrorCode.CLOSED,
          "this node was stalled, and the producer may have stored later records through another"));
      return;
    }
    NativeChannel channel = caller.getChannel();
    LogRequest.ProducerSequence sequence = Objects.requireNonNull(session.pendingSequences.get(batchIndex));
    var request = new LogRequest.Produce(location.logId(), 0, Optional.of(sequence));
    channel.submitRequest(request, batch).thenAccept(response -> {
      if (response instanceof Failure failure
          && (failure.code().isRetriable() || failure.code() == ErrorCode.NO_QUORUM
              || isExpired(failure) && session.possiblyStoredIndexes.isEmpty())
          && channel.getEventLoop().getNanoTime() - deadlineNanos < 0) {
        if (isExpired(failure)) {
          session.replaceProducerId(sequence.producerId());
        } else if (failure.code() == ErrorCode.NOT_LEADER) {
          session.possiblyStoredIndexes.add(batchIndex);
        }
        new BatchRetrier(caller).scheduleRetry(batch,
            () -> sendAttempt(location, session, batchIndex, batch, deadlineNanos, maxStallNanos, result));
      } else {
        session.pendingSequences.remove(batchIndex);
        session.possiblyStoredIndexes.remove(batchIndex);
        if (response instanceof Failure) {
          sessionsByLogId.remove(location.logId(), session);
        }
        result.complete(response);
      }
    });
  }

  private static boolean isExpired(Failure failure) {
    return failure.code() == ErrorCode.SESSION_FENCED || failure.code() == ErrorCode.SESSION_EXPIRED;
  }
}
