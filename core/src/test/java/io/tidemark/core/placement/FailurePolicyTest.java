package io.tidemark.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailurePolicyTest {
  private final FailurePolicy policy = new FailurePolicy(Duration.ofSeconds(10), Duration.ofSeconds(100));

  @Test
  void singleNodeFailsAfterRepairDelay() {
    assertThat(policy.computeFailureTimes(createRack(1), 2_000)).isEqualTo(Map.of(1, 11_000L));
  }

  @Test
  void nodesOfRackOutageFailOnlyAfterRackDelay() {
    assertThat(policy.computeFailureTimes(createRack(3), 50_000).values()).hasSize(3).containsOnly(101_000L);
  }

  @Test
  void lastNodeOfReturningRackGetsWholeRepairDelay() {
    policy.computeFailureTimes(createRack(4), 50_000);
    assertThat(policy.computeFailureTimes(createRack(1), 51_000)).isEqualTo(Map.of(1, 60_000L));
  }

  /** Returns four nodes, of which {@code downCount} have been down since second 1. */
  private static List<FailurePolicy.Liveness> createRack(int downCount) {
    return IntStream.rangeClosed(1, 4).mapToObj(id -> new FailurePolicy.Liveness(id, "a", id <= downCount ? 1_000 : 0))
        .toList();
  }
}
