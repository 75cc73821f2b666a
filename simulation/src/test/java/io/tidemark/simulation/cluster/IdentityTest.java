package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.catalog.MetadataLogDefinition;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores, formatted disks and changed addresses, which are beyond the invariants of a single history. */
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
@Tag("long")
class IdentityTest extends RestoreScenario {
  @ParameterizedTest
  @ValueSource(strings = {"payments", "_schemas"})
  void adoptsLogThatRestoredCatalogLacks(String logName) {
    startCluster(5, 10);
    backUpNodes(FOUNDER_IDS);
    Response.LogLocation log = createLog(logName);
    moveLog(log, JOINED_IDS);
    appendValue(log, "payment");

    restoreBackups();
    appendMetadataRecords(40);
    JOINED_IDS.forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(JOINED_IDS).allMatch(nodeId -> cluster.getNode(nodeId).storesReplica(log.logId()));
    assertThat(readValues(resolveLog(logName))).containsExactly("payment");
  }

  @Test
  void givesNoLogTheIdOfOneFromDiscardedHistory() {
    startCluster(5, 5);
    backUpNodes(FOUNDER_IDS);
    restoreBackups();
    Response.LogLocation discarded = createLog("payments");

    restoreBackups();

    assertThat(createLog("refunds").logId()).isNotEqualTo(discarded.logId());
  }

  @Test
  void relocatesLogThatMovedAfterTheBackup() {
    startCluster(5, 15);
    Response.LogLocation log = createLog("payments");
    moveLog(log, JOINED_IDS);
    backUpNodes(FOUNDER_IDS);
    appendMetadataRecords(40);
    moveLog(log, List.of(11, 12, 13, 14, 15));
    appendValue(log, "payment");

    restoreBackups();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(resolveLog("payments").replicas()).extracting(NodeInfo::nodeId).containsExactly(11, 12, 13, 14, 15);
    moveLog(log, JOINED_IDS);
    assertThat(readValues(resolveLog("payments"))).containsExactly("payment");
  }

  @Test
  void changesBudgetOfLogThatLaterControllerHadFenced() {
    startCluster(5, 10);
    Response.LogLocation log = createLog("payments");
    moveLog(log, JOINED_IDS);
    backUpNodes(FOUNDER_IDS);
    appendMetadataRecords(40);
    int controllerId = cluster.listNodes().controllerId();
    cluster.getNode(controllerId).kill();
    cluster.runFor(Duration.ofSeconds(2));
    raiseBudget(resolveLog("payments"), 16 << 20);

    restoreBackups();

    raiseBudget(resolveLog("payments"), 32 << 20);
  }

  @Test
  void followsLogBackToItsNodesOfTheBackup() {
    startCluster(5, 10);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    backUpNodes(Stream.concat(FOUNDER_IDS.stream(), JOINED_IDS.stream()).toList());
    moveLog(log, JOINED_IDS);
    appendValue(resolveLog("payments"), "discarded");

    restoreBackups();

    Response.LogLocation restored = resolveLog("payments");
    assertThat(appendValue(restored, "payment")).isEqualTo(getVersion(restored).lostRanges().findNextOffset(0));
    assertThat(readValues(restored)).containsExactly("payment");
  }

  @Test
  void rereadsCatalogWhoseHistoryWasReplacedByLongerOne() {
    startCluster(5, 6);
    backUpNodes(FOUNDER_IDS);
    createLog("discarded");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode(6).pause();

    restoreBackups();
    appendMetadataRecords(20);
    cluster.getNode(6).resume();
    cluster.runFor(Duration.ofSeconds(5));

    Response listed = awaitResult(
        cluster.client.getAsyncClient().callNode(cluster.getNode(6).getInfo(), new NodeRequest.ListLogs(), TIMEOUT));
    assertThat(((Response.LogList) listed).logs()).isEmpty();
  }

