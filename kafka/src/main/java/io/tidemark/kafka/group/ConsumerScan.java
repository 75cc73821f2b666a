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
import java.util.concurrent.CompletableFuture;

/** Asks every log about its consumers, for Kafka's tools. A result is absent if a log did not answer. */
final class ConsumerScan {
  record Answer<T>(Response.LogLocation log, T value) {}

  private ConsumerScan() {}

  /** Returns the logs that list a consumer of this name. */
  static CompletableFuture<Optional<List<Answer<ConsumerResponse.StartPoint>>>> findRegistrations(Caller caller,
      String name) {
    return queryAllLogs(caller, new Query.FindStart(name), ConsumerResponse.StartPoint.class)
        .thenApply(answers -> answers
            .map(starts -> starts.stream().filter(start -> start.value().consumer().isPresent()).toList()));
  }

  static CompletableFuture<Optional<List<String>>> listNames(Caller caller) {
    return queryAllLogs(caller, new Query.ListConsumers(), ConsumerResponse.ConsumerList.class)
        .thenApply(answers -> answers.map(lists -> lists.stream().flatMap(list -> list.value().consumers().stream())
            .map(ConsumerInfo::name).map(ShardNames::getConsumerName).toList()));
  }

  private static <T> CompletableFuture<Optional<List<Answer<T>>>> queryAllLogs(Caller caller, Query query,
      Class<T> type) {
    return caller.listLogs().thenCompose(listed -> {
      if (!(listed instanceof Response.LogList(List<Response.LogLocation> logs, _))) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
      return Futures
          .mapAll(logs, log -> caller.queryLog(log, query).thenApply(it -> new Answer<>(log, it)))
          .thenApply(answers -> selectAnswers(answers, type));
    });
  }

  /** Leaves out the logs that refuse for good, such as one that was deleted meanwhile. */
  private static <T> Optional<List<Answer<T>>> selectAnswers(List<Answer<Response>> answers, Class<T> type) {
    if (answers.stream().anyMatch(answer -> KafkaError.fromResponse(answer.value(), KafkaError.REQUEST_TIMED_OUT,
        KafkaError.NONE) == KafkaError.REQUEST_TIMED_OUT)) {
      return Optional.empty();
    }
    return Optional.of(answers.stream().filter(answer -> type.isInstance(answer.value()))
        .map(answer -> new Answer<>(answer.log(), type.cast(answer.value()))).toList());
  }
}
