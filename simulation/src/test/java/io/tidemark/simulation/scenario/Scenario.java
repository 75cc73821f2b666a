package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.simulation.cluster.ClusterBuilder;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.invariant.CommittedLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/**
 * A cluster with one log of five voters, which {@code nodeA} leads. The simulator checks its invariants at every step.
 * After the test, all faults are removed, and every member must return every acknowledged record and leak nothing.
 */
abstract class Scenario {
  static final Duration TIMEOUT = ofSeconds(20);
  /** Many election timeouts: what has not happened after this time is taken to be prevented. */
  static final Duration OBSERVATION_TIME = ofSeconds(3);
  /** Far above the latency of an append on healthy simulated disks, and far below a stall or an election timeout. */
  static final Duration NORMAL_LATENCY = ofMillis(30);
  static final int SEGMENT_BYTES = 16 << 10;

  private final Map<Long, Long> tokensBySessionId = new HashMap<>();
  private long lastToken;
  final SimulatedCluster cluster;
  final SimulatedClient client;
  final Response.LogLocation log;
  final long logId;
  final SimulatedNode nodeA;
  final SimulatedNode nodeB;
  final SimulatedNode nodeC;
  final SimulatedNode nodeD;
  final SimulatedNode nodeE;
  final ConsensusFilter filter;
  final Producer producer;

  Scenario() {
    this(SimulatedCluster.builder());
  }

  Scenario(ClusterBuilder builder) {
    // The guarantees hold for any seed; the properties exist to try others and to debug.
    cluster = builder.seed(Long.getLong("scenario.seed", 1))
        .trace(Boolean.getBoolean("scenario.trace") ? System.out::println : null).start();
    client = cluster.getClient();
    log = cluster.createLog("orders", Map.of("max-bytes", "64MiB", "segment-bytes", Integer.toString(SEGMENT_BYTES)));
    logId = log.logId();
    nodeA = cluster.awaitLeader(logId);
    List<SimulatedNode> followers = cluster.getMembers(logId).stream().filter(node -> node != nodeA).toList();
    nodeB = followers.get(0);
    nodeC = followers.get(1);
    nodeD = followers.get(2);
    nodeE = followers.get(3);
    filter = new ConsensusFilter(cluster.getNetwork(), logId);
    producer = new Producer(cluster, client, log);
    cluster.awaitConvergence(LogDescriptor.METADATA_LOG_ID);
    cluster.awaitConvergence(logId);
  }

  @AfterEach
  final void verifyEveryNodeAfterRecovery() {
    removeFaults();
    cluster.awaitLeader(logId);
    producer.awaitOutcomes();
    awaitPlacement();
    cluster.awaitConvergence(logId);
    for (SimulatedNode node : cluster.getMembers(logId)) {
      List<CommittedLog.StoredRecord> records = readRecords(node, LogRequest.FROM_FLOOR);
      producer.verifyAcknowledgedRecords(records, getStatus(node).floorOffset());
    }
    cluster.stopAndCheckLeaks();
  }

  /** Runs until the replicas are where the test has moved them. */
  void awaitPlacement() {}

  /** Restores the network and the disks, and starts or resumes every node. */
  final void removeFaults() {
    filter.removeAllRules();
    cluster.getNetwork().restoreAllLinks();
    for (SimulatedNode node : cluster.getNodes()) {
      node.resumeDisk();
      node.resume();
      node.start();
    }
  }

  final void runUntil(String goal, BooleanSupplier condition) {
    cluster.runUntil(goal, condition, TIMEOUT);
  }

  /** Starts a stopped node, and runs until its replica has read its disk. */
  final void startNode(SimulatedNode node) {
    node.start();
    runUntil("the replica on node " + node.getNodeId(), () -> node.findReplica(logId).isPresent());
  }

  final void restartNode(SimulatedNode node) {
    node.kill();
    startNode(node);
  }

