package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.session.ProducerTable;
import io.tidemark.core.session.ProducerWindow;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.kafka.access.ProducerState;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.wire.ApiKey;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.server.metrics.KafkaRefusal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes the batches of one connection to their logs, in the order of arrival. Used on the connection's loop. */
public final class ProduceHandler {
  /** Earlier versions carry message sets. They are advertised only because librdkafka otherwise does not compress. */
  private static final int FIRST_SERVED_VERSION = 3;
  /** The request timeout that the guide recommends. */
  private static final long CLIENT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  /** Lets the response leave first. */
  private static final long CLOSE_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  /** The default ids of the producers of source tasks and of dead letter queues. */
  private static final Pattern CONNECT_CLIENT_ID = Pattern.compile("connector-(dlq-)?producer-");
  private static final Pattern STREAMS_CLIENT_ID = Pattern.compile("-StreamThread-[0-9]+-producer$");
  public static final String NO_TRANSACTIONS = "Tidemark has no transactions; remove transactional.id";

  private record Options(Request request, boolean isTransactional, int acks, int timeoutMillis) {}

  private record Outcome(KafkaError error, long baseOffset, @Nullable String message) {}

  private final Caller caller;
  private final Refusals refusals;
  private final AcknowledgedBatches acknowledged = new AcknowledgedBatches();
  private final AcksZeroProducer acksZeroProducer;
  private final EpochStartGuard epochStartGuard = new EpochStartGuard();
  private final EarlierBatches earlierBatches;
  private final ClientSoftware software;
  private final RedistributionGuard redistributionGuard;
  private final RenumberingGuard renumberingGuard;
  private CompletableFuture<List<Partition<Outcome>>> lastRequest = CompletableFuture.completedFuture(List.of());
  private boolean resolving;
  /** Whether the current request has passed {@link #redistributionGuard}. */
  private boolean usesClaims;
  private boolean hasLostClaim;

  public ProduceHandler(Caller caller, Refusals refusals, ProducerIds producerIds, ClientSoftware software) {
    this.software = software;
    this.caller = caller;
    this.refusals = refusals;
    redistributionGuard = new RedistributionGuard(caller);
    renumberingGuard = new RenumberingGuard(caller);
    earlierBatches = new EarlierBatches(caller);
    acksZeroProducer = new AcksZeroProducer(caller, producerIds);
  }

  /** Returns whether {@code frame} is a Produce request with acks=0. Does not move its indexes. */
  public static boolean hasAcksZero(ByteBuf frame) {
    try {
      Request request = new Request(frame.duplicate());
      return request.getKey() == ApiKey.PRODUCE && request.readNullableString() == null && request.readShort() == 0;
    } catch (MalformedDataException _) {
      return false;
    }
  }

  /** Returns whether the last request is with its logs, so that the next one cannot overtake it. */
  public boolean isSubmitted() {
    return !resolving;
  }

  /** Every value of acks waits for the commit. With acks=0, only closing the connection can report a failure. */
  public CompletableFuture<Reply> handleProduce(Request request) {
    if (request.getVersion() < FIRST_SERVED_VERSION) {
      throw new MalformedDataException("version " + request.getVersion() + " of Produce has no record batches");
    }
    boolean isTransactional = request.readNullableString() != null;
    int acks = request.readShort();
    // The timeout bounds no wait: a leader without a majority steps down, and answers then.
    var options = new Options(request, isTransactional, acks, request.readInt());
    List<Partition<ByteBuf>> batches = request.readPartitions(request::readSlice);
    // kafkajs negotiates a later version.
    boolean mayBeKafkajs =
        software == ClientSoftware.UNNAMED && request.getVersion() > FIRST_SERVED_VERSION && acks != 0;
    boolean mayRedistribute = mayBeKafkajs && caller.getClusterFormat() >= FormatVersion.V4;
    resolving = false;
    if (mayBeKafkajs && batches.isEmpty()) {
      // After a probe, kafkajs sends this to its former broker, and the records to another. After a success, a retry
      // sends nothing to this node. An error refreshes Metadata, which can repeat the records; a timeout does not.
      return CompletableFuture.completedFuture(Reply.NONE);
    }
    usesClaims = mayRedistribute
        && batches.stream().anyMatch(batch -> isPartitioned(batch) && readHeader(batch.value()).producerId() >= 0);
    if (usesClaims) {
      resolving = true;
      batches.forEach(batch -> batch.value().retain());
      lastRequest = lastRequest.thenComposeAsync(_ -> checkAndSubmitAll(options, batches), caller.getChannel())
          // A new leader knows no claim. The client's own retry would have another assignment.
          .thenCompose(outcomes -> hasLostClaim ? checkAndSubmitAll(options, batches)
              : CompletableFuture.completedFuture(outcomes))
          .whenComplete((_, _) -> batches.forEach(batch -> batch.value().release()));
    } else {
      redistributionGuard.recordUncheckedRequest();
      lastRequest = submitAll(options, batches);
    }
    if (mayRedistribute) {
      closeAfterLateRedirection(lastRequest);
    }
    return lastRequest.thenApply(outcomes -> acks == 0 ? Reply.NONE : createReply(outcomes));
  }

