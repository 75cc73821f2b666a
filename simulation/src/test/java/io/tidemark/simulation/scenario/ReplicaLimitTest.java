package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.runtime.ResourceLimits;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each replica takes a descriptor of its node. */
@Tag("long")
class ReplicaLimitTest extends Scenario {
  @Test
  void refusesACreationBeyondAQuarterOfANodesDescriptors() {
    limitDescriptors(64);

    Failure failure =
        cluster.awaitResult(createPartitions("excessive", 15).handle((_, error) -> Failures.unwrapFailure(error)));

    assertThat(failure.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(failure.message()).contains("17 replicas", "allow 16", "ulimit -n");
    assertThat(cluster.awaitResult(createPartitions("fitting", 14))).isNotNull();
  }

  @Test
  void opensOnlyTheOldestLogsOfANodeThatHoldsTooMany() {
    List<Long> logIds =
        IntStream.range(0, 12).mapToObj(index -> cluster.createLog("log-" + index, Map.of()).logId()).toList();

    // Ten replicas may be open, of which the metadata log and the scenario's log are two.
    limitDescriptors(16);

    assertThat(logIds.stream().filter(id -> nodeE.findReplica(id).isPresent())).isEqualTo(logIds.subList(0, 8));
    assertThat(nodeE.findStatus(logIds.getLast())).hasValueSatisfying(status -> {
      assertThat(status.state()).isEqualTo(ReplicaStatus.State.FAILED);
      assertThat(status.waitingFor()).contains("ulimit -n");
    });
    limitDescriptors(1024);
    logIds.forEach(cluster::awaitConvergence);
  }

  private void limitDescriptors(int descriptorCount) {
    nodeE.setResourceLimits(new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, descriptorCount));
    restartNode(nodeE);
    cluster.runFor(OBSERVATION_TIME);
  }

  private CompletableFuture<?> createPartitions(String name, int partitionCount) {
    return client.getAsyncClient().createLog(name, Map.of(), Optional.empty(), partitionCount, TIMEOUT);
  }
}
