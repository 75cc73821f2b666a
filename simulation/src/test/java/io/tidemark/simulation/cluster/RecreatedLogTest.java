package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.workload.AtomicAppends;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name never reuses an offset. */
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
class RecreatedLogTest extends RestoreScenario {
  @Test
  void startsAtTheEndOfTheDeletedLog() {
    startCluster(5, 5);
    Response.LogLocation log = recreateLog(createLogWithTwoRecords());

    assertThat(appendValue(log, "new")).isEqualTo(2);
    cluster.getNode(1).eraseDisk();
    rebootAllHosts();

    FOUNDER_IDS.forEach(nodeId -> assertThat(readValues(log, nodeId)).containsExactly("new"));
    assertThatThrownBy(
        () -> awaitResult(cluster.client.readRecords(log, new SubscriptionSpec(1, false, false, 0, "", TIMEOUT))))
        .hasMessageContaining("the log was created at offset 2");
  }

  @Test
  void takesOffsetZeroForTheFirstOffsetOnlyUntilACut() {
    startCluster(5, 5);
    Response.LogLocation log = recreateLog(createLogWithTwoRecords());
    appendValue(log, "new");

    assertThat(awaitResult(cluster.client.uploadSnapshot(log, 0, "default", new byte[1])).offset()).isEqualTo(2);
    var registered = (ConsumerResponse.ConsumerResult) commitCommand(log,
        new ConsumerCommand.RegisterConsumer("a", 0, false, "", ""));
    assertThat(registered.consumer().checkpointOffset()).isEqualTo(2);
    commitCommand(log, new ConsumerCommand.Checkpoint("a", registered.consumer().epoch(), 0));
    commitCommand(log, new ConsumerCommand.Checkpoint("a", registered.consumer().epoch(), 3));
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("snapshot-policy", "position")));
    commitCommand(log, new PolicyCommand.Trim(3));

    assertThatThrownBy(() -> readValues(log)).hasMessageContaining("below the floor 3");
    assertThatThrownBy(() -> commitCommand(log, new ConsumerCommand.RewindConsumer("a", 0)))
        .hasMessageContaining("below the floor 3");
  }

  @ParameterizedTest
  @CsvSource({"0, -1", "-1, 0"})
  void takesOffsetZeroOfAConditionForTheFirstOffset(long endOffset, long keyOffset) {
    startCluster(5, 5);
    Response.LogLocation log = recreateLog(createLogWithTwoRecords());
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("key-conditions", "true")));
    var session = awaitResult(cluster.client.getAsyncClient().openSession(log, "", TIMEOUT));

    assertThat(awaitResult(session.appendAll(AtomicAppends.createAppend(1, List.of("key"), endOffset, keyOffset))))
        .isEqualTo(2);
    assertThatThrownBy(
        () -> awaitResult(session.appendAll(AtomicAppends.createAppend(2, List.of("key"), endOffset, keyOffset))))
        .cause().hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);
  }

  @Test
  void keepsTheEndOffsetThroughAnEmptyLogAndAnExplicitFirstOffset() {
    startCluster(5, 5);
    removeLog(recreateLog(createLogWithTwoRecords()));
    Response.LogLocation fromZero =
        awaitResult(cluster.client.getAsyncClient().createLog("orders", Map.of(), Optional.of(0L), 0, TIMEOUT));

    assertThat(appendValue(fromZero, "new")).isZero();
    assertThat(recreateLog(fromZero).firstOffset()).isEqualTo(2);
  }

  @Test
  void keepsTheEndOffsetInCatalogSnapshots() {
    cluster = new LargeCluster(5, 5, 3, Map.of("catalog-snapshot-records", "1"));
    removeLog(createLogWithTwoRecords());
    for (int round = 0; round < 3; round++) {
      appendMetadataRecords(10);
      cluster.runFor(Duration.ofSeconds(2));
    }
    rebootAllHosts();

    assertThat(createLog("orders").firstOffset()).isEqualTo(2);
  }

  @Test
  void keepsTheEndOffsetOfADeletionThatTheControllerFinishes() {
    startCluster(5, 5);
    commitCommand(createLogWithTwoRecords(), new PolicyCommand.MarkDeleted());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(createLog("orders").firstOffset()).isEqualTo(2);
  }

  @Test
  void startsBeyondAnyEndOfALogWhoseReplicasAreAllLost() {
    startCluster(5, 10);
    moveLog(createLogWithTwoRecords(), JOINED_IDS);
    JOINED_IDS.forEach(nodeId -> cluster.getNode(nodeId).eraseDisk());
    JOINED_IDS.forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(appendValue(recreateLog(resolveLog("orders")), "new")).isEqualTo(100_000_000_000_000L);
  }

  @Test
  void keepsTheFirstOffsetOfALogThatARestoredCatalogAdopts() {
    startCluster(5, 10);
    backUpNodes(FOUNDER_IDS);
    moveLog(recreateLog(createLogWithTwoRecords()), JOINED_IDS);
    appendValue(resolveLog("orders"), "new");

    restoreBackups();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(resolveLog("orders").firstOffset()).isEqualTo(2);
    assertThat(readValues(resolveLog("orders"))).containsExactly("new");
  }

  private Response.LogLocation createLogWithTwoRecords() {
    Response.LogLocation log = createLog("orders");
    List.of("a", "b").forEach(value -> appendValue(log, value));
    return log;
  }

  private void removeLog(Response.LogLocation log) {
    awaitResult(cluster.client.getAsyncClient().deleteLog(log, TIMEOUT));
  }

  private Response.LogLocation recreateLog(Response.LogLocation log) {
    removeLog(log);
    return createLog(log.name());
  }
}
