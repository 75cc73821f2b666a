package io.tidemark.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("long")
class PlacementPropertyTest {
  @ParameterizedTest
  @CsvSource({"10, 3", "100, 3", "100, 10", "1000, 3", "1000, 100"})
  void newLogsAreRackSafeAndEvenWithTensOfPeers(int nodeCount, int rackCount) {
    LayoutFixture fixture = new LayoutFixture().addNodes(nodeCount, rackCount).addLogs(10 * nodeCount);
    assertThat(fixture.layout.getLogs())
        .allMatch(log -> log.voters().size() == 5 && fixture.layout.isRackSafe(log.voters()));
    assertThat(fixture.summarizeNodes(NodeLoad::getPeerCount).getMax()).isBetween(9, CopysetPlacement.MAX_PEER_COUNT);
    IntSummaryStatistics replicaCounts = fixture.summarizeReplicaCounts();
    assertThat(replicaCounts.getMin()).isGreaterThanOrEqualTo(45);
    assertThat(replicaCounts.getMax()).isLessThanOrEqualTo(60);
  }

  @Test
  void largerDiskTakesMoreReplicas() {
    LayoutFixture fixture = new LayoutFixture().addNodes(17, 6);
    int largeNodeId = fixture.addNode("rack-5", 2 * LayoutFixture.CAPACITY_BYTES);
    fixture.addLogs(380);
    assertThat(fixture.layout.getNode(largeNodeId).getLogIds().size()).isBetween(190, 210);
  }

  @Test
  void newLogAvoidsNodesThatAreFullDownOrDrained() {
    LayoutFixture fixture = new LayoutFixture().addNodes(13, 13);
    long bytes = LayoutFixture.CAPACITY_BYTES * 3 / 4;
    fixture.changeNode(1, false, PlacedNode.Role.SERVING);
    fixture.changeNode(2, true, PlacedNode.Role.DRAINED);
    fixture.changeNode(3, true, PlacedNode.Role.LEAVING);
    List<Integer> first = fixture.addLog(0, bytes);
    assertThat(fixture.addLog(0, bytes)).doesNotContainAnyElementsOf(first).doesNotContain(1, 2, 3);
    assertThat(first).doesNotContain(1, 2, 3);
  }

  @Test
  void logThatIsCreatedDuringRackOutageIsRackSafeAndHasMajority() {
    LayoutFixture fixture = new LayoutFixture().addNodes(90, 3).addLogs(400);
    IntStream.range(0, 30).forEach(index -> fixture.changeNode(3 * index + 1, false, PlacedNode.Role.SERVING));
    for (int index = 0; index < 400; index++) {
      List<Integer> voters = fixture.addLog(0, LayoutFixture.SMALL_LOG_BYTES);
      assertThat(fixture.layout.isRackSafe(voters)).isTrue();
      assertThat(voters).filteredOn(nodeId -> nodeId % 3 == 1).hasSize(1);
    }
    assertThat(fixture.summarizeNodes(NodeLoad::getPeerCount).getMax()).isLessThan(50);
  }

  @Test
  void repairSpreadsOverSeveralNodesAndMovesNothingElse() {
    LayoutFixture fixture = new LayoutFixture().addNodes(100, 3).addLogs(1_000);
    int replicaCount = fixture.layout.getNode(7).getLogIds().size();
    int maxCountBefore = fixture.summarizeReplicaCounts().getMax();
    fixture.changeNode(7, false, PlacedNode.Role.FAILED);
    assertThat(RepairPlanner.listAffectedLogs(fixture.layout)).hasSize(replicaCount);
    assertThat(fixture.repairLogs()).isEqualTo(replicaCount);
    assertThat(fixture.layout.getNode(7).getLogIds()).isEmpty();
    assertThat(fixture.summarizeReplicaCounts().getMax()).isLessThanOrEqualTo(maxCountBefore + replicaCount / 3);
  }

  @Test
  void logsOfOneOfThreeRacksStayWhereTheyAre() {
    LayoutFixture fixture = new LayoutFixture().addNodes(9, 3).addLogs(30);
    List.of(1, 4, 7).forEach(nodeId -> fixture.changeNode(nodeId, false, PlacedNode.Role.FAILED));
    fixture.repairLogs();
    assertThat(fixture.layout.getLogs())
        .allMatch(log -> log.voters().stream().filter(nodeId -> nodeId % 3 == 1).count() == 1);
  }

  @Test
  void logsGrowToFiveVotersAndThreeRacksWithTheCluster() {
    LayoutFixture fixture = new LayoutFixture().addNodes(3, 1).addLogs(10);
    List.of("b", "b", "c", "c").forEach(rack -> fixture.addNode(rack, LayoutFixture.CAPACITY_BYTES));
    fixture.repairLogs();
    assertThat(fixture.layout.getLogs())
        .allMatch(log -> log.voters().size() == 5 && fixture.layout.isRackSafe(log.voters()));
  }

  @ParameterizedTest
  @CsvSource({"6, 3", "99, 1", "60, 60"})
  void rebalancingFillsNewNodesWithFewMoves(int nodeCount, int addedCount) {
    LayoutFixture fixture = new LayoutFixture().addNodes(nodeCount, 3).addLogs(10 * nodeCount).addNodes(addedCount, 3);
    double meanCount = 50.0 * nodeCount / (nodeCount + addedCount);
    assertThat(fixture.rebalanceLogs()).isLessThanOrEqualTo((int) (1.2 * meanCount * addedCount));
    assertThat(fixture.summarizeReplicaCounts().getMin()).isGreaterThanOrEqualTo((int) (0.85 * meanCount));
    assertThat(fixture.summarizeNodes(NodeLoad::getPeerCount).getMax())
        .isLessThanOrEqualTo(CopysetPlacement.MAX_PEER_COUNT);
  }

  /** The fixture checks every move, and that planning ends. */
  @Test
  void randomHistoriesKeepEveryMoveSafeAndVacateWhatCanBeVacated() {
    for (long seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int rackCount = random.nextInt(1, 8);
      LayoutFixture fixture = new LayoutFixture().addNodes(random.nextInt(1, 30), rackCount).addLogs(1);
      for (int step = 0; step < 30; step++) {
        int nodeId = random.nextInt(fixture.layout.getNodes().size()) + 1;
        PlacedNode.Role role = PlacedNode.Role.values()[random.nextInt(4)];
        long bytes = LayoutFixture.CAPACITY_BYTES >> random.nextInt(3, 12);
        switch (random.nextInt(5)) {
          case 0 -> fixture.addNode("rack-" + random.nextInt(rackCount + 1), bytes << 3);
          case 1 -> fixture.changeNode(nodeId, role != PlacedNode.Role.FAILED && random.nextInt(4) > 0,
              nodeId == 1 ? PlacedNode.Role.SERVING : role);
          case 2 -> fixture.addLog(bytes, bytes);
          default -> fixture.addLogs(random.nextInt(8));
        }
        fixture.repairLogs();
        fixture.rebalanceLogs();
      }
      fixture.layout.getNodes().stream().map(NodeLoad::getNode).toList().forEach(node -> {
        fixture.changeNode(node.nodeId(), true, node.role());
        IntStream.range(0, node.isVacating() ? 5 : 0)
            .forEach(_ -> fixture.addNode(node.rack(), 100 * LayoutFixture.CAPACITY_BYTES));
      });
      fixture.repairLogs();
      assertThat(RepairPlanner.listAffectedLogs(fixture.layout)).as("seed %d", seed).isEmpty();
    }
  }
}
