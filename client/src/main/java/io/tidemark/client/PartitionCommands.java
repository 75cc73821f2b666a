package io.tidemark.client;

import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.ArchiveStatus;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.model.RetentionExplanation;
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
  private static final Map<String, String> ARCHIVE_REMOVAL = Map.of("archive-uri", "");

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

  Response.Settings updateSettings(Map<String, String> changes) {
    if (changes.getOrDefault("snapshot-policy", "").strip().equalsIgnoreCase("none")) {
      client.await(ConcurrentCalls.callEach(others, this::requireNoSnapshot));
    }
    Optional.ofNullable(changes.get("archive-uri")).ifPresent(this::requireLocalRecords);
    Command update = new PolicyCommand.UpdateSettings(new TreeMap<>(changes));
    Response.Settings result;
    try {
      result = client.commitCommand(first, update, Response.Settings.class);
    } catch (TidemarkException e) {
      // An interrupted attempt has outdated its own position token.
      result = Optional.of(e).filter(failure -> failure.getCode() == ErrorCode.CONDITION_FAILED)
          .flatMap(unused -> findIncompleteSettings(changes)).orElseThrow(() -> e);
    }
    try {
      // A log whose deletion waits for its archive accepts only this change, and no copy of all settings.
      copySettings(changes.equals(ARCHIVE_REMOVAL) ? changes : result.settings().toMap(), result.settings());
    } catch (TidemarkException e) {
      // The change has completed the deletion.
      if (e.getCode() != ErrorCode.UNKNOWN_LOG || !changes.equals(ARCHIVE_REMOVAL)) {
        throw createIncompleteException(e);
      }
    }
    return result;
  }

  /** Returns the settings of partition 0 if they include {@code changes}, and another partition lacks them. */
  private Optional<Response.Settings> findIncompleteSettings(Map<String, String> changes) {
    if (others.isEmpty()) {
      return Optional.empty();
    }
    List<Response.Settings> current = client.await(ConcurrentCalls.callEach(partitions,
        partition -> client.async.queryLog(partition, new Query.GetSettings(), client.timeout)
            .thenApply(response -> Failures.castResponse(response, Response.Settings.class))));
    LogSettings settings = current.get(0).settings();
    return Optional.of(current.get(0)).filter(unused -> settings.withChanges(changes).equals(settings)
        && current.stream().anyMatch(other -> !other.settings().equals(settings)));
  }

  /** Copies the settings of partition 0 until they are unchanged, so that concurrent updates converge. */
  private void copySettings(Map<String, String> firstChanges, LogSettings firstSettings) {
    Map<String, String> changes = firstChanges;
    LogSettings copied = null;
    LogSettings current = firstSettings;
    while (!others.isEmpty() && !current.equals(copied)) {
      commitEach(others, new PolicyCommand.UpdateSettings(changes),
          changes.equals(ARCHIVE_REMOVAL) ? Set.of(ErrorCode.UNKNOWN_LOG) : Set.of(), new ConcurrentLinkedQueue<>());
      copied = current;
      current = client.queryLog(first, new Query.GetSettings(), Response.Settings.class).settings();
      changes = current.toMap();
    }
  }

  /** Registers the consumer wherever it is missing. A failure undoes nothing: another caller may rely on it. */
  ConsumerInfo registerConsumer(ConsumerCommand.RegisterConsumer registration) {
    String name = registration.name();
    if (others.isEmpty()) {
      return client.commitCommand(first, registration, ConsumerResponse.ConsumerResult.class).consumer();
    }
    boolean isMissing = validateRegistration(registration);
    Queue<Response.LogLocation> changed = new ConcurrentLinkedQueue<>();
    boolean isDeclared = false;
    try {
      registerFirstAndEvicted(registration, changed);
      if (isMissing && changed.isEmpty() && registration.shardCount() == 0) {
        // An earlier registration may have been for partition 0 alone.
        client.commitCommand(first, new ConsumerCommand.DeclareConsumer(name), Response.Done.class);
        isDeclared = true;
      }
      commitEach(others, registration, Set.of(ErrorCode.CONSUMER_EXISTS), changed);
      if (!changed.isEmpty()) {
        return ReadOptions.requireConsumer(
            client.queryLog(first, new Query.FindStart(name), ConsumerResponse.StartPoint.class), first, name);
      }
    } catch (TidemarkException e) {
      throw changed.isEmpty() && !isDeclared ? e : createIncompleteException(e);
    }
    throw TidemarkException.of(ErrorCode.CONSUMER_EXISTS,
        "consumer " + Names.quote(name) + " is already registered on every partition of log " + quoteLogName());
  }

  /** The floor and the end move while a request is delayed, so its token must name each eviction that it undoes. */
  private void registerFirstAndEvicted(ConsumerCommand.RegisterConsumer registration,
      Queue<Response.LogLocation> changed) {
    Set<ErrorCode> unchangedCodes = Set.of(ErrorCode.CONSUMER_EXISTS);
    Optional<PositionToken> token = findCheckedToken().filter(unused -> registration.fromOffset() < 0);
    List<PartitionStates.State> evicted =
        token.map(found -> queryStates(registration.name()).verifyEvictions(found)).orElse(List.of());
    // Before format 4, a repetition is verified by the epoch of partition 0, which therefore changes last.
    boolean hasDigests = token.filter(found -> !found.getPartitionDigests().isEmpty()).isPresent();
    commitUnlessChanged(hasDigests ? List.of() : evicted, registration, unchangedCodes, changed);
    commitEach(List.of(first), registration, unchangedCodes, changed);
    commitUnlessChanged(hasDigests ? evicted : List.of(), registration, unchangedCodes, changed);
  }

  void unregisterConsumer(String name) {
    Command removal = new ConsumerCommand.UnregisterConsumer(name);
    Queue<Response.LogLocation> changed = new ConcurrentLinkedQueue<>();
    try {
      findCheckedToken().filter(unused -> !others.isEmpty()).ifPresentOrElse(
          token -> commitUnlessChanged(queryStates(name).verifyRemoval(token), removal, ABSENT_CONSUMER_CODES, changed),
          () -> commitEach(others, removal, ABSENT_CONSUMER_CODES, changed));
      if (changed.isEmpty()) {
        client.commitCommand(first, removal, Response.Done.class);
      } else {
        commitEach(List.of(first), removal, ABSENT_CONSUMER_CODES, changed);
      }
    } catch (TidemarkException e) {
      throw changed.isEmpty() ? e : createIncompleteException(e);
    }
  }

  /** Returns the {@code token} of partition 0, extended by the state of the consumer in the others. */
  PositionToken addLaterPartitions(PositionToken token, String name) {
    return queryStates(name).extendToken(token);
  }

  private Optional<PositionToken> findCheckedToken() {
    return client.token.filter(token -> !token.equals(PositionToken.ANY));
  }

  private PartitionStates queryStates(String name) {
    return PartitionStates.queryStates(client, partitions, name);
  }

  /** Each command names the epoch of its start, so that a delayed one spares a later state of the consumer. */
  private void commitUnlessChanged(List<PartitionStates.State> states, Command command, Set<ErrorCode> unchangedCodes,
      Queue<Response.LogLocation> changed) {
    client.await(ConcurrentCalls.callEach(states,
        found -> recordChange(found.partition(), client.async.commitCommand(found.partition(), command,
            Optional.of(Precondition.ofConsumerEpoch(found.start().readEpoch())), client.timeout), unchangedCodes,
            changed)));
  }

  /** Finds the usual causes of a refusal before any partition is changed. Returns the consumer, even if evicted. */
  private CompletableFuture<Optional<ConsumerInfo>> checkPartition(Response.LogLocation partition,
      ConsumerCommand.RegisterConsumer registration) {
    return client.async.queryLog(partition, new Query.FindStart(registration.name()), client.timeout)
        .thenApply(response -> Failures.castResponse(response, ConsumerResponse.StartPoint.class).consumer())
        .thenCompose(consumer -> isRegistered(consumer) || registration.fromOffset() < 0 || partition.equals(first)
            ? CompletableFuture.completedFuture(consumer)
            : requireOffset(partition, registration.fromOffset()).thenApply(unused -> consumer));
  }

  private static boolean isRegistered(Optional<ConsumerInfo> consumer) {
    return consumer.filter(found -> found.state() == ConsumerInfo.State.REGISTERED).isPresent();
  }

  /**
   * Refuses to complete a registration with other options, since the result would misstate the protection. Returns
   * whether any partition lacks the consumer or has evicted it.
   */
  private boolean validateRegistration(ConsumerCommand.RegisterConsumer registration) {
    if ((long) registration.shardCount() * partitions.size() > ShardNames.MAX_JOINED_COUNT) {
      throw TidemarkException.of(ErrorCode.LIMIT_EXCEEDED, "shardCount=" + registration.shardCount() + " in each of "
          + partitions.size() + " partitions exceeds the " + ShardNames.MAX_JOINED_COUNT
          + " shards that instances can share; use at most " + ShardNames.MAX_JOINED_COUNT / partitions.size()
          + ", or register and join each partition by its name");
    }
    List<Optional<ConsumerInfo>> consumers =
        client.await(ConcurrentCalls.callEach(partitions, partition -> checkPartition(partition, registration)));
    if (consumers.stream().allMatch(PartitionCommands::isRegistered)) {
      return false;
    }
    int shardCount = registration.shardCount();
    RecordFilter filter = shardCount == 0 ? registration.filter()
        : registration.filter().withShards(IntStream.range(0, shardCount).boxed().toList(), shardCount);
    // The summary of a sharded consumer has the kind without any suffix.
    String kind =
        shardCount == 0 ? filter.qualifySnapshotKind(registration.snapshotKind()) : registration.snapshotKind();
    for (int index = 0; index < partitions.size(); index++) {
      ConsumerInfo consumer = consumers.get(index).orElse(null);
      if (consumer == null) {
        continue;
      }
      boolean isRegistered = isRegistered(consumers.get(index));
      // An evicted consumer keeps its shards, and the partition's CONSUMER_EXISTS would look like a registration.
      boolean keepsFilter = isRegistered || shardCount > 0
          || consumer.filter().shardCount() > 0
              && consumer.filter().shardIndexes().size() == consumer.filter().shardCount();
      boolean hasOptions = consumer.evictable() == registration.evictable() && consumer.snapshotKind().equals(kind);
      if (keepsFilter && !consumer.filter().equals(filter) || isRegistered && !hasOptions) {
        throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "consumer " + Names.quote(consumer.name()) + " is "
            + (isRegistered ? "registered" : "evicted") + " on partition " + Names.quote(partitions.get(index).name())
            + " with evictable=" + consumer.evictable() + " and snapshot kind " + Names.quote(consumer.snapshotKind())
            + (consumer.filter().matchesAll() ? "" : " for [" + consumer.filter() + "]")
            + "; use those options, or unregister it first");
      }
    }
    return true;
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

  /** Partition 0 would otherwise change its archive, although another partition has records only in that. */
  private void requireLocalRecords(String archiveUri) {
    try {
      List<Response> responses = client.await(ConcurrentCalls.callEach(others,
          partition -> client.async.queryLog(partition, new Query.ExplainRetention(), client.timeout)));
      for (int index = 0; index < others.size(); index++) {
        RetentionExplanation state =
            Failures.castResponse(responses.get(index), RetentionResponse.Explanation.class).explanation();
        long localFloorOffset = state.archive().map(ArchiveStatus::localFloorOffset).orElse(0L);
        if (localFloorOffset > state.floorOffset() && !client
            .queryLog(others.get(index), new Query.GetSettings(), Response.Settings.class).settings().archiveUri()
            .equals(archiveUri.strip())) {
          client.queryLog(first, new Query.FindStart(""), ConsumerResponse.StartPoint.class);
          throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "offsets [" + state.floorOffset() + ", "
              + localFloorOffset + ") of partition " + Names.quote(others.get(index).name()) + " are only in its "
              + "archive; to change archive-uri, first trim it to offset " + localFloorOffset);
        }
      }
    } catch (TidemarkException e) {
      // A deleted log may give up its records.
      if (e.getCode() != ErrorCode.UNKNOWN_LOG) {
        throw e;
      }
    }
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
        partition -> recordChange(partition, commitCommand(partition, command), unchangedCodes, changed)));
  }

  private static CompletableFuture<Boolean> recordChange(Response.LogLocation partition,
      CompletableFuture<Response> commit, Set<ErrorCode> unchangedCodes, Queue<Response.LogLocation> changed) {
    return commit.thenApply(unused -> changed.add(partition))
        .exceptionallyCompose(error -> unchangedCodes.contains(Failures.unwrapFailure(error).code())
            ? CompletableFuture.completedFuture(false)
            : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<Response> commitCommand(Response.LogLocation partition, Command command) {
    Optional<Precondition> precondition = client.token.map(PositionToken::getPrecondition);
    if (!partition.equals(first)) {
      // A token names no epoch of a later partition, which therefore refuses to skip the records of an eviction.
      precondition = precondition.filter(unused -> command instanceof ConsumerCommand.RegisterConsumer)
          .map(found -> found.isForced() ? found : Precondition.ofConsumerEpoch(0));
    }
    return client.async.commitCommand(partition, command, precondition, client.timeout);
  }

  private TidemarkException createIncompleteException(TidemarkException cause) {
    return TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN, "the change may have reached only some partitions of log "
        + quoteLogName() + "; repeat it. " + cause.getCode() + ": " + cause.getFailure().message());
  }

  private String quoteLogName() {
    return Names.quote(Partitions.getLogName(first.name()));
  }
}
