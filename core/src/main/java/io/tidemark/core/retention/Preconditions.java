package io.tidemark.core.retention;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Precondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a command that can skip or delete records if its consumer or the settings have changed since its sender saw
 * them. The state is replicated, and the rules apply from format 3 on.
 */
public final class Preconditions {
  private static final Codec<LeaderCommand> COMMAND_CODEC = Codec.of(LeaderCommand.class);

  /**
   * The stored form.
   *
   * @param rewindEndOffsets by consumer, the end of the log at its last rewind, until its checkpoint has reached that.
   *        Only below it can a reader from before the rewind skip records
   * @param openingEndOffsets like {@code rewindEndOffsets}, for the openings before format 3, any of which may have
   *        followed a rewind
   */
  public record Image(long settingsEpoch, Map<String, Long> rewindEndOffsets, Map<String, Long> openingEndOffsets) {
    public static final Image EMPTY = new Image(0, Map.of(), Map.of());
  }

  private final SortedMap<String, Long> rewindEndOffsets;
  private final Map<String, Long> openingEndOffsets;
  private long settingsEpoch;

  public Preconditions(Image image) {
    settingsEpoch = image.settingsEpoch();
    rewindEndOffsets = new TreeMap<>(image.rewindEndOffsets());
    openingEndOffsets = new TreeMap<>(image.openingEndOffsets());
  }

  public Image createImage() {
    return new Image(settingsEpoch, new TreeMap<>(rewindEndOffsets), new TreeMap<>(openingEndOffsets));
  }

  public long getSettingsEpoch() {
    return settingsEpoch;
  }

