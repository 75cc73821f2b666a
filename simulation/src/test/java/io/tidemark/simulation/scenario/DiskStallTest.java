package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskStallTest extends Scenario {
  private static final Duration STALL = ofMillis(300);

  @Test
  void hidesStallOnAnyTwoReplicasWithoutElection() {
    long term = getStatus(nodeA).term();
    for (SimulatedNode first : cluster.getNodes()) {
      for (SimulatedNode second : cluster.getNodes().subList(0, first.getNodeId())) {
        appendDuringStall(List.of(first, second));
        producer.appendFor(ofMillis(50));
      }
    }

    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(getStatus(node).term()).isEqualTo(term));
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "5, true"})
  void delaysEveryAcknowledgementWhileMajorityStallsWithoutElection(int stalledCount, boolean includesLeader) {
    long term = getStatus(nodeA).term();
    List<SimulatedNode> stalled = Stream.of(nodeA, nodeB, nodeC, nodeD, nodeE).skip(includesLeader ? 0 : 1)
        .limit(stalledCount).toList();

    assertThat(appendDuringStall(stalled)).noneMatch(CompletableFuture::isDone);

    assertThat(producer.awaitAcknowledgements()).isBetween(STALL, STALL.plus(NORMAL_LATENCY));
    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(getStatus(node).term()).isEqualTo(term));
  }

  @Test
  void replacesLeaderWhoseDiskHangsWithoutFailingAppend() {
    long term = getStatus(nodeA).term();
    nodeA.stallDisk();

    producer.appendFor(OBSERVATION_TIME);

    assertThat(cluster.awaitLeader(logId)).isNotSameAs(nodeA);
    cluster.runFor(ofSeconds(60));
    producer.appendRecord();
    assertThat(producer.awaitAcknowledgements()).isLessThan(STALL);
    assertThat(getStatus(cluster.awaitLeader(logId)).term()).isEqualTo(term + 1);
  }

  @Test
  void keepsLeaderWhoseDiskIsOnlySlightlySlowerThanTheOthers() {
    long term = getStatus(nodeA).term();
    cluster.getNodes().forEach(SimulatedNode::stallDisk);
    producer.appendFor(ofMillis(2500));

    List.of(nodeB, nodeC, nodeD, nodeE).forEach(SimulatedNode::resumeDisk);
    producer.appendFor(ofMillis(500));
    nodeA.resumeDisk();
    producer.awaitAcknowledgements();

    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(getStatus(node).term()).isEqualTo(term));
  }

  @Test
  void keepsLeaderThatReachesEveryVoterWhileAllDisksStall() {
    long term = getStatus(nodeA).term();
    cluster.getNodes().forEach(SimulatedNode::stallDisk);
    producer.startAppend();
    cluster.runFor(ofSeconds(10));

    cluster.getNodes().forEach(SimulatedNode::resumeDisk);
    producer.awaitAcknowledgements();

    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(getStatus(node).term()).isEqualTo(term));
  }

  @Test
  void acknowledgesAtNormalLatencyWhileDeletionAndCheckpointsAreBlocked() {
    producer.appendSegments(30);
    publishSnapshot();
    cluster.getNodes().forEach(SimulatedNode::stallMaintenance);
    int fileCount = nodeA.getFileSystem().listFiles().size();
    assertThat(trimLog()).isEqualTo(60);

    producer.appendSegments(10);

    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    assertThat(nodeA.getFileSystem().listFiles()).hasSizeGreaterThan(fileCount);
    removeFaults();
    runUntil("the deletion of the files", () -> nodeA.getFileSystem().listFiles().size() < fileCount / 2);
  }

  private List<CompletableFuture<Long>> appendDuringStall(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::stallDisk);
    List<CompletableFuture<Long>> appends = producer.appendFor(STALL);
    nodes.forEach(SimulatedNode::resumeDisk);
    return appends;
  }

  @Test
  void countsNoVoterWithHungDiskAsHealthy() {
    List<SimulatedNode> hung = List.of(nodeC, nodeD, nodeE);
    hung.forEach(SimulatedNode::stallDisk);
    producer.startAppend(10);

    cluster.runFor(ofSeconds(6));

    assertThat(countHealthyVoters()).isEqualTo(2);
    assertThat(getStatus(nodeC).waitingFor()).contains("check the disk");
    hung.forEach(SimulatedNode::resumeDisk);
    cluster.runFor(ofSeconds(1));
    assertThat(countHealthyVoters()).isEqualTo(5);
  }

  @Test
  void idleNodeAnswersDiskProbeOnlyAfterAFlush() {
    nodeC.stallDisk();
    var probe = client.getAsyncClient().callNode(nodeC.getInfo(), new NodeRequest.DescribeNode(true), ofSeconds(5));
    cluster.runFor(ofSeconds(3));
    assertThat(probe).isNotDone();

    nodeC.resumeDisk();
    assertThat(cluster.awaitResult(probe)).isInstanceOf(StatusResponse.NodeDescription.class);
  }

  private int countHealthyVoters() {
    return nodeA.findSample(logId).orElseThrow().leaderView().orElseThrow().healthyVoterCount();
  }
}
