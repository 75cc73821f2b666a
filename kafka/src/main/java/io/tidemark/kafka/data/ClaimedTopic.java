package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.kafka.access.BatchScan;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.ProducerBatch;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One connection's claims on a kafkajs producer in all partitions of a topic. A check claims every partition, and only
 * then confirms each claim and reads the producer's last batch. Of two connections, one thus sees the other's batches,
 * or has its own refused. Used on the connection's loop.
 */
final class ClaimedTopic {
  /** A client that sends one assignment this often in a row does not rotate, and repeats its records on purpose. */
  private static final int MAX_UNCHANGED_ATTEMPTS = 3;

  /** The producer's last batch in partition {@code index}. Nothing but a timestamp is known if it has expired. */
  private record LastBatch(int index, long logId, BatchSummary summary, long appendTimeMillis, boolean isExpired) {
    LastBatch(int index, long logId, BatchSummary summary, long appendTimeMillis) {
      this(index, logId, summary, appendTimeMillis, false);
    }

    /**
     * Returns whether this batch was sent before {@code other}. The timestamp of that one may be a future event time,
     * so the append times must agree, and it may exceed its append time only if the client's clock seems to be ahead.
     */
    boolean precedesBatch(LastBatch other) {
      return summary.timestamp() < other.summary.timestamp() && appendTimeMillis <= other.appendTimeMillis
          && (!other.hasFutureTimestamp() || hasFutureTimestamp());
    }

    private boolean hasFutureTimestamp() {
      return summary.timestamp() > appendTimeMillis;
    }
  }

  private final Caller caller;
  private final String name;
  private final long producerId;
  private final Map<Long, Long> claimIdsByLogId = new ConcurrentHashMap<>();
  /** The last batches that are known to belong to an earlier send than the current one. */
  private final Set<LastBatch> settledBatches = new HashSet<>();
  /** The last batch that this connection has stored in each partition, whose content is thus known after a cut. */
  private final Map<Integer, BatchSummary> storedBatchesByIndex = new ConcurrentHashMap<>();
  private boolean needsCheck = true;
  private Map<Integer, BatchSummary> refusedBatches = Map.of();
  private int unchangedAttemptCount;
  /** Whether the client has reused the sequence of a stored batch, so that only its first assignment can pass. */
  private boolean isProvenRetry;
  /** The number of Metadata requests when a possibly abandoned request was first refused. */
  private long refusalMetadataCount = Long.MAX_VALUE;
  /** Whether the producer was seen to use keys. With a cached probe, kafkajs can store a send with keys twice. */
  private volatile boolean usesKeys;

  ClaimedTopic(Caller caller, String name, long producerId) {
    this.caller = caller;
    this.name = name;
    this.producerId = producerId;
  }

  long getProducerId() {
    return producerId;
  }

  /** A log that was not claimed gets a claim that it refuses. */
  LogRequest.ProducerClaim getClaim(long logId) {
    return new LogRequest.ProducerClaim(claimIdsByLogId.getOrDefault(logId, 0L), Long.MAX_VALUE);
  }

  void recordStoredBatch(int index, BatchSummary batch) {
    storedBatchesByIndex.put(index, batch);
  }

  void recordKeys(BatchSummary batch) {
    if (batch.keylessCount() < batch.recordCount()) {
      usesKeys = true;
    }
  }

  void requireCheck() {
    needsCheck = true;
  }

  /** Completes with a failure if another assignment of the request's records may be stored. */
  CompletableFuture<Response> checkBatches(int partitionCount, List<Partition<ByteBuf>> batches,
      List<Partition<BatchSummary>> summaries) {
    if (!needsCheck) {
      return CompletableFuture.completedFuture(Response.DONE);
    }
    Set<LastBatch> lastBatches = ConcurrentHashMap.newKeySet();
    Map<Integer, BatchSummary> sent =
        summaries.stream().collect(Collectors.toMap(Partition::index, Partition::value, (first, _) -> first));
    claimIdsByLogId.clear();
    // An attempt whose check fails also shows that the client rotates.
    if (!hasSameAssignment(sent, refusedBatches)) {
      refusedBatches = Map.of();
    }
    CompletableFuture<Response> read = indexByContentHash(batches, sent).thenCompose(sentByHash -> Futures
        .chainResponse(callPartitions(partitionCount, (_, log) -> claimLog(log)), Response.class,
            _ -> callPartitions(partitionCount, (index, log) -> readLastBatch(index, log, sentByHash, lastBatches))));
    return Futures.chainResponse(read, Response.class, _ -> findRepeatedBatches(batches, sent, lastBatches)
        .thenCompose(repeated -> removeRegroupedBatches(batches, sent, repeated))
        .thenApplyAsync(repeated -> finishCheck(sent, lastBatches, repeated), caller.getChannel()));
  }

