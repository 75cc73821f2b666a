package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Draining and balancing hand no leadership to a faulty node while a healthy one can take it. */
class SuccessorChoiceTest extends ControllerScenario {
  enum Fault {
    SLOW_LINK, HUNG_DISK, FULL_DISK, DRAINED
  }

  private final List<Integer> targetIds = new ArrayList<>();
  private List<Response.LogLocation> logs = List.of();
  private int leaderId;
  private int faultyId;

  @ParameterizedTest
  @EnumSource
  void drainedNodeSkipsFaultyVoter(Fault fault) {
    startWithOneLeader("off", fault);

    callAnyNode(new NodeRequest.SetNodeState(leaderId, NodeState.DRAINED, "operator"));
    waitUntil("the handover",
        () -> logs.stream().noneMatch(log -> cluster.awaitLeader(log.logId()).getNodeId() == leaderId));

    assertThat(targetIds).isNotEmpty().doesNotContain(faultyId);
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW_LINK", "HUNG_DISK", "FULL_DISK"})
  void balancerSkipsFaultyVoter(Fault fault) {
    startWithOneLeader("10s", fault);

    cluster.runFor(Duration.ofSeconds(35));

    assertThat(targetIds).isNotEmpty().doesNotContain(faultyId);
  }

  @Test
  void stoppingNodeSkipsDrainedVoter() {
    startWithOneLeader("off", Fault.DRAINED);
    cluster.awaitConvergence(METADATA_LOG_ID);
    cluster.runFor(Duration.ofSeconds(2));

    cluster.awaitResult(cluster.getNode(leaderId).node.transferLeaderships());

    assertThat(targetIds).isNotEmpty().doesNotContain(faultyId);
  }

  private void startWithOneLeader(String balanceInterval, Fault fault) {
    startCluster(5, Map.of("leader-balance-interval", balanceInterval));
    logs = IntStream.range(0, 8).mapToObj(index -> cluster.createLog("log-" + index, Map.of("max-bytes", "1MiB")))
        .toList();
    leaderId = cluster.awaitLeader(METADATA_LOG_ID).getNodeId();
    faultyId = leaderId % 5 + 1;
    for (Response.LogLocation log : logs) {
      cluster.awaitConvergence(log.logId());
      cluster.awaitResult(cluster.getClient().getAsyncClient().callLeader(log,
          new ReplicaRequest.TransferLeadership(log.logId(), leaderId), TIMEOUT));
    }
    cluster.runFor(Duration.ofSeconds(3));
    switch (fault) {
      case SLOW_LINK -> cluster.getNetwork().delayOutput(faultyId, Duration.ofMillis(250));
      case DRAINED -> callAnyNode(new NodeRequest.SetNodeState(faultyId, NodeState.DRAINED, "operator"));
      case HUNG_DISK -> cluster.getNode(faultyId).stallDisk();
      case FULL_DISK -> cluster.getNode(faultyId).getFileSystem().setCapacityBytes(1);
    }
    cluster.getNetwork().addObserver(frame -> {
      if (logs.stream().anyMatch(log -> frame.findConsensusBody(log.logId(), ConsensusMessage.TimeoutNow.class)
          .isPresent())) {
        targetIds.add(frame.receiverId());
      }
    });
  }
}
