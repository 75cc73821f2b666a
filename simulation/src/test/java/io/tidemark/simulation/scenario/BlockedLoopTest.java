package io.tidemark.simulation.scenario;

import io.tidemark.protocol.message.Response;
import io.tidemark.server.runtime.LoopLayout;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockedLoopTest {
  /** With many loops, most connections that carry node heartbeats are on another one than the log. */
  private static final LoopLayout LAYOUT = new LoopLayout(8);

  private final SimulatedCluster cluster = SimulatedCluster.builder().seed(1).nodeSetting("event-loops", "8").start();

  @Test
  void replacesLeaderOfIdleLogWhoseLoopIsBlockedWhileItsNodeAnswers() {
    Response.LogLocation log = Stream.iterate(0, index -> index + 1)
        .map(index -> cluster.createLog("log-" + index, Map.of()))
        .filter(created -> LAYOUT.getLogLoopIndex(created.logId()) != 0).findFirst().orElseThrow();
    cluster.runFor(Duration.ofSeconds(5));
    SimulatedNode leader = cluster.awaitLeader(log.logId());

    leader.slowDownEventLoop(LAYOUT.getLogLoopIndex(log.logId()), Duration.ofHours(1));

    cluster.runUntil("another node leads",
        () -> cluster.getNodes().stream().filter(node -> !node.equals(leader))
            .anyMatch(node -> node.findReplica(log.logId()).orElseThrow().getRaft().getLeader() != null),
        Duration.ofSeconds(8));
  }
}
