package io.tidemark.client;

import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.RecordFilter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * The changes that apply to all partitions of a log. An unpartitioned log is its only partition. Partition 0 is changed
 * first and released last, so its order decides between concurrent changes and a deletion.
 */
final class PartitionCommands {
  /** A partition that has committed its deletion has no registered consumer. */
  private static final Set<ErrorCode> ABSENT_CONSUMER_CODES = Set.of(ErrorCode.UNKNOWN_CONSUMER, ErrorCode.UNKNOWN_LOG);

  private final BlockingClient client;
  private final List<Response.LogLocation> partitions;
  private final Response.LogLocation first;
  private final List<Response.LogLocation> others;

  PartitionCommands(BlockingClient client, String logName) {
    this.client = client;
    partitions = client.resolvePartitions(logName);
    first = partitions.get(0);
    others = partitions.subList(1, partitions.size());
  }

  static void requireWholeLog(String name, String reason) {
    if (Partitions.findIndex(name).isPresent()) {
      throw new IllegalArgumentException(
          "partition " + Names.quote(name) + " " + reason + "; name the log without a partition");
    }
  }

  /** Copies the settings of partition 0 until they are unchanged, so that concurrent updates converge. */
  Response.Settings updateSettings(Map<String, String> changes) {
    if (changes.getOrDefault("snapshot-policy", "").strip().equalsIgnoreCase("none")) {
      client.await(ConcurrentCalls.callEach(others, this::requireNoSnapshot));
    }
    Response.Settings result =
        client.commitCommand(first, new PolicyCommand.UpdateSettings(new TreeMap<>(changes)), Response.Settings.class);
    try {
      LogSettings copied = null;
      LogSettings current = result.settings();
      while (!others.isEmpty() && !current.equals(copied)) {
        Command update = new PolicyCommand.UpdateSettings(current.toMap());
        client.await(ConcurrentCalls.callEach(others, partition -> commitCommand(partition, update)));
        copied = current;
        current = client.queryLog(first, new Query.GetSettings(), Response.Settings.class).settings();
      }
    } catch (TidemarkException e) {
      throw createIncompleteException(e);
    }
    return result;
  }

  /** Registers the consumer wherever it is missing. A failure undoes nothing: another caller may rely on it. */
  ConsumerInfo registerConsumer(ConsumerCommand.RegisterConsumer registration) {
    String name = registration.name();
    if (others.isEmpty()) {
      return client.commitCommand(first, registration, ConsumerResponse.ConsumerResult.class).consumer();
    }
    validateRegistration(registration);
    Queue<Response.LogLocation> changed = new ConcurrentLinkedQueue<>();
    try {
      commitEach(List.of(first), registration, Set.of(ErrorCode.CONSUMER_EXISTS), changed);
      if (changed.isEmpty() && registration.shardCount() == 0) {
        // An earlier registration may have been for partition 0 alone.
        client.commitCommand(first, new ConsumerCommand.DeclareConsumer(name), Response.Done.class);
      }
      commitEach(others, registration, Set.of(ErrorCode.CONSUMER_EXISTS), changed);
    } catch (TidemarkException e) {
      throw changed.isEmpty() ? e : createIncompleteException(e);
    }
    if (changed.isEmpty()) {
      throw TidemarkException.of(ErrorCode.CONSUMER_EXISTS,
          "consumer " + Names.quote(name) + " is already registered on every partition of log " + quoteLogName());
    }
    return ReadOptions.requireConsumer(
        client.queryLog(first, new Query.FindStart(name), ConsumerResponse.StartPoint.class), first, name);
  }

  void unregisterConsumer(String name) {
    Command removal = new ConsumerCommand.UnregisterConsumer(name);
    Queue<Response.LogLocation> changed = new ConcurrentLinkedQueue<>();
    try {
      // A position token is that of partition 0, and an outdated one must change no partition.
      boolean isConditional = client.token.filter(token -> !token.equals(PositionToken.ANY)).isPresent();
      if (isConditional) {
        client.commitCommand(first, removal, Response.Done.class);
        changed.add(first);
      }
      commitEach(others, removal, ABSENT_CONSUMER_CODES, changed);
      if (changed.isEmpty()) {
        client.commitCommand(first, removal, Response.Done.class);
      } else if (!isConditional) {
        commitEach(List.of(first), removal, ABSENT_CONSUMER_CODES, changed);
      }
    } catch (TidemarkException e) {
      throw changed.isEmpty() ? e : createIncompleteException(e);
    }
  }

