package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DurabilityTest extends Scenario {
  @Test
  void keepsAcknowledgedRecordsWhenAllNodesLosePowerDuringStalls() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.stallDisk();
      producer.appendFor(ofMillis(300));
      node.resumeDisk();
    }
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::stallDisk);
    producer.appendFor(ofMillis(200));

    losePowerAndRestartAll();

    producer.awaitAcknowledgements();
    assertThat(readRecords(nodeA, 0)).hasSize(170);
  }

  @Test
  void formsNoMajorityFromRebootedReplicaAndTwoStaleOnes() {
    filter.isolateNodes(nodeD, nodeE);
    producer.appendRecord();
    nodeC.losePower();
    List.of(nodeA, nodeB).forEach(SimulatedNode::pause);
    filter.isolateNodes(nodeA, nodeB);
    startNode(nodeC);

    assertNoneIsElected(nodeC, nodeD, nodeE);
  }

  @Test
  void acknowledgesNothingOnFewerThanThreeReplicas() {
    filter.isolateNodes(nodeE);
    producer.appendRecord();
    filter.isolateNodes(nodeD, nodeE);
    producer.appendRecord();
    filter.isolateNodes(nodeA, nodeB);
    CompletableFuture<Long> onTwoReplicas = producer.startAppend();
    cluster.runFor(ofMillis(100));
    filter.isolateNodes(nodeA);
    CompletableFuture<Long> onOneReplica = producer.startAppend();
    cluster.runFor(ofMillis(100));

    assertThat(getStatus(nodeA).durableOffset()).isEqualTo(4);
    assertThat(List.of(onTwoReplicas, onOneReplica)).noneMatch(CompletableFuture::isDone);
    nodeA.losePower();
    assertThat(cluster.awaitResult(onOneReplica)).isEqualTo(3);
  }

  @Test
  void keepsAcknowledgedRecordsWhenPowerFailsAtEachStepOfSegmentCreationAndDeletion() {
    updateSettings(Map.of("snapshot-policy", "position", "retain-bytes", "64KiB"));
    producer.appendSegments(6);
    for (int operationCount = 0; operationCount < 40; operationCount++) {
      for (SimulatedNode node : cluster.getNodes()) {
        node.crashAfterDiskOperations(operationCount, true);
      }
      long deadlineNanos = cluster.getScheduler().getNowNanos() + TIMEOUT.toNanos();
      while (cluster.getNodes().stream().filter(SimulatedNode::isRunning).count() >= 3) {
        assertThat(cluster.getScheduler().getNowNanos()).as("time until three nodes crash").isLessThan(deadlineNanos);
        producer.startAppend(Producer.LARGE_VALUE_BYTES);
        cluster.runFor(ofMillis(10));
      }

      losePowerAndRestartAll();

      producer.awaitAcknowledgements();
      cluster.awaitConvergence(logId);
    }
    assertThat(getStatus(nodeA).firstStoredOffset()).isGreaterThan(40);
  }

  @Test
  void stopsNodeInsteadOfRetryingFailedFlush() {
    filter.isolateNodes(nodeD, nodeE);
    nodeC.getFileSystem().failNextFlush();

    CompletableFuture<Long> append = producer.startAppend(Producer.LARGE_VALUE_BYTES);
    cluster.runFor(OBSERVATION_TIME);

    assertThat(append).isNotDone();
    assertThat(nodeC.isRunning()).isFalse();
    // The restarted node is needed for the commit, so it must hold the record on its disk and not only in a cache.
    startNode(nodeC);
    assertThat(cluster.awaitResult(append)).isZero();
    losePowerAndRestartAll();
  }

  @Test
  void convergesAfterLeadersAlternateWithUncommittedSuffixes() {
    producer.appendRecord();
    long sessionId = openSession();
    cluster.awaitConvergence(logId);
    MessageRule replication = filter.holdMessages(ConsensusMessage.AppendEntries.class, _ -> true);
    sendBatch(nodeA, sessionId, 0, 100);
    runUntil("the uncommitted record", () -> getStatus(nodeA).durableOffset() == 2);
    for (int round = 0; round < 2; round++) {
      filter.isolateNodes(nodeA);
      electLeader(nodeB);
      filter.isolateNodes(nodeB);
      electLeader(nodeA);
    }
    filter.isolateNodes(nodeA);
    electLeader(nodeB);
    long truncationCount = countEvents(ReplicaEvent.SUFFIX_TRUNCATED);

    replication.remove();
    assertThat(producer.appendRecord()).isEqualTo(1);
    filter.removePartition();
    cluster.awaitConvergence(logId);

    assertThat(countEvents(ReplicaEvent.SUFFIX_TRUNCATED)).isEqualTo(truncationCount + 1);
    assertThat(getRaft(nodeA).getTail()).isEqualTo(getRaft(nodeB).getTail());
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void doesNotCommitEntryOfEarlierTermByCountingItsReplicas() {
    long sessionId = openSession();
    cluster.awaitConvergence(logId);
    long firstTerm = getStatus(nodeA).term();
    filter.holdMessages(ConsensusMessage.AppendEntries.class,
        frame -> Entry.readAll(frame.payload()).stream().anyMatch(entry -> entry.header().term() > firstTerm));
    filter.isolateNodes(nodeA, nodeB);
    // The record fills a message, so it is replicated without the entry that follows it.
    sendBatch(nodeA, sessionId, 0, 1 << 20);
    runUntil("the record on two disks",
        () -> getStatus(nodeA).durableOffset() == 1 && getStatus(nodeB).durableOffset() == 1);
    electLeader(nodeE);
    filter.isolateNodes(nodeE);
    electLeader(nodeA);
    runUntil("the record on four disks",
        () -> getStatus(nodeC).durableOffset() == 1 && getStatus(nodeD).durableOffset() == 1);
    cluster.runFor(ofMillis(200));

    assertThat(getStatus(nodeA).commitOffset()).isZero();
    nodeA.kill();
    filter.removeAllRules();
    electLeader(nodeE);
    assertThat(producer.appendRecord()).as("the offset of the replaced record").isZero();
  }
}
