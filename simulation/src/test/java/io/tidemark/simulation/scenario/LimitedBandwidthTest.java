package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** With default settings, the append rate exceeds the bandwidth of every link. */
@Tag("long")
class LimitedBandwidthTest extends LoadScenario {
  LimitedBandwidthTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  @Test
  void relaysOnlyWhileDirectSendsDoNotFit() {
    Measurement initial = measureLoad(0.2, ofMillis(300));
    assertThat(initial.getCopies(nodeA)).isEqualTo(initial.sumCopies());

    assertThat(measureLoad(1, ofMillis(200)).getLatency(1)).isLessThan(ofMillis(100));
    Measurement relayed = measureLoad(1, ofMillis(300));
    assertThat(relayed.getLatency(0.99)).isLessThan(ofMillis(10));
    assertThat(relayed.getCopies(nodeA)).isLessThan(1.3);

    measureLoad(0.2, ofMillis(600));
    Measurement recovered = measureLoad(0.2, ofMillis(300));
    assertThat(recovered.getCopies(nodeA)).isEqualTo(recovered.sumCopies());
  }

  @Test
  void relaysForLongerEachTimeThatALinkCongests() {
    measureLoad(0.1, ofMillis(300));

    congestLinkBriefly();
    assertThat(sendsDirectlyAfter(ofMillis(2500))).isTrue();

    congestLinkBriefly();
    assertThat(sendsDirectlyAfter(ofMillis(2500))).isFalse();
    assertThat(sendsDirectlyAfter(ofMillis(6000))).isTrue();
  }

  private void congestLinkBriefly() {
    var limits = cluster.getNetwork().getBandwidthLimits();
    limits.limitLink(nodeA.getNodeId(), nodeB.getNodeId(), 0.3e6);
    measureLoad(0.1, ofMillis(300));
    limits.limitLink(nodeA.getNodeId(), nodeB.getNodeId(), 10e6);
  }

  private boolean sendsDirectlyAfter(Duration duration) {
    measureLoad(0.1, duration);
    Measurement measurement = measureLoad(0.1, ofMillis(100));
    return measurement.getCopies(nodeA) == measurement.sumCopies();
  }

  @Test
  void routesAroundAPausedRelay() {
    measureLoad(1, ofMillis(150));
    nodeB.pause();

    assertThat(measureLoad(1, ofMillis(300)).getLatency(1)).isLessThan(ofMillis(50));
  }

  @Test
  void delaysNoAppendWhenAPausedFollowerResumes() {
    measureLoad(1, ofMillis(300));
    nodeB.pause();
    measureLoad(1, ofMillis(1200));
    nodeB.resume();

    assertThat(measureLoad(1, ofMillis(1800)).getLatency(1)).isLessThan(ofMillis(50));
    assertThat(getLagBytes(nodeB)).isLessThan(200_000);
  }

  @Test
  void keepsRelayingWhileAMajorityOfDisksStalls() {
    measureLoad(1, ofMillis(450));
    List<SimulatedNode> stalledNodes = List.of(nodeB, nodeC, nodeD);
    stalledNodes.forEach(SimulatedNode::stallDisk);
    runLoad(0.1, ofMillis(500));
    stalledNodes.forEach(SimulatedNode::resumeDisk);

    assertThat(finishMeasurement().getCopies(nodeA)).isLessThan(2);
  }

  @Test
  void relaysNothingThroughFollowersThatDiedJustBeforeTheLoad() {
    nodeB.kill();
    nodeC.kill();

    assertThat(measureLoad(0.7, ofMillis(400)).getLatency(1)).isLessThan(ofMillis(150));
  }

  /** The empty append that tests for a loss must not name an entry that it can overtake. */
  @Test
  void restartsNoStreamAtTheStartOfAnOverload() {
    MessageRule rejections = filter.holdMessages(ConsensusMessage.AppendRejected.class, _ -> true);

    runLoad(3, ofMillis(400));

    assertThat(rejections.getMatchCount()).as("rejections, although no message was lost").isZero();
  }

  /** The followers must share runs again, or the leader's links carry too many copies for the former load. */
  @Test
  void clearsTheBacklogOfAnOverloadUnderTheFormerLoad() {
    runLoad(3, ofMillis(400));

    for (int count = 0; getUnacknowledgedCount() > 500; count++) {
      assertThat(count).as("intervals of 500 ms until the producers have no backlog").isLessThan(12);
      runLoad(1, ofMillis(500));
    }
  }

  @Test
  void keepsAcknowledgedRecordsWhenARelayAndThenTheLeaderDie() {
    runLoad(0.7, ofMillis(150));
    nodeB.kill();
    runLoad(0.7, ofMillis(3));
    nodeA.kill();

    assertThat(measureLoad(0.7, ofMillis(400)).getLatency(1)).isLessThan(ofMillis(400));
  }

  @Test
  void catchesUpFromOtherFollowersAtTheFullRate() {
    nodeB.kill();
    measureLoad(1, ofMillis(1000));
    startNode(nodeB);

    Measurement catchUp = measureLoad(1, ofMillis(2000));

    assertThat(catchUp.getLatency(0.99)).isLessThan(ofMillis(25));
    assertThat(catchUp.getCopies(nodeA)).isLessThan(2);
    assertThat(getLagBytes(nodeB)).isLessThan(200_000);
  }

  @Test
  void delaysNoAppendWhileTwoFollowersCatchUp() {
    List<SimulatedNode> rack = List.of(nodeB, nodeC);
    rack.forEach(SimulatedNode::kill);
    measureLoad(0.7, ofMillis(1000));
    rack.forEach(this::startNode);

    assertThat(measureLoad(0.7, ofMillis(2000)).getLatency(1)).isLessThan(ofMillis(25));
    assertThat(rack).allMatch(node -> getLagBytes(node) < 200_000);
  }

  @Test
  void confirmsLeadershipWhileEntriesFillEveryLink() {
    cluster.getNodes()
        .forEach(node -> cluster.getNetwork().getBandwidthLimits().limitLink(nodeA.getNodeId(), node.getNodeId(), 1e6));
    var append = producer.startAppend(900_000);
    cluster.runFor(ofMillis(50));
    CompletableFuture<Boolean> barrier = new CompletableFuture<>();
    getRaft(nodeA).addReadBarrier(barrier::complete);

    assertThat(cluster.awaitResult(barrier)).isTrue();
    assertThat(append).isNotDone();
  }
}