  /**
   * Finds the usual causes of a refusal before any partition is changed. Returns the consumer if the partition has it
   * already.
   */
  private CompletableFuture<Optional<ConsumerInfo>> checkPartition(Response.LogLocation partition,
      ConsumerCommand.RegisterConsumer registration) {
    return client.async.queryLog(partition, new Query.FindStart(registration.name()), client.timeout)
        .thenApply(response -> Failures.castResponse(response, ConsumerResponse.StartPoint.class).consumer()
            .filter(consumer -> consumer.state() == ConsumerInfo.State.REGISTERED))
        .thenCompose(consumer -> consumer.isPresent() || registration.fromOffset() < 0 || partition.equals(first)
            ? CompletableFuture.completedFuture(consumer)
            : requireOffset(partition, registration.fromOffset()).thenApply(unused -> consumer));
  }

  /** Refuses to complete a registration with other options, since the result would misstate the protection. */
  private void validateRegistration(ConsumerCommand.RegisterConsumer registration) {
    List<Optional<ConsumerInfo>> consumers =
        client.await(ConcurrentCalls.callEach(partitions, partition -> checkPartition(partition, registration)));
    if (consumers.stream().allMatch(Optional::isPresent)) {
      return;
    }
    int shardCount = registration.shardCount();
    RecordFilter filter = shardCount == 0 ? registration.filter()
        : registration.filter().withShards(IntStream.range(0, shardCount).boxed().toList(), shardCount);
    // The summary of a sharded consumer has the kind without any suffix.
    String kind =
        shardCount == 0 ? filter.qualifySnapshotKind(registration.snapshotKind()) : registration.snapshotKind();
    for (int index = 0; index < partitions.size(); index++) {
      ConsumerInfo consumer = consumers.get(index).orElse(null);
      if (consumer != null && (consumer.evictable() != registration.evictable()
          || !consumer.snapshotKind().equals(kind) || !consumer.filter().equals(filter))) {
        throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "consumer " + Names.quote(consumer.name())
            + " is registered on partition " + Names.quote(partitions.get(index).name()) + " with evictable="
            + consumer.evictable() + " and snapshot kind " + Names.quote(consumer.snapshotKind())
            + (consumer.filter().matchesAll() ? "" : " for [" + consumer.filter() + "]")
            + "; use those options, or unregister it first");
      }
    }
  }

  /** Partition 0 would otherwise report snapshot-policy=none for a log whose other partition can still be cut. */
  private CompletableFuture<Response> requireNoSnapshot(Response.LogLocation partition) {
    return client.async.queryLog(partition, new Query.ListSnapshots(), client.timeout).thenApply(response -> {
      if (!Failures.castResponse(response, SnapshotResponse.SnapshotList.class).snapshots().isEmpty()) {
        throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT,
            "partition " + Names.quote(partition.name()) + " has a snapshot, which snapshot-policy=none excludes");
      }
      return response;
    });
  }

  private CompletableFuture<Response> requireOffset(Response.LogLocation partition, long requestedOffset) {
    return client.async.queryLog(partition, new Query.GetOffsets(), client.timeout).thenApply(response -> {
      Response.Offsets offsets = Failures.castResponse(response, Response.Offsets.class);
      long offset = partition.resolveOffset(requestedOffset);
      if (offset < offsets.floorOffset() || offset > offsets.endOffset()) {
        throw TidemarkException.of(ErrorCode.OFFSET_OUT_OF_RANGE,
            "offset " + offset + " is outside [" + offsets.floorOffset() + ", "
                + offsets.endOffset() + "] of partition " + Names.quote(partition.name())
                + "; register from the floor or the end");
      }
      return response;
    });
  }

  /** Adds the partitions that accept {@code command} to {@code changed}. {@code unchangedCodes} are no failure. */
  private void commitEach(List<Response.LogLocation> targets, Command command, Set<ErrorCode> unchangedCodes,
      Queue<Response.LogLocation> changed) {
    client.await(ConcurrentCalls.callEach(targets,
        partition -> commitCommand(partition, command).thenApply(unused -> changed.add(partition))
            .exceptionallyCompose(error -> unchangedCodes.contains(Failures.unwrapFailure(error).code())
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.failedFuture(error))));
  }

  private CompletableFuture<Response> commitCommand(Response.LogLocation partition, Command command) {
    return client.async.commitCommand(partition, command,
        client.token.filter(unused -> partition.equals(first)).map(PositionToken::getPrecondition), client.timeout);
  }

  private TidemarkException createIncompleteException(TidemarkException cause) {
    return TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN, "the change has reached only some partitions of log "
        + quoteLogName() + "; repeat it. " + cause.getCode() + ": " + cause.getFailure().message());
  }

  private String quoteLogName() {
    return Names.quote(Partitions.getLogName(first.name()));
  }
}
