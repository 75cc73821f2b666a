package io.tidemark.kafka.data;

import io.tidemark.core.session.ProducerTable;
import io.tidemark.kafka.access.ProducerState;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.record.ProducerHeader;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the producer of one connection send the first batches of a new epoch twice. librdkafka can give sequence 0 to a
 * batch while another thread is about to queue its failed predecessor again, and would report that one as delivered on
 * the success of sequence 0. After its retry backoff it sends the predecessor first, with a sequence that precedes 0.
 */
final class EpochStartGuard {
  /** Only chooses between two errors, neither of which stores or confirms a record. */
  private static final long MAX_FIRST_ATTEMPT_AGE_MILLIS = 2_000;

  /** {@code header} belongs to the last batch that was checked while {@code awaitsRetry} was set. */
  private record EpochState(ProducerHeader header, boolean awaitsRetry) {}

  private record Refusal(ProducerHeader header, long term) {}

  private final Map<Long, Refusal> refusalsByLogId = new HashMap<>();
  private final Map<Long, EpochState> statesByLogId = new HashMap<>();
  private final Map<Long, ProducerHeader> lastFailedByLogId = new HashMap<>();

  /**
  * Refuses the first batch of an epoch that spans a change of leader: its predecessor may be held by the client's
  * thread for the former leader, for any time. After the refusal librdkafka waits for all its threads, and raises the
  * epoch again. Returns null if the batch may go on to {@link #checkBatch}.
  */
  @Nullable
  Failure checkLeaderChange(long logId, ProducerHeader header, ProducerState state, long nowMillis) {
    ProducerHeader lastFailed = lastFailedByLogId.get(logId);
    Refusal refusal = refusalsByLogId.get(logId);
    if (!state.hasLeaderChanged() || state.window().epoch() >= header.epoch() || isPreviousEpoch(lastFailed, header)
        || refusal != null && refusal.term() == state.term() && refusal.header().producerId() == header.producerId()
            && refusal.header().epoch() < header.epoch()) {
      return null;
    }
    refusalsByLogId.put(logId, new Refusal(header, state.term()));
    recordPermanentFailure(logId, header);
    // With SESSION_FENCED librdkafka sends the batch again, but ends the producer if it has counted a retry of it.
    boolean isLikelyFirstAttempt =
        lastFailed == null && Math.abs(nowMillis - header.firstTimestamp()) < MAX_FIRST_ATTEMPT_AGE_MILLIS;
    return Failure.of(isLikelyFirstAttempt ? ErrorCode.SESSION_FENCED : ErrorCode.INVALID_ARGUMENT,
        "epoch " + header.epoch() + " of producer " + header.producerId()
            + " spans a change of leader, so its first batch was not stored; send the records again");
  }

  /** Returns null if the batch may go to its log. Call it for each batch, in the order of arrival. */
  @Nullable
  Failure checkBatch(long logId, ProducerHeader header) {
    EpochState state = statesByLogId.get(logId);
    boolean awaitsRetry;
    if (state == null || !AcknowledgedBatches.hasSameEpoch(state.header(), header)) {
      if (header.epoch() <= 0 || header.sequence() != 0) {
        return null;
      }
      // If the previous epoch ended on this connection, no predecessor is at a former leader. A retry in a later
      // epoch counts too, or the log would starve while the epoch rises more often than the client retries.
      awaitsRetry = !isPreviousEpoch(lastFailedByLogId.get(logId), header)
          && !(state != null && state.awaitsRetry() && state.header().producerId() == header.producerId());
    } else if (!state.awaitsRetry()) {
      return null;
    } else if (ProducerTable.isAtOrAfter(header.sequence(), 0)) {
      awaitsRetry = header.sequence() > state.header().sequence();
    } else {
      // After a retriable error, the batch would be in the client's queue when sequence 0 succeeds.
      return Failure.of(ErrorCode.INVALID_ARGUMENT, "sequence " + header.sequence() + " of producer "
          + header.producerId() + " precedes sequence 0 of epoch " + header.epoch());
    }
    statesByLogId.put(logId, new EpochState(header, awaitsRetry));
    // librdkafka does not count this error against its limit of retries.
    return awaitsRetry
        ? Failure.of(ErrorCode.NOT_LEADER, "epoch " + header.epoch() + " of producer " + header.producerId()
            + " begins only with a retry; resend sequence " + header.sequence())
        : null;
  }

  /** Records an error after which the client raises its epoch. */
  void recordPermanentFailure(long logId, ProducerHeader header) {
    lastFailedByLogId.put(logId, header);
  }

  private static boolean isPreviousEpoch(@Nullable ProducerHeader previous, ProducerHeader header) {
    return previous != null && previous.producerId() == header.producerId() && previous.epoch() == header.epoch() - 1;
  }
}
