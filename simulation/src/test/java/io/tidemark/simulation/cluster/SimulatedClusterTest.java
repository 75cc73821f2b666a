package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.invariant.InvariantViolation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Shows that the checks notice faults beyond the limits of the promises, and keeps the bugs that campaigns found. */
class SimulatedClusterTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).seed(1).start();
  private final Response.LogLocation log = cluster.createLog("events", Map.of());

  @Test
  void detectsTheLossThatRollingBackEveryDiskCauses() {
    List<SimulatedFileSystem.Image> images = cluster.getNodes().stream().map(node -> node.getFileSystem().copyImage())
        .toList();
    appendRecord();
    cluster.getNodes().forEach(node -> node.restoreDisk(images.get(node.getNodeId() - 1)));
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(5))).isInstanceOf(InvariantViolation.class)
        .hasMessageStartingWith("SingleHistory");
  }

  @Test
  void detectsLackOfProgressWithoutMajority() {
    cluster.getNode(1).eraseDisk();
    cluster.getNode(2).eraseDisk();
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThatThrownBy(() -> cluster.awaitConvergence(log.logId())).isInstanceOf(InvariantViolation.class)
        .hasMessageStartingWith("Progress");
  }

  @Test
  void detectsLeakedBuffer() {
    cluster.getClient().getAsyncClient().getAllocator().buffer();

    assertThatThrownBy(cluster::stopAndCheckLeaks).isInstanceOf(InvariantViolation.class)
        .hasMessageStartingWith("NoLeak");
  }

  @Test
  void dataDirectorySurvivesPowerLossWhereverAnEarlierStartWasKilled() {
    SimulatedNode node = cluster.getNode(1);
    for (int operationCount = 0; operationCount < 8; operationCount++) {
      node.eraseDisk();
      node.crashAfterDiskOperations(operationCount, false);
      node.start();
      assertThat(node.isRunning()).isFalse();
      node.start();
      cluster.awaitConvergence(log.logId());

      assertThat(node.getFileSystem().readDurable(node.getReplicaPath(log.logId()).resolve("hard-state"))).isPresent();
    }
  }

  @Test
  void logRecoversWhenEveryNodeLosesPowerBeforeItCreatesItsReplica() {
    cluster.getNodes().forEach(SimulatedNode::stallMaintenance);
    CompletableFuture<Response.LogLocation> creation = cluster.getClient().getAsyncClient().createLog("second",
        Map.of(), Duration.ofSeconds(30));
    CommittedLog metadataLog = cluster.getCommittedLog(LogDescriptor.METADATA_LOG_ID);
    long offset = metadataLog.getCommitOffset();
    cluster.runUntil("the record of the log", () -> metadataLog.getCommitOffset() > offset, Duration.ofSeconds(10));
    for (SimulatedNode node : cluster.getNodes()) {
      node.losePower();
      node.resumeDisk();
      node.start();
    }

    cluster.awaitConvergence(cluster.awaitResult(creation).logId());
  }

  @Test
  void leaderWithHungDiskYieldsWhenItsOnlyFollowerCannotCommitAlone() {
    SimulatedNode leader = cluster.awaitLeader(log.logId());
    int followerId = leader.getNodeId() % 3 + 1;
    cluster.getNetwork().cutLink(leader.getNodeId(), followerId);
    cluster.getNetwork().cutLink(followerId, leader.getNodeId());
    leader.stallDisk();

    appendRecord();
    assertThat(cluster.awaitLeader(log.logId())).isNotSameAs(leader);
  }

  @Test
  void filesOfDeletedLogAreRemovedEvenIfItsDescriptorIsUnreadable() {
    SimulatedNode node = cluster.getNode(1);
    Path descriptor = node.getReplicaPath(log.logId()).resolve("descriptor");
    node.kill();
    node.flipBit(descriptor, 0);
    cluster.awaitResult(cluster.getClient().getAsyncClient()
        .callAnyNode(new NodeRequest.DeleteLog(log.logId(), "operator", 1, 0), Duration.ofSeconds(30)));
    node.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(node.getFileSystem().listFiles()).noneMatch(file -> file.startsWith(descriptor.getParent()));
  }

  @Test
  void replicaServesAllRecordsAgainAfterItsOldestFilesWereRemoved() {
    cluster.awaitResult(cluster.getClient().commitCommand(log,
        new PolicyCommand.UpdateSettings(Map.of("segment-bytes", "4KiB"))));
    for (int count = 0; count < 40; count++) {
      appendRecord();
    }
    SimulatedNode node = cluster.getNode(1);
    node.kill();
    for (Path file : node.getFileSystem().listFiles()) {
      if (file.startsWith(node.getReplicaPath(log.logId())) && file.getFileName().toString().matches("0{19}[._].*")) {
        node.damageFile(file, FileDamage.DELETED);
      }
    }
    node.start();

    assertThat(cluster.awaitResult(cluster.getClient().readRecords(log,
        new SubscriptionSpec(0, false, false, node.getNodeId(), "", Duration.ofSeconds(30))))).hasSize(40);
  }

  @Test
  void leaderRepairsAnEntryFromTheRecoveringReplicaThatHasTheOnlyIntactCopy() {
    SimulatedNode leader = cluster.awaitLeader(log.logId());
    SimulatedNode holder = cluster.getNode(leader.getNodeId() % 3 + 1);
    SimulatedNode lagging = cluster.getNode(holder.getNodeId() % 3 + 1);
    lagging.kill();
    appendRecord();
    long entryPosition = 128 + leader.findReplica(log.logId()).orElseThrow().getRaft().getTail().bytePosition() - 1;
    // Entries leave the leader's memory after two seconds.
    cluster.runFor(Duration.ofSeconds(3));
    holder.losePower();
    leader.flipBit(leader.getFileSystem().listFiles().stream()
        .filter(file -> file.startsWith(leader.getReplicaPath(log.logId())) && file.toString().endsWith(".segment"))
        .findAny().orElseThrow(), entryPosition);
    // Without entries from the leader, the holder cannot learn that its own are committed.
    cluster.getNetwork().addRule(frame -> frame.receiverId() == holder.getNodeId()
        && frame.findConsensusBody(log.logId(), ConsensusMessage.AppendEntries.class).isPresent());
    holder.start();
    lagging.start();

    assertThat(cluster.awaitResult(cluster.getClient().readRecords(log,
        new SubscriptionSpec(0, false, false, lagging.getNodeId(), "", Duration.ofSeconds(30))))).hasSize(1);
  }

  @Test
  void leaderThatCannotDeleteSegmentsIsReplaced() {
    Response.LogLocation small = cluster.createLog("small", Map.of("max-bytes", "1MiB", "snapshot-policy", "position"));
    SimulatedNode leader = cluster.awaitLeader(small.logId());
    leader.stallMaintenance();
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(small, ""));

    for (int count = 0; count < 64; count++) {
      cluster.awaitResult(session.append(LogRequest.NO_NUMBER, new byte[32 << 10]));
    }
    assertThat(cluster.awaitLeader(small.logId())).isNotSameAs(leader);
  }

  private void appendRecord() {
    cluster.awaitResult(cluster.awaitResult(cluster.getClient().openSession(log, "")).append("record"));
  }
}
