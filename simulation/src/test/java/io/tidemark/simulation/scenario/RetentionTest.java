package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.client.BelowFloorException;
import io.tidemark.client.ConsumerEvictedException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetentionTest extends Scenario {
  private static final String CONSUMER = "indexer";

  @Test
  void refusesRegistrationOrKeepsItsRecordsWhenItRacesWithTrim() {
    Set<Boolean> outcomes = new TreeSet<>();
    for (int leadMicros = -4_000; leadMicros <= 4_000; leadMicros += 500) {
      long oldFloorOffset = trimLog();
      producer.appendSegments(2);
      long snapshotOffset = publishSnapshot();
      Command register = new ConsumerCommand.RegisterConsumer(CONSUMER, oldFloorOffset, false, "", "");
      Command trim = new PolicyCommand.Trim(snapshotOffset - 1);

      CompletableFuture<Response> first = sendCommand(nodeA, leadMicros >= 0 ? register : trim);
      cluster.runFor(Duration.ofNanos(1_000L * Math.abs(leadMicros)));
      CompletableFuture<Response> second = sendCommand(nodeA, leadMicros >= 0 ? trim : register);
      cluster.awaitResult(CompletableFuture.allOf(first, second));

      Response registration = (leadMicros >= 0 ? first : second).join();
      outcomes.add(registration instanceof Failure);
      if (registration instanceof Failure failure) {
        assertThat(failure.code()).isEqualTo(ErrorCode.BELOW_FLOOR);
      } else {
        assertThat(readRecords(nodeA, oldFloorOffset)).hasSize(4);
        commitCommand(new ConsumerCommand.UnregisterConsumer(CONSUMER));
      }
    }
    assertThat(outcomes).containsExactly(false, true);
  }

  @Test
  void recoversNoCheckpointBelowFloorAfterPowerLoss() {
    registerConsumer(CONSUMER, false);
    producer.appendSegments(8);
    publishSnapshot();
    List.of(nodeA, nodeB).forEach(SimulatedNode::stallDisk);
    commitCommand(createCheckpoint(CONSUMER, 6));
    assertThat(trimLog()).isEqualTo(6);
    nodeC.stallDisk();
    sendCommand(nodeA, createCheckpoint(CONSUMER, 12));
    sendCommand(nodeA, new PolicyCommand.Trim(12));
    cluster.runFor(ofMillis(200));
    assertThat(getStatus(nodeE).firstStoredOffset()).isBetween(1L, 6L);

    losePowerAndRestartAll();

    ConsumerInfo consumer = getConsumer();
    assertThat(consumer.checkpointOffset()).isIn(6L, 12L);
    assertThat(cluster.getNodes()).allSatisfy(
        node -> assertThat(readRecords(node, consumer.checkpointOffset()).getLast().offset()).isEqualTo(15));
  }

  @Test
  void reportsEvictionAfterAllNodesLosePower() {
    updateSettings(Map.of("max-bytes", "1MiB", "snapshot-policy", "position"));
    registerConsumer(CONSUMER, true);
    producer.appendSegments(100);
    ConsumerInfo evicted = getConsumer();
    assertThat(evicted.state()).isEqualTo(ConsumerInfo.State.EVICTED);

    losePowerAndRestartAll();

    ConsumerEvictedException failure = catchThrowableOfType(ConsumerEvictedException.class,
        () -> commitCommand(new ConsumerCommand.OpenConsumer(CONSUMER)));
    MissingRange missing = failure.getFailure().missingRange().orElseThrow();
    assertThat(missing.decisionId()).isEqualTo(evicted.evictionDecisionId()).isPositive();
    assertThat(missing.snapshot().orElseThrow().offset()).isGreaterThanOrEqualTo(missing.floorOffset());
  }

  @Test
  void holdsFloorAtCheckpointOfDisconnectedConsumer() {
    updateSettings(Map.of("retain-bytes", "32KiB", "snapshot-policy", "position"));
    registerConsumer(CONSUMER, false);
    registerConsumer("exporter", false);
    producer.appendSegments(2);
    commitCommand(createCheckpoint(CONSUMER, 3));

    for (int week = 0; week < 4; week++) {
      cluster.getNodes().forEach(node -> node.shiftWallClock(Duration.ofDays(7)));
      producer.appendSegments(4);
      commitCommand(createCheckpoint("exporter", getCommittedLog().getCommitOffset()));
      cluster.runFor(ofSeconds(1));
    }

    assertThat(trimLog()).isEqualTo(3);
    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(readRecords(node, 3)).hasSize(33));
  }

  @Test
  void evictsAndExpiresNothingWhenBlockedLeaderResumes() {
    updateSettings(Map.of("max-bytes", "1MiB", "snapshot-policy", "position"));
    registerConsumer(CONSUMER, true);
    producer.appendSegments(75);
    nodeA.stallDisk();
    nodeA.pause();
    electLeader(nodeB);
    // With the checkpoint that the old leader knows, the log would pass the eviction threshold.
    for (int round = 0; round < 4; round++) {
      commitCommand(createCheckpoint(CONSUMER, getCommittedLog().getCommitOffset()));
      producer.appendSegments(5);
      cluster.runFor(ofSeconds(10));
    }

    nodeA.shiftWallClock(Duration.ofDays(1));
    removeFaults();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(getConsumer().state()).isEqualTo(ConsumerInfo.State.REGISTERED);
    assertThat(producer.appendRecord()).as("the next offset of the same session").isEqualTo(190);
  }

  @Test
  void cutsOnlyUpToSnapshotAndNamesItToReaderBelowFloor() {
    updateSettings(Map.of("retain-bytes", "32KiB"));
    producer.appendSegments(6);
    assertThat(trimLog()).isZero();
    long snapshotOffset = publishSnapshot();
    producer.appendSegments(6);

    assertThat(trimLog()).isEqualTo(snapshotOffset);
    BelowFloorException failure = catchThrowableOfType(BelowFloorException.class, () -> readRecords(nodeE, 0));
    assertThat(failure.getFailure().missingRange().flatMap(MissingRange::snapshot).map(SnapshotInfo::offset))
        .hasValue(snapshotOffset);
  }

  @Test
  void deletesNothingWithoutMajority() {
    producer.appendSegments(4);
    long snapshotOffset = publishSnapshot();
    cluster.awaitConvergence(logId);
    filter.isolateNodes(nodeA, nodeB);

    CompletableFuture<Response> trim = sendCommand(nodeA, new PolicyCommand.Trim(snapshotOffset));
    cluster.runFor(OBSERVATION_TIME);

    assertThat(cluster.awaitResult(trim)).isInstanceOf(Failure.class);
    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(getStatus(node).firstStoredOffset()).isZero());
  }

  private void registerConsumer(String name, boolean evictable) {
    commitCommand(new ConsumerCommand.RegisterConsumer(name, 0, evictable, "", ""));
  }

  private ConsumerInfo getConsumer() {
    var list = (ConsumerResponse.ConsumerList) cluster.awaitResult(client.queryLog(log, new Query.ListConsumers()));
    return list.consumers().getFirst();
  }

  private static Command createCheckpoint(String name, long offset) {
    return new ConsumerCommand.Checkpoint(name, ConsumerCommand.Checkpoint.ANY_EPOCH, offset);
  }
}
