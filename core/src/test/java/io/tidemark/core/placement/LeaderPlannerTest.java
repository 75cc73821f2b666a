package io.tidemark.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.placement.LeaderPlanner.Leadership;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderPlannerTest {
  private static final List<Integer> NODES = List.of(1, 2, 3, 4, 5);

  @Test
  void hotLogGetsNodeOfItsOwnWhateverTheCounts() {
    List<Leadership> logs = IntStream.range(0, 41)
        .mapToObj(id -> new Leadership(id, 1, NODES, id == 0 ? 100 << 20 : 1 << 20)).toList();
    List<Leadership> settled = settleLeaders(logs);
    assertThat(settled).filteredOn(log -> log.leaderId() == settled.getFirst().leaderId()).hasSize(1);
  }

  @Test
  void singleLogStaysWhereItIs() {
    assertThat(LeaderPlanner.planTransfers(List.of(new Leadership(1, 3, NODES, 1 << 30)), 8)).isEmpty();
  }

  @Test
  void zipfTrafficSettlesNearTheMeanAndNoiseMovesLittle() {
    for (long seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Leadership> settled = settleLeaders(IntStream.range(0, 300)
          .mapToObj(id -> new Leadership(id, random.nextInt(1, 3), NODES, (100 << 20) / (id + 1))).toList());
      Collection<Long> loads = settled.stream()
          .collect(Collectors.groupingBy(Leadership::leaderId, Collectors.summingLong(Leadership::getWeight))).values();
      assertThat((double) Collections.max(loads)).isLessThan(1.2 * loads.stream().mapToLong(load -> load).sum() / 5);
      List<Leadership> noisy = settled.stream().map(log -> new Leadership(log.logId(), log.leaderId(), NODES,
          (long) (log.bytesPerSecond() * random.nextDouble(0.98, 1.02)))).toList();
      assertThat(LeaderPlanner.planTransfers(noisy, 64)).hasSizeLessThan(15);
    }
  }

  private static List<Leadership> settleLeaders(List<Leadership> initial) {
    List<Leadership> logs = new ArrayList<>(initial);
    for (int round = 0; round < 50; round++) {
      List<LeaderPlanner.Transfer> transfers = LeaderPlanner.planTransfers(logs, 16);
      if (transfers.isEmpty()) {
        return logs;
      }
      transfers.forEach(transfer -> logs.set((int) transfer.logId(), new Leadership(transfer.logId(), transfer.nodeId(),
          NODES, logs.get((int) transfer.logId()).bytesPerSecond())));
    }
    throw new AssertionError("the leaders did not settle in 50 rounds");
  }
}
