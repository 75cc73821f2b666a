package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowReadTest extends Scenario {
  SlowReadTest() {
    super(SimulatedCluster.builder().nodeSetting("max-unflushed-bytes", "1MiB"));
  }

  @Test
  void servesAppendsAndTailReadersWhileCatchUpReadsAreBlocked() {
    nodeE.kill();
    writeRecordsToDiskOnly();
    TailReader tailReader = new TailReader(this, getCommittedLog().getCommitOffset());
    tailReader.awaitServingNode();
    cluster.getNodes().forEach(SimulatedNode::stallReads);
    startNode(nodeE);
    TailReader catchUpReader = new TailReader(this, 0);
    cluster.runFor(ofMillis(100));

    for (int count = 0; count < 100; count++) {
      long offset = producer.appendRecord();
      cluster.runUntil("the delivery of offset " + offset, () -> tailReader.nextOffset > offset, NORMAL_LATENCY);
    }

    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    assertThat(catchUpReader.nextOffset).isZero();
    assertThat(getStatus(nodeE).durableOffset()).isZero();
    removeFaults();
    catchUpReader.awaitEndOfLog();
  }

  @Test
  void continuesOtherReadsAndAppendsWhenReadsAreCancelledAndLeaderChanges() {
    filter.isolateNodes(nodeE);
    writeRecordsToDiskOnly();
    cluster.getNodes().forEach(SimulatedNode::stallReads);
    filter.removePartition();
    List<TailReader> readers = Stream.generate(() -> new TailReader(this, 0)).limit(20).toList();
    cluster.runFor(ofMillis(200));

    readers.subList(0, 10).forEach(reader -> reader.subscription.close());
    transferLeadership(nodeB);
    producer.appendRecord();
    removeFaults();

    readers.subList(10, 20).forEach(TailReader::awaitEndOfLog);
    assertThat(readers.subList(0, 10)).allMatch(reader -> reader.nextOffset == 0);
  }

  @Test
  void movesTailReaderAwayFromFollowerWhoseDiskHangs() {
    TailReader reader = new TailReader(this, 0);
    SimulatedNode follower = reader.awaitServingNode();
    assertThat(follower).isNotSameAs(nodeA);
    follower.stallDisk();

    // This exceeds max-unflushed-bytes, so the follower stops receiving entries.
    for (int count = 0; count < 16; count++) {
      cluster.awaitResult(producer.startAppend(128 << 10));
    }

    // The client's own check for a stalled subscription takes at least 6 s.
    cluster.runFor(OBSERVATION_TIME);
    assertThat(reader.nextOffset).isEqualTo(16);
    assertThat(getStatus(follower).visibleOffset()).isLessThan(16);
  }

  @Test
  void movesCatchUpReaderAwayFromReplicaWhoseReadsHang() {
    writeRecordsToDiskOnly();
    TailReader reader = new TailReader(this, 0);

    reader.awaitServingNode().stallReads();

    reader.awaitEndOfLog();
    assertThat(reader.subscribeCount).isEqualTo(2);
  }

  @Test
  void replacesNewLeaderThatCannotReadTheEntriesThatEveryFollowerLacks() {
    producer.appendRecord();
    cluster.awaitConvergence(logId);
    filter.isolateNodes(nodeA);
    producer.startAppend(100);
    runUntil("the flush of the entry", () -> getStatus(nodeA).durableOffset() == 2);
    filter.allowCampaignsOnlyBy(nodeA);
    // Without its witness, the replica's commit point is below entries that every follower has.
    nodeA.losePower();
    startNode(nodeA);
    nodeA.stallReads();
    filter.removePartition();
    electLeader(nodeA);
    filter.removeAllRules();

    producer.appendRecord();

    assertThat(isLeader(nodeA)).isFalse();
  }

  /** Appends records, and runs until they have left the replicas' memory. */
  private void writeRecordsToDiskOnly() {
    producer.appendSegments(8);
    cluster.runFor(OBSERVATION_TIME);
  }

}
