package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The cost of many busy logs follows the ticks, and their load causes no election. */
@Tag("long")
class ManyBusyLogsTest extends Scenario {
  private static final int LOG_COUNT = 30;
  /** What the policy chooses for that many logs. */
  private static final Duration TICK = ofMillis(3);
  private static final Duration APPEND_INTERVAL = ofMillis(1);
  private static final Duration SLOW_APPEND_INTERVAL = ofMillis(10);

  private final List<Long> logIds = new ArrayList<>(List.of(logId));
  private final List<Producer> producers = new ArrayList<>(List.of(producer));
  private final List<ConsensusMessage> messages = new ArrayList<>();

  ManyBusyLogsTest() {
    super(SimulatedCluster.builder().nodeSetting("event-loops", "1").nodeSetting("disk-capacity", "16GiB")
        .nodeSetting("leader-balance-interval", "off")
        // A simulated flush never overlaps another, so the disk would never look busy.
        .nodeSetting("shared-flush", "always").maxDiskLatency(ofMillis(1)));
  }

  @BeforeEach
  void startLoad() {
    IntStream.range(1, LOG_COUNT).forEach(index -> {
      Response.LogLocation other = cluster.createLog("other-" + index, Map.of("max-bytes", "64MiB"));
      logIds.add(other.logId());
      producers.add(new Producer(cluster, client, other));
    });
    appendFor(ofMillis(500), SLOW_APPEND_INTERVAL);
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof PeerMessage.Consensus envelope) {
        messages.add(envelope.body());
      }
    });
  }

  @AfterEach
  void awaitAcknowledgements() {
    removeFaults();
    producers.forEach(Producer::awaitAcknowledgements);
  }

  @Test
  void sendsOneFramePerPeerAndTickAndTakesFewTurnsPerEntry() {
    Duration duration = ofMillis(600);
    long startEntryCount = countEntries();
    long startFrameCount = cluster.getNetwork().getConsensusBatchCount();
    long startTurnCount = countTurns();

    appendFor(duration, APPEND_INTERVAL);

    long tickCount = duration.dividedBy(TICK);
    long entryCount = countEntries() - startEntryCount;
    long frameCount = cluster.getNetwork().getConsensusBatchCount() - startFrameCount;
    assertThat(entryCount).isBetween(LOG_COUNT * tickCount / 3, LOG_COUNT * (tickCount + 1));
    // Four appends and four reports.
    assertThat((double) messages.size() / entryCount).isLessThan(8.2);
    // The leader's tick and its commit, and one turn of each follower.
    assertThat((double) (countTurns() - startTurnCount) / entryCount).isLessThan(6.5);
    // Each of 20 ordered pairs of nodes has one frame of appends, and one of reports for each of up to two flushes.
    assertThat(frameCount).isLessThanOrEqualTo(20 * 3 * tickCount);
    assertThat(messages.stream().filter(ConsensusMessage.Heartbeat.class::isInstance).count())
        .isLessThanOrEqualTo(2 * 4 * LOG_COUNT);
    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
  }

  @Test
  void electsNoLeaderWhileOneLogsMessagesWaitBehindThoseOfOthers() {
    long campaignCount = countEvents(ReplicaEvent.CAMPAIGN_STARTED);

    filter.isolateNodes(nodeA);
    appendFor(ofMillis(1500), SLOW_APPEND_INTERVAL);
    filter.removePartition();
    appendFor(ofMillis(500), SLOW_APPEND_INTERVAL);

    assertThat(countEvents(ReplicaEvent.CAMPAIGN_STARTED)).isEqualTo(campaignCount);
  }

  @Test
  void electsNoLeaderWhileAllEventLoopsAreOverloaded() {
    long campaignCount = countEvents(ReplicaEvent.CAMPAIGN_STARTED);

    cluster.getNodes().forEach(node -> node.slowDownEventLoops(ofMillis(120 + 20L * node.getNodeId())));
    appendFor(ofSeconds(6), ofMillis(50));
    cluster.getNodes().forEach(node -> node.slowDownEventLoops(Duration.ZERO));

    assertThat(countEvents(ReplicaEvent.CAMPAIGN_STARTED)).isEqualTo(campaignCount);
  }

  @Test
  void replacesSilentLeaderAlthoughItsNodeServesOtherLogs() {
    filter.isolateNodes(nodeA);

    appendFor(ofMillis(2500), SLOW_APPEND_INTERVAL);

    assertThat(hasOtherLeader()).isTrue();
  }

  @Test
  void replacesPausedLeaderAfterTheConfiguredElectionTimeout() {
    nodeA.pause();

    appendFor(ofMillis(300).plus(NORMAL_LATENCY), SLOW_APPEND_INTERVAL);

    assertThat(hasOtherLeader()).isTrue();
  }

  private boolean hasOtherLeader() {
    return cluster.getNodes().stream().anyMatch(node -> node != nodeA && isLeader(node));
  }

  private void appendFor(Duration duration, Duration interval) {
    for (long count = duration.dividedBy(interval); count > 0; count--) {
      producers.forEach(each -> each.startAppend(Integer.BYTES));
      cluster.runFor(interval);
    }
  }

  private long countEntries() {
    return logIds.stream().mapToLong(id -> cluster.getCommittedLog(id).getCommitIndex()).sum();
  }

  private long countTurns() {
    return cluster.getNodes().stream().mapToLong(SimulatedNode::countReplicaTurns).sum();
  }
}
