package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged replica asks a peer for a repair, and that peer's disk is from a history that a restore has discarded. */
class DiscardedRepairTest extends RestoreScenario {
  private static final int RECORD_COUNT = 20;

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".checkpoint"})
  void copiesNothingFromDiscardedHistory(String suffix) {
    startCluster(5, 5);
    Response.LogLocation log = awaitResult(cluster.client.getAsyncClient().createLog("payments",
        Map.of("max-bytes", "8MiB", "segment-bytes", "16KiB"), TIMEOUT));
    backUpNodes(FOUNDER_IDS);
    restoreBackups();
    appendValues(log, "d");
    SimulatedFileSystem.Image discarded = cluster.getNode(1).getFileSystem().copyImage();
    restoreBackups();
    appendValues(log, "c");
    SimulatedNode damaged = cluster.getNode(2);
    cluster.getNodes().forEach(SimulatedNode::kill);
    Path file = damaged.getFileSystem().listFiles().stream()
        .filter(path -> path.startsWith(damaged.getReplicaPath(log.logId())) && path.toString().endsWith(suffix))
        .sorted(Comparator.naturalOrder()).toList().get(2);
    ByteBuffer original = readFile(damaged, file);
    damaged.flipBit(file, suffix.equals(".segment") ? 1000 : 30);
    ByteBuffer damagedContent = readFile(damaged, file);
    cluster.getNode(1).restoreDisk(discarded);

    List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(readFile(damaged, file)).as("the file without a peer of its history").isEqualTo(damagedContent);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(readFile(damaged, file)).isEqualTo(original);
    assertThat(readValues(log, 2)).hasSize(RECORD_COUNT).allMatch(value -> value.startsWith("c"));
  }

  private void appendValues(Response.LogLocation log, String character) {
    for (int index = 0; index < RECORD_COUNT; index++) {
      appendValue(log, character.repeat(5000));
    }
    cluster.runFor(Duration.ofSeconds(3));
  }

  private static ByteBuffer readFile(SimulatedNode node, Path file) {
    ByteBuffer stored = node.getFileSystem().readDurable(file).orElseThrow();
    // A segment's unused space may be freed.
    stored.limit(Math.min(stored.limit(), 16 << 10));
    return ByteBuffer.allocate(stored.remaining()).put(stored).flip();
  }
}
