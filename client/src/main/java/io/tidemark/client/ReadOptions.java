package io.tidemark.client;

import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.protocol.model.RecordFilter;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a reader starts and how it reads. Immutable. By default it stops at the end that the log had when it was
 * opened, and reads from any replica.
 */
public final class ReadOptions {
  private final long fromOffset;
  private final @Nullable Instant fromTime;
  private final String consumerName;
  private final boolean follow;
  private final boolean local;
  private final int nodeId;
  private final @Nullable PositionToken token;
  private final @Nullable Address proxy;
  private final RecordFilter filter;

  private ReadOptions(long fromOffset, @Nullable Instant fromTime, String consumerName, boolean follow, boolean local,
      int nodeId, @Nullable PositionToken token, @Nullable Address proxy, RecordFilter filter) {
    if (nodeId != 0 && proxy != null) {
      throw new IllegalArgumentException("node " + nodeId + " and proxy " + proxy + " exclude each other");
    }
    this.proxy = proxy;
    this.filter = filter;
    this.fromOffset = fromOffset;
    this.fromTime = fromTime;
    this.consumerName = consumerName;
    this.follow = follow;
    this.local = local;
    this.nodeId = nodeId;
    this.token = token;
  }

  /** Starts at {@code offset}. Above the offset to which the log was restored, it needs a {@link #positionToken}. */
  public static ReadOptions fromOffset(long offset) {
    return new ReadOptions(Arguments.requireOffset(offset), null, "", false, false, 0, null, null, RecordFilter.ALL);
  }

  /** Starts at the oldest record that has not been deleted. */
  public static ReadOptions fromFloor() {
    return new ReadOptions(LogRequest.FROM_FLOOR, null, "", false, false, 0, null, null, RecordFilter.ALL);
  }

  /** Starts after the last record. */
  public static ReadOptions fromEnd() {
    return new ReadOptions(LogRequest.FROM_END, null, "", false, false, 0, null, null, RecordFilter.ALL);
  }

  /**
   * Starts at the first record that is appended at or after {@code time}, by the leader's clock. If there is none yet,
   * the reader opens at the end of the log, and skips records until there is one.
   */
  public static ReadOptions fromTime(Instant time) {
    return new ReadOptions(0, time, "", false, false, 0, null, null, RecordFilter.ALL);
  }

  /** Starts at a consumer's checkpoint. With {@link TidemarkClient#openReader}, the consumer is not fenced or moved. */
  public static ReadOptions fromCheckpoint(String consumerName) {
    return new ReadOptions(0, null, Arguments.requireConsumerName(consumerName), false, false, 0, null, null,
        RecordFilter.ALL);
  }

  /** Returns options that wait for new records at the end of the log, through outages of any length. */
  public ReadOptions follow(boolean value) {
    return new ReadOptions(fromOffset, fromTime, consumerName, value, local, nodeId, token, proxy, filter);
  }

  /**
   * Returns options that need no majority. The reader still sees only committed records, but its end may be before
   * records that were already acknowledged. Starting at a time or a checkpoint does need a majority.
   */
  public ReadOptions local(boolean value) {
    return new ReadOptions(fromOffset, fromTime, consumerName, follow, value, nodeId, token, proxy, filter);
  }

  /**
   * Returns options that read only from the replica on this node, or with 0 from any. The read fails with
   * {@code INVALID_ARGUMENT} if the node has no replica, or once its replica has moved to another node.
   */
  public ReadOptions node(int value) {
    return new ReadOptions(fromOffset, fromTime, consumerName, follow, local, value, token, proxy, filter);
  }

  /** Returns options that read only from the read proxy at {@code HOST:PORT}. */
  public ReadOptions proxy(String address) {
    return new ReadOptions(fromOffset, fromTime, consumerName, follow, local, nodeId, token, Address.parse(address),
        filter);
  }

  /**
   * Returns options that fail with the code HISTORY_DIVERGED unless the records below the start are those that an
   * earlier reader has read.
   *
   * @param value that reader's {@link LogReader#getPositionToken()} at the start offset or beyond it, or {@link
   *        PositionToken#ANY}
   */
  public ReadOptions positionToken(PositionToken value) {
    return new ReadOptions(fromOffset, fromTime, consumerName, follow, local, nodeId, value, proxy, filter);
  }

  /** Like {@link #positionToken}, for the text of a token or a result of {@link LogReader#getHistory()}. */
  public ReadOptions history(String value) {
    return positionToken(PositionToken.parse(value));
  }

  /** Returns options that read only the matching records. A consumer has the filter of its registration. */
  public ReadOptions filter(RecordFilter value) {
    return new ReadOptions(fromOffset, fromTime, consumerName, follow, local, nodeId, token, proxy,
        value.requireValid());
  }

  boolean isFollowing() {
    return follow;
  }

  /** Returns the name of the consumer to open. */
  String getConsumerName() {
    if (!filter.matchesAll()) {
      throw new IllegalArgumentException("a checkpoint would skip the records that do not match " + filter
          + "; register a consumer with that filter, and open it without one");
    }
    if (consumerName.isEmpty()) {
      throw new IllegalArgumentException("a consumer starts at its checkpoint; use ReadOptions.fromCheckpoint(name)");
    }
    return consumerName;
  }

