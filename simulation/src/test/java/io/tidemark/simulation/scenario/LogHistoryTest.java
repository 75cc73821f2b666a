package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The points from which the console draws its charts. */
class LogHistoryTest {
  private static final int RECORDS_PER_SECOND = 20;

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(3).seed(1).nodeSetting("leader-balance-interval", "off").start();
  private final Response.LogLocation log = cluster.createLog("orders", Map.of());

  @BeforeEach
  void startHistory() {
    cluster.getNodes().forEach(SimulatedNode::startHistory);
    cluster.runFor(Duration.ofSeconds(10));
  }

  @Test
  void pointKeepsALagThatHasEndedWithinIt() {
    SimulatedNode leader = cluster.awaitLeader(log.logId());
    SimulatedNode follower = cluster.getNode(leader.getNodeId() % 3 + 1);
    awaitNextPoint(leader);

    follower.pause();
    appendFor(3);
    follower.resume();
    awaitNextPoint(leader);

    assertThat(listPoints(leader).getLast().replicaLags().orElseThrow()).singleElement().satisfies(lag -> {
      assertThat(lag.nodeId()).isEqualTo(follower.getNodeId());
      assertThat(lag.lagMillis()).isBetween(2500L, 3500L);
    });
    awaitNextPoint(leader);
    assertThat(listPoints(leader).getLast().replicaLags().orElseThrow()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedFollowerLagsOnlyByItsDowntime(boolean losesPower) {
    appendFor(20);
    SimulatedNode leader = cluster.awaitLeader(log.logId());
    SimulatedNode follower = cluster.getNode(leader.getNodeId() % 3 + 1);
    if (losesPower) {
      follower.losePower();
    } else {
      follower.kill();
    }
    appendFor(2);

    // The leader hears of the new run well before it finds the end of that run's log.
    follower.start();
    follower.slowDownEventLoops(Duration.ofMillis(60));
    appendFor(4);
    awaitNextPoint(leader);

    assertThat(listPoints(leader).stream().flatMap(point -> point.replicaLags().stream()).flatMap(List::stream))
        .isNotEmpty().allSatisfy(lag -> assertThat(lag.lagMillis()).isLessThan(6500));
  }

  @Test
  void nodeListFollowsTheRateOfAQuietLogAndItsEnd() {
    appendFor(12);
    assertThat(sumLeaderRates()).isGreaterThan(1 << 10);

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(sumLeaderRates()).isZero();
  }

  @Test
  void firstPointAfterAnOutageCountsAllItsRecords() {
    appendFor(1);
    SimulatedNode survivor = cluster.awaitLeader(log.logId());
    List<SimulatedNode> others = cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    others.forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(60));
    awaitNextPoint(survivor);

    others.forEach(SimulatedNode::start);
    appendFor(2);
    awaitNextPoint(survivor);

    assertThat(listPoints(survivor).getLast().recordCount()).isEqualTo(2 * RECORDS_PER_SECOND);
  }

  @Test
  void followerThatCatchesUpCountsNoEarlierRecords() {
    SimulatedNode follower = cluster.getNode(cluster.awaitLeader(log.logId()).getNodeId() % 3 + 1);
    cluster.isolateNodes(List.of(follower));
    appendFor(15);
    awaitNextPoint(follower);

    cluster.getNetwork().restoreAllLinks();
    cluster.runFor(Duration.ofSeconds(1));
    appendFor(2);
    awaitNextPoint(follower);

    assertThat(listPoints(follower).getLast().recordCount()).isEqualTo(2 * RECORDS_PER_SECOND);
  }

  private long sumLeaderRates() {
    var list = (Response.NodeList) cluster.awaitResult(cluster.getClient().getAsyncClient()
        .callNode(cluster.getNode(1).getInfo(), new NodeRequest.ListNodes(), Duration.ofSeconds(5)));
    return list.nodes().stream().mapToLong(NodeSummary::leaderBytesPerSecond).sum();
  }

  private void appendFor(int seconds) {
    var session = cluster.awaitResult(cluster.getClient().openSession(log, ""));
    for (int index = 0; index < seconds * RECORDS_PER_SECOND; index++) {
      cluster.awaitResult(session.append("value " + index));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(RECORDS_PER_SECOND));
    }
  }

  private void awaitNextPoint(SimulatedNode node) {
    List<HistoryPoint> previous = listPoints(node);
    for (int count = 0; count < 200 && listPoints(node).equals(previous); count++) {
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private List<HistoryPoint> listPoints(SimulatedNode node) {
    return ((StatusResponse.History) cluster.awaitResult(cluster.getClient().getAsyncClient().callNode(node.getInfo(),
        new NodeRequest.GetHistory(log.logId(), 0), Duration.ofSeconds(5)))).points();
  }
}
