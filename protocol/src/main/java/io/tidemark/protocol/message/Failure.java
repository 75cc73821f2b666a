package io.tidemark.protocol.message;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.MissingRange;
import java.util.Optional;

/**
 * The answer to a request that failed, or the end of a subscription.
 *
 * @param leaderId with {@link ErrorCode#NOT_LEADER}, the node that the sender believes to lead or to which it has just
 *        handed over; otherwise 0
 * @param missingRange present with {@link ErrorCode#BELOW_FLOOR} and {@link ErrorCode#CONSUMER_EVICTED}
 */
@WireTag(100)
public record Failure(ErrorCode code, String message, int leaderId, Optional<MissingRange> missingRange)
    implements
      Response {
  /** Creates a failure without details. */
  public static Failure of(ErrorCode code, String message) {
    return new Failure(code, message, 0, Optional.empty());
  }
}
