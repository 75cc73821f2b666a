package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that coalesce send fewer messages, and still serve readers promptly and replace a failed leader. */
class CoalescingTest extends Scenario {
  private final Set<Integer> notifiedNodeIds = new HashSet<>();

  CoalescingTest() {
    super(SimulatedCluster.builder().nodeSetting("coalescing", "always"));
  }

  @BeforeEach
  void observeCommitNotices() {
    producer.appendFor(ofMillis(200));
    producer.awaitAcknowledgements();
    cluster.getNetwork().addObserver(frame -> frame.findConsensusBody(logId, ConsensusMessage.Heartbeat.class)
        .filter(heartbeat -> !heartbeat.replyRequired()).ifPresent(_ -> notifiedNodeIds.add(frame.receiverId())));
  }

  @Test
  void commitsOnFollowersWithoutCommitNotices() {
    long offset = producer.appendRecord();
    cluster.runFor(ofMillis(100).plus(NORMAL_LATENCY));

    assertThat(notifiedNodeIds).isEmpty();
    assertThat(getRaft(nodeB).getWatermarks().getVisible().getOffset()).isEqualTo(offset + 1);
  }

  @Test
  void sendsLateCommitToFollowersBeforeSleeping() {
    cluster.getNodes().forEach(SimulatedNode::stallDisk);
    var offset = producer.startAppend();
    cluster.runFor(ofMillis(330));
    cluster.getNodes().forEach(SimulatedNode::resumeDisk);

    cluster.runFor(ofMillis(100).plus(NORMAL_LATENCY));

    assertThat(offset).isCompletedWithValue(getRaft(nodeB).getWatermarks().getVisible().getOffset() - 1);
  }

  @Test
  void sendsCommitNoticesOnlyToFollowerWithSubscriber() {
    TailReader reader = new TailReader(this, 0);
    reader.awaitEndOfLog();
    notifiedNodeIds.clear();

    for (int count = 0; count < 10; count++) {
      long offset = producer.appendRecord();
      cluster.runFor(NORMAL_LATENCY);
      assertThat(reader.nextOffset).isEqualTo(offset + 1);
    }

    assertThat(notifiedNodeIds).containsExactly(reader.servingNodeId);
  }

  @Test
  void passesReadBarrierOnFollowerWithoutWaitingForPeriodicHeartbeat() {
    for (int count = 0; count < 10; count++) {
      long offset = producer.appendRecord();
      var response = sendRequest(nodeB, new LogRequest.Inspect(logId, new Query.GetOffsets()));
      cluster.runFor(NORMAL_LATENCY);

      assertThat(response).isCompletedWithValue(new Response.Offsets(0, offset + 1));
    }
  }

  @Test
  void replacesPausedLeaderAfterTheConfiguredElectionTimeout() {
    long campaignCount = countEvents(ReplicaEvent.CAMPAIGN_STARTED);
    producer.appendRecord();

    nodeA.pause();
    cluster.runFor(ofMillis(280));

    assertThat(countEvents(ReplicaEvent.CAMPAIGN_STARTED)).isEqualTo(campaignCount);
    cluster.runUntil("another leader", () -> cluster.getMembers(logId).stream()
        .anyMatch(node -> node != nodeA && isLeader(node)), ofMillis(20).plus(NORMAL_LATENCY));
  }
}
