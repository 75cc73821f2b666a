package io.tidemark.kafka.access;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.FetchRange;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Right;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.ProducerBatch;
import io.tidemark.server.runtime.DecompressionScheduler;
import io.tidemark.server.security.Permission;
import io.tidemark.server.security.Permissions;
import io.tidemark.transport.Connection;
import io.tidemark.transport.MemoryQuota;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The client of one connection, and the logs that it has named. Thread-safe; its futures give failures as values. */
public final class Caller {
  private static final int LOGS_PER_PAGE = 1024;
  private static final Pattern VALID_TOPIC = Pattern.compile("[A-Za-z0-9._-]{1,249}");

  private final Cluster cluster;
  private final Connection socket;
  private final Identity identity;
  private final ClientSoftware software;
  private final NativeChannel channel;
  private final PartitionProbes partitionProbes = new PartitionProbes();
  private final Map<String, Response.LogLocation> locations = new ConcurrentHashMap<>();
  private final Map<Long, Response.LogLocation> locationsById = new ConcurrentHashMap<>();

  public Caller(Cluster cluster, Connection socket, Identity identity, ClientSoftware software) {
    this.software = software;
    this.cluster = cluster;
    this.socket = socket;
    this.identity = identity;
    channel = cluster.openChannel(socket, identity, this::findForwardedLog);
  }

  /** Returns the channel to the local node, which checks the rights of this client. */
  public MemoryQuota getRequestQuota() {
    return cluster.getResources().getRequestQuota();
  }

  /** Call it on the loop. */
  DecompressionScheduler getDecompressionScheduler() {
    return cluster.getResources().getDecompressionScheduler(channel.getEventLoop());
  }

  /** Applies {@code decoder} on the loop. Gives nothing for a batch that it cannot decode, which the log refuses. */
  public <T> CompletableFuture<Optional<T>> decodeBatch(ByteBuf batch, Function<ByteBuf, T> decoder) {
    return CompletableFuture.supplyAsync(() -> {
      try {
        ProducerBatch.parseBatch(batch);
        return Optional.of(decoder.apply(batch));
      } catch (MalformedDataException | CodecUnavailableException _) {
        return Optional.empty();
      }
    }, task -> channel.execute(() -> getDecompressionScheduler().submitTask(task)));
  }

  public PartitionProbes getPartitionProbes() {
    return partitionProbes;
  }

  public NativeChannel getChannel() {
    return channel;
  }

  public ClientSoftware getSoftware() {
    return software;
  }

  /** Returns the name under which decision records list this client. */
  public String getActor() {
    return identity.kind() == Identity.Kind.USER ? identity.getActor() : "kafka";
  }

  /** Returns a value that all connections of one client share, as do clients with its user, host and client id. */
  public long computeClientHash(String clientId) {
    String key = String.join("\n", getActor(), socket.getPeerHost(), clientId);
    return ByteBuffer.wrap(Checksums.createSha256().digest(key.getBytes(StandardCharsets.UTF_8))).getLong();
  }

  /** Asks the log's nodes what this client has fetched on any connection. */
  public CompletableFuture<List<FetchRange>> listFetchRanges(Response.LogLocation location, String clientId) {
    return cluster.listFetchRanges(location, computeClientHash(clientId));
  }

  /** Returns the log of a partition if this connection has resolved it before. */
  public Response.@Nullable LogLocation findKnownLog(Partition<?> partition) {
    return Partitions.findIndex(partition.topic()).isEmpty() ? locations.get(partition.formatKey()) : null;
  }

  /** Completes with the partition's {@link Response.LogLocation}; only the first call for a log asks the cluster. */
  public CompletableFuture<Response> resolvePartition(Partition<?> partition) {
    Response known = findKnownLog(partition);
    return known != null ? CompletableFuture.completedFuture(known) : lookUpPartition(partition);
  }

  /** Completes with the current {@link Response.LogLocation} of partition 0. */
  public CompletableFuture<Response> resolveTopic(String topic) {
    return lookUpPartition(new Partition<>(topic, 0, topic));
  }

  /** Completes with the current location, or the failure, of each partition; or with the one failure of the topic. */
  public CompletableFuture<List<Response>> resolvePartitions(String topic) {
    return resolveTopic(topic).thenCompose(first -> ConcurrentCalls.callEach(
        IntStream.range(0, first instanceof Response.LogLocation log ? Math.max(1, log.partitionCount()) : 1).boxed()
            .toList(),
        index -> index == 0 ? CompletableFuture.completedFuture(first)
            : lookUpPartition(new Partition<>(topic, index, topic))));
  }

