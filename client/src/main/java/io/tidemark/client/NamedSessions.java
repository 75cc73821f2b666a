package io.tidemark.client;

import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.protocol.model.SessionInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Opens one session name on all partitions. Partition 0 decides which of two producers is the successor. Each other
 * opening names an index from before a check of partition 0, so however late it arrives, it fences no successor.
 */
record NamedSessions(BlockingClient client, String name) {
  private static final int MAX_ATTEMPT_COUNT = 16;

  private record Opening(Response.LogLocation partition, long nextIndex) {}

  /** Returns the sessions in the order of {@code partitions}. */
  List<AsyncSession> openSessions(List<Response.LogLocation> partitions) {
    Response.LogLocation first = partitions.get(0);
    AsyncSession firstSession = client.await(client.async.openSession(first, name, client.timeout));
    Map<Long, AsyncSession> sessionsByLogId = new ConcurrentHashMap<>(Map.of(first.logId(), firstSession));
    for (int attempt = 1; sessionsByLogId.size() < partitions.size(); attempt++) {
      List<Opening> openings = client.await(ConcurrentCalls.callEach(
          partitions.stream().filter(partition -> !sessionsByLogId.containsKey(partition.logId())).toList(),
          this::prepareOpening));
      requireHolder(first, firstSession.getSessionId());
      boolean mayRetry = attempt < MAX_ATTEMPT_COUNT;
      client.await(ConcurrentCalls.callEach(openings, opening -> client.async
          .openSession(opening.partition(), name, Optional.of(Precondition.ofConsumerEpoch(opening.nextIndex())),
              client.timeout)
          .thenAccept(session -> sessionsByLogId.put(opening.partition().logId(), session))
          // The opening of a predecessor may have arrived first.
          .exceptionallyCompose(error -> mayRetry && Failures.unwrapFailure(error).code() == ErrorCode.SESSION_FENCED
              ? CompletableFuture.allOf()
              : CompletableFuture.failedFuture(error))));
    }
    return partitions.stream().map(partition -> Objects.requireNonNull(sessionsByLogId.get(partition.logId())))
        .toList();
  }

  private CompletableFuture<Opening> prepareOpening(Response.LogLocation partition) {
    return querySessionId(partition).thenApply(sessionId -> new Opening(partition, sessionId + 1));
  }

  /** Completes with the id of the name's session, which is the index of its opening, or 0. Any replica answers. */
  private CompletableFuture<Long> querySessionId(Response.LogLocation partition) {
    int lastIndex = name.length() - 1;
    // No valid name lies between this one and the session's.
    String afterName = name.substring(0, lastIndex) + (char) (name.charAt(lastIndex) - 1) + "~";
    return client.async.queryLog(partition, new Query.ListSessions(afterName), client.timeout)
        .thenApply(response -> Failures.castResponse(response, SessionResponse.SessionList.class).sessions().stream()
            .filter(session -> session.name().equals(name)).mapToLong(SessionInfo::sessionId).findFirst().orElse(0));
  }

  private void requireHolder(Response.LogLocation first, long sessionId) {
    if (client.await(querySessionId(first)) != sessionId) {
      throw TidemarkException.of(ErrorCode.SESSION_FENCED, "session " + Names.quote(name) + " of log "
          + Names.quote(first.name()) + " was opened elsewhere or deleted during this opening; stop this producer");
    }
  }
}
