package io.tidemark.client;

import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.LogStatusQuery;
import io.tidemark.client.internal.SessionListQuery;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.SessionInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Operations on logs, consumers and retention. Each blocks until it is committed or answered. A change that fails with
 * the code OUTCOME_UNKNOWN may still take effect; one that fails with another code has not. Thread-safe.
 *
 * <p>
 * An operation on offsets takes one partition of a partitioned log, by its {@link Partitions#formatName name}.
 */
public final class TidemarkAdmin {
  /** All clients share the controller's queue, in which a request that waits for seconds is sent again. */
  private static final int MAX_CONCURRENT_CREATIONS = 16;

  private final BlockingClient client;

  TidemarkAdmin(BlockingClient client) {
    this.client = client;
  }

  /** Returns the cluster's id and nodes. */
  public Response.ClusterDescription describeCluster() {
    return client.callAnyNode(new NodeRequest.DescribeCluster(), Response.ClusterDescription.class);
  }

  /** Creates a log with the default settings. */
  public Response.LogLocation createLog(String logName) {
    return createLog(logName, Map.of());
  }

  /**
   * Creates a log, and returns once it accepts appends. {@link LogSettings#toMap()} has the keys of the settings. If a
   * log of that name was deleted, the new one starts at its end offset.
   */
  public Response.LogLocation createLog(String logName, Map<String, String> settings) {
    return commitCreation(logName, settings, Optional.empty(), 0);
  }

  /**
   * Creates a log that starts at {@code firstOffset}. If a deleted log of that name had higher offsets, a reader that
   * resumes at one of those skips records.
   */
  public Response.LogLocation createLog(String logName, Map<String, String> settings, long firstOffset) {
    Response.LogLocation location =
        commitCreation(logName, settings, Optional.of(Arguments.requireOffset(firstOffset)), 0);
    if (location.firstOffset() != firstOffset) {
      throw TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN, "a node of an older release has created log "
          + Names.quote(logName) + " and ignored firstOffset=" + firstOffset + "; delete it, and finish the upgrade");
    }
    return location;
  }

  /**
   * Creates a log of 1 to 4,096 partitions atomically, and returns partition 0 once all accept appends. The count never
   * changes. The settings apply to each partition, sizes included.
   *
   * @param firstOffset where every partition starts; empty for the highest end offset of a deleted log of that name
   */
  public Response.LogLocation createPartitionedLog(String logName, int partitionCount, Map<String, String> settings,
      Optional<Long> firstOffset) {
    Response.LogLocation first = commitCreation(logName, settings, firstOffset.map(Arguments::requireOffset),
        Partitions.requireValidCount(partitionCount));
    if (first.partitionCount() != partitionCount) {
      throw TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN, "a node of an older release has created log "
          + Names.quote(logName) + " without partitions; delete it, and finish the upgrade");
    }
    return first;
  }

  /** Like {@link #createPartitionedLog(String, int, Map, Optional)}, with the default first offset. */
  public Response.LogLocation createPartitionedLog(String logName, int partitionCount, Map<String, String> settings) {
    return createPartitionedLog(logName, partitionCount, settings, Optional.empty());
  }

  /**
   * Has the next log of that name start at or above {@code endOffset}, as if one had been deleted at that offset.
   * Returns the offset at which it would start now.
   */
  public long reserveOffsets(String logName, long endOffset) {
    Response response =
        client.await(client.async.callAnyNode(new NodeRequest.ReserveOffsets(logName, endOffset), client.timeout));
    return response instanceof Response.Offsets offsets ? offsets.endOffset() : endOffset;
  }

  /** Returns the number of partitions, or 0 if {@code logName} is that of an unpartitioned log or of one partition. */
  public int getPartitionCount(String logName) {
    Response.LogLocation first = client.resolveFirstPartition(logName, false);
    return first.name().equals(logName) ? 0 : first.partitionCount();
  }

  private Response.LogLocation commitCreation(String logName, Map<String, String> settings,
      Optional<Long> firstOffset, int partitionCount) {
    try {
      // Without a majority this fails with NO_QUORUM, where the creation could only report an unknown outcome.
      client.resolveFirstPartition(Names.requireValidLogName("log name", logName), false);
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.UNKNOWN_LOG) {
        throw e;
      }
    }
    return client
        .await(client.async.createLog(logName, new TreeMap<>(settings), firstOffset, partitionCount, client.timeout));
  }

  /** Returns the id and the replicas of a log. */
  public Response.LogLocation resolveLog(String logName) {
    return client.resolveLog(logName);
  }

  /**
   * Creates many logs with the same settings, 16 at a time, and returns once all accept appends. After a failure,
   * any of them may exist.
   */
  public List<Response.LogLocation> createLogs(List<String> logNames, Map<String, String> settings) {
    logNames.forEach(name -> Names.requireValidLogName("log name", name));
    return client.awaitAll(logNames, MAX_CONCURRENT_CREATIONS,
        name -> client.async.createLog(name, new TreeMap<>(settings), client.timeout));
  }

  /** Returns all unpartitioned logs and all partitions, in the order of their names. */
  public List<Response.LogLocation> listLogs() {
    return client.listLogs(0);
  }

  /** Like {@link #listLogs}, but while the metadata log has no majority it returns what one node last knew. */
  public List<Response.LogLocation> listKnownLogs() {
    return client.listKnownLogs();
  }

  /** Deletes a log and its records. Fails with the code LOG_IN_USE while consumers are registered. */
  public void deleteLog(String logName) {
    PartitionCommands.requireWholeLog(logName, "is deleted only with its log");
    client.await(client.async.deleteLog(client.resolveFirstListedPartition(logName), client.timeout));
  }

  /** Returns the token of a log's present state. It covers every record that was acknowledged before the call. */
  public PositionToken getPositionToken(String logName) {
    return createToken(client.resolveFirstPartition(logName, false), 0);
  }

  /** Like {@link #getPositionToken(String)}, with the present epoch of a consumer in each partition. */
  public PositionToken getPositionToken(String logName, String consumerName) {
    Response.LogLocation location = client.resolveFirstPartition(logName, false);
    ConsumerResponse.StartPoint start = client.queryLog(location,
        new Query.FindStart(Arguments.requireConsumerName(consumerName)), ConsumerResponse.StartPoint.class);
    ReadOptions.requireConsumer(start, location, consumerName);
    PositionToken token = createToken(location, start.readEpoch());
    return location.name().equals(logName) ? token
        : new PartitionCommands(client, logName).addLaterPartitions(token, consumerName);
  }

  private PositionToken createToken(Response.LogLocation location, long consumerEpoch) {
    LogVersion version = client.queryVersion(location);
    return new PositionToken(location.logId(), version.endLeaderEpochId(), consumerEpoch,
        Optional.of(version.settingsEpoch()));
  }

  /** Returns the offsets that restores of the log have given up. */
  public LostRanges getLostRanges(String logName) {
    return client.queryVersion(client.resolveLog(logName)).lostRanges();
  }

  /** Returns a log's settings and byte budget. */
  public Response.Settings getSettings(String logName) {
    return client.queryLog(client.resolveFirstPartition(logName, false), new Query.GetSettings(),
        Response.Settings.class);
  }

  /** Changes the named settings and returns all of them. */
  public Response.Settings updateSettings(String logName, Map<String, String> changes) {
    PartitionCommands.requireWholeLog(logName, "has the settings of its log");
    return new PartitionCommands(client, logName).updateSettings(changes);
  }

  /** Returns the floor, and an end that covers every record acknowledged before the call. */
  public Response.Offsets getOffsets(String logName) {
    return client.queryLog(logName, new Query.GetOffsets(), Response.Offsets.class);
  }

  /** Returns the first offset appended at or after {@code time}, or the end of the log. */
  public long findOffset(String logName, Instant time) {
    return client.queryLog(logName, new Query.FindOffset(time.toEpochMilli()), ReadResponse.OffsetFound.class).offset();
  }

  /** Returns the leader and the watermarks of all replicas. Without a majority the status is unconfirmed. */
  public LogStatus getLogStatus(String logName) {
    return client.await(LogStatusQuery.getStatus(client.async, client.resolveLog(logName)));
  }

  /** Starts to hand leadership to the replica on {@code nodeId}, or with 0 to the most current one. */
  public void transferLeadership(String logName, int nodeId) {
    Response.LogLocation location = client.resolveLog(logName);
    client.await(
        client.async.callLeader(location, new ReplicaRequest.TransferLeadership(location.logId(), nodeId),
            client.timeout));
  }

  /**
   * Makes recovering replicas active without proof that their disks are current, and records that decision. The log
   * continues from the most complete copy among its reachable voters, and loses the acknowledged records which that
   * lacks. A replica that is rejoining a leader is not trusted.
   *
   * @param nodeIds the replicas to trust; if empty, all that are reachable, but empty ones only beside one with data
   * @return the reports of the replicas that were trusted; empty only if the log has a leader without them
   * @throws TidemarkException if the log has no leader and no replica could be trusted within the timeout
   */
  public List<ReplicaStatus> trustDisks(String logName, List<Integer> nodeIds, String reason) {
    Names.requireValidText("reason", reason);
    Response.LogLocation location = client.resolveLog(logName);
    List<Integer> replicaIds = location.replicas().stream().map(NodeInfo::nodeId).toList();
    if (!replicaIds.containsAll(nodeIds)) {
      throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT,
          "nodes " + nodeIds + " are not all among the replicas " + replicaIds + " of log " + Names.quote(logName));
    }
    return new TrustCommand(client, location, new ReplicaRequest.TrustDisk(location.logId(), getActor(), reason),
        nodeIds)
        .trustReplicas();
  }

  /** Returns the named sessions of a log, in the order of their names. */
  public List<SessionInfo> listSessions(String logName) {
    Response.LogLocation location = client.resolveLog(logName);
    List<SessionInfo> sessions = new ArrayList<>();
    String afterName = "";
    while (sessions.addAll(Failures.castResponse(
        client.await(SessionListQuery.queryPage(client.async, location, afterName, client.timeout)),
        SessionResponse.SessionList.class).sessions())) {
      afterName = sessions.get(sessions.size() - 1).name();
    }
    return sessions;
  }

  /**
   * Releases a session name, fences its holder, and records that decision. The log forgets the name's numbers, so a
   * producer that opens it again and repeats its input stores that twice.
   */
  public Response.SessionDeleted deleteSession(String logName, String sessionName, String reason) {
    return deleteSession(logName, sessionName, reason, 0);
  }

  /** Fails with the code UNKNOWN_SESSION if the name was opened since it had the nonzero {@code sessionId}. */
  public Response.SessionDeleted deleteSession(String logName, String sessionName, String reason, long sessionId) {
    Command command = new SessionCommand.DeleteSession(Names.requireValidName("session name", sessionName),
        Names.requireValidText("reason", reason), sessionId);
    return client.commitCommand(logName, command, Response.SessionDeleted.class);
  }

  /**
   * Registers a new or evicted consumer. No record at or above its checkpoint is deleted while it is registered.
   *
   * <p>
   * In a partitioned log it returns once the consumer is registered on every partition, with its state on partition 0.
   * Repeating an interrupted call completes it.
   *
   * @throws BelowFloorException if the first checkpoint has been deleted
   */
  public ConsumerInfo registerConsumer(String logName, ConsumerRegistration registration) {
    var command = new ConsumerCommand.RegisterConsumer(registration.name(), registration.fromOffset(),
        registration.evictable(), registration.snapshotKind(), registration.owner(), Optional.empty(),
        registration.filter(), registration.shardCount());
    ConsumerInfo consumer = new PartitionCommands(client, logName).registerConsumer(command.withScopeOf(logName));
    if (consumer.filter().matchesAll() && (command.shardCount() > 0 || !command.filter().matchesAll())) {
      throw TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN, "an older release has registered consumer "
          + Names.quote(consumer.name()) + " without its filter or shards; unregister it, and upgrade every node");
    }
    return consumer;
  }

  /** Returns the registered and the evicted consumers. */
  public List<ConsumerInfo> listConsumers(String logName) {
    return client.queryLog(logName, new Query.ListConsumers(), ConsumerResponse.ConsumerList.class).consumers();
  }

  /**
   * Moves a consumer's checkpoint forward, and fences an instance that has opened it. After a rewind, and until the
   * consumer has caught up, it fails with the code CONSUMER_FENCED unless it {@linkplain
   * TidemarkClient#getAdmin(PositionToken) carries the token} of a read from the new checkpoint, or {@link
   * PositionToken#ANY}.
   */
  public void checkpointConsumer(String logName, String consumerName, long offset) {
    PositionToken token = client.token.orElse(PositionToken.ANY);
    if (token.getConsumerEpoch() == 0 && !token.equals(PositionToken.ANY)) {
      throw new IllegalArgumentException("position token " + token + " names no consumer; use that of a read from the "
          + "checkpoint of consumer " + Names.quote(consumerName));
    }
    client.commitCommand(logName, new ConsumerCommand.Checkpoint(Arguments.requireConsumerName(consumerName),
        ConsumerCommand.Checkpoint.ANY_EPOCH, Arguments.requireOffset(offset), token.getConsumerEpoch(), 0),
        Response.Done.class);
  }

  /** Moves a consumer's checkpoint back, fences its running instance, and suspends Kafka readers' commits. */
  public ConsumerInfo rewindConsumer(String logName, String consumerName, long offset) {
    Command command = new ConsumerCommand.RewindConsumer(Arguments.requireConsumerName(consumerName),
        Arguments.requireOffset(offset));
    return client.commitCommand(logName, command, ConsumerResponse.ConsumerResult.class).consumer();
  }

  /**
   * Accepts Kafka commits without a generation again, after a rewind or a restore. Call it once the readers that were
   * running then have stopped. It changes nothing if {@link ConsumerInfo#kafkaSuspension()} is empty.
   */
  public ConsumerInfo resumeConsumer(String logName, String consumerName) {
    ConsumerInfo consumer = client
        .queryLog(logName, new Query.FindStart(Arguments.requireConsumerName(consumerName)),
            ConsumerResponse.StartPoint.class)
        .consumer().orElseThrow(() -> TidemarkException.of(ErrorCode.UNKNOWN_CONSUMER, "consumer '" + consumerName
            + "' of log '" + logName + "' does not exist; see 'tidemark consumer list " + logName + "'"));
    return consumer.kafkaSuspension().map(found -> resumeConsumer(logName, consumerName, found.id())).orElse(consumer);
  }

  /** Like {@link #resumeConsumer(String, String)}, but fails with CONSUMER_FENCED after a later rewind or restore. */
  public ConsumerInfo resumeConsumer(String logName, String consumerName, long suspensionId) {
    Command command = new ConsumerCommand.ResumeConsumer(Arguments.requireConsumerName(consumerName), suspensionId);
    return client.commitCommand(logName, command, ConsumerResponse.ConsumerResult.class).consumer();
  }

  /** Returns what {@link #evictConsumer} would do now, and changes nothing. */
  public Response.Eviction previewEviction(String logName, String consumerName) {
    return client.queryLog(logName, new Query.PreviewEviction(Arguments.requireConsumerName(consumerName)),
        Response.Eviction.class);
  }

  /** Stops a consumer from holding the floor. It stays listed, and its instance is told of the decision. */
  public Response.Eviction evictConsumer(String logName, String consumerName, String reason) {
    Command command = new ConsumerCommand.EvictConsumer(Arguments.requireConsumerName(consumerName),
        Names.requireValidText("reason", reason));
    return client.commitCommand(logName, command, Response.Eviction.class);
  }

  /** Removes a consumer, in a partitioned log from every partition. */
  public void unregisterConsumer(String logName, String consumerName) {
    new PartitionCommands(client, logName).unregisterConsumer(Arguments.requireConsumerName(consumerName));
  }

  /** Cuts the log to the safe limit: the lowest checkpoint, and no further than snapshots cover. */
  public Response.Trimmed trimLog(String logName) {
    return trimLog(logName, Long.MAX_VALUE);
  }

  /** Cuts the log to the lower of {@code toOffset} and the safe limit. */
  public Response.Trimmed trimLog(String logName, long toOffset) {
    return client.commitCommand(logName, new PolicyCommand.Trim(Arguments.requireOffset(toOffset)),
        Response.Trimmed.class);
  }

  /** Returns what holds the floor, and what the log will do next. */
  public RetentionExplanation explainRetention(String logName) {
    return client.queryLog(logName, new Query.ExplainRetention(), RetentionResponse.Explanation.class).explanation();
  }

  /** Returns all decision records of a log, oldest first. */
  public List<Decision> listDecisions(String logName) {
    List<Decision> decisions = new ArrayList<>();
    forEachDecision(logName, 1, decisions::add);
    return decisions;
  }

  /**
   * Passes the decision records from {@code fromId} on to {@code action}, oldest first, in constant memory. Fails with
   * the code LIMIT_EXCEEDED if records expire between those that were passed and the rest.
   */
  public void forEachDecision(String logName, long fromId, Consumer<Decision> action) {
    Response.LogLocation location = client.resolveLog(logName);
    readDecisionPages(fromId,
        nextId -> client.queryLog(location, new Query.ListDecisions(nextId), RetentionResponse.DecisionList.class)
            .decisions(),
        action);
  }

  /** Returns the decision with this id, unless it has expired. */
  public Optional<Decision> findDecisionById(String logName, long decisionId) {
    return client.queryLog(logName, new Query.ListDecisions(decisionId), RetentionResponse.DecisionList.class)
        .decisions().stream().filter(decision -> decision.decisionId() == decisionId).findFirst();
  }

  static void readDecisionPages(long fromId, LongFunction<List<Decision>> readPage, Consumer<Decision> action) {
    long nextId = fromId;
    while (true) {
      List<Decision> page = readPage.apply(nextId);
      if (page.isEmpty()) {
        return;
      }
      if (nextId != fromId && page.get(0).decisionId() != nextId) {
        throw TidemarkException.of(ErrorCode.LIMIT_EXCEEDED, "the decisions " + nextId + " to "
            + (page.get(0).decisionId() - 1) + " expired while the earlier ones were read; read them all again");
      }
      page.forEach(action);
      nextId = page.get(page.size() - 1).decisionId() + 1;
    }
  }

  /** Returns the id of a log's newest decision, or 0. The number of queries is logarithmic in that id. */
  public long findLastDecisionId(String logName) {
    Response.LogLocation location = client.resolveLog(logName);
    long presentId = 0;
    long absentId = Long.MAX_VALUE;
    while (presentId + 1 < absentId) {
      long probedId = presentId + Math.min(presentId + 1, (absentId - presentId) / 2);
      List<Decision> page =
          client.queryLog(location, new Query.ListDecisions(probedId), RetentionResponse.DecisionList.class)
              .decisions();
      if (page.isEmpty()) {
        absentId = probedId;
      } else {
        presentId = page.get(page.size() - 1).decisionId();
      }
    }
    return presentId;
  }

  /** Returns the decision that deleted {@code offset}, or none if it has not been deleted. */
  public Optional<Decision> findDecision(String logName, long offset) {
    return client.queryLog(logName, new Query.FindDecision(Arguments.requireOffset(offset)),
        RetentionResponse.DecisionList.class).decisions().stream().findFirst();
  }

  private String getActor() {
    return client.async.getOptions().getActor();
  }
}
