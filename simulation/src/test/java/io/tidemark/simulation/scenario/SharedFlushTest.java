package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Records that are acknowledged from a shared segment are as safe as those in their log's own. */
class SharedFlushTest extends Scenario {
  SharedFlushTest() {
    super(SimulatedCluster.builder().nodeSetting("shared-flush", "always").nodeSetting("tail-cache-bytes", "64KiB")
        .nodeSetting("shared-segment-bytes", "0"));
  }

  @Test
  void keepsAcknowledgedRecordsWhenAllNodesLosePower() {
    producer.appendFor(ofMillis(300));
    producer.awaitAcknowledgements();
    assertThat(nodeA.getFileSystem().listFiles()).anyMatch(file -> file.toString().endsWith(".shared"));

    losePowerAndRestartAll();

    producer.verifyAcknowledgedRecords(readRecords(nodeB, 0), 0);
  }

  @Test
  void keepsRecordOfQuietLogWhileAnotherFillsTheSharedSegments() {
    Producer busyProducer = new Producer(cluster, client,
        cluster.createLog("busy", Map.of("max-bytes", "64MiB", "segment-bytes", "1MiB")));
    producer.appendRecord();
    producer.appendRecord();

    for (int count = 0; count < 60; count++) {
      cluster.awaitResult(busyProducer.startAppend(Producer.LARGE_VALUE_BYTES));
    }
    losePowerAndRestartAll();

    producer.verifyAcknowledgedRecords(readRecords(nodeB, 0), 0);
  }

  @Test
  void restartedProcessIsActiveWithEntriesFromSharedSegments() {
    producer.appendFor(ofMillis(100));
    producer.awaitAcknowledgements();
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::kill);

    startNode(nodeA);

    assertThat(getStatus(nodeA).state()).isEqualTo(ReplicaStatus.State.ACTIVE);
    producer.appendRecord();
  }

  @Test
  void restartedVoterKeepsVoteThatOnlyTheSharedTableHolds() {
    long term = getStatus(nodeA).term();
    filter.allowCampaignsOnlyBy(nodeB);
    MessageRule votes = filter.holdMessagesTo(nodeB, ConsensusMessage.Vote.class);
    nodeA.kill();
    runUntil("the three votes", () -> votes.getMatchCount() == 3);

    restartNode(nodeC);

    assertThat(getStatus(nodeC).term()).isEqualTo(term + 1);
    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.ACTIVE);
  }
}
