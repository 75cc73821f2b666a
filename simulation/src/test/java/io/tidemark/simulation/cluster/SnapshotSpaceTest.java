package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.SnapshotInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full log gets room for the snapshots that free it, and no other log loses records for that. */
@Tag("long")
class SnapshotSpaceTest extends ControllerScenario {
  private static final int MAX_BYTES = 8 << 20;
  private static final long USABLE_BYTES = SpaceDivision.computeUsableBytes(32 << 20);
  private static final Map<String, String> POSITION_POLICY = Map.of("snapshot-policy", "position");

  @BeforeEach
  void startNodes() {
    startCluster(3, Map.of("disk-capacity", "32MiB"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ledger", "ledger,search"})
  void logTakesRecordsUpToTheQuotaAndThenTheFirstSnapshotOfEachKind(String kinds) {
    Response.LogLocation log = createFixedLog(kinds);
    Response.LogLocation sharing = cluster.createLog("events", POSITION_POLICY);
    appendBytes(sharing, 4 << 20);
    cluster.runFor(Duration.ofSeconds(1));
    appendBytes(log, MAX_BYTES / 100 * 89);
    long endOffset = fillLog(log);

    for (String kind : kinds.split(",", -1)) {
      publishSnapshot(log, endOffset, kind, MAX_BYTES / 5);
      assertThat(getUsage(log).budgetBytes() + getBudget(sharing)).isLessThan(USABLE_BYTES);
    }

    appendBytes(log, 1 << 20);
    assertThat(getBudget(log)).isEqualTo(MAX_BYTES);
    waitUntil("the extra space is released", () -> getUsage(log).budgetBytes() == MAX_BYTES);
    assertThat(getFloorOffset(sharing)).isZero();
  }

  @Test
  void recordsCannotUseTheConfiguredQuota() {
    Response.LogLocation log = createFixedLog("ledger");
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshot-bytes", "2MiB")));
    occupyRemainingSpace();
    assertThat(fillLog(log) << 16).isBetween(MAX_BYTES * 68L / 100, MAX_BYTES * 70L / 100);

    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshot-bytes", "auto")));

    assertThat(fillLog(log) << 16).isGreaterThan(MAX_BYTES * 89L / 100);
  }

  @Test
  void fullLogOnFullDisksAcceptsAFirstSnapshotOfItsQuota() {
    Response.LogLocation log = createFixedLog("ledger");
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshot-bytes", "2MiB")));
    occupyRemainingSpace();

    publishSnapshot(log, fillLog(log), "ledger", MAX_BYTES / 4);

    appendBytes(log, 1 << 20);
  }

  @ParameterizedTest
  @CsvSource({"false, 'search,ledger'", "false, 'ledger,search'", "true, 'search,ledger'", "true, 'ledger,search'"})
  void fullLogAcceptsBothKindsInAnyOrderIfOneHasAnEarlierSnapshot(boolean publishesBeforeRefusal, String kinds) {
    Response.LogLocation log = createFixedLog("ledger,search");
    appendBytes(log, 1 << 20);
    if (!publishesBeforeRefusal) {
      fillLog(log);
    }
    publishSnapshot(log, 16, "ledger", (publishesBeforeRefusal ? 128 : 256) << 10);
    long endOffset = fillLog(log);
    int ledgerBytes = (publishesBeforeRefusal ? 768 : 256) << 10;

    for (String kind : kinds.split(",", -1)) {
      publishSnapshot(log, endOffset, kind, kind.equals("ledger") ? ledgerBytes : 1536 << 10);
    }

    appendBytes(log, 1 << 20);
    waitUntil("the extra space is released", () -> getUsage(log).budgetBytes() == MAX_BYTES);
  }

  @Test
  void roomBeyondMaxBytesStaysReservedForAKindThatWillHoldTheFloor() {
    Response.LogLocation log = createFixedLog("ledger,search");
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    appendBytes(log, 1 << 20);
    publishSnapshot(log, 8, "ledger", 1 << 20);
    long endOffset = fillLog(log);

    publishSnapshot(log, endOffset, "search", 1536 << 10);

    assertThat(getUsage(log).pinnedBytes()).isGreaterThan(((endOffset - 8) << 16) + (1536 << 10) + (2 << 20));
  }

  @Test
  void uploadWaitsForSpareRoomAfterAnotherOfTheSameSize() {
    Response.LogLocation log = createFixedLog("ledger,search");
    long endOffset = fillLog(log);
    publishSnapshot(log, endOffset, "ledger", 1 << 20);
    cluster.runFor(Duration.ofMillis(3100));

    publishSnapshot(log, endOffset, "search", 1 << 20);

    appendBytes(log, 1 << 20);
  }

  @Test
  void budgetThatALogWithRetainBytesDoesNotNeedIsSpareRoom() {
    Response.LogLocation log = createFixedLog("ledger");
    Response.LogLocation sharing =
        cluster.createLog("events", Map.of("snapshot-policy", "position", "retain-bytes", "11MiB"));
    long endOffset = fillLog(log);
    appendBytes(sharing, 10 << 20);
    cluster.runFor(Duration.ofSeconds(20));

    publishSnapshot(log, endOffset, "ledger", MAX_BYTES / 5);

    appendBytes(log, 1 << 20);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getFloorOffset(sharing)).isZero();
  }

  @Test
  void uploadBeyondMaxBytesTakesNoSpaceThatAnotherLogPins() {
    Response.LogLocation log = createFixedLog("");
    Response.LogLocation sharing = cluster.createLog("events", POSITION_POLICY);
    commitCommand(sharing, new ConsumerCommand.RegisterConsumer("indexer", 0, true, "", ""));
    appendBytes(sharing, 4 << 20);
    appendBytes(sharing, 10 << 20);
    cluster.runFor(Duration.ofSeconds(20));
    long endOffset = fillLog(log);

    assertThatThrownBy(() -> publishSnapshot(log, endOffset, "", MAX_BYTES / 5)).hasMessageContaining("exceeds the");

    assertThat(getFloorOffset(sharing)).isZero();
  }

  @Test
  void abandonedUploadEvictsNoConsumerOfAnIdleLog() {
    assertThat(getFloorOffset(appendBesideAbandonedUpload(0))).isZero();
  }

  @Test
  void abandonedUploadEvictsNoConsumerOfAGrowingLog() {
    assertThat(getFloorOffset(appendBesideAbandonedUpload(16))).isZero();
  }

  @Test
  void growingLogNeedsNoEvictionWithoutTheUpload() {
    cluster.createLog("payments", POSITION_POLICY);
    Response.LogLocation log = createPinnedLog();

    appendMebibytes(log, 16);

    assertThat(getFloorOffset(log)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "8MiB"})
  void fullLogAbortsNoPausedUploadOfItsNeighbor(String maxBytes) {
    Response.LogLocation uploading = cluster.createLog("payments",
        maxBytes.equals("0") ? POSITION_POLICY : Map.of("max-bytes", maxBytes));
    var begin = new SnapshotCommand.BeginSnapshot(0, "ledger", 3 << 19);
    Response.LogLocation full = cluster.createLog("events", POSITION_POLICY);
    commitCommand(full, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    cluster.awaitResult(cluster.getClient().uploadSnapshot(uploading, 0, "ledger", new byte[3 << 19]));
    assertThatThrownBy(() -> appendBytes(full, 32 << 20)).hasMessageContaining("refuses appends");

    commitCommand(uploading, begin);
    cluster.runFor(Duration.ofSeconds(20));

    var leader = cluster.awaitLeader(uploading.logId()).findReplica(uploading.logId()).orElseThrow();
    assertThat(leader.getRetention().getSnapshots().listUploads()).hasSize(1);
  }

  private Response.LogLocation appendBesideAbandonedUpload(int mebibyteCount) {
    Response.LogLocation uploading = cluster.createLog("payments", POSITION_POLICY);
    Response.LogLocation log = createPinnedLog();
    List<Message> lostChunks = new ArrayList<>();
    cluster.getNetwork().addRule(
        frame -> frame.message() instanceof SnapshotRequest.WriteSnapshotChunk && lostChunks.add(frame.message()));
    var upload = cluster.getClient().uploadSnapshot(uploading, 0, "ledger", new byte[4 << 20]);
    waitUntil("the upload has its space", () -> !lostChunks.isEmpty() || upload.isDone());
    assertThat(upload).isNotDone();
    appendMebibytes(log, mebibyteCount);
    cluster.runFor(Duration.ofSeconds(60));
    return log;
  }

  private Response.LogLocation createPinnedLog() {
    Response.LogLocation log = cluster.createLog("events", POSITION_POLICY);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("indexer", 0, true, "", ""));
    appendMebibytes(log, 3);
    cluster.runFor(Duration.ofSeconds(20));
    return log;
  }

  private void appendMebibytes(Response.LogLocation log, int mebibyteCount) {
    for (int index = 0; index < mebibyteCount; index++) {
      appendBytes(log, 1 << 20);
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  @ParameterizedTest
  @CsvSource({"999, state, beyond the end", "0, state, below", "1, position, reserved"})
  void invalidUploadCutsNoOtherLog(long offset, String kind, String expectedMessage) {
    Response.LogLocation log = cluster.createLog("payments", POSITION_POLICY);
    appendBytes(log, 1);
    commitCommand(log, new PolicyCommand.Trim(1));
    Response.LogLocation other = cluster.createLog("events", POSITION_POLICY);
    for (int step = 0; step < 10; step++) {
      appendBytes(other, 1 << 20);
      cluster.runFor(Duration.ofMillis(500));
    }
    cluster.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> publishSnapshot(log, offset, kind, 4 << 20)).hasMessageContaining(expectedMessage);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(getFloorOffset(other)).isZero();
  }

  @Test
  void consumerAtAReplacedSnapshotDoesNotBlockTheSnapshotThatFreesTheLog() {
    Response.LogLocation log = createFixedLog("ledger,search");

    publishSnapshot(log, fillLogAndKeepReplacedSnapshot(log, false), "ledger", MAX_BYTES / 16);

    appendBytes(log, 1 << 20);
  }

  @Test
  void evictableConsumerAtAReplacedSnapshotDoesNotBlockALogOnFullDisks() {
    Response.LogLocation log = createFixedLog("ledger,search");
    occupyRemainingSpace();

    publishSnapshot(log, fillLogAndKeepReplacedSnapshot(log, true), "ledger", MAX_BYTES / 16);

    appendBytes(log, 1 << 20);
    assertThat(((RetentionResponse.DecisionList) queryLog(log, new Query.ListDecisions(0))).decisions())
        .filteredOn(decision -> decision.type() == Decision.Type.EVICTION).extracting(Decision::subject)
        .containsExactly("indexer");
  }

  @Test
  void protectedConsumerKeepsItsReplacedSnapshotUntilAnOperatorEvictsIt() {
    Response.LogLocation log = createFixedLog("ledger,search");
    occupyRemainingSpace();
    long endOffset = fillLogAndKeepReplacedSnapshot(log, false);

    assertThatThrownBy(() -> publishSnapshot(log, endOffset, "ledger", MAX_BYTES / 16)).hasMessageContaining("evict");

    commitCommand(log, new ConsumerCommand.EvictConsumer("indexer", "stopped"));
    publishSnapshot(log, endOffset, "ledger", MAX_BYTES / 16);
    appendBytes(log, 1 << 20);
  }

  @Test
  void fullLogAcceptsItsFirstSnapshotAfterASharingLogTookTheSpareRoom() {
    Response.LogLocation log = createFixedLog("ledger");
    Response.LogLocation sharing = cluster.createLog("events", POSITION_POLICY);
    long endOffset = fillLog(log);
    appendBytes(sharing, 10 << 20);
    cluster.runFor(Duration.ofSeconds(20));

    publishSnapshot(log, endOffset, "ledger", MAX_BYTES / 4);
    appendBytes(log, 1 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullLogRemovesAnOlderSnapshotOnlyForAnUploadThatNeedsItsRoom(boolean hasSpareCapacity) {
    Response.LogLocation log = createFixedLog("");
    if (!hasSpareCapacity) {
      occupyRemainingSpace();
    }
    appendBytes(log, 1 << 20);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    publishSnapshot(log, 10, "ledger", MAX_BYTES / 20);
    fillLog(log);
    publishSnapshot(log, 11, "ledger", MAX_BYTES / 20);
    assertThatThrownBy(() -> publishSnapshot(log, 999, "ledger", MAX_BYTES / 20)).hasMessageContaining("beyond");
    assertThat(listSnapshotOffsets(log)).containsExactly(10L, 11L);

    publishSnapshot(log, 12, "ledger", MAX_BYTES / 20);

    assertThat(listSnapshotOffsets(log)).isEqualTo(hasSpareCapacity ? List.of(10L, 11L, 12L) : List.of(11L, 12L));
  }

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 1536 << 10})
  void snapshotIsReplacedAfterMaxBytesWasLowered(int previousBytes) {
    Response.LogLocation log = createFixedLog("ledger");
    publishSnapshot(log, 0, "ledger", previousBytes);
    long endOffset = fillLog(log);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "4MiB")));

    publishSnapshot(log, endOffset, "ledger", Math.max(previousBytes, 512 << 10));

    appendBytes(log, 256 << 10);
  }

