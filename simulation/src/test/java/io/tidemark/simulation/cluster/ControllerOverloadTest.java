package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeSummary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The controller shares an event loop with the metadata log. Simulated tasks take no time, so these tests count what it
 * starts in one iteration of that loop, and the iterations that it waits for.
 */
@Tag("long")
class ControllerOverloadTest {
  private static final Duration ITERATION_TIME = Duration.ofMillis(20);
  private static final int NODE_COUNT = 15;

  @Test
  void startTakesNoMoreIterationsWithManyLogs() {
    assertThat(countIterationsOfStart(2_000)).isLessThan(countIterationsOfStart(10) + 8);
  }

  @Test
  void requestsFewTransfersOfLeadershipAtOnce() {
    LargeCluster cluster =
        startCluster(NODE_COUNT, 300, Map.of("leader-balance-interval", "2s", "disk-capacity", "64GiB"));
    List<SimulatedNode> rack = listOtherRack(cluster);
    rack.forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.observeNode(cluster.listNodes().controllerId());
    rack.forEach(SimulatedNode::start);

    long burstCount = measureLargestBurst(cluster, "TransferLeadership", Duration.ofSeconds(8));

    assertThat(cluster.getFrameCounts().get("TransferLeadership")).isGreaterThan(64);
    assertThat(burstCount).isLessThanOrEqualTo(32);
  }

  @Test
  void probesFewReportedNodesAtOnce() {
    LargeCluster cluster = startCluster(90, 0, Map.of());
    SimulatedNode controller = cluster.getNode(cluster.listNodes().controllerId());
    cluster.observeNode(controller.getNodeId());

    List<CompletableFuture<Response>> answers = cluster.getNodes().stream()
        .map(node -> callController(cluster, controller, new ControllerRequest.ReportSilentNode(node.getNodeId())))
        .toList();
    long burstCount = measureLargestBurst(cluster, "DescribeNode", Duration.ofMillis(500));

    assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompletedWithValue(Response.DONE));
    assertThat(burstCount).isBetween(1L, 32L);
  }

  @Test
  void plansFewRepairsAtOnce() {
    LargeCluster cluster =
        startCluster(30, 300, Map.of("repair-delay", "2s", "max-moves-per-node", "64", "disk-capacity", "64GiB"));
    SimulatedNode failed = listOtherRack(cluster).getLast();
    cluster.observeNode(cluster.listNodes().controllerId());

    failed.kill();
    cluster.pollUntil("the replicas are rebuilt", () -> getSummary(cluster, failed).replicaCount() == 0);

    assertThat(cluster.getMaxBatchRecordCount()).isBetween(1, 16);
  }

  private static long countIterationsOfStart(int logCount) {
    LargeCluster cluster =
        startCluster(NODE_COUNT, logCount, Map.of("leader-balance-interval", "off", "disk-capacity", "64GiB"));
    cluster.getNode(cluster.listNodes().controllerId()).kill();
    SimulatedNode successor = awaitSuccessor(cluster);
    successor.slowDownEventLoops(ITERATION_TIME);
    long startNanos = cluster.getNowNanos();
    CompletableFuture<Response> answer = callController(cluster, successor, new NodeRequest.ListMoves());
    cluster.runUntil("the start of the controller", answer::isDone);
    assertThat(answer.join()).isInstanceOf(Response.MoveList.class);
    return (cluster.getNowNanos() - startNanos) / ITERATION_TIME.toNanos();
  }

  private static LargeCluster startCluster(int nodeCount, int logCount, Map<String, String> settings) {
    LargeCluster cluster = new LargeCluster(nodeCount, 3, settings);
    cluster.pollUntil("all nodes have joined",
        () -> cluster.listNodes().nodes().stream().filter(node -> node.capacityBytes() > 0).count() == nodeCount);
    CompletableFuture<?> created = CompletableFuture.allOf(IntStream.range(0, logCount)
        .mapToObj(index -> cluster.client.getAsyncClient().createLog("log-" + index, Map.of(), LargeCluster.TIMEOUT))
        .toArray(CompletableFuture<?>[]::new));
    cluster.runUntil("the creation of all logs", created::isDone);
    created.join();
    cluster.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  private static SimulatedNode awaitSuccessor(LargeCluster cluster) {
    List<SimulatedNode> founders =
        cluster.getNodes().stream().limit(5).filter(node -> node.isRunning() && !node.isPaused()).toList();
    cluster.runUntil("an election", () -> founders.stream().anyMatch(ControllerOverloadTest::leadsMetadataLog));
    return founders.stream().filter(ControllerOverloadTest::leadsMetadataLog).findFirst().orElseThrow();
  }

  private static boolean leadsMetadataLog(SimulatedNode node) {
    return node.findReplica(LogDescriptor.METADATA_LOG_ID).map(replica -> replica.getRaft().getLeader()).isPresent();
  }

  /** Returns the most requests of a type that the observed node sends within 5 ms. */
  private static long measureLargestBurst(LargeCluster cluster, String type, Duration duration) {
    long largestCount = 0;
    for (long endNanos = cluster.getNowNanos() + duration.toNanos(); cluster.getNowNanos() < endNanos;) {
      long previousCount = cluster.getFrameCounts().getOrDefault(type, 0L);
      cluster.runFor(Duration.ofMillis(5));
      largestCount = Math.max(largestCount, cluster.getFrameCounts().getOrDefault(type, 0L) - previousCount);
    }
    return largestCount;
  }

  private static CompletableFuture<Response> callController(LargeCluster cluster, SimulatedNode node,
      ControllerRequest request) {
    return cluster.client.getAsyncClient().callNode(node.getInfo(),
        new LogRequest.CallController(LogDescriptor.METADATA_LOG_ID, request), LargeCluster.TIMEOUT);
  }

  private static List<SimulatedNode> listOtherRack(LargeCluster cluster) {
    String rack = cluster.getNode(cluster.listNodes().controllerId() + 1).getInfo().rack();
    return cluster.getNodes().stream().filter(node -> node.getInfo().rack().equals(rack)).toList();
  }

  private static NodeSummary getSummary(LargeCluster cluster, SimulatedNode node) {
    return cluster.listNodes().nodes().get(node.getNodeId() - 1);
  }
}