  /** The batch itself gets a permanent failure from its log. */
  static Response ignorePermanentFailure(Response response) {
    return KafkaError.fromResponse(response, KafkaError.REQUEST_TIMED_OUT,
        KafkaError.NONE) == KafkaError.REQUEST_TIMED_OUT ? response : Response.DONE;
  }

  private CompletableFuture<Map<Long, BatchSummary>> indexByContentHash(List<Partition<ByteBuf>> batches,
      Map<Integer, BatchSummary> sent) {
    return Futures.mapPartitions(batches, batch -> caller.decodeBatch(batch.value(), ProducerBatch::parseBatch))
        .thenApply(parsed -> parsed.stream().filter(batch -> batch.value().isPresent())
            .collect(Collectors.toMap(batch -> batch.value().orElseThrow().contentHash(),
                batch -> Objects.requireNonNull(sent.get(batch.index())), (first, _) -> first)));
  }

  private CompletableFuture<Response> callPartitions(int partitionCount,
      BiFunction<Integer, Response.LogLocation, CompletableFuture<Response>> operation) {
    return ConcurrentCalls.callEach(IntStream.range(0, partitionCount).boxed().toList(),
        index -> caller.callLog(new Partition<>(name, index, name), log -> operation.apply(index, log))
            .thenApply(ClaimedTopic::ignorePermanentFailure))
        .thenApply(RedistributionGuard::selectFailure);
  }

  private CompletableFuture<Response> claimLog(Response.LogLocation log) {
    return caller.claimProducer(log, producerId, 0).thenApply(response -> {
      if (response instanceof SessionResponse.ProducerClaimed(long claimId)) {
        claimIdsByLogId.put(log.logId(), claimId);
      }
      return response;
    });
  }