  /** After a timeout kafkajs ignores the response, and asks for another broker only if its connection closes. */
  private void closeAfterLateRedirection(CompletableFuture<List<Partition<Outcome>>> result) {
    NativeChannel channel = caller.getChannel();
    long startNanos = channel.getEventLoop().getNanoTime();
    result.thenAcceptAsync(outcomes -> {
      if (channel.getEventLoop().getNanoTime() - startNanos > CLIENT_TIMEOUT_NANOS
          && outcomes.stream().anyMatch(outcome -> outcome.value().error() == KafkaError.NOT_LEADER_OR_FOLLOWER
              && isPartitioned(outcome))) {
        channel.schedule(CLOSE_DELAY_NANOS, channel::close);
      }
    }, channel);
  }

  private boolean isPartitioned(Partition<?> partition) {
    Response.LogLocation log = caller.findKnownLog(partition);
    return log == null || log.partitionCount() > 1;
  }

  /** A client that awaits each response sends the next request early only after a timeout. */
  public void recordOverlap() {
    redistributionGuard.recordOverlap();
  }

  static ProducerHeader readHeader(ByteBuf batch) {
    return batch.readableBytes() < RecordBatches.HEADER_BYTES
        ? ProducerHeader.UNKNOWN
        : ProducerHeader.readHeader(batch, batch.readerIndex());
  }

  private CompletableFuture<List<Partition<Outcome>>> checkAndSubmitAll(Options options,
      List<Partition<ByteBuf>> batches) {
    hasLostClaim = false;
    return redistributionGuard.checkRequest(batches).thenCompose(response -> response instanceof Failure failure
        ? CompletableFuture.completedFuture(batches.stream()
            .map(batch -> batch.withValue(new Outcome(failure.code() == ErrorCode.SESSION_EXPIRED
                ? KafkaError.PRODUCER_FENCED
                : KafkaError.NOT_LEADER_OR_FOLLOWER, -1, failure.message())))
            .toList())
        : submitAll(options, batches)).thenApplyAsync(outcomes -> {
          if (outcomes.stream().anyMatch(outcome -> outcome.value().error() != KafkaError.NONE)) {
            redistributionGuard.recordFailure();
          } else {
            redistributionGuard.recordSuccess();
          }
          return outcomes;
        }, caller.getChannel());
  }

  private CompletableFuture<List<Partition<Outcome>>> submitAll(Options options, List<Partition<ByteBuf>> batches) {
    Request request = options.request();
    return Futures.mapPartitions(batches, batch -> {
      ProducerHeader header = readHeader(batch.value());
      CompletableFuture<Response> result = options.isTransactional()
          ? CompletableFuture.completedFuture(Failure.of(ErrorCode.INVALID_ARGUMENT, NO_TRANSACTIONS))
          : submitWhenResolved(batch, location -> selectSubmission(options, location, batch.value(), header));
      CompletableFuture<Outcome> outcome =
          result.thenApply(response -> translateResponse(request, batch.formatKey(), options.acks(), header, response));
      return isStreams(request) && header.producerId() >= 0
          ? outcome.thenComposeAsync(found -> preventRenumbering(batch, header, found), caller.getChannel())
          : outcome;
    });
  }

  /** The other permanent errors concern a producer that the log has forgotten, and checks by its timestamps. */
  private CompletableFuture<Outcome> preventRenumbering(Partition<?> batch, ProducerHeader header, Outcome outcome) {
    return switch (outcome.error()) {
      case MESSAGE_TOO_LARGE, INVALID_RECORD, TOPIC_AUTHORIZATION_FAILED -> renumberingGuard
          .selectError(batch, header, outcome.error()).thenApply(error -> new Outcome(error, -1, outcome.message()));
      default -> CompletableFuture.completedFuture(outcome);
    };
  }

