package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;

/**
 * A record was not acknowledged. Unless its {@link AppendCondition} was refused, or {@code append} itself has thrown
 * this, its session sends no later record; open a new session to continue.
 */
public final class AppendException extends TidemarkException {
  /** Creates an exception whose {@code code} is {@link ErrorCode#OUTCOME_UNKNOWN} if the record may be stored. */
  public AppendException(ErrorCode code, String message) {
    super(Failure.of(code, message));
  }

  /**
   * Returns true if the record is not in the log and never will be. Otherwise its outcome is unknown: reopen a named
   * session and compare the record's number with {@link AppendSession#getLastNumber()}.
   */
  public boolean isDefinitelyAbsent() {
    return getCode() != ErrorCode.OUTCOME_UNKNOWN;
  }
}
