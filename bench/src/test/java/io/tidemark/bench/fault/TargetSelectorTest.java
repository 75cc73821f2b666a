package io.tidemark.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.workload.Fault;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TargetSelectorTest {
  private static final List<NodeInfo> NODES = IntStream.rangeClosed(1, 5)
      .mapToObj(nodeId -> new NodeInfo(nodeId, "rack-" + nodeId % 3, new Address("127.0.0.1", nodeId)))
      .toList();

  private final TargetSelector selector = new TargetSelector(NODES, () -> 2);
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void selectsFollowersWithoutTheLeader() {
    assertThat(selector.acquireNodes(createKill(Fault.Target.FOLLOWER, 5), random)).containsExactly(1, 3, 4, 5);
  }

  @Test
  void selectsWholeRackOfLargestSize() {
    assertThat(selector.acquireNodes(createKill(Fault.Target.RACK, 1), random)).isIn(List.of(1, 4), List.of(2, 5));
  }

  @Test
  void skipsKilledNodeUntilItIsReleased() {
    Fault leaderKill = createKill(Fault.Target.LEADER, 1);
    assertThat(selector.acquireNodes(leaderKill, random)).containsExactly(2);
    assertThat(selector.acquireNodes(leaderKill, random)).isEmpty();
    assertThat(selector.acquireNodes(createKill(Fault.Target.ALL, 1), random)).containsExactly(1, 3, 4, 5);

    selector.releaseNodes(leaderKill, List.of(2));
    assertThat(selector.acquireNodes(leaderKill, random)).containsExactly(2);
  }

  @Test
  void skipsNodesAboveMaxNodeId() {
    Fault kill = new Fault(0, Fault.Kind.KILL, Fault.Target.ALL, 1, 3, 0, 0, false, Fault.Direction.BOTH, 0);
    assertThat(selector.acquireNodes(kill, random)).containsExactly(1, 2, 3);
  }

  private static Fault createKill(Fault.Target target, int count) {
    return new Fault(0, Fault.Kind.KILL, target, count, Integer.MAX_VALUE, 0, 0, false, Fault.Direction.BOTH, 0);
  }
}
