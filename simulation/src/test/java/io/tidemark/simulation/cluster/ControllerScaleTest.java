package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.placement.CopysetPlacement;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.server.controller.LogCreator;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The controller's requests in each phase of a cluster's life. {@code -Dscale.nodes=1000} runs it at full size and
 * prints each phase's simulated duration, the time that the controller's node spent in tasks, and its requests.
 */
@Tag("long")
class ControllerScaleTest {
  private static final int CLUSTER_SIZE = Integer.getInteger("scale.nodes", 15);
  private static final int LOG_COUNT = Integer.getInteger("scale.logs", 10 * CLUSTER_SIZE);
  private static final int CONCURRENT_CREATION_COUNT = 256;

  private final LargeCluster cluster = new LargeCluster(CLUSTER_SIZE, 3, Map.of("repair-delay", "5s", "rebalance-delay",
      "2s", "leader-balance-interval", "2s", "disk-capacity", "64GiB"));
  private int controllerId = 1;
  private int startedCount;
  private int createdCount;

  @Test
  void controllerWorksOnlyWhenSomethingChanges() {
    measurePhase("join", () -> cluster.pollUntil("all nodes have joined",
        () -> cluster.listNodes().nodes().stream().filter(node -> node.capacityBytes() > 0).count() == CLUSTER_SIZE));
    controllerId = cluster.listNodes().controllerId();

    measurePhase("create", () -> {
      IntStream.range(0, CONCURRENT_CREATION_COUNT).forEach(_ -> createNextLog());
      cluster.runUntil("all logs are created", () -> createdCount == LOG_COUNT);
    });
    assertThat(cluster.getMaxBatchRecordCount()).isBetween(2, LogCreator.MAX_ACTIVE_COUNT);
    assertThat(cluster.getMaxPeerCount()).isLessThanOrEqualTo(CopysetPlacement.MAX_PEER_COUNT + 4);
    measurePhase("settle", this::waitUntilQuiet);
    assertThat(cluster.listNodes().nodes()).allSatisfy(node -> assertThat(node.leaderCount())
        .isBetween(LOG_COUNT / CLUSTER_SIZE / 2, 2 * LOG_COUNT / CLUSTER_SIZE));
    assertThat(measurePhase("idle", () -> cluster.runFor(Duration.ofSeconds(5))).keySet())
        .isSubsetOf("Ping", "DescribeNode");

    SimulatedNode failed = cluster.getNode(controllerId);
    int replicaCount = getSummary(failed).replicaCount();
    failed.kill();
    cluster.pollUntil("another controller runs", () -> cluster.listNodes().controllerId() != 0);
    controllerId = cluster.listNodes().controllerId();
    Map<String, Long> repair = measurePhase("failover and repair",
        () -> cluster.pollUntil("the replicas are rebuilt", () -> getSummary(failed).replicaCount() == 0));
    assertThat(repair.get("ChangeMembership")).isBetween((long) replicaCount, 10L * replicaCount);

    SimulatedNode added = cluster.addNode();
    measurePhase("add a node", () -> {
      cluster.pollUntil("the node has joined", () -> cluster.listNodes().nodes().size() > CLUSTER_SIZE);
      cluster.pollUntil("the node has its share",
          () -> getSummary(added).replicaCount() >= 4 * LOG_COUNT / CLUSTER_SIZE);
    });
  }

  private void createNextLog() {
    if (startedCount < LOG_COUNT) {
      cluster.client.handleOutcome(
          cluster.client.getAsyncClient().createLog("log-" + ++startedCount, Map.of(), LargeCluster.TIMEOUT), _ -> {
            createdCount++;
            createNextLog();
          }, failure -> {
            throw failure;
          });
    }
  }

  private void waitUntilQuiet() {
    cluster.pollUntil("the controller is quiet", () -> {
      Map<String, Long> before = countChanges();
      cluster.runFor(Duration.ofSeconds(3));
      return before.equals(countChanges());
    });
  }

  private Map<String, Long> countChanges() {
    Map<String, Long> counts = cluster.getFrameCounts();
    counts.keySet().removeAll(Set.of("Ping", "DescribeNode"));
    return counts;
  }

  private NodeSummary getSummary(SimulatedNode node) {
    return cluster.listNodes().nodes().get(node.getNodeId() - 1);
  }

  /** Returns the requests that the controller's node has sent and received during {@code phase}, by type. */
  private Map<String, Long> measurePhase(String name, Runnable phase) {
    cluster.observeNode(controllerId);
    long startNanos = cluster.getNowNanos();
    phase.run();
    if (System.getProperty("scale.nodes") != null) {
      System.out.printf(Locale.ROOT, "%-20s %6.1f s simulated, %s, %s%n", name,
          (cluster.getNowNanos() - startNanos) / 1e9, cluster.describeTaskTime(),
          cluster.getFrameCounts());
    }
    return cluster.getFrameCounts();
  }
}
