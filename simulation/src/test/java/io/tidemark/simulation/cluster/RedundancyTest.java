package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A log regains its five voters wherever a node can hold it, and no accepted command leaves it with fewer. */
@Tag("long")
class RedundancyTest extends ControllerScenario {
  private static final Map<String, String> SETTINGS = Map.of("disk-capacity", "16MiB", "repair-delay", "1s");
  private static final List<Integer> REPAIRED_VOTERS = List.of(1, 2, 3, 4, 6);

  @Test
  void slightlySmallerSpareReplacesVoterOfNearlyFullLog() {
    startCluster(5, SETTINGS);
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    appendBytes(log, 10 << 20);
    addNode("rack-2", "16300KiB");

    cluster.getNode(5).kill();

    waitUntil("the voter is replaced", () -> getVoters(log).equals(REPAIRED_VOTERS));
  }

  @Test
  void spareReplacesVoterOfLogWhoseMaxBytesExceedsTheDisks() {
    startCluster(5, SETTINGS);
    Response.LogLocation log = cluster.createLog("orders", Map.of("max-bytes", "4MiB"));
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "1GiB")));
    addNode("rack-2", "16MiB");

    cluster.getNode(5).kill();

    waitUntil("the voter is replaced", () -> getVoters(log).equals(REPAIRED_VOTERS));
  }

  @Test
  void readReplicaReplacesVoterIfNoOtherNodeCan() {
    startCluster(5, SETTINGS);
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    addNode("rack-2", "16MiB");
    callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), "operator"));
    cluster.awaitMoves(cluster.getClient());

    cluster.getNode(5).kill();

    waitUntil("the voter is replaced", () -> getVoters(log).equals(REPAIRED_VOTERS));
  }

  @Test
  void readReplicaReplacesDecommissionedVoterIfNoOtherNodeCan() {
    startCluster(5, SETTINGS);
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    addNode("rack-2", "16MiB");
    callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), "operator"));

    callAnyNode(new NodeRequest.SetNodeState(5, NodeState.DECOMMISSIONING, "operator"));

    waitUntil("the voter is replaced", () -> getVoters(log).equals(REPAIRED_VOTERS));
  }

  @Test
  void cancellationKeepsTheRackSafeVotersThatTheLogHasReached() {
    startCluster(4, SETTINGS);
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    MessageRule progress = cluster.getNetwork()
        .addRule(frame -> frame.findConsensusBody(log.logId(), ConsensusMessage.ChangeProgress.class).isPresent());
    SimulatedNode leaving = addNode("rack-2", "16MiB");
    waitUntil("the growth has begun", () -> cluster.getCommittedLog(log.logId()).getMembership().isChanging());
    addNode("rack-2", "16MiB");
    MessageRule cancellations =
        cluster.getNetwork().addRule(frame -> frame.message() instanceof ReplicaRequest.ChangeMembership change
            && change.logId() == log.logId() && change.voters().size() == 4);
    callAnyNode(new NodeRequest.SetNodeState(5, NodeState.DECOMMISSIONING, "operator"));
    waitUntil("the move is cancelled", () -> cancellations.getMatchCount() > 0);
    progress.remove();
    waitUntil("the log has five voters", () -> getVoters(log).size() == 5);

    cancellations.remove();

    waitUntil("the node is removed", () -> getSummary(leaving).state() == NodeState.REMOVED);
  }

  @Test
  void repairOntoFullDiskIsPlannedAgainElsewhere() {
    startCluster(5, SETTINGS);
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    appendBytes(log, 4 << 20);
    addNode("rack-2", "16MiB").getFileSystem().setCapacityBytes(2 << 20);
    cluster.getNode(5).kill();
    waitUntil("the copy has begun", () -> cluster.getCommittedLog(log.logId()).getMembership().isChanging());

    addNode("rack-2", "16MiB");
    cluster.runFor(Duration.ofMinutes(2));

    waitUntil("the voter is replaced", () -> getVoters(log).equals(List.of(1, 2, 3, 4, 7)));
  }

  @Test
  void repairOntoDiskWithoutRoomForASnapshotIsPlannedAgainElsewhere() {
    startCluster(5, SETTINGS);
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    cluster.awaitResult(cluster.getClient().uploadSnapshot(log, 0, "state", new byte[5 << 19]));
    addNode("rack-2", "16MiB").getFileSystem().setCapacityBytes(2 << 20);
    cluster.getNode(5).kill();
    waitUntil("the copy has begun", () -> cluster.getCommittedLog(log.logId()).getMembership().isChanging());

    addNode("rack-2", "16MiB");
    cluster.runFor(Duration.ofMinutes(2));

    waitUntil("the voter is replaced", () -> getVoters(log).equals(List.of(1, 2, 3, 4, 7)));
  }

  @Test
  void newControllerGivesTheLastNodeOfAReturningRackItsRepairDelay() {
    startCluster(9, Map.of("repair-delay", "10s"));
    waitUntil("the cluster is founded", () -> listNodes().nodes().size() == 9);
    Stream.of(1, 4, 7).forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.runFor(Duration.ofSeconds(20));
    Stream.of(1, 4).forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(Duration.ofSeconds(3));
    long repairAtMillis = getSummary(cluster.getNode(7)).repairAtMillis();

    replaceController();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getSummary(cluster.getNode(7)).repairAtMillis()).isBetween(repairAtMillis - 500, repairAtMillis + 500);
  }

  @Test
  void refusesSecondDecommissioningThatNeedsTheSameSpare() {
    startCluster(5, SETTINGS);
    addNode("rack-1", "16MiB").stallDisk();
    cluster.getNetwork().addRule(frame -> frame.message() instanceof ReplicaRequest.ChangeMembership);
    cluster.getNode(6).kill();
    callAnyNode(new NodeRequest.SetNodeState(1, NodeState.DECOMMISSIONING, "operator"));

    for (int nodeId : List.of(6, 4)) {
      assertThatThrownBy(() -> callAnyNode(new NodeRequest.SetNodeState(nodeId, NodeState.DECOMMISSIONING, "operator")))
          .hasMessageContaining("first add a node");
    }
  }

  @Test
  void queuedRepairIsNeverReportedAsBlocked() {
    startCluster(5, Map.of("repair-delay", "1s", "max-moves-per-node", "1"));
    IntStream.range(0, 4).forEach(index -> cluster.createLog("log-" + index, Map.of("max-bytes", "1MiB")));
    addNode("rack-2", "1GiB");
    SimulatedNode failed = cluster.getNode(5);
    failed.kill();

    while (getSummary(failed).replicaCount() > 0) {
      assertThat(listMoves().blockedBy()).isEmpty();
    }
  }

  @Test
  void countsNoMoreWaitingLogsThanExist() {
    startCluster(5, Map.of("rebalance-delay", "1h"));
    IntStream.range(0, 3).forEach(index -> cluster.createLog("log-" + index, Map.of("max-bytes", "256MiB")));
    addNode("rack-0", "1GiB");

    assertThat(listMoves().pendingCount()).isBetween(1L, 3L);
  }

  @Test
  void creationRefusesTheSnapshotKindThatAnUpdateRefuses() {
    startCluster(3, SETTINGS);

    assertThatThrownBy(() -> cluster.createLog("orders", Map.of("snapshot-kinds", "position")))
        .hasMessageContaining("is reserved");
  }
}
