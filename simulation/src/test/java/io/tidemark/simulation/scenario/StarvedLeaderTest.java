package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Nodes that get a processor for only a part of the time, as under a hypervisor's steal. */
class StarvedLeaderTest extends Scenario {
  /** Far below an election timeout. */
  private static final Duration PAUSE_TIME = ofMillis(160);
  private static final Duration RUN_TIME = ofMillis(40);
  /** Keeps an entry uncommitted when a pause begins. */
  private static final Duration LINK_DELAY = ofMillis(3);

  /** Each leader since the start of the test, in order. */
  private final List<SimulatedNode> leaders = new ArrayList<>(List.of(nodeA));

  StarvedLeaderTest() {
    cluster.getNodes().forEach(node -> cluster.getNetwork().delayOutput(node.getNodeId(), LINK_DELAY));
  }

  @Test
  void handsOverToTheOnlyNodeThatIsNotStarved() {
    appendWhileStarving(node -> node != nodeD, PAUSE_TIME, ofSeconds(4));
    assertThat(leaders).containsExactly(nodeA, nodeD);

    appendWhileStarving(node -> node != nodeD, PAUSE_TIME, ofSeconds(10));
    assertThat(leaders).containsExactly(nodeA, nodeD);
  }

  @Test
  void keepsLeaderWhileEveryNodeIsStarved() {
    appendWhileStarving(_ -> true, PAUSE_TIME, ofSeconds(15));

    assertThat(leaders).containsExactly(nodeA);
  }

  @Test
  void keepsStarvedLeaderThatCommitsPromptly() {
    appendWhileStarving(node -> node == nodeA, RUN_TIME, ofSeconds(6));

    assertThat(leaders).containsExactly(nodeA);
  }

  @Test
  void triesEachNodeOnceIfTheLoadStarvesWhicheverLeads() {
    appendWhileStarving(this::isLeader, PAUSE_TIME, ofSeconds(45));

    assertThat(leaders).containsExactlyInAnyOrderElementsOf(cluster.getNodes());
  }

  /** Pauses the nodes that {@code isStarved} selects for {@code pauseTime} after each {@link #RUN_TIME}. */
  private void appendWhileStarving(Predicate<SimulatedNode> isStarved, Duration pauseTime, Duration duration) {
    for (long cycle = 0; cycle < duration.dividedBy(RUN_TIME.plus(pauseTime)); cycle++) {
      cluster.runFor(RUN_TIME);
      SimulatedNode leader = cluster.awaitLeader(logId);
      if (leader != leaders.getLast()) {
        leaders.add(leader);
      }
      producer.startAppend(100);
      cluster.runFor(LINK_DELAY);
      cluster.getNodes().stream().filter(isStarved).forEach(SimulatedNode::pause);
      cluster.runFor(pauseTime);
      cluster.getNodes().forEach(SimulatedNode::resume);
    }
  }
}
