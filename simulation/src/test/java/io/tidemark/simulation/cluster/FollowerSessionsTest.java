package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.server.runtime.ResourceLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Unclosed sessions in logs that a node only follows count toward its budget for replicated state. */
@Tag("long")
class FollowerSessionsTest extends ControllerScenario {
  private static final long HEAP_BYTES = 3 << 20;

  /** A known issue: each of the other leaders has room for its own log's sessions, and so expires none. */
  @Test
  void expectedToFailExpiresTheSessionsOfLogsThatEmptierNodesLead() {
    startCluster(9, Map.of());
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 9);
    for (SimulatedNode node : cluster.getNodes()) {
      node.setResourceLimits(new ResourceLimits(HEAP_BYTES, Long.MAX_VALUE, Long.MAX_VALUE));
      node.kill();
      node.start();
      cluster.runFor(Duration.ofSeconds(2));
    }
    Response.LogLocation log = createLog("orders", List.of(1, 2, 3, 4, 5), 1);
    List<Response.LogLocation> idleLogs =
        List.of(createLog("first", List.of(1, 2, 3, 4, 6), 6), createLog("second", List.of(1, 2, 3, 5, 9), 9));
    for (Response.LogLocation idle : idleLogs) {
      for (int count = 0; count < 600; count++) {
        commitCommand(idle, new SessionCommand.OpenSession(""));
      }
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(() -> openNamedSessions(log, "first-", 400))
        .hasMessageContaining("has no memory for more sessions");

    idleLogs.forEach(idle -> transferLeadership(idle, 1));
    openNamedSessions(log, "second-", 100);
  }

  private void openNamedSessions(Response.LogLocation log, String prefix, int count) {
    for (int index = 0; index < count; index++) {
      commitCommand(log, new SessionCommand.OpenSession(prefix + index));
      cluster.runFor(Duration.ofMillis(20));
    }
  }

  private Response.LogLocation createLog(String name, List<Integer> voters, int leaderId) {
    Response.LogLocation log = cluster.createLog(name, Map.of());
    moveLog(log, voters);
    transferLeadership(log, leaderId);
    return log;
  }

  private void transferLeadership(Response.LogLocation log, int leaderId) {
    cluster.awaitResult(cluster.getClient().getAsyncClient().callLeader(log,
        new ReplicaRequest.TransferLeadership(log.logId(), leaderId), TIMEOUT));
    waitUntil("node " + leaderId + " leads", () -> cluster.awaitLeader(log.logId()).getNodeId() == leaderId);
  }
}
