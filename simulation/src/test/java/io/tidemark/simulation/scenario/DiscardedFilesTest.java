package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A voter is restored from before its last rejoin and is copied anew, but the leader's entries do not reach it. */
class DiscardedFilesTest extends Scenario {
  private final SimulatedFileSystem fileSystem = nodeB.getFileSystem();
  private final Path discardedPath = nodeB.getReplicaPath(logId).resolveSibling(logId + ".discarded");

  DiscardedFilesTest() {
    super(SimulatedCluster.builder().nodeSetting("shared-flush", "always"));
    producer.appendSegments(8);
    producer.appendRecord();
    cluster.awaitConvergence(logId);
    SimulatedFileSystem.Image backup = fileSystem.copyImage();
    nodeB.losePower();
    nodeB.start();
    cluster.awaitConvergence(logId);
    nodeB.restoreDisk(backup);
    filter.holdMessagesTo(nodeB, ConsensusMessage.AppendEntries.class);
    nodeB.start();
    runUntil("an empty replica",
        () -> nodeB.findReplica(logId).filter(replica -> replica.getRaft().isLost()).isPresent());
  }

  @Test
  void keepsRecordsThroughPowerLossUntilNewCopyIsDurable() {
    nodeB.losePower();
    startNode(nodeB);
    cluster.runFor(OBSERVATION_TIME);

    assertThat(getCommittedLog().listRecords()).isNotEmpty().allMatch(record -> isInDiscardedFiles(record.value()));

    removeFaults();
    runUntil("the deletion of the discarded files", () -> !hasDiscardedFiles());
    assertThat(nodeB.isActive(logId)).isTrue();
  }

  @Test
  void completesCopyOnFileSystemThatCannotHoldBoth() {
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes() + SEGMENT_BYTES);

    removeFaults();
    runUntil("the activation", () -> nodeB.isActive(logId));

    assertThat(hasDiscardedFiles()).isFalse();
    fileSystem.setCapacityBytes(1L << 40);
  }

  private boolean hasDiscardedFiles() {
    return fileSystem.listFiles().stream().anyMatch(file -> file.startsWith(discardedPath));
  }

  private boolean isInDiscardedFiles(byte[] value) {
    ByteBuffer expected = ByteBuffer.wrap(value);
    return fileSystem.listFiles().stream().filter(file -> file.startsWith(discardedPath))
        .flatMap(file -> fileSystem.readDurable(file).stream())
        .anyMatch(content -> IntStream.rangeClosed(0, content.limit() - value.length)
            .anyMatch(position -> content.slice(position, value.length).equals(expected)));
  }
}
