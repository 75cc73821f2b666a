package io.tidemark.simulation.workload;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.CheckpointWriter;
import io.tidemark.client.internal.ShardMembership;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.invariant.RarePath;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * One of the instances of a sharded consumer. Each keeps its own shard count, and sometimes registers the consumer
 * again with it, so the others are stale. Some also open shards that are not theirs, as one does after a pause.
 */
final class ShardInstance extends Actor {
  private static final String CONSUMER_NAME = "sharded";
  private static final long STOP_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** What all instances have done together. */
  static final class Progress {
    final Set<Long> processedOffsets = new HashSet<>();
    /** No registration has started above this offset. */
    long startOffset;
  }

  private record Shard(FilteredSubscription subscription, CheckpointWriter checkpoints) {}

  private final Progress progress;
  private final int shardCount;
  private final Map<Integer, Shard> shards = new TreeMap<>();

  ShardInstance(WorkloadContext context, Progress progress) {
    super(context);
    this.progress = progress;
    shardCount = random.drawChance(0.75) ? 4 : 2;
  }

  @Override
  void start() {
    if (context.getCommittedLog().getRetention().formatVersion() < FormatVersion.V3) {
      scheduleStep(this::start);
      return;
    }
    var membership = new ShardMembership(client.getAsyncClient(), context.log(), CONSUMER_NAME, shardCount);
    membership.join();
    suspendWhenStopped(membership);
    runStep(membership);
  }

  private void suspendWhenStopped(ShardMembership membership) {
    if (context.isStopped().getAsBoolean()) {
      membership.suspend();
    } else {
      client.getAsyncClient().getEventLoop().schedule(STOP_CHECK_NANOS, () -> suspendWhenStopped(membership));
    }
  }

  private void runStep(ShardMembership membership) {
    List<Integer> assigned;
    try {
      assigned = membership.claimAssignment().shards();
    } catch (TidemarkException _) {
      scheduleStep(this::start);
      return;
    }
    shards.entrySet().removeIf(shard -> !updateShard(shard.getValue(), assigned.contains(shard.getKey())));
    membership.releaseShardsExcept(assigned);
    Runnable nextStep = () -> scheduleStep(() -> runStep(membership));
    assigned.stream().filter(index -> !shards.containsKey(index)).findFirst()
        .or(() -> Optional.of(random.nextInt(shardCount))
            .filter(index -> !shards.containsKey(index) && random.drawChance(0.2)))
        .ifPresentOrElse(index -> openShard(index, nextStep), nextStep);
  }

  /** Checkpoints the shard, and returns whether this instance keeps it. */
  private boolean updateShard(Shard shard, boolean isAssigned) {
    shard.checkpoints().commitCheckpoint(shard.subscription().getNextOffset());
    if (shard.subscription().hasFailed() || shard.checkpoints().getRevocation() != null
        || !isAssigned && random.drawChance(0.3)) {
      shard.subscription().close();
      return false;
    }
    return true;
  }

  private void openShard(int index, Runnable nextStep) {
    RecordFilter filter = RecordFilter.ALL.withShard(index, shardCount);
    var open = new ConsumerCommand.OpenConsumer(ShardNames.formatName(CONSUMER_NAME, index), Optional.empty(), filter);
    continueAfter(commitCommand(open), response -> {
      ConsumerInfo consumer = ((ConsumerResponse.ConsumerResult) response).consumer();
      checkCheckpoint(consumer);
      shards.put(index,
          new Shard(new FilteredSubscription(this, filter, consumer.checkpointOffset(), progress.processedOffsets::add),
              new CheckpointWriter(client.getAsyncClient(), context.log(), consumer)));
      nextStep.run();
    }, failure -> {
      if (failure.getCode() == ErrorCode.CONDITION_FAILED && random.drawChance(0.2)) {
        continueAfter(commitCommand(new ConsumerCommand.UnregisterConsumer(CONSUMER_NAME)), _ -> register(nextStep),
            _ -> nextStep.run());
      } else if (failure.getCode() == ErrorCode.UNKNOWN_CONSUMER || failure.getCode() == ErrorCode.CONSUMER_EVICTED) {
        register(nextStep);
      } else {
        nextStep.run();
      }
    });
  }

  private void register(Runnable nextStep) {
    progress.startOffset = Math.max(progress.startOffset, context.getCommittedLog().getRetention().floorOffset());
    continueAfter(commitCommand(new ConsumerCommand.RegisterConsumer(CONSUMER_NAME, progress.startOffset, true, "", "",
        Optional.empty(), RecordFilter.ALL, shardCount)), _ -> nextStep.run(), _ -> nextStep.run());
  }

  private void checkCheckpoint(ConsumerInfo consumer) {
    List<Long> offsets =
        FilteredSubscription.listMatches(context, consumer.filter(), progress.startOffset, consumer.checkpointOffset());
    if (!progress.processedOffsets.containsAll(offsets)) {
      throw new InvariantViolation("ShardsSkipNothing", consumer + " has passed the unprocessed offsets "
          + offsets.stream().filter(offset -> !progress.processedOffsets.contains(offset)).toList(), null);
    }
    if (!offsets.isEmpty()) {
      context.cluster().getCoverage().recordEvent(RarePath.SHARD_HANDED_OVER);
    }
  }
}
