package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.Failures;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller shrinks a budget only from current figures, and only for a claim that it grants. */
@Tag("long")
class BudgetDivisionTest extends ControllerScenario {
  private static final Map<String, String> SMALL_DISKS = Map.of("disk-capacity", "32MiB");
  private static final Map<String, String> POSITION_POLICY = Map.of("snapshot-policy", "position");

  private long lowestBudgetBytes = Long.MAX_VALUE;

  @Test
  void refusedCreationShrinksNoLog() {
    startCluster(3, SMALL_DISKS);
    long budgetBytes = observeBudget(cluster.createLog("payments", POSITION_POLICY));

    assertThatThrownBy(() -> cluster.createLog("refunds", Map.of("max-bytes", "16GiB")))
        .hasMessageContaining("can make room for only");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);
  }

  @Test
  void writeRateOfOneLogCutsNoOtherWhileTheDisksHaveRoom() {
    startCluster(3, Map.of("disk-capacity", "64MiB"));
    List<Response.LogLocation> logs = IntStream.range(0, 4)
        .mapToObj(index -> cluster.createLog("log-" + index, POSITION_POLICY)).toList();

    for (Response.LogLocation log : logs) {
      for (int step = 0; step < 8; step++) {
        appendBytes(log, 512 << 10);
        cluster.runFor(Duration.ofMillis(250));
      }
      cluster.runFor(Duration.ofSeconds(15));
    }

    assertThat(logs).extracting(this::getFloorOffset).containsOnly(0L);
  }

  @Test
  void burstIntoAnIdleLogIsNotCutWhileTheDisksHaveRoom() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation log = cluster.createLog("orders", POSITION_POLICY);
    Response.LogLocation busy = cluster.createLog("events", POSITION_POLICY);
    appendBytes(busy, 2 << 20);

    appendBytes(log, (int) (observeBudget(log) * 3 / 4));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(List.of(log, busy)).extracting(this::getFloorOffset).containsOnly(0L);
  }

  @Test
  void logIsNotCutWhileAFasterOneLeavesItsShareEmpty() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation log = cluster.createLog("orders", POSITION_POLICY);
    Response.LogLocation busy =
        cluster.createLog("events", Map.of("snapshot-policy", "position", "retain-bytes", "1MiB"));

    for (int step = 0; step < 28; step++) {
      appendBytes(busy, 1 << 20);
      appendBytes(log, 256 << 10);
      cluster.runFor(Duration.ofMillis(250));
    }
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(getFloorOffset(log)).isZero();
  }

  @Test
  void logWhoseReportsAreLostIsStillCut() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation log = cluster.createLog("orders", POSITION_POLICY);
    cluster.createLog("events", POSITION_POLICY);
    long budgetBytes = observeBudget(log);
    cluster.getNetwork().addRule(frame -> frame.message() instanceof LogRequest.CallController call
        && call.request() instanceof ControllerRequest.ReportLogs);

    appendBytes(log, (int) (budgetBytes * 3 / 4));
    cluster.runFor(Duration.ofMillis(1500));

    assertThat(getFloorOffset(log)).isPositive();
    assertThat(getBudget(log)).isEqualTo(budgetBytes);
  }

  @Test
  void roomForAFirstSnapshotTakesNoSpaceBeyondMaxBytes() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation fixed = cluster.createLog("payments", Map.of("max-bytes", "16MiB"));
    appendBytes(fixed, 14 << 20);
    long budgetBytes = observeBudget(cluster.createLog("orders", POSITION_POLICY));

    commitCommand(fixed, new ConsumerCommand.RegisterConsumer("projection", 0, false, "balances", ""));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);
  }

  @Test
  void creationThatWaitsForSpaceUntilItsTimeoutFailsWithoutEffect() {
    startCluster(3, SMALL_DISKS);
    observeBudget(cluster.createLog("payments", POSITION_POLICY));
    MessageRule delay = cluster.getNetwork().addRule(frame -> frame.message() instanceof LogRequest.Control control
        && control.command() instanceof PolicyCommand.SetBudget);

    Response response = cluster.awaitResult(cluster.getClient().getAsyncClient()
        .createLog("refunds", Map.of("max-bytes", "16MiB"), Duration.ofSeconds(10))
        .<Response>thenApply(location -> location).exceptionally(Failures::unwrapFailure));

    assertThat(response).isInstanceOfSatisfying(Failure.class, failure -> {
      assertThat(failure.code()).as(failure.message()).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(failure.message()).contains("have not yet released space").doesNotContain("no majority");
    });
    delay.remove();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(getBudget(cluster.createLog("refunds", Map.of("max-bytes", "2MiB")))).isEqualTo(2 << 20);
  }

  @Test
  void newControllerShrinksNoLogBeforeAllHaveReported() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation lowered = cluster.createLog("import", Map.of("max-bytes", "24MiB"));
    commitCommand(lowered, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "1MiB")));
    Response.LogLocation log = cluster.createLog("payments", POSITION_POLICY);
    cluster.awaitResult(cluster.getClient().getAsyncClient().callLeader(log,
        new ReplicaRequest.TransferLeadership(log.logId(), cluster.awaitLeader(lowered.logId()).getNodeId() % 3 + 1),
        TIMEOUT));
    long budgetBytes = observeBudget(log);
    cluster.getNetwork().addRule(frame -> frame.message() instanceof LogRequest.CallController call
        && call.request() instanceof ControllerRequest.ReportLogs reports
        && reports.reports().stream().anyMatch(report -> report.logId() == lowered.logId()));

    replaceController();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);
  }

  @Test
  void newControllerKeepsTheBudgetThatAPastPeakHasEarned() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation log = cluster.createLog("payments", POSITION_POLICY);
    cluster.createLog("audit", POSITION_POLICY);
    cluster.createLog("search", POSITION_POLICY);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("indexer", 0, false, "", ""));
    appendBytes(log, 7 << 20);
    cluster.runFor(Duration.ofSeconds(1));
    commitCommand(log, new ConsumerCommand.UnregisterConsumer("indexer"));
    cluster.runFor(Duration.ofSeconds(40));
    long budgetBytes = observeBudget(log);

    replaceController();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "2MiB"})
  void delayedReportOfAHigherBudgetTakesNoSpaceFromOtherLogs(String maxBytes) {
    startCluster(3, SMALL_DISKS);
    List<Message> reports = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof LogRequest.CallController call
          && call.request() instanceof ControllerRequest.ReportLogs) {
        reports.add(call);
      }
    });
    Response.LogLocation lowered = cluster.createLog("orders", Map.of("max-bytes", "24MiB"));
    cluster.runFor(Duration.ofSeconds(1));
    Message delayed = reports.getLast();
    commitCommand(lowered, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "1MiB")));
    Response.LogLocation log = cluster.createLog("events", Map.of("max-bytes", maxBytes));
    long budgetBytes = observeBudget(log);

    cluster.awaitResult(
        cluster.getClient().getAsyncClient().callNode(cluster.awaitLeader(METADATA_LOG_ID).getInfo(), delayed,
            TIMEOUT));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "20MiB")));
    waitUntil("the budget is granted", () -> getBudget(log) == 20 << 20);
  }

  @Test
  void maxBytesBeyondTheDisksTakesOnlyWhatTheLogNeeds() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation raised = cluster.createLog("import", Map.of("max-bytes", "2MiB"));
    long budgetBytes = observeBudget(cluster.createLog("payments", POSITION_POLICY));

    commitCommand(raised, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "1GiB")));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);

    appendBytes(raised, 4 << 20);
    assertThat(lowestBudgetBytes).isLessThan(budgetBytes);
  }

  @Test
  void voterThatReturnsWithSmallDiskShrinksNoBudgetAndIsReplaced() {
    startCluster(4, Map.of("disk-capacity", "64MiB", "repair-delay", "5s"));
    SimulatedNode voter = addNode("rack-2", "64MiB");
    cluster.awaitMoves(cluster.getClient());
    Response.LogLocation log = cluster.createLog("payments", POSITION_POLICY);
    long budgetBytes = observeBudget(log);

    voter.kill();
    cluster.changeSetting(voter, "disk-capacity", "16MiB");
    voter.start();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);

    addNode("rack-2", "64MiB");
    waitUntil("the voter is replaced", () -> getVoters(log).equals(List.of(1, 2, 3, 4, 6)));
    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);
  }

  @Test
  void creationThatHasShrunkALogIsNotRefusedForASmallDisk() {
    startCluster(4, Map.of("disk-capacity", "64MiB"));
    SimulatedNode voter = addNode("rack-2", "64MiB");
    cluster.awaitMoves(cluster.getClient());
    cluster.createLog("orders", POSITION_POLICY);
    voter.kill();
    cluster.changeSetting(voter, "disk-capacity", "24MiB");
    voter.start();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(getBudget(cluster.createLog("payments", Map.of("max-bytes", "48MiB")))).isEqualTo(48 << 20);
  }

  @Test
  void sharingLogGrowsForARecordThatExceedsItsBudget() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation log = cluster.createLog("orders", Map.of("max-record-bytes", "8MiB"));
    IntStream.range(0, 4).forEach(index -> cluster.createLog("idle-" + index, POSITION_POLICY));
    int recordBytes = (int) observeBudget(log) + 1;
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(log, ""));

    cluster.awaitResult(session.append("x".repeat(recordBytes)));

    assertThat(getBudget(log)).isGreaterThan(recordBytes);
  }

  @Test
  void sharingLogGrowsForASnapshotNextToUnpinnedRecords() {
    startCluster(3, SMALL_DISKS);
    appendBytes(cluster.createLog("orders", POSITION_POLICY), 18 << 20);
    cluster.runFor(Duration.ofSeconds(20));
    Response.LogLocation log = cluster.createLog("payments", Map.of());
    assertThat(observeBudget(log)).isLessThan(8 << 20);

    cluster.awaitResult(cluster.getClient().uploadSnapshot(log, 0, "state", new byte[2 << 20]));
  }

  @Test
  void appendOrSnapshotThatNoBudgetAdmitsShrinksNoLog() {
    startCluster(3, Map.of("disk-capacity", "14MiB"));
    Response.LogLocation log = cluster.createLog("orders", Map.of("max-record-bytes", "8MiB"));
    long budgetBytes = observeBudget(cluster.createLog("payments", POSITION_POLICY));
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(log, ""));

    assertThatThrownBy(() -> cluster.awaitResult(session.append("x".repeat(7500 << 10))))
        .hasMessageContaining("budget");
    assertThatThrownBy(() -> cluster.awaitResult(cluster.getClient().uploadSnapshot(log, 0, "a", new byte[2 << 20])))
        .hasMessageContaining("exceeds the");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);
  }

  @Test
  void sharingLogLeavesRoomForTheDecisionPagesOfASmallLog() {
    startCluster(3, SMALL_DISKS);
    Response.LogLocation small = cluster.createLog("audit", Map.of("max-bytes", "1MiB", "snapshot-policy", "position"));
    Response.LogLocation sharing = cluster.createLog("orders", POSITION_POLICY);
    long budgetBytes = observeBudget(sharing);

    for (int index = 0; index < 800; index++) {
      commitCommand(small, new ConsumerCommand.RegisterConsumer("reader", 0, false, "", ""));
      commitCommand(small, new ConsumerCommand.EvictConsumer("reader", "x".repeat(500)));
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getBudget(sharing)).isLessThan(budgetBytes - (400 << 10));
  }

  @Test
  void smallSpareReplacesDeadVoterWithoutShrinkingTheBudget() {
    startCluster(5, Map.of("disk-capacity", "64MiB", "repair-delay", "1s"));
    Response.LogLocation log = cluster.createLog("payments", POSITION_POLICY);
    long budgetBytes = observeBudget(log);
    addNode("rack-2", "16MiB");

    cluster.getNode(5).kill();
    waitUntil("the voter is replaced", () -> getVoters(log).equals(List.of(1, 2, 3, 4, 6)));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(lowestBudgetBytes).isEqualTo(budgetBytes);
  }

  @Test
  void logWithoutMajorityBlocksNoOtherBudgetAfterControllerChange() {
    startCluster(5, SMALL_DISKS);
    Response.LogLocation healthy = cluster.createLog("orders", Map.of("max-bytes", "2MiB"));
    Response.LogLocation unavailable = cluster.createLog("archive", Map.of("max-bytes", "8MiB"));
    List<SimulatedNode> added = Stream.of("rack-0", "rack-0", "rack-1").map(rack -> addNode(rack, "32MiB")).toList();
    moveLog(unavailable, List.of(1, 2, 6, 7, 8));
    added.forEach(SimulatedNode::kill);
    replaceController();

    commitCommand(healthy, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "12MiB")));
    waitUntil("the budget has grown", () -> getBudget(healthy) == 12 << 20);

    cluster.createLog("refunds", Map.of("max-bytes", "1MiB"));
    commitCommand(healthy, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "24MiB")));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(getBudget(healthy) + (8 << 20)).as("the budgets on nodes 1 and 2")
        .isLessThan(SpaceDivision.computeUsableBytes(32 << 20));
  }

  /** Each history leaves at most two voters of a log on small disks, so the other three could keep everything. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noRepairMoveJoinOrRestartShrinksABudgetOrCausesAnEviction(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    startCluster(4, Map.of("disk-capacity", "32MiB", "repair-delay", "1s", "rebalance-delay", "1s"));
    addNode("rack-2", "32MiB");
    cluster.awaitMoves(cluster.getClient());
    List<Response.LogLocation> logs = IntStream.range(0, random.nextInt(2, 6))
        .mapToObj(index -> cluster.createLog("log-" + index, POSITION_POLICY)).toList();
    cluster.runFor(Duration.ofSeconds(3));
    Map<Long, Long> budgetsByLogId = logs.stream().collect(Collectors.toMap(log -> log.logId(), this::getBudget));
    List<Message> reductions = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof LogRequest.Control control
          && control.command() instanceof PolicyCommand.SetBudget change
          && change.budgetBytes() < budgetsByLogId.getOrDefault(control.logId(), 0L)) {
        reductions.add(control);
      }
    });

    for (int nodeId : List.of(5, random.nextInt(1, 5))) {
      applyRandomChange(random, cluster.getNode(nodeId), logs.getFirst());
      cluster.runFor(Duration.ofSeconds(6));
      if (random.nextBoolean()) {
        replaceController();
      }
    }
    assertThat(reductions).isEmpty();

    Response.LogLocation log = logs.getFirst();
    logs.stream().skip(1).forEach(other -> callAnyNode(new NodeRequest.DeleteLog(other.logId(), "operator", 1, 0)));
    commitCommand(log, new ConsumerCommand.RegisterConsumer("indexer", 0, true, "", ""));
    appendBytes(log, 18 << 20);
    assertThat(commitCommand(log, new ConsumerCommand.OpenConsumer("indexer"))).isNotInstanceOf(Failure.class);
  }

  @Test
  void logThatReturnsWithALargerBudgetThanTheControllerKnewReleasesTheExcess() {
    assertThat(sumBudgetsAfterUnknownGrowth(0)).isLessThan(SpaceDivision.computeUsableBytes(32 << 20));
  }

  /** A known issue: neither log can release the space. */
  @Test
  void expectedToFailLogThatHasFilledAnUnknownBudgetOvercommitsNoNode() {
    long totalBytes = sumBudgetsAfterUnknownGrowth(10 << 20);

    assertThatThrownBy(() -> assertThat(totalBytes).isLessThan(SpaceDivision.computeUsableBytes(32 << 20)))
        .isInstanceOf(AssertionError.class);
  }

  /** Returns the budgets on nodes 1 and 2, which miss that a log grows and takes {@code pinnedBytes}. */
  private long sumBudgetsAfterUnknownGrowth(int pinnedBytes) {
    startCluster(5, SMALL_DISKS);
    Response.LogLocation healthy = cluster.createLog("orders", Map.of("max-bytes", "2MiB"));
    Response.LogLocation returning = cluster.createLog("archive", Map.of("max-bytes", "2MiB"));
    List<SimulatedNode> added = Stream.of("rack-0", "rack-0", "rack-1").map(rack -> addNode(rack, "32MiB")).toList();
    moveLog(returning, List.of(1, 2, 6, 7, 8));
    cluster.awaitResult(cluster.getClient().getAsyncClient().callLeader(returning,
        new ReplicaRequest.TransferLeadership(returning.logId(), 6), TIMEOUT));
    MessageRule isolation = cluster.getNetwork().addRule(frame -> List.of(1, 2).contains(frame.receiverId())
        && (frame.findConsensusBody(returning.logId(), ConsensusMessage.AppendEntries.class).isPresent()
            || frame.findConsensusBody(returning.logId(), ConsensusMessage.RoutedEntries.class).isPresent()
            || frame.message() instanceof PeerMessage.Relay || frame.message() instanceof PeerMessage.Relayed));
    commitCommand(returning, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "20MiB")));
    waitUntil("the budget has grown", () -> getBudget(returning) == 20 << 20);
    appendBytes(returning, pinnedBytes);
    added.forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofMillis(100));
    isolation.remove();
    replaceController();
    commitCommand(healthy, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "20MiB")));
    waitUntil("the budget has grown", () -> getBudget(healthy) == 20 << 20);

    added.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(getBudget(healthy)).isEqualTo(20 << 20);
    return getBudget(healthy) + getBudget(returning);
  }

  private void applyRandomChange(SplittableRandom random, SimulatedNode voter, Response.LogLocation log) {
    String capacity = random.nextInt(14, 23) + "MiB";
    int choice = random.nextInt(5);
    if (choice == 0 && voter.getNodeId() == 5) {
      voter.kill();
      cluster.changeSetting(voter, "disk-capacity", capacity);
      voter.start();
      return;
    }
    int spareId = addNode(voter.getInfo().rack(), capacity).getNodeId();
    switch (choice) {
      case 0, 1 -> voter.kill();
      case 2 -> callAnyNode(new NodeRequest.SetNodeState(voter.getNodeId(), NodeState.DECOMMISSIONING, "operator"));
      case 3 -> moveLog(log, getVoters(log).stream().map(id -> id == voter.getNodeId() ? spareId : id).toList());
      default -> cluster.runFor(Duration.ofSeconds(1));
    }
  }

  /** Lets the division settle, and returns the budget. From then on, {@code lowestBudgetBytes} follows it. */
  private long observeBudget(Response.LogLocation log) {
    cluster.runFor(Duration.ofSeconds(1));
    lowestBudgetBytes = getBudget(log);
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof LogRequest.Control control && control.logId() == log.logId()
          && control.command() instanceof PolicyCommand.SetBudget change) {
        lowestBudgetBytes = Math.min(lowestBudgetBytes, change.budgetBytes());
      }
    });
    return lowestBudgetBytes;
  }
}
