package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.topic.DescribeConfigsHandler;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.server.metrics.KafkaRefusal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads and moves the checkpoints of a group's consumers. */
public record OffsetHandler(GroupCoordinator coordinator, Caller caller, Refusals refusals,
    ObservedEpochs observedEpochs, LateCommitGuard guard, TopicRegistrations registrations,
    HiddenRefusals hiddenRefusals) {
  /**
   * RD_KAFKA_OFFSET_STORED. librdkafka assigns a partition with error 88 again at the offset of the response, so with
   * -1 it would apply auto.offset.reset and skip records.
   */
  private static final long LIBRDKAFKA_STORED_OFFSET = -1_000;
  private static final Committed NO_OFFSET = new Committed(KafkaError.NONE, -1, "");
  private static final Set<KafkaError> PARTITION_ONLY_ERRORS =
      Set.of(KafkaError.NONE, KafkaError.UNKNOWN_TOPIC_OR_PARTITION, KafkaError.UNSTABLE_OFFSET_COMMIT);

  private record Committed(KafkaError error, long offset, String metadata) {}

  public CompletableFuture<Reply> handleOffsetCommit(Request request) {
    MemberKey key = MemberKey.parse(request, 7);
    if (request.getVersion() >= 2 && request.getVersion() <= 4) {
      request.skipBytes(Long.BYTES); // Retention time: a checkpoint never expires.
    }
    List<Partition<CommittedOffset>> offsets = request.readPartitions(() -> {
      long offset = request.readLong();
      request.skipSince(6, Integer.BYTES); // Leader epoch.
      if (request.getVersion() == 1) {
        request.skipBytes(Long.BYTES); // Commit time.
      }
      return new CommittedOffset(offset, request.readString());
    });
    boolean mayHideRefusal =
        key.generation() < 0 && caller.getSoftware() != ClientSoftware.UNNAMED && !observedEpochs.isTool(request);
    return Futures
        .mapPartitions(offsets, offset -> coordinator.commitOffset(caller, request, key, offset, observedEpochs, guard)
            .thenApply(error -> mayHideRefusal ? hiddenRefusals.recordOutcome(key.groupId(), offset.formatKey(), error)
                : error))
        .thenCompose(errors -> key.generation() < 0 ? registrations.registerGroup(key.groupId(), errors)
            : CompletableFuture.completedFuture(errors))
        .thenApply(errors -> output -> output.writeThrottleTime(3).writePartitions(errors, output::writeError));
  }

  /** Only an observer gets -1 without an error, on which a reader would choose its own offset. Any node serves it. */
  public CompletableFuture<Reply> handleOffsetFetch(Request request) {
    String groupId = GroupIds.toConsumerName(request.readString());
    List<Partition<String>> partitions = request.readNullablePartitions(() -> groupId);
    if (GroupIds.validateGroupId(groupId) != null) {
      return CompletableFuture.completedFuture(createReply(List.of(), KafkaError.INVALID_GROUP_ID));
    }
    if (partitions == null) {
      return ConsumerScan.findRegistrations(caller, groupId).thenApply(found -> found
          .filter(answers -> answers.stream()
              .allMatch(answer -> answer.isCurrent() || answer.response() instanceof Failure))
          .map(answers -> createListReply(request, groupId, answers))
          .orElse(createReply(List.of(), KafkaError.COORDINATOR_LOAD_IN_PROGRESS)));
    }
    return Futures.mapPartitions(partitions, partition -> findCommitted(request, partition))
        .thenApply(OffsetHandler::createReply);
  }

  /** The group may be registered on a log of which no replica has answered, so that log alone gets an error. */
  private Reply createListReply(Request request, String groupId, List<ConsumerScan.Answer> answers) {
    return createReply(answers.stream().map(answer -> {
      String logName = answer.log().name();
      Committed committed = new Committed(KafkaError.COORDINATOR_LOAD_IN_PROGRESS, -1, "");
      if (answer.response() instanceof ConsumerResponse.StartPoint start) {
        observedEpochs.recordEpoch(answer.log(), groupId, ConsumerLease.getEpoch(start));
        committed = translateStart(request, logName, groupId, start, true);
      }
      return new Partition<>(Partitions.getLogName(logName), Partitions.findIndex(logName).orElse(0), committed);
    }).toList(), KafkaError.NONE);
  }

  private CompletableFuture<Committed> findCommitted(Request request, Partition<String> partition) {
    String groupId = partition.value();
    boolean isTool = observedEpochs.isTool(request);
    boolean isObserver = observedEpochs.isObserver(request, groupId);
    return caller.callLog(partition, log -> new NonMemberOffsets(caller, log, groupId, observedEpochs).readCheckpoint())
        .thenApply(response -> {
          if (response instanceof ConsumerResponse.StartPoint start) {
            return isObserver && start.consumer().isEmpty() ? NO_OFFSET
                : translateStart(request, partition.formatKey(), groupId, start, isTool);
          }
          // librdkafka does not ask again after an error, and the group will be new to the log that is created later.
          KafkaError error = KafkaError.fromGroupResponse(response);
          if (error == KafkaError.UNKNOWN_TOPIC_OR_PARTITION && partition.index() == 0) {
            return isObserver ? NO_OFFSET : new Committed(KafkaError.NONE, 0, "");
          }
          return translateError(error);
        });
  }

  /**
   * If its assignment has changed since the request, librdkafka asks again only for a partition with error 88, and
   * reports any error of the whole response. The admin client of kafka-clients would omit such a partition silently.
   */
  private Committed translateError(KafkaError error) {
    return error == KafkaError.COORDINATOR_LOAD_IN_PROGRESS && caller.getSoftware().isLibrdkafka()
        ? new Committed(KafkaError.UNSTABLE_OFFSET_COMMIT, LIBRDKAFKA_STORED_OFFSET, "")
        : new Committed(error, -1, "");
  }

  /** A tool gets the checkpoint of an evicted consumer, since an error would fail its listing of all groups. */
  private Committed translateStart(Request request, String logName, String groupId, ConsumerResponse.StartPoint start,
      boolean isTool) {
    if (start.consumer().isEmpty() && start.isCut()) {
      refusals.recordRefusal(KafkaRefusal.OFFSET_FETCH, request, groupId,
          ConsumerLease.createUnregisteredFailure(logName, groupId, start).message());
      return new Committed(KafkaError.POLICY_VIOLATION, -1, "");
    }
    String metadata = start.snapshot().map(snapshot -> "snapshot " + DescribeConfigsHandler.describeSnapshot(snapshot))
        .orElse("");
    boolean isRefused = !isTool && start.consumer().filter(it -> it.state() == ConsumerInfo.State.EVICTED).isPresent();
    if (isRefused) {
      refusals.recordRefusal(KafkaRefusal.OFFSET_FETCH, request, groupId, "consumer '" + groupId + "' of log '"
          + logName + "' is evicted; restore " + (metadata.isEmpty() ? "its state" : metadata) + " and register it");
    }
    return new Committed(isRefused ? KafkaError.POLICY_VIOLATION : KafkaError.NONE,
        start.consumer().map(ConsumerInfo::checkpointOffset).orElse(start.firstOffset()),
        start.kafkaMetadata().orElse(metadata));
  }

  /** Clients report the error of the whole response, and may ignore that of a partition. */
  private static Reply createReply(List<Partition<Committed>> results) {
    return createReply(results, results.stream().map(result -> result.value().error())
        .filter(error -> !PARTITION_ONLY_ERRORS.contains(error)).findFirst().orElse(KafkaError.NONE));
  }

  private static Reply createReply(List<Partition<Committed>> results, KafkaError error) {
    return output -> {
      output.writeThrottleTime(3).writePartitions(results, result -> output.writeLong(result.offset())
          .writeIntSince(5, -1).writeString(result.metadata()).writeError(result.error()));
      if (output.hasVersion(2)) {
        output.writeError(error);
      }
    };
  }
}
