package io.tidemark.client.internal;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lists the named sessions of a log, which nodes before release 0.3.0 cannot do. */
public final class SessionListQuery {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private SessionListQuery() {}

  /** An older node closes the connection, like a failed one. It also answers a query for the version with offsets. */
  public static CompletableFuture<Response> queryPage(AsyncClient client, Response.LogLocation location,
      String afterName, Duration timeout) {
    return client.queryLog(location, new Query.ListSessions(afterName), timeout).exceptionallyCompose(
        error -> client.queryLog(location, new Query.GetOffsets(true), PROBE_TIMEOUT).handle((answer, unused) -> {
          throw answer instanceof Response.Offsets
              ? TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION,
                  "log '" + location.name() + "' cannot list its sessions until its nodes are upgraded")
              : TidemarkException.of(Failures.unwrapFailure(error));
        }));
  }
}
