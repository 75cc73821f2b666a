package io.tidemark.server.runtime;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.util.function.Predicate;

/** Answers {@link LogRequest.CheckOpenBatches} for the node's Kafka listener, if it has one. Thread-safe. */
public final class OpenBatchProbe {
  private volatile Predicate<LogRequest.CheckOpenBatches> hasOpenBatch = _ -> false;

  /** {@code condition} must be thread-safe. */
  public void setCondition(Predicate<LogRequest.CheckOpenBatches> condition) {
    hasOpenBatch = condition;
  }

  public Response checkBatches(LogRequest.CheckOpenBatches request) {
    return hasOpenBatch.test(request)
        ? Failure.of(ErrorCode.OVERLOADED, "an earlier batch with acks=0 for log " + request.logId() + " is open")
        : Response.DONE;
  }
}
