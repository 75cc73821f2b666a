package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** Converts the errors of catalog requests to responses. */
public final class CatalogFailures {
  private CatalogFailures() {}

  /** Every change of the catalog has a token, so a step that found no majority is reported as retriable. */
  public static Failure convertToFailure(Throwable error) {
    Throwable cause = error instanceof CompletionException ? Objects.requireNonNull(error.getCause()) : error;
    return switch (cause) {
      case IllegalArgumentException e -> Failure.of(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
      case TidemarkException e when e.getFailure().conclusive() -> e.getFailure();
      case TidemarkException e -> switch (e.getCode()) {
        case OUTCOME_UNKNOWN -> e.getFailure().withCode(ErrorCode.NOT_LEADER);
        case NO_QUORUM, UNREACHABLE, CLOSED -> Failure.of(ErrorCode.REPLICA_UNAVAILABLE, e.getFailure().message());
        default -> e.getFailure();
      };
      default -> Failure.of(ErrorCode.INTERNAL_ERROR, cause.toString());
    };
  }
}
