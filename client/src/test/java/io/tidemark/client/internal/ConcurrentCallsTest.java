package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConcurrentCallsTest {
  @Test
  void definiteFailureDoesNotHideAnUnknownOutcome() {
    List<CompletableFuture<Integer>> calls = List.of(new CompletableFuture<>(), new CompletableFuture<>());
    CompletableFuture<List<Integer>> result = ConcurrentCalls.callEach(calls, call -> call);

    calls.get(0).completeExceptionally(TidemarkException.of(ErrorCode.NO_QUORUM, "not sent"));
    calls.get(1).completeExceptionally(TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN, "not answered"));

    assertThat(result.handle((unused, error) -> Failures.unwrapFailure(error).code()))
        .isCompletedWithValue(ErrorCode.OUTCOME_UNKNOWN);
  }
}
