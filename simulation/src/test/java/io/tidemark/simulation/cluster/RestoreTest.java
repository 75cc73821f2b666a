package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.network.MessageRule;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that leave some disks, or the catalog, in another history than the rest. */
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
@Tag("long")
class RestoreTest extends RestoreScenario {
  @Test
  void resumesMovedLogOnTrustAfterRestoreOfAllNodes() {
    startCluster(5, 10);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    appendValue(log, "kept");
    backUpNodes(IntStream.rangeClosed(1, 10).boxed().toList());
    moveLog(log, JOINED_IDS);
    cluster.runFor(Duration.ofSeconds(1));
    restoreWithoutReboot();
    assertThat(cluster.getNode(1).findStatus(log.logId()).orElseThrow().waitingFor()).contains("log trust-disks");

    trustDisks(log, FOUNDER_IDS);

    assertThat(appendValue(resolveLog("payments"), "payment")).isEqualTo(getRangeEndAfter(resolveLog("payments"), 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void electsNoLeaderAmongFormerVotersThatRestoredCatalogLists(int replacedCount) {
    startCluster(5, 10);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    backUpNodes(FOUNDER_IDS);
    moveLog(log, IntStream.rangeClosed(1 + replacedCount, 5 + replacedCount).boxed().toList());
    appendValue(resolveLog("payments"), "payment");
    cluster.runFor(Duration.ofSeconds(1));
    JOINED_IDS.forEach(cluster::isolateNode);

    restoreWithoutReboot();

    assertThat(FOUNDER_IDS).noneMatch(nodeId -> cluster.getNode(nodeId).isActive(log.logId()));
  }

  @Test
  void endsReaderOfLogThatWasCreatedAfterBackup() {
    startCluster(5, 5);
    backUpNodes(FOUNDER_IDS);
    appendMetadataRecords(40);
    Response.LogLocation log = createLog("payments");
    restoreBackups();

    assertThatThrownBy(() -> readValues(log)).satisfies(
        error -> assertThat(Failures.unwrapFailure(error).code()).isEqualTo(ErrorCode.UNKNOWN_LOG));
  }

  @Test
  void deletesLogAgainThatRestoredCatalogLists() {
    startCluster(5, 10);
    Response.LogLocation deleted = createLog("payments");
    moveLog(deleted, JOINED_IDS);
    backUpNodes(FOUNDER_IDS);
    awaitResult(deleteLog(deleted));
    moveLog(createLog("payments"), JOINED_IDS);
    appendValue(resolveLog("payments"), "payment");
    restoreBackups();

    cluster.getNode(10).pause();
    assertThatThrownBy(() -> awaitResult(deleteLog(deleted))).isInstanceOf(CompletionException.class);
    cluster.getNode(10).resume();
    awaitResult(cluster.client.getAsyncClient().deleteLog(deleted, TIMEOUT));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(readValues(resolveLog("payments"))).containsExactly("payment");
    assertThat(cluster.getNodes()).noneMatch(node -> node.storesReplica(deleted.logId()));
  }

  @Test
  void foundsNoDeletedLogAgainAfterRestart() {
    startCluster(5, 10);
    Response.LogLocation log = IntStream.range(0, 8).mapToObj(index -> createLog("log-" + index))
        .filter(created -> created.replicas().stream().filter(node -> node.nodeId() > 5).count() >= 3).findFirst()
        .orElseThrow();
    appendValue(log, "payment");
    backUpNodes(FOUNDER_IDS);
    awaitResult(deleteLog(log));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::kill);

    restoreWithoutReboot();

    assertThat(JOINED_IDS).noneMatch(nodeId -> cluster.getNode(nodeId).isActive(log.logId()));
  }

  /** A known issue: the former voters do not ask the later ones whether those were restored too. */
  @Test
  void expectedToFailResumesMovedLogAfterRestoreOfAllNodes() {
    startCluster(5, 6);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    backUpNodes(List.of(1, 2, 3, 4, 5, 6));
    moveLog(log, List.of(1, 2, 4, 5, 6));
    cluster.runFor(Duration.ofSeconds(1));

    restoreWithoutReboot();

    boolean isActive = cluster.getNode(1).isActive(log.logId());
    assertThatThrownBy(() -> assertThat(isActive).isTrue()).isInstanceOf(AssertionError.class);
  }

  @Test
  void keepsMovedLogWhenItsEmptyFormerReplicasAreDeleted() {
    startCluster(5, 15);
    List<Integer> laterVoters = List.of(11, 12, 13, 14, 15);
    Response.LogLocation log = createLog("payments");
    moveLog(log, JOINED_IDS);
    Response.LogLocation outdated = resolveLog("payments");
    backUpNodes(FOUNDER_IDS);
    moveLog(log, laterVoters);
    appendValue(resolveLog("payments"), "payment");
    cluster.runFor(Duration.ofSeconds(2));
    laterVoters.forEach(nodeId -> cluster.getNode(nodeId).kill());
    JOINED_IDS.forEach(nodeId -> cluster.getNode(nodeId).eraseDisk());
    JOINED_IDS.forEach(nodeId -> cluster.getNode(nodeId).start());
    restoreStoppedNodes();

    awaitResult(deleteLog(outdated));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readValues(resolveLog("payments"))).containsExactly("payment");
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 3", "6, 0"})
  void servesNoRecordFromDiskOfDiscardedHistory(int nodeId, int discardedElectionCount) {
    startCluster(5, 6);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    cluster.callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), ""));
    appendValue(log, "kept");
    backUpNodes(List.of(1, 2, 3, 4, 5, 6));
    restoreWithoutReboot();
    for (int round = 0; round < discardedElectionCount; round++) {
      cluster.getNodes().forEach(SimulatedNode::kill);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(2));
    }
    appendValue(log, "discard");
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode restored = cluster.getNode(nodeId);
    SimulatedFileSystem.Image discardedDisk = restored.getFileSystem().copyImage();
    restoreWithoutReboot();
    appendValue(log, "current");
    cluster.runFor(Duration.ofSeconds(1));

    restored.restoreDisk(discardedDisk);
    restored.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(restored.isActive(log.logId())).isEqualTo(nodeId != 6);
    assertThat(readValues(log, nodeId)).containsExactly("kept", "current");
  }

  /** Every host reboots with each restore, so no durability marker shows that a disk is of another history. */
  @ParameterizedTest
  @CsvSource({"3, 0, false", "3, 3, false", "3, 0, true", "1, 3, true", "6, 0, false", "6, 3, true"})
  void servesNoRecordOfDiscardedHistoryAfterReboot(int nodeId, int discardedElectionCount, boolean rebootsAllHosts) {
    startCluster(5, 6);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    cluster.callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), ""));
    appendValue(log, "kept");
    backUpNodes(List.of(1, 2, 3, 4, 5, 6));
    restoreBackups();
    for (int round = 0; round < discardedElectionCount; round++) {
      cluster.getNodes().forEach(SimulatedNode::losePower);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(2));
    }
    appendValue(log, "discard");
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode restored = cluster.getNode(nodeId);
    SimulatedFileSystem.Image discardedDisk = restored.getFileSystem().copyImage();
    restoreBackups();
    appendValue(log, "current");
    cluster.runFor(Duration.ofSeconds(1));

    (rebootsAllHosts ? cluster.getNodes() : List.of(restored)).forEach(SimulatedNode::losePower);
    restored.restoreDisk(discardedDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(restored.isActive(log.logId())).isEqualTo(nodeId != 6);
    assertThat(readValues(log, nodeId)).containsExactly("kept", "current");
    assertThat(readValues(log, 2)).containsExactly("kept", "current");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedReadReplicaServesNoRecordOfDiscardedHistory(boolean restartsAgain) {
    Response.LogLocation log = startWithDiskOfDiscardedHistory(6, Duration.ZERO, false, () -> cluster.isolateNode(6));
    if (restartsAgain) {
      cluster.getNode(6).kill();
      cluster.getNode(6).start();
    }
    var localRead = new SubscriptionSpec(0, false, true, 6, "", TIMEOUT);

    assertThatThrownBy(() -> awaitResult(cluster.client.readRecords(log, localRead)))
        .hasMessageContaining("waiting for a leader");

    cluster.restoreAllLinks();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(awaitResult(cluster.client.readRecords(log, localRead)))
        .map(record -> new String(record.value(), StandardCharsets.UTF_8)).containsExactly("kept", "current");
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "6, false", "6, true"})
  void keepsHistoryOfActiveMajorityAfterClocksWereSetBack(int nodeId, boolean wereClocksAhead) {
    Response.LogLocation log = startWithDiskOfDiscardedHistory(nodeId, Duration.ofHours(-1), wereClocksAhead, () -> {});

    assertThat(readValues(log, 2)).containsExactly("kept", "current");
    assertThat(readValues(log, nodeId)).containsExactly("kept", "current");
  }

  @Test
  void activeMajorityElectsNoDiskOfDiscardedHistoryThatCampaignsFirst() {
    Response.LogLocation log = restoreDiskOfDiscardedHistory(3, Duration.ofHours(-1), _ -> {});
    MessageRule lostRequests = cluster.getNetwork().addRule(frame -> frame.senderId() != 3
        && frame.findConsensusBody(log.logId(), ConsensusMessage.PreVoteRequest.class).isPresent());
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
    lostRequests.remove();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readValues(log, 3)).containsExactly("kept", "current");
  }

  /** The read reaches the replica before an announcement of the new leader's first commit. */
  @Test
  void readReplicaConfirmsNoRecordOfDiscardedHistoryAfterElection() {
    Response.LogLocation log = restoreDiskOfDiscardedHistory(6, Duration.ZERO, created -> {
      // The next leader must know the read replica from a state checkpoint that both histories have.
      cluster.runFor(Duration.ofSeconds(1));
      appendSegments(created);
    });
    cluster.getNodes().forEach(SimulatedNode::losePower);
    MessageRule lostAnnouncements = cluster.getNetwork()
        .addRule(frame -> frame.findConsensusBody(log.logId(), ConsensusMessage.Announcement.class)
            .filter(ConsensusMessage.Announcement::leaderReady).isPresent());
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntil("a leader",
        () -> cluster.getNode(6).findStatus(log.logId()).filter(status -> status.leaderId() != 0).isPresent());

    var records = cluster.client.readRecords(log, new SubscriptionSpec(0, false, false, 6, "", TIMEOUT));
    cluster.runFor(Duration.ofMillis(200));
    lostAnnouncements.remove();

    assertThat(awaitResult(records)).map(record -> new String(record.value(), StandardCharsets.UTF_8))
        .filteredOn(value -> !value.startsWith("x")).containsExactly("kept", "current");
  }

  /** The clocks were set back across the restore, or had been ahead before the backup. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsNoDiskOfDiscardedHistoryAfterClockErrorAndPowerLoss(boolean wereClocksAhead) {
    Response.LogLocation log = startWithDiskOfDiscardedHistory(3, Duration.ofHours(-1), wereClocksAhead,
        () -> cluster.getNodes().forEach(SimulatedNode::losePower));

    // Markers give the later history the higher terms whatever the clocks show, so only new hosts need an operator.
    if (erasesMarkers) {
      assertThat(FOUNDER_IDS).noneMatch(nodeId -> cluster.getNode(nodeId).isActive(log.logId()));
      assertThat(cluster.getNode(2).findStatus(log.logId()).orElseThrow().waitingFor())
          .contains("nodes [3] hold another history").doesNotContain("trust-disks");
      cluster.getNode(3).eraseDisk();
      cluster.getNode(3).start();
      cluster.runFor(Duration.ofSeconds(10));
    }

    assertThat(FOUNDER_IDS)
        .allSatisfy(nodeId -> assertThat(readValues(log, nodeId)).containsExactly("kept", "current"));
  }

  /** All three histories share one range of terms, and the second passes the start of the third within that range. */
  @Test
  void electsNoDiskOfDiscardedHistoryThatAdoptedHigherTerm() {
    assumeTrue(erasesMarkers, "with markers, each history has its own range of terms");
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    SimulatedNode restored = cluster.getNode(3);
    rebootWithClocksAhead();
    backUpNodes(FOUNDER_IDS);
    restoreUntilTermOffset(log, 340_000, 500_000);
    SimulatedFileSystem.Image firstDisk = restored.getFileSystem().copyImage();
    restoreUntilTermOffset(log, 0, 160_000);
    restored.losePower();
    restored.restoreDisk(firstDisk);
    restored.start();
    cluster.runFor(Duration.ofSeconds(10));
    appendValue(log, "discard");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getTermOffset(log)).isGreaterThan(340_000);
    SimulatedFileSystem.Image secondDisk = restored.getFileSystem().copyImage();
    restoreUntilTermOffset(log, 170_000, 330_000);
    appendValue(log, "current");

    cluster.getNodes().forEach(SimulatedNode::losePower);
    restored.restoreDisk(secondDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));
    String waitReason = cluster.getNode(2).findStatus(log.logId()).orElseThrow().waitingFor();
    restored.eraseDisk();
    restored.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readValues(log, 3)).containsExactly("current");
    assertThat(waitReason).contains("nodes [3] hold another history");
  }

  /** A known issue: no disk shows which of two histories is the discarded one, so an operator must choose. */
  @Test
  void expectedToFailResumesByItselfAfterClockErrorAndPowerLoss() {
    assumeTrue(erasesMarkers, "with markers, the log resumes");
    Response.LogLocation log = startWithDiskOfDiscardedHistory(3, Duration.ofHours(-1), false,
        () -> cluster.getNodes().forEach(SimulatedNode::losePower));

    boolean isActive = cluster.getNode(2).isActive(log.logId());

    assertThatThrownBy(() -> assertThat(isActive).isTrue()).isInstanceOf(AssertionError.class);
  }

  /** A known issue: only a leader can have a log listed again, and only a listed log can be deleted. */
  @Test
  void expectedToFailFreesMinorityReplicasOfDiscardedLog() {
    startCluster(5, 7);
    backUpNodes(FOUNDER_IDS);
    Response.LogLocation log = createLog("payments");
    moveLog(log, List.of(3, 4, 5, 6, 7));
    appendValue(resolveLog("payments"), "payment");
    appendMetadataRecords(40);
    restoreBackups();
    appendMetadataRecords(80);
    cluster.runFor(Duration.ofSeconds(30));
    assertThatThrownBy(() -> resolveLog("payments")).hasMessageContaining("does not exist");

    boolean isStored = cluster.getNode(7).storesReplica(log.logId());

    assertThatThrownBy(() -> assertThat(isStored).isFalse()).isInstanceOf(AssertionError.class);
  }

  /** Repeats the restore of all nodes until the random part of the first term is within the given bounds. */
  private void restoreUntilTermOffset(Response.LogLocation log, long minOffset, long maxOffset) {
    int restoreCount = 0;
    do {
      assertThat(++restoreCount).isLessThan(100);
      restoreBackups();
    } while (getTermOffset(log) < minOffset || getTermOffset(log) > maxOffset);
  }

  private long getTermOffset(Response.LogLocation log) {
    return cluster.getNode(1).findStatus(log.logId()).orElseThrow().term() % 1_000_000;
  }

  private Response.LogLocation startWithDiskOfDiscardedHistory(int nodeId, Duration clockShift, boolean wereClocksAhead,
      Runnable beforeStart) {
    Response.LogLocation log = restoreDiskOfDiscardedHistory(nodeId, clockShift, _ -> {
      if (wereClocksAhead) {
        rebootWithClocksAhead();
      }
    });
    beforeStart.run();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));
    return log;
  }

  /** A state checkpoint follows, so a replica knows without a leader that the earlier entries are committed. */
  private void appendSegments(Response.LogLocation log) {
    IntStream.range(0, 4).forEach(_ -> appendValue(log, "x".repeat(300_000)));
    appendValue(log, "x");
  }

  /** Restores all nodes twice, shifting the clocks in between, and then gives one node its disk of the first time. */
  private Response.LogLocation restoreDiskOfDiscardedHistory(int nodeId, Duration clockShift,
      Consumer<Response.LogLocation> beforeBackup) {
    startCluster(5, 6);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    cluster.callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), ""));
    appendValue(log, "kept");
    beforeBackup.accept(log);
    backUpNodes(List.of(1, 2, 3, 4, 5, 6));
    restoreBackups();
    // If the clocks are behind the terms, only a further history makes the discarded terms the higher ones.
    rebootAllHosts();
    appendValue(log, "discard");
    appendSegments(log);
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode restored = cluster.getNode(nodeId);
    SimulatedFileSystem.Image discardedDisk = restored.getFileSystem().copyImage();
    cluster.getNodes().forEach(node -> node.shiftWallClock(clockShift));
    restoreBackups();
    appendValue(log, "current");
    cluster.runFor(Duration.ofSeconds(1));
    restored.losePower();
    restored.restoreDisk(discardedDisk);
    return log;
  }
}
