package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Most voters of a new log lose power before they have created its files. */
class InterruptedCreationTest extends RestoreScenario {
  @Test
  void startsLogOnNodesWhoseDisksWereOnceReplaced() {
    startCluster(5, 5);
    List<SimulatedNode> majority = cluster.getNodes().subList(0, 3);
    for (SimulatedNode node : majority) {
      node.eraseDisk();
      node.start();
      cluster.runFor(Duration.ofSeconds(5));
    }
    long catalogOffset = cluster.getNode(5).getCatalogOffset();
    var _ = cluster.client.getAsyncClient().createLog("payments", Map.of(), TIMEOUT);
    cluster.runUntil("the commit of the creation",
        () -> cluster.getNodes().stream().anyMatch(node -> node.getCatalogOffset() > catalogOffset));

    majority.forEach(SimulatedNode::losePower);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(majority).allSatisfy(node -> assertThat(node.getFileSystem().listFiles())
        .filteredOn(file -> file.endsWith("hard-state")).as("the metadata log's replica alone").hasSize(1));
    majority.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(appendValue(resolveLog("payments"), "first")).isZero();
  }
}