  /** Returns the highest entry of {@link Image#rewindEndOffsets} for the consumer or its shards, or 0. */
  public long getRewindEndOffset(String consumerName) {
    return rewindEndOffsets.tailMap(consumerName).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(consumerName))
        .filter(entry -> entry.getKey().equals(consumerName)
            || ShardNames.getConsumerName(entry.getKey()).equals(consumerName))
        .mapToLong(Map.Entry::getValue).max().orElse(0);
  }

  /**
   * Follows each leader command, which may have raised the format from {@code previousFormat}.
   *
   * @param format3Offset the end of the log when it got format 3; no earlier rewind has a higher one
   */
  public void applyFormatChange(RetentionState retention, ByteBuf command, int previousFormat, long format3Offset) {
    RetentionData data = retention.getData();
    if (previousFormat < FormatVersion.V4 && mayForgetName(data)) {
      data.forgottenNames.startRecall();
    }
    if (data.forgottenNames.awaitsRecall()
        && COMMAND_CODEC.decode(command.duplicate()) instanceof LeaderCommand.RaiseFormat raise) {
      raise.forgottenNameWords().ifPresent(data.forgottenNames::addRecalledNames);
    }
    if (previousFormat < FormatVersion.V4 && data.formatVersion >= FormatVersion.V4) {
      for (ConsumerRecord consumer : data.consumers.values()) {
        Ownership ownership = consumer.getOwnership();
        long endOffset = Math.min(ownership.takeoverEndOffset(), format3Offset);
        if (consumer.isRegistered() && ownership.holder() != Ownership.Holder.NONE
            && consumer.getCheckpointOffset() < endOffset) {
          openingEndOffsets.put(consumer.name(), endOffset);
        }
      }
    }
  }

  /** Applies the {@link Command.RetentionCommand} of {@code request} to {@code retention}, unless it is stale. */
  public Response applyCommand(RetentionState retention, EntryHeader entry, LogRequest.Control request) {
    RetentionData data = retention.getData();
    var command = (Command.RetentionCommand) request.command();
    if (data.formatVersion < FormatVersion.V3 || data.deleted) {
      return retention.applyCommand(entry, request.actor(), command);
    }
    List<? extends Command> commands;
    try {
      commands = new ShardCommands(data).expandCommand(command);
    } catch (RefusedException e) {
      return e.getFailure();
    }
    ShardSet shards = ShardSet.findShards(data, getConsumerName(command));
    return shards.shards().isEmpty() || commands.getFirst().equals(command)
        ? applyAll(retention, entry, request, commands)
        : applyToShards(retention, entry, request, shards, commands);
  }

  /** Checks the precondition against all shards before it changes any, and answers for them as one consumer. */
  private Response applyToShards(RetentionState retention, EntryHeader entry, LogRequest.Control request,
      ShardSet shards, List<? extends Command> commands) {
    RetentionData data = retention.getData();
    ConsumerRecord firstShard = Objects.requireNonNull(data.consumers.get(getConsumerName(commands.getFirst())));
    Optional<Failure> failure = isForced(request) ? Optional.empty()
        : checkConsumer(data, shards.createSummary(firstShard), request);
    if (failure.isPresent()) {
      return failure.get();
    }
    LogExtent extent = LogExtent.approximateAt(entry, data.descriptor.firstOffset(), data.lostRanges);
    Response.Eviction preview =
        ConsumerCommands.previewEviction(data, shards.createSummary().orElseThrow(), extent, data.formatVersion);
    Response response =
        applyAll(retention, entry, request.withPrecondition(Optional.of(Precondition.FORCED)), commands);
    if (response instanceof Response.Eviction eviction) {
      return new Response.Eviction(
          ShardSet.findConsumer(data, shards.name()).orElseThrow().toInfo(extent, data.originTimeMillis),
          eviction.decisionId(), preview.safeLimitOffset(), preview.releasedBytes(), eviction.snapshot());
    }
    return response;
  }

  /** Stops at the first failure. Otherwise a {@link ConsumerResponse.ConsumerResult} describes the named consumer. */
  private Response applyAll(RetentionState retention, EntryHeader entry, LogRequest.Control request,
      List<? extends Command> commands) {
    List<Response> responses = new ArrayList<>();
    Runnable applyCommands = () -> {
      for (Command command : commands) {
        responses.add(applyUnlessStale(retention, entry, request.withCommand(command)));
        if (responses.getLast() instanceof Failure) {
          return;
        }
      }
    };
    RetentionData data = retention.getData();
    if (commands.size() > 1 && commands.stream().allMatch(command -> command instanceof ConsumerCommand.EvictConsumer
        || command instanceof ConsumerCommand.UnregisterConsumer)) {
      data.runRemovals(applyCommands);
    } else {
      applyCommands.run();
    }
    if (responses.getLast() instanceof Failure failure) {
      return failure;
    }
    return responses.getFirst() instanceof ConsumerResponse.ConsumerResult
        ? ShardSet.findShards(data, getConsumerName(request.command())).createSummary()
            .map(summary -> ConsumerCommands.createResult(data, entry, summary)).orElse(responses.getFirst())
        : responses.getFirst();
  }

  private static boolean isForced(LogRequest.Control request) {
    return request.precondition().filter(Precondition::isForced).isPresent();
  }

  private Response applyUnlessStale(RetentionState retention, EntryHeader entry, LogRequest.Control request) {
    RetentionData data = retention.getData();
    var command = (Command.RetentionCommand) request.command();
    String name = getConsumerName(command);
    ConsumerRecord previous = data.consumers.get(name);
    if (!isForced(request)) {
      Optional<Failure> failure = previous == null ? checkSettings(request) : checkConsumer(data, previous, request);
      if (failure.isPresent()) {
        return failure.get();
      }
    }
    if (command instanceof ConsumerCommand.UnregisterConsumer && mayForgetName(data)) {
      data.forgottenNames.addName(data.unregisteredNames.getFirst());
    }
    // The registration takes the name from that list again, and so counts as a rewind.
    boolean isRecalled = command instanceof ConsumerCommand.RegisterConsumer && previous == null
        && data.forgottenNames.mayContain(name) && data.unregisteredNames.add(name);
    Response response = retention.applyCommand(entry, request.actor(), command);
    if (isRecalled) {
      data.unregisteredNames.remove(name);
    }
    if (!(response instanceof Failure)) {
      if (command instanceof PolicyCommand.UpdateSettings) {
        settingsEpoch = data.computeEpoch(entry).getValue();
      }
      updateRewind(command, previous, data.consumers.get(name));
      updateOpening(name, data.consumers.get(name));
    }
    return response;
  }

  private static boolean mayForgetName(RetentionData data) {
    return data.formatVersion >= FormatVersion.V4
        && data.unregisteredNames.size() >= ConsumerCommands.MAX_UNREGISTERED_NAMES;
  }

  private Optional<Failure> checkSettings(LogRequest.Control request) {
    return request.precondition().flatMap(Precondition::settingsEpoch)
        .filter(epoch -> request.command() instanceof PolicyCommand.UpdateSettings && epoch != settingsEpoch)
        .map(_ -> Failure.of(ErrorCode.CONDITION_FAILED, "the log's settings were updated after the position token "
            + "was issued; get the settings and their token again"));
  }

  private Optional<Failure> checkConsumer(RetentionData data, ConsumerRecord consumer, LogRequest.Control request) {
    return switch (request.command()) {
      case ConsumerCommand.Checkpoint checkpoint when mayUndoRewind(consumer, checkpoint) ->
          Optional.of(createFenced(data, consumer, "was rewound or registered again, so a checkpoint at "
              + checkpoint.offset() + " could skip records from offset " + consumer.getCheckpointOffset()
              + " on. Give the position token of the read with --position-token, or skip them with --force"));
      case ConsumerCommand.Checkpoint checkpoint when isOfEarlierRead(data, consumer, checkpoint) ->
          Optional.of(createFenced(data, consumer,
              "was opened, moved or registered again since this read began, or its "
                  + "log may have been restored; read again from its checkpoint " + consumer.getCheckpointOffset()
                  + ", and give the position token of that read"));
      case ConsumerCommand.EvictConsumer _ -> checkEpoch(data, consumer, request);
      case ConsumerCommand.UnregisterConsumer _ -> checkEpoch(data, consumer, request);
      case ConsumerCommand.OpenConsumer _ when data.formatVersion >= FormatVersion.V4 ->
          checkEpoch(data, consumer, request);
      // The floor and the end move while a request is delayed.
      case ConsumerCommand.RegisterConsumer register when register.fromOffset() < 0 && !consumer.isRegistered() ->
          checkEpoch(data, consumer, request);
      default -> Optional.empty();
    };
  }

  /** A reader that names no epoch matches none. */
  private static boolean isOfEarlierRead(RetentionData data, ConsumerRecord consumer,
      ConsumerCommand.Checkpoint checkpoint) {
    return checkpoint.epoch() == ConsumerCommand.Checkpoint.ANY_EPOCH && checkpoint.readEpoch() != 0
        && consumer.isRegistered()
        && checkpoint.offset() != consumer.getCheckpointOffset()
        && checkpoint.readEpoch() != data.computeReadEpoch(consumer);
  }

  private boolean mayUndoRewind(ConsumerRecord consumer, ConsumerCommand.Checkpoint checkpoint) {
    Ownership ownership = consumer.getOwnership();
    // This is all that shows a rewind from before format 3.
    boolean awaitsReader = ownership.epochUse().awaitsReader() && ownership.holder() == Ownership.Holder.READER
        && consumer.getCheckpointOffset() < ownership.takeoverEndOffset();
    return checkpoint.epoch() == ConsumerCommand.Checkpoint.ANY_EPOCH && checkpoint.readEpoch() == 0
        && checkpoint.kafkaCommit().isEmpty()
        && consumer.isRegistered() && checkpoint.offset() > consumer.getCheckpointOffset()
        && (awaitsReader || rewindEndOffsets.containsKey(consumer.name())
            || openingEndOffsets.containsKey(consumer.name()));
  }

  private static Optional<Failure> checkEpoch(RetentionData data, ConsumerRecord consumer, LogRequest.Control request) {
    return request.precondition().map(Precondition::consumerEpoch)
        .filter(epoch -> epoch != consumer.epoch() && epoch != data.computeReadEpoch(consumer))
        .map(epoch -> createFenced(data, consumer, (epoch == 0
            ? "exists, and the request names no epoch of it"
            : "was opened, moved or registered again since epoch " + epoch + ", or its log may have been restored")
            + "; check its state, and give the position token that is issued for consumer=" + consumer.name()));
  }

  private static Failure createFenced(RetentionData data, ConsumerRecord consumer, String reason) {
    return Failure.of(ErrorCode.CONSUMER_FENCED,
        "consumer '" + consumer.name() + "' of log '" + data.getLogName() + "' " + reason);
  }

  private void updateRewind(Command command, @Nullable ConsumerRecord previous, @Nullable ConsumerRecord current) {
    String name = getConsumerName(command);
    if (current == null) {
      rewindEndOffsets.remove(name);
      return;
    }
    // A rewind to the checkpoint itself also asks for the later records again.
    if (previous == null || !previous.isRegistered() || command instanceof ConsumerCommand.RewindConsumer
        || current.getCheckpointOffset() < previous.getCheckpointOffset()) {
      // The offset is 0 at the first registration of a name.
      rewindEndOffsets.put(name, current.getOwnership().takeoverEndOffset());
    }
    if (current.getCheckpointOffset() >= rewindEndOffsets.getOrDefault(name, 0L)) {
      rewindEndOffsets.remove(name);
    }
  }

  private void updateOpening(String name, @Nullable ConsumerRecord current) {
    if (current == null || current.getCheckpointOffset() >= openingEndOffsets.getOrDefault(name, 0L)) {
      openingEndOffsets.remove(name);
    }
  }

  /** Returns the consumer whose checkpoint {@code command} can move or release, or an empty string. */
  private static String getConsumerName(Command command) {
    return switch (command) {
      case ConsumerCommand.RegisterConsumer register -> register.name();
      case ConsumerCommand.OpenConsumer open -> open.name();
      case ConsumerCommand.ReopenConsumer reopen -> reopen.name();
      case ConsumerCommand.Checkpoint checkpoint -> checkpoint.name();
      case ConsumerCommand.RewindConsumer rewind -> rewind.name();
      case ConsumerCommand.EvictConsumer evict -> evict.name();
      case ConsumerCommand.UnregisterConsumer unregister -> unregister.name();
      default -> "";
    };
  }
}