  @Test
  void deletesReplicaWhoseDeletionIsOnlyInSnapshot() {
    cluster = new LargeCluster(5, 3, Map.of("catalog-snapshot-records", "10"));
    Response.LogLocation log = createLog("scratch");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode(5).kill();
    awaitResult(deleteLog(log));
    for (int round = 0; round < 4; round++) {
      appendMetadataRecords(12);
      cluster.runFor(Duration.ofSeconds(1));
    }

    cluster.getNode(5).start();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getNode(5).storesReplica(log.logId())).isFalse();
  }

  @Test
  void endsReaderWhoseRecordsWereDiscardedByRestore() {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "kept");
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "discarded");
    SimulatedClient reader = cluster.createClient(1);
    CompletableFuture<?> following = reader.readRecords(log, SubscriptionSpec.followFrom(0));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.setClientConnected(reader, false);

    restoreBackups();
    appendValue(log, "replacement");
    appendValue(log, "next");
    cluster.setClientConnected(reader, true);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(following).isCompletedExceptionally();
    assertThat(Failures.unwrapFailure(following.exceptionNow()).code()).hasToString("HISTORY_DIVERGED");
  }

  @Test
  void refusesCheckpointOfRecordsThatWereDiscardedByRestore() {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "kept");
    long epoch = ((ConsumerResponse.ConsumerResult) commitAsNewClient(log,
        new ConsumerCommand.RegisterConsumer("ledger", 0, false, "", ""))).consumer().epoch();
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "discarded");
    long discardedId = findLeaderEpochId(log, 2);
    restoreBackups();
    appendValue(log, "replacement");

    assertThatThrownBy(() -> commitAsNewClient(log, new ConsumerCommand.Checkpoint("ledger", epoch, 2, 0, discardedId)))
        .hasMessageContaining("restored from an older copy");
    commitAsNewClient(log, new ConsumerCommand.Checkpoint("ledger", epoch, 2, 0, findLeaderEpochId(log, 2)));
  }

  private Response commitAsNewClient(Response.LogLocation log, Command command) {
    CompletableFuture<Response> result = cluster.createClient(1).commitCommand(log, command);
    cluster.runUntil("the answer to " + command, result::isDone);
    return result.join();
  }

  private long findLeaderEpochId(Response.LogLocation log, long endOffset) {
    return cluster.getNodes().stream().flatMap(node -> node.findReplica(log.logId()).stream())
        .filter(replica -> replica.getRaft().getLeader() != null).findFirst().orElseThrow().getHistory()
        .findLeaderEpochId(endOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesSessionWhoseIdWasIssuedAgainAfterRestore(boolean isClosed) {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "kept");
    backUpNodes(FOUNDER_IDS);
    restoreBackups();
    // An id is the index of an entry, and the second restore may begin with more entries than the first.
    awaitResult(cluster.client.getAsyncClient().openSession(log, "padding", TIMEOUT));
    AsyncSession discarded = awaitResult(cluster.client.getAsyncClient().openSession(log, "running", TIMEOUT));
    restoreBackups();
    AsyncSession current;
    do {
      current = awaitResult(cluster.client.getAsyncClient().openSession(log, "restarted", TIMEOUT));
    } while (current.getSessionId() < discarded.getSessionId());
    assertThat(current.getSessionId()).isEqualTo(discarded.getSessionId());

    if (isClosed) {
      awaitResult(discarded.close());
    } else {
      assertThatThrownBy(() -> awaitResult(discarded.append(null, new byte[1]))).hasMessageContaining("restore");
    }
    awaitResult(current.append(null, "stored".getBytes(StandardCharsets.UTF_8)));

    assertThat(readValues(log)).containsExactly("kept", "stored");
  }

  @Test
  void reusesNoOffsetAfterThreeReplacedDisksAreFormatted() {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "first");
    cluster.runFor(Duration.ofSeconds(1));
    List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).kill());
    appendValue(log, "acknowledged");
    List.of(1, 2, 3).forEach(nodeId -> cluster.replaceNode(nodeId, "node-" + nodeId + ":7400"));

    cluster.getNodes().forEach(SimulatedNode::start);

    assertThatThrownBy(() -> appendValue(log, "other")).isInstanceOf(CompletionException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversEmptiedFounderOfGrownClusterButNotFormattedOne(boolean isFormatted) {
    startCluster(1, 5);
    cluster.pollUntil("five voters", () -> resolveLog(MetadataLogDefinition.NAME).replicas().size() == 5
        && ((Response.MoveList) cluster.callAnyNode(new NodeRequest.ListMoves())).moves().isEmpty());
    Response.LogLocation log = createLog("payments");
    appendValue(log, "payment");

    if (isFormatted) {
      cluster.replaceNode(1, "node-1:7400");
    } else {
      cluster.getNode(1).eraseDisk();
    }
    cluster.getNode(1).start();
    cluster.runFor(Duration.ofSeconds(10));

    // On a new host, a formatted single founder is a new cluster, with which the others exchange nothing.
    assertThat(cluster.getNode(1).isActive(log.logId())).isEqualTo(!isFormatted);
    assertThat(List.of(2, 3, 4, 5)).allMatch(nodeId -> cluster.getNode(nodeId).isActive(log.logId()));
  }

  @Test
  void keepsLogsWhenOnlyFounderIsRestoredAfterClusterHasGrown() {
    startCluster(1, 1);
    backUpNodes(List.of(1));
    IntStream.range(0, 4).forEach(_ -> cluster.addNode());
    cluster.runFor(Duration.ofSeconds(20));
    Response.LogLocation log = createLog("payments");
    appendValue(log, "payment");

    restoreBackups();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNodes()).allMatch(node -> node.isActive(log.logId()));
    assertThat(readValues(resolveLog("payments"))).containsExactly("payment");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedRestoredFounderDeniesNoExistingLog(boolean reboots) {
    startCluster(1, 1);
    backUpNodes(List.of(1));
    IntStream.range(0, 4).forEach(_ -> cluster.addNode());
    cluster.runFor(Duration.ofSeconds(20));
    createLog("payments");
    cluster.isolateNode(1);
    if (reboots) {
      cluster.getNode(1).losePower();
    }
    restoreWithoutReboot();

    CompletableFuture<?> lookup = cluster.createClient(1).getAsyncClient().resolveLog("payments", TIMEOUT);
    cluster.runUntil("the end of the lookup", lookup::isDone);
    ErrorCode code = Failures.unwrapFailure(lookup.exceptionNow()).code();

    assertThat(code).isNotEqualTo(ErrorCode.UNKNOWN_LOG);
    cluster.restoreAllLinks();
    cluster.runUntil("the rejoin of the founder", () -> cluster.getNode(1).isActive(LogDescriptor.METADATA_LOG_ID));
  }

  @Test
  void findsMajorityOfVotersAtNewAddresses() {
    startCluster(5, 8);
    Response.LogLocation log = createLog("payments");
    moveLog(log, List.of(4, 5, 6, 7, 8));
    moveLog(resolveLog(MetadataLogDefinition.NAME), List.of(4, 5, 6, 7, 8));
    cluster.runFor(Duration.ofSeconds(1));

    for (int nodeId : List.of(6, 7, 8)) {
      SimulatedNode previous = cluster.getNode(nodeId);
      cluster.replaceNode(nodeId, "moved-" + nodeId + ":7400").restoreDisk(previous.getFileSystem().copyImage());
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(appendValue(resolveLog("payments"), "payment")).isZero();
  }

  @Test
  void endsSecondProcessThatAdvertisesAddressOfRunningNode() {
    startCluster(5, 6);
    cluster.startDuplicate(6);

    assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(1))).hasMessageContaining("is running as node 6");
  }

  @Test
  void endsBackupThatStartsAtOtherAddressWhileOriginalRuns() {
    startCluster(5, 6);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.startCopyAtOtherAddress(1);

    assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("is running as node 1 at node-1:7400");
  }

  @Test
  void resolvesRecreatedLogThroughIsolatedNode() {
    startCluster(5, 5);
    Response.LogLocation deleted = createLog("orders");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.isolateNode(3);
    cluster.runFor(Duration.ofSeconds(3));
    awaitResult(deleteLog(deleted));
    Response.LogLocation created = createLog("orders");

    assertThat(awaitResult(cluster.createClient(3).getAsyncClient().resolveLog("orders", TIMEOUT)).logId())
        .isEqualTo(created.logId());
  }
}