  /** Completes with the partition's current {@link Response.LogLocation}. */
  public CompletableFuture<Response> lookUpPartition(Partition<?> partition) {
    String topic = partition.topic();
    if (!VALID_TOPIC.matcher(topic).matches()) {
      return CompletableFuture
          .completedFuture(Failure.of(ErrorCode.INVALID_ARGUMENT, "topic " + Names.quote(topic) + " is invalid"));
    }
    if (partition.index() < 0 || partition.index() >= Partitions.MAX_COUNT) {
      return CompletableFuture
          .completedFuture(Failure.of(ErrorCode.UNKNOWN_LOG, "no log has partition " + partition.index()));
    }
    if (topic.equals(Cluster.METADATA_LOG_NAME)) {
      return CompletableFuture.completedFuture(Failure.of(ErrorCode.UNKNOWN_LOG, "the metadata log is not a topic"));
    }
    // A client gives up its whole subscription on an invalid topic, and waits for an unknown one.
    if (!Names.isValidLogName(topic)) {
      return CompletableFuture
          .completedFuture(Failure.of(ErrorCode.UNKNOWN_LOG, "no log can have the name " + Names.quote(topic)));
    }
    String key = partition.formatKey();
    // The node refuses a valid name only if it is that of a partitioned log.
    return channel.submitRequest(new NodeRequest.ResolveLog(key))
        .thenCompose(response -> response instanceof Failure failure && failure.code() == ErrorCode.INVALID_ARGUMENT
            ? channel.submitRequest(new NodeRequest.ResolveLog(Partitions.formatName(topic, partition.index())))
            : CompletableFuture.completedFuture(response))
        .thenApply(response -> {
          if (response instanceof Response.LogLocation location) {
            locationsById.put(location.logId(), location);
            Response.LogLocation previous = locations.put(key, location);
            if (previous != null && previous.logId() != location.logId()) {
              locationsById.remove(previous.logId());
            }
          }
          return checkLocation(key, response);
        });
  }

  /** Completes with a {@link Response.LogList} of all logs on which the client has a right. */
  public CompletableFuture<Response> listLogs() {
    return listLogsFrom(0, new ArrayList<>());
  }

  /**
   * Runs {@code operation} on the partition's log, unless the log cannot be resolved. If the cached location is that of
   * a deleted log, runs it again on the log that has the name now.
   */
  public CompletableFuture<Response> callLog(Partition<?> partition,
      Function<Response.LogLocation, CompletableFuture<Response>> operation) {
    boolean hasCachedLocation = findKnownLog(partition) != null;
    return Futures.chainResponse(resolvePartition(partition), Response.LogLocation.class, operation)
        .thenCompose(response -> hasCachedLocation && response instanceof Failure failure
            && failure.code() == ErrorCode.UNKNOWN_LOG
                ? Futures.chainResponse(lookUpPartition(partition), Response.LogLocation.class, operation)
                : CompletableFuture.completedFuture(response))
        .thenApply(response -> checkLocation(partition.formatKey(), response));
  }

  /** Returns {@code response}, and forgets the location of a {@link Partition#formatKey} if it may be outdated. */
  public Response checkLocation(String key, Response response) {
    if (response instanceof Failure failure && (failure.code() == ErrorCode.UNKNOWN_LOG
        || failure.code() == ErrorCode.NO_QUORUM || failure.code() == ErrorCode.UNREACHABLE)) {
      Optional.ofNullable(locations.remove(key)).ifPresent(location -> locationsById.remove(location.logId()));
    }
    return response;
  }

  /**
   * Allows forwarding where an error would not move the client to the leader: it has acks=0, it is told one broker for
   * all its logs, or the leader has no listener. A leader that reads only format 1 ignores parts of a request.
   */
  private Optional<Response.LogLocation> findForwardedLog(LogRequest request) {
    boolean isForwarded = hasSingleBroker() || request instanceof LogRequest.Produce produce
        && (produce.assignedSequence().isPresent() || cluster.hasLeaderWithoutListener(request.logId()));
    return isForwarded && cluster.getClusterFormat() >= FormatVersion.V2
        ? Optional.ofNullable(locationsById.get(request.logId())).map(cluster::toDialed)
        : Optional.empty();
  }

  /**
   * Returns whether Metadata names one broker as the leader of all the client's logs. When kafkajs retries a send to
   * several logs, it skips each broker that has answered, and reports success even if a log has moved to that broker.
   */
  public boolean hasSingleBroker() {
    return software == ClientSoftware.UNNAMED && cluster.getClusterFormat() >= FormatVersion.V2;
  }

  /** Opens a channel with the node's rights. Close each of its streams. */
  public NativeChannel openNodeChannel() {
    return cluster.openNodeChannel(socket, this::findForwardedLog);
  }

  /** Asks the local replica, without a barrier. */
  public CompletableFuture<ProducerState> describeProducer(long logId, long producerId) {
    return cluster.describeProducer(logId, producerId);
  }

