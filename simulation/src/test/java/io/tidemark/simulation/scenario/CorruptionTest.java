package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.cluster.FileDamage;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionTest extends Scenario {
  private final byte[] snapshotContent = new byte[100_000];
  private final SnapshotInfo snapshot;

  CorruptionTest() {
    new SplittableRandom(1).nextBytes(snapshotContent);
    producer.appendSegments(5);
    snapshot = cluster.awaitResult(client.uploadSnapshot(log, 4, "ledger", snapshotContent));
    cluster.runFor(OBSERVATION_TIME);
  }

  @Test
  void losesNothingWhenReplicaWithDamagedFilesIsElected() {
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::kill);
    // With its newest segment intact, nodeB matches its durability marker and can win at once. nodeC loses its whole
    // log.
    Path newestSegment = listFiles(nodeB, ".segment").getLast();
    Path newestCheckpoint = listFiles(nodeB, ".checkpoint").getLast();
    listFiles(nodeB, "").stream().filter(file -> !file.equals(newestSegment) && !file.equals(newestCheckpoint))
        .forEach(file -> damageFile(nodeB, file));
    listFiles(nodeC, "").forEach(file -> damageFile(nodeC, file));
    nodeB.start();
    nodeC.start();
    nodeA.start();

    electLeader(nodeB);

    assertThat(readRecords(nodeB, 0)).hasSize(10);
    assertThat(cluster.awaitResult(client.downloadSnapshot(log, snapshot))).isEqualTo(snapshotContent);
    assertThat(producer.appendRecord()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".checkpoint", "snapshot-"})
  void repairsDamagedFileFromPeersByScrubAfterStart(String namePart) {
    nodeE.kill();
    Path file = listFiles(nodeE, namePart).getFirst();
    ByteBuffer original = copyContent(file);
    damageFile(nodeE, file);

    startNode(nodeE);

    runUntil("the repair of " + file, () -> hasContent(file, original));
    assertThat(nodeE.isActive(logId)).isTrue();
  }

  @Test
  void repairsSnapshotThatScrubReadsBeforeReplayReachesItsManifest() {
    // nodeE stores the snapshot, and gets no entry from the leader until its scrub has read that file.
    CompletableFuture<?> upload = client.uploadSnapshot(log, 8, "ledger", snapshotContent);
    runUntil("the start of the upload on nodeE",
        () -> !nodeE.findReplica(logId).orElseThrow().getRetention().getSnapshots().listUploads().isEmpty());
    filter.holdMessages(ConsensusMessage.AppendEntries.class, frame -> frame.receiverId() == nodeE.getNodeId());
    cluster.awaitResult(upload);
    cluster.runFor(NORMAL_LATENCY);
    nodeE.kill();
    Path file = listFiles(nodeE, "snapshot-").get(1);
    ByteBuffer original = copyContent(file);
    damageFile(nodeE, file);
    startNode(nodeE);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getRaft(nodeE).getTail().getIndex()).isLessThan(getCommittedLog().getCommitIndex());

    filter.removeAllRules();

    runUntil("the repair of " + file, () -> hasContent(file, original));
  }

  @Test
  void repairsDamagedSegmentOfRunningNodeWithoutAnyReader() {
    Path file = listFiles(nodeE, ".segment").get(1);
    ByteBuffer original = copyContent(file);

    damageFile(nodeE, file);

    cluster.runUntil("the repair of " + file, () -> hasContent(file, original), Duration.ofMinutes(2));
  }

  @Test
  void rebuildsEmptiedReplicaFromLeaderWithDamagedSegment() {
    listFiles(nodeA, ".segment").forEach(file -> damageFile(nodeA, file));
    nodeE.eraseDisk();

    startNode(nodeE);

    assertThat(readRecords(nodeE, 0)).hasSize(10);
    assertThat(listFiles(nodeE, "snapshot-")).hasSize(1);
  }

  @Test
  void resumesReplayBlockedByDamagedAppliedEntryThatPeersDeleted() {
    // nodeE stores an entry without its commit, so after a restart it has to read that entry from the segment.
    filter.allowCampaignsOnlyBy(nodeA);
    filter.isolateNodes(nodeA, nodeE);
    producer.startAppend();
    runUntil("the flush of the record on nodeE", () -> getStatus(nodeE).durableOffset() == 11);
    filter.isolateNodes(nodeE);
    producer.awaitAcknowledgements();
    restartNode(nodeE);
    cluster.runFor(OBSERVATION_TIME);
    nodeE.stallReads();
    damageFile(nodeE, listFiles(nodeE, ".segment").getLast());
    // A follower wakes a sleeping leader with its pre-vote, so those must pass again too.
    filter.removeAllRules();
    updateSettings(Map.of("snapshots-per-kind", "1"));
    deleteExistingEntries();
    cluster.runFor(OBSERVATION_TIME);
    assertThat(getStatus(nodeE).visibleOffset()).isEqualTo(10);

    nodeE.resumeDisk();

    long commitOffset = getCommittedLog().getCommitOffset();
    runUntil("the replay on nodeE",
        () -> nodeE.findStatus(logId).filter(status -> status.visibleOffset() == commitOffset).isPresent());
  }

  @Test
  void rebuildsLeaderWithoutOldestFilesWhileFollowerInItsRackNeedsThem() {
    List<SimulatedNode> rack = cluster.getNodes().stream()
        .filter(node -> node.getInfo().rack().equals(cluster.getNode(1).getInfo().rack())).toList();
    SimulatedNode damaged = rack.getFirst();
    SimulatedNode lagging = rack.getLast();
    deleteExistingEntries();
    producer.appendSegments(2);
    cluster.awaitConvergence(logId);
    lagging.kill();
    producer.appendSegments(4);
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (String suffix : List.of(".segment", ".checkpoint")) {
      listFiles(damaged, suffix).reversed().stream().skip(2)
          .forEach(file -> damaged.damageFile(file, FileDamage.DELETED));
    }
    filter.allowCampaignsOnlyBy(damaged);
    cluster.getNodes().forEach(SimulatedNode::start);
    electLeader(damaged);
    assertThat(getStatus(damaged).firstStoredOffset()).isGreaterThan(getStatus(lagging).durableOffset());

    filter.removeAllRules();

    cluster.awaitConvergence(logId);
    assertThat(getStatus(damaged).firstStoredOffset()).isLessThanOrEqualTo(getStatus(damaged).floorOffset());
  }

  private List<Path> listFiles(SimulatedNode node, String namePart) {
    return node.getFileSystem().listFiles().stream().filter(file -> file.startsWith(node.getReplicaPath(logId))
        && file.getFileName().toString().contains(namePart) && node.getFileSystem().getFileSize(file) > 0).sorted()
        .toList();
  }

  /** Position 300 is within the first entry of a segment. */
  private static void damageFile(SimulatedNode node, Path file) {
    node.flipBit(file, Math.min(300, node.getFileSystem().getFileSize(file) / 2));
  }

  private ByteBuffer copyContent(Path file) {
    return ByteBuffer.wrap(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
        nodeE.getFileSystem().readDurable(file).orElseThrow())));
  }

  private boolean hasContent(Path file, ByteBuffer expected) {
    return nodeE.getFileSystem().readDurable(file).filter(expected::equals).isPresent();
  }
}