  /** Returns whether a later opening could skip records, because the end, the floor and checkpoints move. */
  boolean hasMovingStart() {
    return fromOffset == LogRequest.FROM_END || !consumerName.isEmpty()
        || follow && fromOffset == LogRequest.FROM_FLOOR;
  }

  SubscriptionSpec createSpec(BlockingClient client, Response.LogLocation location, long startOffset) {
    SubscriptionSpec spec = new SubscriptionSpec(startOffset, follow, local, nodeId, consumerName, client.timeout)
        .withProxy(Optional.ofNullable(proxy)).withFilter(filter);
    // A restored log has the leader epoch ids of its restored records, so it verifies the token like one of its own.
    if (token != null && !token.matchesLog(location.logId())
        && client.queryVersion(location).formerLogIds().stream().noneMatch(token::matchesLog)) {
      refuseOtherPartition(client, location, token);
      throw TidemarkException.of(ErrorCode.HISTORY_DIVERGED, "log " + Names.quote(location.name()) + " is not the one"
          + " that was read: it was created again. Discard what was built from its records, and read it again");
    }
    return token == null ? spec : spec.withLeaderEpochId(token.getLeaderEpochId());
  }

  private static void refuseOtherPartition(BlockingClient client, Response.LogLocation location, PositionToken token) {
    if (Partitions.findIndex(location.name()).isEmpty()) {
      return;
    }
    for (Response.LogLocation partition : client.resolvePartitions(Partitions.getLogName(location.name()))) {
      if (token.matchesLog(partition.logId())) {
        throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "the position token is that of partition "
            + Names.quote(partition.name()) + "; read each partition with its own token");
      }
    }
  }

  LogReader openReader(BlockingClient client, Response.LogLocation location, @Nullable ReadMemory memory,
      Consumer<LogReader> onClose) {
    long startOffset = fromOffset;
    // A read that continues an earlier one stays in its epoch.
    long consumerEpoch = token == null ? 0 : token.getConsumerEpoch();
    StartTimeSearch search = null;
    RecordFilter registeredFilter = RecordFilter.ALL;
    if (fromTime != null) {
      // A lookup that finds no record returns the end of the log, which is at or beyond any earlier end.
      long endOffset = client.queryLog(location, new Query.GetOffsets(), Response.Offsets.class).endOffset();
      startOffset =
          client.queryLog(location, new Query.FindOffset(fromTime.toEpochMilli()), ReadResponse.OffsetFound.class)
              .offset();
      search = startOffset < endOffset ? null : new StartTimeSearch(client, location, fromTime.toEpochMilli(), follow);
    } else if (!consumerName.isEmpty()) {
      ConsumerResponse.StartPoint start =
          client.queryLog(location, new Query.FindStart(consumerName), ConsumerResponse.StartPoint.class);
      startOffset = findLowestCheckpoint(client, location, requireConsumer(start, location, consumerName));
      registeredFilter = start.consumer().orElseThrow().filter();
      // With another filter the read may omit records of the consumer, so its token must not allow a checkpoint.
      consumerEpoch = filter.matchesAll() || filter.equals(registeredFilter) ? start.readEpoch() : 0;
    }
    SubscriptionSpec spec =
        createSpec(client, location, startOffset).withFilter(filter.matchesAll() ? registeredFilter : filter);
    boolean isBareOffset = fromOffset > 0 && spec.leaderEpochId() == 0 && !PositionToken.ANY.equals(token);
    return LogReader.open(client, location, isBareOffset ? spec.withBareOffset() : spec, consumerEpoch, search, memory,
        onClose);
  }

  /** Takes a new epoch of the consumer. The caller reads with the filter of the result. */
  ConsumerInfo openConsumer(BlockingClient client, Response.LogLocation location, Optional<Precondition> precondition) {
    String name = getConsumerName();
    RecordFilter shardFilter = !ShardNames.isShard(name) ? RecordFilter.ALL
        : requireConsumer(client.queryLog(location, new Query.FindStart(name), ConsumerResponse.StartPoint.class),
            location, name).filter();
    return client.commitCommand(location, new ConsumerCommand.OpenConsumer(name, Optional.empty(), shardFilter),
        precondition, ConsumerResponse.ConsumerResult.class).consumer();
  }

  /** The checkpoint of a sharded consumer ignores its evicted shards, whose records a read of all keys needs too. */
  private long findLowestCheckpoint(BlockingClient client, Response.LogLocation location, ConsumerInfo consumer) {
    return consumer.filter().shardCount() == 0 || ShardNames.isShard(consumerName) ? consumer.checkpointOffset()
        : client.queryLog(location, new Query.ListConsumers(), ConsumerResponse.ConsumerList.class).consumers().stream()
            .filter(shard -> ShardNames.getConsumerName(shard.name()).equals(consumerName))
            .mapToLong(ConsumerInfo::checkpointOffset).reduce(consumer.checkpointOffset(), Math::min);
  }

  static ConsumerInfo requireConsumer(ConsumerResponse.StartPoint start, Response.LogLocation location, String name) {
    return start.consumer().orElseThrow(() -> TidemarkException.of(ErrorCode.UNKNOWN_CONSUMER,
        "log " + Names.quote(location.name()) + " has no consumer " + Names.quote(name) + "; register it first"));
  }
}
