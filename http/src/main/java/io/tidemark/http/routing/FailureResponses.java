package io.tidemark.http.routing;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.OperationFailure;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.exc.MismatchedInputException;

/** Maps exceptions to the error codes of the command line, and those codes to HTTP statuses. */
public final class FailureResponses {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureResponses.class);

  private FailureResponses() {}

  public static OperationFailure convertException(Throwable exception) {
    return switch (exception) {
      case OperationFailure failure -> failure;
      case TidemarkException refusal -> OperationFailure.fromException(refusal);
      case IllegalArgumentException _ -> createFailure(ErrorCode.INVALID_ARGUMENT, exception.getMessage());
      case StreamReadException _,StreamConstraintsException _,MismatchedInputException _ ->
          createFailure(ErrorCode.MALFORMED_REQUEST, "the body is not valid JSON: " + exception.getMessage());
      case CompletionException _,UncheckedIOException _,JacksonIOException _ when exception.getCause() != null ->
          convertException(exception.getCause());
      case TimeoutException _ ->
          createFailure(ErrorCode.OVERLOADED, "an event loop of the node did not answer in time");
      case CharacterCodingException _ -> createFailure(ErrorCode.MALFORMED_REQUEST,
          "the body is not valid UTF-8 or UTF-16; send binary keys and values in Base64");
      case IOException _ -> new OperationFailure("IO_ERROR", String.valueOf(exception.getMessage()));
      default -> {
        LOGGER.error("An HTTP request failed on a defect; report this stack trace", exception);
        yield createFailure(ErrorCode.INTERNAL_ERROR, exception + "; the node's log has the stack trace");
      }
    };
  }

  static HttpResponseStatus getStatus(OperationFailure failure) {
    if (failure instanceof HttpFailure httpFailure) {
      return httpFailure.getStatus();
    }
    return switch (failure.getCode()) {
      case "MALFORMED_REQUEST", "INVALID_ARGUMENT", "OFFSET_OUT_OF_RANGE", "IO_ERROR" -> HttpResponseStatus.BAD_REQUEST;
      case "UNAUTHENTICATED" -> HttpResponseStatus.UNAUTHORIZED;
      case "ACCESS_DENIED" -> HttpResponseStatus.FORBIDDEN;
      case "UNKNOWN_LOG", "UNKNOWN_CONSUMER", "UNKNOWN_SESSION", "UNKNOWN_SNAPSHOT", "UNKNOWN_NODE", "NOT_DELETED" ->
          HttpResponseStatus.NOT_FOUND;
      case "BELOW_FLOOR", "CONSUMER_EVICTED", "DECISION_EXPIRED" -> HttpResponseStatus.GONE;
      case "RECORD_TOO_LARGE" -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case "CORRUPT_DATA", "INTERNAL_ERROR" -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
      case "NOT_LEADER", "REPLICA_UNAVAILABLE", "OVERLOADED", "SEQUENCE_GAP", "NO_QUORUM", "UNREACHABLE", "CLOSED" ->
          HttpResponseStatus.SERVICE_UNAVAILABLE;
      case "OUTCOME_UNKNOWN" -> HttpResponseStatus.GATEWAY_TIMEOUT;
      case "DISK_FULL" -> HttpResponseStatus.INSUFFICIENT_STORAGE;
      default -> HttpResponseStatus.CONFLICT;
    };
  }

  private static OperationFailure createFailure(ErrorCode code, @Nullable String message) {
    return new OperationFailure(code.name(), String.valueOf(message));
  }
}
