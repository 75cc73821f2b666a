package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.KafkaCommit;
import io.tidemark.protocol.model.KafkaSuspension;
import io.tidemark.protocol.model.KafkaSuspension.Cause;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Starts and enforces each consumer's {@link KafkaSuspension}, and keeps the metadata of its last Kafka commit. */
record KafkaCommits(RetentionData data, EntryHeader entry) {
  /** Every state checkpoint holds the metadata of all consumers. */
  static final int MAX_TOTAL_METADATA_LENGTH = 1 << 20;

  /** Runs {@code change}, which applies {@code command}, unless that is a Kafka commit that must be refused. */
  Response applyCommand(ConsumerCommand.CheckpointCommand command, Supplier<Response> change) {
    if (data.formatVersion < FormatVersion.V3) {
      return change.get();
    }
    Optional<ConsumerRecord> previous = Optional.ofNullable(data.consumers.get(command.name()));
    Optional<KafkaSuspension> suspension = previous.flatMap(ConsumerRecord::kafkaSuspension);
    command.kafkaCommit().ifPresent(commit -> {
      if (suspension.isPresent() && suspension.get().refusesSender(commit.sender())) {
        throw new RefusedException(ErrorCode.CONSUMER_FENCED,
            suspension.get().formatDescription(data.getLogName(), command.name()));
      }
      validateMetadata(commit.metadata().length(), previous.map(KafkaCommits::getMetadataLength).orElse(0));
    });
    boolean wasUnregistered = data.unregisteredNames.contains(command.name());
    Response response = change.get();
    ConsumerRecord consumer = ConsumerCommands.requireRegistered(data, command.name());
    boolean isRewind =
        command instanceof ConsumerCommand.RewindConsumer || command instanceof ConsumerCommand.RegisterConsumer
            && previous.map(evicted -> mayPrecedeReader(consumer, evicted)).orElse(wasUnregistered);
    data.putConsumer(consumer.withKafkaState(
        findRewindCause(command).filter(_ -> isRewind).map(this::createSuspension).or(() -> suspension),
        command.kafkaCommit().map(KafkaCommit::metadata).or(consumer::kafkaMetadata)));
    return response instanceof ConsumerResponse.ConsumerResult
        ? ConsumerCommands.createResult(data, entry, ConsumerCommands.requireRegistered(data, command.name()))
        : response;
  }

  /** The reader of an evicted consumer may have read on, up to the end of the log. Format 3 ignores that. */
  private boolean mayPrecedeReader(ConsumerRecord registered, ConsumerRecord evicted) {
    long maxReadOffset = data.formatVersion >= FormatVersion.V4 ? entry.firstOffset() : evicted.getCheckpointOffset();
    return registered.getCheckpointOffset() < maxReadOffset;
  }

  void suspendAfterRestore() {
    if (data.formatVersion >= FormatVersion.V3) {
      suspendConsumers(_ -> Optional.of(Cause.RESTORE));
    }
  }

  /** Suspends the consumers that no reader has continued since a rewind or a restore under an earlier format. */
  void suspendAfterUpgrade() {
    suspendConsumers(ownership -> ownership.epochUse().awaitsReader() && ownership.holder() == Ownership.Holder.READER
        ? Optional.of(Cause.REWIND)
        : ownership.restoredEndOffset().map(_ -> Cause.RESTORE));
  }

  private void suspendConsumers(Function<Ownership, Optional<Cause>> findCause) {
    data.consumers.replaceAll((_, consumer) -> consumer.withKafkaState(
        findCause.apply(consumer.getOwnership()).map(this::createSuspension), consumer.kafkaMetadata()));
  }

  /** Returns no cause for the command of a Kafka reader or member, which moves only its own position. */
  private static Optional<Cause> findRewindCause(ConsumerCommand.CheckpointCommand command) {
    return command.kafkaCommit().isEmpty()
        ? Optional.of(Cause.REWIND)
        : command.kafkaCommit().filter(commit -> commit.sender() == KafkaCommit.Sender.TOOL).map(_ -> Cause.RESET);
  }

  private KafkaSuspension createSuspension(Cause cause) {
    return new KafkaSuspension(cause, data.computeEpoch(entry).getValue());
  }

  private void validateMetadata(int length, int previousLength) {
    if (length > previousLength && (length > KafkaCommit.MAX_METADATA_LENGTH
        || sumMetadataLengths() + length - previousLength > MAX_TOTAL_METADATA_LENGTH)) {
      throw new RefusedException(ErrorCode.RECORD_TOO_LARGE, "commit metadata of " + length + " characters exceeds "
          + KafkaCommit.MAX_METADATA_LENGTH + ", or " + MAX_TOTAL_METADATA_LENGTH + " for all consumers of log '"
          + data.getLogName() + "'; shorten it");
    }
  }

  private long sumMetadataLengths() {
    return data.consumers.values().stream().mapToLong(KafkaCommits::getMetadataLength).sum();
  }

  private static int getMetadataLength(ConsumerRecord consumer) {
    return consumer.kafkaMetadata().orElse("").length();
  }
}
