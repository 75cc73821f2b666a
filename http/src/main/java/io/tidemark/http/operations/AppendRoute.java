package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.tidemark.api.TextArguments;
import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PositionToken;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.IdlePool;
import io.tidemark.http.routing.MediaTypes;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.Right;
import io.tidemark.server.security.Permission;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** {@code tidemark append}: stores the records of a request in order, and answers once they are committed. */
public final class AppendRoute {
  private static final Duration SESSION_IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_POOLED_SESSIONS = 4096;

  private final MemoryBudget memory;
  private final IdlePool<PooledSession.Key, PooledSession> sessions;

  /** {@code connectNodeClient} creates a client that has the node's own rights. */
  public AppendRoute(MemoryBudget memory, RecordMemory recordMemory, Supplier<TidemarkClient> connectNodeClient) {
    this.memory = memory;
    var nodeClients = new IdlePool<String, TidemarkClient>(_ -> connectNodeClient.get(), TidemarkClient::close,
        SESSION_IDLE_TIMEOUT, 1);
    var duplicates = new RepeatedRecords(nodeClients, recordMemory);
    sessions = new IdlePool<>(key -> new PooledSession(key, duplicates), PooledSession::discardSession,
        SESSION_IDLE_TIMEOUT, MAX_POOLED_SESSIONS);
  }

  public Route getRoute() {
    return Route.of("POST /api/v1/logs/{log}/records", this::appendRecords)
        .withQuery("session", "first_number", "allow_gaps", "base64", "atomic", "if_end", "if_key_unchanged_since",
            ExpectedState.TOKEN)
        .withStream(MediaTypes.JSON, MediaTypes.JSON_LINES);
  }

  private void appendRecords(Call call) {
    Arguments arguments = call.getArguments();
    Optional<String> sessionName = arguments.findValue("session", name -> Names.requireValidName("name", name));
    Optional<Long> firstNumber = arguments.findNumber("first_number");
    if (sessionName.isPresent() != firstNumber.isPresent()) {
      throw new IllegalArgumentException(
          "session and first_number need each other: the session recognizes a repeated record by its number");
    }
    Optional<AppendCondition> condition = TextArguments.selectCondition(arguments.isSet("atomic"),
        arguments.findNumber("if_end"), arguments.findNumber("if_key_unchanged_since"),
        arguments.findValue(ExpectedState.TOKEN, PositionToken::parse));
    if (HttpUtil.getContentLength(call.getExchange().getRequest(), 0L) > RecordParser.MAX_BODY_BYTES) {
      throw RecordParser.createTooLarge();
    }
    // The log checks this too, but only after the body has taken memory from other callers.
    call.requirePermission(Permission.of(Right.APPEND, call.getLogName()));
    var key = new PooledSession.Key(call.getClient(), call.getLogName(), sessionName.orElse(""));
    try (MemoryBudget.Reservation reservation = memory.openReservation(call.getIdentity());
        var lease = sessions.acquireLease(key)) {
      List<NewRecord> records = RecordParser.parseRecords(call.getExchange().getRequestBody(), reservation,
          arguments.isSet("base64"));
      AppendAttempt attempt;
      try {
        attempt = lease.getValue().appendRecords(new AppendRequest(records,
            firstNumber.orElse(AppendSession.NO_NUMBER), arguments.isSet("allow_gaps"), condition), call.getExchange());
      } catch (TidemarkException e) {
        if (sessionName.isPresent() || condition.isPresent() || !PartitionedRecords.isPartitionedLog(call, e)) {
          throw e;
        }
        reservation.addPartitions(Math.min(records.size(), call.getAdmin().getPartitionCount(call.getLogName())));
        PartitionedRecords.appendRecords(call, records);
        return;
      }
      if (!attempt.awaitAnswers()) {
        throw attempt.createFailure();
      }
      call.sendValue(HttpResponseStatus.OK, generator -> attempt.writeResult(generator, key.logName()));
    }
  }
}
