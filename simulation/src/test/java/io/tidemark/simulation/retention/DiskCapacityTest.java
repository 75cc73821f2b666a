package io.tidemark.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendException;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.simulation.cluster.CheckedSession;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's files stay within {@code disk-capacity}. The simulated disks are larger, so no failed write hides that. */
@Tag("long")
class DiskCapacityTest {
  private static final int CAPACITY_BYTES = 32 << 20;
  private static final int RECORD_BYTES = 64 << 10;
  private static final Map<String, String> POSITION_POLICY = Map.of("snapshot-policy", "position");

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).seed(1)
      .nodeSetting("disk-capacity", Integer.toString(CAPACITY_BYTES)).start();

  @ParameterizedTest
  @ValueSource(ints = {60_000, 265_000, 400_000, 1_000_000})
  void fullLogOfAnyRecordSizeTakesNoMoreThanItsBudget(int recordBytes) {
    Response.LogLocation log = createPinnedLog("orders", POSITION_POLICY);

    long appendedBytes = appendUntilRefused(log, recordBytes);

    long budgetBytes = getReplica(log).getRetention().getBudgetBytes();
    assertThat(appendedBytes).isGreaterThan(budgetBytes * 90 / 100);
    assertThat(cluster.getNodes()).allMatch(node -> node.getFileSystem().getAllocatedBytes() <= budgetBytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "4KiB"})
  void stateOfManySessionsCountsTowardBudget(String segmentBytes) {
    Response.LogLocation log =
        createPinnedLog("orders", Map.of("snapshot-policy", "position", "segment-bytes", segmentBytes));
    openSessions(log, 1000);

    assertThat(appendUntilRefused(log, RECORD_BYTES)).isGreaterThan(CAPACITY_BYTES * 2 / 3);

    commitCommand(log, new ConsumerCommand.EvictConsumer("audit", "the log is full"));
    appendBytes(log, 4 << 20);
  }

  @Test
  void smallLogWithManySessionsKeepsMostOfItsBudgetForRecords() {
    Response.LogLocation log = createPinnedLog("orders", Map.of("snapshot-policy", "position", "max-bytes", "2MiB"));
    openSessions(log, 300);

    assertThat(appendUntilRefused(log, 16 << 10)).isGreaterThan(3 << 19);
  }

  @Test
  void idleLogReleasesPreallocatedSpaceOfEarlierBudget() {
    Response.LogLocation log = cluster.createLog("orders", Map.of("snapshot-policy", "position", "max-bytes", "26MiB"));
    appendBytes(log, 6 << 20);
    commitCommand(log, new PolicyCommand.Trim(Long.MAX_VALUE));
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "1MiB")));

    runFor(Duration.ofSeconds(1));

    assertThat(cluster.getNodes()).allMatch(node -> node.getFileSystem().getAllocatedBytes() <= 5 << 18);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningNodeDeletesWhatWasCutBeforeOtherLogsGrow(boolean wasPartitioned) {
    Response.LogLocation orders =
        createPinnedLog("orders", Map.of("snapshot-policy", "position", "max-bytes", "22MiB"));
    Response.LogLocation payments = createPinnedLog("payments", Map.of("max-bytes", "1MiB"));
    appendBytes(orders, 18 << 20);
    long cutOffset = cluster.getCommittedLog(orders.logId()).getCommitOffset() - 20;
    SimulatedNode absent = removeFollower(orders, wasPartitioned);
    appendBytes(orders, 1 << 20);
    commitCommand(orders, new ConsumerCommand.Checkpoint("audit", ConsumerCommand.Checkpoint.ANY_EPOCH, cutOffset));
    commitCommand(orders, new PolicyCommand.Trim(cutOffset));
    moveSpace(orders, 5, payments);

    absent.start();
    cluster.getNetwork().restoreAllLinks();

    awaitCatchUp(absent, orders, payments);
  }

  @Test
  void returningNodeDeletesSnapshotsThatWereRemovedBeforeOtherLogsGrow() {
    Response.LogLocation orders = createPinnedLog("orders", Map.of("snapshots-per-kind", "1", "max-bytes", "23MiB"));
    Response.LogLocation payments = createPinnedLog("payments", Map.of("max-bytes", "1MiB"));
    appendBytes(orders, 2 * RECORD_BYTES);
    List<String> kinds = List.of("first", "second", "third", "fourth", "fifth");
    kinds.forEach(kind -> cluster.awaitResult(cluster.getClient().uploadSnapshot(orders, 1, kind, new byte[9 << 18])));
    runFor(Duration.ofSeconds(1));
    SimulatedNode absent = removeFollower(orders, false);
    kinds.forEach(
        kind -> commitCommand(orders, new SnapshotCommand.PublishExternalSnapshot(2, kind, "file:/state", 1, "")));
    moveSpace(orders, 1, payments);

    absent.start();

    awaitCatchUp(absent, orders, payments);
  }

  /** Lowers the budget of {@code shrinking} to {@code mebibytes}, and fills the rest with {@code growing}. */
  private void moveSpace(Response.LogLocation shrinking, int mebibytes, Response.LogLocation growing) {
    int grownBytes = (25 - mebibytes) << 20;
    commitCommand(shrinking, new PolicyCommand.UpdateSettings(Map.of("max-bytes", mebibytes + "MiB")));
    commitCommand(growing, new PolicyCommand.UpdateSettings(Map.of("max-bytes", Integer.toString(grownBytes))));
    runUntil("the budget has grown", () -> cluster.getNodes().stream()
        .flatMap(node -> node.findReplica(growing.logId()).stream())
        .anyMatch(replica -> replica.getRetention().getBudgetBytes() == grownBytes));
    appendBytes(growing, grownBytes - (2 << 20));
  }

  private SimulatedNode removeFollower(Response.LogLocation log, boolean byPartition) {
    cluster.awaitConvergence(log.logId());
    SimulatedNode follower = cluster.getNode(cluster.awaitLeader(log.logId()).getNodeId() % 3 + 1);
    if (byPartition) {
      cluster.isolateNodes(List.of(follower));
    } else {
      follower.kill();
    }
    return follower;
  }

  /** Uses the worst order: {@code shrinking} gets no entry until {@code growing} has caught up. */
  private void awaitCatchUp(SimulatedNode node, Response.LogLocation shrinking, Response.LogLocation growing) {
    MessageRule delayRule = cluster.getNetwork().addRule(envelope -> envelope.receiverId() == node.getNodeId()
        && envelope.findConsensusBody(shrinking.logId(), ConsensusMessage.AppendEntries.class).isPresent());
    runUntil("the grown log has caught up", () -> isCurrent(node, growing));
    delayRule.remove();
    runUntil("the shrunk log has caught up", () -> isCurrent(node, shrinking));
  }

  private boolean isCurrent(SimulatedNode node, Response.LogLocation log) {
    return node.findStatus(log.logId())
        .filter(status -> status.durableOffset() == cluster.getCommittedLog(log.logId()).getCommitOffset()).isPresent();
  }

  private Response.LogLocation createPinnedLog(String name, Map<String, String> settings) {
    Response.LogLocation log = cluster.createLog(name, settings);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    return log;
  }

  private Replica getReplica(Response.LogLocation log) {
    return cluster.awaitLeader(log.logId()).findReplica(log.logId()).orElseThrow();
  }

  private void openSessions(Response.LogLocation log, int sessionCount) {
    IntStream.range(0, sessionCount).mapToObj(index -> cluster.getClient().openSession(log, "x".repeat(190) + index))
        .toList().forEach(cluster::awaitResult);
  }

  private void commitCommand(Response.LogLocation log, Command command) {
    cluster.awaitResult(cluster.getClient().commitCommand(log, command));
  }

  /** Returns the size of the records that were stored. */
  private long appendUntilRefused(Response.LogLocation log, int recordBytes) {
    assertThatThrownBy(() -> appendRecords(log, recordBytes, Integer.MAX_VALUE)).isInstanceOfSatisfying(
        AppendException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.DISK_FULL));
    runFor(Duration.ofMillis(200));
    return cluster.getCommittedLog(log.logId()).getCommitOffset() * recordBytes;
  }

  private void appendBytes(Response.LogLocation log, int byteCount) {
    appendRecords(log, RECORD_BYTES, byteCount / RECORD_BYTES);
  }

  private void appendRecords(Response.LogLocation log, int recordBytes, int recordCount) {
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(log, ""));
    for (int index = 0; index < recordCount; index++) {
      cluster.awaitResult(session.append("x".repeat(recordBytes)));
      checkCapacity();
    }
  }

  private void runFor(Duration duration) {
    cluster.runFor(duration);
    checkCapacity();
  }

  private void runUntil(String goal, BooleanSupplier condition) {
    cluster.runUntil(goal, () -> {
      cluster.getNodes()
          .forEach(node -> assertThat(node.getFileSystem().getUsedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES));
      return condition.getAsBoolean();
    }, Duration.ofSeconds(30));
    checkCapacity();
  }

  private void checkCapacity() {
    cluster.getNodes().forEach(node -> assertThat(node.getFileSystem().getAllocatedBytes())
        .as("allocated bytes of node %s", node.getNodeId()).isLessThanOrEqualTo(CAPACITY_BYTES));
  }
}
