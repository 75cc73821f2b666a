package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.network.MessageRule;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointInstallTest extends Scenario {
  CheckpointInstallTest() {
    // A leader sends deleted entries as long as its cache has them.
    super(SimulatedCluster.builder().nodeSetting("tail-cache-bytes", "64KiB"));
  }

  @Test
  void convergesWhenCatchUpOutlastsSeveralCutsWithoutHoldingLeadersFloor() {
    updateSettings(Map.of("snapshot-policy", "position", "retain-bytes", "64KiB"));
    // The follower gets one round trip for each delivery below.
    MessageRule slowLink = filter.holdMessagesTo(nodeE, ConsensusMessage.FromLeader.class);
    filter.allowCampaignsOnlyBy(nodeA);
    filter.isolateNodes(nodeE);
    producer.appendSegments(8);
    filter.removePartition();
    for (int round = 0; round < 12; round++) {
      producer.appendSegments(8);
      cluster.runFor(ofMillis(200));
      slowLink.deliverMessages();
      assertThat(getStatus(nodeA).usedBytes()).isLessThan(128 << 10);
    }
    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isGreaterThan(1);

    for (int round = 0; round < 12; round++) {
      cluster.runFor(ofMillis(200));
      slowLink.deliverMessages();
    }

    assertThat(getStatus(nodeE).visibleOffset()).isEqualTo(getCommittedLog().getCommitOffset());
  }

  @Test
  void installsOnceOnFormerLeaderWhoseUncommittedSuffixPassesCheckpoint() {
    long sessionId = openSession();
    filter.isolateNodes(nodeA);
    for (int sequence = 0; sequence < 64; sequence++) {
      sendBatch(nodeA, sessionId, sequence, SEGMENT_BYTES / 2);
    }
    electLeader(nodeB);
    deleteExistingEntries();
    assertThat(getRaft(nodeA).getTail().getIndex()).isGreaterThan(getRaft(nodeB).getTail().getIndex());

    filter.removePartition();
    cluster.awaitConvergence(logId);
    producer.appendFor(ofSeconds(1));

    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isOne();
    cluster.awaitConvergence(logId);
    assertThat(getStatus(nodeA).durableOffset()).isEqualTo(getCommittedLog().getCommitOffset());
  }

  @Test
  void keepsSessionsThroughCheckpointInstall() {
    filter.isolateNodes(nodeE);
    long sessionId = openSession();
    cluster.awaitResult(sendBatch(nodeA, sessionId, 0, 100));
    deleteExistingEntries();
    filter.removePartition();
    cluster.awaitConvergence(logId);
    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isOne();
    long endOffset = getCommittedLog().getCommitOffset();

    transferLeadership(nodeE);

    assertThat(cluster.awaitResult(sendBatch(nodeE, sessionId, 0, 100))).isEqualTo(new SessionResponse.Appended(0));
    assertThat(cluster.awaitResult(sendBatch(nodeE, sessionId, 1, 100)))
        .isEqualTo(new SessionResponse.Appended(endOffset));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsWithoutOperatorAfterCrashAtEachStepOfInstall(boolean powerLoss) {
    int operationCount = 0;
    for (boolean crashed = true; crashed; operationCount++) {
      filter.isolateNodes(nodeE);
      deleteExistingEntries();
      long endOffset = getCommittedLog().getCommitOffset();
      nodeE.crashAfterDiskOperations(operationCount, powerLoss);

      filter.removePartition();
      runUntil("the crash, or the end of the install",
          () -> !nodeE.isRunning() || getStatus(nodeE).durableOffset() == endOffset);
      crashed = !nodeE.isRunning();
      restartNode(nodeE);

      assertThat(getStatus(nodeE).state()).isEqualTo(
          crashed && powerLoss ? ReplicaStatus.State.RECOVERING : ReplicaStatus.State.ACTIVE);
      cluster.awaitConvergence(logId);
      cluster.awaitConvergence(LogDescriptor.METADATA_LOG_ID);
    }
    assertThat(operationCount).as("disk operations of an install").isGreaterThan(8);
    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isGreaterThanOrEqualTo(operationCount);
  }
}
