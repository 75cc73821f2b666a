package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ReplicaStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class OutageTest {
  private final TestCluster cluster;

  OutageTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @AfterEach
  void startAllNodes() throws IOException {
    cluster.getLocalCluster().start(TestCluster.TIMEOUT);
  }

  @Test
  void killedNodeResetsTheConnectionOfAnHttp10Stream() throws IOException {
    cluster.createLog("streamed", 1);
    LocalNode node = cluster.getLocalCluster().getNode(2);
    Address address = node.loadConfig().httpListenAddress().orElseThrow();
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      socket.getOutputStream()
          .write("GET /api/v1/logs/streamed/records?follow HTTP/1.0\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
      var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(reader.lines().anyMatch(line -> line.contains("record-0"))).isTrue();

      node.kill();

      assertThatThrownBy(reader::readLine).isInstanceOf(SocketException.class);
    }
  }

  @Test
  void withThreeNodesKilledNothingIsAcknowledgedOrCutUntilOneRestarts() throws Exception {
    cluster.createLog("outage", 10);
    cluster.getClient().getSnapshots().publishSnapshot("outage", 10, "default", new byte[1]);
    waitUntilAllReplicasAreCurrent("outage", 10);
    Process writer = cluster.startCommand("append outage --timeout 3s --json");
    writer.outputWriter().append("before\n").flush();
    assertThat(writer.inputReader().readLine()).isEqualTo("{\"offset\":10}");
    waitUntilAllReplicasAreCurrent("outage", 11);
    // The leader survives, since it is the node most likely to act without a majority.
    int leaderId = cluster.getClient().getAdmin().getLogStatus("outage").leaderId();
    List<LocalNode> killedNodes =
        cluster.getLocalCluster().getNodes().stream().filter(node -> node.getNodeId() != leaderId).limit(3).toList();
    for (LocalNode killedNode : killedNodes) {
      killedNode.kill();
    }

    writer.outputWriter().append("during\n").flush();
    cluster.runCommand("retention trim outage --timeout 2s --json").expectError("NO_QUORUM", "OUTCOME_UNKNOWN");
    assertThat(writer.inputReader().readLine()).containsPattern("^\\{\"error\":\"(NO_QUORUM|OUTCOME_UNKNOWN)\"");
    assertThat(TestCluster.awaitExit(writer)).isEqualTo(1);
    JsonNode status = cluster.runCommand("log status outage --json").expectObject();
    assertThat(status.get("leader_id").isNull()).isTrue();
    assertThat(status.get("commit_offset").isNull()).isTrue();
    assertThat(status.get("floor_offset").asLong()).isZero();
    assertThat(status.get("replicas").findValuesAsString("state"))
        .containsExactlyInAnyOrder("active", "active", "unreachable", "unreachable", "unreachable");
    assertThat(cluster.runCommand("read outage --local --from 0").expectSuccess()).hasLineCount(11);
    assertThat(cluster.runCommand("cluster status --json").expectObjects())
        .filteredOn(node -> node.get("running").asBoolean()).hasSize(2);

    cluster.runCommand("cluster start-node --node", killedNodes.getFirst().getNodeId()).expectSuccess();

    cluster.runCommand("after\n".getBytes(UTF_8), "append outage").expectSuccess();
    assertThat(cluster.runCommand("read outage --from 10 --values-only").expectSuccess())
        .matches("before\n(during\n)?after\n");
  }

  @Test
  void nodeWithoutItsDataDirectoryRecoversFromItsPeers(@TempDir Path directory) throws Exception {
    cluster.createLog("restored", 1_000);
    LocalNode node = cluster.getLocalCluster().getNode(2);
    node.kill();
    Files.move(node.getStatus().dataDirectory(), directory.resolve("data"));

    cluster.runCommand("cluster start-node --node 2").expectSuccess();

    assertThat(cluster.runCommand("read restored --node 2 --values-only").expectSuccess().lines())
        .containsExactlyElementsOf(IntStream.range(0, 1_000).mapToObj(offset -> "record-" + offset).toList());
  }

  @Test
  void recordsSurviveStoppingAndStartingTheCluster() throws IOException {
    cluster.createLog("restarted", 3);
    cluster.getLocalCluster().getNode(1).pause();

    assertThat(cluster.runCommand("cluster stop --json").expectObjects()).hasSize(5)
        .noneMatch(node -> node.get("running").asBoolean());
    assertThat(cluster.runCommand("cluster start --json").expectObjects()).hasSize(5)
        .allMatch(node -> node.get("running").asBoolean());

    assertThat(cluster.runCommand("read restarted --values-only").expectSuccess())
        .isEqualTo("record-0\nrecord-1\nrecord-2\n");
  }

  private void waitUntilAllReplicasAreCurrent(String logName, long endOffset) throws InterruptedException {
    TidemarkAdmin admin = cluster.getClient().getAdmin();
    Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
    while (!admin.getLogStatus(logName).replicas().stream().allMatch(replica -> replica.status()
        .filter(status -> status.state() == ReplicaStatus.State.ACTIVE && status.visibleOffset() == endOffset)
        .isPresent())) {
      assertThat(Instant.now()).as("replicas of %s are active at offset %d", logName, endOffset).isBefore(deadline);
      Thread.sleep(20);
    }
  }
}