  private CompletableFuture<Response> selectSubmission(Options options, Response.LogLocation location, ByteBuf bytes,
      ProducerHeader header) {
    if (options.acks() == 0 || isDefaultConnectProducer(options.request(), header)) {
      return acksZeroProducer.submitBatch(location, bytes, header.recordCount(),
          options.acks() == 0 ? AcksZeroProducer.computeMaxStallNanos(options.timeoutMillis()) : Long.MAX_VALUE);
    }
    // The log refuses a well-formed batch without a producer id as invalid only for its lack of idempotence.
    return submitBatch(options.request(), location, bytes, header).thenApply(
        response -> header.producerId() < 0 && response instanceof Failure failure
            && failure.code() == ErrorCode.INVALID_ARGUMENT ? holdProducer(options.request(), location) : response);
  }

  /** Returns a failure that clients retry. After a permanent one, frameworks such as Connect discard the records. */
  private Failure holdProducer(Request request, Response.LogLocation location) {
    String logName = Partitions.getLogName(location.name());
    String reason = "the producer is not idempotent, so its retries could be stored twice; accept its waiting records "
        + "with 'tidemark log update " + logName + " --set allow-non-idempotent=true', or give them up and restart it "
        + "with enable.idempotence=true and acks=all";
    refusals.recordRefusal(KafkaRefusal.NON_IDEMPOTENT, request, logName, reason);
    return Failure.of(ErrorCode.OVERLOADED, reason);
  }

  /**
   * No refusal is safe for Connect. With errors.tolerance=all, a task that is stopped commits past its held records,
   * and a sink never waits for its dead letters. Connect repeats records after any restart, so the duplicate of a retry
   * is the lesser harm. See journal entry 450.
   */
  private static boolean isDefaultConnectProducer(Request request, ProducerHeader header) {
    return header.producerId() < 0 && CONNECT_CLIENT_ID.matcher(request.getClientId()).lookingAt();
  }

  private CompletableFuture<Response> submitWhenResolved(Partition<ByteBuf> batch,
      Function<Response.LogLocation, CompletableFuture<Response>> submit) {
    Response.LogLocation known = caller.findKnownLog(batch);
    if (known != null) {
      return submit.apply(known);
    }
    resolving = true;
    batch.value().retain();
    return caller.resolvePartition(batch).thenComposeAsync(response -> {
      try {
        return response instanceof Response.LogLocation location
            ? submit.apply(location)
            : CompletableFuture.completedFuture(response);
      } finally {
        batch.value().release();
      }
    }, caller.getChannel());
  }

  private CompletableFuture<Response> submitBatch(Request request, Response.LogLocation location, ByteBuf bytes,
      ProducerHeader header) {
    long logId = location.logId();
    if (header.producerId() < 0 || header.epoch() == 0 || header.sequence() != 0) {
      if (software == ClientSoftware.JAVA && header.producerId() >= 0) {
        earlierBatches.recordArrival(logId, header);
      }
      return checkAndSubmit(location, bytes, header, ProducerWindow.EMPTY);
    }
    resolving = true;
    bytes.retain();
    return Futures
        .chainResponse(caller.getChannel().submitRequest(new LogRequest.Inspect(logId, new Query.GetOffsets())),
            Response.Offsets.class, _ -> caller.describeProducer(logId, header.producerId())
                .thenComposeAsync(state -> isStreams(request) && caller.getClusterFormat() >= FormatVersion.V4
                    ? startStreamsEpoch(location, bytes, header, state.window())
                    : startEpoch(location, bytes, header, state), caller.getChannel()))
        .whenComplete((_, _) -> bytes.release());
  }

  private static boolean isStreams(Request request) {
    return STREAMS_CLIENT_ID.matcher(request.getClientId()).find();
  }

  /**
   * After a failed send, Streams processes its uncommitted records again with the same producer and timestamps. That is
   * no retry, and {@link RenumberingGuard} excludes those, so the epoch is accepted whatever it repeats. It is retried
   * if an earlier batch is stored meanwhile.
   */
  private CompletableFuture<Response> startStreamsEpoch(Response.LogLocation location, ByteBuf bytes,
      ProducerHeader header, ProducerWindow window) {
    if (window.baseOffsets().isEmpty() || window.epoch() >= header.epoch()) {
      return checkAndSubmit(location, bytes, header, window);
    }
    return submitToLog(location, bytes, header, window.endOffset())
        .thenApply(response -> response instanceof Failure failure && failure.code() == ErrorCode.SESSION_EXPIRED
            ? Failure.of(ErrorCode.OVERLOADED, "a batch has overtaken the start of epoch " + header.epoch())
            : response);
  }

