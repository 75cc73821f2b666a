package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.Caller;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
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
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a producer with acks=0, which neither numbers its batches nor sends them again. Under an id and
 * sequences of this connection, the log stores them in order although those that it asks to retry are retried. Used on
 * the connection's loop. It also numbers the batches of Connect's producers without idempotence.
 *
 * <p>
 * After a failure the client continues on another connection, under another id. A forwarded batch therefore names a
 * claim that expires by the leader's clock, and the connection closes only once no batch in transit can be stored.
 */
final class AcksZeroProducer {
  /** Below the request timeouts of clients, which would otherwise continue on a second connection. */
  private static final long RETRY_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MIN_STALL_NANOS = Duration.ofSeconds(1).toNanos();
  /** Bounds the drift between this node's clock and the leader's. */
  private static final long CLAIM_RENEWAL_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long CLOSE_CHECK_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** The leader has issued the claim before {@code receiptNanos}, so an age computed from that errs on the low side. */
  private record Claim(long producerId, long claimId, long receiptNanos) {}

  /** Numbers the batches of one log. */
  private final class Session {
    private final Map<Long, LogRequest.ProducerSequence> pendingSequences = new LinkedHashMap<>();
    private LogRequest.ProducerSequence next = new LogRequest.ProducerSequence(producerIds.allocateId(), 0);
    /** Pending batches with an attempt of unknown outcome. Under a new producer id they could be stored twice. */
    private final Set<Long> possiblyStoredIndexes = new HashSet<>();
    private long batchCount;
    private @Nullable Claim claim;
    private boolean isClaiming;
    private @Nullable Failure claimFailure;

    /** Returns the current claim, or else asks the leader for one. */
    Optional<Claim> findClaim(Response.LogLocation location) {
      long producerId = next.producerId();
      if (claim != null && claim.producerId() == producerId
          && getNanoTime() - claim.receiptNanos() < CLAIM_RENEWAL_NANOS) {
        return Optional.of(claim);
      }
      if (!isClaiming) {
        isClaiming = true;
        caller.claimProducer(location, producerId, 0).thenAcceptAsync(response -> {
          isClaiming = false;
          if (response instanceof SessionResponse.ProducerClaimed(long claimId)) {
            claim = new Claim(producerId, claimId, getNanoTime());
          } else if (response instanceof Failure failure
              && !(ClaimedTopic.ignorePermanentFailure(failure) instanceof Failure)) {
            claimFailure = failure;
          }
        }, caller.getChannel());
      }
      return Optional.empty();
    }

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
  /** The time until which the leader may store an attempt of each batch that has no definite answer. */
  private final Map<LogRequest.ProducerSequence, Long> expiryNanosBySequence = new HashMap<>();
  private boolean isClosing;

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
        getNanoTime() + RETRY_TIMEOUT_NANOS, maxStallNanos, result);
    return result.whenComplete((_, _) -> batch.release());
  }

  /** Sends no further attempt, and closes the connection once none that is in transit can be stored. */
  void closeConnection() {
    if (!isClosing) {
      isClosing = true;
      closeAfterExpiry();
    }
  }

  private void closeAfterExpiry() {
    removeExpiredAttempts();
    if (expiryNanosBySequence.isEmpty()) {
      caller.getChannel().close();
    } else {
      caller.getChannel().schedule(CLOSE_CHECK_INTERVAL_NANOS, this::closeAfterExpiry);
    }
  }

  private void removeExpiredAttempts() {
    long nowNanos = getNanoTime();
    expiryNanosBySequence.values().removeIf(expiryNanos -> nowNanos - expiryNanos > 0);
  }

  private void sendAttempt(Response.LogLocation location, Session session, long batchIndex, ByteBuf batch,
      long deadlineNanos, long maxStallNanos, CompletableFuture<Response> result) {
    LogRequest.ProducerSequence sequence = Objects.requireNonNull(session.pendingSequences.get(batchIndex));
    long expiryNanos = getNanoTime() + Math.min(deadlineNanos - getNanoTime(), maxStallNanos);
    submitAttempt(location, session, sequence, batch, expiryNanos, maxStallNanos).thenAccept(response -> {
      if (response instanceof Failure failure && failure.code() == ErrorCode.NOT_LEADER) {
        session.possiblyStoredIndexes.add(batchIndex);
      } else if (!(response instanceof Failure) || !session.possiblyStoredIndexes.contains(batchIndex)) {
        expiryNanosBySequence.remove(sequence);
      }
      if (response instanceof Failure failure
          && (failure.code().isRetriable() || failure.code() == ErrorCode.NO_QUORUM
              || isExpired(failure) && session.possiblyStoredIndexes.isEmpty())
          && getNanoTime() - deadlineNanos < 0) {
        if (isExpired(failure)) {
          session.replaceProducerId(sequence.producerId());
        }
        new BatchRetrier(caller).scheduleRetry(batch,
            () -> sendAttempt(location, session, batchIndex, batch, deadlineNanos, maxStallNanos, result));
      } else {
        session.pendingSequences.remove(batchIndex);
        session.possiblyStoredIndexes.remove(batchIndex);
        if (response instanceof Failure) {
          sessionsByLogId.remove(location.logId(), session);
          removeExpiredAttempts();
        }
        result.complete(response);
      }
    });
  }

  private CompletableFuture<Response> submitAttempt(Response.LogLocation location, Session session,
      LogRequest.ProducerSequence sequence, ByteBuf batch, long expiryNanos, long maxStallNanos) {
    if (isClosing || caller.hasNodeStalled(maxStallNanos)) {
      return CompletableFuture.completedFuture(Failure.of(ErrorCode.CLOSED, isClosing ? "an earlier batch has failed"
          : "this node was stalled, and the producer may have stored later records through another"));
    }
    if (!caller.forwardsBatches(location.logId()) || caller.getClusterFormat() < FormatVersion.V4) {
      return caller.getChannel()
          .submitRequest(new LogRequest.Produce(location.logId(), 0, Optional.of(sequence), Optional.empty()), batch);
    }
    if (session.claimFailure != null) {
      return CompletableFuture.completedFuture(session.claimFailure);
    }
    Claim claim = session.findClaim(location).orElse(null);
    if (claim == null) {
      return CompletableFuture.completedFuture(
          Failure.of(ErrorCode.NO_QUORUM, "no leader of log '" + location.name() + "' has answered this node"));
    }
    expiryNanosBySequence.put(sequence, expiryNanos);
    var request = new LogRequest.Produce(location.logId(), 0, Optional.of(sequence),
        Optional.of(new LogRequest.ProducerClaim(claim.claimId(), expiryNanos - claim.receiptNanos())));
    return caller.getChannel().submitRequest(request, batch).thenApply(response -> {
      if (response instanceof Failure failure && failure.code() == ErrorCode.REPLICA_UNAVAILABLE
          && claim.equals(session.claim)) {
        session.claim = null;
      }
      return response;
    });
  }

  private long getNanoTime() {
    return caller.getChannel().getEventLoop().getNanoTime();
  }

  private static boolean isExpired(Failure failure) {
    return failure.code() == ErrorCode.SESSION_FENCED || failure.code() == ErrorCode.SESSION_EXPIRED;
  }
}
