package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class FirstStartTest {
  @Test
  void listsEveryFounderFromTheFirstAnswer() {
    LargeCluster cluster = new LargeCluster(5, 3, Map.of());

    assertThat(cluster.listNodes().nodes()).hasSize(5);
  }
}