  final void losePowerAndRestartAll() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    removeFaults();
    cluster.awaitLeader(logId);
  }

  /** Lets only {@code node} campaign, and runs until it leads. Its first entry need not commit. */
  final void electLeader(SimulatedNode node) {
    filter.allowCampaignsOnlyBy(node);
    runUntil("the election of node " + node.getNodeId(), () -> cluster.findLeader(logId).equals(Optional.of(node)));
  }

  final void transferLeadership(SimulatedNode target) {
    SimulatedNode leader = cluster.awaitLeader(logId);
    assertThat(callNode(leader, new ReplicaRequest.TransferLeadership(logId, target.getNodeId())))
        .isEqualTo(Response.DONE);
    runUntil("the transfer to node " + target.getNodeId(), () -> isLeader(target));
    cluster.awaitLeader(logId);
  }

  /** Runs for {@link #OBSERVATION_TIME}, and fails if one of {@code nodes} leads at any step. */
  final void assertNoneIsElected(SimulatedNode... nodes) {
    long endNanos = cluster.getScheduler().getNowNanos() + OBSERVATION_TIME.toNanos();
    runUntil("the end of the observation",
        () -> Stream.of(nodes).anyMatch(this::isLeader) || cluster.getScheduler().getNowNanos() >= endNanos);
    assertThat(Stream.of(nodes).filter(this::isLeader).map(SimulatedNode::getNodeId)).as("elected nodes").isEmpty();
  }

  final boolean isLeader(SimulatedNode node) {
    return node.findReplica(logId).map(replica -> replica.getRaft().getLeader()).isPresent();
  }

  final ReplicaStatus getStatus(SimulatedNode node) {
    return node.findStatus(logId).orElseThrow();
  }

  final RaftReplica getRaft(SimulatedNode node) {
    return node.findReplica(logId).orElseThrow().getRaft();
  }

  final CommittedLog getCommittedLog() {
    return cluster.getCommittedLog(logId);
  }

  final long countEvents(ReplicaEvent event) {
    return cluster.getCoverage().getCount(event);
  }

  /** Sends a request once, without the client's retries and redirection. */
  final CompletableFuture<Response> sendRequest(SimulatedNode node, LogRequest request) {
    return client.sendRequest(node, request, TIMEOUT);
  }

  final Response callNode(SimulatedNode node, LogRequest request) {
    return cluster.awaitResult(sendRequest(node, request));
  }

  final CompletableFuture<Response> sendCommand(SimulatedNode node, Command command) {
    return sendRequest(node,
        new LogRequest.Control(logId, ++lastToken, "operator", command, getCommittedLog().getCommitIndex() + 1));
  }

  final Response commitCommand(Command command) {
    return cluster.awaitResult(client.commitCommand(log, command));
  }

  final void updateSettings(Map<String, String> changes) {
    commitCommand(new PolicyCommand.UpdateSettings(changes));
  }

  /** Opens a session for {@link #sendBatch}. */
  final long openSession() {
    var opened = (SessionResponse.SessionOpened) commitCommand(new SessionCommand.OpenSession(""));
    tokensBySessionId.put(opened.sessionId(), opened.sessionToken());
    return opened.sessionId();
  }

  /** Sends a batch of one record once. Equal arguments give equal batches, as in a retry. Drops the credit. */
  final CompletableFuture<Response> sendBatch(SimulatedNode node, long sessionId, long sequence, int valueBytes) {
    RecordBatchBuilder builder = new RecordBatchBuilder(Unpooled.buffer());
    builder.addRecord(0, null, new byte[valueBytes], List.of());
    CompletableFuture<Response> result = new CompletableFuture<>();
    client.getAsyncClient().callNode(node.getInfo(),
        new LogRequest.Append(logId, sessionId, sequence, LogRequest.NO_NUMBER, LogRequest.NO_NUMBER,
            tokensBySessionId.get(sessionId), 0, List.of(), false),
        List.of(builder.finishBatch()), TIMEOUT, (response, _) -> result
            .complete(response instanceof SessionResponse.Appended appended ? appended.withCredit(0) : response));
    return result;
  }

  /** Reads from one node to the end of the log. */
  final List<CommittedLog.StoredRecord> readRecords(SimulatedNode node, long fromOffset) {
    return cluster.awaitResult(
        client.readRecords(log, new SubscriptionSpec(fromOffset, false, false, node.getNodeId(), "", TIMEOUT)));
  }

  /** Publishes a snapshot at the end of the log, and returns its offset. */
  final long publishSnapshot() {
    long offset = getCommittedLog().getCommitOffset();
    commitCommand(new SnapshotCommand.PublishExternalSnapshot(offset, "ledger", "file:/snapshots/" + offset, 1, ""));
    return offset;
  }

  /** Asks for the highest possible floor, and returns the floor. */
  final long trimLog() {
    return ((Response.Trimmed) commitCommand(new PolicyCommand.Trim(Long.MAX_VALUE))).floorOffset();
  }

  /** Appends more than 64 KiB, and runs until the leader has deleted all that preceded them. */
  final void deleteExistingEntries() {
    long endOffset = getCommittedLog().getCommitOffset();
    producer.appendSegments(7);
    publishSnapshot();
    trimLog();
    SimulatedNode leader = cluster.awaitLeader(logId);
    runUntil("the deletion of segments", () -> getStatus(leader).firstStoredOffset() > endOffset);
  }
}