  @Test
  void lateCopiesOfTheRequestsOfAnUploadChangeNothing() {
    Response.LogLocation log = createFixedLog("ledger");
    List<Message> requests = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof SnapshotRequest.FinishSnapshot
          || frame.message() instanceof LogRequest.Control control
              && control.command() instanceof SnapshotCommand.BeginSnapshot) {
        requests.add(frame.message());
      }
    });
    publishSnapshot(log, 0, "ledger", MAX_BYTES / 5);
    List<Message> lateRequests = List.copyOf(requests);
    SnapshotInfo newest = publishSnapshot(log, 0, "ledger", 1000);
    long usedBytes = getUsage(log).usedBytes();

    assertThat(lateRequests).hasSizeGreaterThan(1);
    lateRequests.forEach(request -> cluster.awaitResult(
        cluster.getClient().getAsyncClient().callNode(cluster.awaitLeader(log.logId()).getInfo(), request, TIMEOUT)));

    assertThat(listSnapshots(log)).containsExactly(newest);
    assertThat(getUsage(log).usedBytes()).isEqualTo(usedBytes);
  }

  private long fillLogAndKeepReplacedSnapshot(Response.LogLocation log, boolean evictable) {
    appendBytes(log, 3 << 20);
    publishSnapshot(log, 0, "ledger", MAX_BYTES / 16);
    publishSnapshot(log, 40, "search", MAX_BYTES / 16);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("indexer", 40, evictable, "search", ""));
    long endOffset = fillLog(log);
    publishSnapshot(log, endOffset, "search", MAX_BYTES / 16);
    return endOffset;
  }

  private Response.LogLocation createFixedLog(String kinds) {
    return cluster.createLog("orders", Map.of("max-bytes", "8MiB", "snapshot-kinds", kinds));
  }

  private Response.LogLocation occupyRemainingSpace() {
    long remainingBytes = USABLE_BYTES - MAX_BYTES - SpaceDivision.LOG_OVERHEAD_BYTES;
    Response.LogLocation log = cluster.createLog("archive", Map.of("max-bytes", Long.toString(remainingBytes)));
    cluster.runFor(Duration.ofSeconds(1));
    return log;
  }

  /** Appends records of 64 KiB until one is refused, and returns the end offset. */
  private long fillLog(Response.LogLocation log) {
    assertThatThrownBy(() -> appendBytes(log, MAX_BYTES)).hasMessageContaining("refuses appends");
    return ((RetentionResponse.Explanation) queryLog(log, new Query.ExplainRetention())).explanation().endOffset();
  }

  private SnapshotInfo publishSnapshot(Response.LogLocation log, long offset, String kind, int sizeBytes) {
    return cluster.awaitResult(cluster.getClient().uploadSnapshot(log, offset, kind, new byte[sizeBytes]));
  }

  private List<Long> listSnapshotOffsets(Response.LogLocation log) {
    return listSnapshots(log).stream().map(SnapshotInfo::offset).toList();
  }

  private List<SnapshotInfo> listSnapshots(Response.LogLocation log) {
    return ((SnapshotResponse.SnapshotList) queryLog(log, new Query.ListSnapshots())).snapshots();
  }

  private RetentionResponse.Usage getUsage(Response.LogLocation log) {
    return (RetentionResponse.Usage) queryLog(log, new Query.GetUsage());
  }

  private Response queryLog(Response.LogLocation log, Query query) {
    return cluster.awaitResult(cluster.getClient().queryLog(log, query));
  }
}