  private CompletableFuture<Response> startEpoch(Response.LogLocation location, ByteBuf bytes, ProducerHeader header,
      ProducerState state) {
    Failure refusal = software.mayBeLibrdkafka()
        ? epochStartGuard.checkLeaderChange(location.logId(), header, state,
            caller.getChannel().getEventLoop().getTimeMillis())
        : null;
    return refusal != null ? CompletableFuture.completedFuture(refusal)
        : checkAndSubmit(location, bytes, header, state.window());
  }

  /** {@code window} is empty unless the batch starts an epoch. */
  private CompletableFuture<Response> checkAndSubmit(Response.LogLocation location, ByteBuf bytes,
      ProducerHeader header, ProducerWindow window) {
    long logId = location.logId();
    Failure refusal = software.mayBeLibrdkafka() ? epochStartGuard.checkBatch(logId, header) : null;
    if (refusal != null) {
      return CompletableFuture.completedFuture(refusal);
    }
    long endOffset = acknowledged.findPrecedingEndOffset(logId, header);
    if (endOffset < window.endOffset() && !window.baseOffsets().isEmpty() && window.epoch() < header.epoch()
        && (window.maxTimestamp() == 0 || header.firstTimestamp() <= window.maxTimestamp())) {
      // Only kafka-clients sends to a new leader while it waits for responses of the former one.
      Optional<List<Long>> earlierOffsets =
          software == ClientSoftware.JAVA && window.baseOffsets().size() == ProducerTable.WINDOW_BATCHES
              ? earlierBatches.findBaseOffsets(logId, header.producerId(), window.epoch())
              : Optional.of(List.of());
      if (earlierOffsets.isPresent()) {
        return submitUnlessRepeated(location, bytes, header, window.endOffset(),
            Stream.concat(earlierOffsets.get().stream(), window.baseOffsets().stream()).distinct().toList());
      }
    }
    // kafka-clients closes a connection whose response it discards, so it never repeats a record acknowledged here.
    return submitUnlessRepeated(location, bytes, header, endOffset, software == ClientSoftware.JAVA || endOffset <= 0
        ? List.of()
        : acknowledged.listRepeatableOffsets(logId, header));
  }

  /** Withholds {@code endOffset} from the log if a batch at {@code repeatableOffsets} holds the first record. */
  private CompletableFuture<Response> submitUnlessRepeated(Response.LogLocation location, ByteBuf bytes,
      ProducerHeader header, long endOffset, List<Long> repeatableOffsets) {
    long logId = location.logId();
    if (repeatableOffsets.isEmpty()) {
      return submitToLog(location, bytes, header, endOffset);
    }
    resolving = true;
    RepeatedRecordSearch search = new RepeatedRecordSearch(bytes.retain());
    return search.searchBatches(caller, logId, repeatableOffsets).thenComposeAsync(
        response -> response instanceof Failure
            ? CompletableFuture.completedFuture(response)
            : submitToLog(location, bytes, header, search.mayRepeatRecord() ? 0 : endOffset),
        caller.getChannel()).whenComplete((_, _) -> bytes.release());
  }

  private CompletableFuture<Response> submitToLog(Response.LogLocation location, ByteBuf bytes, ProducerHeader header,
      long acknowledgedEndOffset) {
    boolean isEarliestRetry = acknowledgedEndOffset == LogRequest.Produce.NO_PENDING_PREDECESSOR;
    // librdkafka can retry a batch while another thread holds its failed predecessor, so the log must refuse the gap.
    boolean mayHavePredecessor = isEarliestRetry && software.mayBeLibrdkafka();
    var produce = new LogRequest.Produce(location.logId(), mayHavePredecessor ? 0 : acknowledgedEndOffset,
        Optional.empty(), usesClaims ? redistributionGuard.findClaim(location) : Optional.empty());
    // kafkajs retries all partitions if one fails, and then assigns its records without a key to other partitions.
    // Sarama's own retries can give a batch a wrong sequence.
    CompletableFuture<Response> result = software == ClientSoftware.UNNAMED && header.producerId() >= 0
        ? new BatchRetrier(caller).submitBatch(produce, bytes)
        : caller.getChannel().submitRequest(produce, bytes);
    if (!software.retriesSameBatch() && header.producerId() >= 0) {
      result = new RegroupedRetries(caller).completeOverlap(location, bytes, header, result);
    }
    return result.thenApply(response -> {
      hasLostClaim |= produce.claim().isPresent() && response instanceof Failure failure
          && failure.code() == ErrorCode.REPLICA_UNAVAILABLE;
      if (response instanceof SessionResponse.Appended appended
          && appended.baseOffset() != ProducerTable.UNKNOWN_OFFSET) {
        acknowledged.addBatch(location.logId(), header, appended);
      } else if (response instanceof Failure failure && failure.code() == ErrorCode.SEQUENCE_GAP && isEarliestRetry
          && software != ClientSoftware.UNNAMED) {
        // Retries may never fill this gap. After a permanent error the client raises its epoch. Those that name no
        // software do not, and Sarama can send a batch twice before its predecessor.
        epochStartGuard.recordPermanentFailure(location.logId(), header);
        return Failure.of(ErrorCode.INVALID_ARGUMENT, "the records of producer " + header.producerId()
            + " before sequence " + header.sequence() + " are missing, as in a restored or re-created log; "
            + "the batch was not stored");
      } else if (response instanceof Failure failure && !failure.code().isRetriable()) {
        epochStartGuard.recordPermanentFailure(location.logId(), header);
        if (failure.code() == ErrorCode.SESSION_FENCED && mayHavePredecessor) {
          // librdkafka ends the producer if a batch that it has retried gets UNKNOWN_PRODUCER_ID.
          return Failure.of(ErrorCode.INVALID_ARGUMENT, "the log has forgotten producer " + header.producerId()
              + ", so sequence " + header.sequence() + " was not stored; send the records again");
        }
      }
      return response;
    });
  }

