package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read replica that is behind the floor continues from a voter's state checkpoint. */
class StreamSnapshotTest extends MoveScenario {
  @Test
  void learnsActivationsOfEntriesThatCheckpointReplaces() {
    SimulatedNode readReplica = findSpareBeside(nodeB);
    startMove(List.of(), List.of(readReplica), List.of());
    awaitPlacement();
    cluster.awaitConvergence(logId);
    readReplica.kill();
    nodeC.losePower();
    nodeC.start();
    runUntil("the rejoin", () -> nodeC.isActive(logId));
    deleteExistingEntries();
    cluster.runFor(OBSERVATION_TIME);

    readReplica.start();
    cluster.awaitConvergence(logId);

    ByteBuffer hardState =
        readReplica.getFileSystem().readDurable(readReplica.getReplicaPath(logId).resolve("hard-state")).orElseThrow();
    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isOne();
    assertThat(IntStream.rangeClosed(0, hardState.limit() - Long.BYTES).mapToLong(hardState::getLong))
        .contains(getStatus(nodeC).nonce());
  }
}
