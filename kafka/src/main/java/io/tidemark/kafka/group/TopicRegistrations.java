package io.tidemark.kafka.group;

import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.KafkaCommit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Registers a group on the partitions that a commit without a generation does not name, so that each shows the group's
 * lag. Members register when they join. One instance serves one connection. Thread-safe.
 */
public final class TopicRegistrations {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record Key(long firstLogId, String groupId) {}

  private final Caller caller;
  private final Set<Key> completedKeys = ConcurrentHashMap.newKeySet();
  /** The topics whose floors the group holds, although some partition has not answered. */
  private final Set<Key> declaredKeys = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<?> backgroundAttempt = CompletableFuture.completedFuture(null);

  public TopicRegistrations(Caller caller) {
    this.caller = caller;
  }

  /** Completes with {@code commits}, or with errors that the client retries if no declaration holds the floors. */
  CompletableFuture<List<Partition<KafkaError>>> registerGroup(String groupId, List<Partition<KafkaError>> commits) {
    Map<Key, Response.LogLocation> topics = new HashMap<>();
    commits.stream().filter(commit -> commit.value() == KafkaError.NONE)
        .flatMap(commit -> Stream.ofNullable(caller.findKnownLog(commit)))
        .filter(log -> log.partitionCount() > 1)
        .forEach(log -> topics.put(new Key(LeaseTable.computeFirstId(log), groupId), log));
    topics.keySet().removeAll(completedKeys);
    if (declaredKeys.containsAll(topics.keySet())) {
      if (!topics.isEmpty() && backgroundAttempt.isDone()) {
        backgroundAttempt = registerPartitions(groupId, topics);
      }
      return CompletableFuture.completedFuture(commits);
    }
    return registerPartitions(groupId, topics)
        .thenCompose(isComplete -> isComplete ? CompletableFuture.completedFuture(true) : declareGroup(groupId, topics))
        .thenApply(holdsFloors -> holdsFloors ? commits
            : commits.stream().map(commit -> commit.withValue(KafkaError.COORDINATOR_LOAD_IN_PROGRESS)).toList());
  }

  /** Completes with whether all partitions have answered. */
  private CompletableFuture<Boolean> registerPartitions(String groupId, Map<Key, Response.LogLocation> topics) {
    List<Partition<String>> partitions =
        topics.values().stream().flatMap(log -> IntStream.range(0, log.partitionCount())
            .mapToObj(index -> new Partition<>(Partitions.getLogName(log.name()), index, groupId))).toList();
    return ConcurrentCalls.callEach(partitions, this::registerIfAbsent)
        .thenApply(errors -> addKeysIfAnswered(errors, topics.keySet(), completedKeys));
  }

  private CompletableFuture<Boolean> declareGroup(String groupId, Map<Key, Response.LogLocation> topics) {
    return ConcurrentCalls
        .callEach(List.copyOf(topics.values()),
            log -> caller.declareGroup(log, groupId).thenApply(KafkaError::fromGroupResponse))
        .thenApply(errors -> addKeysIfAnswered(errors, topics.keySet(), declaredKeys));
  }

  private static boolean addKeysIfAnswered(List<KafkaError> errors, Set<Key> keys, Set<Key> target) {
    if (errors.contains(KafkaError.COORDINATOR_LOAD_IN_PROGRESS)) {
      return false;
    }
    if (target.size() >= MAX_ENTRY_COUNT) {
      target.clear();
    }
    target.addAll(keys);
    return true;
  }

  /** A partition that is cut or full stays without the group, whose declaration holds its floor. */
  private CompletableFuture<KafkaError> registerIfAbsent(Partition<String> partition) {
    var registration = new ConsumerCommand.RegisterConsumer(partition.value(), 0, false, "", caller.getActor(),
        Optional.of(new KafkaCommit(KafkaCommit.Sender.READER, "")));
    return caller.callLog(partition, log -> caller.queryLog(log, new Query.FindStart(partition.value()))
        .thenCompose(response -> response instanceof ConsumerResponse.StartPoint start && start.consumer().isEmpty()
            && !start.isCut()
                ? caller.commitCommand(log, registration)
                : CompletableFuture.completedFuture(response)))
        .thenApply(response -> response instanceof Failure failure && failure.code() == ErrorCode.DISK_FULL
            ? KafkaError.NONE : KafkaError.fromGroupResponse(response));
  }
}
