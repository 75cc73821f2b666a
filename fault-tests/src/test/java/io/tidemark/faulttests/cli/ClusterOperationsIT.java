package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.protocol.model.ReplicaStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/**
 * The life of one cluster of real processes, from five nodes on. Sessions that were opened at the start keep appending
 * through every step, and each step ends by reading all their records back.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("long")
class ClusterOperationsIT {
  private static final int MAX_NODE_COUNT = 8;
  private static final int LOG_COUNT = 12;
  private static final String METADATA_LOG = "tidemark.metadata";

  private final TestCluster cluster = new TestCluster("--set rebalance-delay=1s --set leader-balance-interval=1s "
      + "--set repair-delay=15s --base-port "
      + Integer.getInteger("tidemark.base-port", TemporaryCluster.findFreeBasePort(MAX_NODE_COUNT)));
  private final TidemarkClient client = cluster.getClient();
  private final ClusterAdmin admin = client.getClusterAdmin();
  private final List<String> logNames = IntStream.range(0, LOG_COUNT).mapToObj(index -> "log-" + index).toList();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicBoolean stopping = new AtomicBoolean();
  private final CompletableFuture<Void> producer;

  ClusterOperationsIT() throws IOException {
    client.getAdmin().createLogs(logNames, Map.of());
    producer = CompletableFuture.runAsync(this::appendUntilStopped, Executors.newVirtualThreadPerTaskExecutor());
  }

  @AfterEach
  void verifyRecords() throws Exception {
    long count = acknowledgedCount.get();
    waitUntil("appends continue", () -> producer.isDone() || acknowledgedCount.get() > count);
    assertThat(producer).isNotDone();
    for (String logName : logNames) {
      long nextOffset = 0;
      try (LogReader reader = client.openReader(logName, ReadOptions.fromOffset(0).follow(false))) {
        while (!reader.isAtEnd()) {
          for (LogRecord record : reader.poll(TestCluster.TIMEOUT)) {
            assertThat(new String(record.value(), StandardCharsets.UTF_8)).isEqualTo(logName + "/" + nextOffset++);
          }
        }
      }
      assertThat(nextOffset).isGreaterThan(count);
    }
  }

  @AfterAll
  void destroyCluster() throws IOException {
    stopping.set(true);
    producer.exceptionally(_ -> null).join();
    cluster.close();
  }

  @Test
  @Order(1)
  void refusesToDecommissionNodeThatNoOtherCanReplace() throws IOException {
    assertThat(cluster.runCommand("node decommission 2 --json").expectError("INVALID_ARGUMENT").path("message")
        .asString()).contains("first add a node to rack rack-2");
    cluster.runCommand("node drain 99 --json").expectError("INVALID_ARGUMENT");
  }

  @Test
  @Order(2)
  void rollingRestartKeepsEveryMajority() throws IOException {
    for (int nodeId : List.of(1, 2)) {
      cluster.runCommand("node drain " + nodeId).expectSuccess();
      for (String logName : logNames) {
        assertThat(client.getAdmin().getLogStatus(logName).leaderId()).isNotEqualTo(nodeId);
      }
      cluster.runCommand("node ok-to-stop " + nodeId).expectSuccess();
      getNode(nodeId).stop();
      cluster.runCommand("node ok-to-stop 4").expectSuccess();
      assertThat(cluster.runCommand("node ok-to-stop 4 5 --json").expectError("NOT_OK_TO_STOP").path("problems"))
          .hasSize(LOG_COUNT + 1);
      cluster.runCommand("node wait-ready --json --timeout 3s " + nodeId).expectError("TIMEOUT");
      getNode(nodeId).start(TestCluster.TIMEOUT);
      cluster.runCommand("node wait-ready " + nodeId).expectSuccess();
      cluster.runCommand("node undrain " + nodeId).expectSuccess();
    }
  }

  @Test
  @Order(3)
  void newNodesTakeTheirShareOfReplicasAndLeaders() throws Exception {
    for (int nodeId = 6; nodeId <= MAX_NODE_COUNT; nodeId++) {
      assertThat(cluster.runCommand("cluster add-node --json").expectObject().path("node_id").asInt())
          .isEqualTo(nodeId);
    }
    cluster.runCommand("node moves --wait").expectSuccess();
    List<JsonNode> nodes = cluster.runCommand("node list --json").expectObjects();
    assertThat(nodes).hasSize(MAX_NODE_COUNT)
        .allSatisfy(node -> assertThat(node.path("replica_count").asInt()).isBetween(7, 10));
    waitUntil("leaders are spread", () -> admin.listNodes().nodes().stream()
        .allMatch(node -> node.leaderCount() <= 3));
  }

  @Test
  @Order(4)
  void readReplicaServesReadsUntilItIsRemoved() throws Exception {
    List<Integer> hosts = listHosts("log-0");
    int nodeId = IntStream.rangeClosed(1, MAX_NODE_COUNT).filter(id -> !hosts.contains(id)).findFirst().orElseThrow();
    cluster.runCommand("log add-read-replica log-0 --json --node " + hosts.getFirst()).expectError("INVALID_ARGUMENT");
    cluster.runCommand("log add-read-replica log-0 --node " + nodeId).expectSuccess();
    assertThat(cluster.runCommand("read log-0 --json --node " + nodeId).expectObjects().getFirst().path("value")
        .asString()).isEqualTo("log-0/0");
    assertThat(cluster.runCommand("log remove-read-replica log-0 --json --node " + nodeId).expectObject()
        .path("read_replica_ids")).isEmpty();
    cluster.runCommand("node moves --wait").expectSuccess();
  }

  @Test
  @Order(5)
  void decommissioningControllerMovesMetadataLogToo() throws Exception {
    int nodeId = admin.listNodes().controllerId();
    assertThat(cluster.runCommand("node decommission --json " + nodeId).expectObject().path("state").asString())
        .isEqualTo("removed");
    assertThat(listHosts(METADATA_LOG)).hasSize(5).doesNotContain(nodeId);
    Path logsDirectory = getNode(nodeId).getStatus().dataDirectory().resolve("logs");
    waitUntil("only tombstones are left", () -> {
      try (Stream<Path> paths = Files.list(logsDirectory)) {
        return paths.allMatch(path -> path.getFileName().toString().contains("removed"));
      }
    });
    getNode(nodeId).stop();
  }

  @Test
  @Order(6)
  void logsOutliveControllerMajorityAcrossRestartOfEveryOtherNode() throws Exception {
    cluster.runCommand("node moves --wait").expectSuccess();
    List<Integer> metadataVoters = listHosts(METADATA_LOG);
    String logName = logNames.stream()
        .filter(name -> listHosts(name).stream().filter(metadataVoters::contains).count() == 3).findFirst()
        .orElseThrow();
    List<Integer> hosts = listHosts(logName);
    List<Integer> stoppedIds = metadataVoters.stream().sorted(Comparator.comparing(hosts::contains)).limit(3).toList();
    List<Integer> memberIds = admin.listNodes().nodes().stream().filter(node -> node.state() == NodeState.ACTIVE)
        .map(node -> node.node().nodeId()).toList();
    for (int nodeId : memberIds) {
      getNode(nodeId).kill();
    }
    for (int nodeId : memberIds) {
      if (!stoppedIds.contains(nodeId)) {
        getNode(nodeId).start(TestCluster.TIMEOUT);
      }
    }
    assertThat(cluster.runCommand("node list --json").expectObjects()).hasSize(MAX_NODE_COUNT - 1)
        .noneMatch(node -> node.path("confirmed").asBoolean());
    cluster.runCommand("snapshot publish " + logName + " --offset 0 --uri file:/snapshot").expectSuccess();
    cluster.runCommand("retention trim " + logName).expectSuccess();
    assertThat(cluster.runCommand("read --json " + logName).expectObjects()).isNotEmpty();
    for (int nodeId : stoppedIds) {
      getNode(nodeId).start(TestCluster.TIMEOUT);
    }
  }

  @Test
  @Order(7)
  void replicasOfNodeThatStaysDownAreRebuilt() throws Exception {
    Map<String, List<NodeSummary>> racks = admin.listNodes().nodes().stream()
        .filter(node -> node.state() == NodeState.ACTIVE).collect(Collectors.groupingBy(node -> node.node().rack()));
    int nodeId = Collections.max(racks.values(), Comparator.comparingInt(List::size)).getFirst().node().nodeId();
    getNode(nodeId).kill();
    waitUntil("the node is down", () -> !admin.getNode(nodeId).isUp());
    assertThat(admin.getNode(nodeId).replicaCount()).isPositive();
    waitUntil("the node has no replica", () -> admin.getNode(nodeId).replicaCount() == 0);
    for (String logName : logNames) {
      assertThat(client.getAdmin().getLogStatus(logName).replicas()).hasSize(5)
          .allMatch(replica -> replica.status().orElseThrow().state() == ReplicaStatus.State.ACTIVE);
    }
    cluster.runCommand("node decommission " + nodeId).expectSuccess();
    assertThatThrownBy(() -> admin.undrainNode(nodeId)).hasMessageContaining("was decommissioned");
  }

  private void appendUntilStopped() {
    ClientOptions options = ClientOptions.builder().appendTimeout(TestCluster.TIMEOUT.multipliedBy(2)).build();
    try (TidemarkClient producerClient = TidemarkClient.connect(cluster.getLocalCluster().getBootstrap(), options)) {
      List<AppendSession> sessions = logNames.stream().map(producerClient::openSession).toList();
      for (long offset = 0; !stopping.get(); offset = acknowledgedCount.incrementAndGet()) {
        List<CompletableFuture<Long>> offsets = new ArrayList<>();
        for (int index = 0; index < LOG_COUNT; index++) {
          offsets.add(
              sessions.get(index).append(null, (logNames.get(index) + "/" + offset).getBytes(StandardCharsets.UTF_8)));
        }
        assertThat(offsets.stream().map(CompletableFuture::join)).containsOnly(offset);
        Thread.sleep(20);
      }
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  private List<Integer> listHosts(String logName) {
    return admin.locateLog(logName).replicas().stream().map(NodeInfo::nodeId).toList();
  }

  private LocalNode getNode(int nodeId) throws IOException {
    return LocalCluster.open(cluster.getLocalCluster().getDirectory()).getNode(nodeId);
  }

  private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).as("wait until " + description)
          .isLessThan(TestCluster.TIMEOUT);
      Thread.sleep(50);
    }
  }
}
