package io.tidemark.client.internal;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.concurrent.CompletionException;

/** Classifies failures and unwraps the outcomes of futures. */
public final class Failures {
  private Failures() {}

  /** Returns the failure behind the exceptional completion of a future. */
  public static Failure unwrapFailure(Throwable error) {
    Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    return cause instanceof TidemarkException exception
        ? exception.getFailure()
        : Failure.of(ErrorCode.INTERNAL_ERROR, cause.toString());
  }

  /** Returns {@code response} as the type that its request specifies. */
  public static <T extends Response> T castResponse(Response response, Class<T> type) {
    if (!type.isInstance(response)) {
      throw TidemarkException.of(toFailure(response));
    }
    return type.cast(response);
  }

  /** Returns {@code response} if it is a failure, and otherwise a failure that says that it was not expected. */
  static Failure toFailure(Response response) {
    return response instanceof Failure failure
        ? failure
        : Failure.of(ErrorCode.INTERNAL_ERROR, "a node sent the unexpected response "
            + response.getClass().getSimpleName() + "; check that client and nodes are of compatible releases");
  }

  /** Returns whether another attempt may succeed. */
  public static boolean isTransient(Failure failure) {
    return failure.code().isRetriable() || isConnectionLoss(failure) || failure.code() == ErrorCode.NO_QUORUM;
  }

  /** Returns whether the node refused the request because of the sender's identity, without looking at the log. */
  static boolean isDenial(Failure failure) {
    return failure.code() == ErrorCode.ACCESS_DENIED || failure.code() == ErrorCode.UNAUTHENTICATED;
  }

  /** Returns whether the node denied the request by rights that may lack a recent grant. */
  static boolean isUnconfirmedDenial(Failure failure) {
    return isDenial(failure) && failure.isUnconfirmed();
  }

  static boolean isConnectionLoss(Failure failure) {
    return failure.code() == ErrorCode.UNREACHABLE || failure.code() == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Returns whether the request that ended with {@code failure} may have taken effect nevertheless. */
  static boolean isAmbiguous(Failure failure) {
    return failure.code() == ErrorCode.NOT_LEADER || failure.code() == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Returns whether the controller has ended an attempt to create a log, after waiting seconds for space. */
  static boolean isSpaceWait(Failure failure) {
    return failure.code() == ErrorCode.OVERLOADED && failure.message().endsWith(Limits.SPACE_WAIT_ADVICE);
  }

  static Failure createClosedFailure() {
    return Failure.of(ErrorCode.CLOSED, "the client is closed; connect again");
  }
}
