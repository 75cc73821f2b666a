package io.tidemark.core.retention;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.model.RecordFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Turns a command on a sharded consumer into one for each shard that it changes. Each shard is a consumer. */
record ShardCommands(RetentionData data) {
  /**
   * Returns at least one command. If the first succeeds, so do the others.
   *
   * @throws RefusedException if {@code command} is invalid
   */
  List<? extends Command> expandCommand(Command command) {
    return switch (command) {
      case ConsumerCommand.RegisterConsumer register -> expandRegistration(register);
      case ConsumerCommand.OpenConsumer open -> List.of(checkOpening(open));
      case ConsumerCommand.UnregisterConsumer(String name) when ShardNames.isShard(name) ->
          throw new RefusedException(ErrorCode.INVALID_ARGUMENT,
              Names.quote(name) + " is a shard; unregister its consumer, which removes all shards");
      case ConsumerCommand.UnregisterConsumer(String name) ->
          expandToShards(command, name, _ -> true, ConsumerCommand.UnregisterConsumer::new);
      case ConsumerCommand.EvictConsumer evict -> expandToShards(command, evict.name(), ConsumerRecord::isRegistered,
          name -> new ConsumerCommand.EvictConsumer(name, evict.reason()));
      case ConsumerCommand.RewindConsumer rewind when rewind.kafkaCommit().isEmpty() -> expandRewind(rewind);
      default -> List.of(command);
    };
  }

  /** Returns whether {@code command} rewinds some shards, and others are below its offset. */
  boolean hasLaggingShard(ConsumerCommand.RewindConsumer command) {
    long offset = data.resolveOffset(command.offset());
    return listShards(command.name()).stream().filter(ConsumerRecord::isRegistered)
        .map(shard -> shard.getCheckpointOffset() < offset).distinct().count() == 2;
  }

  /** A shard below the offset keeps its checkpoint, but is fenced too: its instance may have read beyond the offset. */
  private List<Command> expandRewind(ConsumerCommand.RewindConsumer command) {
    if (data.formatVersion < FormatVersion.V4 || !hasLaggingShard(command)) {
      return expandToShards(command, command.name(),
          shard -> shard.isRegistered() && shard.getCheckpointOffset() >= command.offset(),
          name -> new ConsumerCommand.RewindConsumer(name, command.offset()));
    }
    return listShards(command.name()).stream().filter(ConsumerRecord::isRegistered)
        .<Command>map(shard -> new ConsumerCommand.RewindConsumer(shard.name(),
            Math.min(shard.getCheckpointOffset(), command.offset())))
        .toList();
  }

  private List<Command> expandToShards(Command command, String name, Predicate<ConsumerRecord> isAffected,
      Function<String, Command> createCommand) {
    List<ConsumerRecord> shards = listShards(name);
    List<Command> commands = shards.stream().filter(isAffected).map(ConsumerRecord::name).map(createCommand).toList();
    // Without an affected shard, the first one gives the reason.
    return commands.isEmpty() ? List.of(shards.isEmpty() ? command : createCommand.apply(shards.getFirst().name()))
        : commands;
  }

  private List<? extends Command> expandRegistration(ConsumerCommand.RegisterConsumer command) {
    String name = command.name();
    ConsumerRecord existing = data.consumers.get(name);
    if (existing != null && ShardNames.isShard(name)) {
      return List.of(createRegistration(command, name, existing.filter()));
    }
    RefusedException.validateName("consumer name", name);
    RecordFilter filter = RefusedException.validateInput(command.filter()::requireValid);
    int shardCount = command.shardCount();
    if (shardCount < 0 || shardCount > RecordFilter.MAX_SHARD_COUNT || shardCount > 0 && filter.shardCount() > 0) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "shardCount=" + shardCount + " must be from 1 to "
          + RecordFilter.MAX_SHARD_COUNT + ", and excludes a filter by shard");
    }
    List<ConsumerRecord> shards = listShards(name);
    if ((existing != null || !shards.isEmpty()) && shards.size() != shardCount
        || !shards.isEmpty() && shards.stream().allMatch(ConsumerRecord::isRegistered)
        || !shards.isEmpty() && !shards.getFirst().filter().equals(filter.withShard(0, shardCount))) {
      throw new RefusedException(ErrorCode.CONSUMER_EXISTS, "consumer '" + name + "' exists with " + shards.size()
          + " shards; unregister it to change their number or filter");
    }
    if (data.formatVersion >= FormatVersion.V4) {
      shards.stream().filter(ConsumerRecord::isRegistered).forEach(shard -> requireOptions(shard, command));
    }
    if (shardCount == 0) {
      return List.of(filter.matchesAll() ? command : createRegistration(command, name, filter));
    }
    int maxCount = Math.min(ConsumerCommands.MAX_CONSUMER_COUNT - data.consumers.size() + shards.size(),
        command.snapshotKind().isEmpty() ? shardCount : SnapshotCommands.MAX_KIND_COUNT);
    if (shardCount > maxCount) {
      throw new RefusedException(ErrorCode.LIMIT_EXCEEDED, "shardCount=" + shardCount + " exceeds the " + maxCount
          + " consumers or snapshot kinds for which the log has room");
    }
    List<Command> commands = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      if (shards.isEmpty() || !shards.get(index).isRegistered()) {
        commands
            .add(createRegistration(command, ShardNames.formatName(name, index), filter.withShard(index, shardCount)));
      }
    }
    return commands;
  }

  /** A registered shard keeps its options, so the registration of the evicted ones would misstate the protection. */
  private static void requireOptions(ConsumerRecord shard, ConsumerCommand.RegisterConsumer command) {
    if (shard.evictable() != command.evictable()
        || !shard.snapshotKind().equals(qualifyKind(shard.filter(), command.snapshotKind()))) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "shard " + Names.quote(shard.name())
          + " is registered with evictable=" + shard.evictable() + " and snapshot kind "
          + Names.quote(shard.filter().unqualifySnapshotKind(shard.snapshotKind()))
          + "; use those options, or unregister the consumer first");
    }
  }

  private static Command createRegistration(ConsumerCommand.RegisterConsumer command, String name,
      RecordFilter filter) {
    return new ConsumerCommand.RegisterConsumer(name, command.fromOffset(), command.evictable(),
        qualifyKind(filter, command.snapshotKind()), command.owner(), Optional.empty(), filter, 0,
        command.isPartitionOnly());
  }

  private Command checkOpening(ConsumerCommand.OpenConsumer command) {
    ConsumerRecord consumer = data.consumers.get(command.name());
    if (consumer == null) {
      return command;
    }
    if (ShardNames.isShard(command.name()) && !consumer.filter().equals(command.shardFilter())) {
      throw new RefusedException(ErrorCode.CONDITION_FAILED, "consumer " + Names.quote(command.name())
          + " is registered with the filter [" + consumer.filter() + "], which this instance does not read with; "
          + "join the consumer again");
    }
    return new ConsumerCommand.OpenConsumer(command.name(),
        command.options().map(options -> new ConsumerCommand.ConsumerOptions(options.evictable(),
            qualifyKind(consumer.filter(), options.snapshotKind()), options.owner(), options.maxCheckpointOffset())));
  }

  private static String qualifyKind(RecordFilter filter, String kind) {
    return kind.isEmpty() ? kind : SnapshotCommands.validateKind(filter.qualifySnapshotKind(kind));
  }

  private List<ConsumerRecord> listShards(String name) {
    return ShardSet.findShards(data, name).shards();
  }
}
