package io.tidemark.client;

import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;

/**
 * Finds the start of a reader whose start time no record had reached when it opened. Received records carry no append
 * time, so each run of them is withheld until a lookup has told whether it is before that time.
 */
final class StartTimeSearch {
  private final BlockingClient client;
  private final Response.LogLocation location;
  private final long timeMillis;
  private final boolean follow;

  StartTimeSearch(BlockingClient client, Response.LogLocation location, long timeMillis, boolean follow) {
    this.client = client;
    this.location = location;
    this.timeMillis = timeMillis;
    this.follow = follow;
  }

  /** Reports the result for the records below {@code endOffset}, which are committed, to {@code queue}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every outcome.
  void checkRecords(ChunkQueue queue, long endOffset) {
    client.async.queryLog(location, new Query.FindOffset(timeMillis), client.timeout)
        .thenApply(response -> Failures.castResponse(response, ReadResponse.OffsetFound.class).offset())
        .whenComplete((offset, error) -> {
          if (error == null) {
            queue.skipRecords(Math.min(offset, endOffset), offset < endOffset);
            return;
          }
          Failure failure = Failures.unwrapFailure(error);
          if (follow && Failures.isTransient(failure)) {
            queue.skipRecords(0, false);
          } else {
            queue.onFailure(TidemarkException.of(failure));
          }
        });
  }
}
