package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.LostPosition;
import java.util.Optional;

/** A failed operation. {@link #getCode()} says why, and the message names the values involved and the next step. */
public class TidemarkException extends RuntimeException {
  private final Failure failure;

  TidemarkException(Failure failure) {
    super(failure.message());
    this.failure = failure;
  }

  /** Returns the most specific exception for {@code failure}. */
  public static TidemarkException of(Failure failure) {
    if (failure.missingRange().isEmpty()) {
      return new TidemarkException(failure);
    }
    return failure.code() == ErrorCode.CONSUMER_EVICTED
        ? new ConsumerEvictedException(failure)
        : new BelowFloorException(failure);
  }

  /** Returns an exception without details. */
  public static TidemarkException of(ErrorCode code, String message) {
    return new TidemarkException(Failure.of(code, message));
  }

  /** Returns why the operation failed. */
  public ErrorCode getCode() {
    return failure.code();
  }

  /** Returns the lost range and what replaces it, if the code is HISTORY_DIVERGED for an offset inside one. */
  public Optional<LostPosition> findLostPosition() {
    return failure.lostPosition();
  }

  /** Returns the failure in its wire form. */
  public Failure getFailure() {
    return failure;
  }
}
