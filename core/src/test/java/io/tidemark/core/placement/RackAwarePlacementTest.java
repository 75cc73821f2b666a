package io.tidemark.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RackAwarePlacementTest {
  @Test
  void keepsMajorityOutsideEveryRack() {
    List<NodeInfo> nodes = IntStream.rangeClosed(1, 12)
        .mapToObj(id -> new NodeInfo(id, "rack-" + id % 3, new Address("localhost", 7400 + id))).toList();

    List<Integer> voters = RackAwarePlacement.chooseVoters(nodes);

    assertThat(voters.stream().collect(Collectors.groupingBy(id -> id % 3, Collectors.counting())).values())
        .containsExactlyInAnyOrder(2L, 2L, 1L);
  }

  @Test
  void breaksTiesByNodeIdSoThatEveryFounderAgrees() {
    List<NodeInfo> nodes = IntStream.rangeClosed(1, 7)
        .mapToObj(id -> new NodeInfo(id, "rack", new Address("localhost", 7400 + id))).toList();

    assertThat(RackAwarePlacement.chooseVoters(nodes.reversed())).containsExactly(1, 2, 3, 4, 5);
  }
}
