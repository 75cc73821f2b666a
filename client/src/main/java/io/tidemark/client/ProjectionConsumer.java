package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.protocol.model.RecordFilter;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The consumer of one run of a projection. The run takes it over once. After a failure it continues in the same epoch,
 * so it never takes the consumer back from a successor.
 */
final class ProjectionConsumer {
  private final BlockingClient calls;
  private final ProjectionOptions options;
  /** The epoch that this run holds; 0 before it has one, or while its own command may have changed it. */
  private long epoch;
  /** The filter with which this run reads, once that is known. */
  private @Nullable RecordFilter filter;
  /** A protected consumer is registered again only if it was evicted before the run: by a decision up to this one. */
  private long maxDecisionId;
  /** Tells whether the instance has the lease of this shard; null for a consumer without shards. */
  private final @Nullable BooleanSupplier isLeased;

  ProjectionConsumer(TidemarkClient client, ProjectionOptions options, @Nullable RecordFilter filter,
      long maxDecisionId, @Nullable BooleanSupplier isLeased) {
    this.isLeased = isLeased;
    this.filter = filter;
    this.maxDecisionId = maxDecisionId;
    this.options = options;
    calls = client.getBlockingClient();
  }

  /** Returns the consumer, registered with the projection's options and at {@code checkpointOffset}. */
  ConsumerInfo openConsumerAt(long checkpointOffset) {
    Response.LogLocation location = calls.resolveLog(options.logName());
    String name = options.consumerName();
    while (true) {
      Optional<ConsumerInfo> held = findHeldConsumer(location);
      ConsumerInfo consumer = held.orElseGet(() -> takeOver(location, checkpointOffset));
      if (consumer.checkpointOffset() == checkpointOffset) {
        return consumer;
      }
      if (consumer.checkpointOffset() > checkpointOffset) {
        epoch = 0;
        // A delayed rewind would hit the shard's next holder. Another takeover lowers the checkpoint too.
        if (isLeased == null || held.isEmpty()) {
          calls.commitCommand(location, new ConsumerCommand.RewindConsumer(name, checkpointOffset), Response.class);
        }
      } else {
        calls.commitCommand(location, new ConsumerCommand.Checkpoint(name, epoch, checkpointOffset), Response.class);
      }
    }
  }

  /** Commits that the projection, with {@code history}, continues in the log as it is now. It moves no checkpoint. */
  void confirmHistory(String history) {
    Response.LogLocation location = calls.resolveLog(options.logName());
    ConsumerResponse.StartPoint start = findStart(location);
    if (start.restoredEndOffset().isPresent()) {
      long offset = start.consumer().map(ConsumerInfo::checkpointOffset).orElseThrow();
      calls.commitCommand(location,
          new ConsumerCommand.Checkpoint(options.consumerName(), epoch, offset, 0,
              PositionToken.parse(history).getLeaderEpochId()),
          Response.class);
    }
  }

  /** Fails with the code CONSUMER_FENCED if the shard may have another holder, as after a pause of the process. */
  void requireLease() {
    if (isLeased != null && !isLeased.getAsBoolean()) {
      throw TidemarkException.of(ErrorCode.CONSUMER_FENCED,
          "the lease of shard " + Names.quote(options.consumerName()) + " has ended");
    }
  }

  /** Returns an epoch of the shard from within its lease, so that a delayed opening spares its next holder. */
  private Optional<Precondition> createOpeningPrecondition(Response.LogLocation location) {
    if (isLeased == null) {
      return Optional.empty();
    }
    long leasedEpoch = findStart(location).consumer().map(ConsumerInfo::epoch).orElse(0L);
    requireLease();
    return Optional.of(Precondition.ofConsumerEpoch(leasedEpoch));
  }

  private ConsumerResponse.StartPoint findStart(Response.LogLocation location) {
    return calls.queryLog(location, new Query.FindStart(options.consumerName()), ConsumerResponse.StartPoint.class);
  }

