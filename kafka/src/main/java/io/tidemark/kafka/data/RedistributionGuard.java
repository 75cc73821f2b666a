package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.ProducerHeader;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps kafkajs from storing a record in two partitions. For each retry it assigns the records without a key to the
 * next partitions in turn, so that their sequences reveal no duplicate. Such a retry gets a retriable error, until the
 * rotation returns to the partitions that have stored the records. Used on the connection's loop.
 */
final class RedistributionGuard {
  /** A client that repeats one assignment for this long does not rotate, and has sent equal records on purpose. */
  private static final long MAX_UNCHANGED_NANOS = Duration.ofSeconds(3).toNanos();
  /** Below the request timeout of 2 s that the guide recommends. */
  private static final long MIN_CLIENT_TIMEOUT_NANOS = Duration.ofMillis(1_500).toNanos();
  /** After a longer pause the client may have used another broker. A check costs a query for each partition. */
  private static final long MAX_IDLE_NANOS_PER_PARTITION = Duration.ofMillis(250).toNanos();

  private record Batch(int sequence, List<StoredRecords.Digest> digests) {}

  private static final class Topic {
    final long producerId;
    final int partitionCount;
    /** The partitions whose last batch of the producer may be stored without the client knowing. */
    final Set<Integer> uncertainIndexes = ConcurrentHashMap.newKeySet();
    /** By partition, the sequence below which the client repeats nothing. */
    final Map<Integer, Integer> settledSequences = new ConcurrentHashMap<>();
    long lastRequestNanos;
    Map<Integer, Batch> refusedBatches = Map.of();
    long refusedSinceNanos;

    Topic(long producerId, int partitionCount, long nowNanos) {
      this.producerId = producerId;
      this.partitionCount = partitionCount;
      lastRequestNanos = nowNanos;
      markUncertain();
    }

    void markUncertain() {
      if (partitionCount > 1 && uncertainIndexes.size() < partitionCount) {
        IntStream.range(0, partitionCount).forEach(uncertainIndexes::add);
      }
    }
  }

  private final Caller caller;
  private final Map<String, Topic> topicsByName = new HashMap<>();
  /** The batches of the last request that went to its logs. */
  private List<Partition<ProducerHeader>> lastHeaders = List.of();
  private long eventCount;
  private boolean hasOverlap;
  /** After this time, the client may have abandoned the current request. */
  private long responseDeadlineNanos;

  RedistributionGuard(Caller caller) {
    this.caller = caller;
  }

  /** The next request has waited behind the last one for an unknown time, so the client may have abandoned both. */
  void recordOverlap() {
    hasOverlap = true;
    recordUncertainOutcome();
  }

  /** Call it for each request. Returns whether that must pass {@link #checkRequest}. */
  boolean startRequest(List<Partition<ByteBuf>> batches) {
    long nowNanos = getNanoTime();
    responseDeadlineNanos = nowNanos + (hasOverlap ? 0 : MIN_CLIENT_TIMEOUT_NANOS);
    hasOverlap = false;
    boolean needsCheck = caller.hasNodeStalled(MIN_CLIENT_TIMEOUT_NANOS);
    for (Partition<ByteBuf> batch : batches) {
      ProducerHeader header = ProduceHandler.readHeader(batch.value());
      Topic topic = topicsByName.get(batch.topic());
      if (topic == null || topic.producerId != header.producerId()) {
        needsCheck |= header.producerId() >= 0;
        continue;
      }
      if (header.sequence() != topic.settledSequences.getOrDefault(batch.index(), header.sequence())
          || nowNanos - topic.lastRequestNanos > MAX_IDLE_NANOS_PER_PARTITION * topic.partitionCount) {
        topic.markUncertain();
      }
      topic.lastRequestNanos = nowNanos;
      needsCheck |= !topic.uncertainIndexes.isEmpty();
    }
    return needsCheck;
  }

  /** Returns the receiver of the request's outcome, which is true if all its batches are stored. */
  Consumer<Boolean> recordSubmission(List<Partition<ByteBuf>> batches) {
    lastHeaders = batches.stream().map(batch -> batch.withValue(ProduceHandler.readHeader(batch.value()))).toList();
    long submissionIndex = ++eventCount;
    long deadlineNanos = responseDeadlineNanos;
    return isStored -> {
      if (eventCount != submissionIndex) {
        return; // A later request has overlapped this one, and has made it uncertain.
      }
      if (isStored && getNanoTime() - deadlineNanos < 0) {
        lastHeaders.forEach(this::recordAcknowledgement);
      } else {
        recordUncertainOutcome();
      }
    };
  }

  private void recordAcknowledgement(Partition<ProducerHeader> batch) {
    Topic topic = topicsByName.get(batch.topic());
    if (topic != null) {
      topic.uncertainIndexes.clear();
      topic.settledSequences.put(batch.index(),
          (batch.value().sequence() + batch.value().recordCount()) & Integer.MAX_VALUE);
    }
  }

  /** The client may repeat the last request, also through another broker and in any partition. */
  private void recordUncertainOutcome() {
    eventCount++;
    lastHeaders.stream().map(batch -> topicsByName.get(batch.topic())).filter(Objects::nonNull)
        .forEach(Topic::markUncertain);
  }

