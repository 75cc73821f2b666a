package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps kafkajs from storing a record in two partitions. For each retry it assigns the records without a key to the
 * next partitions in turn, so that their sequences reveal no duplicate. A request with such records must therefore pass
 * a {@link ClaimedTopic#checkBatches check} of all partitions, unless this connection holds their claims and has seen
 * the previous send end. Used on the connection's loop, for one request at a time.
 */
final class RedistributionGuard {
  /** kafkajs dates each attempt. A retry is later by its backoff, which is at least 240 ms by default. */
  private static final long MIN_RETRY_INTERVAL_MILLIS = 200;

  private final Caller caller;
  private final Map<String, ClaimedTopic> topicsByName = new HashMap<>();
  /** The topics for which the current request has records without a key. */
  private final Set<String> keylessTopicNames = new HashSet<>();
  private List<Partition<BatchSummary>> lastBatches = List.of();
  private boolean hasOverlap;
  private boolean hadOverlap;

  RedistributionGuard(Caller caller) {
    this.caller = caller;
  }

  /** The next request has waited behind the last one, so the client may have abandoned both. */
  void recordOverlap() {
    hasOverlap = true;
  }

  /** Call it in place of {@link #checkRequest} for a request without a partitioned log. */
  void recordUncheckedRequest() {
    lastBatches = List.of();
  }

  /** Completes on the loop, with a failure if the request must not be stored now. The batches must stay valid. */
  CompletableFuture<Response> checkRequest(List<Partition<ByteBuf>> batches) {
    caller.getPartitionProbes().clearProbes();
    return Futures.mapPartitions(batches, batch -> caller.decodeBatch(batch.value(), BatchSummary::summarizeBatch))
        .thenComposeAsync(decoded -> checkSummaries(batches, decoded.stream()
            .flatMap(batch -> batch.value().map(batch::withValue).stream()).toList()), caller.getChannel());
  }

  /** Returns the claim under which the current request must store a batch. */
  Optional<LogRequest.ProducerClaim> findClaim(Response.LogLocation log) {
    String topicName = Partitions.getLogName(log.name());
    return Optional.ofNullable(topicsByName.get(topicName)).filter(_ -> keylessTopicNames.contains(topicName))
        .map(topic -> topic.getClaim(log.logId()));
  }

  /** Call it if all batches of the current request are stored. */
  void recordSuccess() {
    lastBatches.forEach(batch -> Optional.ofNullable(topicsByName.get(batch.topic()))
        .ifPresent(topic -> topic.recordStoredBatch(batch.index(), batch.value())));
  }

  /** Call it if the current request, or a batch of it, has failed. */
  void recordFailure() {
    keylessTopicNames.stream().filter(topicsByName::containsKey).map(topicsByName::get)
        .forEach(ClaimedTopic::requireCheck);
  }

  private CompletableFuture<Response> checkSummaries(List<Partition<ByteBuf>> batches,
      List<Partition<BatchSummary>> summaries) {
    boolean isNewSend = isNewSend(summaries);
    lastBatches = summaries;
    hadOverlap = hasOverlap;
    hasOverlap = false;
    summaries.forEach(batch -> Optional.ofNullable(topicsByName.get(batch.topic()))
        .ifPresent(topic -> topic.recordKeys(batch.value())));
    keylessTopicNames.clear();
    summaries.stream().filter(batch -> batch.value().keylessCount() > 0).map(Partition::topic)
        .forEach(keylessTopicNames::add);
    if (!isNewSend) {
      recordFailure();
    }
    Map<String, List<Partition<ByteBuf>>> batchesByTopic = groupByTopic(batches);
    Map<String, List<Partition<BatchSummary>>> summariesByTopic = groupByTopic(summaries);
    return Futures.mapAll(List.copyOf(keylessTopicNames), name -> checkTopic(
        batchesByTopic.getOrDefault(name, List.of()), summariesByTopic.getOrDefault(name, List.of())))
        .thenApplyAsync(RedistributionGuard::selectFailure, caller.getChannel());
  }

  /** Returns whether the request cannot be a retry of the previous one. */
  private boolean isNewSend(List<Partition<BatchSummary>> batches) {
    if (lastBatches.isEmpty() || batches.isEmpty() || sumHashes(batches) != sumHashes(lastBatches)) {
      return true;
    }
    long minTimestamp = summarizeTimestamps(batches).getMin();
    LongSummaryStatistics lastTimestamps = summarizeTimestamps(lastBatches);
    // A retry repeats the lowest timestamp that the application has set, so it is never wholly later if it has one.
    boolean isSlightlyLater =
        minTimestamp > lastTimestamps.getMax() && minTimestamp - lastTimestamps.getMin() < MIN_RETRY_INTERVAL_MILLIS;
    Set<Partition<Integer>> nextSequences =
        lastBatches.stream().map(batch -> batch.withValue(batch.value().getNextSequence())).collect(Collectors.toSet());
    return !hasOverlap && !hadOverlap && isSlightlyLater
        || batches.stream().anyMatch(batch -> nextSequences.contains(batch.withValue(batch.value().sequence())));
  }

  private CompletableFuture<Response> checkTopic(List<Partition<ByteBuf>> batches,
      List<Partition<BatchSummary>> summaries) {
    Partition<ByteBuf> first = batches.getFirst();
    long producerId = ProduceHandler.readHeader(first.value()).producerId();
    return caller.resolvePartition(first).thenComposeAsync(resolved -> {
      if (!(resolved instanceof Response.LogLocation location) || producerId < 0 || location.partitionCount() <= 1) {
        topicsByName.remove(first.topic());
        return CompletableFuture.completedFuture(ClaimedTopic.ignorePermanentFailure(resolved));
      }
      return topicsByName.compute(first.topic(), (name, known) -> known != null && known.getProducerId() == producerId
          ? known
          : new ClaimedTopic(caller, name, producerId)).checkBatches(location.partitionCount(), batches, summaries);
    }, caller.getChannel());
  }

  private static LongSummaryStatistics summarizeTimestamps(List<Partition<BatchSummary>> batches) {
    return batches.stream().mapToLong(batch -> batch.value().timestamp()).summaryStatistics();
  }

  private static long sumHashes(List<Partition<BatchSummary>> batches) {
    return batches.stream().mapToLong(batch -> batch.value().hashSum()).sum();
  }

  private static <T> Map<String, List<Partition<T>>> groupByTopic(List<Partition<T>> batches) {
    return batches.stream().collect(Collectors.groupingBy(Partition::topic));
  }

  static Response selectFailure(List<Response> responses) {
    return responses.stream().filter(Failure.class::isInstance).findFirst().orElse(Response.DONE);
  }
}
