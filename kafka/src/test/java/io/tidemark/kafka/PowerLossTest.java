package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.fetchRecords;
import static io.tidemark.kafka.Requests.listOffsetsOf;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A power loss of all nodes looks like a restore, which suspends the commits of readers with assign. */
@Tag("long")
class PowerLossTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  @Test
  void refusesCommitsWithoutAGenerationUntilResumed(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, NODE_IDS.size())) {
      String log = cluster.createLog(3);
      assertThat(commitAtCoordinator(cluster, log, 1)).isEqualTo(Errors.NONE);
      simulatePowerLoss(cluster, directory);
      cluster.appendRecords(log, 2);

      assertThat(commitOnOneConnection(cluster, log, List.of(1L, 3L, 2L, 4L))).containsOnly(Errors.POLICY_VIOLATION);
      fetchRange(cluster, 1, log, 1, 5);
      assertThat(commitAtCoordinator(cluster, log, 5)).isEqualTo(Errors.POLICY_VIOLATION);

      cluster.getAdmin().resumeConsumer(log, "indexer");
      assertThat(commitAtCoordinator(cluster, log, 5)).isEqualTo(Errors.NONE);
    }
  }

  private static void simulatePowerLoss(TestCluster cluster, Path directory) throws IOException {
    NODE_IDS.forEach(cluster::stopNode);
    Files.move(directory.resolve("witness"), directory.resolve("lost-witness"));
    for (int nodeId : NODE_IDS) {
      cluster.startNode(nodeId);
    }
  }

  private static void fetchRange(TestCluster cluster, int nodeId, String log, long startOffset, long endOffset)
      throws IOException {
    try (WireClient client = cluster.connectTo(nodeId)) {
      long nextOffset = startOffset;
      while (nextOffset < endOffset) {
        long offset = nextOffset;
        nextOffset =
            repeatUntil(() -> listOffsetsOf(fetchRecords(client, log, offset)), it -> !it.isEmpty()).getLast() + 1;
      }
    }
  }

  private static Errors commitAtCoordinator(TestCluster cluster, String log, long offset) {
    return commitOnOneConnection(cluster, log, List.of(offset)).getFirst();
  }

  private static List<Errors> commitOnOneConnection(TestCluster cluster, String log, List<Long> offsets) {
    return repeatUntil(() -> {
      try (WireClient client = cluster.connectTo(cluster.findCoordinator())) {
        return offsets.stream().map(offset -> repeatUntil(() -> commitOffset(client, "indexer", null, log, offset),
            error -> error != Errors.COORDINATOR_LOAD_IN_PROGRESS)).toList();
      } catch (IOException e) {
        throw new AssertionError("cannot close the connection", e);
      }
    }, errors -> errors.stream().noneMatch(error -> error.exception() instanceof RetriableException));
  }
}
