package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.client.AppendException;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskTest extends Scenario {
  @Test
  void followerAtItsBudgetAppliesCommittedEntriesInsteadOfDroppingTheLaterOnes() {
    updateSettings(Map.of("max-bytes", "1MiB"));
    cluster.awaitResult(producer.startAppend(800 << 10));
    cluster.awaitConvergence(logId);
    nodeE.kill();
    updateSettings(Map.of("max-bytes", "8MiB"));
    runUntil("the new budget", () -> nodeA.findReplica(logId).orElseThrow().getRetention().getBudgetBytes() == 8 << 20);
    producer.appendSegments(30);
    List<Integer> payloadSizes = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.receiverId() == nodeE.getNodeId() && nodeE.findReplica(logId).isPresent()
          && frame.findConsensusBody(logId, ConsensusMessage.AppendEntries.class).isPresent()
          && frame.payload().isReadable()) {
        payloadSizes.add(frame.payload().readableBytes());
      }
    });

    startNode(nodeE);
    cluster.awaitConvergence(logId);

    assertThat(payloadSizes).hasSize(1);
  }

  @Test
  void commitsElectionCheckpointEvictionAndFloorWhenLogFillsEveryDisk() {
    long diskBytes = 20 << 20;
    long budgetBytes = SpaceDivision.computeUsableBytes(diskBytes);
    updateSettings(Map.of("max-bytes", Long.toString(budgetBytes), "segment-bytes", "auto"));
    cluster.getNodes().forEach(node -> node.getFileSystem().setCapacityBytes(diskBytes));
    commitCommand(new ConsumerCommand.RegisterConsumer("indexer", 0, false, "", ""));
    AppendException refusal = catchThrowableOfType(AppendException.class,
        () -> Stream.generate(() -> producer.startAppend(64 << 10)).forEach(cluster::awaitResult));
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.DISK_FULL);

    nodeA.kill();
    cluster.awaitLeader(logId);
    commitCommand(new ConsumerCommand.Checkpoint("indexer", ConsumerCommand.Checkpoint.ANY_EPOCH, 1));
    long snapshotOffset = publishSnapshot();
    commitCommand(new ConsumerCommand.EvictConsumer("indexer", "the disks are full"));

    assertThat(trimLog()).isEqualTo(snapshotOffset);
    assertThat(new Producer(cluster, client, log).appendRecord()).isEqualTo(snapshotOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejoinsOnceUnrelatedFileNoLongerFillsDisk(boolean onLeader) {
    SimulatedNode node = onLeader ? nodeA : nodeE;
    producer.appendSegments(2);
    cluster.awaitConvergence(logId);
    node.getFileSystem().setCapacityBytes(node.getFileSystem().getUsedBytes());
    producer.appendSegments(4);
    runUntil("the failure of the replica", () -> getStatus(node).state() == ReplicaStatus.State.FAILED);
    assertThat(getStatus(node).waitingFor()).contains("the disk is full");

    for (int round = 0; round < 300; round++) {
      cluster.runFor(Duration.ofMillis(10));
      assertThat(getStatus(node).state()).isEqualTo(ReplicaStatus.State.FAILED);
    }
    node.kill();
    node.start();
    producer.appendFor(OBSERVATION_TIME);
    assertThat(node.isRunning()).isTrue();
    node.getFileSystem().setCapacityBytes(1 << 30);

    producer.awaitAcknowledgements();
    cluster.awaitConvergence(logId);
    assertThat(getStatus(node).durableOffset()).isEqualTo(getCommittedLog().getCommitOffset());
  }
}