  /** Asks any replica of the log. */
  public CompletableFuture<Response> queryLog(Response.LogLocation location, Query query) {
    return callIfAllowed(new Permission.Describe(location.name()), () -> cluster.queryLog(location, query));
  }

  /** Like {@link #queryLog}, but needs no majority, and may get an outdated answer. */
  public CompletableFuture<Response> queryWithoutBarrier(Response.LogLocation location, Query query) {
    return callIfAllowed(new Permission.Describe(location.name()), () -> cluster.queryWithoutBarrier(location, query));
  }

  /** Sends a {@link LogRequest.ClaimProducer} to the log's leader. */
  public CompletableFuture<Response> claimProducer(Response.LogLocation location, long producerId, long claimId) {
    return callIfAllowed(Permission.of(Right.APPEND, location.name()),
        () -> cluster.callLeader(location, new LogRequest.ClaimProducer(location.logId(), producerId, claimId)));
  }

  /** Returns whether a batch would be forwarded, rather than be stored or refused by the local replica. */
  public boolean forwardsBatches(long logId) {
    int leaderId = cluster.getLocalLeaderId(logId);
    return !cluster.holdsReplica(logId) || leaderId != 0 && leaderId != cluster.getConfig().nodeId();
  }

  /** Commits a command through the log's leader. */
  public CompletableFuture<Response> commitCommand(Response.LogLocation location, Command command) {
    return callIfAllowed(Permissions.forCommand(command, location.name()),
        () -> command instanceof ConsumerCommand.RegisterConsumer register
            && Partitions.findIndex(location.name()).orElse(0) > 0
                ? Futures.chainResponse(declareGroupAt(location, register), Response.Done.class,
                    _ -> cluster.commitCommand(location, getActor(), command))
                : cluster.commitCommand(location, getActor(), command));
  }

  /** A declaration would outlast the refusal of its registration, and hold every floor. */
  private CompletableFuture<Response> declareGroupAt(Response.LogLocation partition,
      ConsumerCommand.RegisterConsumer register) {
    long offset = partition.resolveOffset(register.fromOffset());
    return Futures.chainResponse(queryLog(partition, new Query.GetOffsets()), Response.Offsets.class,
        offsets -> offset >= offsets.floorOffset() && offset <= offsets.endOffset()
            ? declareGroup(partition, register.name())
            : CompletableFuture.completedFuture(
                Failure.of(offset < offsets.floorOffset() ? ErrorCode.BELOW_FLOOR : ErrorCode.OFFSET_OUT_OF_RANGE,
                    "group '" + register.name() + "' cannot start at offset " + offset + " of log '" + partition.name()
                        + "', whose floor is " + offsets.floorOffset() + " and whose end is " + offsets.endOffset())));
  }

  /** A group may read any partition of its topic, so all must hold their floors before one shows the group. */
  public CompletableFuture<Response> declareGroup(Response.LogLocation partition, String groupId) {
    return callLog(new Partition<>(Partitions.getLogName(partition.name()), 0, groupId),
        first -> Futures.chainResponse(queryLog(first, new Query.GetLogPolicy()), RetentionResponse.LogPolicy.class,
            policy -> policy.declarations().stream().anyMatch(declaration -> declaration.name().equals(groupId))
                ? CompletableFuture.completedFuture(Response.DONE)
                : commitCommand(first, new ConsumerCommand.DeclareConsumer(groupId))));
  }

  /** Runs {@code operation} unless the client is denied the permission. */
  public CompletableFuture<Response> callIfAllowed(Permission permission,
      Supplier<CompletableFuture<Response>> operation) {
    return cluster.getSecurity().authorize(identity, permission).thenCompose(
        denial -> denial.isPresent() ? CompletableFuture.completedFuture(denial.get()) : operation.get());
  }

  /** Returns the format that every node reads. */
  public int getClusterFormat() {
    return cluster.getClusterFormat();
  }

  /** Returns whether this node has just been stalled for so long that the client may have continued elsewhere. */
  public boolean hasNodeStalled(long minNanos) {
    return cluster.getRecentStallNanos() >= minNanos;
  }

  public boolean hasReadQuota() {
    return cluster.getSecurity().getQuotas().hasReadQuota(identity);
  }

  public boolean hasPermission(Permission permission) {
    return cluster.getSecurity().checkAccess(identity, permission).isEmpty();
  }

  private CompletableFuture<Response> listLogsFrom(long fromLogId, List<Response.LogLocation> logs) {
    return Futures.chainResponse(channel.submitRequest(new NodeRequest.ListLogs(fromLogId, LOGS_PER_PAGE, 0)),
        Response.LogList.class, page -> {
          logs.addAll(page.logs());
          return page.nextLogId() == 0
              ? CompletableFuture.completedFuture(new Response.LogList(logs, 0))
              : listLogsFrom(page.nextLogId(), logs);
        });
  }
}
