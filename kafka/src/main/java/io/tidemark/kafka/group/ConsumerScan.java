package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asks every log about its consumers, for Kafka's tools. For a log without a majority, a remaining replica tells which
 * groups its outage affects. A result is absent if the logs could not be listed.
 */
final class ConsumerScan {
  /** {@code response} is a failure if no replica has answered. */
  record Answer(Response.LogLocation log, Response response, boolean isCurrent) {}

  /** {@code isComplete} is false if no replica of some log has answered. */
  record ConsumerNames(Set<String> names, boolean isComplete) {}

  private ConsumerScan() {}

  /** Returns the answers of the logs that list a consumer of this name, and of those that nothing is known about. */
  static CompletableFuture<Optional<List<Answer>>> findRegistrations(Caller caller, String name) {
    return queryAllLogs(caller, new Query.FindStart(name)).thenApply(result -> result.map(answers -> answers.stream()
        .filter(answer -> answer.response() instanceof ConsumerResponse.StartPoint start ? start.consumer().isPresent()
            : isTransientFailure(answer.response()))
        .toList()));
  }

  static CompletableFuture<Optional<ConsumerNames>> listNames(Caller caller) {
    return queryAllLogs(caller, new Query.ListConsumers()).thenApply(result -> result.map(answers -> new ConsumerNames(
        answers.stream()
            .flatMap(answer -> answer.response() instanceof ConsumerResponse.ConsumerList list
                ? list.consumers().stream()
                : Stream.empty())
            .map(ConsumerInfo::name).map(ShardNames::getConsumerName).collect(Collectors.toSet()),
        answers.stream().noneMatch(answer -> isTransientFailure(answer.response())))));
  }

  private static CompletableFuture<Optional<List<Answer>>> queryAllLogs(Caller caller, Query query) {
    return caller.listLogs()
        .thenCompose(listed -> listed instanceof Response.LogList(List<Response.LogLocation> logs, _)
            ? Futures.mapAll(logs, log -> queryLog(caller, log, query)).thenApply(Optional::of)
            : CompletableFuture.completedFuture(Optional.empty()));
  }

  private static CompletableFuture<Answer> queryLog(Caller caller, Response.LogLocation log, Query query) {
    return caller.queryLog(log, query).thenCompose(response -> isTransientFailure(response)
        ? caller.queryWithoutBarrier(log, query).thenApply(local -> new Answer(log, local, false))
        : CompletableFuture.completedFuture(new Answer(log, response, true)));
  }

  /** A log that refuses permanently, such as one that was deleted meanwhile, has no consumers to show. */
  private static boolean isTransientFailure(Response response) {
    return KafkaError.fromGroupResponse(response) == KafkaError.COORDINATOR_LOAD_IN_PROGRESS;
  }
}
