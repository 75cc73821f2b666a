package io.tidemark.kafka.access;

import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The logs that Connect has declared as dead letter queues. It writes them without idempotence, under a client id that
 * its user may replace, and only logs a refusal while the sink's checkpoint passes the record. The declaration is a
 * named session in partition 0, so it is as durable as the log, and needs no right beyond that to append.
 */
public record DeadLetterQueues(Caller caller) {
  private static final String SESSION_NAME_PREFIX = "kafka-connect-dead-letter";
  private static final String SESSION_NAME = SESSION_NAME_PREFIX + "s";

  /** Returns whether every node reads declarations. */
  public boolean isSupported() {
    return caller.getClusterFormat() >= FormatVersion.V4;
  }

  /** Declares the log {@code topic} unless it is declared, and completes with a {@link Failure} if that fails. */
  public CompletableFuture<Response> declareQueue(String topic) {
    return callFirstPartition(topic, log -> findDeclaration(log, isDeclared -> isDeclared
        ? CompletableFuture.completedFuture(Response.DONE)
        : caller.commitCommand(log, new SessionCommand.OpenSession(SESSION_NAME))));
  }

  /** Completes with {@code refusal} unless the log {@code topic} is declared, or with the failure of that query. */
  public CompletableFuture<Response> checkDeclaration(String topic, Failure refusal) {
    return callFirstPartition(topic, log -> findDeclaration(log,
        isDeclared -> CompletableFuture.completedFuture(isDeclared ? Response.DONE : refusal)));
  }

  private CompletableFuture<Response> callFirstPartition(String topic,
      Function<Response.LogLocation, CompletableFuture<Response>> operation) {
    return caller.callLog(new Partition<>(topic, 0, topic), operation);
  }

  private CompletableFuture<Response> findDeclaration(Response.LogLocation log,
      Function<Boolean, CompletableFuture<Response>> onResult) {
    return Futures.chainResponse(caller.queryLog(log, new Query.ListSessions(SESSION_NAME_PREFIX)),
        SessionResponse.SessionList.class,
        page -> onResult.apply(page.sessions().stream().anyMatch(session -> session.name().equals(SESSION_NAME))));
  }
}