  /** A batch that was cut has a known content only if this connection has stored it, or the request has it. */
  private CompletableFuture<Response> readLastBatch(int index, Response.LogLocation log,
      Map<Long, BatchSummary> sentByHash, Set<LastBatch> lastBatches) {
    CompletableFuture<Response> confirmation =
        caller.claimProducer(log, producerId, claimIdsByLogId.getOrDefault(log.logId(), -1L))
            .thenApply(response -> response instanceof SessionResponse.ProducerClaimed
                ? Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
                    "log '" + log.name() + "' has replaced the claim on producer " + producerId + "; retry the request")
                : response);
    return Futures.chainResponse(confirmation.thenCompose(response -> scanForKeys(log, response)),
        SessionResponse.ProducerDescribed.class, producer -> producer.baseOffsets().isEmpty()
            ? addExpiredBatch(index, log.logId(), producer.maxTimestamp(), lastBatches)
            : scanLocalBatch(log, producer.baseOffsets().getLast(), (batch, _, _) -> {
              lastBatches
                  .add(new LastBatch(index, log.logId(), BatchSummary.summarizeBatch(batch),
                      producer.appendTimeMillis()));
              return false;
            }).thenApply(response -> {
              if (response instanceof Failure) {
                BatchSummary content = Optional.ofNullable(storedBatchesByIndex.get(index))
                    .filter(stored -> stored.getNextSequence() == producer.nextSequence())
                    .orElse(sentByHash.getOrDefault(producer.lastContentHash(), BatchSummary.UNKNOWN));
                lastBatches.add(new LastBatch(index, log.logId(),
                    content.withPosition(producer.nextSequence(), producer.maxTimestamp()),
                    producer.appendTimeMillis()));
              }
              return response;
            }));
  }

  /** Looks for keys in the last batches of a described producer, and completes with {@code response}. */
  private CompletableFuture<Response> scanForKeys(Response.LogLocation log, Response response) {
    if (usesKeys || !(response instanceof SessionResponse.ProducerDescribed producer)) {
      return CompletableFuture.completedFuture(response);
    }
    return Futures.mapAll(producer.baseOffsets(), offset -> scanLocalBatch(log, offset, (batch, _, _) -> {
      recordKeys(BatchSummary.summarizeBatch(batch));
      return false;
    })).thenApply(_ -> response);
  }

  /** Treats a batch that is only in the archive as cut, so that no append waits for the store. */
  private CompletableFuture<Response> scanLocalBatch(Response.LogLocation log, long offset,
      BatchScan.Visitor visitor) {
    return Futures.chainResponse(caller.queryLog(log, Query.GetOffsets.STORED),
        Response.Offsets.class, stored -> offset < stored.floorOffset()
            ? CompletableFuture.completedFuture(
                Failure.of(ErrorCode.BELOW_FLOOR, "offset " + offset + " is below the local floor"))
            : BatchScan.scanLog(caller, log.logId(), offset, 0, visitor));
  }

  /** {@code maxTimestamp} is 0 if the producer has never written to the partition. */
  private static CompletableFuture<Response> addExpiredBatch(int index, long logId, long maxTimestamp,
      Set<LastBatch> lastBatches) {
    if (maxTimestamp > 0) {
      lastBatches.add(new LastBatch(index, logId, BatchSummary.UNKNOWN.withPosition(-1, maxTimestamp), 0, true));
    }
    return CompletableFuture.completedFuture(Response.DONE);
  }

  /**
   * Completes with those of {@code lastBatches} whose first and last record are in {@code batches}, and with the
   * unknown ones unless they precede both the request and a batch of another send.
   */
  private CompletableFuture<List<LastBatch>> findRepeatedBatches(List<Partition<ByteBuf>> batches,
      Map<Integer, BatchSummary> sent, Set<LastBatch> lastBatches) {
    Set<Long> missingHashes = ConcurrentHashMap.newKeySet();
    lastBatches.forEach(last -> missingHashes.addAll(List.of(last.summary().firstHash(), last.summary().lastHash())));
    return Futures.mapAll(batches, batch -> caller.decodeBatch(batch.value(), bytes -> {
      StoredRecords.visitDigests(bytes, digest -> missingHashes.remove(digest.hash()));
      return bytes;
    })).thenApply(_ -> {
      Predicate<BatchSummary> isOtherSend = summary -> !summary.isUnknown()
          && (missingHashes.contains(summary.firstHash()) || missingHashes.contains(summary.lastHash()));
      List<LastBatch> others = lastBatches.stream().filter(last -> isOtherSend.test(last.summary())).toList();
      long minTimestamp = findMinTimestamp(sent);
      return lastBatches.stream().filter(last -> last.summary().isUnknown()
          ? last.summary().timestamp() >= minTimestamp || others.stream().noneMatch(last::precedesBatch)
          : !isOtherSend.test(last.summary())).toList();
    });
  }

  /**
   * A record that keeps its partition and its sequence was not assigned anew, so {@link RegroupedRetries} completes
   * its batch. A key or an equal record elsewhere in the request could explain that position too.
   */
  private CompletableFuture<List<LastBatch>> removeRegroupedBatches(List<Partition<ByteBuf>> batches,
      Map<Integer, BatchSummary> sent, List<LastBatch> repeated) {
    return Futures.mapAll(repeated, last -> {
      BatchSummary retry = sent.getOrDefault(last.index(), BatchSummary.UNKNOWN);
      if (retry.keylessCount() < retry.recordCount() || !retry.exceedsSequencesOf(last.summary())) {
        return CompletableFuture.completedFuture(List.of(last));
      }
      return Futures.mapAll(batches, batch -> caller.decodeBatch(batch.value(),
          bytes -> batch.index() == last.index() ? last.summary().isContainedIn(bytes)
              : !last.summary().hasFirstRecordIn(bytes)))
          .thenApply(results -> results.stream().allMatch(result -> result.orElse(false)) ? List.<LastBatch>of()
              : List.of(last));
    }).thenApply(remaining -> remaining.stream().flatMap(List::stream).toList());
  }

  private Response finishCheck(Map<Integer, BatchSummary> sent, Set<LastBatch> lastBatches, List<LastBatch> repeated) {
    long timestamp = sent.values().stream().mapToLong(BatchSummary::timestamp).max().orElse(0);
    if (mayBeAbandoned(timestamp, lastBatches)) {
      return Failure.of(ErrorCode.SEQUENCE_GAP, "the request is older than stored records of producer " + producerId
          + ", which may have abandoned it; retry it");
    }
    settledBatches.retainAll(lastBatches);
    settleBatches(sent, repeated);
    List<LastBatch> conflicts =
        repeated.stream().filter(last -> !settledBatches.contains(last) && !isResent(last, sent)).toList();
    if (conflicts.stream().anyMatch(LastBatch::isExpired)) {
      return Failure.of(ErrorCode.SESSION_EXPIRED, "producer " + producerId + " has expired in a partition of log '"
          + name + "' that may have stored records of this request. Create a new producer");
    }
    boolean isDuplicate = repeated.stream().filter(last -> isResent(last, sent)).count() == sent.size();
    isProvenRetry |= conflicts.stream().anyMatch(last -> sent.containsKey(last.index()));
    unchangedAttemptCount = hasSameAssignment(sent, refusedBatches) ? unchangedAttemptCount + 1 : 1;
    if (conflicts.isEmpty() || isDuplicate || !isProvenRetry && unchangedAttemptCount >= MAX_UNCHANGED_ATTEMPTS) {
      lastBatches.stream().filter(last -> !isResent(last, sent)).forEach(settledBatches::add);
      needsCheck = false;
      isProvenRetry = false;
      refusedBatches = Map.of();
      refusalMetadataCount = Long.MAX_VALUE;
      return Response.DONE;
    }
    refusedBatches = sent;
    LastBatch latest = conflicts.stream().max(Comparator.comparingLong(last -> last.summary().timestamp())).get();
    if (!usesKeys && shouldProbe(latest.summary(), sent)) {
      caller.getPartitionProbes().addProbe(name, latest.index());
    }
    return Failure.of(ErrorCode.SEQUENCE_GAP, "partition " + latest.index() + " of log '" + name
        + "' may have stored records of this request already; retry it with that assignment");
  }

  /** A probe hides the partitions of records with a key, and those of a first assignment with several batches. */
  private boolean shouldProbe(BatchSummary conflict, Map<Integer, BatchSummary> sent) {
    int recordCount = sent.values().stream().mapToInt(BatchSummary::recordCount).sum();
    boolean isKeyless = sent.values().stream().mapToInt(BatchSummary::keylessCount).sum() == recordCount;
    boolean isWholeSend = conflict.recordCount() == recordCount;
    return isProvenRetry ? isWholeSend || isKeyless && conflict.isUnknown() && sent.size() > 1
        : unchangedAttemptCount == 1 && (isWholeSend || isKeyless);
  }

  /**
   * A request that was delayed on its way here is older than the client's later batches. So is one with timestamps of
   * the application, whose client then answers a refusal with a Metadata request, sooner or later on this connection.
   */
  private boolean mayBeAbandoned(long timestamp, Set<LastBatch> lastBatches) {
    if (lastBatches.stream().allMatch(last -> last.isExpired() || last.summary().timestamp() <= timestamp)) {
      return false;
    }
    long metadataCount = caller.getPartitionProbes().getMetadataRequestCount();
    refusalMetadataCount = Math.min(refusalMetadataCount, metadataCount);
    return metadataCount == refusalMetadataCount;
  }

  /**
   * The client continues after a batch only once its whole send is acknowledged, and with it all earlier sends. A
   * retry has either later timestamps than every stored batch, or those of its first attempt. A batch with the
   * timestamp of an acknowledged one most likely belongs to its send, which suffices unless the request repeats it.
   */
  private void settleBatches(Map<Integer, BatchSummary> sent, List<LastBatch> repeated) {
    repeated.stream().filter(last -> sent.containsKey(last.index())
        && sent.get(last.index()).sequence() == last.summary().getNextSequence()).forEach(settledBatches::add);
    long minTimestamp = findMinTimestamp(sent);
    List<LastBatch> settled = repeated.stream().filter(settledBatches::contains)
        .filter(last -> last.summary().timestamp() < minTimestamp).toList();
    // A cut batch may have had an event time, which says nothing about a batch with the request's own records.
    repeated.stream().filter(last -> settled.stream().anyMatch(other -> last.summary().isUnknown()
        ? last.summary().timestamp() == other.summary().timestamp() || last.precedesBatch(other)
        : !other.summary().isUnknown() && last.precedesBatch(other))).forEach(settledBatches::add);
  }

  private static long findMinTimestamp(Map<Integer, BatchSummary> batches) {
    return batches.values().stream().mapToLong(BatchSummary::timestamp).min().orElse(0);
  }

  private static boolean isResent(LastBatch last, Map<Integer, BatchSummary> sent) {
    return sent.containsKey(last.index()) && sent.get(last.index()).isSameBatch(last.summary());
  }

  private static boolean hasSameAssignment(Map<Integer, BatchSummary> batches, Map<Integer, BatchSummary> others) {
    return batches.keySet().equals(others.keySet())
        && batches.entrySet().stream()
            .allMatch(batch -> batch.getValue().isSameBatch(Objects.requireNonNull(others.get(batch.getKey()))));
  }
}