  /** Returns the consumer if this run holds it. A protected one stays evicted, so that its next use reports that. */
  private Optional<ConsumerInfo> findHeldConsumer(Response.LogLocation location) {
    if (epoch == 0) {
      return Optional.empty();
    }
    Optional<ConsumerInfo> consumer = findStart(location).consumer();
    if (consumer.isPresent() && consumer.get().epoch() != epoch) {
      throw TidemarkException.of(ErrorCode.CONSUMER_FENCED, "consumer " + Names.quote(options.consumerName())
          + " has epoch " + consumer.get().epoch() + ", not " + epoch
          + ": it was opened elsewhere or rewound; stop this instance");
    }
    return consumer.filter(found -> found.state() == ConsumerInfo.State.REGISTERED || !options.evictable());
  }

  /** State of the matching records must never be restored or continued by a reader with another filter. */
  private RecordFilter requireFilter(Response.LogLocation location, ConsumerResponse.StartPoint start) {
    String name = options.consumerName();
    if (filter != null && ShardNames.isShard(name)) {
      ReadOptions.requireConsumer(start, location, name);
    }
    RecordFilter registered = start.consumer().map(ConsumerInfo::filter).orElse(RecordFilter.ALL);
    if (filter != null && !filter.equals(registered)) {
      throw TidemarkException.of(ErrorCode.CONDITION_FAILED, "consumer " + Names.quote(name) + " is registered with "
          + "the filter [" + registered + "], but this run reads with [" + filter + "]; start the projection again");
    }
    if (!registered.matchesAll() && !(ShardNames.isShard(name)
        && options.snapshotKind().equals(registered.qualifySnapshotKind(options.snapshotKind())))) {
      throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "consumer " + Names.quote(name) + " reads only "
          + registered + "; register it with at least one shard, and use ShardedProjectionRunner");
    }
    return registered;
  }

  private void registerConsumer(Response.LogLocation location, long checkpointOffset) {
    boolean wasHolder = epoch != 0;
    try {
      // The offset is that of a listed snapshot, or ProjectionHistory has verified it.
      calls.withToken(PositionToken.ANY).commitCommand(location,
          new ConsumerCommand.RegisterConsumer(options.consumerName(), checkpointOffset,
              options.evictable(), options.snapshotKind(), options.owner()).withScopeOf(location.name()),
          Response.class);
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.CONSUMER_EXISTS) {
        epoch = e.getCode() == ErrorCode.OUTCOME_UNKNOWN ? 0 : epoch;
        throw e;
      }
      if (wasHolder) {
        throw TidemarkException.of(ErrorCode.CONSUMER_FENCED, "another instance has registered consumer "
            + Names.quote(options.consumerName()) + " again; stop this instance");
      }
    }
  }

  private ConsumerInfo takeOver(Response.LogLocation location, long checkpointOffset) {
    ConsumerResponse.StartPoint start = findStart(location);
    RecordFilter readFilter = requireFilter(location, start);
    // Without a registration, the opening reports the eviction.
    if (epoch != 0 || options.evictable() || start.consumer()
        .map(found -> found.state() == ConsumerInfo.State.EVICTED && found.evictionDecisionId() <= maxDecisionId)
        .orElse(true)) {
      requireLease();
      registerConsumer(location, checkpointOffset);
    }
    epoch = 0;
    Command open = new ConsumerCommand.OpenConsumer(options.consumerName(),
        Optional.of(new ConsumerCommand.ConsumerOptions(options.evictable(), options.snapshotKind(), options.owner(),
            Optional.of(checkpointOffset))),
        readFilter);
    ConsumerInfo consumer =
        calls.commitCommand(location, open, createOpeningPrecondition(location), ConsumerResponse.ConsumerResult.class)
            .consumer();
    if (consumer.evictable() != options.evictable() || !consumer.snapshotKind().equals(options.snapshotKind())) {
      throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION, "consumer " + Names.quote(consumer.name())
          + " is registered with evictable=" + consumer.evictable() + " and snapshot kind "
          + Names.quote(consumer.snapshotKind()) + ", which cannot change until every node is upgraded");
    }
    epoch = consumer.epoch();
    filter = readFilter;
    maxDecisionId = 0;
    return consumer;
  }
}
