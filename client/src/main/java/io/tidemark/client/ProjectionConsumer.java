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
import io.tidemark.protocol.model.RecordFilter;
import java.util.Optional;

/**
 * The consumer of one run of a projection. The run takes it over once. After a failure it continues in the same epoch,
 * so it never takes the consumer back from a successor.
 */
final class ProjectionConsumer {
  private final BlockingClient calls;
  private final ProjectionOptions options;
  /** The epoch that this run holds; 0 before it has one, or while its own command may have changed it. */
  private long epoch;

  ProjectionConsumer(TidemarkClient client, ProjectionOptions options) {
    this.options = options;
    calls = client.getBlockingClient();
  }

  /** Returns the consumer, registered with the projection's options and at {@code checkpointOffset}. */
  ConsumerInfo openConsumerAt(long checkpointOffset) {
    Response.LogLocation location = calls.resolveLog(options.logName());
    String name = options.consumerName();
    while (true) {
      ConsumerInfo consumer = findHeldConsumer(location).orElseGet(() -> takeOver(location, checkpointOffset));
      if (consumer.checkpointOffset() == checkpointOffset) {
        return consumer;
      }
      if (consumer.checkpointOffset() > checkpointOffset) {
        epoch = 0;
        calls.commitCommand(location, new ConsumerCommand.RewindConsumer(name, checkpointOffset), Response.class);
      } else {
        calls.commitCommand(location, new ConsumerCommand.Checkpoint(name, epoch, checkpointOffset), Response.class);
      }
    }
  }

  /** Commits that the projection, with {@code history}, continues in the log as it is now. It moves no checkpoint. */
  void confirmHistory(String history) {
    Response.LogLocation location = calls.resolveLog(options.logName());
    ConsumerResponse.StartPoint start =
        calls.queryLog(location, new Query.FindStart(options.consumerName()), ConsumerResponse.StartPoint.class);
    if (start.restoredEndOffset().isPresent()) {
      long offset = start.consumer().map(ConsumerInfo::checkpointOffset).orElseThrow();
      calls.commitCommand(location,
          new ConsumerCommand.Checkpoint(options.consumerName(), epoch, offset, 0,
              PositionToken.parse(history).getLeaderEpochId()),
          Response.class);
    }
  }

  /** Returns the consumer if this run holds it. A protected one stays evicted, so that its next use reports that. */
  private Optional<ConsumerInfo> findHeldConsumer(Response.LogLocation location) {
    if (epoch == 0) {
      return Optional.empty();
    }
    Optional<ConsumerInfo> consumer =
        calls.queryLog(location, new Query.FindStart(options.consumerName()), ConsumerResponse.StartPoint.class)
            .consumer();
    if (consumer.isPresent() && consumer.get().epoch() != epoch) {
      throw TidemarkException.of(ErrorCode.CONSUMER_FENCED, "consumer " + Names.quote(options.consumerName())
          + " has epoch " + consumer.get().epoch() + ", not " + epoch
          + ": it was opened elsewhere or rewound; stop this instance");
    }
    return consumer.filter(found -> found.state() == ConsumerInfo.State.REGISTERED || !options.evictable());
  }

  /** State of the matching records must never be restored by a reader with another filter. Returns the filter. */
  private RecordFilter requireQualifiedKind(Response.LogLocation location) {
    RecordFilter filter =
        calls.queryLog(location, new Query.FindStart(options.consumerName()), ConsumerResponse.StartPoint.class)
            .consumer().map(ConsumerInfo::filter).orElse(RecordFilter.ALL);
    if (!filter.matchesAll() && !(ShardNames.isShard(options.consumerName())
        && options.snapshotKind().equals(filter.qualifySnapshotKind(options.snapshotKind())))) {
      throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "consumer " + Names.quote(options.consumerName())
          + " reads only " + filter + "; register it with at least one shard, and use ShardedProjectionRunner");
    }
    return filter;
  }

  private ConsumerInfo takeOver(Response.LogLocation location, long checkpointOffset) {
    RecordFilter filter = requireQualifiedKind(location);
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
    epoch = 0;
    Command open = new ConsumerCommand.OpenConsumer(options.consumerName(),
        Optional.of(new ConsumerCommand.ConsumerOptions(options.evictable(), options.snapshotKind(), options.owner(),
            Optional.of(checkpointOffset))),
        filter);
    ConsumerInfo consumer = calls.commitCommand(location, open, ConsumerResponse.ConsumerResult.class).consumer();
    if (consumer.evictable() != options.evictable() || !consumer.snapshotKind().equals(options.snapshotKind())) {
      throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION, "consumer " + Names.quote(consumer.name())
          + " is registered with evictable=" + consumer.evictable() + " and snapshot kind "
          + Names.quote(consumer.snapshotKind()) + ", which cannot change until every node is upgraded");
    }
    epoch = consumer.epoch();
    return consumer;
  }
}