  /**
   * Completes with a failure if the request must not be stored now. No earlier request may be open, and the batches
   * must stay valid until then.
   */
  CompletableFuture<Response> checkRequest(List<Partition<ByteBuf>> batches) {
    boolean followsStall = caller.hasNodeStalled(MIN_CLIENT_TIMEOUT_NANOS);
    return Futures.mapAll(List.copyOf(batches.stream().collect(Collectors.groupingBy(Partition::topic)).values()),
        topicBatches -> checkTopic(topicBatches, followsStall)).thenApply(RedistributionGuard::selectFailure);
  }

  private CompletableFuture<Response> checkTopic(List<Partition<ByteBuf>> batches, boolean followsStall) {
    Partition<ByteBuf> first = batches.getFirst();
    long producerId = ProduceHandler.readHeader(first.value()).producerId();
    return caller.resolvePartition(first).thenComposeAsync(resolved -> {
      if (!(resolved instanceof Response.LogLocation location) || producerId < 0) {
        return CompletableFuture.completedFuture(isTransient(resolved) ? resolved : Response.DONE);
      }
      if (location.partitionCount() > 1 && followsStall) {
        return CompletableFuture.completedFuture(Failure.of(ErrorCode.OVERLOADED,
            "this node was stalled, and the client may have repeated the request on another; retry it"));
      }
      Topic topic = topicsByName.compute(first.topic(), (_, known) -> known != null && known.producerId == producerId
          ? known
          : new Topic(producerId, location.partitionCount(), getNanoTime()));
      Map<Integer, Batch> sent = topic.uncertainIndexes.isEmpty() ? Map.of() : digestBatches(batches);
      Set<StoredRecords.Digest> digests =
          sent.values().stream().flatMap(batch -> batch.digests().stream()).collect(Collectors.toSet());
      if (digests.stream().allMatch(StoredRecords.Digest::hasKey)) {
        topic.uncertainIndexes.clear();
      }
      return ConcurrentCalls.callEach(List.copyOf(topic.uncertainIndexes),
          index -> checkPartition(new Partition<>(first.topic(), index, true), topic, sent, digests))
          .thenApplyAsync(responses -> finishCheck(topic, sent, selectFailure(responses)), caller.getChannel());
    }, caller.getChannel());
  }

  /** Fails if the partition's last batch may be unacknowledged, and the request has its records elsewhere. */
  private CompletableFuture<Response> checkPartition(Partition<Boolean> partition, Topic topic,
      Map<Integer, Batch> sent, Set<StoredRecords.Digest> digests) {
    Batch batch = sent.get(partition.index());
    return caller.callLog(partition, log -> Futures.chainResponse(
        caller.queryLog(log, new Query.DescribeProducer(topic.producerId)), SessionResponse.ProducerDescribed.class,
        producer -> {
          boolean isAcknowledged = batch != null && batch.sequence() == producer.nextSequence()
              || topic.settledSequences.getOrDefault(partition.index(), -1) == producer.nextSequence();
          var stored = new StoredRecords(caller, log.logId());
          return Futures.chainResponse(stored.readBatches(producer.baseOffsets(), isAcknowledged ? 0 : 1),
              Response.class, _ -> {
                List<StoredRecords.Digest> storedDigests = stored.getDigests();
                if (Collections.disjoint(digests, storedDigests)) {
                  topic.uncertainIndexes.remove(partition.index());
                  topic.settledSequences.put(partition.index(), producer.nextSequence());
                } else if (batch == null || !batch.digests().equals(storedDigests)) {
                  return CompletableFuture.completedFuture(Failure.of(ErrorCode.SEQUENCE_GAP, "log '" + log.name()
                      + "' may have stored records of this request already; retry it with that assignment"));
                }
                return CompletableFuture.completedFuture(Response.DONE);
              });
        })).thenApply(response -> isTransient(response) ? response : Response.DONE);
  }

  private Response finishCheck(Topic topic, Map<Integer, Batch> sent, Response outcome) {
    if (outcome instanceof Failure failure) {
      long nowNanos = getNanoTime();
      if (failure.code() != ErrorCode.SEQUENCE_GAP || !sent.equals(topic.refusedBatches)) {
        topic.refusedBatches = sent;
        topic.refusedSinceNanos = nowNanos;
      }
      if (nowNanos - topic.refusedSinceNanos < MAX_UNCHANGED_NANOS) {
        return failure;
      }
    }
    topic.refusedBatches = Map.of();
    return Response.DONE;
  }

  private long getNanoTime() {
    return caller.getChannel().getEventLoop().getNanoTime();
  }

  /** Returns none if a batch is malformed, which its log will report. */
  private static Map<Integer, Batch> digestBatches(List<Partition<ByteBuf>> batches) {
    Map<Integer, Batch> result = new HashMap<>();
    try {
      for (Partition<ByteBuf> batch : batches) {
        ProducerHeader header = ProduceHandler.readHeader(batch.value());
        result.put(batch.index(),
            new Batch(header.sequence(), StoredRecords.computeDigests(batch.value())));
      }
      return result;
    } catch (MalformedDataException | CodecUnavailableException _) {
      return Map.of();
    }
  }

  private static boolean isTransient(Response response) {
    return KafkaError.fromResponse(response, KafkaError.REQUEST_TIMED_OUT,
        KafkaError.NONE) == KafkaError.REQUEST_TIMED_OUT;
  }

  private static Response selectFailure(List<Response> responses) {
    return responses.stream().filter(Failure.class::isInstance).findFirst().orElse(Response.DONE);
  }
}