  private Outcome translateResponse(Request request, String topic, int acks, ProducerHeader header, Response response) {
    if (response instanceof SessionResponse.Appended(long baseOffset, _, _)) {
      // kafka-clients and librdkafka report this error as a success without an offset.
      return new Outcome(
          baseOffset == ProducerTable.UNKNOWN_OFFSET ? KafkaError.DUPLICATE_SEQUENCE_NUMBER : KafkaError.NONE,
          baseOffset, null);
    }
    Failure failure = (Failure) caller.checkLocation(topic, response);
    if (acks == 0) {
      refusals.recordRefusal(KafkaRefusal.ACKS_ZERO, request, topic,
          failure.message() + "; with acks=0 the producer does not learn that its records are lost");
      caller.getChannel().execute(acksZeroProducer::closeConnection);
    } else if (!failure.code().isRetriable()) {
      refusals.recordRefusal(KafkaRefusal.PRODUCE, request, topic, failure.message());
    } else if (software == ClientSoftware.UNNAMED && failure.code() == ErrorCode.SEQUENCE_GAP) {
      refusals.recordRefusal(KafkaRefusal.PRODUCE, request, topic, failure.message()
          + ". If the client has reported an earlier record as failed, or the log was restored, create a new producer");
    }
    KafkaError error = switch (failure.code()) {
      case NOT_LEADER, REPLICA_UNAVAILABLE -> KafkaError.NOT_LEADER_OR_FOLLOWER;
      // Without a producer id the listener has numbered the batch, and gives its retry a new id.
      case SESSION_EXPIRED, SESSION_FENCED -> header.producerId() < 0 ? KafkaError.NOT_ENOUGH_REPLICAS
          : translateLostProducer(request, failure);
      case OUTCOME_UNKNOWN -> KafkaError.INVALID_RECORD;
      // kafka-clients splits the batch. Other clients take this error for the verdict on each record.
      case RECORD_TOO_LARGE -> header.recordCount() == 1 || software == ClientSoftware.JAVA
          ? KafkaError.MESSAGE_TOO_LARGE
          : KafkaError.INVALID_RECORD;
      default -> KafkaError.fromResponse(failure, KafkaError.NOT_ENOUGH_REPLICAS, KafkaError.INVALID_RECORD);
    };
    return new Outcome(error, -1, failure.message());
  }

  private static KafkaError translateLostProducer(Request request, Failure failure) {
    if (failure.code() == ErrorCode.SESSION_FENCED) {
      return KafkaError.UNKNOWN_PRODUCER_ID; // The client raises its epoch and sends the batch again.
    }
    // Streams takes PRODUCER_FENCED for a migrated task, and joins again with the same producer for ever.
    return isStreams(request) ? KafkaError.UNKNOWN_SERVER_ERROR : KafkaError.PRODUCER_FENCED;
  }

  private static Reply createReply(List<Partition<Outcome>> outcomes) {
    return output -> output.writePartitions(outcomes, outcome -> output.writeError(outcome.error())
        .writeLong(outcome.baseOffset())
        .writeLong(-1) // Log append time.
        // Log start offset. With -1, kafka-clients would retry in the same epoch.
        .writeLongSince(5, outcome.error() == KafkaError.UNKNOWN_PRODUCER_ID ? 0 : -1)
        .writeIntSince(8, 0) // Errors of single records.
        .writeStringSince(8, outcome.message())).writeThrottleTime(1);
  }
}
